//! An application that goes on committing during a resync, and notices if it is held up.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::Node;

use super::{Report, restarts};
use crate::harrowgate::{Crew, Record};

/// 50 transactions a second.
pub(super) const INTERVAL: Duration = Duration::from_millis(20);
/// How long the writers run beforehand, to find their usual latency.
const LEAD_IN: Duration = Duration::from_secs(4);
const ROWS: u64 = 3;

/// A crew, with its node and the time between its commits.
pub(super) type Writer<'a> = (&'a Node, Crew<'a>, Duration);

/// Runs `resync` while each crew commits on its node. Reports their latencies, and returns what they wrote.
pub(super) fn during<T>(
    writers: Vec<Writer<'_>>,
    report: &mut Report,
    resync: impl FnOnce() -> Result<T>,
) -> Result<(T, Record)> {
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for writer in writers {
            threads.push((writer.0, scope.spawn(move || write_steadily(writer, stop))));
        }
        if !threads.is_empty() {
            thread::sleep(LEAD_IN);
        }
        let began = Instant::now();
        let outcome = resync();
        stop.store(true, Ordering::Relaxed);

        let mut written = Record::default();
        for (node, thread) in threads {
            let (record, commits) = thread.join().expect("a writer does not panic")?;
            written.add(record);
            for (label, idle) in [("idle", true), ("busy", false)] {
                let commits = commits.iter().filter(|commit| (commit.due < began) == idle);
                report.latencies(
                    &format!("{} commit, {label},", node.name()),
                    commits.map(|commit| commit.took).collect(),
                );
            }
        }
        Ok((outcome?, written))
    })
}

struct Commit {
    due: Instant,
    /// From when it was due, so that one stall counts against every commit that it held up.
    took: Duration,
}

fn write_steadily(
    (node, mut crew, interval): Writer<'_>,
    stop: &AtomicBool,
) -> Result<(Record, Vec<Commit>)> {
    let mut client = node.connect()?;
    let (mut commits, mut due) = (Vec::new(), Instant::now());
    while !stop.load(Ordering::Relaxed) {
        crew.plan(ROWS);
        due += interval;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        restarts::outlast(node, &mut client, |client, is_repeat| {
            if is_repeat {
                crew.commit_in_doubt(client)
            } else {
                crew.commit(client)
            }
        })?;
        commits.push(Commit {
            due,
            took: due.elapsed(),
        });
    }
    Ok((crew.into_record(), commits))
}
