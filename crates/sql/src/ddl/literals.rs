//! Strings in SQL that is kept in the schema.
//!
//! What `'01/02/2020 09:00'` or `'today'` means depends on the session that reads it, and PostgreSQL reads it once, at
//! the DDL. We keep SQL, so such strings are rewritten in a form that every session reads alike. An enum's label or a
//! relation's name gets a cast, by which it is found if it is renamed.
//!
//! Only binding tells the type of a string, and it tells it by the string's text. Where one text is read in several
//! ways, a copy is bound for each place, with a mark in that place.

use std::collections::BTreeMap;

use siding_syntax::ast::{self, Literal};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_values::{Category, NoSession, Result, Type, Value};

use super::expression::type_name;
use crate::runner::Runner;

/// No SQL can hold this.
const MARK: &str = "\0";

/// SQL that can be kept.
pub trait Tree: Clone {
    fn accept(&mut self, visitor: &mut impl Visitor);
}

impl Tree for ast::Expr {
    fn accept(&mut self, visitor: &mut impl Visitor) {
        visitor.expression(self);
    }
}

impl Tree for ast::DataStatement {
    fn accept(&mut self, visitor: &mut impl Visitor) {
        visitor.statement(self);
    }
}

/// A string in a tree.
struct Place<'a> {
    number: usize,
    text: &'a str,
    is_cast: bool,
}

struct Strings<F>(usize, F);

impl<F: FnMut(Place) -> Option<ast::Expr>> Visitor for Strings<F> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        let is_cast = matches!(expr, ast::Expr::Cast { .. });
        let expr = if let ast::Expr::Cast { operand, .. } = expr {
            operand
        } else {
            expr
        };
        match expr {
            ast::Expr::Literal(Literal::String(text), _) => {
                self.0 += 1;
                if let Some(changed) = (self.1)(Place {
                    number: self.0,
                    text,
                    is_cast,
                }) {
                    *expr = changed;
                }
            }
            _ if is_cast => self.expression(expr),
            _ => walk_expression(self, expr),
        }
    }
}

fn replace_strings(tree: &mut impl Tree, change: impl FnMut(Place) -> Option<ast::Expr>) {
    tree.accept(&mut Strings(0, change));
}

fn string(text: impl Into<String>) -> ast::Expr {
    ast::Expr::literal(Literal::String(text.into()))
}

fn holds_times(ty: &Type) -> bool {
    let ty = ty.base();
    ty.category() == Category::DateTime
        || ty
            .element()
            .or_else(|| ty.subtype())
            .is_some_and(|part| holds_times(&part))
        || ty
            .fields()
            .is_some_and(|fields| fields.iter().any(|field| holds_times(&field.ty)))
}

fn holds_labels(ty: &Type) -> bool {
    // An anonymous record has no name to cast to.
    let fields = ty.fields().filter(|_| ty.user_name().is_some());
    ty.base().as_enum().is_some()
        || ty.element().is_some_and(|element| holds_labels(&element))
        || fields.is_some_and(|fields| fields.iter().any(|field| holds_labels(&field.ty)))
}

impl Runner {
    /// Rewrites the strings of a tree that `bind` is known to accept.
    pub(super) fn pin_literals<T: Tree, Bound>(
        &self,
        tree: &mut T,
        bind: impl Fn(&T) -> Result<Bound>,
    ) {
        let (original, mut places) = (tree.clone(), BTreeMap::<String, usize>::new());
        replace_strings(tree, |place| {
            *places.entry(place.text.to_owned()).or_default() += 1;
            None
        });
        if places.is_empty() {
            return;
        }
        let readings = self.readings(|| bind(&original));
        replace_strings(tree, |place| {
            let types = readings.get(place.text)?;
            if types.len() >= places[place.text] && types.iter().all(|ty| *ty == types[0]) {
                return self.pinned_literal(&place, &types[0]);
            }
            types
                .iter()
                .find_map(|ty| self.pinned_literal(&place, ty))?;
            let mut marked = original.clone();
            replace_strings(&mut marked, |other| {
                (other.number == place.number).then(|| string(MARK))
            });
            self.pinned_literal(&place, self.readings(|| bind(&marked)).get(MARK)?.first()?)
        });
    }

    /// The types that each string is read as, as far as binding gets.
    fn readings<Bound>(&self, bind: impl FnOnce() -> Result<Bound>) -> BTreeMap<String, Vec<Type>> {
        self.literals.replace(Some(Vec::new()));
        drop(bind());
        let mut readings = BTreeMap::<_, Vec<_>>::new();
        self.literals
            .take()
            .into_iter()
            .flatten()
            .for_each(|(text, ty)| readings.entry(text).or_default().push(ty));
        readings
    }

    /// What to keep in the place of a string, unless it will do as it is.
    fn pinned_literal(&self, place: &Place, ty: &Type) -> Option<ast::Expr> {
        let text = self.pinned_text(place, ty);
        if (holds_labels(ty) || ty.is(&Type::REGCLASS)) && !place.is_cast {
            let text = text.as_deref().unwrap_or(place.text);
            let mut target = type_name(ty);
            target.name.schema.take_if(|_| ty.is(&Type::REGCLASS));
            return Some(string(text).cast(target));
        }
        text.map(string)
    }

    /// The string as every session reads it, if it is not written so.
    fn pinned_text(&self, place: &Place, ty: &Type) -> Option<String> {
        // IntervalStyle decides how far a leading minus reaches.
        let is_signed = *ty == Type::INTERVAL && place.text.trim_start().starts_with('-');
        let ty = Some(ty.without_typmod()).filter(|ty| is_signed || holds_times(ty))?;
        let text = Value::from_text(place.text, &ty, self)
            .ok()?
            .to_text(&ty, &NoSession);
        (text != place.text).then_some(text)
    }
}
