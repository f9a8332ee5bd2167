//! Writing a statement so that no schema is needed to tell its sources apart.
//!
//! To follow a rename or to hide a later column, a table gets an alias or is read through a subquery. Neither has a schema, so
//! `auth.users.id` would then mean nothing, and `auth.users` would clash with `public.users`.

use std::collections::{BTreeMap, BTreeSet};

use siding_query::{Meaning, Parameters};
use siding_syntax::ast::{Alias, DataStatement, Expr, FromItem};
use siding_syntax::visit::{Visitor, walk_expression, walk_source};
use siding_tables::catalog::has_whole_name;

use crate::runner::Runner;

/// With its number, a label must still fit in a name.
const STEM_BYTES_MAX: usize = 56;

/// A schema, and a name in it.
type Qualified = (String, String);

/// The qualifiers of `schema.table.column` or `schema.table.*`, with the rest of the name after them.
fn path_with_schema(expr: &mut Expr) -> Option<&mut Vec<String>> {
    match expr {
        Expr::Column(path, _) if path.len() == 3 => Some(path),
        Expr::Star(path, _) if path.len() == 2 => Some(path),
        _ => None,
    }
}

#[derive(Default)]
struct Survey {
    /// The tables in FROM that have a schema and no alias.
    sources: BTreeSet<Qualified>,
    /// Those that a column names with their schema.
    named: BTreeSet<Qualified>,
}

impl Visitor for Survey {
    fn source(&mut self, source: &mut FromItem) {
        if let FromItem::Table { name, alias: None } = source
            && let Some(schema) = &name.schema
        {
            self.sources.insert((schema.clone(), name.name.clone()));
        }
        walk_source(self, source);
    }

    fn expression(&mut self, expr: &mut Expr) {
        if let Some(path) = path_with_schema(expr) {
            self.named.insert((path[0].clone(), path[1].clone()));
        }
        walk_expression(self, expr);
    }
}

/// Gives these tables these labels.
struct Relabel(BTreeMap<Qualified, String>);

impl Visitor for Relabel {
    fn source(&mut self, source: &mut FromItem) {
        if let FromItem::Table { name, alias } = source
            && let (Some(schema), None) = (&name.schema, &alias)
            && let Some(label) = self.0.get(&(schema.clone(), name.name.clone()))
            && *label != name.name
        {
            *alias = Some(Alias {
                name: label.clone(),
                columns: Vec::new(),
            });
        }
        walk_source(self, source);
    }

    fn expression(&mut self, expr: &mut Expr) {
        if let Some(path) = path_with_schema(expr)
            && let Some(label) = self.0.get(&(path[0].clone(), path[1].clone()))
        {
            path.splice(..2, [label.clone()]);
        }
        walk_expression(self, expr);
    }
}

impl Runner {
    /// Does so as far as the statement then means the same. As in PostgreSQL, a table whose name is taken is called `users_1`.
    pub(crate) fn label_sources(&self, statement: &mut DataStatement, parameters: &Parameters) {
        let mut survey = Survey::default();
        survey.statement(statement);
        let has_namesake = |table: &Qualified| {
            let mut others = survey.sources.iter().filter(|it| *it != table);
            others.any(|it| it.1 == table.1)
        };
        let mut tables = survey.named.clone();
        tables.extend(survey.sources.iter().filter(|it| has_namesake(it)).cloned());
        if tables.is_empty() {
            return;
        }
        let Ok(meaning) = Meaning::of(self, statement, parameters) else {
            return;
        };
        for table in tables {
            let sql = statement.to_string();
            let stem = &table.1[..table.1.floor_char_boundary(STEM_BYTES_MAX)];
            let mut numbered = (1..).map(|number| format!("{stem}_{number}"));
            let fresh = numbered.find(|it| !has_whole_name(&sql, it));
            let own = Some(table.1.clone()).filter(|_| !has_namesake(&table));
            for label in own.into_iter().chain(fresh) {
                let mut trial = statement.clone();
                Relabel([(table.clone(), label)].into()).statement(&mut trial);
                if Meaning::of(self, &trial, parameters).is_ok_and(|it| meaning.is_kept_by(&it)) {
                    *statement = trial;
                    break;
                }
            }
        }
    }
}
