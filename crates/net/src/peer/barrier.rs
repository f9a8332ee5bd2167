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
                open.retain_mut(|question| !self.is_answered(question));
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

    fn is_answered(&self, question: &mut Question) -> bool {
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
