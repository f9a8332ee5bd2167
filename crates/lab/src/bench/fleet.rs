//! `fleet`: depots and tablets by the thousand write all the time, are split, stop writing, and are healed.

mod layout;
mod traffic;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::Link;

use super::arrival::{self, Watcher};
use super::hosts::{HostOptions, Hosts};
use super::{Options, Report};
use crate::harrowgate::{Dataset, Digest};
use crate::parallel;
use layout::{Layout, Plan};
use traffic::Traffic;

const DEPOTS: u64 = 40;
const TABLETS: u64 = 3000;
const SCOPES: u64 = 400;
const SCOPE_ROWS: f64 = 10_000.0;
const TRANSACTIONS_A_SECOND: u64 = 1000;
/// How long tablets are left alone before they count as idle.
const REST: Duration = Duration::from_secs(5);

/// How long each phase lasts. `--scale` sets the number of nodes and scopes, and the rate of transactions.
#[derive(Clone, Debug, clap::Args)]
pub struct FleetOptions {
    /// Seconds of writing while all are connected.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub connected: u64,
    /// Seconds of writing while the depots are split in two and a third of the tablets are cut off.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub split: u64,
    /// Make the same backlog this many times sooner, with transactions that many times as large during the split.
    #[arg(long, value_name = "TIMES", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub haste: u64,
    /// The depots and the scopes are dealt out over the hosts.
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// Runs `fleet`.
pub fn fleet(options: &Options, phases: &FleetOptions) -> Result<Report> {
    let hosts = Hosts::meet(&phases.hosts)?;
    let scopes = options.scaled(SCOPES).max(2) as usize;
    let (depots, tablets) = (
        options.scaled(DEPOTS).max(2) as usize,
        (options.scaled(TABLETS) as usize).max(2 * scopes),
    );
    ensure!(
        hosts.count <= depots.min(scopes),
        "there are more hosts than depots"
    );
    let dataset = Dataset::new(
        options.seed,
        scopes as u32,
        (SCOPE_ROWS * options.table_scale.unwrap_or(1.0)) as u64,
    );
    let layout = Layout::start(
        &hosts,
        options,
        &dataset,
        Plan {
            depots,
            tablets,
            scopes,
        },
    )?;

    let mut report = Report::new(format!("fleet, seed {}", options.seed));
    for (name, count) in [
        ("hosts", hosts.count),
        ("depots", depots),
        ("tablets", tablets),
        ("scopes", scopes),
    ] {
        report.count(name, count as u64);
    }
    report.count("depot rows", dataset.size(&dataset.regions()));
    std::thread::sleep(REST);
    let mut idle = hosts.gather(parallel::map(&layout.tablets, 1, |tablet| {
        Ok(tablet.node.usage()?.private)
    })?)?;
    idle.sort();
    report.megabytes("median idle tablet, private", idle[idle.len() / 2]);

    let at_start = received(&layout)?;
    let rate = options.scaled(TRANSACTIONS_A_SECOND) as f64 / hosts.count as f64;
    let traffic = Traffic::new(&dataset, &layout, rate)?;
    write_while_connected(
        &hosts,
        &layout,
        &traffic,
        Duration::from_secs(phases.connected),
        &mut report,
    )?;
    eprintln!(
        "{}\nwriting for {} s while split ...",
        report.unchecked(),
        phases.split / phases.haste
    );
    let (split_at, written_before) = (Instant::now(), traffic.writes());
    layout.links_of_the_split().for_each(Link::cut);
    traffic.run(
        Duration::from_secs(phases.split / phases.haste),
        phases.haste,
    )?;
    traffic.finish()?;
    let written = traffic.writes();
    let written = hosts.gather([[0, 1, 2].map(|side| written[side] - written_before[side])])?;
    let digest: Digest = hosts
        .gather([dataset.digest(&traffic.into_record())])?
        .into_iter()
        .collect();
    report.count("transactions", digest.transactions);

    let watch = |(node, regions)| Watcher::new(node, regions, &digest);
    let mut watchers = parallel::map(layout.holdings(&dataset), parallel::connections(), watch)?;
    hosts.keep_step()?;
    let at_healing = received(&layout)?;
    hosts.keep_step()?;
    let start = Instant::now();
    report.seconds("split lasted", start - split_at);
    layout.links_of_the_split().for_each(Link::heal);
    let times = arrival::wait_for_all(&mut watchers, start)?;
    report.seconds(
        "depots identical after",
        longest(&hosts, &times[..layout.depots.len()])?,
    );
    report.seconds("identical after", longest(&hosts, &times)?);

    // Copies that nobody needs may still be on their way.
    std::thread::sleep(REST);
    let mut depots = Vec::new();
    for (index, end) in received(&layout)?.into_iter().enumerate() {
        let own = layout.plan.depot_side(layout.depots[index].0) as usize;
        let lacked = written
            .iter()
            .map(|sides| sides.iter().sum::<u64>() - sides[own])
            .sum::<u64>() as f64;
        let ([rows, bytes], in_all) = (
            [0, 1].map(|it| end[it] - at_healing[index][it]),
            end[0] - at_start[index][0],
        );
        depots.push([
            lacked,
            rows / lacked,
            bytes / lacked,
            in_all / digest.writes as f64,
        ]);
    }
    let depots = hosts.gather(depots)?;
    let most = |figure: usize| depots.iter().map(|depot| depot[figure]).fold(0.0, f64::max);
    report.add("most rows that a depot lacked", most(0), "");
    report.add("most rows into it / rows that it lacked", most(1), "x");
    report.add("most bytes into it / rows that it lacked", most(2), "");
    report.add("most rows into a depot / rows written", most(3), "x");
    eprintln!("{}", report.unchecked());
    arrival::verify_digest(watchers, &dataset, &digest, true)?;
    hosts.keep_step()?;
    Ok(report)
}

fn write_while_connected(
    hosts: &Hosts,
    layout: &Layout,
    traffic: &Traffic,
    time: Duration,
    report: &mut Report,
) -> Result<()> {
    let cpu = || parallel::map(&layout.depots, 1, |(_, depot)| Ok(depot.usage()?.cpu));
    hosts.keep_step()?;
    eprintln!("writing for {time:?} while connected ...");
    let (before, start) = (cpu()?, Instant::now());
    let latencies = traffic.run_with_probe(time)?;
    let used: Vec<_> = cpu()?
        .into_iter()
        .zip(before)
        .map(|(after, before)| after - before)
        .collect();
    let elapsed = start.elapsed();
    report.add(
        "busiest depot while connected",
        longest(hosts, &used)?.div_duration_f64(elapsed),
        "cores",
    );
    report.latencies("commit shows on a mate,", hosts.gather(latencies)?);
    Ok(())
}

fn longest(hosts: &Hosts, times: &[Duration]) -> Result<Duration> {
    Ok(hosts
        .gather(times.iter().copied())?
        .into_iter()
        .max()
        .unwrap_or_default())
}

/// The rows and the bytes that each of this host's depots has received, by its own count. The bytes are all UDP payload.
fn received(layout: &Layout) -> Result<Vec<[f64; 2]>> {
    let query = "SELECT sum(rows_received)::float8, sum(bytes_received)::float8 FROM siding.peers";
    parallel::map(&layout.depots, 1, |(_, depot)| {
        let row = depot.connect()?.query_one(query, &[])?;
        Ok([row.try_get(0)?, row.try_get(1)?])
    })
}
