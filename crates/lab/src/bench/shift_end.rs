//! `shift-end` and `week-end`: a group of tablets comes back to one depot at once. Each is owed its mates' work.

use std::time::Instant;

use anyhow::Result;
use siding_fleet::{Direction, Profile};

use super::arrival::{self, Watcher};
use super::site::{self, CREWS, Site};
use super::{Options, Report, WEEK, steady_writer};
use crate::harrowgate::{Crew, Lane, Record, UNSCOPED};
use crate::parallel;

/// Who comes back, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct GroupOptions {
    /// How many tablets. They are dealt out over the ten regions.
    #[arg(long, default_value_t = 75, value_parser = clap::value_parser!(u16).range(1..))]
    pub tablets: u16,
    /// Each tablet's link.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
    /// Commit 50 small transactions a second on the depot throughout, and report their latency.
    #[arg(long)]
    pub stall: bool,
}

/// Runs `shift-end`: each tablet brings a seventh of a week.
pub fn shift_end(options: &Options, group: &GroupOptions) -> Result<Report> {
    run("shift-end", options, group, options.scaled(WEEK / 7))
}

/// Runs `week-end`.
pub fn week_end(options: &Options, group: &GroupOptions) -> Result<Report> {
    run("week-end", options, group, options.scaled(WEEK))
}

fn run(name: &str, options: &Options, group: &GroupOptions, rows_each: u64) -> Result<Report> {
    let mut site = Site::start(options, group.tablets.into(), group.link)?;
    site.go_offline()?;
    let (dataset, depot, tablets) = (&site.dataset, &site.depot, &site.tablets);
    let mut record = work_offline(&site, rows_each)?;
    parallel::map(tablets, tablets.len(), |tablet| site::settle(&tablet.node))?;

    let mut report = Report::new(format!("{name} on {}, seed {}", group.link.name, options.seed));
    report.count("depot rows", dataset.size(&dataset.regions()));
    report.count("tablets", tablets.len() as u64);
    report.count("changed rows on each tablet", rows_each);

    let mut watchers = vec![Watcher::new(depot, dataset.regions(), &record)?];
    for tablet in tablets {
        watchers.push(Watcher::new(&tablet.node, vec![tablet.region], &record)?);
    }
    // Unscoped rows, because those reach every tablet.
    let writer = group.stall.then(|| (depot, Crew::new(dataset, tablets.len() as u64 * CREWS, UNSCOPED, Lane::ONLY)));
    let before = depot.usage()?;
    let (times, meanwhile) = steady_writer::during(writer.into_iter().collect(), &mut report, || {
        let start = Instant::now();
        for tablet in tablets {
            tablet.link.reset_traffic();
            tablet.link.heal();
        }
        arrival::wait_for_all(&mut watchers, start)
    })?;

    let after = depot.usage()?;
    report.seconds("depot cpu", after.cpu - before.cpu);
    report.megabytes("depot peak resident", after.peak_resident);
    let peaks = tablets.iter().map(|tablet| Ok(tablet.node.usage()?.peak_resident)).collect::<Result<Vec<_>>>()?;
    report.megabytes("largest tablet peak resident", peaks.into_iter().max().unwrap_or(0));
    let bytes = |direction| tablets.iter().map(move |tablet| tablet.link.traffic(direction).bytes);
    report.count("bytes up", bytes(Direction::Up).sum());
    report.count("bytes down", bytes(Direction::Down).sum());
    let busiest = bytes(Direction::Up).chain(bytes(Direction::Down)).max().unwrap_or(0);
    report.seconds("link floor", group.link.time_to_send(busiest));
    report.seconds("depot shows all", times[0]);
    report.seconds("fastest tablet", times[1..].iter().copied().min().unwrap_or_default());
    report.seconds("slowest tablet", times[1..].iter().copied().max().unwrap_or_default());

    arrival::verify_all(watchers, dataset, &record, &meanwhile)?;
    record.add(meanwhile);
    parallel::map(tablets, tablets.len(), |tablet| tablet.node.wait_for_sync())?;
    site.verify(&record)?;
    Ok(report)
}

/// The tablets of a region take turns, so that the record knows whose write to a shared row is the latest.
fn work_offline(site: &Site, rows_each: u64) -> Result<Record> {
    let records = parallel::map(site.dataset.regions(), parallel::connections() / 2, |region| {
        let mates = (0..).zip(&site.tablets).filter(|(_, tablet)| tablet.region == region);
        mates.map(|(turn, tablet)| site::work(&site.dataset, &tablet.node, turn, region, rows_each)).collect()
    })?;
    Ok(records.into_iter().collect())
}
