//! Keeps the text of an earlier release's view from seeing the columns that the relations of `siding` have gained since.

use std::collections::BTreeSet;

use siding_query::{Host, Relation, columns_known_to};
use siding_syntax::ast::{Alias, DataStatement, Expr, FromItem};
use siding_syntax::visit::{self, Visitor};
use siding_tables::catalog::View;

use super::views::selection;
use crate::runner::Runner;

/// Wraps each such relation in a subquery with the columns that `view` knew.
pub(super) fn hide_later_columns(runner: &Runner, view: View, statement: &mut DataStatement) {
    let mut wrapper = Wrapper {
        runner,
        view,
        wrapped: BTreeSet::new(),
        other_labels: BTreeSet::new(),
    };
    wrapper.statement(statement);
    // If another source has that name, the shorter one might silently mean it. The longer one is refused instead.
    DropSchema(&wrapper.wrapped - &wrapper.other_labels).statement(statement);
}

struct Wrapper<'a> {
    runner: &'a Runner,
    view: View,
    /// The names of the relations that have been wrapped, and had no alias.
    wrapped: BTreeSet<String>,
    /// What all other sources are called.
    other_labels: BTreeSet<String>,
}

impl Visitor for Wrapper<'_> {
    fn source(&mut self, source: &mut FromItem) {
        if let FromItem::Table { name, alias } = source
            && name.schema.as_deref() == Some("siding")
            && let Ok(Relation::Virtual(relation)) = Host::relation(self.runner, name)
            && let known = columns_known_to(self.runner, self.view.clone(), &relation)
            && known.len() < relation.columns.len()
        {
            match alias {
                Some(alias) => self.other_labels.insert(alias.name.clone()),
                None => self.wrapped.insert(name.name.clone()),
            };
            let alias = alias.take().unwrap_or_else(|| Alias {
                name: name.name.clone(),
                columns: Vec::new(),
            });
            *source = FromItem::Subquery {
                query: Box::new(selection(
                    known.iter().map(|it| Expr::column(&it.name)),
                    source.clone(),
                )),
                lateral: false,
                alias: Some(alias),
            };
            return;
        }
        self.other_labels.extend(label_of(source));
        visit::walk_source(self, source);
    }
}

pub(super) fn label_of(source: &FromItem) -> Option<String> {
    let (alias, own) = match source {
        FromItem::Table { name, alias } => (alias, Some(name.name.clone())),
        FromItem::Functions {
            functions, alias, ..
        } => (
            alias,
            functions
                .first()
                .map(|it| siding_query::column_name(&it.call)),
        ),
        FromItem::Subquery { alias, .. } => (alias, None),
        FromItem::Join(join) => (&join.alias, None),
    };
    alias.as_ref().map(|it| it.name.clone()).or(own)
}

/// Turns `siding.nodes.name` into `nodes.name` for these relations, since a subquery has no schema.
struct DropSchema(BTreeSet<String>);

impl Visitor for DropSchema {
    fn expression(&mut self, expr: &mut Expr) {
        let (parts, kept) = match expr {
            Expr::Column(parts, _) => (parts, 2),
            Expr::Star(parts, _) => (parts, 1),
            _ => return visit::walk_expression(self, expr),
        };
        if let Some(schema) = parts.len().checked_sub(kept + 1)
            && parts[schema] == "siding"
            && self.0.contains(&parts[schema + 1])
        {
            parts.drain(..=schema);
        }
    }
}
