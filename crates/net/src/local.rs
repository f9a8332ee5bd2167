//! The little that this crate keeps on disk, in the store's local key space.
//!
//! ```text
//! net/self                 what this node knows of its own state        catching_up::Saved
//! net/joining              whether the first copy is still to come       bool
//! net/from-backup          whether a restore has yet to catch up         bool
//! net/restored-at          when that restore was, in microseconds        u64
//! net/run-mark             the file that has the last start's number     run_mark::Place
//! net/expulsions           signed refusals that the roster lacks         Vec<Expulsion>
//! net/scrubbed             when the store was last checked and mended    SystemTime
//! net/backed-up            whether a backup of this node has been made   bool
//! net/backup/ | scope      the heads that its latest backup has          backups::BackupHeads
//! net/backup-gaps          what it lacks behind those                    backups::Gaps
//! net/word                 to whom this depot has said that it may go    Option<retirement::Promise>
//! net/mode                 how much this node syncs                      SyncMode
//! net/too-old              a depot's word that it must be upgraded       Option<releases::Verdict>
//! net/excused-times        own writes that were ahead of a depot's clock Vec<u64>
//! net/event/ | time | hash a change that some depot has made             Event
//! net/run/ | node          the latest run of that node that we met      Run
//! net/restored/ | node     the id of its latest run on an old folder     u64
//! net/incarnation/ | node  the one that its receipts were judged by      u64
//! net/rescoping/ | node    its last change and retaking of scopes        (Option<u32>, Option<u64>)
//! net/backlog/ | node      how far rows to and from that node have come  backlogs::Pair
//! net/dial/ | address      who answered there, and when we last synced  peers::Acquaintance
//! ```

use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_store::{NodeId, ScopeId, Store};

use crate::greeting::encode;
use crate::{Error, Result};

pub(crate) const SELF: &[u8] = b"net/self";
pub(crate) const JOINING: &[u8] = b"net/joining";
pub(crate) const FROM_BACKUP: &[u8] = b"net/from-backup";
pub(crate) const RESTORED_AT: &[u8] = b"net/restored-at";
pub(crate) const RUN_MARK: &[u8] = b"net/run-mark";
pub(crate) const EXPULSIONS: &[u8] = b"net/expulsions";
pub(crate) const SCRUBBED: &[u8] = b"net/scrubbed";
pub(crate) const BACKLOGS: &[u8] = b"net/backlog/";
pub(crate) const BACKED_UP: &[u8] = b"net/backed-up";
pub(crate) const BACKUP_HEADS: &[u8] = b"net/backup/";
pub(crate) const BACKUP_GAPS: &[u8] = b"net/backup-gaps";
pub(crate) const WORD: &[u8] = b"net/word";
pub(crate) const SYNC_MODE: &[u8] = b"net/mode";
pub(crate) const EXCUSED_TIMES: &[u8] = b"net/excused-times";
pub(crate) const EVENTS: &[u8] = b"net/event/";
pub(crate) const TOO_OLD: &[u8] = b"net/too-old";

pub(crate) fn run_key(node: NodeId) -> Vec<u8> {
    [b"net/run/", &node.0[..]].concat()
}

pub(crate) fn restored_key(node: NodeId) -> Vec<u8> {
    [b"net/restored/", &node.0[..]].concat()
}

pub(crate) fn incarnation_key(node: NodeId) -> Vec<u8> {
    [b"net/incarnation/", &node.0[..]].concat()
}

pub(crate) fn rescoping_key(node: NodeId) -> Vec<u8> {
    [b"net/rescoping/", &node.0[..]].concat()
}

pub(crate) fn backup_key(scope: ScopeId) -> Vec<u8> {
    [BACKUP_HEADS, &scope.0.to_be_bytes()].concat()
}

pub(crate) fn dial_key(address: &str) -> Vec<u8> {
    [b"net/dial/", address.as_bytes()].concat()
}

pub(crate) fn read<T: DeserializeOwned>(store: &Store, key: &[u8]) -> Result<Option<T>> {
    let damaged =
        |_| siding_store::Error::Damaged("a record about peers cannot be read".to_owned());
    Ok(store
        .snapshot()
        .local(key)?
        .map(|bytes| postcard::from_bytes(&bytes).map_err(damaged))
        .transpose()?)
}

/// Returns once the value is on disk.
pub(crate) fn write(store: &Store, key: &[u8], value: &impl Serialize) -> Result<()> {
    let mut draft = store.draft(&store.snapshot());
    draft.put_local(key, &encode(value));
    store.commit(draft)?;
    Ok(())
}

/// For what is not worth stopping reads, or sending, on a disk that is full or failing.
pub(crate) fn write_if_possible(store: &Store, key: &[u8], value: &impl Serialize) -> Result<()> {
    match write(store, key, value) {
        Err(Error::Store(error)) if error.is_bad_disk() => Ok(()),
        written => written,
    }
}
