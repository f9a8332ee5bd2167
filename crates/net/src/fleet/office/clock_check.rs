//! Whether a tablet's clock is behind its own last write. While it is offline, nothing else shows that the clock was reset.
//!
//! The clock may as well have been ahead at that write. So once a depot has agreed with it, the writes so far are excused.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use siding_store::WriterId;

use super::until;
use crate::node::Node;
use crate::peer::connection::NOTABLE_SKEW;
use crate::{Result, local};

pub(super) async fn check_at_start(node: Arc<Node>) {
    let Ok(Some(lag)) = node.blocking(|node| node.clock_lag()).await else {
        return;
    };
    tracing::warn!(
        hint = "set the clock",
        "the clock is {lag:.0?} behind this node's own last write, so its writes may lose merges"
    );
    until(&node, || node.has_depots_time()).await;
    _ = node.blocking(|node| node.clock_lag()).await;
}

impl Node {
    fn has_depots_time(&self) -> bool {
        self.connections().iter().any(|it| {
            let skew = it.clock_skew_micros.load(Ordering::Relaxed).unsigned_abs();
            self.is_depot(it.peer) && Duration::from_micros(skew) <= NOTABLE_SKEW
        })
    }

    /// How far this tablet's clock is behind its last write, if that is notable. It reads every head.
    pub fn clock_lag(&self) -> Result<Option<Duration>> {
        if self.is_depot(self.id) {
            return Ok(None);
        }
        let (snapshot, now) = (self.store.snapshot(), (self.store.options().clock)());
        let mut excused: Vec<u64> =
            local::read(&self.store, local::EXCUSED_TIMES)?.unwrap_or_default();
        let mut ahead = Vec::new();
        for scope in snapshot.scopes()? {
            for head in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
                let (_, head) = head?;
                if head.origin.node == self.id
                    && Duration::from_micros(head.latest.saturating_sub(now)) > NOTABLE_SKEW
                    && !excused.contains(&head.latest)
                {
                    ahead.push(head.latest);
                }
            }
        }
        if !ahead.is_empty() && self.has_depots_time() {
            excused.append(&mut ahead);
            local::write_if_possible(&self.store, local::EXCUSED_TIMES, &excused)?;
        }
        Ok(ahead
            .iter()
            .max()
            .map(|latest| Duration::from_micros(latest - now)))
    }
}
