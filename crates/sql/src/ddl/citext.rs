//! Comparisons of `citext` in SQL that is kept in the schema.
//!
//! There an operator with no schema is always that of `citext`, whatever the reader's search path. So if its author's path hides
//! the extension, the casts to `text` that the binder would make are written out.

use std::collections::BTreeSet;

use siding_syntax::ast::{Expr, TypeName};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_values::{Author, Result};

use super::literals::Tree;
use crate::runner::Runner;
use crate::settings::Values;

/// What kind of SQL a session is binding, as far as the binder cannot tell.
#[derive(Default)]
pub enum CitextMode {
    #[default]
    ByPath,
    /// A trigger's condition, which has been stored.
    Stored,
    /// SQL that is about to be stored. These are the addresses of its operands that need a cast.
    Collecting(BTreeSet<usize>),
}

fn address(expr: &Expr) -> usize {
    std::ptr::from_ref(expr).addr()
}

struct Casts(BTreeSet<usize>);

impl Visitor for Casts {
    fn expression(&mut self, expr: &mut Expr) {
        walk_expression(self, expr);
        if self.0.contains(&address(expr)) {
            *expr = expr.clone().cast(TypeName::built_in("text"));
        }
    }
}

impl Runner {
    /// A dump cannot give every comparison a schema, so while one is restored nothing is hidden.
    pub(crate) fn is_citext_off_path(&self) -> bool {
        let catalog = self.catalog();
        let citext = catalog.extensions().find(|it| it.name == "citext");
        citext.is_some_and(|it| {
            !self.search_path().contains(&it.schema) && !self.values().is_restoring()
        })
    }

    /// The name of the extension's schema.
    pub(crate) fn schema_of_citext(&self) -> Option<String> {
        let catalog = self.catalog();
        let citext = catalog.extensions().find(|it| it.name == "citext")?;
        let schema = catalog.schemas().find(|it| it.oid == citext.schema)?;
        Some(schema.name.clone())
    }

    /// The same, unless that is on the search path of `author`, or on the one with which the database's sessions start.
    pub(crate) fn citext_unknown_to(&self, author: Option<&Author>) -> Option<String> {
        let schema = self.schema_of_citext()?;
        let oid = self.catalog().schema_named(&schema)?.oid;
        if author.is_some_and(|it| it.path.contains(&oid)) {
            return None;
        }
        let mut values = Values::new(("", 0), false);
        values.use_database_path(&self.catalog());
        (!values.search_path.contains(&schema)).then_some(schema)
    }

    /// [`siding_query::Host::hides_citext`].
    pub(crate) fn path_hides_citext(&self, is_stored: bool) -> bool {
        match *self.citext_mode.borrow() {
            CitextMode::ByPath => !is_stored && self.is_citext_off_path(),
            CitextMode::Stored => false,
            CitextMode::Collecting(_) => true,
        }
    }

    pub(crate) fn collect_citext_operand(&self, operand: &Expr) {
        if let CitextMode::Collecting(operands) = &mut *self.citext_mode.borrow_mut() {
            operands.insert(address(operand));
        }
    }

    pub(crate) fn in_citext_mode<T>(
        &self,
        mode: CitextMode,
        run: impl FnOnce() -> T,
    ) -> (T, CitextMode) {
        let outer = self.citext_mode.replace(mode);
        let outcome = run();
        (outcome, self.citext_mode.replace(outer))
    }

    pub(crate) fn pin_citext<T: Tree, Bound>(
        &self,
        tree: &mut T,
        bind: impl Fn(&T) -> Result<Bound>,
    ) {
        if !self.is_citext_off_path() {
            return;
        }
        let (_, mode) = self.in_citext_mode(CitextMode::Collecting(BTreeSet::new()), || bind(tree));
        if let CitextMode::Collecting(operands) = mode {
            tree.accept(&mut Casts(operands));
        }
    }
}
