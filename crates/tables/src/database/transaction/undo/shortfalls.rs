//! What keeps rows from being made what they were. `siding.undo` fails for any of that, and `siding.undelete` warns.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::RowKey;
use siding_values::{Coercion, NoSession, Result, Type, Value, error};

use crate::schema::catalog::Catalog;

/// How many rows a message names.
const NAMED_ROWS_MAX: usize = 10;

/// Why a row cannot be made what it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shortfall {
    NeverHere,
    MissingBytes,
    ChangedType,
    UntracedAddition,
    RestoredSum,
    FailedDefault,
    ConcurrentSet,
    OtherParent,
    ReplacedColumn,
    DroppedTable,
    DeletedAgain,
    DeletedLater,
    KeyTaken,
    ParentSkipped,
}

impl Shortfall {
    fn reason(self) -> &'static str {
        match self {
            Self::NeverHere => {
                "of the transaction's rows had values that never reached this depot, and that are only in siding.history of the node which replaced them"
            }
            Self::MissingBytes => {
                "of the transaction's rows had a large value that this depot lacks"
            }
            Self::ChangedType => {
                "of the transaction's rows had a value that its column cannot take, since it has changed its type"
            }
            Self::UntracedAddition => {
                "rows have sums to which the transaction may have added, but its node added to them again before this depot heard of that"
            }
            Self::FailedDefault => {
                "of the transaction's rows lack a later column, whose default has failed"
            }
            Self::ConcurrentSet => {
                "of the transaction's rows have a sum that another node has set, perhaps without knowing of the transaction"
            }
            Self::OtherParent => {
                "of the transaction's rows had a parent whose key has since been given to another row"
            }
            Self::ReplacedColumn => {
                "of the transaction's rows had a value in a column that has been dropped, and whose place a newer one may have taken"
            }
            Self::DroppedTable => {
                "of the transaction's rows are of a table that has been dropped or made local"
            }
            Self::DeletedAgain => {
                "of the transaction's rows have been put back before, and deleted again"
            }
            Self::DeletedLater => {
                "rows were skipped, because a later transaction deleted them too, and it takes an undelete of that one"
            }
            Self::KeyTaken => "rows were skipped, because their key is taken",
            Self::ParentSkipped => "rows were skipped, because they refer to a row that was",
            Self::RestoredSum => {
                "of the transaction's rows have a sum that another undo has put back with later changes in it, which must be undone first"
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Shortfalls {
    rows: BTreeMap<Shortfall, BTreeSet<RowKey>>,
    /// Whether the history may lack some of the transaction's entries.
    pub has_gap: bool,
    /// The names of the tables and columns that the transaction has dropped.
    pub dropped: Vec<String>,
}

impl Shortfalls {
    pub fn note(&mut self, shortfall: Shortfall, row: RowKey) {
        self.rows.entry(shortfall).or_default().insert(row);
    }

    pub fn has_row(&self, row: RowKey) -> bool {
        self.rows.values().any(|rows| rows.contains(&row))
    }

    /// Whether another depot's history may have more.
    pub fn may_lack_rows(&self) -> bool {
        self.has_gap || self.rows.contains_key(&Shortfall::NeverHere)
    }

    /// One for each kind.
    pub fn lines(&self, catalog: &Catalog) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        for (shortfall, rows) in &self.rows {
            let (count, reason) = (rows.len(), shortfall.reason());
            lines.push(format!("{count} {reason}: {}", names(catalog, rows)?));
        }
        if !self.dropped.is_empty() {
            let names = self.dropped.join(", ");
            lines.push(format!(
                "the transaction dropped {names}, whose values cannot be put back"
            ));
        }
        if self.has_gap {
            lines.push("siding.history may lack some of the transaction's rows".to_owned());
        }
        Ok(lines)
    }

    pub fn require_none(&self, catalog: &Catalog) -> Result<()> {
        let lines = self.lines(catalog)?;
        if lines.is_empty() {
            return Ok(());
        }
        let error = error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the transaction cannot be undone exactly"
        );
        let hint = "Look the rows up in siding.history by row_id, here and on the node that wrote them, and put their values back with SQL.";
        Err(error.with_detail(lines.join("\n")).with_hint(hint))
    }
}

fn names(catalog: &Catalog, rows: &BTreeSet<RowKey>) -> Result<String> {
    let mut names = Vec::new();
    for key in rows.iter().take(NAMED_ROWS_MAX) {
        let id = Value::Uuid(key.row.0.to_be_bytes());
        let id = id.cast(&Type::UUID, &Type::TEXT, Coercion::Explicit, &NoSession)?;
        let table = catalog.objects.tables().find(|it| it.oid == key.table.0);
        let table = catalog
            .table(key.table.0)
            .map(|it| &it.name)
            .or(table.map(|it| &it.name));
        let table = table.map_or("", String::as_str);
        names.push(format!("{table} {}", id.as_str().unwrap_or_default()));
    }
    if rows.len() > NAMED_ROWS_MAX {
        names.push("and others".to_owned());
    }
    Ok(names.join(", "))
}
