//! The changes that only the check after a fork makes. Like a merge, they refuse no row: one that breaks a rule is listed.

use siding_store::TableId;
use siding_values::Result;

use super::Transaction;
use super::validate::require_portable;
use crate::database::locks::{TableLock, Wait};
use crate::errors::{from_store, vanished};
use crate::schema::catalog::stored::{self, Cells};
use crate::schema::catalog::{Column, Definition, Expression, Oid};

impl Transaction {
    /// [`Self::define`] for an object that has been bound anew.
    pub fn redefine(&self, definition: Definition) -> Result<()> {
        let computed_by_merges = match &definition {
            Definition::Index(index) => index.expressions().collect(),
            Definition::Column(column) => Vec::from_iter(&column.generated),
            _ => Vec::new(),
        };
        for expression in computed_by_merges {
            require_portable(&expression.bound, "an index or a generated column")?;
        }
        self.state.lock().keeps_notes = true;
        self.write_definition(definition)
    }

    /// Drops an object that holds no rows, even if the catalog leaves it out, or would keep it for its users.
    pub fn drop_for_good(&self, oid: Oid) -> Result<()> {
        assert!(self.holds_schema());
        let catalog = self.catalog();
        let stored = catalog.objects.any(oid).ok_or_else(|| vanished(oid))?;
        let heading = stored.heading();
        let whole = if heading.is_part() {
            heading.parent
        } else {
            oid
        };
        self.lock_table(whole, TableLock::AccessExclusive, Wait::Block)?;
        let mut cells = Cells::from([(stored::DROPPED, Vec::new())]);
        if self.catalog().function(oid).is_some() {
            // This tells it from a drop by 0.2.0, which a call would undo (`kept.rs`).
            cells.insert(stored::REVIVED, stored::to_bytes(&false));
        }
        self.stage(oid, cells);
        Ok(())
    }

    /// Drops a generated column. If a node that took it for a plain one has stored values in it, only its expression goes.
    pub fn drop_generated(&self, column: &Column) -> Result<()> {
        assert!(self.holds_schema());
        self.lock_column(column)?;
        let history = &column.storage.history;
        for row in self.latest().stored.rows(TableId(column.table)).documents() {
            self.reader.interrupt.check()?;
            let (_, document) = row.map_err(from_store)?;
            if history
                .cells(column.oid)
                .any(|(cell, _)| document.value(cell).is_some())
            {
                let nothing = stored::to_bytes(&None::<Expression>);
                self.stage(column.oid, Cells::from([(stored::GENERATED, nothing)]));
                return Ok(());
            }
        }
        self.drop_object(column.oid)
    }
}
