//! The whole fleet's transactions. Tablets make nearly all of them; depots make the 1% that cross two scopes and the
//! 0.1% on unscoped tables.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use postgres::Client;

use super::layout::Layout;
use crate::bench::arrival;
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, UNSCOPED};
use crate::parallel;

/// Enough that waiting for fsync does not lower the rate.
const THREADS: usize = 64;
const PROBES: usize = 4;

/// A node's connection and crews. A tablet has one crew. A depot has one for each of two scopes, and an unscoped one.
struct Writer<'a> {
    client: Client,
    crews: Vec<Crew<'a>>,
}

pub(super) struct Traffic<'a> {
    layout: &'a Layout,
    depots: Vec<Mutex<Writer<'a>>>,
    tablets: Vec<Mutex<Writer<'a>>>,
    rate: u64,
    started: AtomicU64,
}

impl<'a> Traffic<'a> {
    /// `rate` is in transactions a second.
    pub(super) fn new(dataset: &'a Dataset, layout: &'a Layout, rate: u64) -> Result<Self> {
        let regions = dataset.regions();
        let depots = layout.depots.iter().enumerate().map(|(number, depot)| {
            (depot, vec![regions[2 * number % regions.len()], regions[(2 * number + 1) % regions.len()], UNSCOPED])
        });
        let posts: Vec<_> =
            depots.chain(layout.tablets.iter().map(|tablet| (&tablet.node, vec![tablet.region]))).collect();

        // All work at once, so the crews of a region each get a lane.
        let mut lanes = BTreeMap::<Region, Lane>::new();
        for &region in posts.iter().flat_map(|(_, regions)| regions) {
            lanes.entry(region).or_insert(Lane { number: 0, of: 0 }).of += 1;
        }
        let mut crews_made = 0;
        let mut crew = |region: Region| {
            let next = lanes.get_mut(&region).expect("every region was counted");
            let crew = Crew::new(dataset, crews_made, region, *next);
            next.number += 1;
            crews_made += 1;
            crew
        };
        let mut depots = Vec::new();
        for (node, regions) in posts {
            depots.push(Mutex::new(Writer {
                client: node.connect()?,
                crews: regions.into_iter().map(&mut crew).collect(),
            }));
        }
        let tablets = depots.split_off(layout.depots.len());
        Ok(Self { layout, depots, tablets, rate, started: AtomicU64::new(0) })
    }

    pub(super) fn run(&self, time: Duration) -> Result<()> {
        let (start, total) = (Instant::now(), (time.as_secs_f64() * self.rate as f64) as u64);
        parallel::map(0..total, THREADS, |number| {
            thread::sleep(Duration::from_secs_f64(number as f64 / self.rate as f64).saturating_sub(start.elapsed()));
            self.commit_one()
        })?;
        Ok(())
    }

    /// Also returns how long commits took to show on a mate at another depot.
    pub(super) fn run_with_probe(&self, time: Duration) -> Result<Vec<Duration>> {
        thread::scope(|scope| {
            let writing = scope.spawn(|| self.run(time));
            let latencies = parallel::map(0..PROBES, PROBES, |probe| self.probe(probe, Instant::now() + time));
            writing.join().expect("the writers do not panic")?;
            Ok(latencies?.concat())
        })
    }

    /// Each crew ends with an insert, by which a query can tell that all of its work has arrived.
    pub(super) fn finish(self) -> Result<Record> {
        let records = parallel::map(self.depots.into_iter().chain(self.tablets), THREADS, |writer| {
            let Writer { mut client, crews } = writer.into_inner();
            let finish = |mut crew: Crew| {
                crew.plan_insert();
                crew.commit(&mut client).map(|()| crew.into_record())
            };
            crews.into_iter().map(finish).collect()
        })?;
        Ok(records.into_iter().collect())
    }

    fn commit_one(&self) -> Result<()> {
        let number = self.started.fetch_add(1, Ordering::Relaxed) as usize;
        let (writer, crews) = match (number % 100, number % 1000) {
            (0, _) => (&self.depots[number / 100 % self.depots.len()], 0..2),
            (_, 1) => (&self.depots[number / 1000 % self.depots.len()], 2..3),
            _ => (&self.tablets[number % self.tablets.len()], 0..1),
        };
        let Writer { client, crews: all } = &mut *writer.lock();
        let mut crews: Vec<_> = all[crews].iter_mut().collect();
        let size = crews[0].usual_size().div_ceil(crews.len() as u64);
        crews.iter_mut().for_each(|crew| crew.plan(size));
        Crew::commit_together(client, &mut crews)
    }

    /// Neighbouring tablets have different depots.
    fn probe(&self, probe: usize, end: Instant) -> Result<Vec<Duration>> {
        let tablets = &self.layout.tablets;
        let with_mates = (1..tablets.len()).filter(|&number| tablets[number - 1].region == tablets[number].region);
        let mut latencies = Vec::new();
        for number in with_mates.cycle().skip(probe).step_by(PROBES).take_while(|_| Instant::now() < end) {
            let mut mate = tablets[number - 1].node.connect()?;
            let query = {
                let Writer { client, crews } = &mut *self.tablets[number].lock();
                crews[0].plan_insert();
                crews[0].commit(client)?;
                crews[0].latest_insert_query().context("a row was inserted")?
            };
            let committed = Instant::now();
            arrival::wait_for_row(&mut mate, &query, Duration::from_millis(10))?;
            latencies.push(committed.elapsed());
        }
        Ok(latencies)
    }
}
