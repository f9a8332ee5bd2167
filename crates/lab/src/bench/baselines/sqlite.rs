//! The changes of `return` between two SQLite databases, in the quickest way that we know: each streams a session's
//! patchset through zstd, and the other applies it as it arrives.
//!
//! That is no merge. A cell that both sides wrote ends with the other's value on each, and nothing resumes.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::{Direction, Family, Host, RoutedPath, wait_until};

use super::REGION;
use crate::bench::{PATIENCE, Report};
use crate::harrowgate::{Dataset, Record};

/// The tablet's files, and then the depot's. The tablet dials.
const SIDES: [&str; 2] = ["tablet", "depot"];
/// The highest that keeps ahead of 5 Mbit/s on a tablet.
const ZSTD_LEVEL: u32 = 15;

/// `work` is the tablet's and then the depot's.
pub(super) fn compare(
    dataset: &Dataset,
    work: [&Record; 2],
    path: &RoutedPath,
    report: &mut Report,
) -> Result<()> {
    let work = work.map(|record| dataset.net_changes(record));
    let folder = tempfile::tempdir()?;
    let file = |name: &str| folder.path().join(name);
    let in_folder = |script: &str| {
        format!(
            "cd '{}'; bash -eo pipefail -c '{script}'",
            folder.path().display()
        )
    };
    let hosts = [path.dialler(), path.listener()];
    fs::write(file("peer.c"), include_str!("sqlite_peer.c"))?;
    let mut load = BufWriter::new(File::create(file("load.sql"))?);
    dataset.write_sqlite_load(REGION, &mut load)?;
    load.flush()?;
    eprintln!("loading SQLite ...");
    hosts[0].run(&in_folder(
        "cc -O2 -o peer peer.c -lsqlite3; ./peer tablet run load.sql; cp tablet depot; sync depot",
    ))?;

    // They are not waited for after a failure, since one may then never end.
    let spawn = |host: &Host, script: String| {
        let (host, script) = (host.clone(), in_folder(&script));
        std::thread::spawn(move || host.run(&script))
    };
    let depot = path.listener_address(Family::V4);
    let dial = |port| format!("TCP:{depot}:{port},retry=100,interval=0.1");
    let wait = "until [ -e go ]; do sleep 0.005; done";
    let (mut running, pack) = (Vec::new(), format!("zstd -q --single-thread -{ZSTD_LEVEL}"));
    for (number, side) in SIDES.into_iter().enumerate() {
        fs::write(
            file(&format!("{side}.sql")),
            dataset.sqlite_script(&work[number]),
        )?;
        let (send, receive) = match number {
            0 => (
                format!("({wait}; socat -u - {})", dial(7001)),
                format!("({wait}; socat -u {} -)", dial(7002)),
            ),
            _ => (
                "socat -u - TCP-LISTEN:7002".into(),
                "socat -u TCP-LISTEN:7001 -".into(),
            ),
        };
        let sender = spawn(
            hosts[number],
            format!("./peer {side} send {side}.sql | {pack} | {send}"),
        );
        wait_until("SQLite has done its work", PATIENCE, || {
            Ok(file(&format!("{side}.sql.done")).exists() || sender.is_finished())
        })?;
        let receiver = spawn(
            hosts[number],
            format!("{receive} | zstd -qd | ./peer {side} apply"),
        );
        running.extend([sender, receiver]);
    }

    path.cable().reset_traffic();
    let link_up = Instant::now();
    fs::write(file("go"), "")?;
    while !running.is_empty() {
        std::thread::sleep(Duration::from_millis(5));
        for ended in running.extract_if(.., |it| it.is_finished()) {
            ended.join().expect("running a script does not panic")?;
        }
    }
    report.seconds("SQLite time", link_up.elapsed());
    let [up, down] = [Direction::Up, Direction::Down].map(|way| path.cable().traffic(way).bytes);
    report.count("SQLite bytes", up + down);

    for (number, side) in SIDES.into_iter().enumerate() {
        let record = Record::from_iter([work[number].clone(), work[1 - number].clone()]);
        let is_right = dataset.has_tables(&record, REGION, |table| {
            fs::write(file("query.sql"), format!("SELECT * FROM {table}"))?;
            hosts[0].run(&in_folder(&format!("./peer {side} run query.sql")))
        })?;
        ensure!(
            is_right,
            "wrong answer: the rows of SQLite's {side} are not those that were written"
        );
    }
    Ok(())
}
