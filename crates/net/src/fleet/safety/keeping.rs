//! What a depot can vouch for: its disk, and its latest backup. This is the one answer to "has that node this write?".

use std::collections::HashMap;

use siding_store::Dot;
use siding_sync::blobs::FileState;

use super::backups;
use crate::Result;
use crate::node::Node;
use crate::vouching::{Kept, Page};

/// How this depot keeps each entry of `page`.
pub(super) fn kept_here(node: &Node, page: &Page) -> Result<Vec<Kept>> {
    let (store, blobs, scope) = (&node.store, node.replica.blobs(), page.scope);
    let snapshot = store.snapshot();
    let may_lose_it = store.may_go_back() || store.is_damaged() || store.needs_salvage();
    // A hole in any lane counts, since the write that is lost may be the one that replaced the asker's.
    if may_lose_it
        || node.shut_out().is_some()
        || !snapshot.holdings().contains(scope)
        || node.scopes_with_holes(&snapshot)?.contains(&scope)
    {
        return Ok(vec![Kept::Not; page.entries.len()]);
    }
    let backup = backups::heads_in_backup(store, scope)?;
    let mut lacks_values_of = HashMap::new();
    let mut answer = Vec::new();
    for entry in &page.entries {
        let Dot { writer, position } = entry.dot;
        let head = snapshot.head(scope, writer)?;
        let has_write = head.is_some_and(|head| {
            let author = head.origin.node;
            let lacks_values = lacks_values_of.entry(author);
            head.position >= position
                && !*lacks_values.or_insert_with(|| blobs.awaits_values_of(author))
        });
        let mut kept = match backup.get(&writer) {
            _ if !has_write => Kept::Not,
            Some(saved) if *saved >= position => Kept::BackedUp,
            _ => Kept::OnDisk,
        };
        if let Some(id) = entry.file {
            kept = kept.min(match blobs.file_state(&snapshot, id)? {
                FileState::Lacking => Kept::Not,
                FileState::Kept => Kept::OnDisk,
                FileState::BackedUp | FileState::AsItsWrite => Kept::BackedUp,
            });
        }
        answer.push(kept);
    }
    Ok(answer)
}
