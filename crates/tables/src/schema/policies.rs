//! Which columns can have which merge policies, which merge `together`, and which keys can have their duplicates set aside.

use siding_store::{ColumnId, Document};
use siding_values::{Error, Result, Type, error};

use super::catalog::{Catalog, Column, Index, MergePolicy, Oid, Table};
use super::late_defaults::FILLED_AT;
use super::scopes;

impl Table {
    /// Whether a unique index or a foreign key reads the column, directly or through a generated one.
    pub fn is_in_key(&self, position: usize) -> bool {
        let indexes = self.indexes.iter().zip(&self.layout.indexes);
        let unique = indexes.filter_map(|(index, it)| index.unique.then_some(&it.inputs));
        let foreign = self.foreign_keys().map(|(_, key)| &key.columns);
        unique.chain(foreign).flatten().any(|part| {
            let generated = self.columns[*part].generated.as_ref();
            *part == position || generated.is_some_and(|it| it.bound.columns().contains(&position))
        })
    }

    /// Whether the scope rule reads the column, or will once it is in force.
    pub fn is_scope_column(&self, position: usize) -> bool {
        let oid = self.columns[position].oid;
        scopes::deciding_columns(self).contains(&position)
            || self.named_scope().is_some_and(|it| it.column == oid)
    }

    /// Why the column cannot have this policy, as the end of a sentence about it.
    pub fn obstacle_to(&self, position: usize, policy: MergePolicy) -> Option<&'static str> {
        let column = &self.columns[position];
        let is_together = policy == MergePolicy::Together;
        Some(if column.generated.is_some() {
            "is generated"
        } else if (is_together || policy.is_sum()) && self.is_scope_column(position) {
            "decides a row's scope"
        } else if is_together && column.is_attachment {
            "is an attachment"
        } else if is_together && column.has_been_sum() {
            "has been a sum"
        } else if policy.is_sum() && digits_of(&column.data_type).is_none() {
            "is neither an integer nor numeric"
        } else if policy.is_sum() && self.is_in_key(position) {
            "is in a key"
        } else if policy.is_sum() && !column.not_null {
            CAN_BE_NULL
        } else {
            return None;
        })
    }

    /// The place among its indexes of the key whose duplicates are set aside, if there is one. A deferrable key never is:
    /// two rows may share it within a transaction, whose statements must go on seeing both.
    #[inline]
    pub fn set_aside_key(&self) -> Option<usize> {
        let name = self.set_aside.as_ref()?;
        (self.indexes.iter()).position(|index| {
            index.unique && index.name == *name && self.deferrable(index).is_none()
        })
    }

    /// A column that is a sum at present. Additions to a hidden row would not count, so no key's duplicates may be newly set
    /// aside beside one, nor the reverse. A table that has both already keeps them, also through a dump or a new key.
    pub fn any_sum(&self) -> Option<&Column> {
        let is_sum = |column: &&Column| column.merge.is_some_and(MergePolicy::is_sum);
        self.columns.iter().find(is_sum)
    }

    /// Whether it has a rule for the duplicates of a key that it lacks at present.
    pub fn has_dormant_rule(&self) -> bool {
        self.set_aside.is_some() && self.set_aside_key().is_none()
    }

    /// The positions of the columns that merge as one.
    pub(crate) fn together(&self) -> Vec<usize> {
        const TOGETHER: MergePolicy = MergePolicy::Together;
        let is_member = |position: &usize| {
            let is_meant = match self.columns[*position].merge {
                Some(own) => own == TOGETHER,
                None => self.merge == Some(TOGETHER) && !self.is_in_key(*position),
            };
            is_meant && self.obstacle_to(*position, TOGETHER).is_none()
        };
        (0..self.columns.len()).filter(is_member).collect()
    }

    /// What keeps the column from the policy that it has. Keys are read from one cell, so a former sum cannot be in one either.
    fn breach(&self, position: usize) -> Option<(MergePolicy, &'static str)> {
        let column = &self.columns[position];
        let former = column.has_been_sum().then_some(MergePolicy::Sum);
        let obstacle = |policy| Some((policy, self.obstacle_to(position, policy)?));
        let of_former = || obstacle(former?).filter(|(_, it)| *it != CAN_BE_NULL);
        obstacle(column.merge?).or_else(of_former)
    }
}

/// For a call that would give a table both [a sum](Table::any_sum) and a key whose duplicates are set aside.
pub(crate) fn sum_beside_hidden_rows(column: &Column, key: &str) -> Error {
    let error = error!(
        FEATURE_NOT_SUPPORTED,
        "the duplicates of key \"{key}\" cannot be set aside while column \"{}\" is a sum",
        column.name
    );
    error
        .with_detail("Additions to a row that is set aside would not count.")
        .with_hint("Keep the duplicates, and read the column through sum(). Or insert the rows on a depot.")
}

const CAN_BE_NULL: &str = "can be NULL";

/// Fails if a change of the schema from `before` to `after` leaves `table` unfit for one of its policies.
pub(crate) fn require_kept(before: &Catalog, after: &Catalog, table: Oid) -> Result<()> {
    let Some((old, new)) = before.table(table).zip(after.table(table)) else {
        return Ok(());
    };
    let parents = new.foreign_keys().map(|(_, key)| key.parent);
    for oid in parents.chain(scopes::parent_tables(new)).chain([table]) {
        if let Some(obstacle) = obstacle_to_setting_aside(after, oid)
            && obstacle_to_setting_aside(before, oid).is_none()
        {
            return Err(obstacle);
        }
    }
    require_columns_kept(old, new)
}

impl Catalog {
    /// The tables whose rows refer to those of `table`, by a foreign key or for their scope. Some may come twice.
    pub fn referrers(&self, table: Oid) -> impl Iterator<Item = Oid> {
        let followers = self
            .tables()
            .filter(move |it| scopes::parent_tables(it).any(|oid| oid == table));
        let keys = self.references_to(table).iter();
        keys.map(|key| key.table).chain(followers.map(|it| it.oid))
    }

    /// Every node that has one of the duplicates must have them all, and no child may belong to a row that is hidden.
    pub fn why_not_set_aside(&self, table: &Table, key: &Index) -> Option<&'static str> {
        let is_missing = |position| {
            table.is_scope_column(position)
                && key.keys.iter().all(|it| it.position() != Some(position))
        };
        if table.deferrable(key).is_some() {
            return Some("it is deferrable");
        } else if self.referrers(table.oid).next().is_some() {
            return Some("other rows refer to its table");
        } else if super::retention::ages(self, table) {
            return Some("its rows age");
        }
        (0..table.columns.len())
            .any(is_missing)
            .then_some("it lacks its table's scope column")
    }
}

fn obstacle_to_setting_aside(catalog: &Catalog, table: Oid) -> Option<Error> {
    let table = catalog.table(table)?;
    let key = &table.indexes[table.set_aside_key()?];
    let reason = catalog.why_not_set_aside(table, key)?;
    Some(error!(
        FEATURE_NOT_SUPPORTED,
        "the duplicates of key \"{}\" cannot be set aside while {reason}", key.name
    ))
}

fn require_columns_kept(old: &Table, new: &Table) -> Result<()> {
    for (position, column) in new.columns.iter().enumerate() {
        // What a fork has left is no reason to refuse this change.
        if let Some((policy, obstacle)) = new.breach(position)
            && old
                .position_of(column.oid)
                .and_then(|it| old.breach(it))
                .is_none()
        {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "column \"{}\" has been given the merge policy \"{}\", which is not for a column that {obstacle}",
                column.name,
                policy.name()
            );
            return Err(if column.has_been_sum() && obstacle != CAN_BE_NULL {
                error.with_hint(COPY_IT)
            } else {
                error.with_hint("Give it another policy first, with siding.set_merge.")
            });
        }
    }
    Ok(())
}

const COPY_IT: &str = "Add another column, and copy the values to it.";

/// How many digits the type has before and after the point, or `None` if a sum cannot have it.
fn digits_of(data_type: &Type) -> Option<(i32, i32)> {
    let data_type = data_type.base();
    if data_type.is(&Type::NUMERIC) {
        let declared = data_type.precision_and_scale();
        return Some(declared.map_or((i32::MAX, i32::MAX), |(all, scale)| (all - scale, scale)));
    }
    let integers = [(Type::INT2, 5), (Type::INT4, 10), (Type::INT8, 19)];
    let (_, digits) = integers.iter().find(|(it, _)| data_type.is(it))?;
    Some((*digits, 0))
}

/// Whether every number of the type `from` is one of `to`.
pub(crate) fn is_widening(from: &Type, to: &Type) -> bool {
    let Some((old, new)) = digits_of(from).zip(digits_of(to)) else {
        return false;
    };
    // An integer has only some of the numbers with its number of digits.
    let spare = i32::from(to.base().is_integer() && !from.base().is_integer());
    old.0 <= new.0 - spare && old.1 <= new.1
}

/// For any other change of a sum's type. Late additions are in the old unit, and could not be converted.
pub(crate) fn only_widening(column: &Column) -> Error {
    let error = error!(
        FEATURE_NOT_SUPPORTED,
        "column \"{}\" has been a sum, so its type can only be widened", column.name
    );
    error.with_hint(COPY_IT)
}

/// The time by which a stored row ranks among its duplicates, if its table sets those aside.
pub(crate) fn seniority(table: &Table, row: &Document) -> Option<u64> {
    // A row that is given a new id gets a new location, but its key keeps its time.
    let inputs = table.layout.indexes[table.set_aside_key()?].inputs.iter();
    let columns = inputs.map(|it| table.columns[*it].storage.cell);
    let cells = columns
        .chain([ColumnId::LOCATION])
        .filter_map(|it| row.cell(it));
    let times = cells
        .map(|cell| cell.version.time)
        .filter(|it| *it != FILLED_AT);
    times.map(|time| time.micros).min()
}
