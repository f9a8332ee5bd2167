//! What keeps an undo from being exact. It fails for any of that, unless it undoes a mass delete, which only warns.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::RowKey;
use siding_values::{Coercion, Error, NoSession, Result, Type, Value, error};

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
    PossibleCopy,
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
            Self::PossibleCopy => {
                "rows that the transaction inserted must stay, since they may be copies of rows that cannot come back"
            }
            Self::RestoredSum => {
                "of the transaction's rows have a sum that another undo has put back with later changes in it, which must be undone first"
            }
        }
    }
}

pub(super) struct Shortfalls {
    is_mass_delete: bool,
    rows: BTreeMap<Shortfall, BTreeSet<RowKey>>,
    /// Whether the history may lack some of the transaction's entries.
    has_gap: bool,
    /// The first constraint that has been broken.
    violation: Option<Error>,
}

impl Shortfalls {
    pub fn new(is_mass_delete: bool, has_gap: bool) -> Self {
        Self {
            is_mass_delete,
            rows: BTreeMap::new(),
            has_gap,
            violation: None,
        }
    }

    pub fn note(&mut self, shortfall: Shortfall, row: RowKey) {
        self.rows.entry(shortfall).or_default().insert(row);
    }

    /// Passes the outcome of a check on, unless the row is to be listed instead.
    pub fn judge(&mut self, check: Result<()>) -> Result<()> {
        match check {
            Err(error) if self.is_mass_delete && crate::errors::is_of_row(&error) => {
                self.violation.get_or_insert(error);
                Ok(())
            }
            other => other,
        }
    }

    pub fn has_violation(&self) -> bool {
        self.violation.is_some()
    }

    /// The warnings of a mass delete. Any other transaction gets them as an error.
    pub fn into_warnings(self, catalog: &Catalog) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        for (shortfall, rows) in &self.rows {
            let (count, reason) = (rows.len(), shortfall.reason());
            lines.push(format!("{count} {reason}: {}", names(catalog, rows)?));
        }
        if self.has_gap {
            lines.push("siding.history may lack some of the transaction's rows".to_owned());
        }
        if let Some(violation) = self.violation {
            lines.push(format!(
                "some rows now break constraints, and are listed in siding.conflicts: {}",
                violation.message
            ));
        }
        if self.is_mass_delete || lines.is_empty() {
            return Ok(lines);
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
