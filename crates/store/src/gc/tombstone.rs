//! Tombstones, and collecting them.
//!
//! A *tombstone* is a deleted row with nothing left to tell but that it is deleted. It is in no fingerprint, so each
//! node can collect its own whenever it likes. What stays is a number in each head, the *horizon*: items of that writer
//! up to there may have been collected. A peer that does not cover it may have missed a delete, and is sent a census
//! (`gc/live_set.rs`).
//!
//! So collecting is safe at any time. Waiting until every node has the tombstone, which is for sync to see to, only
//! saves the cost of a census.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::crdt::document::find;
use crate::crdt::fingerprint::Set;
use crate::read::snapshot::row_key;
use crate::rocks::engine::Writes;
use crate::rocks::keys;
use crate::store::Size;
use crate::write::placer::Placer;
use crate::write::rewrite::Rewriter;
use crate::{
    Cell, ColumnId, Document, Dot, Fingerprint, Horizon, Result, RowKey, ScopeId, Seq, Snapshot,
    Store,
};
use crate::{TableId, WriterId};

/// How many tombstones are collected in one turn at the commit lock.
const AT_ONCE: usize = 256;

/// Marks off the tombstones that one scope had at some moment: those with no item past these positions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cutoff(BTreeMap<WriterId, Seq>);

impl Cutoff {
    fn extend(&mut self, Dot { writer, position }: Dot) {
        let known = self.0.entry(writer).or_default();
        *known = position.max(*known);
    }

    fn includes(&self, Dot { writer, position }: Dot) -> bool {
        self.0.get(&writer).is_some_and(|last| position <= *last)
    }
}

/// The scope of the row, if it is a tombstone.
pub(crate) fn scope_of(key: RowKey, document: &Document) -> Option<ScopeId> {
    let scope = document.cells().first()?.scope;
    (!document.has_fragments() && is_tombstone_in(key, document, scope)).then_some(scope)
}

/// The same, if it can be collected. One without its root stays: the root may have been lost here, and the horizon
/// would then not cover it.
pub(crate) fn awaiting(key: RowKey, document: &Document) -> Option<ScopeId> {
    scope_of(key, document).filter(|_| document.has_root())
}

/// Whether the row's cells in `scope` are left out of its fingerprint, which must not depend on any other scope.
pub(crate) fn is_tombstone_in(key: RowKey, document: &Document, scope: ScopeId) -> bool {
    let must_stay = |cell: &Cell| match cell.column {
        // An insert that another node has announced for its author can come again from the author, at a place of its own.
        ColumnId::LOCATION => cell.version.author != cell.place.writer,
        // A row that has moved can be moved again by a node that missed the delete, into a scope that cannot tell.
        column if column.is_link() => true,
        // An update that lost to the delete is listed until it is dismissed.
        column => column.is_user() && !cell.erased,
    };
    let fragment = document.fragment(scope);
    key.table >= TableId::FIRST_USER
        && (find(fragment, ColumnId::DELETED).is_some()
            || find(fragment, ColumnId::LOCATION).is_none())
        && !fragment.iter().any(must_stay)
}

impl Snapshot {
    /// The exact number of tombstones in `scope`.
    pub fn tombstone_count(&self, scope: ScopeId) -> Result<u64> {
        let stored = self
            .read(&Set::Tombstones.key(scope, 128, 0), Fingerprint::decode)?
            .transpose()?;
        Ok(stored.unwrap_or_default().count)
    }

    /// For each scope with tombstones, what marks off those that it has now. It reads every grave.
    pub fn cutoffs(&self) -> Result<BTreeMap<ScopeId, Cutoff>> {
        let mut cutoffs = BTreeMap::<_, Cutoff>::new();
        for grave in self.all_graves() {
            let (key, document) = grave?;
            if let Some(scope) = awaiting(key, &document) {
                let cutoff = cutoffs.entry(scope).or_default();
                document
                    .cells()
                    .iter()
                    .for_each(|cell| cutoff.extend(cell.place));
            }
        }
        Ok(cutoffs)
    }

    fn all_graves(&self) -> impl Iterator<Item = Result<(RowKey, Document)>> + use<> {
        self.scan_prefix(&[keys::GRAVE], 0)
            .decoded(|key, value| Ok((row_key(key)?, Document::decode(value)?)))
    }
}

fn is_due(cutoffs: &BTreeMap<ScopeId, Cutoff>, key: RowKey, document: &Document) -> bool {
    let cutoff = awaiting(key, document).and_then(|scope| cutoffs.get(&scope));
    cutoff.is_some_and(|cutoff| {
        document
            .cells()
            .iter()
            .all(|cell| cutoff.includes(cell.place))
    })
}

/// What one call of [`Store::collect`] did. It reads every deleted row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sweep {
    /// How many tombstones it removed.
    pub collected: u64,
    /// How many deleted rows it read and had to leave.
    pub passed_over: u64,
}

impl Store {
    /// Removes the tombstones that `cutoffs` mark off, while commits go on.
    pub fn collect(&self, cutoffs: &BTreeMap<ScopeId, Cutoff>) -> Result<Sweep> {
        let (mut sweep, mut due) = (Sweep::default(), Vec::new());
        let mut graves = self.snapshot().all_graves().peekable();
        while let Some(grave) = graves.next() {
            let (key, document) = grave?;
            if is_due(cutoffs, key, &document) {
                due.push(key);
            } else {
                sweep.passed_over += 1;
            }
            if due.len() == AT_ONCE || (!due.is_empty() && graves.peek().is_none()) {
                sweep.collected += self.collect_rows(&due, cutoffs)?;
                self.shared.announce();
                due.clear();
            }
        }
        Ok(sweep)
    }

    /// A publish can only take in that a row has grown, so this waits until none is under way.
    fn collect_rows(&self, rows: &[RowKey], cutoffs: &BTreeMap<ScopeId, Cutoff>) -> Result<u64> {
        let shared = &self.shared;
        let (_turns, lock) = shared.lock_all();
        let now = shared.snapshot();
        let mut placer = Placer::new(shared.writers.read().origin(Size::Small), now.clone());
        let (mut out, mut count) = (Rewriter::new(Writes::default(), now.fleet(), None), 0);
        // They are read again, since a late update may have come.
        for (key, document) in rows.iter().zip(now.documents(rows)?) {
            let document = document?;
            if is_due(cutoffs, *key, &document) {
                out.row(&**now.schema(), *key, &document, &document.unproven_part());
                for Cell {
                    scope,
                    column,
                    version,
                    place,
                    ..
                } in document.cells()
                {
                    let inserted = if *column == ColumnId::LOCATION {
                        version.time.micros
                    } else {
                        0
                    };
                    placer.raise_horizon(
                        *scope,
                        place.writer,
                        Horizon {
                            position: place.position,
                            inserted,
                        },
                    );
                }
                count += 1;
            }
        }
        let heads = placer.write(&now, &mut out)?;
        let (mut writes, totals) = out.finish();
        totals.write(&mut writes);
        shared.engine.write(writes)?;
        let mut facts = now.facts().clone();
        facts.sequence += 1;
        facts.last_collection = facts.sequence;
        shared.install(&lock, facts, heads);
        Ok(count)
    }
}
