//! Checking the rows that exist against a rule that is new. Rows that other nodes have yet to deliver cannot be
//! checked, and are listed as conflicts if they turn out to break it. So are those that were merged past the
//! transaction's lock after it had read the table, or a migration might never finish on a busy depot.
//!
//! A rule is also checked when it is only defined anew, after a rename or a change of type. The rows that it lists
//! already do not fail that, or one conflict would hold up every migration.

use std::sync::Arc;

use foldhash::HashSet;
use siding_store::{ColumnId, RowId};
use siding_values::{Context, Error, Expr, Result, Value, bail};

use super::Transaction;
use crate::conflicts::listed::{Listed, Rule};
use crate::errors::vanished;
use crate::read::set_aside::HiddenRows;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::*;
use crate::schema::exclusion;
use crate::schema::keys::{Link, Membership, Reference};
use crate::schema::layout::depends_on_row_alone;
use crate::schema::sources::source_cells;
use crate::schema::violations::Violation;

impl Transaction {
    /// To be called once `definition` has taken the place of `old` in the transaction's catalog.
    pub(super) fn validate(
        &self,
        definition: &Definition,
        old: Option<&Definition>,
        context: &dyn Context,
    ) -> Result<()> {
        let catalog = self.catalog();
        let Some(table) = catalog.table(definition.heading().parent) else {
            return Ok(());
        };
        match (definition, old) {
            (Definition::Column(new), Some(Definition::Column(old)))
                if new.not_null <= old.not_null && new.generated == old.generated =>
            {
                Ok(())
            }
            (Definition::Column(column), _) => {
                column
                    .generated
                    .iter()
                    .try_for_each(|it| require_portable(&it.bound, "a generation expression"))?;
                let position = table
                    .position_of(column.oid)
                    .ok_or_else(|| vanished(column.oid))?;
                let has_value = old.is_none() && !table.layout.missing[position].is_null();
                if has_value {
                    Ok(())
                } else {
                    self.validate_values(&catalog, table, position)
                }
            }
            (Definition::Index(new), Some(Definition::Index(old)))
                if (&new.keys, &new.predicate, new.unique)
                    == (&old.keys, &old.predicate, old.unique) =>
            {
                Ok(())
            }
            (Definition::Index(index), _) => self.validate_index(&catalog, table, index.oid),
            (Definition::Constraint(new), Some(Definition::Constraint(old)))
                if new.kind == old.kind && new.validated <= old.validated =>
            {
                Ok(())
            }
            (Definition::Constraint(constraint), _) => {
                self.validate_constraint(&catalog, table, constraint.oid, context)
            }
            _ => Ok(()),
        }
    }

    /// Checks all that depends on a column whose values have changed. If its type differs from `old` in more than a
    /// modifier, CHECK constraints and expressions are left until they are defined anew. So are the foreign keys that are `postponed`.
    pub(super) fn validate_column(
        &self,
        old: &Column,
        position: usize,
        postponed: &[Oid],
        context: &dyn Context,
    ) -> Result<()> {
        let catalog = self.catalog();
        let table = catalog
            .table(old.table)
            .ok_or_else(|| vanished(old.table))?;
        self.validate_values(&catalog, table, position)?;
        let reads = |inputs: &[usize]| {
            inputs.contains(&position) && table.columns[position].data_type.is(&old.data_type)
        };
        for (index, layout) in table.indexes.iter().zip(&table.layout.indexes) {
            if reads(&layout.inputs)
                || index
                    .keys
                    .iter()
                    .any(|part| part.position() == Some(position))
            {
                self.validate_index(&catalog, table, index.oid)?;
            }
        }
        for constraint in &table.constraints {
            if matches!(&constraint.kind, ConstraintKind::Check(condition) if reads(&condition.bound.columns()))
            {
                self.validate_constraint(&catalog, table, constraint.oid, context)?;
            }
        }
        let own = table
            .foreign_keys()
            .filter(|(_, key)| key.columns.contains(&position))
            .map(|(constraint, _)| constraint);
        let others = catalog.references_to(table.oid).iter();
        let others = others.filter(|it| {
            it.foreign_key()
                .is_some_and(|key| key.parent_columns.contains(&position))
        });
        for link in own
            .chain(others)
            .filter(|it| !postponed.contains(&it.oid))
            .filter_map(|constraint| catalog.link(constraint))
        {
            self.validate_constraint(&catalog, link.child, link.constraint.oid, context)?;
        }
        Ok(())
    }

    fn for_each_row(
        &self,
        table: &Arc<Table>,
        (rule, columns): (Rule, &[usize]),
        mut visit: impl FnMut(RowId, &[Value]) -> Result<()>,
    ) -> Result<()> {
        let latest = self.latest();
        let late = self.writes_past_lock(table.oid, &latest.stored);
        let cells = source_cells(&table.columns, columns);
        let (mut scan, mut row, listed) = (
            latest.scan(table, columns)?,
            table.empty_row(),
            Listed::before(&latest),
        );
        let mut hidden = HiddenRows::new(&latest, table);
        while let Some(id) = scan.next(&mut row)? {
            let is_late = late
                .as_ref()
                .map(|it| it.has_decided(&latest, table, id, &cells));
            if is_late.transpose()? == Some(true) || hidden.has(id)? {
                self.state.lock().keeps_notes = true;
            } else if let Err(error) = self.unless_restored(table.oid, visit(id, &row)) {
                if !listed.has(table.oid, id, rule)? {
                    return Err(error);
                }
                self.state.lock().keeps_notes = true;
            }
        }
        Ok(())
    }

    fn validate_values(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        position: usize,
    ) -> Result<()> {
        let column = &table.columns[position];
        let null = || Violation { catalog, table }.existing_null(position);
        let rule = Rule::NotNull(column.oid);
        match &column.generated {
            Some(generated) => {
                self.for_each_row(table, (rule, &generated.bound.columns()), |_, row| {
                    let value = generated.bound.eval(row, &siding_values::NoSession)?;
                    if column.not_null && value.is_null() {
                        Err(null())
                    } else {
                        Ok(())
                    }
                })
            }
            None if column.not_null => self.for_each_row(table, (rule, &[position]), |_, row| {
                if row[position].is_null() {
                    Err(null())
                } else {
                    Ok(())
                }
            }),
            None => Ok(()),
        }
    }

    fn validate_index(&self, catalog: &Catalog, table: &Arc<Table>, oid: Oid) -> Result<()> {
        let place = table
            .indexes
            .iter()
            .position(|index| index.oid == oid)
            .ok_or_else(|| vanished(oid))?;
        let index = &table.indexes[place];
        let expressions: Vec<_> = index.expressions().collect();
        expressions
            .iter()
            .try_for_each(|expression| require_portable(&expression.bound, "an index"))?;
        if !index.forbids_collisions() && expressions.is_empty() {
            return Ok(());
        }
        if index.is_exclusion() {
            return self.validate_exclusion(catalog, table, place);
        }
        let (mut seen, mut key) = (HashSet::default(), Vec::new());
        self.for_each_row(
            table,
            (Rule::Unique(oid), &table.layout.indexes[place].inputs),
            |_, row| {
                index.evaluate(row)?;
                if index.key(row, &mut key) == Membership::Exclusive && !seen.insert(key_hash(&key))
                {
                    return Err(Violation { catalog, table }.existing_duplicate(index, row));
                }
                Ok(())
            },
        )
    }

    fn validate_exclusion(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        place: usize,
    ) -> Result<()> {
        let index = &table.indexes[place];
        let (mut groups, mut key) = (std::collections::BTreeMap::<_, Vec<_>>::new(), Vec::new());
        self.for_each_row(
            table,
            (Rule::Unique(index.oid), &table.layout.indexes[place].inputs),
            |id, row| {
                index.evaluate(row)?;
                if index.key(row, &mut key) == Membership::Exclusive {
                    groups
                        .entry(key.clone())
                        .or_default()
                        .push((id, index.extent(row)));
                }
                Ok(())
            },
        )?;
        let listed = Listed::before(&self.latest());
        for row in groups.values().flat_map(|rows| exclusion::colliding(rows)) {
            if !listed.has(table.oid, row, Rule::Unique(index.oid))? {
                let overlap = Violation { catalog, table }.existing_overlap(index);
                return self.unless_restored(table.oid, Err(overlap));
            }
            self.state.lock().keeps_notes = true;
        }
        Ok(())
    }

    /// Checks the rows of `table` against its constraint `oid`.
    pub fn validate_constraint(
        &self,
        catalog: &Catalog,
        table: &Arc<Table>,
        oid: Oid,
        context: &dyn Context,
    ) -> Result<()> {
        let constraint = table.constraint(oid).ok_or_else(|| vanished(oid))?;
        // It may have taken over the table's scope rule from a key to another parent.
        self.state.lock().keeps_notes |= table.scope_key.as_ref().is_some_and(|key| key.oid == oid);
        if !constraint.validated {
            return Ok(());
        }
        if let ConstraintKind::Check(condition) = &constraint.kind {
            return self.for_each_row(
                table,
                (Rule::Constraint(oid), &condition.bound.columns()),
                |_, row| match condition.bound.eval(row, context)? {
                    Value::Bool(false) => {
                        Err(Violation { catalog, table }.existing_check(constraint))
                    }
                    _ => Ok(()),
                },
            );
        }
        let Some(link) = catalog.link(constraint) else {
            return Ok(());
        };
        let (latest, mut key) = (self.latest(), Vec::new());
        let mut found = known_parents(&latest, &link)?;
        self.for_each_row(
            table,
            (Rule::Constraint(oid), &link.key.columns),
            |_, row| match link.parent_key(row, &mut key) {
                Reference::None => Ok(()),
                Reference::Key if found.contains(&key_hash(&key)) => Ok(()),
                Reference::Key if latest.parent(&link, &key)?.is_some() => {
                    found.insert(key_hash(&key));
                    Ok(())
                }
                Reference::Key if self.has_lost_parent_late(&latest, &link, &key)? => {
                    self.state.lock().keeps_notes = true;
                    Ok(())
                }
                Reference::Key | Reference::Impossible => Err(link.missing_parent(catalog, row)),
            },
        )?;
        self.adopt_all_children(link)
    }

    /// Whether a parent had this key, until a peer's delete or update got past the transaction's lock.
    fn has_lost_parent_late(&self, latest: &Snapshot, link: &Link, key: &[u8]) -> Result<bool> {
        let Some(late) = self.writes_past_lock(link.parent.oid, &latest.stored) else {
            return Ok(false);
        };
        let Some(parent) = self.overlay(late.first.clone()).parent(link, key)? else {
            return Ok(false);
        };
        let columns = link.key.parent_columns.iter();
        let mut cells = Vec::from_iter(columns.map(|it| link.parent.columns[*it].storage.cell));
        cells.push(ColumnId::DELETED);
        late.has_decided(latest, link.parent, parent, &cells)
    }
}

/// Hashes take a third of the memory of keys, and at 128 bits they do not collide.
fn key_hash(key: &[u8]) -> u128 {
    let hash = blake3::hash(key);
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The hashes of all the parents' keys, if reading those is quicker than looking up the children's. Otherwise none.
fn known_parents(latest: &Snapshot, link: &Link) -> Result<HashSet<u128>> {
    /// A look-up takes as long as reading so many keys in order.
    const LOOK_UP_COST: u64 = 20;
    /// Their hashes take 140 MB.
    const PARENTS_MAX: u64 = 7_000_000;
    let mut known = HashSet::default();
    let parents = latest.rough_rows(link.parent);
    if parents > (LOOK_UP_COST * latest.rough_rows(link.child)).min(PARENTS_MAX) {
        return Ok(known);
    }
    known.reserve(parents as usize);
    let mut scan = latest.scan(link.parent, &link.key.parent_columns)?;
    let (mut row, mut key) = (link.parent.empty_row(), Vec::new());
    // A parent that cannot be read fails the statement only if a child's look-up needs it.
    while let Ok(Some(_)) = scan.next(&mut row) {
        if link.index.key(&row, &mut key) == Membership::Exclusive {
            known.insert(key_hash(&key));
        }
    }
    Ok(known)
}

/// Every node computes these for every row that it merges, and must get the same.
pub(super) fn require_portable(expression: &Expr, place: &str) -> Result<()> {
    if expression.volatility() != siding_values::Volatility::Immutable {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "functions in {place} must be marked IMMUTABLE"
        );
    }
    if !depends_on_row_alone(expression) {
        let error = Error::unsupported(format_args!("a user-defined function in {place}"));
        return Err(
            error.with_hint("Only a function that is one immutable expression in SQL can be used.")
        );
    }
    Ok(())
}
