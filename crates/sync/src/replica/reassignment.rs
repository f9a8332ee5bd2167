//! A tablet that has both lost and been given scopes goes on showing the lost ones until it has the new.
//!
//! Peers send it nothing more of such an *outgoing* scope, so what depends on later work there is held back. The first copy of a
//! new scope usually does. That copy is therefore judged as if the outgoing scopes were hidden, and its merge hides them.
//!
//! Rows that have moved from an outgoing scope to a new one may lack this node's writes. A depot says whether they do once it
//! hears of the hand-over (`store/src/moves/borders.rs`), so that is announced at once, and the copy waits for the answer.
//!
//! The same goes for a period that has been cut off while a tablet was away. The batch that is held back for its sake has the rows
//! that were carried out of it, so that batch's merge hides it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use siding_store::{NodeRole, ScopeId, ScopeSet, Snapshot, Store};

use crate::error::Result;
use crate::replica::Replica;

pub(crate) struct Reassignment {
    /// A salvage brings lost scopes back older than the rest, so that queries would see transactions in part.
    may_be_torn: AtomicBool,
    /// Whether the disk has proved too small for both the old scopes and the new.
    gives_way: AtomicBool,
    /// The outgoing scopes that were last announced, and the [last merge](Snapshot::last_merge) by then.
    announced: Mutex<(BTreeSet<ScopeId>, u64)>,
}

impl Reassignment {
    pub(super) fn new(store: &Store) -> Self {
        let is_salvaged = !matches!(store.snapshot().replacement(), Ok(0));
        Self {
            may_be_torn: AtomicBool::new(is_salvaged || store.needs_salvage()),
            gives_way: AtomicBool::new(false),
            announced: Mutex::default(),
        }
    }

    /// Whether the scopes that the node has lost must go out of sight at once.
    pub(crate) fn may_be_torn(&self) -> bool {
        self.may_be_torn.load(Ordering::Relaxed)
    }
}

impl Replica {
    /// Says that no salvage has left a lost scope on show. Until then, a folder that was ever salvaged keeps no outgoing scope.
    pub fn note_whole(&self) {
        let flag = &self.reassignment.may_be_torn;
        flag.store(false, Ordering::Relaxed);
    }

    /// The scopes that this node has lost, and shows until it has its new ones.
    pub(crate) fn outgoing_scopes(&self, snapshot: &Snapshot) -> BTreeSet<ScopeId> {
        if self.reassignment.gives_way.load(Ordering::Relaxed) {
            return BTreeSet::new();
        }
        self.replaced_scopes(snapshot)
    }

    /// Gives the outgoing scopes up first if a batch has not fitted beside them, or the tablet would be stuck with them.
    pub(super) fn review_reassignment(&self) {
        let gives_way = &self.reassignment.gives_way;
        let had_given_way = gives_way.load(Ordering::Relaxed);
        if !had_given_way && !self.shortages.lacks_room() {
            return;
        }
        let is_under_way = !self.replaced_scopes(&self.store.snapshot()).is_empty();
        if !is_under_way {
            gives_way.store(false, Ordering::Relaxed);
            self.shortages.set_aside();
        } else if !had_given_way && self.shortages.has_fresh_lack_of_room() {
            gives_way.store(true, Ordering::Relaxed);
            self.ask_for_batches_again();
        } else if self.shortages.forget_set_aside() {
            // What did not fit before the reassignment says nothing of the new scopes, so those get their try.
            (self.wake)();
        }
    }

    /// Lets every peer whose batch has not fitted send again at once.
    pub fn ask_for_batches_again(&self) {
        self.shortages.forget();
        (self.wake)();
    }

    /// Whether some peer's batch has found the disk full since then, and none of its later ones has fitted.
    pub fn has_found_disk_full(&self) -> bool {
        self.shortages.was_any_full()
    }

    /// Those of the scopes `to_hide` that are periods of a tablet's own regions, while it holds a batch back.
    pub(super) fn periods_to_hide_by_merge(
        &self,
        to_hide: &BTreeSet<ScopeId>,
    ) -> BTreeSet<ScopeId> {
        let own = self.store.node();
        if to_hide.is_empty()
            || !self.wants.is_any_held()
            || self.authority.role(&own) != NodeRole::Tablet
            || self.reassignment.may_be_torn()
        {
            return BTreeSet::new();
        }
        let rights = self.authority.rights(&own);
        let is_period = |scope: &ScopeId| {
            rights
                .as_ref()
                .is_some_and(|it| it.read.has_region_of(*scope))
        };
        to_hide.iter().copied().filter(is_period).collect()
    }

    /// The outgoing scopes and those `periods`, if there may be more to say of their hand-over.
    pub(super) fn scopes_to_announce(
        &self,
        periods: &BTreeSet<ScopeId>,
    ) -> Option<BTreeSet<ScopeId>> {
        let snapshot = self.store.snapshot();
        let due = (
            &self.outgoing_scopes(&snapshot) | periods,
            snapshot.last_merge(),
        );
        (!due.0.is_empty() && due != *self.reassignment.announced.lock()).then_some(due.0)
    }

    /// If it fails, the merge that swaps the scopes has it tried again.
    pub(super) fn announce_hand_over(&self, outgoing: &BTreeSet<ScopeId>) -> Result<()> {
        let outcome = self.store.announce_hand_over(outgoing);
        let last_merge = self.store.snapshot().last_merge();
        *self.reassignment.announced.lock() = (outgoing.clone(), last_merge);
        Ok(outcome?)
    }

    /// Takes in that a client has written something since the hand-over was announced.
    pub(super) fn announce_again(&self) {
        self.reassignment.announced.lock().0.clear();
    }

    fn replaced_scopes(&self, snapshot: &Snapshot) -> BTreeSet<ScopeId> {
        let own = self.store.node();
        let ScopeSet::Only(shown) = snapshot.shown_scopes() else {
            return BTreeSet::new();
        };
        let Some(ScopeSet::Only(due)) = self.authority.rights(&own).map(|it| it.read) else {
            return BTreeSet::new();
        };
        if shown.includes(&due)
            || self.authority.role(&own) != NodeRole::Tablet
            || self.reassignment.may_be_torn()
        {
            return BTreeSet::new();
        }
        shown.minus(&due).to_set()
    }

    /// The scopes that this node must hand over and does not hold, since only a stranded batch has rows of them.
    pub fn scopes_of_stranded_batches(&self) -> BTreeSet<ScopeId> {
        self.receipts.unheld_scopes.lock().clone()
    }
}
