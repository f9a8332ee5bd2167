//! A tablet that has one new row, and must not be queued behind a group that has millions.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use siding_fleet::{Link, Node};

use crate::bench::site::Tablet;
use crate::bench::{Report, arrival};
use crate::harrowgate::{Crew, Record};

/// What the latecomer wrote, and how long each row took from link-up until the depot showed it.
#[derive(Default)]
pub(super) struct Visits {
    record: Record,
    waits: Vec<Duration>,
}

impl Visits {
    pub(super) fn report(self, report: &mut Report) -> Record {
        if !self.waits.is_empty() {
            report.count("visits with one new row", self.waits.len() as u64);
        }
        report.latencies("one new row shows on the depot,", self.waits);
        self.record
    }
}

/// Runs `resync` while a tablet, which is offline, keeps coming back to its depot with one row of its crew's.
pub(super) fn during<T>(
    visitor: Option<(&mut Tablet, &Node, Crew)>,
    resync: impl FnOnce() -> Result<T>,
) -> Result<(T, Visits)> {
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let visiting = visitor
            .map(|(tablet, depot, crew)| scope.spawn(move || visit(tablet, depot, crew, is_over)));
        let outcome = resync();
        is_over.store(true, Ordering::Relaxed);
        let visits = visiting
            .map(|visiting| visiting.join().expect("the latecomer does not panic"))
            .transpose()?;
        Ok((outcome?, visits.unwrap_or_default()))
    })
}

/// Each visit has its own handshake and comparison, and meanwhile the tablet is being sent its mates' work.
fn visit(
    tablet: &mut Tablet,
    depot: &Node,
    mut crew: Crew,
    is_over: &AtomicBool,
) -> Result<Visits> {
    let (mut watcher, mut waits) = (depot.connect()?, Vec::new());
    loop {
        crew.plan_insert();
        crew.commit(&mut tablet.node.connect()?)?;
        let (query, start) = (
            crew.latest_insert_query().context("a row was inserted")?,
            Instant::now(),
        );
        tablet.links().for_each(Link::heal);
        arrival::wait_for_row(&mut watcher, &query, arrival::POLL_INTERVAL)?;
        waits.push(start.elapsed());
        if is_over.load(Ordering::Relaxed) {
            return Ok(Visits {
                record: crew.into_record(),
                waits,
            });
        }
        tablet.go_offline()?;
    }
}
