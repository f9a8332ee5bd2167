//! The views that an import has made of a table's partitions. Unlike other views, they follow their table's columns.

use siding_syntax::ast::{Expr, FromItem, Query, QueryBody, Target};
use siding_tables::catalog::{Definition, View};
use siding_tables::{Table, TableLock, Wait};
use siding_values::Result;

use crate::runner::Runner;

/// Whether `query` shows each column of `table`, and nothing else.
fn shows_whole_rows(query: &Query, table: &Table) -> bool {
    let QueryBody::Select(select) = &query.body else {
        return false;
    };
    let is_shown = |name: &String| {
        let mut targets = select.targets.iter();
        targets.any(|it| matches!(&it.expr, Expr::Column(parts, _) if parts.last() == Some(name)))
    };
    matches!(&select.from[..], [FromItem::Table { name, .. }] if name.name == table.name)
        && select.targets.len() == table.columns.len()
        && table.columns.iter().all(|it| is_shown(&it.name))
}

impl Runner {
    /// Gives a new `column` to the partitions of `table`, which is as it was without that.
    pub(super) fn add_to_partitions(&self, table: &Table, column: &str) -> Result<()> {
        if table.partitioned.is_none() {
            return Ok(());
        }
        for view in self.catalog().views() {
            let is_checked = view.options.iter().any(|(name, _)| name == "check_option");
            if !is_checked || !view.query.depends_on.contains(&table.oid) {
                continue;
            }
            self.transaction
                .lock_table(view.oid, TableLock::AccessExclusive, Wait::Block)?;
            // Another session may have changed it during the wait.
            if let Some(Definition::View(view)) = self.catalog().definition(view.oid)
                && let Some(mut query) = crate::system::view_query(self, view.oid)
                && shows_whole_rows(&query, table)
                && let QueryBody::Select(select) = &mut query.body
            {
                select.targets.push(Target {
                    expr: Expr::column(column),
                    alias: None,
                });
                let (oid, (query, _)) = (view.oid, self.view_query(&query, &[])?);
                self.check_row_type_unused(oid)?;
                self.store(Definition::View(View { query, ..view }))?;
                self.check_whole_row_views(oid)?;
            }
        }
        Ok(())
    }
}
