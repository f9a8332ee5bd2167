//! Writing the records that no change calls for: for members' new scopes, for a hand-over, and for rows that moved before there were records.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_crdt::{Dependency, Head, NodeId, ScopeId, ScopeSet, VersionVector};
use siding_disk::Result;

use crate::gc::forget::without_hidden;
use crate::input::batch::Publication;
use crate::input::terms::Terms;
use crate::keys::{self, Lane};
use crate::moves::borders::Borders;
use crate::moves::borders::arrivals::Arrivals;
use crate::moves::borders::clerk::{Change, Findings};
use crate::moves::borders::doubts::{Before, Doubt};
use crate::read::snapshot::{Snapshot, row_key};
use crate::shared::Shared;
use crate::size::Size;
use crate::store::Store;
use crate::write::merge::Publisher;

/// A local key, which says that every row here that has moved has had its arrival recorded.
const ARE_ARRIVALS_RECORDED: &[u8] = b"store/arrivals recorded";
const ROWS_AT_ONCE: usize = 1024;

impl Store {
    /// Tells a depot which scopes each member holds, and has it write the clearances that those members lack. It clears what one
    /// scope's heads name only for the scopes that somebody holds with that one, or each move would write in all that rows have gone to.
    pub fn set_scope_groups(&self, holdings: impl IntoIterator<Item = ScopeSet>) -> Result<()> {
        let mut groups = Vec::new();
        for scopes in holdings {
            if let ScopeSet::Only(scopes) = scopes
                && scopes.len() > 1
            {
                groups.push(scopes);
            }
        }
        groups.sort();
        groups.dedup();
        let is_first = self.pipeline.borders.lock().groups.is_none();
        let unrecorded = match is_first {
            true => self.unrecorded_arrivals()?,
            false => Arrivals::default(),
        };
        // No change may be between writing its records and ending an earlier review.
        let lock = self.shared.commit_lock.lock();
        let mut borders = self.pipeline.borders.lock();
        if borders.groups.as_ref() == Some(&groups) {
            return Ok(());
        }
        borders.groups = Some(groups);
        let has_unrecorded = !unrecorded.0.is_empty();
        if !borders.has_moves && !has_unrecorded {
            return Ok(());
        }
        borders.review.get_or_insert_default().absorb(unrecorded);
        drop(borders);
        let now = self.snapshot();
        if !has_unrecorded && !self.lacks_records(&now, &now.shown_scopes())? {
            self.pipeline.borders.lock().end_review();
            return Ok(());
        }
        drop(lock);
        let mut nothing = Publication::new(Vec::new(), VersionVector::new());
        nothing.put_local(ARE_ARRIVALS_RECORDED, &[]);
        self.publish(nothing)
    }

    /// Writes the records that [hiding](Store::hide_scopes) these scopes would, and goes on showing them. Depots answer with the
    /// clearances that a merge needs to bring other scopes in their place.
    pub fn announce_hand_over(&self, outgoing: &BTreeSet<ScopeId>) -> Result<()> {
        let lock = self.shared.commit_lock.lock();
        let now = self.snapshot();
        if !self.lacks_records(&now, &without_hidden(&now.shown_scopes(), outgoing))? {
            return Ok(());
        }
        drop(lock);
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        publisher.staged.plan.outgoing = outgoing.clone();
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }

    /// Whether a change of nothing, after which the node had the scopes `shown`, would write any. It needs the commit lock.
    fn lacks_records(&self, now: &Snapshot, shown: &ScopeSet) -> Result<bool> {
        let trial = Change {
            borders: &self.pipeline.borders,
            recent: &self.shared.recent,
            now,
            origin: self.shared.writers.read().origin(Size::Small),
            heads: &VersionVector::new(),
            shown,
        };
        Ok(!trial.records(Findings::default())?.heads.is_empty())
    }

    /// Those of the rows that have moved, unless they have been gone through before. Folders of format 7 have no records.
    fn unrecorded_arrivals(&self) -> Result<Arrivals> {
        let (snapshot, mut arrivals) = (self.snapshot(), Arrivals::default());
        if snapshot.local(ARE_ARRIVALS_RECORDED)?.is_some() {
            return Ok(arrivals);
        }
        let wanderers = snapshot.scan_prefix(&[keys::WANDERER], 0);
        let mut wanderers = wanderers.decoded(|key, _| row_key(key));
        loop {
            let keys: Vec<_> = wanderers
                .by_ref()
                .take(ROWS_AT_ONCE)
                .collect::<Result<_>>()?;
            for (key, row) in keys.iter().zip(snapshot.documents(&keys)?) {
                arrivals.add(*key, &row?, false, None);
            }
            if keys.len() < ROWS_AT_ONCE {
                return Ok(arrivals);
            }
        }
    }
}

impl Store {
    pub fn borders(&self) -> BorderView {
        BorderView {
            shared: self.shared.clone(),
            borders: self.pipeline.borders.clone(),
        }
    }
}

/// Answers questions about moves, by the store's newest heads.
#[derive(Clone)]
pub struct BorderView {
    shared: Arc<Shared>,
    borders: Arc<Mutex<Borders>>,
}

impl BorderView {
    pub fn node(&self) -> NodeId {
        self.shared.key.id()
    }

    /// Whether [`Store::set_scope_groups`] could have anything to do.
    pub fn needs_scope_groups(&self) -> bool {
        let borders = self.borders.lock();
        borders.has_moves || borders.groups.is_none()
    }

    /// Each scope that rows have lived in, with each that they have since come into, as far as this node has heard.
    pub fn crossed(&self) -> Vec<[ScopeId; 2]> {
        let borders = self.borders.lock();
        let all = borders.by_origin.values();
        all.flat_map(|border| border.crossed()).collect()
    }

    /// Says that no row can move out of `scopes` without this node's writes. Giving them up then leaves no record of a hand-over,
    /// which every node would keep for good.
    pub fn set_settled(&self, scopes: BTreeSet<ScopeId>) {
        self.borders.lock().settled = scopes;
    }

    /// The doubts that this node has.
    pub fn doubts(&self) -> Vec<Doubt> {
        let shown = self.shared.snapshot().shown_scopes();
        let borders = self.borders.lock();
        let all = borders.by_origin.values();
        all.flat_map(|border| border.doubts(&shown, None)).collect()
    }

    /// Doubts that this node does not have now, and would have if it merged `heads` and then showed the scopes `shown`. They
    /// need not be all, but each of the heads that has a part in any has one in these.
    pub fn new_doubts(&self, heads: &[(Lane, &Head)], shown: &ScopeSet) -> Vec<Doubt> {
        let (shown_now, node) = (self.shared.snapshot().shown_scopes(), self.node());
        let borders = self.borders.lock();
        let mut doubts = Vec::new();
        for (origin, preview) in borders.preview(heads, *shown != shown_now) {
            // A node that shows both scopes clears these itself, unless the merge finds that the moves were of one row.
            let clears_itself = shown.contains(origin) && !borders.has_met_race;
            let before = Before {
                border: &borders.border(origin),
                shown: &shown_now,
            };
            doubts.extend((preview.border).new_doubts(&before, (shown, node), clears_itself));
            if shown.contains(origin) && !shown_now.contains(origin) {
                doubts.extend(preview.border.doubts_of_gain(shown));
            }
        }
        doubts
    }

    /// What `node` has written in scopes that it then gave up, if rows have left those. It waits for a clearance of these.
    pub fn writes_handed_over_by(&self, node: NodeId) -> Vec<Dependency> {
        let borders = self.borders.lock();
        let all = borders.by_origin.values();
        all.flat_map(|border| border.handed_over_by(node)).collect()
    }
}
