//! A short cut for a transaction that adds to the schema.
//!
//! One `CREATE TABLE` stores dozens of definitions, and resolving the whole catalog after each makes a migration quadratic.
//! Nothing can refer to an object that is new, so it changes only its own table. This serves a transaction's own view and no
//! more: what is committed is always resolved by `resolve`, so nodes cannot come to differ by it.

use super::resolve::new_version;
use super::stored::Cells;
use super::*;

impl Catalog {
    /// This catalog with a new object, unless that may change others.
    pub(crate) fn with_addition(&self, oid: Oid, cells: &Cells) -> Option<Self> {
        let is_settled = |oid: &Oid| {
            self.table(*oid)
                .is_some_and(|table| table.materialized.is_some())
        };
        if self.objects.get(oid).is_some() || !self.adjusted.iter().all(is_settled) {
            return None;
        }
        let definition = stored::decode(oid, cells)?;
        let heading = definition.heading();
        let schema = if heading.is_part() {
            self.table(heading.parent)?.schema
        } else {
            heading.parent
        };
        let is_free = self.relation_named(schema, heading.name).is_none();
        let mut next = Self {
            version: new_version(),
            ..self.clone()
        };
        next.objects.write(oid, cells);
        match &definition {
            Definition::Column(_) | Definition::Constraint(_) => {
                next.resolve_again(heading.parent)?
            }
            Definition::Index(_) if is_free => next.resolve_again(heading.parent)?,
            Definition::Table(table)
                if is_free && table.materialized.is_none() && self.schema(schema).is_some() =>
            {
                next.relation_names
                    .entry(schema)
                    .or_default()
                    .insert(table.name.clone(), oid);
                next.resolve_again(oid)?;
            }
            Definition::Comment(comment)
                if comment.text.is_some() && self.definition(comment.object).is_some() =>
            {
                next.comments
                    .insert((comment.object, comment.part), Arc::new(comment.clone()));
            }
            _ => return None,
        }
        Some(next)
    }

    fn resolve_again(&mut self, oid: Oid) -> Option<()> {
        let Definition::Table(stored) = self
            .objects
            .live(oid)
            .filter(|_| !self.adjusted.contains(&oid))?
        else {
            return None;
        };
        let table = Arc::new(self.resolve_table(stored));
        if let Some(Relation::Table(earlier)) = self.relations.insert(oid, Relation::Table(table)) {
            let names = self.relation_names.get_mut(&earlier.schema)?;
            earlier
                .indexes
                .iter()
                .for_each(|index| _ = names.remove(&index.name));
            for (_, key) in earlier.foreign_keys() {
                self.references
                    .get_mut(&key.parent)?
                    .retain(|reference| reference.table != oid);
            }
        }
        let triggers = self.resolve_triggers(oid);
        self.triggers
            .extend((!triggers.is_empty()).then_some((oid, triggers)));
        self.respell_relations(&[oid]);
        self.add_parts(Arc::clone(self.table(oid)?));
        Some(())
    }
}
