//! Which writes a node lacks although its heads cover them. Whoever asks whether a node *has* a write must ask this too.
//!
//! A salvage keeps its heads over the rows that it has lost (`holes.rs`), and passes them on to its peers. A lost write and an
//! overwritten one both leave a place with no item. So such a place counts as lacking for as long as the write may exist somewhere:
//!
//! - while it is on the list of losses, and nobody has dismissed that entry. That is how a hole ends that nobody can fill;
//! - while a member says that it has the write back. The entry is gone by then, but each other node needs a repair of its own.
//!
//! It stops counting on a node that has had the write, and on all once a depot that has had it finds it overwritten.
//!
//! ```text
//! row: named after the scope, and living in it     a column for each node: its `Report`
//! local: "store/filled holes/" | scope             the database's number, and the holes at which it has had an item
//! ```
//!
//! No row is kept or removed on the word of either.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use siding_crdt::{ColumnId, DotSet, Location, NodeId, RowId, RowKey, ScopeId, TableId};
use siding_disk::{Error, Result};

use crate::read::snapshot::Snapshot;
use crate::repair::losses::{LOSSES, Losses, shortened};
use crate::store::Store;

/// An `incomplete` entry is dismissed by a row of this table that has its id.
const DISMISSALS: TableId = TableId(16);
const FILLED: &[u8] = b"store/filled holes/";
/// The columns before this are those of the list of losses, whose table the rows share.
const FIRST_COLUMN: u32 = 1 << 16;
const COLUMNS: u128 = 1 << 30;

/// What one node says of the holes of one scope.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Report {
    node: NodeId,
    /// The number of the database that it speaks of.
    replacement: u64,
    /// Those at which it has an item. A node that has been salvaged says so, since it takes places off the list. So does a depot
    /// that has listed ones, so that their authors can count on it.
    present: DotSet,
    /// Those at which it has had one, and has none now.
    overwritten: DotSet,
}

fn row_of(scope: ScopeId) -> RowKey {
    RowKey::new(LOSSES, RowId::named(&[b"filled", &scope.0.to_be_bytes()]))
}

fn column_of(node: NodeId) -> ColumnId {
    ColumnId(FIRST_COLUMN + (RowId::named(&[&node.0]).0 % COLUMNS) as u32)
}

fn filled_key(scope: ScopeId) -> Vec<u8> {
    [FILLED, &scope.0.to_be_bytes()].concat()
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("places serialise")
}

fn without(places: &DotSet, others: &DotSet) -> DotSet {
    let mut left = places.clone();
    left.remove_all(others);
    left
}

fn common(places: &DotSet, others: &DotSet) -> DotSet {
    without(places, &without(places, others))
}

impl Snapshot {
    /// The places that a salvage somewhere has lost, that this node has not had, and that some node may yet supply.
    /// `is_member` tells the nodes that are still in the fleet.
    pub fn lost_writes(&self, is_member: &dyn Fn(NodeId) -> bool) -> Result<DotSet> {
        if !self.has_had_losses() {
            return Ok(DotSet::default());
        }
        let (mut suspect, mut cleared) = (self.listed_places(&|_| true)?, DotSet::default());
        for scope in self.scopes_with_losses()? {
            let holes = self.all_holes(scope)?;
            for report in self.reports(scope)? {
                if is_member(report.node) {
                    suspect.insert_all(&common(&report.present, &holes));
                }
                cleared.insert_all(&report.overwritten.part_in(scope, usize::MAX));
            }
            cleared.insert_all(&self.filled(scope)?);
        }
        self.still_missing(without(&suspect, &cleared), false)
    }

    /// The scopes in which the heads cover some of the [lost writes](Self::lost_writes), and so prove nothing.
    pub fn scopes_with_holes(
        &self,
        is_member: &dyn Fn(NodeId) -> bool,
    ) -> Result<BTreeSet<ScopeId>> {
        Ok(self.covered_part(&self.lost_writes(is_member)?)?.scopes())
    }

    /// The scopes in which this snapshot has writes of `author` that are listed as lost by one of the `damaged` nodes. Any node may
    /// have taken its heads from that one, so with each scope come the nodes that say they have those writes.
    pub fn holders_of_lost_writes(
        &self,
        damaged: &dyn Fn(NodeId) -> bool,
        author: NodeId,
    ) -> Result<BTreeMap<ScopeId, BTreeSet<NodeId>>> {
        let mut holders = BTreeMap::new();
        if !self.has_had_losses() {
            return Ok(holders);
        }
        let listed = self.listed_places(damaged)?;
        let mut here = without(&listed, &self.vacant_part(&listed)?);
        for (lane @ (scope, writer), from, to) in here.spans().ranges() {
            if (self.head(scope, writer)?).is_none_or(|head| head.origin.node != author) {
                here.remove_range(lane, from, to);
            }
        }
        for scope in here.scopes() {
            let (wanted, mut reports) = (here.part_in(scope, usize::MAX), self.reports(scope)?);
            reports
                .retain(|it| without(&without(&wanted, &it.present), &it.overwritten).is_empty());
            holders.insert(scope, reports.iter().map(|it| it.node).collect());
        }
        Ok(holders)
    }

    /// Whether any node of the fleet has ever lost a write to damage.
    pub fn knows_of_losses(&self) -> bool {
        self.has_had_losses()
    }

    /// Whether an entry that has not been dismissed says that `node` has lost what left no trace. That can be any of its own records too.
    pub fn lists_untraced_loss_of(&self, node: NodeId) -> Result<bool> {
        for (id, loss) in self.losses()? {
            let is_untraced = loss.node == node && loss.table.is_none();
            if is_untraced && self.document(RowKey::new(DISMISSALS, id))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the `damaged` nodes' entries name, but for those that are dismissed, and the places that are known to be no holes.
    fn listed_places(&self, damaged: &dyn Fn(NodeId) -> bool) -> Result<DotSet> {
        let (mut listed, mut is_open_ended) = (DotSet::default(), false);
        for (id, mut places, are_holes_told) in self.places_of_losses(damaged)? {
            if !self.document(RowKey::new(DISMISSALS, id))?.is_empty() {
                continue;
            }
            is_open_ended |= places.is_empty();
            if are_holes_told {
                places.remove_all(&self.vouched_for(&places)?);
            }
            listed.insert_all(&places);
        }
        // An entry that names no places may stand for any hole.
        if is_open_ended {
            for scope in self.scopes_with_losses()? {
                listed.insert_all(&self.all_holes(scope)?);
            }
        }
        Ok(listed)
    }

    fn scopes_with_losses(&self) -> Result<BTreeSet<ScopeId>> {
        let mut scopes = BTreeSet::new();
        for row in self.rows(LOSSES).documents() {
            scopes.extend(row?.1.scope());
        }
        Ok(scopes)
    }

    fn reports(&self, scope: ScopeId) -> Result<Vec<Report>> {
        let row = self.row_in(row_of(scope), scope)?;
        let cells = row.cells().iter().filter(|cell| cell.column.is_user());
        let reports = cells.filter_map(|cell| postcard::from_bytes(&cell.value).ok());
        Ok(reports.collect())
    }

    /// The holes of `scope` at which this database has had an item. One that has taken a damaged one's place starts again.
    fn filled(&self, scope: ScopeId) -> Result<DotSet> {
        let (stored, own) = (self.local(&filled_key(scope))?, self.replacement()?);
        let stored = stored.and_then(|it| postcard::from_bytes::<(u64, DotSet)>(&it).ok());
        let current = stored.filter(|(replacement, _)| *replacement == own);
        Ok(current.map(|(_, places)| places).unwrap_or_default())
    }
}

impl Store {
    /// For a node that will be asked what it has. From now on each merge that may fill a hole [takes note](Self::review_holes) of that.
    pub fn follow_holes(&self) {
        self.follows_holes.store(true, Ordering::Release);
    }

    /// It must come before the places that a merge has filled are taken off the list of losses.
    pub(crate) fn review_holes_after_merge(&self) -> Result<()> {
        if self.follows_holes.load(Ordering::Acquire) {
            self.review_holes(false)?;
        }
        Ok(())
    }

    /// Records which holes have items here, and tells the fleet what it needs to know of that. Call it now and then, since no
    /// commit says that it has overwritten one.
    pub fn review_holes(&self, is_depot: bool) -> Result<()> {
        let _turn = self.holes_turn.lock();
        let snapshot = self.snapshot();
        if !snapshot.has_had_losses() {
            return Ok(());
        }
        let (listed, replacement) = (snapshot.listed_places(&|_| true)?, snapshot.replacement()?);
        let mut records = BTreeMap::new();
        for scope in snapshot.scopes_with_losses()? {
            let holes = snapshot.all_holes(scope)?;
            if holes.is_empty() {
                continue;
            }
            let present = without(&holes, &snapshot.vacant_part(&holes)?);
            let mut filled = snapshot.filled(scope)?;
            filled.insert_all(&present);
            records.insert(filled_key(scope), encode(&(replacement, &filled)));

            let reports = snapshot.reports(scope)?;
            let told = reports.iter().find(|it| it.node == self.node());
            let mut report = Report {
                node: self.node(),
                replacement,
                present: DotSet::default(),
                overwritten: told.map(|it| it.overwritten.clone()).unwrap_or_default(),
            };
            if let Some(told) = told {
                self.list_again(&snapshot, told, &without(&holes, &filled))?;
            }
            if is_depot {
                let mut awaited = listed.part_in(scope, usize::MAX);
                for other in reports.iter().filter(|it| it.node != self.node()) {
                    awaited.insert_all(&other.present);
                }
                for other in &reports {
                    awaited.remove_all(&other.overwritten);
                }
                let gone = without(&filled, &present);
                report.overwritten.insert_all(&common(&awaited, &gone));
            }
            let has_listed = is_depot && !common(&present, &listed).is_empty();
            if replacement != 0 || has_listed || told.is_some_and(|it| !it.present.is_empty()) {
                report.present = present;
            }
            let is_empty = report.present.is_empty() && report.overwritten.is_empty();
            if told.map_or(!is_empty, |it| *it != report) {
                self.write_report(scope, &report)?;
            }
        }
        self.replace_filled(&snapshot, records)
    }

    /// A restore can take a node back to before its repair. What it `told` of and has `not_had` then goes on the list once more.
    fn list_again(&self, snapshot: &Snapshot, told: &Report, not_had: &DotSet) -> Result<()> {
        let places = common(&told.present, not_had);
        // A salvage lists its own losses.
        let is_salvaged_since = ![0, told.replacement].contains(&snapshot.replacement()?);
        if places.is_empty() || is_salvaged_since || self.needs_salvage() {
            return Ok(());
        }
        let mut losses = Losses::default();
        losses.add_places(shortened(places));
        self.list_losses(&losses, (self.options().clock)(), true)
    }

    fn write_report(&self, scope: ScopeId, report: &Report) -> Result<()> {
        let snapshot = self.snapshot();
        let (seen, mut draft) = (
            snapshot.row_in(row_of(scope), scope)?,
            self.draft(&snapshot),
        );
        draft.skip_gate();
        let cell = (column_of(self.node()), encode(report));
        let drafted = draft.update(row_of(scope), &seen, Location::of(scope), [cell]);
        match drafted.and_then(|()| self.commit(draft)) {
            // The node can only hand that scope over, which compares the items themselves.
            Ok(_) | Err(Error::OutOfScope(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The record of a scope that has been given up goes, since the scope may come back from a node with holes.
    fn replace_filled(
        &self,
        snapshot: &Snapshot,
        mut records: BTreeMap<Vec<u8>, Vec<u8>>,
    ) -> Result<()> {
        let (mut draft, mut has_removals) = (self.draft(snapshot), false);
        let mut stored = snapshot.locals(FILLED);
        while let Some((key, value)) = stored.advance()? {
            match records.get(key) {
                Some(record) if record == value => _ = records.remove(key),
                Some(_) => {}
                None => {
                    draft.delete_local(key);
                    has_removals = true;
                }
            }
        }
        for (key, record) in &records {
            draft.put_local(key, record);
        }
        if has_removals || !records.is_empty() {
            draft.skip_gate();
            self.commit(draft)?;
        }
        Ok(())
    }
}
