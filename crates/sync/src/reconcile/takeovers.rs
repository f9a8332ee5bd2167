//! Counting the peers that have taken a scope over, until there are enough for this node to drop it.
//!
//! For a tablet one depot is enough. A regional depot may need several, and each must still stand by its word when the
//! last is in. So a peer counts only for as long as the round lasts in which it passed the [hand-over](super::hand_over):
//! that ends with its connection, and when it is no longer to hold the scope itself.
//!
//! A depot's copy may be one of the two that make a write [safe](crate::copies). So a depot also waits for an answer to a
//! [`PendingDrop`]. While that is no, it hides the scopes, and goes on offering them to any depot that lacks their rows.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use siding_store::{NodeId, ScopeId, ScopeSet, Snapshot};

use crate::authority::Authority;
use crate::error::Result;
use crate::reconcile::sets::ALL_WRITERS;

/// Scopes that a peer has all of, so that this node can give them up.
pub(crate) struct ScopeDrop {
    pub peer: NodeId,
    /// The scopes that the node goes on holding.
    pub keep: ScopeSet,
    /// The peer has all of this in the other scopes.
    pub delivered: Snapshot,
}

/// A peer's word that it has taken scopes over. It stands for as long as this is kept.
pub(crate) struct Word;

struct Takeover {
    word: Weak<Word>,
    scopes: ScopeDrop,
    /// Whether those are safe without this node, once that has been answered.
    is_safe: Option<bool>,
}

/// The question whether some scopes, which a peer has taken over, are [safe](crate::copies) without this node.
pub struct PendingDrop {
    /// They are the scopes outside these.
    pub keep: ScopeSet,
    /// What this node has of them.
    pub snapshot: Snapshot,
    word: Weak<Word>,
}

#[derive(Default)]
pub(crate) struct Takeovers(Vec<Takeover>);

/// What is to be done with the scopes that have been taken over.
#[derive(Default)]
pub(crate) struct Due {
    pub drop: Option<ScopeDrop>,
    /// Those that have to stay, and so must go out of sight. `None` if no drop is put off.
    pub put_off: Option<BTreeSet<ScopeId>>,
}

impl Takeovers {
    pub(crate) fn add(&mut self, scopes: ScopeDrop) -> Arc<Word> {
        let word = Arc::new(Word);
        self.0.push(Takeover {
            word: Arc::downgrade(&word),
            scopes,
            is_safe: None,
        });
        word
    }

    /// The takeovers that are not known to be safe. `now` is the newest snapshot.
    pub(crate) fn pending(&mut self, now: &Snapshot) -> Result<Vec<PendingDrop>> {
        let mut pending = Vec::new();
        for takeover in &mut self.0 {
            if takeover.word.strong_count() == 0 || takeover.is_safe == Some(true) {
                continue;
            }
            // A backup may be a day away, and an old snapshot would keep all that is overwritten meanwhile.
            if takeover.scopes.is_unchanged_in(now)? {
                takeover.scopes.delivered = now.clone();
            }
            pending.push(PendingDrop {
                keep: takeover.scopes.keep.clone(),
                snapshot: takeover.scopes.delivered.clone(),
                word: takeover.word.clone(),
            });
        }
        Ok(pending)
    }

    pub(crate) fn answer(&mut self, question: &PendingDrop, is_safe: bool) {
        let mut takeovers = self.0.iter_mut();
        if let Some(takeover) = takeovers.find(|it| it.word.ptr_eq(&question.word)) {
            takeover.is_safe = Some(is_safe);
        }
    }

    /// What the node `own` is to do now. A drop uses the takeovers up, since it ends every round.
    ///
    /// `may_keep_only` says whether the held batches allow a drop that leaves just some scopes.
    pub(crate) fn take_due(
        &mut self,
        own: NodeId,
        authority: &dyn Authority,
        mut may_keep_only: impl FnMut(&ScopeSet) -> Result<bool>,
    ) -> Result<Due> {
        self.0.retain(|it| it.word.strong_count() > 0);
        // A drop fails if its scopes have changed since its snapshot. So the later ones are of the same rows.
        self.0.sort_by_key(|it| it.scopes.delivered.sequence());
        let mut due = Due::default();
        for (index, takeover) in self.0.iter().enumerate() {
            let first = &takeover.scopes;
            let (held, mut keep) = (first.delivered.holdings(), first.keep.clone());
            let mut going = BTreeSet::new();
            for scope in first.scopes()? {
                let later = self.0[index..].iter().map(|it| &it.scopes);
                let takers = later.filter(|it| !it.keep.contains(scope));
                let takers = BTreeSet::from_iter(takers.map(|it| it.peer));
                if may_drop(scope, &takers, (own, &first.delivered), authority) {
                    going.insert(scope);
                } else {
                    keep = keep.union(&ScopeSet::only([scope]));
                }
            }
            if authority.is_a_counted_copy() && !going.is_empty() {
                let Some(is_safe) = takeover.is_safe else {
                    continue;
                };
                if !is_safe {
                    // A node that holds everything can hide nothing. It comes to hold just these, by a drop that takes no row.
                    keep = keep.union(&ScopeSet::only(going.iter().copied()));
                    due.put_off.get_or_insert_default().extend(&going);
                }
            }
            if keep.includes(held) {
                continue;
            }
            if !may_keep_only(&keep)? {
                due.put_off.get_or_insert_default().extend(going);
                continue;
            }
            due.drop = Some(ScopeDrop {
                peer: first.peer,
                keep,
                delivered: first.delivered.clone(),
            });
            self.0.clear();
            break;
        }
        Ok(due)
    }
}

impl ScopeDrop {
    /// Those that the peer has taken over.
    fn scopes(&self) -> Result<Vec<ScopeId>> {
        let mut scopes = match self.delivered.holdings() {
            ScopeSet::Only(held) => Vec::from_iter(held.iter().copied()),
            ScopeSet::Everything => self.delivered.scopes()?,
        };
        scopes.retain(|scope| !self.keep.contains(*scope));
        Ok(scopes)
    }

    /// Whether the peer's word is as good for `later` as for the snapshot that it was given for.
    fn is_unchanged_in(&self, later: &Snapshot) -> Result<bool> {
        let held = later.holdings();
        if held != self.delivered.holdings() || *held == ScopeSet::Everything {
            return Ok(false);
        }
        for scope in self.scopes()? {
            let heads = |snapshot: &Snapshot| snapshot.head_summary(scope, ALL_WRITERS);
            if heads(later)? != heads(&self.delivered)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn may_drop(
    scope: ScopeId,
    takers: &BTreeSet<NodeId>,
    (own, snapshot): (NodeId, &Snapshot),
    authority: &dyn Authority,
) -> bool {
    let is_given_back = authority
        .rights(&own)
        .is_some_and(|it| it.read.contains(scope));
    // A hidden scope that is given back is dropped only to be fetched anew. A depot may have vouched for it, and catches it up instead.
    if is_given_back {
        return snapshot.hidden_scopes().contains(&scope) && !authority.is_a_counted_copy();
    }
    authority.has_enough_copies(scope, takers)
}
