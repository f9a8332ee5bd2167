//! Walking a syntax tree with a closure.

use siding_syntax::ast::{self, FromItem};
use siding_syntax::parse_expression;
use siding_syntax::visit::{Visitor, walk_expression, walk_query, walk_source};

/// Calls a closure for each node of a tree, parents first.
pub struct Each<F>(pub F);

pub enum Node<'a> {
    Expression(&'a mut ast::Expr),
    Query(&'a mut ast::Query),
    Type(&'a mut ast::TypeName),
    /// These come after their children, so that a replacement is not visited.
    Source(&'a mut FromItem),
}

impl<F: FnMut(Node)> Visitor for Each<F> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        (self.0)(Node::Expression(expr));
        walk_expression(self, expr);
    }

    fn query(&mut self, query: &mut ast::Query) {
        (self.0)(Node::Query(query));
        walk_query(self, query);
    }

    fn source(&mut self, source: &mut FromItem) {
        walk_source(self, source);
        (self.0)(Node::Source(source));
    }

    fn type_name(&mut self, name: &mut ast::TypeName) {
        (self.0)(Node::Type(name));
    }
}

/// The last part of a reference to a column, qualified or not.
pub fn column_of<'a>(node: Node<'a>) -> Option<&'a mut String> {
    match node {
        Node::Expression(ast::Expr::Column(path, _)) => path.last_mut(),
        _ => None,
    }
}

/// Whether an expression over one table uses a column.
pub fn mentions_column(sql: &str, name: &str) -> bool {
    let mut found = false;
    let mut search =
        Each(|node: Node| found |= column_of(node).is_some_and(|column| column == name));
    parse_expression(sql)
        .iter_mut()
        .for_each(|expr| search.expression(expr));
    found
}
