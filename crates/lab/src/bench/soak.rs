//! `soak`: a depot and its tablets insert, update and delete for a long time, and memory and disk must level off.
//!
//! Each node keeps its share of a table at one size: every transaction inserts some rows, updates some, and deletes as
//! many at random. The first tablet is stopped and started all the while, and the second is cut off half of the time.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_fleet::{Fleet, Link, Node, Profile};

use super::site::folder_bytes;
use super::{Options, PATIENCE, Report};
use crate::parallel;

const SCHEMA: &str = "
    CREATE TABLE jobs (id bigint PRIMARY KEY, region int NOT NULL, visits int NOT NULL, body text);
    CREATE INDEX ON jobs (visits);
    SELECT siding.set_scope_column('jobs', 'region')";
const INSERT: &str = "
    INSERT INTO jobs SELECT id, $2, 0, md5(id::text) || md5((-id)::text) FROM unnest($1::bigint[]) id";
const ROWS_FOR_EACH_NODE: u64 = 20_000;
const ROWS_IN_A_TRANSACTION: usize = 100;
/// The run is cut into this many stretches. A tablet restarts, and another goes or comes, at the start of each.
const STRETCHES: u32 = 20;
/// The mean of the last quarter may exceed that of the second by this much. Peaks are no guide, since each compaction
/// doubles the disk for a moment.
const GROWTH_MAX: f64 = 1.2;

/// The options of `soak`.
#[derive(Clone, Debug, clap::Args)]
pub struct SoakOptions {
    /// How long to write for.
    #[arg(long, default_value_t = 1200)]
    pub seconds: u64,
    /// How many tablets there are. With none, the depot is a lone node.
    #[arg(long, default_value_t = 3)]
    pub tablets: u32,
    /// The rows that each node inserts and deletes in a second, if it can.
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// The nodes' --cache-mb. Memory levels off once the caches are full.
    #[arg(long, default_value_t = 64)]
    pub cache_mb: u32,
    /// The nodes' --collect-every-ms. Make it longer than the run to see the growth that collection prevents.
    #[arg(long, default_value_t = 5000)]
    pub collect_every_ms: u32,
}

/// One node, and the rows that it has inserted and not deleted, with their visits.
struct Worker {
    node: Node,
    link: Option<Link>,
    region: i32,
    rows: Vec<(i64, i64)>,
    next_id: i64,
    random: StdRng,
    /// The mean disk and memory that it used in each stretch.
    means: Vec<[u64; 2]>,
}

/// Runs `soak`.
pub fn soak(options: &Options, own: &SoakOptions) -> Result<Report> {
    let fleet = Fleet::temporary(&options.binary)?;
    let mut workers = start(&fleet, options, own)?;
    let size = options.scaled(ROWS_FOR_EACH_NODE) as usize;
    for stretch in 0..STRETCHES {
        if let Some(tablet) = workers.get_mut(1) {
            tablet.node.stop()?;
            tablet.node.restart()?;
        }
        if let Some(link) = workers.get(2).and_then(|tablet| tablet.link.as_ref()) {
            if stretch % 2 == 0 {
                link.cut()
            } else {
                link.heal()
            }
        }
        let (length, threads) = (Duration::from_secs(own.seconds) / STRETCHES, workers.len());
        parallel::map(workers.iter_mut(), threads, |worker| {
            worker.work(length, own.rate, size)
        })?;
        let means = workers
            .iter()
            .map(|worker| worker.means[stretch as usize].map(|bytes| bytes / 1_000_000));
        let tombstones = workers
            .iter()
            .map(Worker::tombstones)
            .collect::<Result<Vec<_>>>()?;
        let (number, means) = (stretch + 1, Vec::from_iter(means));
        eprintln!(
            "stretch {number} of {STRETCHES}: MB of disk and memory {means:?}; tombstones {tombstones:?}"
        );
    }
    verify(&workers)?;
    report(options, own, &workers)
}

fn start(fleet: &Fleet, options: &Options, own: &SoakOptions) -> Result<Vec<Worker>> {
    let arguments = [
        format!("--cache-mb={}", own.cache_mb),
        format!("--collect-every-ms={}", own.collect_every_ms),
        // It would grow for 30 days, and hide what else does.
        "--history-days=0".to_owned(),
    ];
    let builder = |name: &str| fleet.node(name).patience(PATIENCE).arguments(&arguments);
    let mut nodes = vec![(builder("depot").start()?, None)];
    nodes[0].0.connect()?.batch_execute(SCHEMA)?;
    for number in 1..=own.tablets {
        let (depot, name) = (&nodes[0].0, format!("tablet-{number}"));
        let link = Link::start(depot.sync_address(), Profile::PERFECT, options.seed)?;
        let tablet = builder(&name)
            .dial_only()
            .join(depot.invite(&[&region(number).to_string()])?);
        nodes.push((tablet.peer(link.address()).start()?, Some(link)));
    }
    let worker = |(number, (node, link)): (u32, _)| {
        let (next_id, random) = (
            i64::from(number) << 40,
            StdRng::seed_from_u64(options.seed << 16 | u64::from(number)),
        );
        Worker {
            node,
            link,
            region: region(number),
            rows: Vec::new(),
            next_id,
            random,
            means: Vec::new(),
        }
    };
    Ok((0..).zip(nodes).map(worker).collect())
}

/// Nodes share a region in pairs, the depot with the first tablet.
fn region(number: u32) -> i32 {
    number as i32 / 2
}

impl Worker {
    fn work(&mut self, length: Duration, rate: u32, size: usize) -> Result<()> {
        let (began, mut client, mut total) = (Instant::now(), self.node.connect()?, [0; 2]);
        for count in 1.. {
            self.commit(&mut client, size)?;
            total = [
                total[0] + folder_bytes(self.node.data()),
                total[1] + self.node.usage()?.private,
            ];
            let due = Duration::from_secs(count * ROWS_IN_A_TRANSACTION as u64) / rate;
            std::thread::sleep(due.min(length).saturating_sub(began.elapsed()));
            if began.elapsed() >= length {
                self.means.push(total.map(|bytes| bytes / count));
                break;
            }
        }
        Ok(())
    }

    fn tombstones(&self) -> Result<i64> {
        let query = "SELECT coalesce(sum(tombstones), 0)::bigint FROM (SELECT DISTINCT scope, tombstones FROM siding.collection) it";
        Ok(self.node.connect()?.query_one(query, &[])?.get(0))
    }

    fn commit(&mut self, client: &mut Client, size: usize) -> Result<()> {
        let mut take = |count| {
            let index = |rows: &Vec<_>, random: &mut StdRng| random.random_range(0..rows.len());
            Vec::from_iter(
                (0..count).map(|_| self.rows.swap_remove(index(&self.rows, &mut self.random))),
            )
        };
        let count = if self.next_id & u32::MAX as i64 >= size.max(2 * ROWS_IN_A_TRANSACTION) as i64
        {
            ROWS_IN_A_TRANSACTION
        } else {
            0
        };
        let (deleted, updated) = (take(count), take(count / 4));
        let inserted = Vec::from_iter((self.next_id..).take(ROWS_IN_A_TRANSACTION));
        let ids = |rows: &[(i64, i64)]| Vec::from_iter(rows.iter().map(|(id, _)| *id));
        let mut transaction = client.transaction()?;
        transaction.execute(INSERT, &[&inserted, &self.region])?;
        transaction.execute(
            "UPDATE jobs SET visits = visits + 1 WHERE id = ANY($1)",
            &[&ids(&updated)],
        )?;
        let found =
            transaction.execute("DELETE FROM jobs WHERE id = ANY($1)", &[&ids(&deleted)])?;
        ensure!(found == count as u64, "{} has lost rows", self.node.name());
        transaction.commit()?;
        self.next_id += inserted.len() as i64;
        self.rows.extend(
            inserted
                .into_iter()
                .map(|id| (id, 0))
                .chain(updated.into_iter().map(|(id, visits)| (id, visits + 1))),
        );
        Ok(())
    }
}

/// Every node has just the rows that its scopes' writers left.
fn verify(workers: &[Worker]) -> Result<()> {
    workers
        .iter()
        .filter_map(|worker| worker.link.as_ref())
        .for_each(Link::heal);
    workers
        .iter()
        .chain(workers)
        .try_for_each(|worker| worker.node.wait_for_sync())?;
    for Worker {
        node, link, region, ..
    } in workers
    {
        let writers = workers
            .iter()
            .filter(|writer| link.is_none() || writer.region == *region);
        let mut expected = Vec::from_iter(writers.flat_map(|writer| writer.rows.iter().copied()));
        expected.sort_unstable();
        let mut client = node.connect()?;
        let rows = client.query("SELECT id, visits::bigint FROM jobs ORDER BY id", &[])?;
        ensure!(
            rows.iter().map(|row| (row.get(0), row.get(1))).eq(expected),
            "{} has the wrong rows",
            node.name()
        );
        for nothing in ["TABLE siding.conflicts", "SELECT * FROM siding.check()"] {
            ensure!(
                client.query(nothing, &[])?.is_empty(),
                "{nothing} has rows on {}",
                node.name()
            );
        }
    }
    Ok(())
}

fn report(options: &Options, own: &SoakOptions, workers: &[Worker]) -> Result<Report> {
    let mut report = Report::new(format!("soak, seed {}, {} s", options.seed, own.seconds));
    let live = workers.iter().map(|worker| worker.rows.len() as u64).sum();
    report.count("rows in the table", live);
    report.count(
        "rows deleted",
        workers
            .iter()
            .map(|worker| u64::from(worker.next_id as u32))
            .sum::<u64>()
            - live,
    );
    let mut growing = Vec::new();
    for (worker, (index, what)) in workers.iter().flat_map(|it| {
        ["disk", "memory"]
            .into_iter()
            .enumerate()
            .map(move |what| (it, what))
    }) {
        let quarters = worker.means.chunks(worker.means.len() / 4);
        let means =
            Vec::from_iter(quarters.map(|means| {
                means.iter().map(|mean| mean[index]).sum::<u64>() / means.len() as u64
            }));
        let name = format!("{} {what}", worker.node.name());
        (1..4).for_each(|quarter| {
            report.megabytes(
                format!("{name}, mean in quarter {}", quarter + 1),
                means[quarter],
            )
        });
        growing.extend((means[3] as f64 > means[1] as f64 * GROWTH_MAX).then_some(name));
    }
    ensure!(
        growing.is_empty(),
        "these keep growing: {growing:?}; {}",
        report.unchecked()
    );
    Ok(report)
}
