//! Stops the clock when a node's queries show everything.
//!
//! Reading every changed row takes too long to repeat until it succeeds. So a watcher asks only for each crew's last
//! row. It keeps the snapshot in which it first saw them all, and every changed row is afterwards checked in that same
//! snapshot. A node that showed the last rows early would fail, not win.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::Client;
use siding_fleet::{Node, wait_until};

use super::{PATIENCE, restarts, site};
use crate::harrowgate::{Dataset, Digest, Record, Region, UNSCOPED};
use crate::parallel;
use crate::progress::Progress;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// With more nodes than this, each is asked less often, so that the questions do not become the load.
const NODES_AT_FULL_RATE: usize = 100;

pub(super) struct Watcher<'a> {
    node: &'a Node,
    regions: Vec<Region>,
    client: Client,
    queries: Vec<String>,
    /// The queries of a part of the work that is timed by itself, and when they had all found their rows.
    part: (Vec<String>, Option<Instant>),
}

impl<'a> Watcher<'a> {
    pub(super) fn new(node: &'a Node, regions: Vec<Region>, digest: &Digest) -> Result<Self> {
        Ok(Self {
            node,
            client: node.connect()?,
            queries: digest.arrival_queries(&regions),
            regions,
            part: (Vec::new(), None),
        })
    }

    pub(super) fn node(&self) -> &'a Node {
        self.node
    }

    /// Also notes when these queries have all found their rows.
    pub(super) fn time_part(&mut self, queries: Vec<String>) {
        self.part = (queries, None);
    }

    pub(super) fn part_shown_at(&self) -> Instant {
        self.part.1.expect("the watcher has waited")
    }

    pub(super) fn regions(&self) -> &[Region] {
        &self.regions
    }

    pub(super) fn wait(&mut self, interval: Duration) -> Result<Instant> {
        restarts::outlast(self.node, &mut self.client, |client, _| {
            for query in &self.part.0 {
                wait_for_row(client, query, interval)?;
            }
            self.part.1.get_or_insert_with(Instant::now);
            for query in &self.queries {
                wait_for_row(client, query, interval)?;
            }
            // The first query of the transaction takes its snapshot.
            let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM regions";
            client.batch_execute(begin)?;
            Ok(Instant::now())
        })
    }
}

/// How long after `start` each node showed everything.
pub(super) fn wait_for_all(watchers: &mut [Watcher], start: Instant) -> Result<Vec<Duration>> {
    eprintln!("waiting until every node shows everything ...");
    let (count, interval) = (
        watchers.len(),
        POLL_INTERVAL * watchers.len().div_ceil(NODES_AT_FULL_RATE) as u32,
    );
    parallel::map(watchers, count, |watcher| {
        Ok(watcher
            .wait(interval)
            .with_context(|| watcher.node.name().to_owned())?
            - start)
    })
}

/// Checks `record` in the snapshots that stopped the clocks, but for the rows that `since` went on to change.
pub(super) fn verify_changes(
    watchers: Vec<Watcher>,
    dataset: &Dataset,
    record: &Record,
    since: &Record,
) -> Result<()> {
    eprintln!("checking every changed row in the snapshots that stopped the clock ...");
    parallel::map(
        watchers,
        parallel::connections(),
        |Watcher {
             node,
             regions,
             mut client,
             ..
         }| {
            dataset
                .verify_changes(record, since, &mut client, &regions)
                .with_context(|| node.name().to_owned())
        },
    )?;
    Ok(())
}

/// Checks every row in the snapshots that stopped the clocks. The unscoped tables are left out if they are being written.
pub(super) fn verify_digest(
    watchers: Vec<Watcher>,
    dataset: &Dataset,
    digest: &Digest,
    unscoped: bool,
) -> Result<()> {
    let nodes = Vec::from_iter(watchers.iter().map(Watcher::node));
    verify_digest_through_restarts(watchers, dataset, digest, unscoped)?;
    nodes.into_iter().try_for_each(restarts::forbid)
}

/// The same, but a node that has restarted is checked as it is now. Returns how many had.
pub(super) fn verify_digest_through_restarts(
    watchers: Vec<Watcher>,
    dataset: &Dataset,
    digest: &Digest,
    unscoped: bool,
) -> Result<u64> {
    let progress = Progress::start(
        "checking every row in the snapshots that stopped the clock",
        watchers.len() as u64,
    );
    let restarted = parallel::map(watchers, parallel::connections(), |mut watcher| {
        let (node, regions) = (watcher.node, &mut watcher.regions);
        regions.extend(unscoped.then_some(UNSCOPED));
        let has_restarted = restarts::outlast(node, &mut watcher.client, |client, is_repeat| {
            dataset.verify_digest(digest, client, regions)?;
            site::verify_conflicts(node)?;
            Ok(is_repeat)
        });
        progress.advance(1);
        has_restarted.with_context(|| node.name().to_owned())
    })?;
    Ok(restarted.into_iter().map(u64::from).sum())
}

/// Repeats a query that counts rows until it finds one.
pub(super) fn wait_for_row(client: &mut Client, query: &str, interval: Duration) -> Result<()> {
    let (start, statement) = (Instant::now(), client.prepare(query)?);
    while client.query_one(&statement, &[])?.try_get::<_, i64>(0)? == 0 {
        ensure!(
            start.elapsed() < PATIENCE,
            "still no row after {PATIENCE:?}: {query}"
        );
        std::thread::sleep(interval);
    }
    Ok(())
}

/// Waits until a quarter of the `awaited` queries have found their rows.
pub(super) fn wait_for_a_quarter(depot: &Node, mut awaited: Vec<String>) -> Result<()> {
    let mut client = depot.connect()?;
    let left = awaited.len() - awaited.len().div_ceil(4);
    wait_until("the depot shows a quarter of the work", PATIENCE, || {
        for query in std::mem::take(&mut awaited) {
            awaited.extend(
                (client.query_one(&query, &[])?.try_get::<_, i64>(0)? == 0).then_some(query),
            );
        }
        std::thread::sleep(4 * POLL_INTERVAL);
        Ok(awaited.len() <= left)
    })
}
