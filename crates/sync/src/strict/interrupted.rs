//! Prepared transactions that their writer began in an earlier run, and has not got.
//!
//! Nearly always the writer crashed or refused, and the client has run the transaction again. But a
//! disk that went back to a snapshot from the midst of the commit looks the same, and its client may
//! have been told not to. So such a copy is neither dropped nor left in doubt. It is set aside: nobody
//! asks about it again, and it takes no room from the writer's later commits.
//!
//! So is the copy of one whose scope this node has lost since it said "stored". It cannot tell whether any other node has the rows.
//!
//! ```text
//! key                                       value
//! interrupted/ | the key of its header      nothing
//! ```

use siding_store::{NodeId, Snapshot, Version, WriteSet};

use super::prepared::{self, PreparedKey};
use crate::error::Result;
use crate::replica::Replica;

const INTERRUPTED: &[u8] = b"interrupted/";
/// For one writer.
const MOST_KEPT: usize = 16_384;

fn mark(name: PreparedKey) -> Vec<u8> {
    [INTERRUPTED, &name.header()].concat()
}

pub(super) fn is_set_aside(snapshot: &Snapshot, name: PreparedKey) -> Result<bool> {
    Ok(snapshot.local(&mark(name))?.is_some())
}

pub(super) fn unmark(
    snapshot: &Snapshot,
    write_set: &mut WriteSet,
    name: PreparedKey,
) -> Result<()> {
    if is_set_aside(snapshot, name)? {
        write_set.delete_local(&mark(name));
    }
    Ok(())
}

/// Sets `ids` aside, and drops the oldest of `writer`'s that are beyond the limits.
pub(super) fn set_aside(replica: &Replica, writer: NodeId, ids: &[Version]) -> Result<()> {
    let store = &replica.store;
    let mut write_set = store.draft(&store.snapshot());
    for &id in ids {
        write_set.put_local(&mark(PreparedKey { writer, id }), &[]);
    }
    store.commit(write_set)?;

    let snapshot = store.snapshot();
    let (mut count, mut bytes, mut oldest) = (0, 0u64, Vec::new());
    for (id, size) in prepared::sizes(&snapshot, writer)?.into_iter().rev() {
        if is_set_aside(&snapshot, PreparedKey { writer, id })? {
            count += 1;
            bytes = bytes.saturating_add(size);
            if count > MOST_KEPT || bytes > replica.config().staging_bytes_per_peer {
                oldest.push(id);
            }
        }
    }
    prepared::remove(replica, writer, &oldest)
}
