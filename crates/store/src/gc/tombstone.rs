//! Tombstones, and collecting them.
//!
//! A *tombstone* is a deleted row with nothing left to tell but that it is deleted. It is in no fingerprint, so each
//! node can collect its own whenever it likes. What stays is a number in each head, the *horizon*: items of that writer
//! up to there may have been collected. A peer that does not cover it may have missed a delete, and is sent a live
//! set (`gc/live_set.rs`).
//!
//! So collecting is safe at any time. Waiting until every node has the tombstone, which is for sync to see to, only
//! saves the cost of a live set.
//!
//! Each scope has a list of its tombstones, so collecting reads no other scope's, and no grave that
//! has to stay. A tombstone is read once for the [`Cutoff`] that it is in, and once to be removed.
//! If it came while an earlier cutoff was waiting, it is passed over once before that.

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

    /// What marks off the tombstones that `scope` has now, if any. It reads each of them.
    pub fn cutoff(&self, scope: ScopeId) -> Result<Option<Cutoff>> {
        let mut cutoff = Cutoff::default();
        self.visit_tombstones(scope, |tombstones| {
            for (_, document) in tombstones {
                for cell in document.cells() {
                    cutoff.extend(cell.place);
                }
            }
            Ok(())
        })?;
        Ok((!cutoff.0.is_empty()).then_some(cutoff))
    }

    /// The same for all scopes.
    pub fn cutoffs(&self) -> Result<BTreeMap<ScopeId, Cutoff>> {
        let mut cutoffs = BTreeMap::new();
        for scope in self.scopes()? {
            if let Some(cutoff) = self.cutoff(scope)? {
                cutoffs.insert(scope, cutoff);
            }
        }
        Ok(cutoffs)
    }

    /// Gives `visit` the tombstones of `scope`, up to [`AT_ONCE`] at a time.
    fn visit_tombstones(
        &self,
        scope: ScopeId,
        mut visit: impl FnMut(Vec<(RowKey, Document)>) -> Result<()>,
    ) -> Result<()> {
        let mut listed = self
            .scan_prefix(&keys::tombstones(scope), 0)
            .decoded(|key, _| row_key(key));
        loop {
            let rows = listed.by_ref().take(AT_ONCE).collect::<Result<Vec<_>>>()?;
            let mut tombstones = Vec::new();
            for (key, document) in rows.iter().zip(self.documents(&rows)?) {
                tombstones.push((*key, document?));
            }
            visit(tombstones)?;
            if rows.len() < AT_ONCE {
                return Ok(());
            }
        }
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

/// What one call of [`Store::collect`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sweep {
    /// How many tombstones it removed.
    pub collected: u64,
    /// How many it read and had to leave, since they came after their scope's cutoff.
    pub passed_over: u64,
}

impl Store {
    /// Removes the tombstones that `cutoffs` mark off, while commits go on.
    pub fn collect(&self, cutoffs: &BTreeMap<ScopeId, Cutoff>) -> Result<Sweep> {
        let (snapshot, mut sweep) = (self.snapshot(), Sweep::default());
        for scope in cutoffs.keys() {
            snapshot.visit_tombstones(*scope, |tombstones| {
                let mut due = Vec::new();
                for (key, document) in tombstones {
                    if is_due(cutoffs, key, &document) {
                        due.push(key);
                    } else {
                        sweep.passed_over += 1;
                    }
                }
                if !due.is_empty() {
                    sweep.collected += self.collect_rows(&due, cutoffs)?;
                    self.shared.announce();
                }
                Ok(())
            })?;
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
