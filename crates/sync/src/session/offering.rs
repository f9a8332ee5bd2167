//! Finding out whether a peer lacks the batches that this node holds back, before they are [passed on](super::passing).
//!
//! ```text
//! Holds  the heads of my held batches   ---->
//!                                       <----  Keeps  those that are safe here, and what I lack of the others
//! the batches that have what it lacks   ---->
//!                                       <----  Keeps  again, whenever that changes
//! ```
//!
//! A peer does not lack what is on its way to it. So a mate's week crosses a poor link only if nobody else is sending it.

use std::collections::BTreeMap;

use siding_store::{Dependency, ScopeSet, Seq};

use crate::apply::readiness::Judge;
use crate::error::{Error, Result};
use crate::proto::manifest::{Lane, Span};
use crate::proto::message::{Body, Keeping};
use crate::replica::Replica;
use crate::staging::transfer::{Transfer, reach};
use crate::staging::view::InboxView;

/// For one message. The others are named once those are kept.
const HEADS_MAX: usize = 1 << 14;

/// One round's part in this, in both directions.
#[derive(Default)]
pub(crate) struct Offering {
    told: Vec<Dependency>,
    /// How far the peer has said that it keeps each lane that it was offered.
    pub kept: BTreeMap<Lane, Seq>,
    pub lacking: Vec<Span>,
    heard: Vec<Dependency>,
    answered: Keeping,
}

impl Offering {
    /// Whether neither side has anything on offer.
    pub(crate) fn is_quiet(&self) -> bool {
        self.told.is_empty() && self.heard.is_empty()
    }

    /// Names those of `heads` that the peer is not known to keep, unless it has been told just those.
    pub(crate) fn offer(&mut self, mut heads: Vec<Dependency>) -> Option<Body> {
        heads.retain(|head| self.kept.get(&head.lane()) < Some(&head.position));
        // The furthest of each lane stands for the rest.
        heads.sort_unstable_by(|one, other| other.cmp(one));
        heads.dedup_by_key(|head| head.lane());
        heads.truncate(HEADS_MAX);
        if heads.is_empty() {
            self.lacking.clear();
        }
        let is_news = std::mem::replace(&mut self.told, heads.clone()) != heads;
        is_news.then_some(Body::Holds { heads })
    }

    /// Takes in what the peer holds back. The two nodes share `scopes`.
    pub(crate) fn hear_offer(&mut self, heads: Vec<Dependency>, scopes: &ScopeSet) -> Result<()> {
        if heads.len() > HEADS_MAX {
            return Err(Error::Malformed("it lists too much"));
        }
        if !heads.iter().all(|head| scopes.contains(head.scope)) {
            return Err(Error::Forbidden(
                "it offers a scope that the two nodes do not share".into(),
            ));
        }
        (self.heard, self.answered) = (heads, Keeping::default());
        Ok(())
    }

    pub(crate) fn hear_answer(&mut self, answer: Keeping) -> Result<()> {
        if answer.kept.len() + answer.lacking.len() > HEADS_MAX {
            return Err(Error::Malformed("it lists too much"));
        }
        // An answer to an earlier offer is followed by one to the present one.
        for head in answer.kept {
            if self.told.binary_search_by(|it| head.cmp(it)).is_ok() {
                self.kept.insert(head.lane(), head.position);
            }
        }
        self.lacking = answer.lacking;
        Ok(())
    }

    /// How this node stands with what the peer has offered, unless the peer has been told that.
    pub(crate) fn answer(&mut self, replica: &Replica) -> Result<Option<Body>> {
        if self.heard.is_empty() {
            return Ok(None);
        }
        let answer = keeping(&self.heard, &replica.view(), replica)?;
        let is_news = std::mem::replace(&mut self.answered, answer.clone()) != answer;
        Ok(is_news.then_some(Body::Keeps(answer)))
    }
}

fn keeping(heads: &[Dependency], view: &InboxView, replica: &Replica) -> Result<Keeping> {
    let authority = &*replica.authority;
    let rights = authority.rights(&replica.store.node());
    let mut staged = Judge::new(view, authority).passable()?;
    // This node is getting rid of the others, perhaps on the word of this very peer.
    staged.retain(|it| rights.as_ref().is_some_and(|own| it.lies_within(&own.read)));
    let mut flushed = staged.clone();
    flushed.retain(|it| it.flushed_bytes == it.bytes);
    let is_coming = |it: &&Transfer| it.is_applying() || it.is_receiving() && !it.timing.is_silent;
    let coming = Vec::from_iter(view.transfers.iter().filter(is_coming));

    let mut keeping = Keeping::default();
    for head in heads {
        let (lane, to) = (head.lane(), head.position);
        let applied = view.applied(lane)?;
        let from = reach(lane, applied, &staged);
        let will_bring = |it: &&Transfer| {
            let index = it.manifest.find(lane);
            index.is_some_and(|index| it.manifest.spans[index].to >= to)
        };
        if reach(lane, applied, &flushed) >= to {
            keeping.kept.push(*head);
        } else if from < to && !coming.iter().any(will_bring) {
            keeping.lacking.push(Span { lane, from, to });
        }
    }
    Ok(keeping)
}
