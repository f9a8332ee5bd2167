//! Keeps what this node says of the writes that salvages have lost up to date. `store/src/repair/lacks.rs` has the rule.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::{ScopeId, Snapshot};
use siding_sync::Authority;
use siding_transport::timer;

use crate::Result;
use crate::node::Node;

/// The pause after a review: this much, and so many times as long as it took.
const REVIEW_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_FACTOR: u32 = 50;

impl Node {
    /// The scopes in which the heads of `snapshot` are no proof of its rows.
    pub(crate) fn scopes_with_holes(&self, snapshot: &Snapshot) -> Result<BTreeSet<ScopeId>> {
        Ok(snapshot.scopes_with_holes(&|it| !self.authority.has_left(&it))?)
    }
}

pub(crate) async fn keep_reviewing_holes(node: Arc<Node>) {
    let mut reviews = node.wakers.reviewed.subscribe();
    let (mut reviewed_at, mut had_holes) = (None, false);
    loop {
        let snapshot = node.store.snapshot();
        let (sequence, has_losses) = (Some(snapshot.sequence()), snapshot.knows_of_losses());
        drop(snapshot);
        if has_losses && reviewed_at != sequence {
            let began = Instant::now();
            match node.blocking(review).await {
                Ok(has_holes) => {
                    if has_holes && !had_holes {
                        tracing::info!(
                            hint = "connect a node that has them, or dismiss the `incomplete` entry in siding.conflicts",
                            "this depot lacks writes that a salvage has lost, and does not count as a copy of their scopes"
                        );
                    }
                    (reviewed_at, had_holes) = (sequence, has_holes);
                }
                Err(error) => tracing::debug!(%error, "could not note which lost writes are back"),
            }
            timer::sleep(REVIEW_PAUSE + PAUSE_FACTOR * began.elapsed()).await;
        }
        _ = reviews.changed().await;
    }
}

/// Tells whether this is a depot with holes.
fn review(node: &Arc<Node>) -> Result<bool> {
    if node.store.needs_salvage() {
        return Ok(false);
    }
    let is_depot = node.is_depot(node.id);
    node.store.review_holes(is_depot)?;
    Ok(is_depot && !node.scopes_with_holes(&node.store.snapshot())?.is_empty())
}
