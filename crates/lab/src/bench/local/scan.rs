//! `scan`: filters and sums over more rows than a tablet's cache holds, against PostgreSQL with the
//! same two cores and as much memory for its buffers.
//!
//! How rows lie on disk depends on how they came, so the same queries are timed four times: on a
//! node that was loaded by COPY, on one that enrolled from it, on the second after a week of its own
//! commits, and on the first once it has merged that week. Look-ups of random rows are timed too,
//! since what helps a scan may cost them. The system's own cache is warm throughout, on both sides.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use siding_fleet::{Fleet, Node, Postgres};

use super::answer;
use crate::bench::{Options, PATIENCE, Report, WEEK, logical_replication, site};
use crate::harrowgate::{Dataset, Region, Target};

const REGION: Region = 1;
const CORES: [usize; 2] = [0, 1];
/// At full size, for each table and round.
const LOOK_UPS: u64 = 500;

/// The largest tables, each with a number that no index has and a column with few values. A round
/// runs one query on each of them, so that none is still cached when its turn comes again.
const TABLES: &[(&str, &str, &str)] = &[
    ("readings", "value", "quantity"),
    ("geometry_samples", "cant_mm", "twist_mm > 0"),
    ("checklist_answers", "clause_id", "compliant"),
    ("inspections", "region_id", "weather"),
    ("timesheets", "hours", "approved"),
    ("ultrasonic_tests", "echo_db", "note IS NULL"),
    ("asset_examinations", "score", "condition"),
    ("rail_temperatures", "celsius", "weather"),
    ("photos", "size_kb", "note IS NULL"),
    ("defects", "type_id", "severity"),
    ("tasks", "hours", "status"),
    ("parts_used", "cost", "quantity"),
];

const SCANS: &[(&str, &str)] = &[
    ("sum", "SELECT sum({number}) FROM {table}"),
    (
        "filter",
        "SELECT count(*), max({number}) FROM {table} WHERE {number} BETWEEN 5 AND 1425",
    ),
    (
        "search",
        "SELECT count(*) FROM {table} WHERE note LIKE '%rail%'",
    ),
    (
        "group",
        "SELECT {kind}, count(*), sum({number}) FROM {table} GROUP BY 1 ORDER BY 1",
    ),
];

/// What `scan` takes.
#[derive(Clone, Debug, clap::Args)]
pub struct ScanOptions {
    /// How often each measure is timed on each database, turn about. The median counts.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    pub rounds: u64,
    /// The nodes' --cache-mb, and PostgreSQL's shared_buffers.
    #[arg(long, value_name = "N", default_value_t = 256)]
    pub cache_mb: u32,
}

/// Runs `scan`. Each speed is Siding's over PostgreSQL's, so more than 1 is faster.
pub fn scan(options: &Options, own: &ScanOptions) -> Result<Report> {
    let (fleet, dataset) = (Fleet::temporary(&options.binary)?, options.dataset());
    let megabytes = own.cache_mb.to_string();
    let settings = |name| {
        let arguments = ["--cache-mb", &megabytes, "--tls", "off"];
        let node = fleet.node(name).arguments(arguments).patience(PATIENCE);
        if options.no_pinning {
            node
        } else {
            node.cores(CORES)
        }
    };

    let postgres = Postgres::start(&[&format!("shared_buffers={megabytes}MB")])?;
    dataset.load(&postgres.url(), Target::Postgres, &[REGION])?;
    tidy(&postgres)?;
    if !options.no_pinning {
        postgres.pin(&CORES)?;
    }
    let mut race = Race {
        dataset: &dataset,
        postgres: &postgres,
        rounds: own.rounds,
        look_ups: options.scaled(LOOK_UPS),
        keys_drawn: 0,
        slowest_scan: f64::INFINITY,
        report: Report::new(format!("scan, seed {}", options.seed)),
    };
    race.report.count("rows", dataset.size(&[REGION]));

    let loaded = settings("loaded").start()?;
    dataset.load(&loaded.url(), Target::Siding, &[REGION])?;
    race.report.seconds("cpu to load", cpu_when_quiet(&loaded)?);
    race.run("loaded", &loaded)?;

    let invite = loaded.invite(&[&REGION.to_string()])?;
    let enrolled = settings("enrolled").join(invite);
    let enrolled = enrolled.peer(loaded.sync_address()).start()?;
    enrolled.wait_for_sync()?;
    race.report
        .seconds("cpu to enrol", cpu_when_quiet(&enrolled)?);
    race.run("enrolled", &enrolled)?;

    let (week, mut client) = (options.scaled(WEEK), enrolled.connect()?);
    logical_replication::work(&dataset, &postgres, &[week])?;
    tidy(&postgres)?;
    client.batch_execute("SELECT siding.set_sync_mode('paused')")?;
    let before = enrolled.usage()?.cpu;
    site::work(&dataset, &enrolled, 0, REGION, week)?;
    let spent = cpu_when_quiet(&enrolled)? - before;
    race.report.seconds("cpu to commit a week", spent);
    race.run("a week committed", &enrolled)?;

    let before = loaded.usage()?.cpu;
    client.batch_execute("SELECT siding.set_sync_mode('all')")?;
    enrolled.wait_for_sync()?;
    let spent = cpu_when_quiet(&loaded)? - before;
    race.report.seconds("cpu to merge that week", spent);
    race.run("a week merged", &loaded)?;

    race.report.add("slowest scan", race.slowest_scan, "x");
    Ok(race.report)
}

fn cpu_when_quiet(node: &Node) -> Result<Duration> {
    site::cpu_when_quiet(|| Ok(node.usage()?.cpu))
}

/// Leaves PostgreSQL at its best, and with nothing to do in the background.
fn tidy(postgres: &Postgres) -> Result<()> {
    let mut client = postgres.connect()?;
    client.batch_execute("VACUUM ANALYZE")?;
    Ok(client.batch_execute("CHECKPOINT")?)
}

struct Race<'a> {
    dataset: &'a Dataset,
    postgres: &'a Postgres,
    rounds: u64,
    look_ups: u64,
    keys_drawn: u64,
    slowest_scan: f64,
    report: Report,
}

impl Race<'_> {
    /// Takes every measure on `node`, whose rows are in this `state`.
    fn run(&mut self, state: &str, node: &Node) -> Result<()> {
        let mut clients = [node.connect()?, self.postgres.connect()?];
        for (name, pattern) in SCANS {
            let mut queries = Vec::new();
            for (table, number, kind) in TABLES {
                let query = pattern.replace("{table}", table);
                queries.push(query.replace("{number}", number).replace("{kind}", kind));
            }
            let rounds = vec![queries; self.rounds as usize];
            let speed = self.measure(&format!("{state}: {name}"), &mut clients, &rounds)?;
            self.slowest_scan = self.slowest_scan.min(speed);
        }
        let rounds = Vec::from_iter((0..self.rounds).map(|_| self.draw_look_ups()));
        self.measure(&format!("{state}: look-ups"), &mut clients, &rounds)?;
        let disk = site::folder_bytes(node.data());
        self.report.megabytes(format!("{state}: disk"), disk);
        Ok(())
    }

    fn draw_look_ups(&mut self) -> Vec<String> {
        let mut queries = Vec::new();
        for _ in 0..self.look_ups {
            for (table, number, _) in TABLES {
                self.keys_drawn += 1;
                let key = self.dataset.random_key(table, REGION, self.keys_drawn);
                queries.push(format!(
                    "SELECT {number}, note FROM {table} WHERE id = '{key}'"
                ));
            }
        }
        queries
    }

    /// Times each round's queries on both databases, compares every answer, and gives the speed.
    fn measure(
        &mut self,
        name: &str,
        clients: &mut [Client; 2],
        rounds: &[Vec<String>],
    ) -> Result<f64> {
        let mut times = [Vec::new(), Vec::new()];
        for queries in rounds {
            let mut answers = [Vec::new(), Vec::new()];
            for (side, client) in clients.iter_mut().enumerate() {
                let started = Instant::now();
                for query in queries {
                    answers[side].push(answer(client, query)?);
                }
                times[side].push(started.elapsed());
            }
            let [ours, theirs] = answers;
            for ((query, ours), theirs) in queries.iter().zip(ours).zip(theirs) {
                ensure!(
                    ours == theirs,
                    "wrong answer to {query}\nSiding: {ours:?}\nPostgreSQL: {theirs:?}"
                );
            }
        }
        let [ours, theirs] = times;
        eprintln!("{name}: {ours:.0?} against PostgreSQL's {theirs:.0?}");
        let speed = median(theirs).div_duration_f64(median(ours));
        self.report.add(name, speed, "x");
        Ok(speed)
    }
}

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}
