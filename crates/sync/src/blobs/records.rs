//! What the exchange keeps on disk, in the store's local key space.
//!
//! ```text
//! blobs/custody/ | blob     Record     how far an attachment has come, on a node that is no keeper
//! blobs/arrived/ | blob     Arrival    it came before its row, and stays until that is applied
//! blobs/excused/ | blob     [u64]      its row was applied without it; the last question that its author denied
//! blobs/spared/  | blob     -          a cell in the global scope is to be erased once it has come
//! blobs/written/ | blob     -          a commit here has written the attachment, which is yet to get a record
//! blobs/rowless/ | blob     Rowless    this keeper answers for it although no row refers to it
//! blobs/rowless-backup/ | blob  -      so does the last backup
//! blobs/held/ | blob | holder  -        a strict writer's prepared transaction refers to it
//! blobs/outdated/ | blob | write  -     a staged batch has this write, and can be applied without the bytes
//! blobs/stored/  | blob     -          this keeper has had the attachment, so it is a fault if it lacks it
//! blobs/backup/  | blob     Version    the last backup has it, and this write of it
//! blobs/backups             u64        counts the backups
//! blobs/alone               u64        no peer has been connected since before this commit
//! blobs/others-history      OthersHistory  how long another depot may ask for a rowless file
//! ```
//!
//! Losing a custody record costs only time or room: an attachment without one is kept, and offered again.
//! An orphan has no row to tell of it, so its record is in a keep file as well.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_store::{
    BlobId, Dependency, HybridTimestamp, NodeId, ScopeId, Snapshot, Store, Version, WriteSet,
    WriterId,
};

use super::message::encode;
use super::reference::Reference;
use super::rowless::{Rowless, is_forgetful};
use crate::copies;
use crate::error::Result;

pub(super) const CUSTODY: &[u8] = b"blobs/custody/";
pub(super) const ARRIVED: &[u8] = b"blobs/arrived/";
pub(super) const EXCUSED: &[u8] = b"blobs/excused/";
pub(super) const SPARED: &[u8] = b"blobs/spared/";
pub(super) const WRITTEN: &[u8] = siding_store::WRITTEN_ATTACHMENTS;
pub(super) const ROWLESS: &[u8] = b"blobs/rowless/";
pub(super) const ROWLESS_BACKUP: &[u8] = b"blobs/rowless-backup/";
pub(super) const ALONE: &[u8] = b"blobs/alone";
pub(super) const HELD: &[u8] = b"blobs/held/";
pub(super) const OUTDATED: &[u8] = b"blobs/outdated/";
pub(super) const STORED: &[u8] = b"blobs/stored/";
pub(super) const BACKUP: &[u8] = b"blobs/backup/";
pub(super) const OTHERS_HISTORY: &[u8] = b"blobs/others-history";
pub(super) const BACKUPS: &[u8] = b"blobs/backups";

/// So many records go in one commit, which keeps it small enough for a group commit.
const RECORDS_IN_A_COMMIT: usize = 4096;

/// An attachment on a node that does not keep them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The write that the rest is true of.
    pub version: Version,
    pub stage: Stage,
    /// No client's commit with a lower number wrote it. `None` if it is not this node's own.
    pub commit: Option<u64>,
    /// Where the write was, if it is an orphan. For one that was withdrawn from the global scope, where that was done.
    pub dropped_at: Option<Dependency>,
    /// In microseconds since 1970.
    pub used_at: u64,
}

/// Stands for a write whose place is not known. No write has position 0, and no tablet the scope.
pub(super) const UNKNOWN_DOT: Dependency = Dependency {
    scope: ScopeId::DEPOTS,
    writer: WriterId::MIN,
    position: 0,
};

impl Record {
    /// Whether this is a reader's copy of a file that the keepers have listed as lost.
    pub(super) fn may_be_last(&self, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        Ok(self.stage == Stage::Released && snapshot.lists_bytes_of(id)?)
    }

    /// For a kept blob of which nothing is known, since its row and its record were lost. It may be
    /// this node's own, so it is owed until its row is back or a keeper has answered for it.
    pub(super) fn of_unknown_write() -> Self {
        Self {
            version: Version {
                time: HybridTimestamp::default(),
                author: WriterId::MIN,
            },
            stage: Stage::Owed,
            commit: Some(0),
            dropped_at: Some(UNKNOWN_DOT),
            used_at: 0,
        }
    }
}

/// How far an attachment has come towards safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// No keeper is known to have it.
    Owed,
    /// This keeper has it.
    Reached(NodeId),
    /// Another node answers for it, and it is not known who has signed. It may be evicted.
    Released,
    /// These keepers have it. If they are the same, its latest backup has it too. It may be evicted.
    Safe(NodeId, NodeId),
}

impl Stage {
    pub(super) fn is_safe(self) -> bool {
        matches!(self, Self::Released | Self::Safe(..))
    }

    pub(super) fn first_keeper(self) -> Option<NodeId> {
        match self {
            Self::Reached(keeper) | Self::Safe(keeper, _) => Some(keeper),
            Self::Owed | Self::Released => None,
        }
    }

    /// With a receipt of `keeper`.
    pub(super) fn with(self, keeper: NodeId, is_backed_up: bool) -> Self {
        let first = self.first_keeper().unwrap_or(keeper);
        if self.is_safe() {
            self
        } else if copies::is_safe(1 + usize::from(first != keeper), is_backed_up) {
            Self::Safe(first, keeper)
        } else {
            Self::Reached(keeper)
        }
    }

    /// Once `keeper` has been lost or restored. If it has signed, the other signer may have shared its fate, and is asked anew too.
    pub(super) fn without(self, keeper: NodeId) -> Self {
        match self {
            Self::Reached(only) if only == keeper => Self::Owed,
            Self::Safe(first, second) if [first, second].contains(&keeper) => Self::Owed,
            _ => self,
        }
    }
}

/// A blob that came before its row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Arrival {
    /// In microseconds since 1970.
    pub at: u64,
    /// The peer that supplied it, and so need not prove again that it has it.
    pub from: NodeId,
}

/// Keeps a blob, whether or not a row refers to it, until the holds of `holder` are released.
pub(crate) fn hold(write_set: &mut WriteSet, id: BlobId, holder: &[u8]) {
    write_set.put_local(&[&key(HELD, id), holder].concat(), &[]);
}

/// Ends the holds of `holders`, and returns their blobs.
pub(crate) fn release_holds(
    snapshot: &Snapshot,
    write_set: &mut WriteSet,
    holders: &[Vec<u8>],
) -> Result<Vec<BlobId>> {
    let mut released = Vec::new();
    let mut cursor = snapshot.locals(HELD);
    while let Some((key, _)) = cursor.advance()? {
        if let Some((id, holder)) = key[HELD.len()..].split_at_checked(BlobId::LEN)
            && holders.iter().any(|it| it == holder)
        {
            write_set.delete_local(key);
            released.extend(BlobId::from_bytes(id));
        }
    }
    Ok(released)
}

pub(crate) fn is_held(snapshot: &Snapshot, id: BlobId) -> Result<bool> {
    Ok(snapshot.locals(&key(HELD, id)).advance()?.is_some())
}

/// The blobs that have holds.
pub(super) fn held(snapshot: &Snapshot) -> Result<Vec<BlobId>> {
    let mut ids = Vec::new();
    let mut cursor = snapshot.locals(HELD);
    while let Some((key, _)) = cursor.advance()? {
        let id = key[HELD.len()..].get(..BlobId::LEN);
        ids.extend(id.and_then(BlobId::from_bytes));
    }
    Ok(ids)
}

pub(super) fn key(prefix: &[u8], id: BlobId) -> Vec<u8> {
    [prefix, &id.to_bytes()].concat()
}

/// A record that cannot be read counts as missing.
pub(super) fn read<T: DeserializeOwned>(snapshot: &Snapshot, key: &[u8]) -> Result<Option<T>> {
    let bytes = snapshot.local(key)?;
    Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
}

/// The blobs that have a record of one kind.
pub(super) fn list(snapshot: &Snapshot, prefix: &[u8]) -> Result<Vec<BlobId>> {
    let mut ids = Vec::new();
    let mut cursor = snapshot.locals(prefix);
    while let Some((key, _)) = cursor.advance()? {
        ids.extend(key.strip_prefix(prefix).and_then(BlobId::from_bytes));
    }
    Ok(ids)
}

/// Changes to records that are yet to be committed.
#[derive(Default)]
pub(super) struct Writes(BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl Writes {
    pub(super) fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.0.insert(key, Some(encode(value).into()));
    }

    pub(super) fn delete(&mut self, key: Vec<u8>) {
        self.0.insert(key, None);
    }

    /// Whether there is a record with this key once these changes have been made to `snapshot`.
    pub(super) fn will_have(&self, snapshot: &Snapshot, key: &[u8]) -> Result<bool> {
        Ok(match self.0.get(key) {
            Some(change) => change.is_some(),
            None => snapshot.local(key)?.is_some(),
        })
    }

    /// Commits those that change anything. After an error, the rest are still to be written.
    pub(super) fn commit(&mut self, store: &Store) -> Result<()> {
        while !self.0.is_empty() {
            let snapshot = store.snapshot();
            let mut write_set = store.draft(&snapshot);
            for (key, value) in self.0.iter().take(RECORDS_IN_A_COMMIT) {
                if snapshot.local(key)? == *value {
                    continue;
                }
                match value {
                    Some(value) => write_set.put_local(key, value),
                    None => write_set.delete_local(key),
                }
            }
            store.commit(write_set)?;
            for _ in 0..RECORDS_IN_A_COMMIT {
                self.0.pop_first();
            }
        }
        Ok(())
    }
}

/// Records which large values a finished backup of this node has, in place of those of the last.
/// `saved` is the snapshot that it was made from, and `has_blob` says whether it has the bytes.
pub fn note_backed_up(
    store: &Store,
    saved: &Snapshot,
    has_blob: &dyn Fn(BlobId) -> bool,
) -> Result<()> {
    let mut writes = Writes::default();
    let mut cursor = saved.locals(BACKUP);
    while let Some((key, _)) = cursor.advance()? {
        let id = key.strip_prefix(BACKUP).and_then(BlobId::from_bytes);
        let is_saved = match id {
            Some(id) => saved.refers_to(&id)? && has_blob(id),
            None => false,
        };
        if !is_saved {
            writes.delete(key.to_vec());
        }
    }
    for id in list(saved, ROWLESS_BACKUP)? {
        writes.delete(key(ROWLESS_BACKUP, id));
    }
    let mut has_any = false;
    for id in list(saved, ROWLESS)? {
        if let Some(rowless) = Rowless::read(saved, id)?
            && (is_forgetful(store, saved)?
                || (rowless.is_needed(store, saved, id)? && has_blob(id)))
        {
            writes.put(key(ROWLESS_BACKUP, id), &());
            has_any = true;
        }
    }
    // No event tells of a delete, so a backup also takes the rowless files that have no such record yet.
    for id in list(saved, STORED)? {
        if !saved.refers_to(&id)? && has_blob(id) {
            writes.put(key(ROWLESS_BACKUP, id), &());
            has_any = true;
        }
    }
    // Ordinary values too: a node that cannot see the row may have the same bytes in custody, from an earlier write.
    for blob in saved.blobs(None) {
        let (id, _) = blob?;
        if has_blob(id)
            && let Some(reference) = Reference::find(saved, id)?
        {
            writes.put(key(BACKUP, id), &reference.version);
            has_any = true;
        }
        if writes.0.len() >= RECORDS_IN_A_COMMIT {
            writes.commit(store)?;
        }
    }
    writes.commit(store)?;
    if has_any {
        let count: u64 = read(&store.snapshot(), BACKUPS)?.unwrap_or(0);
        writes.put(BACKUPS.to_vec(), &(count + 1));
    }
    writes.commit(store)
}

/// Forgets which attachments are backed up, on a node that was restored. Its marks are those of the
/// backup before the one that it came from.
pub fn forget_backups(store: &Store) -> Result<()> {
    let mut writes = Writes::default();
    for prefix in [BACKUP, ROWLESS_BACKUP] {
        for id in list(&store.snapshot(), prefix)? {
            writes.delete(key(prefix, id));
        }
    }
    // It may have met peers since.
    writes.delete(ALONE.to_vec());
    writes.commit(store)
}
