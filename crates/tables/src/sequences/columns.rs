//! Which columns a sequence's values end up in, and so how large they may be.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use siding_values::Type;

use crate::schema::catalog::{Catalog, Column, Oid, Table};

/// The columns that each sequence is known to fill, each given by its table and its position.
pub(crate) struct Columns<'a> {
    catalog: &'a Catalog,
    filled: HashMap<Oid, Vec<(&'a Arc<Table>, usize)>>,
}

impl<'a> Columns<'a> {
    pub fn of(catalog: &'a Catalog) -> Self {
        let mut owned = HashMap::<Oid, Vec<Oid>>::default();
        let mut named = HashMap::<&str, Vec<Oid>>::default();
        for sequence in catalog.sequences() {
            named.entry(&sequence.name).or_default().push(sequence.oid);
            if let Some(owner) = sequence.owner {
                owned.entry(owner).or_default().push(sequence.oid);
            }
        }
        let mut filled = HashMap::<_, Vec<_>>::default();
        for table in catalog.tables().filter(|table| !table.is_temporary()) {
            for (position, column) in table.columns.iter().enumerate() {
                let mut sequences = owned.remove(&column.oid).unwrap_or_default();
                sequences.extend(sequences_in(
                    column.default.as_deref().unwrap_or_default(),
                    &named,
                ));
                sequences.dedup();
                for sequence in sequences {
                    let columns = filled.entry(sequence).or_default();
                    columns.push((table, position));
                }
            }
        }
        Self { catalog, filled }
    }

    /// The integer columns that own the sequence or have it in their defaults.
    pub fn filled_by(&self, sequence: Oid) -> Vec<(&'a Arc<Table>, usize)> {
        let mut columns = self.filled.get(&sequence).cloned().unwrap_or_default();
        columns.retain(|(table, position)| table.columns[*position].data_type.base().is_integer());
        columns
    }

    /// Whether the values are known to end up unchanged in integer columns alone, where a restored database finds them.
    pub fn show_values_of(&self, sequence: Oid) -> bool {
        let all = self.filled.get(&sequence);
        let takes_it_as_it_is = |column: &Column| {
            let is_bare_call =
                |sql: &str| sql.starts_with("nextval(") && sql.find(')') == Some(sql.len() - 1);
            column.data_type.base().is_integer()
                && column.default.as_deref().is_none_or(is_bare_call)
        };
        all.is_some_and(|all| {
            all.iter()
                .all(|(table, at)| takes_it_as_it_is(&table.columns[*at]))
        })
    }

    /// The other integer columns that begin a unique index, and that code or a client may fill from the sequence.
    ///
    /// If the sequence has a column of its own, those that have another sequence are left out.
    pub fn maybe_filled_by(&self, sequence: Oid) -> Vec<(&'a Arc<Table>, usize)> {
        let has_column = self.filled.contains_key(&sequence);
        let taken = self.filled.values().flatten().filter(|_| has_column);
        let mut seen = HashSet::from_iter(taken.map(|(table, position)| (table.oid, *position)));
        let mut columns = Vec::new();
        for table in self.catalog.tables().filter(|table| !table.is_temporary()) {
            for index in table.indexes.iter().filter(|index| index.unique) {
                if let Some(position) = index.keys.first().and_then(|part| part.position())
                    && table.columns[position].data_type.base().is_integer()
                    && seen.insert((table.oid, position))
                {
                    columns.push((table, position));
                }
            }
        }
        columns
    }

    /// The largest value that fits wherever the sequence's values are stored or referred to.
    ///
    /// A trigger or a statement can put them anywhere, so they stay within an `integer` unless a
    /// `bigint` column owns the sequence.
    pub fn largest_value(&self, sequence: Oid) -> i64 {
        let owner = self.catalog.sequence(sequence).and_then(|it| it.owner);
        let mut waiting = self.filled_by(sequence);
        let is_owner =
            |(table, position): &(&Arc<Table>, usize)| owner == Some(table.columns[*position].oid);
        let mut largest = match waiting.iter().any(is_owner) {
            true => i64::MAX,
            false => i32::MAX.into(),
        };
        let mut seen = HashSet::default();
        while let Some((table, position)) = waiting.pop() {
            let column = &table.columns[position];
            if seen.insert(column.oid) {
                largest = largest.min(largest_in(column));
                waiting.extend(self.referring_to(table, position));
            }
        }
        largest
    }

    fn referring_to(&self, parent: &Table, position: usize) -> Vec<(&'a Arc<Table>, usize)> {
        let mut columns = Vec::new();
        for constraint in self.catalog.references_to(parent.oid) {
            let child = self.catalog.table(constraint.table);
            let Some((child, key)) = child.zip(constraint.foreign_key()) else {
                continue;
            };
            for (in_child, in_parent) in key.columns.iter().zip(&key.parent_columns) {
                if *in_parent == position && !child.is_temporary() {
                    columns.push((child, *in_child));
                }
            }
        }
        columns
    }
}

/// A default is stored as text. It has the OID of the sequence in quotes, or if it was written
/// `nextval('s'::text)`, the name.
fn sequences_in(sql: &str, named: &HashMap<&str, Vec<Oid>>) -> Vec<Oid> {
    let mut sequences = Vec::new();
    if !sql.contains("nextval") {
        return sequences;
    }
    for literal in sql.split('\'').skip(1).step_by(2) {
        let name = literal.rsplit('.').next().unwrap_or(literal);
        match literal.parse() {
            Ok(oid) => sequences.push(oid),
            Err(_) => sequences.extend(named.get(name.trim_matches('"')).into_iter().flatten()),
        }
    }
    sequences
}

fn largest_in(column: &Column) -> i64 {
    match column.data_type.base() {
        data_type if data_type.is(&Type::INT2) => i16::MAX.into(),
        data_type if data_type.is(&Type::INT4) => i32::MAX.into(),
        _ => i64::MAX,
    }
}
