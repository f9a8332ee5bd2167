//! Finding out that every node of a scope has what this one had, at the cost of one number for each
//! node.
//!
//! A scope has numbered *epochs*. A node answers an epoch by hearing of it, and a depot starts the
//! next once every member that holds the scope has answered. Epochs and answers spread from peer to
//! peer, and are passed on only once the peer has applied all that this node had. So whoever hears
//! of an answer has the rows of the node that gave it. For what a node has during epoch `n`:
//!
//! ```text
//! n + 1   it answers, after having it
//! n + 2   the depot that starts this has heard that answer, so it has it, and so has whoever hears of this epoch
//! n + 3   everybody has answered n + 2. So everybody has it, and all that they wrote before they had it is here.
//! ```
//!
//! Epochs are started only while some node waits for one. Nothing here is signed: a lie makes nodes
//! collect tombstones sooner, which is safe, or later, as silence would.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_store::{Cutoff, NodeId, ScopeId};

use crate::proto::message::{EpochNews, Initials};

const EPOCHS_TO_WAIT: u64 = 3;
/// Far more than a scope has nodes. It bounds what a liar can make a node keep.
const ANSWERS_MAX: usize = 1 << 16;

pub(crate) fn initials(node: &NodeId) -> Initials {
    *node.0.first_chunk().expect("a key has 32 bytes")
}

/// How one scope stands. `edition`, here and below, counts the changes to all scopes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GcEpoch {
    number: u64,
    /// When this node heard of the epoch, in microseconds since 1970.
    pub since: u64,
    /// The last epoch that any node waits for.
    wanted: u64,
    /// Who else has answered, each with the edition in which that was heard.
    answers: BTreeMap<Initials, u64>,
    /// Those of them who have answered the next epoch too.
    early: BTreeSet<Initials>,
    /// The epoch at which this node collects these tombstones.
    due: Option<(u64, Cutoff)>,
    /// The time of the store's [question](siding_store::Store::ask_for_acknowledgements) that the same wait answers.
    #[serde(skip)]
    pub asked_at: Option<u64>,
    /// The editions in which anything last changed, and in which a number did.
    pub changed_in: u64,
    numbered_in: u64,
    /// False after a start, since the last run may have answered a later epoch than it wrote down.
    #[serde(skip)]
    is_certain: bool,
}

impl GcEpoch {
    /// The time of a question follows the rest, if there is one.
    pub(crate) fn encode(&self) -> Vec<u8> {
        match self.asked_at {
            Some(time) => postcard::to_stdvec(&(self, time)),
            None => postcard::to_stdvec(self),
        }
        .expect("GC epochs serialise")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut epoch, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        epoch.asked_at = postcard::from_bytes(rest).ok();
        Some(epoch)
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.number < self.wanted
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.due.is_some()
    }

    pub(crate) fn has_answered(&self, node: &NodeId) -> bool {
        self.answers.contains_key(&initials(node))
    }

    /// Starts to wait until every node has the tombstones that `cutoff` marks off.
    pub(crate) fn wait_for(&mut self, cutoff: Cutoff, edition: u64, clock: u64) {
        let due = self.number + EPOCHS_TO_WAIT + u64::from(!self.is_certain);
        self.due = Some((due, cutoff));
        self.want(due, edition, clock);
    }

    /// The tombstones whose wait is over, and the question that has been answered with it.
    pub(crate) fn take_due(&mut self, edition: u64) -> Option<(Cutoff, Option<u64>)> {
        let (_, cutoff) = self.due.take_if(|(due, _)| *due <= self.number)?;
        self.changed_in = edition;
        Some((cutoff, self.asked_at.take()))
    }

    /// For a depot, once all have answered.
    pub(crate) fn start_next(&mut self, edition: u64, clock: u64) {
        self.move_to(self.number + 1, edition, clock);
    }

    /// `may_lead` is whether the peer is believed that the next epoch has begun.
    pub(crate) fn hear(&mut self, news: EpochNews, may_lead: bool, edition: u64, clock: u64) {
        // No scope has had an epoch for each microsecond, so a liar cannot use the numbers up.
        if news.number > clock {
            return;
        }
        if news.number > self.number + u64::from(!may_lead) {
            self.move_to(news.number, edition, clock);
        }
        self.want(
            news.wanted.min(news.number + EPOCHS_TO_WAIT + 1),
            edition,
            clock,
        );
        for node in news
            .answers
            .into_iter()
            .filter(|_| news.number >= self.number)
        {
            if self.answers.len() < ANSWERS_MAX && !self.answers.contains_key(&node) {
                self.answers.insert(node, edition);
                self.changed_in = edition;
            }
            if news.number > self.number
                && self.answers.contains_key(&node)
                && self.early.insert(node)
            {
                self.changed_in = edition;
            }
        }
    }

    /// What has changed since the edition `told`. `own` is this node, if the peer is to hear of
    /// answers.
    pub(crate) fn news(
        &self,
        scope: ScopeId,
        told: u64,
        own: Option<Initials>,
    ) -> Option<EpochNews> {
        let (is_renumbered, own) = (
            self.numbered_in > told,
            own.filter(|_| self.is_wanted() && self.changed_in > told),
        );
        let heard = self
            .answers
            .iter()
            .filter(|(_, heard_in)| is_renumbered || **heard_in > told);
        let answers = own.map_or_else(Vec::new, |own| {
            heard.map(|(node, _)| *node).chain([own]).collect()
        });
        (is_renumbered || answers.len() > 1).then_some(EpochNews {
            scope,
            number: self.number,
            wanted: self.wanted,
            answers,
        })
    }

    fn want(&mut self, wanted: u64, edition: u64, clock: u64) {
        if wanted > self.wanted {
            self.since = if self.is_wanted() { self.since } else { clock };
            (self.wanted, self.changed_in, self.numbered_in) = (wanted, edition, edition);
        }
    }

    /// A leap means epochs that this node never answered, as after a restore. They prove nothing,
    /// so the wait grows to match.
    fn move_to(&mut self, number: u64, edition: u64, clock: u64) {
        let is_leap = number > self.number + 1;
        if let Some((due, _)) = self.due.as_mut().filter(|_| is_leap) {
            *due += number - self.number;
            self.wanted = self.wanted.max(*due);
        }
        self.answers = std::mem::take(&mut self.early)
            .into_iter()
            .filter(|_| !is_leap)
            .map(|node| (node, edition))
            .collect();
        (self.number, self.since, self.is_certain) = (number, clock, true);
        (self.changed_in, self.numbered_in) = (edition, edition);
    }
}
