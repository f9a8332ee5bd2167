//! The forms of ALTER TABLE that only advise PostgreSQL. They are checked and kept, and change nothing else.

use siding_syntax::ast::{self, ColumnTuning};
use siding_tables::Table;
use siding_tables::catalog::{Definition, Index, ReplicaIdentity, TableAdvice};
use siding_values::{Result, bail, error};

use super::storage;
use crate::names::column_position;
use crate::runner::Runner;

/// PostgreSQL lowers a higher target to this.
const MOST_STATISTICS: i32 = 10_000;

fn index_named<'a>(table: &'a Table, name: &str) -> Result<&'a Index> {
    let missing = || {
        error!(
            UNDEFINED_OBJECT,
            "index \"{name}\" for table \"{}\" does not exist", table.name
        )
    };
    Ok(table
        .indexes
        .iter()
        .find(|index| index.name == name)
        .ok_or_else(missing)?)
}

impl Runner {
    fn advise(&self, table: &Table, advice: TableAdvice) -> Result<()> {
        self.store(Definition::Table(siding_tables::catalog::TableDefinition {
            advice,
            ..table.definition.clone()
        }))
    }

    pub(super) fn set_logged(&self, table: &Table, logged: bool) -> Result<()> {
        if table.is_temporary() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change logged status of temporary table \"{}\"",
                table.name
            );
        }
        self.advise(
            table,
            TableAdvice {
                unlogged: !logged,
                ..table.advice
            },
        )
    }

    pub(super) fn cluster_on(&self, table: &Table, index: Option<&str>) -> Result<()> {
        let clustered = index
            .map(|name| index_named(table, name))
            .transpose()?
            .map(|index| index.oid);
        self.advise(
            table,
            TableAdvice {
                clustered,
                ..table.advice
            },
        )
    }

    pub(super) fn set_replica_identity(
        &self,
        table: &Table,
        identity: &ast::ReplicaIdentity,
    ) -> Result<()> {
        let replica_identity = match identity {
            ast::ReplicaIdentity::Default => ReplicaIdentity::PrimaryKey,
            ast::ReplicaIdentity::Nothing => ReplicaIdentity::Nothing,
            ast::ReplicaIdentity::Full => ReplicaIdentity::Full,
            ast::ReplicaIdentity::Index(name) => {
                let index = index_named(table, name)?;
                let is_total = index
                    .keys
                    .iter()
                    .all(|key| key.position().is_some_and(|it| table.columns[it].not_null));
                if !index.unique || !is_total || index.predicate.is_some() {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "index \"{name}\" cannot be used as replica identity"
                    );
                }
                ReplicaIdentity::Index(index.oid)
            }
        };
        self.advise(
            table,
            TableAdvice {
                replica_identity,
                ..table.advice
            },
        )
    }

    pub(super) fn tune_column(
        &self,
        table: &Table,
        name: &str,
        tuning: &ColumnTuning,
    ) -> Result<()> {
        let mut column = table.columns[column_position(table, name)?].clone();
        let (advice, ty) = (&mut column.advice, &column.data_type);
        match tuning {
            ColumnTuning::Statistics(..-1) => {
                bail!(INVALID_PARAMETER_VALUE, "the statistics target is too low")
            }
            ColumnTuning::Statistics(target) => {
                advice.statistics = Some(MOST_STATISTICS.min(*target))
            }
            ColumnTuning::Storage(word) | ColumnTuning::Compression(word)
                if ty.length() > 0 && word != "plain" =>
            {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "column data type {ty} can only have storage PLAIN"
                )
            }
            ColumnTuning::Storage(word) => {
                advice.storage = match word.as_str() {
                    "plain" | "external" | "main" => word.chars().next(),
                    "extended" => Some('x'),
                    _ => bail!(INVALID_PARAMETER_VALUE, "invalid storage type \"{word}\""),
                }
            }
            ColumnTuning::Compression(word) => {
                advice.compression = match word.as_str() {
                    "pglz" | "lz4" => word.chars().next(),
                    "default" => None,
                    _ => bail!(
                        INVALID_PARAMETER_VALUE,
                        "invalid compression method \"{word}\""
                    ),
                }
            }
            ColumnTuning::SetOptions(options) => {
                advice
                    .options
                    .retain(|(name, _)| options.iter().all(|option| option.name != *name));
                advice
                    .options
                    .extend(storage::parameters("column", options)?);
            }
            ColumnTuning::ResetOptions(names) => {
                advice.options.retain(|(name, _)| !names.contains(name))
            }
        }
        self.store(Definition::Column(column))
    }
}
