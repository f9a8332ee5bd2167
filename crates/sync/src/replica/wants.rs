//! What this node's held batches wait for, and what its peers have said of theirs and of their own
//! peers'. `session/passing.rs` tells it on and acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{Dependency, NodeId, ScopeId, ScopeSet, Snapshot};

use crate::apply::readiness::Judge;
use crate::error::Result;
use crate::proto::manifest::{Lane, Span};
use crate::proto::message::Want;
use crate::replica::Replica;
use crate::replica::ways::Ways;

/// A want goes no further, so one that goes round in a circle dies out.
pub(super) const HOPS_MAX: u8 = 8;
/// How long a survey is used although something has changed.
const SURVEY_LIFE: Duration = Duration::from_secs(1);

/// What a node and its peers wait for.
#[derive(Default)]
pub(crate) struct Wants {
    is_any_held: AtomicBool,
    /// Counts the changes to the transfers, to `heard` and to `ways`.
    changes: AtomicU64,
    /// By the number of the round's `Passer` that heard them.
    pub heard: Mutex<BTreeMap<u64, (NodeId, Vec<Want>)>>,
    pub ways: Mutex<Ways>,
    /// By the number of each one's `Passer`.
    pub depots_in_reach: Mutex<BTreeMap<u64, NodeId>>,
    /// The scopes in which peers have waited for something since this node began to hide a scope, each with such a peer.
    ///
    /// A hidden scope that is given back is not fetched before a depot has taken it over. But the
    /// depot may hold this node's batch back for rows of that very scope, from a tablet that reaches
    /// it only through this node. So those rows are fetched, and are passed on if they cannot be applied.
    /// The same goes for one of the [`returning_scopes`], which is not fetched before the other new ones are gained.
    pub scopes_to_carry: Mutex<BTreeSet<(ScopeId, NodeId)>>,
    survey: Mutex<Option<Arc<Survey>>>,
}

/// The number of changes, and the store's sequence.
pub(crate) type Moment = (u64, u64);

/// The wants that this node could not meet at one moment, each with the peer that told of it.
pub(crate) struct Survey {
    pub moment: Moment,
    taken_at: Instant,
    pub wants: Vec<(Option<NodeId>, Want)>,
}

/// The scopes that the node has written in and given up, and does not hold again yet.
pub(crate) fn returning_scopes(snapshot: &Snapshot) -> Result<BTreeSet<ScopeId>> {
    let mut scopes = BTreeSet::from_iter(snapshot.handed_over_writes()?.iter().map(|it| it.scope));
    scopes.retain(|scope| !snapshot.holdings().contains(*scope));
    Ok(scopes)
}

impl Wants {
    /// Takes in that the transfers have been judged again.
    pub(crate) fn note_judgement(&self, is_any_held: bool) {
        self.is_any_held.store(is_any_held, Ordering::Relaxed);
        self.count_change();
    }

    /// As of the last judgement.
    pub(crate) fn is_any_held(&self) -> bool {
        self.is_any_held.load(Ordering::Relaxed)
    }

    pub(crate) fn count_change(&self) -> u64 {
        self.changes.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn are_none(&self) -> bool {
        !self.is_any_held() && self.heard.lock().is_empty() && !self.ways.lock().is_any_sought()
    }

    pub(crate) fn moment(&self, replica: &Replica) -> Moment {
        let changes = self.changes.load(Ordering::Relaxed);
        (changes, replica.store.snapshot().sequence())
    }

    fn all_heard(&self) -> Vec<(Option<NodeId>, Want)> {
        let mut all = Vec::new();
        for (peer, wants) in self.heard.lock().values() {
            all.extend(wants.iter().map(|want| (Some(*peer), want.clone())));
        }
        all
    }

    /// What other nodes have said that they hold batches of `sender` back for, and this node lacks.
    pub(crate) fn awaited_elsewhere(
        &self,
        replica: &Replica,
        sender: &NodeId,
    ) -> Result<Vec<Dependency>> {
        let mut heard = self.all_heard();
        heard.retain(|(_, want)| want.senders.contains(sender));
        let (view, authority) = (replica.view(), &*replica.authority);
        let unmet = Judge::new(&view, authority).still_wanted(heard)?;
        let awaited = unmet.iter().map(|(_, want)| want.span.dependency());
        Ok(awaited.collect())
    }

    /// What any batch waits for in `lanes`, here or on a node that has told this one.
    pub(crate) fn awaited_in(
        &self,
        replica: &Replica,
        lanes: &BTreeSet<Lane>,
    ) -> Result<Vec<Dependency>> {
        let view = replica.view();
        let judge = Judge::new(&view, &*replica.authority);
        let mut wants = self.all_heard();
        wants.extend(judge.wants()?.into_iter().map(|want| (None, want)));
        wants.retain(|(_, want)| lanes.contains(&want.span.lane));
        let unmet = judge.still_wanted(wants)?;
        Ok(unmet
            .iter()
            .map(|(_, want)| want.span.dependency())
            .collect())
    }

    /// All sessions share one, since it has every transfer judged again.
    pub(crate) fn survey(&self, replica: &Replica, now: Instant) -> Result<Arc<Survey>> {
        let mut latest = self.survey.lock();
        let moment = self.moment(replica);
        if let Some(survey) = &*latest
            && (survey.moment == moment || now < survey.taken_at + SURVEY_LIFE)
        {
            return Ok(survey.clone());
        }
        let view = replica.view();
        let judge = Judge::new(&view, &*replica.authority);
        let mut wants = Vec::from_iter(judge.wants()?.into_iter().map(|want| (None, want)));
        for (_, want) in &mut wants {
            // A depot can release these itself, and has thousands of senders.
            if *judge.held_scopes() == ScopeSet::Everything {
                want.senders.clear();
            }
        }
        for (peer, mut want) in self.all_heard() {
            // A release here must give up nothing that is staged elsewhere, so that is fetched. It is not taken on a tablet's word.
            if *judge.held_scopes() == ScopeSet::Everything {
                let staged = Want {
                    span: Span {
                        lane: want.span.lane,
                        from: 0,
                        to: want.surviving.min(want.span.to),
                    },
                    surviving: 0,
                    hops: 0,
                    senders: BTreeSet::new(),
                };
                wants.push((None, staged));
            }
            if want.hops < HOPS_MAX {
                want.hops += 1;
                wants.push((peer, want));
            }
        }
        let survey = Arc::new(Survey {
            moment,
            taken_at: now,
            wants: judge.still_wanted(wants)?,
        });
        *latest = Some(survey.clone());
        Ok(survey)
    }
}
