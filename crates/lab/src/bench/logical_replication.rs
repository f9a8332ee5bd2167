//! The yardstick for `return`: the same changes through PostgreSQL's logical replication.
//!
//! PostgreSQL cannot merge, so both sides' changes are made on one server and go one way. Both servers hold the
//! tablet's rows.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::{Direction, Family, Postgres, RoutedPath, wait_until};

use super::site::CREWS;
use super::{PATIENCE, Report, arrival};
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, Target};
use crate::parallel;
use crate::progress::Progress;

pub(super) const REGION: Region = 1;
const SETTINGS: &[&str] = &[
    "wal_level=logical",
    "shared_buffers=1GB",
    "max_wal_size=2GB",
    "wal_retrieve_retry_interval=10ms",
];

/// Gives the record of each turn. Without a `link`, there is no limit on it.
pub(super) fn compare(
    dataset: &Dataset,
    turns: &[u64],
    link: Option<&RoutedPath>,
    report: &mut Report,
) -> Result<Vec<Record>> {
    let (unlimited, name);
    let path = if let Some(path) = link {
        name = "PostgreSQL time";
        path
    } else {
        (unlimited, name) = (RoutedPath::new()?, "PostgreSQL catch-up, no link limit");
        &unlimited
    };
    // The servers may run as another user.
    let sockets = tempfile::tempdir()?;
    fs::set_permissions(sockets.path(), Permissions::from_mode(0o777))?;
    let listening = format!("unix_socket_directories={}", sockets.path().display());
    let source = Postgres::start(&[SETTINGS, &[&listening]].concat())?;
    let copy = Postgres::start(SETTINGS)?;
    parallel::map([&source, &copy], 2, |server| {
        dataset.load(&server.url(), Target::Postgres, &[REGION])?;
        Ok(server.connect()?.batch_execute("ANALYZE; CHECKPOINT")?)
    })?;
    source
        .connect()?
        .batch_execute("CREATE PUBLICATION week FOR ALL TABLES")?;
    let mut subscriber = copy.connect()?;
    subscriber.batch_execute(&format!(
        "CREATE SUBSCRIPTION week CONNECTION '{}' PUBLICATION week WITH (copy_data = false, enabled = false)",
        source.url()
    ))?;
    let records = work(dataset, &source, turns)?;
    let record = Record::from_iter(records.iter().cloned());
    let connection = lead_through(path, sockets.path(), &source)?;
    subscriber.batch_execute(&format!(
        "ALTER SUBSCRIPTION week CONNECTION '{connection}'"
    ))?;

    path.add_rule(Direction::Up, "counter")?;
    path.add_rule(Direction::Down, "counter")?;
    let start = Instant::now();
    subscriber.batch_execute("ALTER SUBSCRIPTION week ENABLE")?;
    for query in dataset.digest(&record).arrival_queries(&[REGION]) {
        arrival::wait_for_row(&mut subscriber, &query, Duration::from_millis(20))?;
    }
    report.seconds(name, start.elapsed());
    let bytes = path.counted_bytes(Direction::Up)? + path.counted_bytes(Direction::Down)?;
    report.count("PostgreSQL bytes", bytes);
    report.add(
        "PostgreSQL bytes for each changed row",
        bytes as f64 / turns.iter().sum::<u64>() as f64,
        "",
    );
    dataset.verify(&record, &copy.url(), &[REGION])?;
    Ok(records)
}

/// The crews send the statements that they sent to Siding. On one server, a later turn finds some rows deleted.
pub(super) fn work(dataset: &Dataset, server: &Postgres, turns: &[u64]) -> Result<Vec<Record>> {
    let progress = Progress::start("changing rows on PostgreSQL", turns.iter().sum());
    let (nothing, mut of_turns) = (Record::default(), Vec::new());
    for (turn, rows) in (0..).zip(turns) {
        let records = parallel::map(0..CREWS, CREWS as usize, |number| {
            let mut crew = Crew::new(
                dataset,
                turn * CREWS + number,
                REGION,
                Lane { number, of: CREWS },
            )
            .after(&nothing);
            crew.work(&mut server.connect()?, (rows + number) / CREWS, &progress)?;
            Ok(crew.into_record())
        })?;
        of_turns.push(records.into_iter().collect());
    }
    Ok(of_turns)
}

/// Passes one connection along `path` to `source`, and says how to make it. A socket in the folder `sockets` can be
/// reached from any network namespace.
fn lead_through(path: &RoutedPath, sockets: &Path, source: &Postgres) -> Result<String> {
    const PORT: u16 = 1025;
    let socket = |port: u16| sockets.join(format!(".s.PGSQL.{port}"));
    let (entrance, exit) = (socket(PORT), socket(source.address().port()));
    let far_end = path.listener_address(Family::V4);
    let near = format!(
        "'UNIX-LISTEN:{},mode=777' TCP:{far_end}:{PORT},nodelay,retry=100,interval=0.1",
        entrance.display()
    );
    let far = format!(
        "TCP-LISTEN:{PORT},nodelay 'UNIX-CONNECT:{}'",
        exit.display()
    );
    for (host, ends) in [
        (path.listener().clone(), far),
        (path.dialler().clone(), near),
    ] {
        std::thread::spawn(move || host.run(&format!("exec socat {ends}")));
    }
    wait_until("socat listens", PATIENCE, || {
        Ok(entrance
            .metadata()
            .is_ok_and(|it| it.permissions().mode() & 0o777 == 0o777))
    })?;
    Ok(format!(
        "host={} port={PORT} user=postgres dbname=postgres",
        sockets.display()
    ))
}
