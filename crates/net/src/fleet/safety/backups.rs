//! The record of what this node's latest backup has. It may say too little, and never too much.

use std::collections::{BTreeMap, HashSet};

use siding_store::{BlobId, Dependency, ScopeId, Seq, Snapshot, Store, WriterId};
use siding_sync::Authority;

use crate::greeting::encode;
use crate::node::Node;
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
    let with_holes = node.scopes_with_holes(saved)?;
    for scope in saved.scopes()? {
        if with_holes.contains(&scope) {
            continue;
        }
        for found in saved.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            scopes
                .entry(scope)
                .or_default()
                .insert(writer, head.position);
        }
    }
    // A row is not saved without its ordinary values, unless those are lost for good.
    let mut lost = Vec::new();
    for &id in lacking {
        let Some(write) = blobs.write_of_ordinary(saved, id)? else {
            continue;
        };
        if saved.loss_id(id)?.is_some() {
            lost.push((id, write));
        } else if let Some(heads) = scopes.get_mut(&write.scope) {
            stop_before(heads, write);
        }
    }
    replace_record(&node.store, scopes, &lost)
}

fn stop_before(heads: &mut BackupHeads, write: Dependency) {
    if let Some(position) = heads.get_mut(&write.writer) {
        *position = write.position.saturating_sub(1).min(*position);
    }
}

/// For a folder that has been restored. Its record is that of the backup before the one that it came from, which may have had more.
pub(crate) fn forget_backup(store: &Store) -> Result<()> {
    replace_record(store, BTreeMap::new(), &[])
}

fn replace_record(
    store: &Store,
    scopes: BTreeMap<ScopeId, BackupHeads>,
    lost: &[(BlobId, Dependency)],
) -> Result<()> {
    let now = store.snapshot();
    let mut draft = store.draft(&now);
    let keys = HashSet::<Vec<u8>>::from_iter(scopes.keys().map(|it| local::backup_key(*it)));
    let mut earlier = now.locals(local::BACKUP_HEADS);
    while let Some((key, _)) = earlier.advance()? {
        if !keys.contains(key) {
            draft.delete_local(key);
        }
    }
    for (scope, heads) in scopes {
        draft.put_local(&local::backup_key(scope), &encode(&heads));
    }
    draft.put_local(local::BACKUP_HEEDS_HOLES, &encode(&true));
    draft.put_local(local::BACKUP_LACKS, &encode(&lost));
    store.commit(draft)?;
    Ok(())
}

/// How far the latest backup has the lanes of `scope`, with all of their rows.
pub(crate) fn heads_in_backup(store: &Store, scope: ScopeId) -> Result<BackupHeads> {
    // Up to 0.7.0 the heads were recorded whatever they had lost.
    if store.snapshot().knows_of_losses()
        && local::read::<bool>(store, local::BACKUP_HEEDS_HOLES)?.is_none()
    {
        return Ok(BackupHeads::new());
    }
    let mut heads: BackupHeads = local::read(store, &local::backup_key(scope))?.unwrap_or_default();
    let lost: Option<Vec<(BlobId, Dependency)>> = local::read(store, local::BACKUP_LACKS)?;
    for (id, write) in lost.unwrap_or_default() {
        // It was not lost for good after all.
        if write.scope == scope && store.blobs().has(&id) {
            stop_before(&mut heads, write);
        }
    }
    Ok(heads)
}

/// Whether a backup of `saved` would take the place of one that has writes which damage has since taken from this node.
/// Other nodes may have let go of those on the word of that backup.
pub(crate) fn is_backup_a_loss(node: &Node, saved: &Snapshot) -> Result<bool> {
    if saved.replacement()? == 0 {
        return Ok(false);
    }
    let lost = saved.lost_writes(&|it| !node.authority.has_left(&it))?;
    for scope in lost.scopes() {
        if !saved.holdings().contains(scope) {
            continue;
        }
        // An older record that says too much only makes this more careful.
        let recorded: Option<BackupHeads> = local::read(&node.store, &local::backup_key(scope))?;
        for (writer, position) in recorded.unwrap_or_default() {
            let first = lost.ranges_of((scope, writer)).next();
            if first.is_some_and(|(before, _)| before < position) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
