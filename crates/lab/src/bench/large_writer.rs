//! An application that commits thousands of rows, or megabytes, at a time. It has tables of its own.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use rand::RngCore;
use siding_fleet::Node;

use super::Report;

/// A large value repeats this many random bytes. That is further apart than the store's compression looks, and near
/// enough for the link's, so the value costs the disk its full size and does not fill a poor link.
const PATTERN_BYTES: usize = 66 << 10;

/// In `return --stall`: what is committed in turn, and the pause after each.
const STALL_WORK: [Work; 2] = [Work::Rows(5000), Work::Megabytes(2)];
const STALL_PAUSE: Duration = Duration::from_millis(400);
/// The rows that each side has to itself there.
const STALL_ROWS: u32 = 5000;

/// What one transaction writes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Work {
    /// Updates an indexed column of this many rows.
    Rows(u32),
    /// Replaces a value of this size.
    Megabytes(usize),
}

impl fmt::Display for Work {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Rows(1) => write!(formatter, "1 row"),
            Self::Rows(count) => write!(formatter, "{count} rows"),
            Self::Megabytes(count) => write!(formatter, "{count} MB"),
        }
    }
}

/// Makes the tables, with the ids `0..rows`. The column `theirs` is left for a peer to write.
pub(super) fn create_tables(depot: &Node, rows: u32) -> Result<()> {
    Ok(depot.connect()?.batch_execute(&format!(
        "CREATE TABLE bulk_rows (id int PRIMARY KEY, theirs int, ours int, note text);
         CREATE INDEX ON bulk_rows (theirs, note);
         CREATE INDEX ON bulk_rows (ours, note);
         INSERT INTO bulk_rows SELECT n, 0, 0, left(md5(n::text), 12) FROM generate_series(0, {rows} - 1) n;
         CREATE TABLE bulk_values (id int PRIMARY KEY, value bytea)"
    ))?)
}

/// One transaction, from its statement to its answer.
pub(super) struct Commit {
    pub(super) work: Work,
    pub(super) began: Instant,
    pub(super) took: Duration,
}

pub(super) struct Writer {
    client: Client,
    /// The ids of the rows that it goes round. The first is also the id of its large value.
    rows: Range<u32>,
    next_row: u32,
    updates: i64,
    value: Vec<u8>,
}

impl Writer {
    pub(super) fn new(node: &Node, rows: Range<u32>) -> Result<Self> {
        let mut client = node.connect()?;
        client.batch_execute(&format!(
            "INSERT INTO bulk_values VALUES ({}, '')",
            rows.start
        ))?;
        Ok(Self {
            client,
            next_row: rows.start,
            rows,
            updates: 0,
            value: Vec::new(),
        })
    }

    /// Commits each of `turns` in turn, with a `pause` after each, until `stop` is set.
    pub(super) fn write_until(
        &mut self,
        stop: &AtomicBool,
        turns: &[Work],
        pause: Duration,
    ) -> Result<Vec<Commit>> {
        let mut commits = Vec::new();
        for &work in turns.iter().cycle() {
            commits.push(self.commit(work)?);
            if stop.load(Ordering::Relaxed) {
                break;
            }
            thread::sleep(pause);
        }
        Ok(commits)
    }

    fn commit(&mut self, work: Work) -> Result<Commit> {
        let began;
        match work {
            Work::Rows(count) => {
                if self.next_row + count > self.rows.end {
                    self.next_row = self.rows.start;
                }
                let first = self.next_row;
                self.next_row = self.rows.end.min(first + count);
                self.updates += i64::from(self.next_row - first);
                began = Instant::now();
                self.client.batch_execute(&format!(
                    "UPDATE bulk_rows SET ours = ours + 1 WHERE id >= {first} AND id < {}",
                    self.next_row
                ))?;
            }
            Work::Megabytes(count) => {
                let mut pattern = vec![0; PATTERN_BYTES];
                rand::rng().fill_bytes(&mut pattern);
                self.value = pattern.repeat((count << 20).div_ceil(PATTERN_BYTES));
                self.value.truncate(count << 20);
                let update = format!(
                    "UPDATE bulk_values SET value = $1 WHERE id = {}",
                    self.rows.start
                );
                began = Instant::now();
                self.client.execute(&update, &[&self.value])?;
            }
        }
        Ok(Commit {
            work,
            began,
            took: began.elapsed(),
        })
    }

    /// Checks that `node` has all that was written.
    pub(super) fn verify(&self, node: &Node) -> Result<()> {
        let Range { start, end } = self.rows;
        let query = format!(
            "SELECT sum(ours), (SELECT value FROM bulk_values WHERE id = {start})
             FROM bulk_rows WHERE id >= {start} AND id < {end}"
        );
        let row = node.connect()?.query_one(&query, &[])?;
        let (updates, value): (i64, &[u8]) = (row.try_get(0)?, row.try_get(1)?);
        ensure!(
            updates == self.updates && value == self.value,
            "{} lacks some of the large commits",
            node.name()
        );
        Ok(())
    }
}

/// The large commits of `return --stall`.
#[derive(Default)]
pub(super) struct BothSides {
    /// Each with the name of its node.
    writers: Vec<(String, Writer)>,
    /// What each has committed.
    commits: Vec<Vec<Commit>>,
}

impl BothSides {
    /// Call it while the two are still connected.
    pub(super) fn create_tables(tablet: &Node, depot: &Node) -> Result<()> {
        create_tables(depot, 2 * STALL_ROWS)?;
        tablet.wait_for_sync()
    }

    pub(super) fn new(nodes: [&Node; 2]) -> Result<Self> {
        let mut sides = Self::default();
        for (node, first) in nodes.into_iter().zip([0, STALL_ROWS]) {
            let writer = Writer::new(node, first..first + STALL_ROWS)?;
            sides.writers.push((node.name().to_owned(), writer));
        }
        Ok(sides)
    }

    /// Runs `scenario` while each side commits.
    pub(super) fn during<T>(&mut self, scenario: impl FnOnce() -> Result<T>) -> Result<T> {
        let stop = &AtomicBool::new(false);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (_, writer) in &mut self.writers {
                threads.push(scope.spawn(|| writer.write_until(stop, &STALL_WORK, STALL_PAUSE)));
            }
            let outcome = scenario();
            stop.store(true, Ordering::Relaxed);
            for thread in threads {
                self.commits
                    .push(thread.join().expect("a writer does not panic")?);
            }
            outcome
        })
    }

    /// Reports the latencies before `link_up` and after it.
    pub(super) fn report(&self, link_up: Instant, report: &mut Report) {
        for ((name, _), commits) in self.writers.iter().zip(&self.commits) {
            for work in STALL_WORK {
                let (idle, busy) = commits
                    .iter()
                    .filter(|commit| commit.work == work)
                    .partition::<Vec<_>, _>(|commit| commit.began < link_up);
                let times = |commits: Vec<&Commit>| commits.iter().map(|it| it.took).collect();
                report.percentile(&format!("{name} {work}, idle,"), times(idle), 50);
                report.percentile(&format!("{name} {work}, busy,"), times(busy), 100);
            }
        }
    }

    /// Checks that both `nodes` have all that was written.
    pub(super) fn verify(&self, nodes: [&Node; 2]) -> Result<()> {
        for (_, writer) in &self.writers {
            nodes.iter().try_for_each(|node| writer.verify(node))?;
        }
        Ok(())
    }
}
