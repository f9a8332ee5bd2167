//! Applications that go on committing. The data set's own tables stay still, so that every row can be checked.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::Node;

use crate::bench::arrival::{self, POLL_INTERVAL};
use crate::harrowgate::Region;
use crate::parallel;

/// An application commits 20 times a minute.
const INTERVAL: Duration = Duration::from_secs(3);
const THREADS: usize = 16;

/// One tablet's region, and how many rows it has inserted.
pub(super) type Count = (Region, i64);

/// Each region starts with one row, by which a query can tell who holds it.
pub(super) fn create_table(office: &Node, regions: Region) -> Result<()> {
    Ok(office.connect()?.batch_execute(&format!(
        "CREATE TABLE pulses (region int NOT NULL); SELECT siding.set_scope_column('pulses', 'region');
         INSERT INTO pulses SELECT generate_series(1, {regions})"
    ))?)
}

pub(super) fn regions_shown(node: &Node) -> Result<Vec<Region>> {
    let query = "SELECT DISTINCT region FROM pulses ORDER BY region";
    let rows = node.connect()?.query(query, &[])?;
    let region = |row: &postgres::Row| Ok(row.try_get::<_, i32>(0)? as Region);
    rows.iter().map(region).collect()
}

pub(super) fn commit_until(
    is_over: &AtomicBool,
    tablets: Vec<(&Node, Region)>,
) -> Result<Vec<Count>> {
    let share = tablets.len().div_ceil(THREADS).max(1);
    let counts = parallel::map(tablets.chunks(share), THREADS, |tablets| {
        let mut clients = parallel::map(tablets, 1, |(node, _)| Ok(node.connect()?))?;
        let (pause, mut rounds) = (INTERVAL / tablets.len() as u32, 0);
        while !is_over.load(Ordering::Relaxed) {
            for (client, (_, region)) in clients.iter_mut().zip(tablets) {
                let started = Instant::now();
                client.batch_execute(&format!("INSERT INTO pulses VALUES ({region})"))?;
                // Or the threads would commit in step.
                let pause = pause.mul_f64(rand::random_range(0.5..1.5));
                thread::sleep(pause.saturating_sub(started.elapsed()));
            }
            rounds += 1;
        }
        Ok(Vec::from_iter(tablets.iter().map(|it| (it.1, rounds))))
    })?;
    Ok(counts.concat())
}

/// Waits until `node` has every pulse of these regions, and no more.
pub(super) fn expect(node: &Node, regions: &[Region], counts: &[Count]) -> Result<()> {
    let held = counts.iter().filter(|(region, _)| regions.contains(region));
    let expected = held.map(|(_, count)| count).sum::<i64>() + regions.len() as i64;
    let mut client = node.connect()?;
    let rows = format!("FROM pulses WHERE region = ANY (ARRAY{regions:?})");
    let query = format!("SELECT (count(*) >= {expected})::int::int8 {rows}");
    arrival::wait_for_row(&mut client, &query, POLL_INTERVAL)?;
    let query = format!("SELECT count(*) {rows}");
    let found: i64 = client.query_one(&query, &[])?.try_get(0)?;
    ensure!(
        found == expected,
        "wrong answer: {} has {found} of {expected} pulses",
        node.name()
    );
    Ok(())
}
