//! Keeps the text of an earlier release's view from seeing the columns that the relations of `siding` have gained since.

use siding_query::{Host, Relation, columns_known_to};
use siding_syntax::ast::{Alias, Expr, FromItem};
use siding_syntax::visit::{self, Visitor};
use siding_tables::catalog::View;

use super::views::selection;
use crate::runner::Runner;

pub(super) struct HideLaterColumns<'a> {
    pub runner: &'a Runner,
    pub view: View,
}

impl Visitor for HideLaterColumns<'_> {
    fn source(&mut self, source: &mut FromItem) {
        let FromItem::Table { name, alias } = source else {
            return visit::walk_source(self, source);
        };
        if name.schema.as_deref() == Some("siding")
            && let Ok(Relation::Virtual(relation)) = Host::relation(self.runner, name)
            && let known = columns_known_to(self.runner, self.view.clone(), &relation)
            && known.len() < relation.columns.len()
        {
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
        }
    }
}
