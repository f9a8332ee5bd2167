//! A tablet that has both lost and been given scopes goes on showing the lost ones until it has the new.
//!
//! Peers send it nothing more of such an *outgoing* scope, so what depends on later work there is held back. The first copy of a
//! new scope usually does. That copy is therefore judged as if the outgoing scopes were hidden, and its merge hides them.
//!
//! Rows that have moved from an outgoing scope to a new one may lack this node's writes. Only hiding the scope has a depot say
//! whether they do (`store/src/moves/borders.rs`). So the outgoing scopes then *give way*: they are hidden just before that merge.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use siding_store::{NodeRole, ScopeId, ScopeSet, Snapshot, Store};

use crate::replica::{Replica, Schedule};

pub(crate) struct Reassignment {
    /// A salvage brings lost scopes back older than the rest, so that queries would see transactions in part.
    may_be_torn: AtomicBool,
    /// Whether the old scopes must go before the new ones can be merged.
    gives_way: AtomicBool,
}

impl Reassignment {
    pub(super) fn new(store: &Store) -> Self {
        let is_salvaged = !matches!(store.snapshot().replacement(), Ok(0));
        Self {
            may_be_torn: AtomicBool::new(is_salvaged || store.needs_salvage()),
            gives_way: AtomicBool::new(false),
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
        gives_way.store(is_under_way, Ordering::Relaxed);
        if is_under_way && !had_given_way {
            // A node that waits for room hands nothing over.
            self.shortages.forget();
            (self.wake)();
        }
    }

    /// Has the outgoing scopes hidden next.
    pub(super) fn give_way(&self, schedule: &mut Schedule) {
        let outgoing = self.outgoing_scopes(&self.store.snapshot());
        self.reassignment.gives_way.store(true, Ordering::Relaxed);
        schedule.to_hide.extend(outgoing);
        (self.wake)();
    }

    fn replaced_scopes(&self, snapshot: &Snapshot) -> BTreeSet<ScopeId> {
        let own = self.store.node();
        let ScopeSet::Only(mut shown) = snapshot.shown_scopes() else {
            return BTreeSet::new();
        };
        let Some(ScopeSet::Only(due)) = self.authority.rights(&own).map(|it| it.read) else {
            return BTreeSet::new();
        };
        if due.is_subset(&shown)
            || self.authority.role(&own) != NodeRole::Tablet
            || self.reassignment.may_be_torn()
        {
            return BTreeSet::new();
        }
        shown.retain(|scope| !due.contains(scope));
        shown
    }

    /// The scopes that this node must hand over and does not hold, since only a stranded batch has rows of them.
    pub fn scopes_of_stranded_batches(&self) -> BTreeSet<ScopeId> {
        self.receipts.unheld_scopes.lock().clone()
    }
}
