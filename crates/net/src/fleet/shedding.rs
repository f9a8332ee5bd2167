//! A depot deletes a scope that it has lost only once that is [safe](super::safety) without it.
//!
//! Sync asks at the drop itself (`sync/src/reconcile/takeovers.rs`), so it does not matter why the scope goes. No depot vouches for a
//! scope that it knows it has lost, so two that lose one at once do not count on each other.

use std::sync::Arc;
use std::time::Duration;

use siding_sync::Authority;
use tokio::time::sleep;

use super::safety::{Claim, Effort, Safety};
use crate::Result;
use crate::node::Node;

const PATIENCE: Duration = Duration::from_secs(1);
/// How soon the depots are asked again, at first and at most. Nothing here changes when one of them is backed up.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub(crate) async fn keep_answering(node: Arc<Node>) {
    let mut reviews = node.wakers.reviewed.subscribe();
    let mut pause = FIRST_PAUSE;
    loop {
        if !has_lost_scopes(&node) {
            pause = FIRST_PAUSE;
        } else if !try_to_answer(&node).await {
            sleep(pause).await;
            let longer = LONGEST_PAUSE.min(2 * pause);
            // Not at once, since a second depot is often just about to have them.
            if longer == LONGEST_PAUSE && pause != longer {
                tracing::info!(
                    hint = "run `siding backup` on the depot that holds them, or give them to a second one",
                    "this depot keeps a hidden copy of scopes that it has lost, until they are safe without it"
                );
            }
            pause = longer;
            continue;
        }
        _ = reviews.changed().await;
    }
}

fn has_lost_scopes(node: &Node) -> bool {
    let rights = node.authority.rights(&node.id);
    node.authority.is_a_counted_copy()
        && rights.is_none_or(|it| !it.read.includes(node.store.snapshot().holdings()))
}

/// False if some drop is left that is not known to be safe.
async fn try_to_answer(node: &Arc<Node>) -> bool {
    node.blocking(answer).await.unwrap_or_else(|error| {
        tracing::debug!(%error, "could not tell whether the scopes that this depot has lost are safe");
        false
    })
}

fn answer(node: &Arc<Node>) -> Result<bool> {
    let safety = Safety::new(node, Effort::of(PATIENCE)).without_this_node();
    let mut are_all_safe = true;
    for pending in node.replica.pending_drops()? {
        let claim = Claim::of_scopes_outside(&pending.snapshot, &pending.keep)?;
        let is_safe = safety.risk_to(&claim)?.is_none();
        node.replica.answer_pending_drop(&pending, is_safe);
        are_all_safe &= is_safe;
    }
    Ok(are_all_safe)
}
