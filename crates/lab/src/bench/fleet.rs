//! `fleet`: depots and tablets by the thousand write all the time, are split, stop writing, and are healed.

mod layout;
mod traffic;

use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::Link;

use super::arrival::{self, Watcher};
use super::{Options, Report, site};
use crate::harrowgate::{Dataset, Record};
use crate::parallel;
use crate::progress::Progress;
use layout::Layout;
use traffic::Traffic;

const DEPOTS: u64 = 40;
const TABLETS: u64 = 3000;
const SCOPES: u64 = 400;
const SCOPE_ROWS: f64 = 10_000.0;
const TRANSACTIONS_A_SECOND: u64 = 1000;

/// How long each phase lasts. `--scale` sets the number of nodes and scopes, and the rate of transactions.
#[derive(Clone, Debug, clap::Args)]
pub struct FleetOptions {
    /// Seconds of writing while all are connected.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub connected: u64,
    /// Seconds of writing while the depots are split in two and a third of the tablets are cut off.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub split: u64,
}

/// Runs `fleet`.
pub fn fleet(options: &Options, phases: &FleetOptions) -> Result<Report> {
    let scopes = options.scaled(SCOPES).max(2);
    let dataset = Dataset::new(options.seed, scopes as u32, (SCOPE_ROWS * options.table_scale.unwrap_or(1.0)) as u64);
    let (depots, tablets) = (options.scaled(DEPOTS).max(2), options.scaled(TABLETS).max(2 * scopes));
    let layout = Layout::start(options, &dataset, depots as usize, tablets as usize)?;

    let mut report = Report::new(format!("fleet, seed {}", options.seed));
    report.count("depots", depots);
    report.count("tablets", tablets);
    report.count("scopes", scopes);
    report.count("depot rows", dataset.size(&dataset.regions()));
    report.count("seconds split", phases.split);
    let mut idle = parallel::map(&layout.tablets, 1, |tablet| Ok(tablet.node.usage()?.private))?;
    idle.sort();
    report.megabytes("median idle tablet, private", idle[idle.len() / 2]);

    let received_before = rows_received(&layout)?;
    let traffic = Traffic::new(&dataset, &layout, options.scaled(TRANSACTIONS_A_SECOND))?;
    eprintln!("writing for {} s while connected ...", phases.connected);
    report.latencies("commit shows on a mate,", traffic.run_with_probe(Duration::from_secs(phases.connected))?);
    eprintln!("writing for {} s while split ...", phases.split);
    layout.links_of_the_split().for_each(Link::cut);
    traffic.run(Duration::from_secs(phases.split))?;
    let record = traffic.finish()?;
    report.count("transactions", record.transactions);

    let watch = |(node, regions)| Watcher::new(node, regions, &record);
    let mut watchers = parallel::map(layout.holdings(&dataset), parallel::connections(), watch)?;
    let start = Instant::now();
    layout.links_of_the_split().for_each(Link::heal);
    let times = arrival::wait_for_all(&mut watchers, start)?;

    let received = rows_received(&layout)?.into_iter().zip(received_before).map(|(after, before)| after - before);
    report.add("most rows into a depot / rows changed", received.max().unwrap_or(0) as f64 / record.writes as f64, "x");
    report.seconds("identical after", times.into_iter().max().unwrap_or_default());
    arrival::verify_all(watchers, &dataset, &record, &Record::default())?;
    verify(&layout, &dataset, &record)?;
    Ok(report)
}

/// For each depot, by its own count.
fn rows_received(layout: &Layout) -> Result<Vec<i64>> {
    let query = "SELECT coalesce(sum(rows_received), 0)::bigint FROM siding.peers";
    parallel::map(&layout.depots, 1, |depot| Ok(depot.connect()?.query_one(query, &[])?.try_get(0)?))
}

fn verify(layout: &Layout, dataset: &Dataset, record: &Record) -> Result<()> {
    let holdings = layout.holdings(dataset);
    let progress = Progress::start("checking every row of every node", holdings.len() as u64);
    parallel::map(holdings, parallel::connections(), |(node, regions)| {
        dataset.verify_on(record, &mut node.connect()?, &regions)?;
        progress.advance(1);
        site::verify_conflicts(node)
    })?;
    Ok(())
}
