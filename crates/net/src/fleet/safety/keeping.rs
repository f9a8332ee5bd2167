//! What a depot can vouch for: its disk, and the record of its latest backup.
//!
//! A restored folder has the record of the backup before the one that it came from. That says too little, and never too much.

use std::collections::{BTreeMap, HashMap, HashSet};

use siding_store::{BlobId, Dot, ScopeId, Seq, Snapshot, WriterId};
use siding_sync::blobs::FileState;

use crate::greeting::encode;
use crate::node::Node;
use crate::vouching::{Kept, Page};
use crate::{Result, local};

/// The positions of one scope's lanes in a backup.
type BackupHeads = BTreeMap<WriterId, Seq>;

/// Records the heads of a backup that has been kept, in place of the last one's. It is `lacking` some large values.
pub(crate) fn record_backup(
    node: &Node,
    saved: &Snapshot,
    lacking: &HashSet<BlobId>,
) -> Result<()> {
    let blobs = node.replica.blobs();
    let mut scopes = BTreeMap::<ScopeId, BackupHeads>::new();
    for scope in saved.scopes()? {
        for found in saved.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            scopes
                .entry(scope)
                .or_default()
                .insert(writer, head.position);
        }
    }
    // A row is not saved without its ordinary values, unless those are lost for good.
    for &id in lacking {
        if let Some(write) = blobs.write_of_ordinary(saved, id)?
            && let Some(heads) = scopes.get_mut(&write.scope)
            && let Some(position) = heads.get_mut(&write.writer)
        {
            *position = write.position.saturating_sub(1).min(*position);
        }
    }
    let now = node.store.snapshot();
    let mut draft = node.store.draft(&now);
    let mut earlier = now.locals(local::BACKUP_HEADS);
    while let Some((key, _)) = earlier.advance()? {
        if !scopes.keys().any(|it| local::backup_key(*it) == key) {
            draft.delete_local(key);
        }
    }
    for (scope, heads) in scopes {
        draft.put_local(&local::backup_key(scope), &encode(&heads));
    }
    node.store.commit(draft)?;
    Ok(())
}

/// How this depot keeps each entry of `page`.
pub(super) fn kept_here(node: &Node, page: &Page) -> Result<Vec<Kept>> {
    let (store, blobs, scope) = (&node.store, node.replica.blobs(), page.scope);
    let snapshot = store.snapshot();
    let may_lose_it = store.may_go_back() || store.is_damaged() || store.needs_salvage();
    if may_lose_it || node.shut_out().is_some() || !snapshot.holdings().contains(scope) {
        return Ok(vec![Kept::Not; page.entries.len()]);
    }
    let backup: BackupHeads = local::read(store, &local::backup_key(scope))?.unwrap_or_default();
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
