//! `writes`: small commits and one large COPY, on one node and on PostgreSQL 15 in turn.

use std::fmt::Write as _;
use std::io::Write;
use std::time::Instant;

use anyhow::{Result, ensure};
use postgres::Client;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{
    LocalOptions, PGBENCH_SCALE, answer, pgbench, pgbench_rate, start_both, verify_balances,
};
use crate::bench::{Options, Report, site};

const COPY_ROWS: u64 = 1_000_000;
const TURNS: usize = 3;
const INSERT: &str =
    "\\set n random(1, 1000000)\nINSERT INTO notes (n, note) VALUES (:n, 'rail cracked')";

/// Runs `writes`. Each figure is the median of three turns' speeds, over PostgreSQL's.
pub fn writes(options: &Options, local: &LocalOptions) -> Result<Report> {
    let (node, postgres) = start_both(options, local)?;
    let urls = [node.url(), postgres.url()];
    let mut clients = [node.connect()?, postgres.connect()?];
    let mut report = Report::new(format!("writes, seed {}", options.seed));
    let mut compare = |name: &str, rate_of: &mut dyn FnMut(usize) -> Result<f64>| {
        let mut speeds = Vec::new();
        for _ in 0..TURNS {
            site::settle(&node)?;
            let (theirs, ours) = (rate_of(1)?, rate_of(0)?);
            eprintln!("{name}: {ours:.0} a second against PostgreSQL's {theirs:.0}");
            speeds.push(ours / theirs);
        }
        speeds.sort_by(f64::total_cmp);
        report.add(name, speeds[TURNS / 2], "x");
        anyhow::Ok(())
    };

    if !local.no_pgbench {
        let mut script = tempfile::NamedTempFile::new()?;
        script.write_all(INSERT.as_bytes())?;
        let inserts = format!("-f {}", script.path().display());
        for (url, client) in urls.iter().zip(&mut clients) {
            pgbench(url, &format!("-iq -s {}", options.scaled(PGBENCH_SCALE)))?;
            client
                .batch_execute("CREATE TABLE notes (id bigserial PRIMARY KEY, n int, note text)")?;
        }
        for (name, script, count) in [
            ("inserts", &*inserts, 1),
            ("inserts", &*inserts, 32),
            ("TPC-B", "-b tpcb-like", 8),
            ("TPC-B", "-b tpcb-like", 32),
        ] {
            let (threads, seconds) = (count.min(4), local.seconds.ceil());
            let arguments = format!("{script} -n -M prepared -c {count} -j {threads} -T {seconds}");
            compare(&format!("{name}, {count} at once"), &mut |side| {
                pgbench_rate(&urls[side], &arguments)
            })?;
        }
        verify_balances(&mut clients[0])?;
    }

    let (lines, mut copies) = (lines_to_copy(options)?, [0, 0]);
    compare("one COPY", &mut |side| {
        copies[side] += 1;
        copy_rate(
            &mut clients[side],
            &format!("copy_{}", copies[side]),
            &lines,
        )
    })?;
    let query = "SELECT count(*), sum(id * n), sum(mm), min(note), max(at) FROM copy_1";
    let [ours, theirs] = clients.each_mut().map(|client| answer(client, query));
    ensure!(ours? == theirs?, "wrong answer: the copied rows differ");
    Ok(report)
}

fn lines_to_copy(options: &Options) -> Result<String> {
    let (mut random, mut lines) = (SmallRng::seed_from_u64(options.seed), String::new());
    for id in 1..=options.scaled(COPY_ROWS) {
        let (n, mm) = (
            random.random_range(0..1000),
            random.random_range(0.0..100.0),
        );
        let at = jiff::Timestamp::from_second(1_799_020_800 + id as i64)?;
        let (note, at) = (random.random::<u64>(), at.strftime("%F %T+00"));
        writeln!(lines, "{id}\t{n}\t{mm:.2}\tnote {note:x}\t{at}")?;
    }
    Ok(lines)
}

/// Copies `lines` into a new table, and gives the rows a second.
fn copy_rate(client: &mut Client, table: &str, lines: &str) -> Result<f64> {
    client.batch_execute(&format!(
        "CREATE TABLE {table} (id bigint PRIMARY KEY, n int, mm numeric(12, 2), note text, at timestamptz)"
    ))?;
    let start = Instant::now();
    let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN"))?;
    for piece in lines.as_bytes().chunks(64 << 10) {
        copy.write_all(piece)?;
    }
    Ok(copy.finish()? as f64 / start.elapsed().as_secs_f64())
}
