//! Prints INSERT, UPDATE, DELETE and MERGE.

use super::{Printer, QUERY_INDENT};
use crate::ast::*;

impl Printer {
    pub(super) fn data_statement(&mut self, statement: &DataStatement) {
        let outer = self.indent;
        match statement {
            DataStatement::Query(query) => self.query(query),
            DataStatement::Insert(insert) => self.insert(insert),
            DataStatement::Update(update) => {
                self.head(&update.with, " UPDATE ", &update.table);
                self.assignments(&update.assignments);
                self.sources("FROM ", &update.from);
                self.optional_clause(2, "WHERE ", &update.filter);
                self.returning(&update.returning);
            }
            DataStatement::Delete(delete) => {
                self.head(&delete.with, " DELETE FROM ", &delete.table);
                self.sources("USING ", &delete.using);
                self.optional_clause(2, "WHERE ", &delete.filter);
                self.returning(&delete.returning);
            }
            DataStatement::Merge(merge) => self.merge(merge),
        }
        self.indent = outer;
    }

    /// What every write starts with. It leaves the printer indented.
    fn head(&mut self, with: &Option<With>, keywords: &str, table: &TargetTable) {
        self.with(with);
        self.indent += QUERY_INDENT;
        self.put(keywords);
        self.name(&table.name);
        self.put_if(table.alias.is_some(), " AS ");
        table.alias.iter().for_each(|alias| self.identifier(alias));
    }

    fn insert(&mut self, insert: &Insert) {
        self.head(&insert.with, " INSERT INTO ", &insert.table);
        self.inserted_columns(&insert.columns, insert.overriding);
        self.clause(1, "");
        match &insert.source {
            Some(query) => self.query(query),
            None => self.put(" DEFAULT VALUES"),
        }
        insert
            .on_conflict
            .iter()
            .for_each(|clause| self.on_conflict(clause));
        self.returning(&insert.returning);
    }

    fn inserted_columns(&mut self, columns: &[TargetColumn], overriding: Option<Overriding>) {
        if !columns.is_empty() {
            self.enclosed(" (", columns, Self::target_column);
        }
        self.put_if(
            overriding == Some(Overriding::System),
            " OVERRIDING SYSTEM VALUE",
        );
        self.put_if(
            overriding == Some(Overriding::User),
            " OVERRIDING USER VALUE",
        );
    }

    fn on_conflict(&mut self, clause: &OnConflict) {
        self.put(" ON CONFLICT");
        match &clause.target {
            Some(ConflictTarget::Index { keys, filter }) => {
                self.enclosed("(", keys, |printer, key| {
                    let is_name = matches!(key, Expr::Column(parts, _) if parts.len() == 1);
                    printer.bracketed_if(!is_name, |printer| printer.expression(key));
                });
                self.optional_clause(2, "WHERE ", filter);
            }
            Some(ConflictTarget::Constraint(name)) => {
                self.put(" ON CONSTRAINT ");
                self.identifier(name);
            }
            None => {}
        }
        match &clause.action {
            ConflictAction::Nothing => self.put(" DO NOTHING"),
            ConflictAction::Update {
                assignments,
                filter,
            } => {
                self.put(" DO UPDATE");
                self.assignments(assignments);
                self.optional_clause(2, "WHERE ", filter);
            }
        }
    }

    fn merge(&mut self, merge: &Merge) {
        self.head(&merge.with, " MERGE INTO ", &merge.table);
        self.sources("USING ", std::slice::from_ref(&merge.source));
        self.clause(3, "ON ");
        self.expression(&merge.condition);
        for clause in &merge.clauses {
            self.clause(
                3,
                if clause.matched {
                    "WHEN MATCHED"
                } else {
                    "WHEN NOT MATCHED"
                },
            );
            self.optional_clause(4, "AND ", &clause.condition);
            self.clause(4, "THEN ");
            match &clause.action {
                MergeAction::Nothing => self.put("DO NOTHING"),
                MergeAction::Delete => self.put("DELETE"),
                MergeAction::Update(assignments) => {
                    self.put("UPDATE");
                    self.assignments(assignments);
                }
                MergeAction::Insert {
                    columns,
                    overriding,
                    values,
                } => {
                    self.put("INSERT");
                    self.inserted_columns(columns, *overriding);
                    if values.is_empty() {
                        self.put(" DEFAULT VALUES")
                    } else {
                        self.expressions(" VALUES (", values)
                    }
                }
            }
        }
    }

    fn assignments(&mut self, assignments: &[Assignment]) {
        self.put(" SET ");
        self.separated(assignments, ", ", |printer, assignment| match assignment {
            Assignment::Column(column, value) => {
                printer.target_column(column);
                printer.put(" = ");
                printer.expression(value);
            }
            Assignment::Subquery(columns, query) => {
                printer.enclosed("(", columns, Self::target_column);
                printer.put(" = ");
                printer.subquery(query);
            }
        });
    }

    fn target_column(&mut self, column: &TargetColumn) {
        self.identifier(&column.name);
        for field in &column.fields {
            self.put(".");
            self.identifier(field);
        }
        self.subscripts(&column.subscripts);
    }

    fn returning(&mut self, targets: &[Target]) {
        if !targets.is_empty() {
            self.clause(2, "RETURNING");
            self.targets(targets);
        }
    }
}
