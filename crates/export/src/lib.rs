//! Keeps a PostgreSQL database up to date with a depot, as a client of both.
//!
//! Each *round* takes PostgreSQL from one snapshot of the depot to a later one, in one transaction that also stores the feed's
//! position. So it never shows half of a transaction, and whatever stops, the next round begins where the last one ended.
//!
//! The feed only names the rows. Their values go through COPY, which unlike JSON keeps every type's text as it is.

mod depot;
mod oversized;
mod replica;
mod reshape;
mod table;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postgres::error::SqlState;
use postgres::{Client, Config, IsolationLevel, NoTls, Transaction};

use crate::table::{Table, has_id};

/// So many changed rows are named in one statement.
const ROWS_AT_ONCE: usize = 10_000;
/// A server that has been silent for this long is connected to again.
const PATIENCE: Duration = Duration::from_secs(30);

/// How often the rows that could not be copied are tried again. The feed does not tell of a value that has been mended.
const RETRY_EVERY: Duration = Duration::from_secs(600);

/// With these, either side reads the text of a value as the other meant it.
const SETTINGS: &str = "SET search_path = pg_catalog; SET DateStyle = ISO; SET IntervalStyle = postgres; \
    SET extra_float_digits = 3; SET lc_monetary = 'C'; SET array_nulls = on; SET xmloption = content; \
    SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0";

/// A session on each side.
pub struct Export {
    depot: Client,
    replica: Client,
    /// The depot's, as they were before the next round's snapshot.
    tables: Vec<Table>,
    /// Whether PostgreSQL's own sessions read a `money` as hundredths, as the depot does.
    has_cents: bool,
    /// Whether a row has failed to be copied. From then on, COPY goes in parts that can be tried again.
    is_careful: bool,
    retry_at: Instant,
}

/// How a round has ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Round {
    /// PostgreSQL has all that the depot had when it began.
    Done {
        /// The tables that were copied whole.
        tables: usize,
        /// The rows that were copied.
        rows: u64,
        /// Whether the depot could not go on from PostgreSQL's position.
        was_lost: bool,
    },
    /// It has written nothing, since the schema or the login's rights changed meanwhile, another export passed it, or a row needs more care.
    Overtaken,
}

impl Export {
    pub fn connect(depot: &Config, replica: &Config) -> Result<Self> {
        let mut depot = connect(depot).context("could not connect to the depot")?;
        depot::position(&mut depot).context("--from is not a depot with a feed")?;
        let mut replica = connect(replica).context("could not connect to PostgreSQL")?;
        replica::prepare(&mut replica).context("could not make the schema siding_export")?;
        Ok(Self {
            has_cents: replica::has_cents(&mut replica)?,
            tables: depot::tables(&mut depot)?,
            is_careful: false,
            retry_at: Instant::now(),
            depot,
            replica,
        })
    }

    /// How many rows PostgreSQL has only in `siding_export.oversized_rows`.
    pub fn oversized_rows(&mut self) -> Result<i64> {
        oversized::count(&mut self.replica)
    }

    pub fn round(&mut self) -> Result<Round> {
        let after = replica::position(&mut self.replica)?;
        let snapshot = self.depot.build_transaction().read_only(true);
        let mut snapshot = (snapshot.isolation_level(IsolationLevel::RepeatableRead)).start()?;
        let position = depot::position(&mut snapshot)?;
        let (mut tables, mut rows) = (0, 0);
        let retries = self.retry_at <= Instant::now() && oversized::count(&mut self.replica)? > 0;
        if after.as_ref() == Some(&position) && !retries {
            let was_lost = false;
            return Ok(Round::Done {
                tables,
                rows,
                was_lost,
            });
        }

        // As in PostgreSQL, the catalogs are in no snapshot. If they were the same before it and afterwards, they were its own.
        let tables_now = depot::tables(&mut snapshot)?;
        if std::mem::replace(&mut self.tables, tables_now) != self.tables {
            return Ok(Round::Overtaken);
        }

        depot::keep_schema(&mut snapshot)?;
        depot::check_readable(&mut snapshot, &self.tables)?;
        depot::hide_duplicates(&mut snapshot)?;
        let has_money = |table: &&Table| table.types.iter().any(|it| it.starts_with("money"));
        if !self.has_cents
            && let Some(table) = self.tables.iter().find(has_money)
        {
            anyhow::bail!(
                "{} has a column of money, and PostgreSQL's lc_monetary does not give that two decimal places",
                table.label()
            );
        }

        replica::end_abandoned_round(&mut self.replica, PATIENCE)?;
        let mut round = self.replica.transaction()?;
        if !replica::advance(&mut round, after.as_deref(), &position)? {
            return Ok(Round::Overtaken);
        }
        let changes = after.as_ref().map(|it| depot::changes(&mut snapshot, it));
        let mut changes = changes.transpose()?.flatten();
        // Rights are in no snapshot either, and the position tells of them.
        if depot::position(&mut snapshot)? != position {
            return Ok(Round::Overtaken);
        }
        if let Some(changes) = changes.as_mut().filter(|_| retries) {
            for (table, id) in oversized::ids(&mut round)? {
                changes.rows.entry(table).or_default().push(id);
            }
        }
        let is_careful = self.is_careful;
        let copy = |snapshot: &mut Transaction,
                    round: &mut Transaction,
                    table: &Table,
                    condition: &str| {
            copy(snapshot, round, table, condition, is_careful)
                .with_context(|| format!("could not copy the rows of {}", table.label()))
        };
        let mut copy_all = || -> Result<()> {
            let reshaped = reshape::reshape(&mut round, &self.tables)?;
            for table in &self.tables {
                let (label, is_new) = (table.label(), reshaped.contains(&table));
                let known = changes.as_ref();
                let known = known.filter(|it| !is_new && !it.whole_tables.contains(&label));
                let Some(known) = known else {
                    rows += copy(&mut snapshot, &mut round, table, "true")?;
                    tables += 1;
                    continue;
                };
                for ids in known
                    .rows
                    .get(&label)
                    .iter()
                    .flat_map(|it| it.chunks(ROWS_AT_ONCE))
                {
                    rows += copy(&mut snapshot, &mut round, table, &has_id(ids))?;
                }
            }
            Ok(())
        };
        let copied = copy_all();
        if copied.is_ok() && depot::position(&mut snapshot)? != position {
            return Ok(Round::Overtaken);
        }

        // A table that is newer than the snapshot is the next round's business.
        let lacks_any = |now: &[Table]| self.tables.iter().any(|it| !now.contains(it));
        let was_schema_kept = copied.is_ok() && !lacks_any(&depot::kept_tables(&mut snapshot)?);
        snapshot.rollback()?;
        let tables_now = depot::tables(&mut self.depot)?;
        let is_overtaken = !was_schema_kept && lacks_any(&tables_now);
        self.tables = tables_now;
        if is_overtaken {
            return Ok(Round::Overtaken);
        }
        // A name can go and come back within a round.
        if copied
            .as_ref()
            .is_err_and(|it| it.is::<depot::UnknownName>())
            && depot::position(&mut self.depot)? != position
        {
            return Ok(Round::Overtaken);
        }
        let state = copied.as_ref().err().and_then(oversized::state_of);
        if !is_careful
            && state.is_some_and(|it| oversized::is_refusal(it) || *it == SqlState::DATA_CORRUPTED)
        {
            self.is_careful = true;
            return Ok(Round::Overtaken);
        }
        copied?;
        round.commit()?;
        if retries {
            self.retry_at = Instant::now() + RETRY_EVERY;
        }
        Ok(Round::Done {
            tables,
            rows,
            was_lost: after.is_some() && changes.is_none(),
        })
    }
}

/// Whether trying again cannot help, since a server has refused a login or a statement for what it is.
pub fn is_lasting(error: &anyhow::Error) -> bool {
    // Data, constraints, logins, dependent objects, databases, names and rights, and an object's state.
    const CLASSES: [&str; 8] = ["0A", "22", "23", "28", "2B", "3D", "42", "55000"];
    let mut causes = error
        .chain()
        .filter_map(|it| it.downcast_ref::<postgres::Error>());
    let state = causes.find_map(postgres::Error::code);
    state.is_some_and(|state| CLASSES.iter().any(|it| state.code().starts_with(it)))
}

fn connect(config: &Config) -> Result<Client> {
    let mut config = config.clone();
    config
        .application_name("siding export")
        .connect_timeout(PATIENCE)
        .tcp_user_timeout(PATIENCE)
        .keepalives_idle(PATIENCE / 3)
        .keepalives_interval(PATIENCE / 6);
    let mut client = config.connect(NoTls)?;
    client.batch_execute(SETTINGS)?;
    Ok(client)
}

/// Makes the rows that meet `condition` the same as in `snapshot`, and tells how many that has.
fn copy(
    snapshot: &mut Transaction,
    round: &mut Transaction,
    table: &Table,
    condition: &str,
    is_careful: bool,
) -> Result<u64> {
    let (name, columns) = (table.sql_name(), table.sql_columns());
    // TRUNCATE would show an empty table to a query whose snapshot is older.
    round.batch_execute(&format!("DELETE FROM {name} WHERE {condition}"))?;
    oversized::forget(round, table, condition)?;
    let query = format!("COPY (SELECT {columns} FROM {name} WHERE {condition}) TO STDOUT");
    let statement = format!("COPY {name} ({columns}) FROM STDIN");
    if !is_careful {
        let mut reader = depot::copy_out(snapshot, &query)?;
        let mut writer = round.copy_in(&statement)?;
        std::io::copy(&mut reader, &mut writer)?;
        return Ok(writer.finish()?);
    }

    let attempt = |it: &mut Transaction| {
        oversized::copy_others(round, &statement, depot::copy_out(it, &query)?)
    };
    if let Some((count, refused)) = oversized::if_readable(snapshot, attempt)? {
        for id in refused {
            oversized::keep(snapshot, round, table, id)?;
        }
        return Ok(count);
    }
    // Ever smaller parts lead to the rows that cannot be read.
    let rows = snapshot.query(
        &format!("SELECT _row_id::text FROM {name} WHERE {condition}"),
        &[],
    )?;
    let ids = Vec::from_iter(rows.into_iter().map(|row| row.get::<_, String>(0)));
    if let [id] = &ids[..] {
        return oversized::keep(snapshot, round, table, id.clone()).map(|()| 0);
    }
    let parts = ids.chunks((ids.len() / 100).clamp(1, ROWS_AT_ONCE));
    parts
        .map(|part| copy(snapshot, round, table, &has_id(part), true))
        .sum()
}
