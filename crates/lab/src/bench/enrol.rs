//! `enrol`: an empty tablet joins over the yard's wireless network.

use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::{Direction, Profile};

use super::device::{DeviceOptions, Flash};
use super::site::{self, Site};
use super::{Options, Report};
use crate::harrowgate::{Digest, UNSCOPED};

/// A number that no tablet in a kept folder has.
const NEWCOMER: usize = 9999;

/// Runs `enrol`.
pub fn enrol(options: &Options, device: DeviceOptions) -> Result<Report> {
    let site = Site::start(options, 0, Profile::YARD)?;
    let (link, invite) = (
        site::link(options, site.depot.sync_address(), NEWCOMER, Profile::YARD)?,
        site.depot.invite(&["1"])?,
    );
    let depot_before = site.depot.usage()?;
    eprintln!("enrolling ...");
    let mut flash = Flash::new(device, &site.fleet)?;
    let tablet = site::pin_tablet(options, site::tablet_settings(&site.fleet, NEWCOMER), 1, 0);
    let tablet = flash.fit(tablet)?.join(invite).peer(link.address());
    flash.slow_down()?;
    let start = Instant::now();
    let mut tablet = tablet.spawn()?;
    let throttle = device.throttle(&tablet)?;
    tablet.wait_until_ready()?;
    let mut client = tablet.connect()?;
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM regions")?;
    let time = start.elapsed();
    let depot_cpu = site.depot.usage()?.cpu - depot_before.cpu;
    drop(throttle);

    let (bytes, usage, rows) = (
        link.traffic(Direction::Down).bytes,
        tablet.usage()?,
        site.dataset.size(&[1]),
    );
    let mut report = Report::new(format!("enrol on yard, seed {}", options.seed));
    device.describe(&mut report);
    report.count("tablet rows", rows);
    report.seconds("tablet cpu", usage.cpu);
    report.seconds("depot cpu", depot_cpu);
    report.cpu_for_a_row("tablet cpu for a row", [(usage.cpu, rows)]);
    report.cpu_for_a_row("depot cpu for a row", [(depot_cpu, rows)]);
    report.megabytes("tablet peak resident", usage.peak_resident);
    report.count("bytes", link.bytes());
    report.add("bytes for each row", link.bytes() as f64 / rows as f64, "");
    report.seconds("link floor", Profile::YARD.time_to_send(bytes));
    flash.finish(&mut report)?;
    if device.is_modelled() {
        let before = [Duration::ZERO, depot_before.cpu];
        site::report_cpu_until_quiet([&tablet, &site.depot], before, rows, &mut report)?;
    }
    report.seconds("time", time);

    eprintln!("checking every row in the first snapshot that the tablet gave ...");
    site.dataset
        .verify_digest(&Digest::default(), &mut client, &[UNSCOPED, 1])?;
    device.check_memory(&report, "tablet peak resident")?;
    Ok(report)
}
