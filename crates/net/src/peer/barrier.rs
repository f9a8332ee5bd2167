//! `siding.wait_for_sync`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::NodeId;
use siding_sync::Ticket;

use crate::greeting::Run;
use crate::node::Node;
use crate::peer::connection::Connection;

/// How soon a waiting statement notices that it was cancelled.
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);

/// How long an address that may have moved has to say who is there. One that stays silent may just be another way to
/// a node that is connected.
const ADDRESS_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Target {
    /// The index of a configured peer, which may not have answered yet.
    Dial(usize),
    /// A cloned folder calls with its original's key, so the run is what tells them apart.
    Caller(NodeId, Run),
}

/// A question to one peer. It is asked again on each new connection until it is answered.
struct Question {
    target: Target,
    asked: Option<(Arc<Connection>, Ticket)>,
}

impl Node {
    pub fn wait_for_sync(&self, timeout: Duration, cancelled: &dyn Fn() -> bool) -> bool {
        let started = Instant::now();
        let targets = self.targets();
        let dials = self.peers.lock().dials.len();
        if (0..dials).any(|index| self.is_doubled(index)) {
            self.hurry();
        }
        // What the first round brings from one peer, the second takes to the others.
        let rounds = targets.len().min(2);
        (0..rounds).all(|_| {
            let mut open: Vec<_> = targets
                .iter()
                .map(|target| Question {
                    target: *target,
                    asked: None,
                })
                .collect();
            loop {
                let seen = self.progress.count();
                open.retain_mut(|question| {
                    self.may_have_moved(question.target, started) || !self.is_answered(question)
                });
                let left = timeout.saturating_sub(started.elapsed());
                if open.is_empty() || left.is_zero() || cancelled() {
                    return open.is_empty();
                }
                self.progress.wait(seen, left.min(CANCEL_INTERVAL));
            }
        })
    }

    fn targets(&self) -> Vec<Target> {
        let peers = self.peers.lock();
        if peers.dials.iter().any(|dial| !dial.is_itself()) {
            return (0..peers.dials.len()).map(Target::Dial).collect();
        }
        peers
            .connections()
            .map(|it| Target::Caller(it.peer, it.run))
            .collect()
    }

    /// Whether `target` is one of two addresses that seem to lead to one node, and has yet to be tried `since` then.
    fn may_have_moved(&self, target: Target, since: Instant) -> bool {
        let Target::Dial(index) = target else {
            return false;
        };
        let is_doubled = self.is_doubled(index);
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
