//! The one test of whether a copy may be let go.
//!
//! A write is *safe* if two depots have it, or one and its latest backup. No single loss or restore of a node can then take it.
//! A wipe, a table's first move to scopes, the revocation of a depot and its drop of a scope all ask [`Safety`], each about its own [`Claim`].
//! Attachments in custody are held to the same rule by their receipts.
//!
//! Nothing is inferred from what peers were once seen to have. The claim goes in signed *questions* to the depots that hold
//! its scopes, and each answers with a signed *voucher*. Only a tablet's wipe may rest on an earlier voucher, for the very same page,
//! from a depot that does not answer now and is not known to have been restored, revoked or given other scopes since.
//!
//! `claim.rs` says what is asked, `post.rs` carries it, `keeping.rs` is a depot's answer, and `vouchers.rs` remembers those.
//! An answer goes by the depot's heads, by its `holes.rs`, and by the record in `backups.rs`.

mod backups;
mod claim;
mod holes;
mod keeping;
mod post;
mod vouchers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use siding_store::{Dependency, NodeId, ScopeId};
use siding_sync::{Authority, copies};

pub(crate) use self::backups::{heads_in_backup, is_backup_a_loss, record_backup, record_restore};
pub(crate) use self::claim::Claim;
pub(crate) use self::holes::keep_reviewing_holes;
pub(crate) use self::post::{Mailbox, hear};
pub(crate) use self::vouchers::Vouchers;
use crate::Result;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::vouching::{Kept, Page, Risk};

/// How many pages are asked about together.
const PAGES_AT_ONCE: usize = 32;
/// A question and its voucher may each cross several links.
const ROUND_TRIPS: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often a wait looks whether it is cancelled, and whether receipts have come.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How hard an answer is tried for.
#[derive(Clone, Copy)]
pub struct Effort<'a> {
    /// How long a depot is waited for, besides the time that the links take.
    pub patience: Duration,
    /// Nobody is asked again what was asked this recently.
    pub reuse: Duration,
    pub is_cancelled: &'a dyn Fn() -> bool,
}

impl Effort<'_> {
    /// Asks afresh.
    pub fn of(patience: Duration) -> Self {
        Self {
            patience,
            reuse: Duration::ZERO,
            is_cancelled: &|| false,
        }
    }
}

/// Tells what is at risk. `None` always means that all is safe.
pub struct Safety<'a> {
    node: &'a Arc<Node>,
    effort: Effort<'a>,
    /// If this node is leaving the fleet: the only depots that count.
    remaining: Option<&'a [NodeId]>,
    /// Whether this node's own copy counts.
    counts_itself: bool,
    /// Whether regional depots count.
    counts_regional: bool,
    /// Whether a depot that does not answer is taken at its last word.
    trusts_absent: bool,
    /// Whether one depot is enough, although that is not safe.
    takes_one_copy: bool,
}

impl<'a> Safety<'a> {
    pub(crate) fn new(node: &'a Arc<Node>, effort: Effort<'a>) -> Self {
        Self {
            node,
            effort,
            remaining: None,
            counts_itself: true,
            counts_regional: true,
            trusts_absent: false,
            takes_one_copy: false,
        }
    }

    pub(crate) fn counting_only(self, remaining: &'a [NodeId]) -> Self {
        Self {
            remaining: Some(remaining),
            ..self.without_this_node()
        }
    }

    pub(crate) fn without_this_node(self) -> Self {
        Self {
            counts_itself: false,
            ..self
        }
    }

    /// For an act that goes ahead whatever the answer, and only waits for what is on its way.
    pub(crate) fn content_with_one_copy(self) -> Self {
        Self {
            takes_one_copy: true,
            ..self
        }
    }

    /// For an act that takes the regional depots' copies too.
    pub fn on_full_depots(self) -> Self {
        Self {
            counts_regional: false,
            ..self
        }
    }

    /// For these lanes up to these positions, with their ordinary large values.
    pub fn risk_to_heads(&self, heads: &[Dependency]) -> Result<Option<Risk>> {
        // No head tells of such a copy.
        if self.node.has_doubt_in_past_period()? {
            return Ok(Some(Risk::InDoubt));
        }
        let (claim, deadline) = (Claim::of_heads(heads.iter().copied()), self.deadline());
        loop {
            let risk = self.risk_to(&claim)?;
            // A question overtakes the rows that it is about, if those have only just come.
            let is_heard = |it: &Arc<Connection>| {
                !it.line.is_silent() && self.counts(it.peer, ScopeId::GLOBAL)
            };
            let may_be_crossing = self.node.connections().iter().any(is_heard);
            if risk.is_none() || !may_be_crossing || self.is_over(deadline) {
                return Ok(risk);
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    /// For all that this node has now, whoever wrote it, but for its local tables. What was safe stays so when the link goes.
    pub fn risk_to_everything(mut self) -> Result<Option<Risk>> {
        self.trusts_absent = true;
        self.risk_to_node(&Claim::of_node(self.node)?)
    }

    /// The same, with the `claim` of an earlier moment.
    pub(crate) fn risk_to_node(&self, claim: &Claim) -> Result<Option<Risk>> {
        let node = self.node;
        if node.store.is_damaged()
            || node.store.needs_salvage()
            || node.catch_up.waiting().is_some()
        {
            return Ok(Some(Risk::Unknown));
        }
        if let Some(risk) = self.risk_to(claim)? {
            return Ok(Some(risk));
        }
        for page in claim.archived_pages() {
            if self.risk_to_pages(std::slice::from_ref(page))? == Some(Risk::OnNoDepot) {
                return Ok(Some(Risk::OnNoDepot));
            }
        }
        if !node.in_doubt()?.is_empty() {
            return Ok(Some(Risk::InDoubt));
        }
        // After the vouchers, since one may tell of a restore, which takes its depot's receipts back.
        let deadline = self.deadline();
        let is_leaving = self.remaining.is_some() || self.takes_one_copy;
        while node.replica.blobs().unsafe_files(is_leaving)? > 0 {
            if self.is_over(deadline) {
                return Ok(Some(Risk::Attachments));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(None)
    }

    pub(crate) fn risk_to(&self, claim: &Claim) -> Result<Option<Risk>> {
        for pages in claim.pages().chunks(PAGES_AT_ONCE) {
            if let Some(risk) = self.risk_to_pages(pages)? {
                return Ok(Some(risk));
            }
        }
        Ok(None)
    }

    fn risk_to_pages(&self, pages: &[Page]) -> Result<Option<Risk>> {
        let (node, deadline) = (self.node, self.deadline());
        let now = Instant::now();
        let fresh_from = now.checked_sub(self.effort.reuse).unwrap_or(now);
        let mut open = Vec::new();
        for page in pages {
            let mut own = Vec::new();
            if self.counts(node.id, page.scope) {
                own.push(keeping::kept_here(node, page)?);
            }
            if self.judge(page, &own).is_some() {
                let others = self.other_depots_of(page.scope)?;
                let is_asked = !others.is_empty()
                    && (node.vouchers.was_asked_since(page, fresh_from) || post::ask(node, page));
                open.push((page, own, others, is_asked));
            }
        }
        for (page, own, others, is_asked) in open {
            loop {
                let seen = node.vouchers.arrivals.count();
                let is_over = !is_asked || self.is_over(deadline);
                let goes_by_memory = is_over && self.trusts_absent && !self.is_cancelled();
                let since = (!goes_by_memory).then_some(fresh_from);
                let mut answers = node.vouchers.answers(node, page, &others, since);
                let have_all_answered = answers.len() == others.len();
                answers.extend(own.iter().cloned());
                match self.judge(page, &answers) {
                    None => break,
                    risk if have_all_answered || is_over => return Ok(risk),
                    Some(_) => node.vouchers.arrivals.wait(seen, POLL_INTERVAL),
                }
            }
        }
        Ok(None)
    }

    fn judge(&self, page: &Page, answers: &[Vec<Kept>]) -> Option<Risk> {
        if !self.takes_one_copy {
            return judge(page, answers);
        }
        let is_nowhere = |index: usize| answers.iter().all(|it| it[index] == Kept::Not);
        (0..page.entries.len())
            .any(is_nowhere)
            .then_some(Risk::OnNoDepot)
    }

    /// Whether the copy of `scope` that `depot` has is one of those that make it safe.
    fn counts(&self, depot: NodeId, scope: ScopeId) -> bool {
        self.remaining.is_none_or(|it| it.contains(&depot))
            && (self.counts_itself || depot != self.node.id)
            && (self.counts_regional || self.node.holds_everything(depot))
            && is_depot_of(self.node, depot, scope)
    }

    fn other_depots_of(&self, scope: ScopeId) -> Result<BTreeSet<NodeId>> {
        let census = self.node.authority.census()?;
        let depots = census.depots.iter().map(|depot| depot.node);
        // A node that is too old for a feature hears of a new depot only by meeting it.
        let peers = self.node.connections().into_iter().map(|it| it.peer);
        let unlisted = peers.filter(|peer| self.node.is_unlisted(*peer));
        Ok(depots
            .chain(unlisted)
            .filter(|depot| *depot != self.node.id && self.counts(*depot, scope))
            .collect())
    }

    /// Until when to wait for what is asked now.
    fn deadline(&self) -> Instant {
        let connections = self.node.connections();
        let heard = connections.iter().filter(|it| !it.line.is_silent());
        let slowest = heard.map(|it| it.line.reading().round_trip).max();
        let wait = slowest.map(|trip| self.effort.patience + ROUND_TRIPS * trip);
        Instant::now() + wait.unwrap_or_default()
    }

    fn is_over(&self, deadline: Instant) -> bool {
        Instant::now() >= deadline || self.is_cancelled()
    }

    fn is_cancelled(&self) -> bool {
        self.node.is_stopping.load(Ordering::Relaxed) || (self.effort.is_cancelled)()
    }
}

/// Whether `depot` is in good standing, and is to go on holding `scope`.
fn is_depot_of(node: &Node, depot: NodeId, scope: ScopeId) -> bool {
    let member = node.authority.member(depot);
    member.is_some_and(|it| it.holdings.contains(scope))
        && node.is_depot(depot)
        && !node.authority.has_left(&depot)
}

/// Each of `answers` says how one depot keeps the entries of `page`.
fn judge(page: &Page, answers: &[Vec<Kept>]) -> Option<Risk> {
    let mut risk = None;
    for (index, entry) in page.entries.iter().enumerate() {
        let kept = answers.iter().map(|answer| answer[index]);
        let depots = kept.clone().filter(|it| *it != Kept::Not).count();
        if copies::is_safe(depots, kept.max() == Some(Kept::BackedUp)) {
            continue;
        } else if entry.file.is_some() {
            return Some(Risk::Attachments);
        } else if depots == 0 {
            return Some(Risk::OnNoDepot);
        }
        risk = Some(Risk::OnOneDepot);
    }
    risk
}

#[cfg(test)]
mod tests {
    use siding_store::Dot;

    use super::*;
    use crate::vouching::Kept::{BackedUp, Not, OnDisk};
    use crate::vouching::{Entry, kept_in, runs_of};

    #[test]
    fn each_write_needs_two_depots_or_one_and_its_backup() {
        let entry = Entry {
            dot: Dot::MIN,
            file: None,
        };
        let page = Page {
            scope: ScopeId::GLOBAL,
            entries: vec![entry; 2],
        };
        let risk =
            |answers: &[[Kept; 2]]| judge(&page, &Vec::from_iter(answers.iter().map(Vec::from)));
        assert_eq!(risk(&[]), Some(Risk::OnNoDepot));
        assert_eq!(risk(&[[OnDisk, Not]]), Some(Risk::OnNoDepot));
        assert_eq!(risk(&[[BackedUp, OnDisk]]), Some(Risk::OnOneDepot));
        assert_eq!(
            risk(&[[OnDisk, Not], [Not, OnDisk]]),
            Some(Risk::OnOneDepot)
        );
        assert_eq!(risk(&[[BackedUp, BackedUp]]), None);
        assert_eq!(risk(&[[BackedUp, OnDisk], [Not, OnDisk]]), None);
    }

    #[test]
    fn a_short_voucher_vouches_for_no_more() {
        let runs = runs_of(&[OnDisk, OnDisk, BackedUp]);
        let kept = Vec::from_iter(kept_in(&runs).take(4));
        assert_eq!(kept, [OnDisk, OnDisk, BackedUp, Not]);
    }
}
