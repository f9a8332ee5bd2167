//! The yardstick for `return`: the same changes through PostgreSQL's logical replication, with no limit on the link.
//!
//! PostgreSQL cannot merge, so both sides' changes are made on one server and go one way. Both servers hold the
//! tablet's rows.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::Postgres;

use super::site::CREWS;
use super::{Report, arrival};
use crate::harrowgate::{Crew, Dataset, Lane, Record, Region, Target};
use crate::parallel;
use crate::progress::Progress;

const REGION: Region = 1;
const SETTINGS: &[&str] = &[
    "wal_level=logical",
    "shared_buffers=1GB",
    "max_wal_size=2GB",
    "wal_retrieve_retry_interval=10ms",
];

pub(super) fn compare(dataset: &Dataset, turns: &[u64], report: &mut Report) -> Result<()> {
    let (source, copy) = (Postgres::start(SETTINGS)?, Postgres::start(SETTINGS)?);
    parallel::map([&source, &copy], 2, |server| {
        dataset.load(&server.url(), Target::Postgres, &[REGION])?;
        Ok(server.connect()?.batch_execute("ANALYZE; CHECKPOINT")?)
    })?;
    source
        .connect()?
        .batch_execute("CREATE PUBLICATION week FOR ALL TABLES")?;
    let (relay, bytes) = start_counting_relay(source.address())?;
    let mut subscriber = copy.connect()?;
    subscriber.batch_execute(&format!(
        "CREATE SUBSCRIPTION week CONNECTION 'postgresql://postgres@{relay}/postgres' PUBLICATION week
         WITH (copy_data = false, enabled = false)"
    ))?;
    let record = work(dataset, &source, turns)?;

    bytes.store(0, Ordering::Relaxed);
    let start = Instant::now();
    subscriber.batch_execute("ALTER SUBSCRIPTION week ENABLE")?;
    for query in dataset.digest(&record).arrival_queries(&[REGION]) {
        arrival::wait_for_row(&mut subscriber, &query, Duration::from_millis(20))?;
    }
    report.seconds("PostgreSQL catch-up, no link limit", start.elapsed());
    let bytes = bytes.load(Ordering::Relaxed);
    report.count("PostgreSQL bytes", bytes);
    report.add(
        "PostgreSQL bytes for each changed row",
        bytes as f64 / turns.iter().sum::<u64>() as f64,
        "",
    );
    dataset.verify(&record, &copy.url(), &[REGION])
}

/// The crews send the statements that they sent to Siding. On one server, a later turn finds some rows deleted.
pub(super) fn work(dataset: &Dataset, server: &Postgres, turns: &[u64]) -> Result<Record> {
    let progress = Progress::start("changing rows on PostgreSQL", turns.iter().sum());
    let (nothing, mut record) = (Record::default(), Record::default());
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
        record.add(records.into_iter().collect());
    }
    Ok(record)
}

/// Passes TCP connections on to `target` for as long as the process runs, and counts the bytes of both directions.
fn start_counting_relay(target: SocketAddr) -> io::Result<(SocketAddr, Arc<AtomicU64>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (address, bytes) = (listener.local_addr()?, Arc::new(AtomicU64::new(0)));
    let counter = bytes.clone();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (near, far) = (
                Arc::new(listener.accept()?.0),
                Arc::new(TcpStream::connect(target)?),
            );
            for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                let counter = counter.clone();
                thread::spawn(move || pass_on(&from, &to, &counter));
            }
        }
    });
    Ok((address, bytes))
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, bytes: &AtomicU64) -> io::Result<()> {
    to.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        bytes.fetch_add(count as u64, Ordering::Relaxed);
        to.write_all(&buffer[..count])?;
    }
    to.shutdown(Shutdown::Write)
}
