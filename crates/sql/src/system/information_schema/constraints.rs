//! The views of `information_schema` that list constraints and the columns that they use.

use siding_syntax::Brackets;
use siding_tables::Table;
use siding_tables::catalog::{Column, Constraint, ConstraintKind, Deferral};

use super::yes_or_no;
use crate::system::Reader;
use crate::system::declaration::{Rows, set};
use crate::system::definitions::action_name;
use crate::system::pg_relations::constrained_columns;

impl Reader<'_> {
    fn constraints(&self) -> impl Iterator<Item = (&Table, &Constraint)> {
        self.catalog.tables().flat_map(|table| {
            table
                .constraints
                .iter()
                .filter(|it| !matches!(it.kind, ConstraintKind::Exclusion { .. }))
                .map(|constraint| (&**table, &**constraint))
        })
    }

    /// The standard sees NOT NULL as a check, which PostgreSQL names after the column's place.
    fn not_null_checks(&self) -> impl Iterator<Item = (&Table, &Column, String)> {
        let columns = self
            .catalog
            .tables()
            .flat_map(|table| table.columns.iter().map(|column| (&**table, column)));
        columns
            .filter(|(_, column)| column.not_null)
            .map(|(table, column)| {
                (
                    table,
                    column,
                    format!("{}_{}_{}_not_null", table.schema, table.oid, column.number),
                )
            })
    }

    pub(super) fn table_constraints(&self, rows: &mut Rows) {
        for (table, constraint) in self.constraints() {
            self.start(rows, "constraint", table.schema, &constraint.name);
            self.name(rows, "table", table.schema, &table.name);
            set!(rows,
                is_deferrable: yes_or_no(constraint.deferral != Deferral::NotDeferrable),
                initially_deferred: yes_or_no(constraint.deferral == Deferral::InitiallyDeferred),
            );
            match constraint.kind {
                ConstraintKind::PrimaryKey { .. } => set!(rows, constraint_type: "PRIMARY KEY"),
                ConstraintKind::ForeignKey(_) => set!(rows, constraint_type: "FOREIGN KEY"),
                ConstraintKind::Check(_) => set!(rows, constraint_type: "CHECK"),
                ConstraintKind::Exclusion { .. } => {}
                ConstraintKind::Unique { index } => {
                    let distinct = table
                        .index(index)
                        .map(|index| yes_or_no(!index.nulls_not_distinct));
                    set!(rows, constraint_type: "UNIQUE", nulls_distinct: distinct);
                }
            }
        }
        for (table, _, name) in self.not_null_checks() {
            self.start(rows, "constraint", table.schema, &name);
            self.name(rows, "table", table.schema, &table.name);
            set!(rows, constraint_type: "CHECK", is_deferrable: "NO", initially_deferred: "NO");
        }
    }

    pub(super) fn check_constraints(&self, rows: &mut Rows) {
        let of_tables = self
            .constraints()
            .map(|(table, constraint)| (table.schema, &constraint.name, constraint.oid));
        let of_domains = self.domains().flat_map(|domain| {
            domain
                .checks
                .iter()
                .map(|check| (domain.schema, &check.name, check.oid))
        });
        for (schema, name, oid) in of_tables.chain(of_domains) {
            let definition = self
                .constraint_definition(oid, Brackets::All)
                .unwrap_or_default();
            if let Some(clause) = definition.strip_prefix("CHECK ") {
                self.start(rows, "constraint", schema, name);
                set!(rows, check_clause: clause);
            }
        }
        for (table, column, name) in self.not_null_checks() {
            self.start(rows, "constraint", table.schema, &name);
            set!(rows, check_clause: format!("{} IS NOT NULL", column.name));
        }
    }

    pub(super) fn key_column_usage(&self, rows: &mut Rows) {
        for (table, constraint) in self
            .constraints()
            .filter(|(_, found)| !matches!(found.kind, ConstraintKind::Check(_)))
        {
            for (place, position) in constrained_columns(table, constraint)
                .into_iter()
                .enumerate()
            {
                let in_parent = constraint.foreign_key().and_then(|key| {
                    let keys = &self.catalog.index(key.parent_index)?.keys;
                    keys.iter().position(|found| {
                        found.position() == key.parent_columns.get(place).copied()
                    })
                });
                self.start(rows, "constraint", table.schema, &constraint.name);
                self.name(rows, "table", table.schema, &table.name);
                set!(rows,
                    column_name: &table.columns[position].name, ordinal_position: place + 1,
                    position_in_unique_constraint: in_parent.map(|place| place + 1),
                );
            }
        }
    }

    /// What constraints use. For a foreign key that is its parent.
    pub(super) fn constraint_usage(&self, rows: &mut Rows, of_columns: bool) {
        for (table, constraint) in self.constraints() {
            let (used, mut positions) = match &constraint.kind {
                ConstraintKind::Check(_) if !of_columns => continue,
                ConstraintKind::ForeignKey(key)
                    if let Some(parent) = self.catalog.table(key.parent) =>
                {
                    (&**parent, key.parent_columns.clone())
                }
                _ => (table, constrained_columns(table, constraint)),
            };
            positions.truncate(if of_columns { usize::MAX } else { 1 });
            for position in positions {
                self.start(rows, "constraint", table.schema, &constraint.name);
                self.name(rows, "table", used.schema, &used.name);
                rows.offer("column_name", &used.columns[position].name);
            }
        }
    }

    pub(super) fn referential_constraints(&self, rows: &mut Rows) {
        for (table, constraint) in self.constraints() {
            let Some(key) = constraint.foreign_key() else {
                continue;
            };
            self.start(rows, "constraint", table.schema, &constraint.name);
            if let Some(parent) = self.catalog.table(key.parent)
                && let Some(unique) = parent.constraint_of(key.parent_index)
            {
                self.name(rows, "unique_constraint", parent.schema, &unique.name);
            }
            set!(rows,
                match_option: if key.match_full { "FULL" } else { "NONE" }, update_rule: action_name(key.on_update),
                delete_rule: action_name(key.on_delete),
            );
        }
    }

    pub(super) fn domain_constraints(&self, rows: &mut Rows) {
        for domain in self.domains() {
            for check in &domain.checks {
                self.start(rows, "constraint", domain.schema, &check.name);
                self.name(rows, "domain", domain.schema, &domain.name);
                set!(rows, is_deferrable: "NO", initially_deferred: "NO");
            }
        }
    }
}
