//! A session's wait for its peer's quota. It ends when the debt is paid, or when the batch that was turned away has come
//! through another node. The peer may then have nothing left to send, and only a new round can show that.

use std::time::{Duration, Instant};

use siding_store::NodeId;

use crate::error::Result;
use crate::proto::manifest::{Manifest, Span};
use crate::reconcile::sets::position;
use crate::replica::Replica;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct QuotaWait {
    pub next_look: Instant,
    /// Those of the batch that was turned away. A repair has none.
    spans: Vec<Span>,
}

impl QuotaWait {
    pub(super) fn new(turned_away: &Manifest, now: Instant) -> Self {
        Self {
            next_look: now + LOOK_INTERVAL,
            spans: turned_away.spans.clone(),
        }
    }

    /// Says whether the wait goes on.
    pub(super) fn look(&mut self, replica: &Replica, peer: NodeId, now: Instant) -> Result<bool> {
        if now < self.next_look {
            return Ok(true);
        }
        self.next_look = now + LOOK_INTERVAL;
        replica.inbox.lock().keep_interrupted(peer, now);
        let (snapshot, mut is_lacking) = (replica.store.snapshot(), self.spans.is_empty());
        for span in &self.spans {
            is_lacking = is_lacking || position(&snapshot, span.lane)? < span.to;
        }
        Ok(is_lacking && replica.debt(&peer, now).is_some())
    }
}
