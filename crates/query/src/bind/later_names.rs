//! Keeping the names that a later release has added from changing what stored SQL means.

use std::mem::take;
use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::catalog::{View, is_later_type};
use siding_values::{Field, Function, Result, Type};

use super::Binder;
use crate::{Host, Parameters, VirtualRelation};

/// The columns that relations of the schema `siding` have gained at their ends, newest first.
/// The case `views_of_all_built_in_relations_outlast_the_upgrade` fails if one is missing.
const LATER_COLUMNS: [(&str, &str); 4] = [
    ("nodes", "delivered_through"),
    ("nodes", "version"),
    ("nodes", "shares_name"),
    ("peers", "transport"),
];
/// How many of those came with 0.4.0 or later.
const COLUMNS_SINCE_LINKS: usize = LATER_COLUMNS.len() - 2;

impl Binder<'_> {
    /// Stored SQL names a user's type with its schema, so a bare name there means the built-in one.
    pub(super) fn type_meant_by(&self, written: &ast::TypeName) -> Result<Type> {
        let is_stored = self.used_when_stored().is_some()
            || (self.is_in_stored_expression && !self.is_new_expression);
        if is_stored && written.name.schema.is_none() && is_later_type(&written.name.name) {
            let mut built_in = written.clone();
            built_in.name.schema = Some("pg_catalog".into());
            return self.host.data_type(&built_in);
        }
        self.need_schema_of(&written.name)?;
        self.host.data_type(written)
    }

    /// Up to 0.2.0 a stored call lacked its function's schema. It must not come to mean another function, or none, under
    /// a search path without that schema, such as a dump's.
    ///
    /// A view has recorded its functions. A default has not, so it is given those of `public`, or else any if no other has the name.
    pub(super) fn add_functions_stored_bare(
        &self,
        name: &ast::Name,
        candidates: &mut Vec<Arc<Function>>,
    ) -> Result<()> {
        let used = self.used_when_stored();
        let is_stored = used.is_some() || (self.is_in_stored_expression && !self.is_new_expression);
        if !is_stored || name.schema.is_some() {
            return Ok(());
        }
        let is_unknown = candidates.is_empty();
        for stored in self.catalog.functions_stored_bare(&name.name) {
            let schema = self.catalog.schema_name(stored.schema);
            let is_meant = used.map_or(is_unknown || schema == "public", |it| {
                it.contains(&stored.oid)
            });
            if is_meant && candidates.iter().all(|it| it.oid != stored.oid) {
                let namesakes = self
                    .host
                    .functions(&ast::Name::qualified(schema, &name.name))?;
                candidates.extend(namesakes.into_iter().filter(|it| it.oid == stored.oid));
            }
        }
        Ok(())
    }

    /// The columns of `relation`, without those that are newer than the view which is being bound.
    pub(super) fn known_columns<'r>(&mut self, relation: &'r VirtualRelation) -> &'r [Field] {
        let is_among = |later: &[(&str, &str)], field: &Field| {
            relation.schema == "siding" && later.contains(&(&relation.name, &field.name))
        };
        let has_grown = relation
            .columns
            .last()
            .is_some_and(|it| is_among(&LATER_COLUMNS, it));
        let Some(view) = self.views.last().filter(|_| has_grown).cloned() else {
            return &relation.columns;
        };
        let unknown = &LATER_COLUMNS[..self.count_unknown_columns(&view)];
        let known = relation
            .columns
            .iter()
            .take_while(|it| !is_among(unknown, it));
        &relation.columns[..known.count()]
    }

    /// How many of [`LATER_COLUMNS`] a view must not see. It does not record its release, but it does record the columns of
    /// tables that it has used. So that is the fewest with which it binds, and with which none of them takes such a column's place.
    fn count_unknown_columns(&mut self, view: &Arc<View>) -> usize {
        if let Some(count) = self.unknown_columns.get(&view.oid) {
            return *count;
        }
        let (mut best, mut fewest_missed) = (0, usize::MAX);
        // If the store cannot be read, neither can the relation.
        let predates_links = self
            .host
            .transaction()
            .predates_links(view.oid)
            .unwrap_or(false);
        let fewest = if predates_links {
            COLUMNS_SINCE_LINKS
        } else {
            0
        };
        for count in fewest..=LATER_COLUMNS.len() {
            let mut trial = Binder::new(self.host, self.parameters);
            trial.depth_of_dependencies = 1;
            trial.unknown_columns = take(&mut self.unknown_columns);
            trial.unknown_columns.insert(view.oid, count);
            let binds = trial.view(view).is_ok();
            self.unknown_columns = trial.unknown_columns;
            let used = view.query.depends_on.iter();
            let missed = used
                .filter(|it| !trial.uses.dependencies.contains(it))
                .count();
            if binds && missed < fewest_missed {
                (best, fewest_missed) = (count, missed);
            }
            if fewest_missed == 0 {
                break;
            }
        }
        self.unknown_columns.insert(view.oid, best);
        best
    }
}

/// The columns that `relation` had when `view` was stored.
pub fn columns_known_to<'r>(
    host: &dyn Host,
    view: View,
    relation: &'r VirtualRelation,
) -> &'r [Field] {
    let parameters = Parameters::default();
    let mut binder = Binder::new(host, &parameters);
    binder.views.push(Arc::new(view));
    binder.known_columns(relation)
}
