//! Which rows a change of the schema has to derive again.
//!
//! In general that is all the rows of a stale table. But the commonest migrations can matter to only a few, which are quickly found:
//!
//! | Change | Rows |
//! | --- | --- |
//! | A rule is dropped, or a type is widened. | Those that are listed already, as flawed or for a lost update. |
//! | A CHECK or NOT NULL is added. | Those too, and any that a scan of its columns finds to break it. |
//! | An index is dropped. | None. Its entries are deleted without a look at their rows. |

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{Direction, Outdated, RowId, Snapshot, TableId};
use siding_values::{NoSession, Result, Value};

use super::{check_signatures, differs_in_kind, key_signatures, lost_updates};
use crate::errors::from_store;
use crate::schema::catalog::{Catalog, Column, Index, Table};
use crate::schema::checks::RowCheck;
use crate::schema::keys::{self, FLAWS, Span};
use crate::schema::layout::{Decoder, evaluate};
use crate::schema::scopes;

/// With more than this, it is no slower to go through them all.
const ROWS_MAX: usize = 100_000;

/// The rules that a table has gained.
#[derive(Default)]
struct NewRules<'a> {
    /// Positions.
    not_null: Vec<usize>,
    checks: Vec<&'a RowCheck>,
}

/// `None` if any row may be outdated.
pub(super) fn find(
    (earlier, old): (&Catalog, &Table),
    (now, new): (&Catalog, &Arc<Table>),
    stored: &Snapshot,
) -> Option<Outdated> {
    let (keys, old_keys) = (key_signatures(now, new), key_signatures(earlier, old));
    // A key that gives rows their scope goes on doing so when it is dropped, and its children must then be noted.
    let has_no_new_key =
        keys == old_keys || keys.is_subset(&old_keys) && scopes::keys(new).next().is_none();
    if !has_no_new_key || differs_in_kind((earlier, old), (now, new)) {
        return None;
    }
    let rules = new_rules(old, new)?;
    let dropped_entries = dropped_indexes((earlier, old), new)?;
    let mut rows = BTreeSet::new();
    for prefix in [FLAWS, lost_updates::index::PREFIX] {
        add_listed_rows(stored, &[prefix, new.oid.to_be_bytes()].concat(), &mut rows).ok()?;
    }
    rules.add_breaking_rows(stored, new, &mut rows).ok()?;
    (rows.len() <= ROWS_MAX).then(|| Outdated {
        rows: Vec::from_iter(rows),
        dropped_entries,
    })
}

/// `None` if a column reads otherwise than it did, or a rule cannot be judged by a row's values alone.
fn new_rules<'a>(old: &Table, new: &'a Table) -> Option<NewRules<'a>> {
    let mut rules = NewRules::default();
    let is_plain = |column: &Column| column.generated.is_none() && !column.has_been_sum();
    for (position, was) in old.columns.iter().enumerate() {
        let is = new.columns.get(position).filter(|it| it.oid == was.oid)?;
        let reads_alike =
            is.signature(&new.columns) == was.signature(&old.columns) || is.is_widening_of(was);
        let gains_not_null = is.not_null && !was.not_null;
        if !reads_alike || is.merge != was.merge || (gains_not_null && !is_plain(is)) {
            return None;
        }
        rules.not_null.extend(gains_not_null.then_some(position));
    }
    let old_checks = old.layout.checks.iter();
    let old_checks = BTreeSet::from_iter(old_checks.flat_map(|it| check_signatures(old, it)));
    for check in &new.layout.checks {
        if check_signatures(new, check).all(|it| old_checks.contains(&it)) {
            continue;
        }
        if check.settings_cell.is_some() || check.has_composed_input {
            return None;
        }
        rules.checks.push(check);
    }
    Some(rules)
}

/// What the entries of the dropped indexes start with. `None` if another index has changed, or a foreign key has used one.
fn dropped_indexes((earlier, old): (&Catalog, &Table), new: &Table) -> Option<Vec<Vec<u8>>> {
    // It is only called once all columns are known to read alike.
    let has_same_keys = |was: &Index, is: &Index| {
        (was.unique, was.nulls_not_distinct, &was.keys)
            == (is.unique, is.nulls_not_distinct, &is.keys)
            && [was, is].iter().all(|index| {
                index.expressions().next().is_none()
                    && !index.is_inverted()
                    && !index.is_exclusion()
            })
    };
    for index in &new.indexes {
        let was = old.indexes.iter().find(|it| it.oid == index.oid)?;
        if old.index_signature(index.oid) != new.index_signature(index.oid)
            && !has_same_keys(was, index)
        {
            return None;
        }
    }
    let mut dropped = Vec::from_iter(old.indexes.iter().map(|index| index.oid));
    dropped.retain(|oid| new.index_signature(*oid).is_none());
    let references = earlier.references_to(old.oid).iter();
    let mut links = references
        .chain(scopes::unenforced_keys_to(earlier, old.oid))
        .filter_map(|it| earlier.link(it));
    let prefixes = dropped.iter().map(|oid| oid.to_be_bytes().to_vec());
    (!links.any(|link| dropped.contains(&link.index.oid))).then(|| prefixes.collect())
}

/// Adds the rows whose ids follow `prefix` in some entry.
fn add_listed_rows(stored: &Snapshot, prefix: &[u8], rows: &mut BTreeSet<RowId>) -> Result<()> {
    let span = Span::prefixed(prefix);
    let mut entries = stored.entries(&span.start, Some(&span.end), Direction::Forward);
    while rows.len() <= ROWS_MAX
        && let Some((entry, _)) = entries.advance().map_err(from_store)?
    {
        let end = entry.len().min(prefix.len() + size_of::<RowId>());
        rows.insert(keys::split(&entry[..end])?.1);
    }
    Ok(())
}

impl NewRules<'_> {
    /// Adds at least the rows that break one.
    fn add_breaking_rows(
        &self,
        stored: &Snapshot,
        table: &Arc<Table>,
        rows: &mut BTreeSet<RowId>,
    ) -> Result<()> {
        if self.not_null.is_empty() && self.checks.is_empty() {
            return Ok(());
        }
        let inputs = self.checks.iter().flat_map(|check| &check.inputs);
        let inputs = Vec::from_iter(inputs.chain(&self.not_null).copied());
        let (mut decoder, mut row) = (Decoder::new(table, &inputs), table.empty_row());
        decoder.make_lazy();
        let mut reader = stored.row_reader(TableId(table.oid));
        while rows.len() <= ROWS_MAX
            && let Some((id, stored)) = reader.next_row().map_err(from_store)?
        {
            decoder.decode_row(id, stored, &mut row)?;
            if inputs.iter().any(|it| row[*it].is_lazy()) || !self.are_met_by(&row) {
                rows.insert(id);
            }
        }
        Ok(())
    }

    fn are_met_by(&self, row: &[Value]) -> bool {
        let is_met =
            |part| evaluate(part, row, &NoSession).is_ok_and(|it| it.as_bool() != Some(false));
        self.not_null
            .iter()
            .all(|position| !row[*position].is_null())
            && self.checks.iter().flat_map(|it| &it.parts).all(is_met)
    }
}
