//! `aged`: `return` in a fleet that has worked for a year, against the same in a new one.
//!
//! Each week the tablet works offline and restarts every day, while the depot works in the next
//! region. They sync, and the depot hands some of the new rows from each region to the other. It
//! then takes the whole week back with deletes, inserts and updates of its own. So the tables end
//! as they began, and both fleets can run the very same `return`.

use anyhow::{Result, ensure};
use siding_fleet::{Node, Profile, wait_until};

use super::site::{self, CREWS, Site};
use super::tablet_return::{self, ReturnOptions};
use super::{Options, PATIENCE, Report, WEEK, idle};
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region};
use crate::parallel;
use crate::progress::Progress;

const DAYS: u64 = 7;
/// The crews of `return` itself have lower numbers.
const FIRST_CREW: u64 = 1000;
const STATEMENTS_IN_A_TRANSACTION: usize = 50;
/// A week passes in seconds, so GC epochs must too.
const COLLECT_EVERY: &str = "SIDING_COLLECT_EVERY_MS";
/// The figures of `return` that are compared.
const COMPARED: [&str; 5] = [
    "tablet peak resident",
    "depot peak resident",
    "bytes",
    "cpu",
    "time",
];

/// The options of `aged`.
#[derive(Clone, Debug, clap::Args)]
pub struct AgedOptions {
    /// How many weeks the old fleet has worked.
    #[arg(long, default_value_t = 50)]
    pub weeks: u64,
    /// One in this many of the new rows that have a region of their own is handed to another.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub move_every: u32,
    /// How many other tablets have started every day, and written where this one sees it. It is
    /// multiplied by --scale.
    #[arg(long, value_name = "N", default_value_t = 75)]
    pub other_tablets: u64,
    /// The link of the `return`.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
}

/// Runs `aged`.
pub fn aged(options: &Options, own: &AgedOptions) -> Result<Report> {
    let new = run(options, own, 0)?;
    eprintln!("in a new fleet, {new}");
    let mut report = run(options, own, own.weeks)?;
    let at_rest = ["tablet disk", "depot disk"];
    for name in at_rest.into_iter().chain(COMPARED) {
        if let (Some(old), Some(new)) = (report.figure(name), new.figure(name)) {
            report.add(format!("aged {name}"), old / new, "x");
        }
    }
    Ok(report)
}

/// `return`, after so many `weeks`.
fn run(options: &Options, own: &AgedOptions, weeks: u64) -> Result<Report> {
    let mut site = Site::start(options, 1, Profile::PERFECT)?;
    let mut report = Report::new(format!("aged {weeks} weeks, seed {}", options.seed));
    restart_collecting_every(&mut site, "200")?;
    let mut moved = 0;
    let progress = Progress::start("working for weeks", weeks);
    for week in 0..weeks {
        moved += work_a_week(&mut site, options, own, week)?;
        progress.advance(1);
    }
    drop(progress);
    if weeks > 0 {
        idle::make_history(&site, options.scaled(own.other_tablets * weeks * DAYS))?;
    }
    site.tablets[0].node.wait_for_sync()?;
    for node in [&site.depot, &site.tablets[0].node] {
        wait_for_collection(node)?;
        site::settle(node)?;
    }
    report.count("rows handed over, without their children", moved);

    // Both fleets begin with empty caches. `soak` shows what a long run does to memory.
    restart_collecting_every(&mut site, "5000")?;
    for (name, node) in [("tablet", &site.tablets[0].node), ("depot", &site.depot)] {
        site::settle(node)?;
        report.megabytes(format!("{name} disk"), site::folder_bytes(node.data()));
    }
    site.tablets[0].link.set_profile(own.link);
    let variant = ReturnOptions::plain(own.link);
    report.append(tablet_return::run_on(site, options, &variant)?);
    Ok(report)
}

fn restart_collecting_every(site: &mut Site, milliseconds: &str) -> Result<()> {
    for node in [&mut site.depot, &mut site.tablets[0].node] {
        node.stop()?;
        node.reconfigure(|node| node.environment(COLLECT_EVERY, milliseconds));
        node.restart()?;
    }
    site.tablets[0].node.wait_for_sync()
}

/// Says how many rows were handed over.
fn work_a_week(site: &mut Site, options: &Options, own: &AgedOptions, week: u64) -> Result<u64> {
    let Site {
        dataset,
        depot,
        tablets,
        ..
    } = site;
    let tablet = &mut tablets[0];
    let (here, next) = (tablet.region, tablet.region + 1);
    // Taking the work back changes as many rows again.
    let rows = options.scaled(WEEK / 2);
    let first_turn = week * (DAYS + 1);

    let mut record = Record::default();
    // A node that has peers waits a moment for them when it starts, which would add up to minutes.
    tablet.node.set_peers(&[]);
    for day in 0..DAYS {
        tablet.node.stop()?;
        tablet.node.restart()?;
        let turn = first_turn + day;
        let work = work(dataset, &tablet.node, turn, here, rows / DAYS, &record)?;
        record.add(work);
    }
    let turn = first_turn + DAYS;
    let work = work(dataset, depot, turn, next, rows, &record)?;
    record.add(work);
    tablet.node.stop()?;
    tablet.node.set_peers(&[tablet.link.address()]);
    tablet.node.restart()?;
    tablet.node.wait_for_sync()?;

    let mut client = depot.connect()?;
    let mut moved = 0;
    for (from, to) in [(here, next), (next, here)] {
        for statement in record.hand_overs(from, to, own.move_every as usize) {
            moved += client.execute(&statement, &[])?;
        }
    }
    tablet.node.wait_for_sync()?;

    let reversal = dataset.reversal(&record);
    let deletes = reversal.partition_point(|statement| statement.starts_with("DELETE"));
    for statement in &reversal[..deletes] {
        ensure!(client.execute(statement, &[])? > 0, "rows have been lost");
    }
    let transactions = Vec::from_iter(reversal[deletes..].chunks(STATEMENTS_IN_A_TRANSACTION));
    let share = transactions.len().div_ceil(CREWS as usize).max(1);
    parallel::map(transactions.chunks(share), CREWS as usize, |transactions| {
        let mut client = depot.connect()?;
        for statements in transactions {
            client.batch_execute(&statements.join(";"))?;
        }
        Ok(())
    })?;
    tablet.node.wait_for_sync()?;
    Ok(moved)
}

/// Changes about `rows` rows on top of `earlier`. Each `turn` needs a number of its own.
fn work(
    dataset: &Dataset,
    node: &Node,
    turn: u64,
    region: Region,
    rows: u64,
    earlier: &Record,
) -> Result<Record> {
    let records = parallel::map(0..CREWS, CREWS as usize, |number| {
        let lane = Lane { number, of: CREWS };
        let number = FIRST_CREW + turn * CREWS + number;
        let mut crew = Crew::new(dataset, number, region, lane).after(earlier);
        let mut client = node.connect()?;
        let mut left = rows.div_ceil(CREWS);
        while left > 0 {
            let size = crew.usual_size().min(left);
            crew.plan(size);
            crew.commit(&mut client)?;
            left -= size;
        }
        Ok(crew.into_record())
    })?;
    Ok(records.into_iter().collect())
}

fn wait_for_collection(node: &Node) -> Result<()> {
    let query = "SELECT FROM siding.collection WHERE tombstones > 0 AND scope IS NOT NULL";
    let mut client = node.connect()?;
    wait_until("the tombstones are collected", PATIENCE, || {
        Ok(client.query(query, &[])?.is_empty())
    })
}
