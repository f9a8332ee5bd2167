//! `siding.wait_for_sync`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::{NodeId, ScopeSet};
use siding_sync::Ticket;

use crate::greeting::Run;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::table::Callee;

/// How soon a waiting statement notices that it was cancelled.
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);

/// How long an address that may have moved has to say who is there. One that stays silent may just be another way to
/// a node that is connected.
const ADDRESS_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Target {
    /// The index of a configured peer, which may not have answered yet.
    Dial(usize),
    /// A cloned folder calls with its original's key, so the run is what tells them apart.
    Caller(NodeId, Run),
    /// A depot at the end of a tunnel.
    Holder(NodeId),
    /// Its answer counts for each configured peer that is absent.
    StandIn(NodeId),
}

impl Target {
    fn is_found(self) -> bool {
        matches!(self, Self::Holder(_) | Self::StandIn(_))
    }
}

/// A question to one peer. It is asked again on each new connection until it is answered.
struct Question {
    target: Target,
    asked: Option<(Arc<Connection>, Ticket)>,
    is_settled: bool,
}

impl Question {
    fn to(target: Target) -> Self {
        Self {
            target,
            asked: None,
            is_settled: false,
        }
    }
}

impl Node {
    pub fn wait_for_sync(&self, timeout: Duration, cancelled: &dyn Fn() -> bool) -> bool {
        let started = Instant::now();
        let dials = self.peers.lock().dials.len();
        if (0..dials).any(|index| self.is_doubled(Callee::Named(index))) {
            self.hurry();
        }
        let wait_until = |is_done: &mut dyn FnMut() -> bool| loop {
            let seen = self.progress.count();
            if is_done() {
                return true;
            }
            let left = timeout.saturating_sub(started.elapsed());
            if left.is_zero() || cancelled() {
                return false;
            }
            self.progress.wait(seen, left.min(CANCEL_INTERVAL));
        };
        let targets = self.targets();
        let mut rounds_done = 0;
        loop {
            let mut questions = Vec::from_iter(targets.iter().copied().map(Question::to));
            let are_all_settled = wait_until(&mut || self.follow_up(&mut questions, started));
            if !are_all_settled {
                return false;
            }
            if self.is_served_by(&questions) {
                // What the first round brings from one peer, the second takes to the others.
                rounds_done += 1;
                if rounds_done >= questions.len().min(2) {
                    return true;
                }
                continue;
            }
            // These answers say nothing of a scope that a depot gains later, so all are then asked again.
            let has_news =
                &mut || self.is_served_by(&questions) || !self.unasked(&questions).is_empty();
            if !wait_until(has_news) {
                return false;
            }
        }
    }

    /// Asks whoever has yet to be asked. Tells whether all questions are settled.
    fn follow_up(&self, questions: &mut Vec<Question>, started: Instant) -> bool {
        // A depot that the tablet has found by itself is waited for only while it answers. Another may take its place.
        let found = self.found_depots();
        questions.retain(|it| it.is_settled || !it.target.is_found() || found.contains(&it.target));
        questions.extend(self.unasked(questions).into_iter().map(Question::to));

        let is_stand_in = |it: &Question| matches!(it.target, Target::StandIn(_));
        let has_stand_in = questions.iter().any(|it| is_stand_in(it) && it.is_settled);
        for question in questions.iter_mut().filter(|it| !it.is_settled) {
            if let Target::Dial(index) = question.target
                && has_stand_in
                && self.answering_connection(Callee::Named(index)).is_none()
            {
                (question.asked, question.is_settled) = (None, true);
                continue;
            }
            question.is_settled =
                !self.may_have_moved(question.target, started) && self.is_answered(question);
        }
        questions.iter().all(|it| it.is_settled)
    }

    /// The depots that answer this tablet at the end of a tunnel, or in place of its `--peer`s.
    fn found_depots(&self) -> Vec<Target> {
        if self.is_depot(self.id) {
            return Vec::new();
        }
        let peers = self.peers.lock();
        let answering = peers.connections().filter(|it| !it.line.is_silent());
        // A depot at the end of a detour holds this tablet's batches back too, perhaps for a week.
        let tunnelled =
            answering.filter(|it| it.line.is_tunnelled && !self.search.detours.lead_to(it.peer));
        let stand_in = peers.stand_in().map(|it| Target::StandIn(it.peer));
        Vec::from_iter(tunnelled.map(|it| Target::Holder(it.peer)).chain(stand_in))
    }

    fn unasked(&self, questions: &[Question]) -> Vec<Target> {
        let mut found = self.found_depots();
        found.retain(|target| questions.iter().all(|it| it.target != *target));
        found
    }

    /// Whether those who have answered hold all of this tablet's scopes between them, and have brought them.
    /// Mates alone are asked only for what they have.
    fn is_served_by(&self, questions: &[Question]) -> bool {
        let (mut served, mut has_depot) = (ScopeSet::only([]), false);
        for question in questions {
            let Some((asked, _)) = &question.asked else {
                continue;
            };
            has_depot |= self.is_depot(asked.peer);
            // A depot may gain the scope after it has answered, and on a later connection.
            let newest = self.peers.lock().connection_to(asked.peer).cloned();
            for connection in newest.iter().chain([asked]) {
                served = served.union(&connection.session.served_scopes());
            }
        }
        !has_depot || self.unserved_scopes(&served).is_empty()
    }

    fn targets(&self) -> Vec<Target> {
        let peers = self.peers.lock();
        if peers.dials.iter().any(|dial| !dial.is_itself()) {
            return (0..peers.dials.len()).map(Target::Dial).collect();
        }
        peers
            .connections()
            .filter(|it| !it.line.dialled || !it.line.is_tunnelled)
            .map(|it| Target::Caller(it.peer, it.run))
            .collect()
    }

    /// Whether `target` is one of two addresses that seem to lead to one node, and has yet to be tried `since` then.
    fn may_have_moved(&self, target: Target, since: Instant) -> bool {
        let Target::Dial(index) = target else {
            return false;
        };
        let is_doubled = self.is_doubled(Callee::Named(index));
        let dial = &self.peers.lock().dials[index];
        let is_silent = dial
            .checking_since
            .is_some_and(|at| at.elapsed() > ADDRESS_PATIENCE);
        // The address may have been in the middle of its last check when it was hurried.
        let is_overdue = since.elapsed() > 2 * ADDRESS_PATIENCE;
        is_doubled && dial.answered_at < Some(since) && !is_silent && !is_overdue
    }

    fn is_answered(&self, question: &mut Question) -> bool {
        // The answer of a node that has since turned out not to be at the address says nothing.
        if let Target::Dial(index) = question.target {
            let node = self.peers.lock().dials[index].node;
            question
                .asked
                .take_if(|(connection, _)| Some(connection.peer) != node);
        }
        if question
            .asked
            .as_ref()
            .is_some_and(|(connection, ticket)| connection.session.is_answered(*ticket))
        {
            return true;
        }
        let peers = self.peers.lock();
        let current = match question.target {
            Target::Dial(index) if peers.dials[index].is_itself() => return true,
            Target::Dial(index) => peers.connection_for(&peers.dials[index]).cloned(),
            Target::Holder(node) | Target::StandIn(node) => peers.connection_to(node).cloned(),
            Target::Caller(node, run) => {
                let same_run = peers
                    .connections()
                    .filter(|it| (it.peer, it.run) == (node, run))
                    .last();
                same_run.or(peers.connection_to(node)).cloned()
            }
        };
        drop(peers);
        let is_new = |current: &Arc<_>| {
            !question
                .asked
                .as_ref()
                .is_some_and(|(old, _)| Arc::ptr_eq(old, current))
        };
        if let Some(connection) = current.filter(is_new) {
            let ticket = connection.session.ask();
            connection.wake();
            question.asked = Some((connection, ticket));
        }
        false
    }
}
