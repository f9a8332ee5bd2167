//! `reads`: a query that needs few rows reads few keys, however large the tables are and whatever they have been through.
//!
//! The node counts them for `EXPLAIN (ANALYZE, BUFFERS)`. *Keys read* are the rows and index entries that the plan asked
//! for. *Stored keys passed* are those that the storage engine stepped over, overwritten and deleted ones included.

use anyhow::{Context, Result, ensure};
use postgres::Client;
use siding_fleet::Fleet;

use super::answer;
use super::queries::Query;
use crate::bench::{Options, PATIENCE, Report};
use crate::harrowgate::Target;
use crate::progress::Progress;

/// Each query is tried on this many keys.
const ROUNDS: u64 = 20;
/// At full size: how often the hot row is updated, and how many rows pass through the queue.
const CHANGES: u64 = 1_000_000;
/// What a read of a few rows may pass, which allows for reading ahead.
const PASSED_MAX: u64 = 1000;

/// What `reads` takes.
#[derive(Clone, Debug, clap::Args)]
pub struct ReadsOptions {
    /// Load all regions, as a depot has them, rather than a tablet's one.
    #[arg(long)]
    pub depot: bool,
}

/// Runs `reads`.
pub fn reads(options: &Options, own: &ReadsOptions) -> Result<Report> {
    let cache = if own.depot { "8192" } else { "256" };
    let node = Fleet::temporary(&options.binary)?
        .node("node")
        .arguments(["--cache-mb", cache])
        .patience(PATIENCE)
        .start()?;
    let dataset = options.dataset();
    let regions = if own.depot {
        dataset.regions()
    } else {
        vec![1]
    };
    dataset.load(&node.url(), Target::Siding, &regions)?;

    let (mut client, mut report) = (
        node.connect()?,
        Report::new(format!("reads, seed {}", options.seed)),
    );
    report.count("rows", dataset.size(&regions));
    for (query, limit) in
        Query::all().filter_map(|query| query.keys_max.map(|limit| (query, limit)))
    {
        let mut most = 0;
        for sql in (0..ROUNDS).map(|round| query.sql(&dataset, round)) {
            let Counts { read, plan, .. } = count(&mut client, &sql)?;
            ensure!(read <= limit, "{sql}\nmay read {limit} keys\n{plan}");
            most = most.max(read);
        }
        report.count(query.name, most);
    }
    hot_row(&mut client, options.scaled(CHANGES), &mut report)?;
    queue(&mut client, options.scaled(CHANGES), &mut report)?;
    Ok(report)
}

struct Counts {
    read: u64,
    passed: u64,
    plan: String,
}

fn count(client: &mut Client, sql: &str) -> Result<Counts> {
    let lines = answer(client, &format!("EXPLAIN (ANALYZE, BUFFERS) {sql}"))?;
    let plan = lines
        .into_iter()
        .flatten()
        .flatten()
        .collect::<Vec<_>>()
        .join("\n");
    let figure = |label| {
        plan.split_once(label)
            .and_then(|(_, rest)| rest.lines().next()?.parse().ok())
            .context(label)
    };
    Ok(Counts {
        read: figure("Keys Read: ")?,
        passed: figure("Stored Keys Passed: ")?,
        plan,
    })
}

/// Reports what some queries pass when they first come, and requires that they pass little once `change` has followed.
fn count_passed(
    client: &mut Client,
    name: &str,
    queries: &[&str],
    change: &str,
    report: &mut Report,
) -> Result<()> {
    let (mut first, mut later) = (0, 0);
    for sql in queries {
        first = first.max(count(client, sql)?.passed);
        for _ in 0..ROUNDS {
            client.batch_execute(change)?;
            let Counts { read, passed, plan } = count(client, sql)?;
            ensure!(read + passed <= PASSED_MAX, "after {name}, {sql}\n{plan}");
            later = later.max(passed);
        }
    }
    report.count(format!("{name}: passed at first"), first);
    report.count(format!("{name}: passed later"), later);
    Ok(())
}

/// Each update is a transaction of its own, and moves the row within an index.
fn hot_row(client: &mut Client, updates: u64, report: &mut Report) -> Result<()> {
    client.batch_execute(
        "CREATE TABLE counters (id int PRIMARY KEY, n bigint); CREATE INDEX ON counters (n);
         INSERT INTO counters SELECT g, 0 FROM generate_series(1, 100) g",
    )?;
    let change = "UPDATE counters SET n = n + 1 WHERE id = 50";
    let progress = Progress::start("updating a hot row", updates);
    for _ in 0..updates {
        client.batch_execute(change)?;
        progress.advance(1);
    }
    let found = answer(client, "SELECT n FROM counters WHERE id = 50")?;
    ensure!(
        found == [[Some(updates.to_string())]],
        "after {updates} updates the hot row has {found:?}"
    );
    let queries = [
        "SELECT * FROM counters WHERE id = 50",
        "SELECT sum(n) FROM counters",
        "SELECT * FROM counters WHERE n > 0 ORDER BY n LIMIT 1",
    ];
    count_passed(client, "a hot row", &queries, change, report)
}

/// Half of the rows leave in small transactions, and half in one.
fn queue(client: &mut Client, rows: u64, report: &mut Report) -> Result<()> {
    client
        .batch_execute("CREATE TABLE jobs (id bigserial PRIMARY KEY, state text); CREATE INDEX ON jobs (state, id)")?;
    let add = |count: u64| {
        format!("INSERT INTO jobs (state) SELECT 'due' FROM generate_series(1, {count})")
    };
    let take = |count: u64| {
        format!(
            "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT {count} FOR UPDATE SKIP LOCKED)"
        )
    };
    client.batch_execute(&add(rows / 2 + 10))?;
    client.batch_execute(&take(rows / 2))?;
    let progress = Progress::start("working through a queue", rows / 2);
    for _ in 0..rows / 200 {
        client.batch_execute(&add(100))?;
        client.batch_execute(&take(100))?;
        progress.advance(100);
    }
    let found = answer(client, "SELECT count(state) FROM jobs")?;
    ensure!(
        found == [[Some("10".to_owned())]],
        "the queue should have 10 rows, and has {found:?}"
    );
    let queries = [
        "SELECT min(id) FROM jobs",
        "SELECT * FROM jobs WHERE state = 'due' ORDER BY id LIMIT 1",
        "SELECT count(state) FROM jobs",
    ];
    count_passed(
        client,
        "a queue",
        &queries,
        &format!("{}; {}", add(1), take(1)),
        report,
    )
}
