//! The record of what this node's latest backup has: all of its heads, and the [`Gaps`] behind them.
//!
//! It has two readers, which must err in opposite ways. A voucher may take the backup to have too little, and never too much. The
//! guard against replacing it may take it to have too much, and never too little.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use siding_store::{BlobId, Dependency, DotSet, ScopeId, Seq, Snapshot, Store, WriterId};
use siding_sync::Authority;

use crate::greeting::encode;
use crate::node::Node;
use crate::{Result, local};

/// The positions of one scope's lanes in a backup.
type BackupHeads = BTreeMap<WriterId, Seq>;

/// What a backup lacks although its heads cover it. Releases up to 0.7.0 recorded none.
#[derive(Default, Serialize, Deserialize)]
struct Gaps {
    /// The [number](Snapshot::replacement) of the database that has recorded this.
    replacement: u64,
    /// This folder was restored from it, and nothing tells which large values it still has.
    is_restored: bool,
    /// What salvages had lost by then.
    lost_writes: DotSet,
    scopes_with_holes: BTreeSet<ScopeId>,
    /// The writes of the ordinary large values that the node should have had.
    missing_values: Vec<Dependency>,
    /// Those that were listed as lost for good, each with its write.
    lost_values: Vec<(BlobId, Dependency)>,
}

/// Records a backup that has been kept, in place of the last one. It is `lacking` some large values.
pub(crate) fn record_backup(
    node: &Node,
    saved: &Snapshot,
    lacking: &HashSet<BlobId>,
) -> Result<()> {
    let mut gaps = Gaps {
        replacement: saved.replacement()?,
        lost_writes: lost_writes(node, saved)?,
        scopes_with_holes: node.scopes_with_holes(saved)?,
        ..Gaps::default()
    };
    for &id in lacking {
        let Some(write) = node.replica.blobs().write_of_ordinary(saved, id)? else {
            continue;
        };
        if saved.loss_id(id)?.is_some() {
            gaps.lost_values.push((id, write));
        } else {
            gaps.missing_values.push(write);
        }
    }
    replace_record(&node.store, saved, &gaps)
}

/// For a folder that has just been restored. Its record is that of the backup before the one that it came from, which may have had more.
pub(crate) fn record_restore(store: &Store) -> Result<()> {
    let restored = store.snapshot();
    let gaps = Gaps {
        replacement: restored.replacement()?,
        is_restored: true,
        lost_writes: restored.lost_writes(&|_| true)?,
        ..Gaps::default()
    };
    replace_record(store, &restored, &gaps)
}

fn replace_record(store: &Store, saved: &Snapshot, gaps: &Gaps) -> Result<()> {
    let now = store.snapshot();
    let (mut draft, mut keys) = (store.draft(&now), HashSet::new());
    for scope in saved.scopes()? {
        let mut heads = BackupHeads::new();
        for found in saved.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            heads.insert(writer, head.position);
        }
        draft.put_local(&local::backup_key(scope), &encode(&heads));
        keys.insert(local::backup_key(scope));
    }
    let mut earlier = now.locals(local::BACKUP_HEADS);
    while let Some((key, _)) = earlier.advance()? {
        if !keys.contains(key) {
            draft.delete_local(key);
        }
    }
    draft.put_local(local::BACKUP_GAPS, &encode(gaps));
    store.commit(draft)?;
    Ok(())
}

fn lost_writes(node: &Node, snapshot: &Snapshot) -> Result<DotSet> {
    Ok(snapshot.lost_writes(&|it| !node.authority.has_left(&it))?)
}

fn recorded_heads(store: &Store, scope: ScopeId) -> Result<BackupHeads> {
    Ok(local::read(store, &local::backup_key(scope))?.unwrap_or_default())
}

/// How far the latest backup has the lanes of `scope`, with all of their rows and ordinary values.
pub(crate) fn heads_in_backup(store: &Store, scope: ScopeId) -> Result<BackupHeads> {
    let gaps: Gaps = match local::read(store, local::BACKUP_GAPS)? {
        Some(gaps) => gaps,
        None if store.snapshot().knows_of_losses() => return Ok(BackupHeads::new()),
        None => Gaps::default(),
    };
    if gaps.is_restored || gaps.scopes_with_holes.contains(&scope) {
        return Ok(BackupHeads::new());
    }
    let (mut heads, mut missing) = (recorded_heads(store, scope)?, gaps.missing_values);
    for (id, write) in gaps.lost_values {
        // It was not lost for good after all.
        if write.scope == scope && store.blobs().has(&id) {
            missing.push(write);
        }
    }
    for write in missing.iter().filter(|it| it.scope == scope) {
        if let Some(position) = heads.get_mut(&write.writer) {
            *position = write.position.saturating_sub(1).min(*position);
        }
    }
    Ok(heads)
}

/// Whether a backup of `saved` would take the place of one that has writes which damage has since taken from this node.
/// Other nodes may have let go of those on the word of that backup.
///
/// The damage may have taken the record too. Then any file that it `overwrites` may be such a backup.
pub(crate) fn is_backup_a_loss(node: &Node, saved: &Snapshot, overwrites: bool) -> Result<bool> {
    if saved.replacement()? == 0 {
        return Ok(false);
    }
    let gaps: Gaps = local::read(&node.store, local::BACKUP_GAPS)?.unwrap_or_default();
    if overwrites
        && gaps.replacement != saved.replacement()?
        && saved.lists_untraced_loss_of(node.id)?
    {
        return Ok(true);
    }
    let mut lost = lost_writes(node, saved)?;
    lost.remove_all(&gaps.lost_writes);
    for scope in lost.scopes() {
        if !saved.holdings().contains(scope) {
            continue;
        }
        for (writer, position) in recorded_heads(&node.store, scope)? {
            let first = lost.ranges_of((scope, writer)).next();
            if first.is_some_and(|(before, _)| before < position) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
