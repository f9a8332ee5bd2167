//! Writing a statement's names so that no other column can take them over.
//!
//! A rename that another depot makes during a fork cannot be refused. So before a statement is stored, the names that such a rename
//! could hand to another column are written out. It then either follows the rename or fails, and is listed.

use siding_query::{Calls, FullName, Meaning, Parameters, Prepared, record_offset};
use siding_syntax::ast::{Alias, DataStatement, Expr, FromItem};
use siding_syntax::visit::{Visitor, walk_expression, walk_source};
use siding_tables::{Catalog, Oid};

use crate::runner::Runner;

/// Replaces each name that has a [`FullName`] by what `rewrite` makes of its parts, if anything.
pub fn write_in_full(
    statement: &mut DataStatement,
    meaning: &Meaning,
    rewrite: impl Fn(&[String], &FullName) -> Option<Expr>,
) {
    struct Names<'a, F>(&'a Meaning, F);

    impl<F: Fn(&[String], &FullName) -> Option<Expr>> Visitor for Names<'_, F> {
        fn expression(&mut self, expr: &mut Expr) {
            let Expr::Column(path, position) = expr else {
                return walk_expression(self, expr);
            };
            let full = self.0.full_name(*position);
            let place = *position;
            if let Some(mut new) = full.and_then(|it| (self.1)(path, it)) {
                // Others find what they know of a name by its place.
                if let Expr::Column(_, position) = &mut new {
                    *position = place;
                }
                *expr = new;
            }
        }
    }

    Names(meaning, rewrite).statement(statement);
}

/// Lists the columns of each function in FROM that gives a table's rows. Aliases go by position, and so outlast a rename.
struct RowFunctions<'a> {
    catalog: &'a Catalog,
    tables: &'a [(u32, Oid)],
}

impl Visitor for RowFunctions<'_> {
    fn source(&mut self, source: &mut FromItem) {
        walk_source(self, source);
        if let FromItem::Functions {
            functions, alias, ..
        } = source
            && let [only] = &functions[..]
            && let Some(offset) = record_offset(&only.call)
            && let Some((_, table)) = self.tables.iter().find(|it| it.0 == offset)
            && let Some(table) = self.catalog.table(*table)
        {
            let alias = alias.get_or_insert_with(|| Alias {
                name: siding_query::column_name(&only.call),
                columns: Vec::new(),
            });
            let unnamed = table.columns.iter().skip(alias.columns.len());
            alias.columns.extend(unnamed.map(|it| it.name.clone()));
        }
    }
}

impl Runner {
    /// A statement that binds with `parameters`, and makes these `calls`, as it is to be kept.
    pub(super) fn pinned_statement(
        &self,
        statement: &DataStatement,
        calls: &Calls,
        parameters: &Parameters,
    ) -> DataStatement {
        let mut statement = statement.clone();
        self.label_sources(&mut statement, parameters);
        let full = self.with_full_names(&statement, parameters);
        let statement = full.as_ref().unwrap_or(&statement);
        self.pinned_using(statement, calls, |it| Prepared::new(self, it, parameters))
    }

    /// `None` if that would mean something else, as where two sources have one name.
    fn with_full_names(
        &self,
        written: &DataStatement,
        parameters: &Parameters,
    ) -> Option<DataStatement> {
        let meaning = Meaning::of(self, written, parameters).ok()?;
        let plan = Prepared::new(self, written, parameters).ok()?;
        let mut statement = written.clone();
        let mut functions = RowFunctions {
            catalog: &self.catalog(),
            tables: plan.row_functions(),
        };
        // The fields of a whole row must go by the table's names, as they are now.
        if !meaning.has_whole_rows() {
            functions.statement(&mut statement);
        }
        write_in_full(&mut statement, &meaning, |path, full| match full {
            FullName::Column {
                source,
                hides: true,
            } => {
                let path = vec![source.to_string(), path[0].clone()];
                Some(Expr::Column(path, Default::default()))
            }
            _ => None,
        });
        let is_same =
            || Meaning::of(self, &statement, parameters).is_ok_and(|it| meaning.is_kept_by(&it));
        (statement != *written && is_same()).then_some(statement)
    }
}
