//! `strict`: how long a strict commit takes on the backbone, and how well concurrent commits share its round trips.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::{Fleet, Link, Node, Profile};

use super::{Options, Report};

const CLIENTS: usize = 32;
/// At full size.
const SECONDS: f64 = 10.0;
/// What a longer link adds to a commit tells round trips from fsyncs.
const DETOUR: Duration = Duration::from_millis(180);

/// Runs `strict`.
pub fn strict(options: &Options) -> Result<Report> {
    let fleet = Fleet::temporary(&options.binary)?;
    let depot = fleet.node("depot").start()?;
    depot
        .connect()?
        .batch_execute("CREATE TABLE notes (id bigserial PRIMARY KEY, note text)")?;
    let link = Link::start(depot.sync_address(), Profile::BACKBONE, options.seed)?;
    let mut writer = fleet
        .node("writer")
        .join(depot.invite(&[])?)
        .peer(link.address())
        .arguments(["--strict"])
        .start()?;

    let time = Duration::from_secs_f64(SECONDS * options.scale);
    let ((alone, lone_rate), (together, shared_rate)) =
        (commit(&writer, 1, time)?, commit(&writer, CLIENTS, time)?);
    link.set_profile(Profile {
        round_trip: Profile::BACKBONE.round_trip + DETOUR,
        ..Profile::BACKBONE
    });
    let (far, _) = commit(&writer, 1, time)?;
    writer.kill();
    let kept: i64 = depot
        .connect()?
        .query_one("SELECT count(*) FROM notes", &[])?
        .get(0);
    ensure!(
        kept as usize == alone.len() + together.len() + far.len(),
        "the depot lacks commits that were acknowledged"
    );

    let mut report = Report::new("strict on backbone");
    report.add(
        "round trip",
        Profile::BACKBONE.round_trip.as_secs_f64() * 1e3,
        "ms",
    );
    report.add(
        "round trips in a commit",
        (median(&far) - median(&alone)) / DETOUR.as_secs_f64(),
        "",
    );
    report.latencies("commit, 1 client", alone);
    report.latencies(&format!("commit, {CLIENTS} clients"), together);
    report.add("commits a second, 1 client", lone_rate, "");
    report.add(
        format!("commits a second, {CLIENTS} clients"),
        shared_rate,
        "",
    );
    report.add("ratio", shared_rate / lone_rate, "x");
    Ok(report)
}

fn median(times: &[Duration]) -> f64 {
    let mut times = times.to_vec();
    times.sort();
    times
        .get(times.len() / 2)
        .map_or(f64::NAN, Duration::as_secs_f64)
}

/// How long each commit took, and how many there were a second.
fn commit(writer: &Node, clients: usize, time: Duration) -> Result<(Vec<Duration>, f64)> {
    let clients = (0..clients)
        .map(|_| writer.connect())
        .collect::<Result<Vec<_>, _>>()?;
    let start = Instant::now();
    let work = |mut client: postgres::Client| -> Result<Vec<Duration>> {
        let mut times = Vec::new();
        while start.elapsed() < time {
            let began = Instant::now();
            client.batch_execute("INSERT INTO notes (note) VALUES ('worn rail at joint 7')")?;
            times.push(began.elapsed());
        }
        Ok(times)
    };
    let times = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            clients
                .into_iter()
                .map(|client| scope.spawn(|| work(client))),
        );
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a client does not panic"))
            .collect::<Result<Vec<_>>>()
    })?
    .concat();
    let rate = times.len() as f64 / start.elapsed().as_secs_f64();
    Ok((times, rate))
}
