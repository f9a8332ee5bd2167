//! What one run of a depot does about the right to change the schema: a state machine with no disk, lock or clock.
//!
//! The right is the node's. Its transactions share it, since their locks order them as they do in PostgreSQL.

use std::collections::BTreeMap;
use std::time::Duration;

use siding_members::Heirs;
use siding_store::NodeId;

use super::chain::{Chain, Link, Request, Run, RunId, Write};
use crate::schema::catalog::Digest;

/// How often a run that waits says so again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// A request that has not been said again for so long is refused. Its run may be dead, and could not return the right.
const REQUEST_LIFE: Duration = Duration::from_secs(5);

/// Transactions that overlap could keep the right for ever. So no new one joins them once another run has waited this long.
const TURN: Duration = Duration::from_secs(2);

/// In a fleet with no link, how long the founder has to answer before a depot that waits takes its place.
/// If several wait, all but one give it longer, and so hear of that one's claim first.
const FIRST_CLAIM_AFTER: Duration = Duration::from_secs(4);
const LATER_CLAIM_AFTER: Duration = Duration::from_secs(8);

/// The digest of no schema. That of an empty one is 0.
const NO_SCHEMA: Digest = Digest::MAX;

/// All that a decision goes by.
pub(super) struct View<'a> {
    pub chain: &'a Chain,
    /// Of the schema in the same snapshot.
    pub schema: Digest,
    pub heirs: &'a Heirs,
    /// Those who ask for the right and are too old for a feature. They would never hear of a loan, and so never return it.
    pub too_old: &'a [NodeId],
    /// Whether this folder is a copy, and another depot that it has yet to hear from may know of later links.
    pub may_be_behind: bool,
    /// Since the run began.
    pub now: Duration,
    /// The wall clock. It only makes the later of two takings win.
    pub micros: u64,
}

impl View<'_> {
    /// What a link that changes nothing vouches for.
    fn schema_to_pass_on(&self) -> Option<Digest> {
        if self.chain.is_inherited() {
            None
        } else if self.chain.vouches_for(self.schema) {
            Some(self.schema)
        } else {
            Some(NO_SCHEMA)
        }
    }
}

/// Why a transaction cannot have the right yet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Obstacle {
    Owner(Option<NodeId>),
    Borrower(NodeId),
    MayBeBehind,
    /// The schema has to be checked first.
    Fork,
    /// The right is about to leave this node, when its present users have ended.
    Leaving,
}

/// One transaction's share in the right. It is void once the node hears that another has used the right.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Ticket {
    progress_of_others: u64,
    checks_begun: u64,
    /// If the transaction is the check after a fork: the schema that it checks.
    checked: Option<Digest>,
}

impl Ticket {
    pub fn is_for_check(self) -> bool {
        self.checked.is_some()
    }
}

pub(super) struct Steward {
    run: Run,
    /// Of its links and requests. One whose commit failed is not used again.
    last_number: u64,
    tickets: Vec<Ticket>,
    checks_begun: u64,
    commit: Option<Commit>,
    /// Whether a transaction has used the right since it came here.
    has_had_turn: bool,
    /// How many transactions wait for the right, and since when some have.
    waiting: usize,
    waiting_since: Duration,
    asked_at: Duration,
    /// The open requests of other runs.
    heard: BTreeMap<RunId, Heard>,
}

/// A commit with a link, from its draft until it has ended.
#[derive(Clone, Copy)]
struct Commit {
    returns_right: bool,
}

struct Heard {
    number: u64,
    first_at: Duration,
    last_at: Duration,
}

impl Steward {
    pub fn new(run: Run) -> Self {
        Self {
            run,
            last_number: 0,
            tickets: Vec::new(),
            checks_begun: 0,
            commit: None,
            has_had_turn: false,
            waiting: 0,
            waiting_since: Duration::ZERO,
            asked_at: Duration::ZERO,
            heard: BTreeMap::new(),
        }
    }

    pub fn start_waiting(&mut self, now: Duration) {
        if self.waiting == 0 {
            self.waiting_since = now;
        }
        self.waiting += 1;
    }

    pub fn stop_waiting(&mut self) {
        self.waiting -= 1;
    }

    /// Lets a transaction share the right, until [`Self::leave`].
    pub fn enter(&mut self, view: &View) -> Result<Ticket, Obstacle> {
        self.require_right(view)?;
        if self.commit.is_some_and(|commit| commit.returns_right) || self.must_yield(view) {
            return Err(Obstacle::Leaving);
        } else if !view.chain.vouches_for(view.schema) {
            return Err(Obstacle::Fork);
        }
        self.has_had_turn = true;
        Ok(self.issue(view, None))
    }

    pub fn owes_check(&self, view: &View) -> bool {
        !view.chain.vouches_for(view.schema) && self.require_right(view).is_ok()
    }

    /// [`Self::enter`] for the check after a fork, if one is owed. It voids all other tickets.
    pub fn enter_to_check(&mut self, view: &View) -> Option<Ticket> {
        if !self.owes_check(view) {
            return None;
        }
        self.checks_begun += 1;
        Some(self.issue(view, Some(view.schema)))
    }

    pub fn leave(&mut self, ticket: Ticket) {
        let place = self.tickets.iter().position(|it| *it == ticket);
        self.tickets
            .swap_remove(place.expect("a ticket is given back once"));
    }

    /// A run's links are written one at a time, so nothing that writes one may be called while this is true.
    pub fn is_committing(&self) -> bool {
        self.commit.is_some()
    }

    /// What a commit that leaves this `schema` must write too, or `None` if its ticket is void. [`Self::end_commit`] follows.
    pub fn begin_commit(&mut self, view: &View, ticket: Ticket, schema: Digest) -> Option<Write> {
        assert!(!self.is_committing());
        let is_as_found = match ticket.checked {
            Some(checked) => checked == view.schema,
            None => view.chain.vouches_for(view.schema),
        };
        if !is_as_found || !self.is_good(view, &ticket) || self.require_right(view).is_err() {
            return None;
        }
        let loan = view.chain.borrower(view.heirs);
        let borrower = loan.filter(|_| self.count_users(view) > 1);
        self.commit = Some(Commit {
            returns_right: borrower != loan,
        });
        Some(self.link(view, self.owner(view), borrower, Some(schema)))
    }

    /// Whether or not it succeeded.
    pub fn end_commit(&mut self) {
        self.commit = None;
    }

    /// Makes this node the owner. Unless it has the right, that is by force, and may be a fork.
    ///
    /// The link vouches for no schema, so a check follows. That would void the tickets of other transactions than the
    /// one with `own`, and so is left out if there are any.
    pub fn take(&mut self, view: &View, own: Option<Ticket>) -> Write {
        let own = own.is_some_and(|it| self.is_good(view, &it));
        let schema = match self.count_users(view) > usize::from(own) {
            true => view.schema_to_pass_on(),
            false => Some(NO_SCHEMA),
        };
        self.claim(view, schema)
    }

    fn claim(&mut self, view: &View, schema: Option<Digest>) -> Write {
        assert!(!self.is_committing());
        let mut link = self.next_link(view, self.run.node, None, schema);
        link.term = link.term.saturating_add(1).max(view.micros);
        Write::Link(self.run.id, link)
    }

    /// Whether neither [`Self::tend`] nor a check has anything to do. It spares the caller a whole [`View`].
    pub fn is_at_rest(&self, chain: &Chain, schema: Digest) -> bool {
        let is_lent_here = |tip: &Link| tip.borrower.is_some_and(|it| it.node == self.run.node);
        self.waiting == 0
            && chain.requests.is_empty()
            && chain.leading_tip().is_some_and(|tip| !is_lent_here(tip))
            && chain.vouches_for(schema)
    }

    /// What to commit now, all at once: it asks, lends and returns. To be called after any change, and while any wait.
    pub fn tend(&mut self, view: &View) -> Vec<Write> {
        self.hear_requests(view);
        let has_right = self.require_right(view).is_ok();
        self.has_had_turn &= has_right;
        let must_ask = self.waiting > 0 && !has_right;
        let has_asked = view.chain.requests.contains_key(&self.run.id);
        let mut writes = Vec::new();
        if must_ask && (!has_asked || view.now >= self.asked_at + ASK_AGAIN_AFTER) {
            self.asked_at = view.now;
            let (node, number) = (self.run.node, self.next_number());
            writes.push(Write::Request(self.run.id, Some(Request { node, number })));
        } else if has_asked && !must_ask {
            writes.push(Write::Request(self.run.id, None));
        }
        if self.is_committing() {
            return writes;
        }

        let loan = view.chain.borrower(view.heirs);
        let is_idle = has_right
            && (self.waiting == 0 || self.must_yield(view))
            && self.count_users(view) == 0
            && view.chain.vouches_for(view.schema);
        if must_ask && self.has_waited_for_founder(view) {
            writes.push(self.claim(view, view.schema_to_pass_on()));
        } else if loan.is_some_and(|it| it.node == self.run.node && it != self.run)
            && !view.may_be_behind
        {
            // An earlier run had it. If there was a fork meanwhile, the owner will check it.
            writes.push(self.link(view, self.owner(view), None, view.schema_to_pass_on()));
        } else if is_idle {
            let borrower = match loan {
                Some(_) => None,
                None => self.answer_requests(view, &mut writes),
            };
            if borrower != loan || view.chain.links.is_empty() {
                writes.push(self.link(view, self.owner(view), borrower, view.schema_to_pass_on()));
            }
        }
        writes
    }

    fn require_right(&self, view: &View) -> Result<(), Obstacle> {
        let owner = view.chain.owner(view.heirs);
        match view.chain.borrower(view.heirs) {
            Some(borrower) if borrower == self.run => Ok(()),
            Some(borrower) => Err(Obstacle::Borrower(borrower.node)),
            None if owner != Some(self.run.node) => Err(Obstacle::Owner(owner)),
            None if view.may_be_behind => Err(Obstacle::MayBeBehind),
            None => Ok(()),
        }
    }

    fn owner(&self, view: &View) -> NodeId {
        view.chain.owner(view.heirs).unwrap_or(self.run.node)
    }

    fn issue(&mut self, view: &View, checked: Option<Digest>) -> Ticket {
        let ticket = Ticket {
            progress_of_others: view.chain.progress_of_others(self.run.id),
            checks_begun: self.checks_begun,
            checked,
        };
        self.tickets.push(ticket);
        ticket
    }

    fn is_good(&self, view: &View, ticket: &Ticket) -> bool {
        ticket.checks_begun == self.checks_begun
            && ticket.progress_of_others == view.chain.progress_of_others(self.run.id)
    }

    fn count_users(&self, view: &View) -> usize {
        let tickets = self.tickets.iter();
        tickets.filter(|it| self.is_good(view, it)).count()
    }

    fn must_yield(&self, view: &View) -> bool {
        let is_overdue =
            |it: &Heard| (it.first_at + TURN..it.last_at + REQUEST_LIFE).contains(&view.now);
        self.has_had_turn && self.heard.values().any(is_overdue)
    }

    fn hear_requests(&mut self, view: &View) {
        let requests = &view.chain.requests;
        self.heard.retain(|run, _| requests.contains_key(run));
        for (run, request) in requests.iter().filter(|(run, _)| **run != self.run.id) {
            let heard = self.heard.entry(*run).or_insert(Heard {
                number: request.number,
                first_at: view.now,
                last_at: view.now,
            });
            if heard.number != request.number {
                (heard.number, heard.last_at) = (request.number, view.now);
            }
        }
    }

    /// Chooses the run that has waited longest, and erases its request and those that are refused.
    fn answer_requests(&self, view: &View, writes: &mut Vec<Write>) -> Option<Run> {
        let mut queue = Vec::from_iter(&self.heard);
        queue.sort_by_key(|(_, heard)| heard.first_at);
        for (&id, heard) in queue {
            writes.push(Write::Request(id, None));
            let node = view.chain.requests[&id].node;
            let may_borrow = view.heirs.of(node) == Some(node) && !view.too_old.contains(&node);
            if view.now < heard.last_at + REQUEST_LIFE && may_borrow {
                return Some(Run { node, id });
            }
        }
        None
    }

    /// A founder that runs writes the first link at once. So with no link, it may have gone before there were any.
    fn has_waited_for_founder(&self, view: &View) -> bool {
        let is_first = view.chain.requests.keys().next() == Some(&self.run.id);
        let patience = match is_first {
            true => FIRST_CLAIM_AFTER,
            false => LATER_CLAIM_AFTER,
        };
        view.chain.links.is_empty() && view.now >= self.waiting_since + patience
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn link(
        &mut self,
        view: &View,
        owner: NodeId,
        borrower: Option<Run>,
        schema: Option<Digest>,
    ) -> Write {
        Write::Link(self.run.id, self.next_link(view, owner, borrower, schema))
    }

    fn next_link(
        &mut self,
        view: &View,
        owner: NodeId,
        borrower: Option<Run>,
        schema: Option<Digest>,
    ) -> Link {
        let earlier = view.chain.links.get(&self.run.id);
        let mut follows = earlier.map(|it| it.follows.clone()).unwrap_or_default();
        let others = view.chain.tips().filter(|(run, _)| *run != self.run.id);
        follows.extend(others.map(|(run, tip)| (run, tip.number)));
        let term = |tip: &Link| tip.term.saturating_add((tip.owner != owner).into());
        Link {
            number: self.next_number(),
            follows,
            term: view.chain.leading_tip().map_or(0, term),
            owner,
            borrower,
            schema,
        }
    }
}
