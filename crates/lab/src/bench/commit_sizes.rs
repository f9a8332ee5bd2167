//! `commit-sizes`: how long a tablet's commits of each size take, when it is idle and while it merges a week's work.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::{Fleet, Node, Profile};

use super::arrival::{POLL_INTERVAL, wait_for_row};
use super::large_writer::{self, Work, Writer};
use super::{Options, Report, WEEK, site};

/// The last is too large to pass a merge.
const ROWS: [u32; 7] = [1, 500, 513, 2000, 5000, 20_000, 60_000];
const MEGABYTES: [usize; 3] = [1, 2, 16];
/// At full size.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// Between the commits of one row that go on beside the others.
const SMALL_PAUSE: Duration = Duration::from_millis(5);

/// The variants of `commit-sizes`.
#[derive(Clone, Debug, clap::Args)]
pub struct CommitSizesOptions {
    /// The pause after each commit.
    #[arg(long, value_name = "MS", default_value_t = 100)]
    pub pause_ms: u64,
    /// Update the very rows that are being merged, and not others of their table.
    #[arg(long)]
    pub same_rows: bool,
}

/// Runs `commit-sizes`.
pub fn commit_sizes(options: &Options, variant: &CommitSizesOptions) -> Result<Report> {
    let (merged, spare) = (options.scaled(WEEK) as u32, options.scaled(WEEK / 3) as u32);
    let fleet = Fleet::temporary(&options.binary)?;
    let depot = site::pin_depot(options, site::depot_settings(&fleet, 0), 0).start()?;
    large_writer::create_tables(&depot, merged + spare + 1)?;
    let link = site::link(options, depot.sync_address(), 0, Profile::PERFECT)?;
    let tablet = site::pin_tablet(options, site::tablet_settings(&fleet, 0), 1, 0)
        .join(depot.invite(&["1"])?)
        .peer(link.address())
        .start()?;

    let own_rows = if variant.same_rows {
        0..merged
    } else {
        merged..merged + spare
    };
    let mut writers = Writers {
        sized: Writer::new(&tablet, own_rows)?,
        small: Writer::new(&tablet, merged + spare..merged + spare + 1)?,
        pause: Duration::from_millis(variant.pause_ms),
    };
    let mut report = Report::new(format!("commit-sizes, with merges of {merged} rows"));
    let sizes = ROWS
        .map(Work::Rows)
        .into_iter()
        .chain(MEGABYTES.map(Work::Megabytes));
    for (turn, work) in (1..).zip(sizes) {
        eprintln!("committing {work} at a time ...");
        settle(&tablet, &depot)?;
        let [idle, _] = writers.during(work, || {
            thread::sleep(IDLE_TIME.mul_f64(options.scale));
            Ok(())
        })?;

        tablet.wait_for_sync()?;
        link.cut();
        let update = format!("UPDATE bulk_rows SET theirs = {turn} WHERE id < {merged}");
        depot.connect()?.batch_execute(&update)?;
        let arrival = format!("SELECT count(*) FROM bulk_rows WHERE id = 0 AND theirs = {turn}");
        let link_up = Instant::now();
        let mut merged_in = Duration::ZERO;
        let [busy, small] = writers.during(work, || {
            link.heal();
            wait_for_row(&mut tablet.connect()?, &arrival, POLL_INTERVAL)?;
            merged_in = link_up.elapsed();
            Ok(())
        })?;

        report.percentile(&format!("{work}, idle,"), idle, 50);
        report.percentile(&format!("{work}, busy,"), busy.clone(), 50);
        report.percentile(&format!("{work}, busy,"), busy, 100);
        report.percentile(&format!("{work}, 1 row beside,"), small.clone(), 99);
        report.percentile(&format!("{work}, 1 row beside,"), small, 100);
        report.seconds(format!("{work}, tablet shows all"), merged_in);
    }
    tablet.wait_for_sync()?;
    for node in [&tablet, &depot] {
        writers.sized.verify(node)?;
        writers.small.verify(node)?;
    }
    Ok(report)
}

fn settle(tablet: &Node, depot: &Node) -> Result<()> {
    tablet.wait_for_sync()?;
    depot.wait_for_sync()?;
    site::settle(tablet)
}

/// Two sessions on the tablet.
struct Writers {
    sized: Writer,
    small: Writer,
    pause: Duration,
}

impl Writers {
    /// Runs `phase` while one commits `work` and the other one row at a time, and returns how long their commits took.
    fn during(
        &mut self,
        work: Work,
        phase: impl FnOnce() -> Result<()>,
    ) -> Result<[Vec<Duration>; 2]> {
        let stop = &AtomicBool::new(false);
        let (outcome, [sized, small]) = thread::scope(|scope| {
            let threads = [
                scope.spawn(|| self.sized.write_until(stop, &[work], self.pause)),
                scope.spawn(|| self.small.write_until(stop, &[Work::Rows(1)], SMALL_PAUSE)),
            ];
            let outcome = phase();
            stop.store(true, Ordering::Relaxed);
            (
                outcome,
                threads.map(|thread| thread.join().expect("a writer does not panic")),
            )
        });
        outcome?;
        Ok([sized?, small?].map(|commits| commits.iter().map(|commit| commit.took).collect()))
    }
}
