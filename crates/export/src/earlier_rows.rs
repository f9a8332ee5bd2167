//! Keeping a table's rows for the queries whose snapshots are older than a round, while one of its columns changes its type.
//!
//! Such a column is dropped and added again, and so is NULL in the rows that an older snapshot sees. PostgreSQL shows it no row that
//! was written later, unless that is frozen. So the round writes the rows that the last one left again, frozen and in the new types,
//! and only then replaces them as usual. Frozen rows show in every snapshot, so none may be open that is older than the last round.

use std::fs::File;
use std::io::{BufWriter, Seek};

use anyhow::{Context, Result};
use postgres::error::SqlState;
use postgres::{Client, Transaction};
use postgres_protocol::escape::escape_identifier;

use crate::oversized;

/// Whether a session has a snapshot that may not show the last round.
pub(crate) fn has_older_reader(replica: &mut Client) -> Result<bool> {
    let query = "
        SELECT EXISTS (
            SELECT FROM pg_stat_activity a, siding_export.progress p
            WHERE datname = current_database() AND usesysid IS NOT NULL AND application_name <> 'siding export'
                AND age(backend_xmin) >= age(p.xmin))";
    Ok(replica.query_one(query, &[])?.try_get(0)?)
}

/// A table's rows as text.
pub(crate) struct EarlierRows {
    file: File,
    /// Their columns, as SQL for the changed table.
    columns: String,
}

impl EarlierRows {
    /// Reads the `columns` of the table `name`. Each has its present name, and the one that it is about to get.
    pub fn read(round: &mut Transaction, name: &str, columns: &[[&str; 2]]) -> Result<Self> {
        let [old, new] = [0, 1].map(|side| {
            let names = columns.iter().map(|it| escape_identifier(it[side]));
            Vec::from_iter(["_row_id".to_owned()].into_iter().chain(names)).join(", ")
        });
        let file = tempfile::tempfile().context("could not make a temporary file")?;
        let mut writer = BufWriter::new(file);
        let mut reader = round.copy_out(&format!("COPY {name} ({old}) TO STDOUT"))?;
        std::io::copy(&mut reader, &mut writer)?;
        let mut file = writer.into_inner()?;
        file.rewind()?;
        Ok(Self { file, columns: new })
    }

    /// Makes them the rows of the changed table, for every snapshot. Does nothing if a value is none of its new type.
    pub fn freeze(mut self, round: &mut Transaction, name: &str) -> Result<()> {
        let mut attempt = round.transaction()?;
        let mut write = || -> Result<()> {
            attempt.batch_execute(&format!("TRUNCATE {name}"))?;
            let statement = format!("COPY {name} ({}) FROM STDIN (FREEZE)", self.columns);
            let mut writer = attempt.copy_in(&statement)?;
            std::io::copy(&mut self.file, &mut writer)?;
            Ok(writer.finish().map(drop)?)
        };
        // TRUNCATE is not supported for a table that somebody's foreign key refers to.
        let is_refusal =
            |it: &SqlState| oversized::is_refusal(it) || *it == SqlState::FEATURE_NOT_SUPPORTED;
        match write() {
            Ok(()) => Ok(attempt.commit()?),
            Err(error) if oversized::state_of(&error).is_some_and(is_refusal) => {
                Ok(attempt.rollback()?)
            }
            Err(error) => Err(error),
        }
    }
}
