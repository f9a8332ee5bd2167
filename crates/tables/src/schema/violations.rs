//! Violations of constraints in PostgreSQL's words, which applications parse.

use siding_values::{Context, Error, NoSession, Value, error, quote_identifier};

use super::catalog::{Catalog, Constraint, Index, KeySource, ScopeRule, Table};
use super::keys::Link;

/// Makes the errors about one table's rows.
#[derive(Clone, Copy)]
pub(crate) struct Violation<'a> {
    pub catalog: &'a Catalog,
    pub table: &'a Table,
}

impl Violation<'_> {
    fn about(self, error: Error) -> Error {
        error
            .with_schema(self.catalog.schema_name(self.table.schema))
            .with_table(&self.table.name)
    }

    fn failing_row(self, error: Error, row: &[Value], context: &dyn Context) -> Error {
        const SHOWN_LEN_MAX: usize = 64;
        let shown = row.iter().zip(&self.table.columns).map(|(value, column)| {
            let text = if value.is_null() {
                "null".to_owned()
            } else if let Value::Large(large) = value {
                format!("{} bytes", large.length)
            } else {
                value.to_text(&column.data_type, context)
            };
            if text.len() > SHOWN_LEN_MAX {
                format!("{}...", &text[..text.floor_char_boundary(SHOWN_LEN_MAX)])
            } else {
                text
            }
        });
        self.about(error)
            .with_detail(format!("Failing row contains ({}).", list(shown)))
    }

    pub fn null(self, position: usize, row: &[Value], context: &dyn Context) -> Error {
        let (column, table) = (&self.table.columns[position].name, &self.table.name);
        let error = error!(
            NOT_NULL_VIOLATION,
            "null value in column \"{column}\" of relation \"{table}\" violates not-null constraint"
        );
        self.failing_row(error, row, context).with_column(column)
    }

    pub fn null_scope(self, position: usize) -> Error {
        let (column, table) = (&self.table.columns[position].name, &self.table.name);
        let error = error!(
            NOT_NULL_VIOLATION,
            "null value in column \"{column}\" of relation \"{table}\" leaves the row without a scope"
        );
        self.about(error)
            .with_column(column)
            .with_hint("The column decides which nodes hold the row, so give it a value.")
    }

    pub fn existing_null(self, position: usize) -> Error {
        let (column, table) = (&self.table.columns[position].name, &self.table.name);
        self.about(error!(
            NOT_NULL_VIOLATION,
            "column \"{column}\" of relation \"{table}\" contains null values"
        ))
        .with_column(column)
    }

    pub fn check(self, constraint: &Constraint, row: &[Value], context: &dyn Context) -> Error {
        let (name, table) = (&constraint.name, &self.table.name);
        let error = error!(
            CHECK_VIOLATION,
            "new row for relation \"{table}\" violates check constraint \"{name}\""
        );
        self.failing_row(error, row, context).with_constraint(name)
    }

    pub fn existing_check(self, constraint: &Constraint) -> Error {
        let (name, table) = (&constraint.name, &self.table.name);
        let error = error!(
            CHECK_VIOLATION,
            "check constraint \"{name}\" of relation \"{table}\" is violated by some row"
        );
        self.about(error).with_constraint(name)
    }

    pub fn existing_overlap(self, index: &Index) -> Error {
        let error = error!(
            EXCLUSION_VIOLATION,
            "could not create exclusion constraint \"{}\"", index.name
        );
        self.about(error).with_constraint(&index.name)
    }

    pub fn duplicate(self, index: &Index, row: &[Value], context: &dyn Context) -> Error {
        if index.is_exclusion() {
            let error = error!(
                EXCLUSION_VIOLATION,
                "conflicting key value violates exclusion constraint \"{}\"", index.name
            );
            let detail = format!(
                "Key {} conflicts with an existing key.",
                self.index_key(index, row, context)
            );
            return self
                .about(error)
                .with_constraint(&index.name)
                .with_detail(detail);
        }
        let error = error!(
            UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"{}\"", index.name
        );
        let detail = format!(
            "Key {} already exists.",
            self.index_key(index, row, context)
        );
        self.about(error)
            .with_constraint(&index.name)
            .with_detail(detail)
    }

    pub fn existing_duplicate(self, index: &Index, row: &[Value]) -> Error {
        let error = error!(
            UNIQUE_VIOLATION,
            "could not create unique index \"{}\"", index.name
        );
        let detail = format!(
            "Key {} is duplicated.",
            self.index_key(index, row, &NoSession)
        );
        self.about(error)
            .with_constraint(&index.name)
            .with_detail(detail)
    }

    fn index_key(self, index: &Index, row: &[Value], context: &dyn Context) -> String {
        let names = index.keys.iter().map(|part| match &part.source {
            KeySource::Column(position) => quote_identifier(&self.table.columns[*position].name),
            KeySource::Expression(expression, _) => expression.sql.clone(),
        });
        let values = index
            .keys
            .iter()
            .map(|part| match part.value(row).unwrap_or_default() {
                Value::Null => "null".to_owned(),
                value => value.to_text(part.data_type(self.table), context),
            });
        format!("({})=({})", list(names), list(values))
    }
}

impl Link<'_> {
    pub fn missing_parent(&self, catalog: &Catalog, child: &[Value]) -> Error {
        let (name, table) = (&self.constraint.name, &self.child.name);
        let values: Vec<_> = self
            .key
            .columns
            .iter()
            .map(|position| child[*position].clone())
            .collect();
        let detail = if values.iter().any(Value::is_null) {
            "MATCH FULL does not allow mixing of null and nonnull key values.".to_owned()
        } else {
            format!(
                "Key {} is not present in table \"{}\".",
                key(self.child, &self.key.columns, &values),
                self.parent.name
            )
        };
        if name.is_empty() {
            let error = super::scopes::no_parent(self.child).with_detail(detail);
            return error.with_hint("Only the rows in this node's scopes count.");
        }
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
        );
        let error = Violation {
            catalog,
            table: self.child,
        }
        .about(error)
        .with_constraint(name)
        .with_detail(detail);
        // A node cannot tell a parent that does not exist from one in a scope that it does not hold.
        match self.parent.scope {
            ScopeRule::Global => error,
            _ => error.with_hint("Only the rows in this node's scopes count."),
        }
    }

    pub fn still_referenced(&self, catalog: &Catalog, referenced: &[Value]) -> Error {
        let (name, parent, child) = (&self.constraint.name, &self.parent.name, &self.child.name);
        let key = key(self.parent, &self.key.parent_columns, referenced);
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{child}\""
        );
        let error = error.with_constraint(name).with_detail(format!(
            "Key {key} is still referenced from table \"{child}\"."
        ));
        Violation {
            catalog,
            table: self.child,
        }
        .about(error)
    }
}

fn key(table: &Table, positions: &[usize], values: &[Value]) -> String {
    let columns = positions.iter().map(|position| &table.columns[*position]);
    let values = columns
        .clone()
        .zip(values)
        .map(|(column, value)| value.to_text(&column.data_type, &NoSession));
    format!(
        "({})=({})",
        list(columns.map(|column| column.name.clone())),
        list(values)
    )
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}
