//! `live`: what a depot's small commit costs when it goes to many tablets.

use std::time::Duration;

use anyhow::Result;
use siding_fleet::Profile;

use super::site::Site;
use super::{Options, Report, steady_writer};
use crate::harrowgate::{Crew, Lane, UNSCOPED};
use crate::parallel;

/// At full size.
const TABLETS: u64 = 75;
const WATCH: Duration = Duration::from_secs(10);

/// Runs `live`.
pub fn live(options: &Options) -> Result<Report> {
    let site = Site::start(options, options.scaled(TABLETS) as usize, Profile::POOR)?;
    let mut report = Report::new(format!("live, seed {}", options.seed));
    report.count("tablets", site.tablets.len() as u64);
    let nodes = [("depot", &site.depot), ("tablet", &site.tablets[0].node)];
    let watch = || {
        let before = parallel::map(nodes, 1, |(_, node)| node.usage())?;
        std::thread::sleep(WATCH);
        Ok((before, parallel::map(nodes, 1, |(_, node)| node.usage())?))
    };
    let crew = Crew::new(&site.dataset, 0, UNSCOPED, Lane::ONLY);
    let ((before, after), record) = steady_writer::during(
        vec![(&site.depot, crew, steady_writer::INTERVAL)],
        &mut report,
        watch,
    )?;
    super::restarts::forbid(&site.depot)?;
    let commits = WATCH.div_duration_f64(steady_writer::INTERVAL);
    for (index, (name, _)) in nodes.iter().enumerate() {
        let cpu = (after[index].cpu - before[index].cpu).as_secs_f64();
        let figure = format!("{name} cpu for each commit");
        report.add(figure, 1000.0 * cpu / commits, "ms");
    }

    let digest = site.dataset.digest(&record);
    parallel::map(&site.tablets, parallel::connections(), |tablet| {
        tablet.node.wait_for_sync()?;
        let client = &mut tablet.node.connect()?;
        site.dataset.verify_digest(&digest, client, &[UNSCOPED])
    })?;
    Ok(report)
}
