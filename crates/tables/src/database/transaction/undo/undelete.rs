//! `siding.undelete`, which inserts the rows that a transaction deleted, and writes no other.
//!
//! So it cannot lose anything, and need not be exact. A row comes back with what this depot knows of it, and is listed if it
//! breaks a constraint. Only a row whose key is taken stays deleted, with its descendants. Another call can bring those back.

use std::collections::BTreeMap;

use foldhash::HashSet;
use siding_store::{HistoryEntry, Operation};
use siding_values::{Error, Result};

use super::records::Record;
use super::shortfalls::Shortfall;
use super::{Undo, table_of, values};
use crate::database::transaction::shared_copies::has_other_depot;
use crate::derive::undone;
use crate::errors::is_of_row;
use crate::schema::catalog::Catalog;
use crate::schema::keys::{Membership, Reference};
use crate::schema::scopes;

/// The first constraint that a restored row breaks.
#[derive(Default)]
struct Violation(Option<Error>);

impl Violation {
    /// Passes the outcome of a check on, unless the row can be listed instead.
    fn tolerate(&mut self, check: Result<()>) -> Result<()> {
        match check {
            Err(error) if is_of_row(&error) => {
                self.0.get_or_insert(error);
                Ok(())
            }
            other => other,
        }
    }
}

impl Undo<'_> {
    /// `siding.undelete`. Tells how many rows it has inserted.
    pub fn undelete(mut self) -> Result<u64> {
        let by = self.by;
        let mut deletes = self.deletes_to_take_back()?;
        let catalog = by.catalog();
        self.skip_taken_keys(&catalog, &mut deletes)?;
        self.note_replaced_columns(&deletes)?;

        let mut violation = Violation::default();
        let checks = by.start_writing();
        let ((), keys) = by.postponing_keys(|| {
            for delete in &deletes {
                by.reader.interrupt.check()?;
                let table = table_of(&catalog, delete).expect(HAS_TABLE);
                let mut values = self.deleted_values(table, delete)?;
                self.fill_later_columns(table, delete, &mut values)?;
                violation.tolerate(self.check_values(table, &mut values))?;
                self.insert_again(table, delete, values)?;
            }
            Ok(())
        })?;
        let strays = self.find_strays(&catalog, &deletes)?;
        for (table, index, row) in keys {
            by.reader.interrupt.check()?;
            violation.tolerate(self.check_key(&table, index, row))?;
        }
        by.judge_checks(checks, |check| violation.tolerate(check))?;
        if violation.0.is_some() {
            self.list_violations();
        }
        by.check_constraints(checks)?;
        for (link, child, parent) in strays {
            by.leave_listed(link, child, parent)?;
        }

        if let Some(first) = deletes.first() {
            for key in undone::keys_of_undelete(self.transaction, first.key) {
                self.ledger.add(key, Record::Done)?;
            }
        }
        self.warn_of_shortfalls(&catalog, violation)?;
        Ok(deletes.len() as u64)
    }

    /// The entries of the rows that this depot has had, that have a table, and that have not come back yet.
    fn deletes_to_take_back(&mut self) -> Result<Vec<HistoryEntry>> {
        let mut work = self.read_work(|_| Ok(true))?;
        self.shortfalls.has_gap = work.has_gap;
        (work.entries).retain(|it| {
            matches!(
                it.operation,
                Operation::Delete | Operation::DeleteOfUnknownRow
            )
        });
        self.lock_and_sort(&mut work.entries)?;
        for row in work.deleted_later {
            if !self.ledger.has(undone::key_of_restored(row))? {
                self.shortfalls.note(Shortfall::DeletedLater, row);
            }
        }
        let (catalog, mut deletes) = (self.by.catalog(), Vec::new());
        for entry in work.entries {
            self.by.reader.interrupt.check()?;
            if self.ledger.has(undone::key_of_restored(entry.key))? {
                continue;
            } else if table_of(&catalog, &entry).is_none() {
                self.shortfalls.note(Shortfall::DroppedTable, entry.key);
            } else if entry.operation == Operation::DeleteOfUnknownRow {
                self.shortfalls.note(Shortfall::NeverHere, entry.key);
            } else {
                deletes.push(entry);
            }
        }
        Ok(deletes)
    }

    /// Removes the rows whose keys others have, and reserves the keys of the rest. No row is back yet, so duplicates that were
    /// deleted together come back together.
    fn skip_taken_keys(
        &mut self,
        catalog: &Catalog,
        deletes: &mut Vec<HistoryEntry>,
    ) -> Result<()> {
        let mut skipped = Vec::new();
        for (place, delete) in deletes.iter().enumerate() {
            self.by.reader.interrupt.check()?;
            let table = table_of(catalog, delete).expect(HAS_TABLE);
            let values = values::old_values(table, delete)?;
            let mut key = Vec::new();
            for index in table.indexes.iter().filter(|it| it.forbids_collisions()) {
                if index.key(&values, &mut key) == Membership::Exclusive
                    && (self.by.claim(table, index, (&key, &values), None)?).is_some()
                {
                    self.shortfalls.note(Shortfall::KeyTaken, delete.key);
                    skipped.push(place);
                    break;
                }
            }
        }
        if !skipped.is_empty() {
            let skipped = self.with_descendants(catalog, deletes, skipped)?;
            let rows = HashSet::from_iter(skipped.into_iter().map(|place| deletes[place].key));
            deletes.retain(|it| !rows.contains(&it.key));
        }
        Ok(())
    }

    /// Adds to some places among `deletes` those of the rows that refer to them, which would otherwise get another parent or none.
    fn with_descendants(
        &mut self,
        catalog: &Catalog,
        deletes: &[HistoryEntry],
        mut places: Vec<usize>,
    ) -> Result<Vec<usize>> {
        let mut children = BTreeMap::<Vec<u8>, Vec<usize>>::new();
        let mut key = Vec::new();
        for (place, delete) in deletes.iter().enumerate() {
            self.by.reader.interrupt.check()?;
            let table = table_of(catalog, delete).expect(HAS_TABLE);
            let values = values::old_values(table, delete)?;
            let keys = table
                .constraints
                .iter()
                .chain(scopes::key_for(table, &values));
            for link in keys.filter_map(|it| catalog.link(it)) {
                if link.parent_key(&values, &mut key) == Reference::Key {
                    children.entry(key.clone()).or_default().push(place);
                }
            }
        }
        let mut known = HashSet::from_iter(places.iter().copied());
        let mut next = 0;
        while let Some(parent) = places.get(next).map(|place| &deletes[*place]) {
            next += 1;
            let table = table_of(catalog, parent).expect(HAS_TABLE);
            let values = values::old_values(table, parent)?;
            for index in table.indexes.iter().filter(|it| it.unique) {
                index.key(&values, &mut key);
                for child in children.remove(&key).unwrap_or_default() {
                    if known.insert(child) {
                        self.shortfalls
                            .note(Shortfall::ParentSkipped, deletes[child].key);
                        places.push(child);
                    }
                }
            }
        }
        Ok(places)
    }

    fn warn_of_shortfalls(&self, catalog: &Catalog, violation: Violation) -> Result<()> {
        self.warn_of_awaited_attachments();
        for line in self.shortfalls.lines(catalog)? {
            self.warn(line);
        }
        let node = self.by.database().store().node();
        if self.shortfalls.may_lack_rows() && has_other_depot(&self.by.latest().stored, node)? {
            self.warn(
                "another full depot may know more of the rows, so run the same undelete there"
                    .to_owned(),
            );
        }
        if let Some(error) = violation.0 {
            self.warn(format!(
                "some rows now break constraints, and are listed in siding.conflicts: {}",
                error.message
            ));
        }
        Ok(())
    }
}

const HAS_TABLE: &str =
    "the rows of dropped tables have been left out, and the others' tables are locked";
