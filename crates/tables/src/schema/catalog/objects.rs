//! The definitions as they are stored, dropped ones included, before their contradictions are resolved.
//!
//! The maps are persistent, so a change costs little however long the schema's history is.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use siding_values::Settings;

use super::identity::stable_hash;
use super::stored::{self, Cells};
use super::unreadable::is_readable;
use super::{Definition, Oid, PUBLIC_SCHEMA, Schema, TableDefinition};

/// The same on any two nodes that have the same definitions, whoever wrote them and whenever.
pub(crate) type Digest = u128;

/// Every object that there has ever been. Columns are given by OID.
#[derive(Clone, Debug)]
pub(crate) struct Objects {
    all: OrdMap<Oid, Arc<Object>>,
    /// Those that are neither dropped nor part of a table.
    roots: OrdSet<Oid>,
    /// With dropped ones.
    tables: OrdSet<Oid>,
    /// The parts of each table or view.
    parts: OrdMap<Oid, OrdSet<Oid>>,
    /// For each table, the sorted columns that each foreign key to it has ever pointed to.
    referenced: OrdMap<Oid, OrdSet<Vec<Oid>>>,
    /// Those that are not dropped, and cannot be decoded in full.
    unreadable: OrdSet<Oid>,
    pub digest: Digest,
}

#[derive(Debug)]
pub(crate) struct Object {
    pub cells: Cells,
    pub definition: Option<Definition>,
    digest: Digest,
}

impl Object {
    pub fn is_dropped(&self) -> bool {
        self.cells.contains_key(&stored::DROPPED)
    }

    /// Orders the parts of a table as they were created, and likewise the foreign keys to one table.
    pub fn rank(&self) -> u32 {
        stored::field(&self.cells, stored::RANK).unwrap_or(0)
    }

    /// By its creator's clock, in microseconds. Until it is committed, that is later than any write.
    pub fn created_at(&self) -> u64 {
        stored::field(&self.cells, stored::CREATED_AT).unwrap_or(u64::MAX)
    }

    /// For a CHECK or a domain: the time zone and such of the session that wrote it, if they were unusual.
    pub fn settings(&self) -> Option<Settings> {
        stored::field(&self.cells, stored::SETTINGS)
    }

    /// For a CHECK, a domain or a column, if [`stored::AUTHOR`] was recorded. Releases before 0.8.0 did not.
    pub fn author(&self) -> Option<siding_values::Author> {
        stored::field(&self.cells, stored::AUTHOR)
    }

    pub fn live(&self) -> Option<&Definition> {
        self.definition.as_ref().filter(|_| !self.is_dropped())
    }
}

impl Default for Objects {
    /// `public` has no document until someone changes it.
    fn default() -> Self {
        let definition = Some(Definition::Schema(Schema {
            oid: PUBLIC_SCHEMA,
            name: "public".into(),
        }));
        let public = Arc::new(Object {
            cells: Cells::new(),
            definition,
            digest: 0,
        });
        Self {
            all: OrdMap::unit(PUBLIC_SCHEMA, public),
            roots: OrdSet::unit(PUBLIC_SCHEMA),
            tables: OrdSet::new(),
            parts: OrdMap::new(),
            referenced: OrdMap::new(),
            unreadable: OrdSet::new(),
            digest: 0,
        }
    }
}

impl Objects {
    pub fn get(&self, oid: Oid) -> Option<&Object> {
        self.all.get(&oid).map(Arc::as_ref)
    }

    /// The definition, whether or not it was dropped.
    pub fn any(&self, oid: Oid) -> Option<&Definition> {
        self.get(oid)?.definition.as_ref()
    }

    pub fn live(&self, oid: Oid) -> Option<&Definition> {
        self.get(oid)?.live()
    }

    /// With dropped ones.
    pub fn all(&self) -> impl Iterator<Item = &Definition> {
        self.all
            .values()
            .filter_map(|object| object.definition.as_ref())
    }

    pub fn roots(&self) -> impl Iterator<Item = &Definition> {
        self.roots.iter().filter_map(|oid| self.live(*oid))
    }

    /// With dropped ones.
    pub fn tables(&self) -> impl Iterator<Item = &TableDefinition> {
        self.tables.iter().filter_map(|oid| match self.any(*oid)? {
            Definition::Table(table) => Some(table),
            _ => None,
        })
    }

    /// With dropped ones.
    pub fn parts(&self, table: Oid) -> impl Iterator<Item = &Object> {
        self.parts
            .get(&table)
            .into_iter()
            .flatten()
            .filter_map(|oid| self.get(*oid))
    }

    pub fn unreadable(&self) -> impl Iterator<Item = (Oid, &Object)> {
        let oids = self.unreadable.iter();
        oids.filter_map(|oid| Some((*oid, self.get(*oid)?)))
    }

    /// The columns of each key of a table that a foreign key points to, or did before it was dropped.
    pub fn keys_ever_referenced(&self, table: Oid) -> impl Iterator<Item = &Vec<Oid>> {
        self.referenced.get(&table).into_iter().flatten()
    }

    pub fn forget_drop(&mut self, oid: Oid) {
        if let Some(object) = self.all.remove(&oid) {
            let mut cells = object.cells.clone();
            cells.remove(&stored::DROPPED);
            self.digest ^= object.digest;
            self.write(oid, &cells);
        }
    }

    /// Overwrites some of an object's cells.
    pub fn write(&mut self, oid: Oid, changed: &Cells) {
        let mut cells = self
            .get(oid)
            .map(|object| object.cells.clone())
            .unwrap_or_default();
        cells.extend(changed.clone());
        // The time of a creation is not known until it is committed.
        let timeless = cells
            .iter()
            .filter(|(cell, _)| **cell != stored::CREATED_AT);
        let digest = stable_hash(&(oid, Vec::from_iter(timeless)));
        self.digest ^= digest ^ self.get(oid).map_or(0, |old| old.digest);
        let object = Object {
            digest,
            definition: stored::decode(oid, &cells),
            cells,
        };
        if object.is_dropped() || is_readable(object.definition.as_ref(), &object.cells) {
            self.unreadable.remove(&oid);
        } else {
            self.unreadable.insert(oid);
        }
        match object.definition.as_ref().map(Definition::heading) {
            Some(heading) if heading.is_part() => {
                self.parts.entry(heading.parent).or_default().insert(oid);
            }
            Some(_) if !object.is_dropped() => drop(self.roots.insert(oid)),
            _ => drop(self.roots.remove(&oid)),
        }
        if let Some(Definition::Table(_)) = &object.definition {
            self.tables.insert(oid);
        }
        if let Some(Definition::Constraint(constraint)) = &object.definition
            && let Some(key) = constraint.foreign_key()
        {
            let mut columns = Vec::from_iter(key.parent_columns.iter().map(|oid| *oid as Oid));
            columns.sort_unstable();
            self.referenced
                .entry(key.parent)
                .or_default()
                .insert(columns);
        }
        self.all.insert(oid, Arc::new(object));
    }
}
