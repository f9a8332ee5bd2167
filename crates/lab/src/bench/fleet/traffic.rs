//! The whole fleet's transactions. Tablets make nearly all of them; depots make the 1% that cross two scopes and the
//! 0.1% on unscoped tables.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use postgres::Client;
use siding_fleet::Node;

use super::layout::Layout;
use crate::bench::arrival;
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, UNSCOPED};
use crate::parallel;

/// Enough that waiting for fsync does not lower the rate.
const THREADS: usize = 64;
const PROBES: usize = 4;
/// Slower commits are named, to show whether they cluster in time or on some nodes.
const SLOW: Duration = Duration::from_secs(2);

/// A node's connection and crews. A tablet has one crew. A depot has one for each of two scopes, and an unscoped one.
struct Writer<'a> {
    client: Client,
    crews: Vec<Crew<'a>>,
}

pub(super) struct Traffic<'a> {
    layout: &'a Layout,
    depots: Vec<Mutex<Writer<'a>>>,
    tablets: Vec<Mutex<Writer<'a>>>,
    rate: f64,
    started: AtomicU64,
}

impl<'a> Traffic<'a> {
    /// `rate` is this host's share of the transactions each second.
    pub(super) fn new(dataset: &'a Dataset, layout: &'a Layout, rate: f64) -> Result<Self> {
        let plan = layout.plan;
        let region = |number: usize| (number % plan.scopes) as Region + 1;
        let depots = (0..plan.depots)
            .map(|number| vec![region(2 * number), region(2 * number + 1), UNSCOPED]);
        let posts: Vec<_> = depots
            .chain((0..plan.tablets).map(|number| vec![plan.region_of(number)]))
            .collect();

        // All work at once, so the crews of a region each get a lane. Every host deals them out in the same way.
        let mut crews_of = BTreeMap::<Region, Vec<usize>>::new();
        for (post, regions) in posts.iter().enumerate() {
            regions
                .iter()
                .for_each(|&region| crews_of.entry(region).or_default().push(post));
        }
        let writer = |(post, node): (usize, &Node)| {
            let crew = |(position, &region): (usize, &Region)| {
                let all = &crews_of[&region];
                let lane = Lane {
                    number: all.partition_point(|&other| other < post) as u64,
                    of: all.len() as u64,
                };
                Crew::new(dataset, (3 * post + position) as u64, region, lane)
            };
            Ok(Mutex::new(Writer {
                client: node.connect()?,
                crews: posts[post].iter().enumerate().map(crew).collect(),
            }))
        };
        let depots = parallel::map(
            layout.depots.iter().map(|(number, node)| (*number, node)),
            THREADS,
            writer,
        )?;
        let tablets = layout
            .tablets
            .iter()
            .map(|tablet| (plan.depots + tablet.number, &tablet.node));
        Ok(Self {
            layout,
            depots,
            tablets: parallel::map(tablets, THREADS, writer)?,
            rate,
            started: AtomicU64::new(0),
        })
    }

    /// Each transaction is as large as `haste` usual ones.
    pub(super) fn run(&self, time: Duration, haste: u64) -> Result<()> {
        let (start, total) = (Instant::now(), (time.as_secs_f64() * self.rate) as u64);
        parallel::map(0..total, THREADS, |number| {
            thread::sleep(
                Duration::from_secs_f64(number as f64 / self.rate).saturating_sub(start.elapsed()),
            );
            self.commit_one(haste)
        })?;
        Ok(())
    }

    /// Also returns how long commits took to show on a mate at another depot.
    pub(super) fn run_with_probe(&self, time: Duration) -> Result<Vec<Duration>> {
        thread::scope(|scope| {
            let writing = scope.spawn(|| self.run(time, 1));
            let latencies = parallel::map(0..PROBES, PROBES, |probe| {
                self.probe(probe, Instant::now() + time)
            });
            writing.join().expect("the writers do not panic")?;
            Ok(latencies?.concat())
        })
    }

    /// The rows that this host's nodes have written so far, by [`Side`](super::layout::Side).
    pub(super) fn writes(&self) -> [u64; 3] {
        let (
            Layout {
                plan,
                depots,
                tablets,
                ..
            },
            mut writes,
        ) = (self.layout, [0; 3]);
        let sides = depots.iter().map(|(number, _)| plan.depot_side(*number));
        let sides = sides.chain(tablets.iter().map(|tablet| plan.tablet_side(tablet.number)));
        for (side, writer) in sides.zip(self.depots.iter().chain(&self.tablets)) {
            writes[side as usize] += writer.lock().crews.iter().map(Crew::writes).sum::<u64>();
        }
        writes
    }

    /// Each crew ends with an insert, by which a query can tell that all of its work has arrived.
    pub(super) fn finish(&self) -> Result<()> {
        parallel::map(self.depots.iter().chain(&self.tablets), THREADS, |writer| {
            let Writer { client, crews } = &mut *writer.lock();
            crews.iter_mut().try_for_each(|crew| {
                crew.plan_insert();
                crew.commit(client)
            })
        })?;
        Ok(())
    }

    pub(super) fn into_record(self) -> Record {
        let crews = self
            .depots
            .into_iter()
            .chain(self.tablets)
            .flat_map(|writer| writer.into_inner().crews);
        crews.map(Crew::into_record).collect()
    }

    fn commit_one(&self, haste: u64) -> Result<()> {
        let number = self.started.fetch_add(1, Ordering::Relaxed) as usize;
        let (writer, crews) = match (number % 100, number % 1000) {
            (0, _) => (&self.depots[number / 100 % self.depots.len()], 0..2),
            (_, 1) => (&self.depots[number / 1000 % self.depots.len()], 2..3),
            _ => (&self.tablets[number % self.tablets.len()], 0..1),
        };
        let Writer { client, crews: all } = &mut *writer.lock();
        let mut crews: Vec<_> = all[crews].iter_mut().collect();
        let size = (0..haste)
            .map(|_| crews[0].usual_size())
            .sum::<u64>()
            .div_ceil(crews.len() as u64);
        crews.iter_mut().for_each(|crew| crew.plan(size));
        Crew::commit_together(client, &mut crews)
    }

    /// Neighbouring tablets have different depots.
    fn probe(&self, probe: usize, end: Instant) -> Result<Vec<Duration>> {
        let tablets = &self.layout.tablets;
        let with_mates = (1..tablets.len())
            .filter(|&number| tablets[number - 1].region == tablets[number].region);
        let mut latencies = Vec::new();
        for number in with_mates
            .cycle()
            .skip(probe)
            .step_by(PROBES)
            .take_while(|_| Instant::now() < end)
        {
            let mut mate = tablets[number - 1].node.connect()?;
            let query = {
                let Writer { client, crews } = &mut *self.tablets[number].lock();
                crews[0].plan_insert();
                crews[0].commit(client)?;
                crews[0]
                    .latest_insert_query()
                    .context("a row was inserted")?
            };
            let committed = Instant::now();
            arrival::wait_for_row(&mut mate, &query, Duration::from_millis(10))?;
            latencies.push(committed.elapsed());
            if committed.elapsed() > SLOW {
                let (name, left) = (
                    tablets[number].node.name(),
                    end.saturating_duration_since(committed),
                );
                eprintln!(
                    "a commit on {name}, with {left:.0?} to go, took {:.1?} to show",
                    committed.elapsed()
                );
            }
        }
        Ok(latencies)
    }
}
