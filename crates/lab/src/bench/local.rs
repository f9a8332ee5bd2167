//! `local`: one node against PostgreSQL 15, turn about, both with fsync and neither with TLS.
//!
//! Every figure is Siding's speed over PostgreSQL's, so more than 1 is faster. The rates go to standard error.

mod chores;
mod queries;
mod reads;
mod scan;
mod standard;
mod tablet;
mod writes;

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::{Client, SimpleQueryMessage};
use siding_fleet::{Fleet, Node, Postgres};

use super::{Options, PATIENCE, Report, site};
use crate::harrowgate::{Dataset, Target};
pub use chores::chores;
use queries::Query;
pub use reads::{ReadsOptions, reads};
pub use scan::{ScanOptions, scan};
pub use standard::{StandardOptions, standard};
pub use tablet::TabletOptions;
pub use writes::writes;

const PGBENCH_SCALE: u64 = 10;
/// Each query is tried on this many keys, whose answers are compared, and then timed on fresh ones.
const COMPARED: u64 = 3;

/// How long to measure, and what.
#[derive(Clone, Debug, clap::Args)]
pub struct LocalOptions {
    /// Seconds for each measure on each database.
    #[arg(long, value_name = "SECONDS", default_value_t = 5.0)]
    pub seconds: f64,
    /// Leave pgbench out.
    #[arg(long)]
    pub no_pgbench: bool,
    /// The node's --cache-mb, and PostgreSQL's shared_buffers.
    #[arg(long, value_name = "N", default_value_t = 2048)]
    pub cache_mb: u32,
}

fn start_both(options: &Options, local: &LocalOptions) -> Result<(Node, Postgres)> {
    let megabytes = local.cache_mb.to_string();
    let node = Fleet::temporary(&options.binary)?.node("node");
    let node = node.arguments(["--cache-mb", &megabytes, "--tls", "off"]);
    let postgres = Postgres::start(&[&format!("shared_buffers={megabytes}MB")])?;
    Ok((node.patience(PATIENCE).start()?, postgres))
}

/// Runs `local`. Pairs are (Siding, PostgreSQL).
pub fn local(options: &Options, local: &LocalOptions) -> Result<Report> {
    let (node, postgres) = start_both(options, local)?;
    let (urls, dataset) = ([node.url(), postgres.url()], options.dataset());
    let mut speeds = Vec::new();
    let mut record = |name: &str, [ours, theirs]: [f64; 2]| {
        eprintln!("{name}: {ours:.1} a second against PostgreSQL's {theirs:.1}");
        // If PostgreSQL has finished nothing there is no ratio, and the mean would be infinite.
        if theirs > 0.0 {
            speeds.push((name.to_owned(), ours / theirs));
        }
    };

    let load = |side: usize, target| -> Result<f64> {
        let start = Instant::now();
        dataset.load(&urls[side], target, &[1])?;
        Ok(dataset.size(&[1]) as f64 / start.elapsed().as_secs_f64())
    };
    let ours = load(0, Target::Siding)?;
    site::settle(&node)?;
    record("COPY", [ours, load(1, Target::Postgres)?]);

    let mut clients = [node.connect()?, postgres.connect()?];
    clients[1].batch_execute("VACUUM ANALYZE")?;
    for query in Query::all() {
        let time = Duration::from_secs_f64(local.seconds);
        record(
            query.name,
            measure_query(&dataset, &mut clients, &query, time).context(query.name)?,
        );
    }
    if !local.no_pgbench {
        urls.iter().try_for_each(|url| {
            pgbench(url, &format!("-iq -s {}", options.scaled(PGBENCH_SCALE))).map(drop)
        })?;
        for (name, arguments) in pgbench_variants() {
            let arguments = format!("{arguments} -n -T {}", local.seconds.ceil());
            record(
                &name,
                [
                    pgbench_rate(&urls[0], &arguments)?,
                    pgbench_rate(&urls[1], &arguments)?,
                ],
            );
        }
        verify_balances(&mut clients[0])?;
    }

    let mut report = Report::new(format!("local, seed {}", options.seed));
    report.count("rows", dataset.size(&[1]));
    speeds
        .iter()
        .for_each(|(name, speed)| report.add(name, *speed, "x"));
    let speeds = || speeds.iter().map(|&(_, speed)| speed);
    report.add("slowest", speeds().fold(f64::INFINITY, f64::min), "x");
    report.add(
        "geometric mean",
        (speeds().map(f64::ln).sum::<f64>() / speeds().len() as f64).exp(),
        "x",
    );
    Ok(report)
}

fn measure_query(
    dataset: &Dataset,
    clients: &mut [Client; 2],
    query: &Query,
    time: Duration,
) -> Result<[f64; 2]> {
    let with_key = |round| query.sql(dataset, round);
    for query in (0..COMPARED).map(with_key) {
        let (ours, theirs) = (
            answer(&mut clients[0], &query)?,
            answer(&mut clients[1], &query)?,
        );
        ensure!(
            ours == theirs,
            "wrong answer to {query}\nSiding: {ours:?}\nPostgreSQL: {theirs:?}"
        );
    }
    let [ours, theirs] = clients.each_mut().map(|client| -> Result<f64> {
        let (start, mut rounds) = (Instant::now(), 0);
        while rounds == 0 || start.elapsed() < time {
            client.simple_query(&with_key(COMPARED + rounds))?;
            rounds += 1;
        }
        Ok(rounds as f64 / start.elapsed().as_secs_f64())
    });
    Ok([ours?, theirs?])
}

fn answer(client: &mut Client, query: &str) -> Result<Vec<Vec<Option<String>>>> {
    let cells = |message| match message {
        SimpleQueryMessage::Row(row) => Some(
            (0..row.len())
                .map(|column| row.get(column).map(String::from))
                .collect(),
        ),
        _ => None,
    };
    Ok(client
        .simple_query(query)?
        .into_iter()
        .filter_map(cells)
        .collect())
}

fn pgbench_variants() -> Vec<(String, String)> {
    let mut runs = Vec::new();
    for script in ["select-only", "tpcb-like"] {
        for (clients, mode) in [
            (1, "simple"),
            (1, "prepared"),
            (8, "simple"),
            (8, "prepared"),
        ] {
            let arguments = format!("-b {script} -M {mode} -c {clients} -j {clients}");
            runs.push((format!("pgbench {script}, {clients} {mode}"), arguments));
        }
    }
    runs
}

fn pgbench(url: &str, arguments: &str) -> Result<String> {
    let output = Command::new(Postgres::program("pgbench"))
        .args(arguments.split(' '))
        .arg(url)
        .output()?;
    ensure!(
        output.status.success(),
        "pgbench {arguments} failed:\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

fn pgbench_rate(url: &str, arguments: &str) -> Result<f64> {
    let output = pgbench(url, arguments)?;
    let rate = output
        .split_once("tps = ")
        .and_then(|(_, rest)| rest.split(' ').next());
    // It prints none if no transaction has ended in the time, as on a machine that is very busy.
    if rate.is_none() && output.contains("transactions actually processed: 0\n") {
        return Ok(0.0);
    }
    let rate = rate.with_context(|| format!("pgbench printed no rate:\n{output}"))?;
    Ok(rate.parse()?)
}

/// TPC-B adds each amount to an account, a teller and a branch, and notes it in the history.
fn verify_balances(client: &mut Client) -> Result<()> {
    let sums = answer(
        client,
        "SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(tbalance) FROM pgbench_tellers
         UNION SELECT sum(bbalance) FROM pgbench_branches UNION SELECT sum(delta) FROM pgbench_history",
    )?;
    ensure!(sums.len() == 1, "pgbench's balances differ: {sums:?}");
    Ok(())
}
