//! `repair`: a tablet has lost rows while its heads still say that it has them, and nobody tells it.

use std::time::Instant;

use anyhow::{Result, ensure};
use siding_fleet::{Node, Profile, wait_until};

use super::site::Site;
use super::{Options, PATIENCE, Report, stopped_node};
use crate::harrowgate::Record;

const LOST_ROWS: u64 = 1000;

/// Runs `repair`.
pub fn repair(options: &Options) -> Result<Report> {
    let mut site = Site::start(options, 1, Profile::POOR)?;
    site.go_offline()?;
    let (tablet, lost) = (&mut site.tablets[0], options.scaled(LOST_ROWS));
    let whole = fingerprint(&tablet.node)?;
    tablet.node.stop()?;
    stopped_node::lose_rows(tablet.node.data(), lost as usize, options.seed)?;
    tablet.node.restart()?;
    let damaged = site
        .dataset
        .verify(&Record::default(), &tablet.node.url(), &[tablet.region]);
    ensure!(damaged.is_err(), "the tablet has lost nothing");

    tablet.link.reset_traffic();
    tablet.link.heal();
    let start = Instant::now();
    wait_until("the tablet is whole again", PATIENCE, || {
        Ok(fingerprint(&tablet.node)? == whole)
    })?;

    let mut report = Report::new(format!("repair on poor, seed {}", options.seed));
    report.count("tablet rows", site.dataset.size(&[tablet.region]));
    report.count("lost rows", lost);
    report.seconds("time, by the tablet's fingerprint", start.elapsed());
    report.count("bytes", tablet.link.bytes());
    tablet.link.cut();
    site.verify(&Record::default())?;
    Ok(report)
}

fn fingerprint(node: &Node) -> Result<String> {
    Ok(node
        .connect()?
        .query_one("SELECT siding.fingerprint()", &[])?
        .try_get(0)?)
}
