//! Exports the first depot to PostgreSQL throughout a run. No round may show a part of a load, and in the end both must be equal.

use std::collections::BTreeSet;
use std::io::BufRead;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use postgres::{Client, Config, NoTls};
use siding_export::{Export, Round};
use siding_fleet::Postgres;

use super::record::{Event, Recorder};

/// A load is many rows of one table and a mark in another.
const TORN_LOADS: &str = "
    SELECT made::text FROM loads GROUP BY made, region
    HAVING count(*) <> max(number) OR (made, region) NOT IN (SELECT made, region FROM marks)";

/// Each exported table, as a statement that both sides run.
const COPIES: &str = "
    SELECT format('COPY (SELECT _row_id, %s FROM %I) TO STDOUT', array_to_string(columns, ', '), table_name)
    FROM siding_export.tables";

/// Runs until the faults and the clients' writes `are_over`, and PostgreSQL has had `limit` to catch up.
pub fn follow(
    depot: &str,
    are_over: &AtomicBool,
    limit: Duration,
    recorder: &Recorder,
) -> Result<()> {
    let postgres = Postgres::start(&["fsync=off"])?;
    let (depot, mut reader): (Config, _) = (depot.parse()?, postgres.connect()?);
    let replica = postgres.url().parse()?;
    let (mut export, mut ended_at, mut rounds, mut problems) = (None, None, 0, Vec::new());
    loop {
        thread::sleep(Duration::from_millis(300));
        if are_over.load(Ordering::Relaxed) {
            ended_at.get_or_insert_with(Instant::now);
        }
        let mut try_round = || -> Result<bool> {
            let mut session = export
                .take()
                .map_or_else(|| Export::connect(&depot, &replica), Ok)?;
            let round = session.round()?;
            export = Some(session);
            rounds += u64::from(matches!(round, Round::Done { rows: 1.., .. }));
            for torn in reader.query(TORN_LOADS, &[])? {
                problems.push(format!(
                    "PostgreSQL has a part of load {}",
                    torn.get::<_, &str>(0)
                ));
            }
            if ended_at.is_some() {
                compare(&mut depot.connect(NoTls)?, &mut reader)?;
            }
            Ok(ended_at.is_some())
        };
        match try_round() {
            Ok(true) => break,
            Err(error) if ended_at.is_some_and(|it| it.elapsed() > limit) => {
                problems.push(format!("in the end, {error:#}"));
                break;
            }
            _ => {}
        }
    }
    recorder.add(&Event::Exported { rounds, problems });
    Ok(())
}

fn compare(depot: &mut Client, replica: &mut Client) -> Result<()> {
    let copies = replica.query(COPIES, &[])?;
    anyhow::ensure!(!copies.is_empty(), "no table was exported");
    for copy in copies.iter().map(|row| row.get::<_, &str>(0)) {
        let lines = |client: &mut Client| -> Result<BTreeSet<String>> {
            Ok(client.copy_out(copy)?.lines().collect::<Result<_, _>>()?)
        };
        if let Some(odd) = lines(depot)?.symmetric_difference(&lines(replica)?).next() {
            anyhow::bail!("only one side has {odd:.200} in {copy}");
        }
    }
    Ok(())
}
