//! Fetching a large value that is an edit of one which the asker has, by rsync's method.
//!
//! The asker's *base* is what the row has in that column so far. With each read it sends the sums of the base's blocks
//! that are likely to lie in the slice. The holder looks for those at every offset, and leaves out what it finds. It
//! needs no base of its own, and keeps nothing between reads. The slice is put together again before it is verified.
//!
//! ```text
//! base     |----------------|---|----------------|
//! value    |----------------|------|----------------|
//!          blocks at the same offsets, and at the same distances from the end
//! ```

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use siding_store::{BlobId, ColumnId, NodeId, ScopeSet, Snapshot};

use super::Exchange;
use super::message::{MAX_BLOB_FRAME_BYTES, MAX_READ_BYTES, Read};
use super::reference::may_read;
use crate::error::{Error, Result};

const BLOCK_BYTES: usize = 1024;
pub(super) const MAX_SUMS: usize = 2 * MAX_READ_BYTES as usize / BLOCK_BYTES;
/// Bases are in memory until their batches are applied. Values beyond these are fetched whole.
const BASE_BYTES_MAX: usize = 32 << 20;
/// Blocks that fail their strong sums take time, and an asker can make up rolling sums that many do.
const FALSE_ALARMS_MAX: usize = 256;
const FACTOR: u32 = 0x0100_0193;

/// A block's rolling sum, and then its strong one.
pub(super) type Sum = [u8; 8];

fn roll(sum: u32, byte: &u8) -> u32 {
    sum.wrapping_mul(FACTOR).wrapping_add((*byte).into())
}

/// The hash of the new value is its key, so nobody can write a value whose blocks collide with its base's.
fn sum_of(blob: BlobId, block: &[u8]) -> Sum {
    let mut sum = [0; 8];
    sum[..4].copy_from_slice(&block.iter().fold(0, roll).to_be_bytes());
    sum[4..].copy_from_slice(&blake3::keyed_hash(&blob.hash, block).as_bytes()[..4]);
    sum
}

/// Says that so many of a reply's own bytes come next, and then the block with this number among the sums.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Reuse {
    after: u32,
    block: u16,
}

pub(super) struct Base(Vec<u8>);

impl Base {
    fn blocks(&self, read: &Read) -> Vec<&[u8]> {
        let growth = i64::from(read.blob.length) - self.0.len() as i64;
        let mut blocks = Vec::new();
        for offset in (read.offset..read.offset + read.length).step_by(BLOCK_BYTES) {
            let shifted = offset.checked_add_signed(-growth).filter(|_| growth != 0);
            for start in [offset].into_iter().chain(shifted) {
                blocks.extend(self.0.get(start as usize..start as usize + BLOCK_BYTES));
            }
        }
        blocks
    }

    pub(super) fn sums(&self, read: &Read) -> Vec<Sum> {
        let blocks = self.blocks(read).into_iter();
        blocks.map(|block| sum_of(read.blob, block)).collect()
    }

    /// Undoes [`leave_out`].
    pub(super) fn put_back(
        &self,
        read: &Read,
        reuses: &[Reuse],
        mut rest: &[u8],
    ) -> Result<Vec<u8>> {
        let (blocks, mut slice) = (self.blocks(read), Vec::new());
        for reuse in reuses {
            slice.extend_from_slice(
                rest.split_off(..reuse.after as usize)
                    .ok_or(NO_SUCH_BLOCK)?,
            );
            slice.extend_from_slice(blocks.get(usize::from(reuse.block)).ok_or(NO_SUCH_BLOCK)?);
            if slice.len() > MAX_BLOB_FRAME_BYTES {
                return Err(NO_SUCH_BLOCK);
            }
        }
        slice.extend_from_slice(rest);
        Ok(slice)
    }
}

pub(super) const NO_SUCH_BLOCK: Error =
    Error::Malformed("a large value reuses a block that was not offered");

/// Takes from a `slice` of `blob` the blocks that have these sums, and says where they were.
pub(super) fn leave_out(blob: BlobId, slice: &mut Vec<u8>, sums: &[Sum]) -> Vec<Reuse> {
    if sums.is_empty() {
        return Vec::new();
    }
    let numbers = HashMap::from_iter(sums.iter().copied().zip(0..));
    let rolling = |sum: &Sum| u32::from_be_bytes([sum[0], sum[1], sum[2], sum[3]]);
    let offered = foldhash::HashSet::from_iter(sums.iter().map(rolling));
    let outgoing = FACTOR.wrapping_pow(BLOCK_BYTES as u32);
    let (mut reuses, mut rest, mut false_alarms) = (Vec::new(), Vec::new(), 0);
    // The bytes since the last block begin at `start`, and the sum is of the last block's worth of them.
    let (mut start, mut sum) = (0, 0);
    for (end, byte) in (1usize..).zip(&*slice) {
        sum = roll(sum, byte);
        let Some(first) = end.checked_sub(BLOCK_BYTES).filter(|first| *first >= start) else {
            continue;
        };
        if first > start {
            sum = sum.wrapping_sub(outgoing.wrapping_mul(slice[first - 1].into()));
        }
        if !offered.contains(&sum) || false_alarms == FALSE_ALARMS_MAX {
            continue;
        }
        let Some(&block) = numbers.get(&sum_of(blob, &slice[first..end])) else {
            false_alarms += 1;
            continue;
        };
        rest.extend_from_slice(&slice[start..first]);
        let after = (first - start) as u32;
        reuses.push(Reuse { after, block });
        (start, sum) = (end, 0);
    }
    rest.extend_from_slice(&slice[start..]);
    *slice = rest;
    reuses
}

/// The bases of the values that staged batches wait for. Each lasts as long as the fetch that has found it.
#[derive(Default)]
pub(super) struct Bases(BTreeMap<(BlobId, NodeId), Weak<Base>>);

impl Bases {
    /// The base with which to read `blob` from `peer`.
    pub(super) fn get(&self, blob: BlobId, peer: NodeId) -> Option<Arc<Base>> {
        self.0.get(&(blob, peer))?.upgrade()
    }

    fn room(&mut self) -> usize {
        self.0.retain(|_, base| base.strong_count() > 0);
        let bases = self.0.values().filter_map(Weak::upgrade);
        BASE_BYTES_MAX.saturating_sub(bases.map(|base| base.0.len()).sum())
    }
}

impl Exchange {
    /// Looks for the base of a `blob` that `peer` has written to `column`. It is used for as long as the result is kept.
    pub(super) fn find_base(
        &self,
        snapshot: &Snapshot,
        (peer, readable): (NodeId, &ScopeSet),
        blob: BlobId,
        column: ColumnId,
    ) -> Result<Option<Arc<Base>>> {
        let row = snapshot.document(blob.row)?;
        let Some((old, false)) = row.cell(column).and_then(|cell| cell.blob(blob.row)) else {
            return Ok(None);
        };
        // The sums would let a peer test guesses at a value of another scope.
        let has_room = old.length as usize <= self.state.lock().bases.room();
        if !has_room || !may_read(snapshot, old, readable)? {
            return Ok(None);
        }
        // One that cannot be read only makes the new value dearer.
        let Ok(Some(bytes)) = self.store.blobs().read_local(&old) else {
            return Ok(None);
        };
        let base = Arc::new(Base(bytes));
        self.state
            .lock()
            .bases
            .0
            .insert((blob, peer), Arc::downgrade(&base));
        Ok(Some(base))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use siding_store::{RowId, RowKey, TableId};

    use super::*;

    fn read_of(length: usize) -> Read {
        let row = RowKey::new(TableId::FIRST_USER, RowId(1));
        Read {
            number: 1,
            blob: BlobId {
                row,
                hash: [7; 32],
                length: length as u32,
            },
            offset: 0,
            length: length as u64,
            is_background: false,
            bytes_to_follow: 0,
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn what_is_left_out_is_put_back(runs in vec((0..3u8, 1..2000usize), 1..12), skipped in 0..12usize) {
            let spell = |run: &(u8, usize)| vec![run.0; run.1];
            let value = Vec::from_iter(runs.iter().flat_map(spell));
            let others = runs.iter().enumerate().filter(|(index, _)| *index != skipped);
            let (base, read) = (Base(others.flat_map(|(_, run)| spell(run)).collect()), read_of(value.len()));
            let mut rest = value.clone();
            let reuses = leave_out(read.blob, &mut rest, &base.sums(&read));
            prop_assert_eq!(base.put_back(&read, &reuses, &rest).unwrap(), value);
        }
    }

    #[test]
    fn a_reply_cannot_reach_past_the_offer_or_a_frame() {
        let (base, read) = (Base(vec![1; BLOCK_BYTES]), read_of(BLOCK_BYTES));
        let reuse = |after, block| Reuse { after, block };
        assert!(base.put_back(&read, &[reuse(0, 0)], &[]).is_ok());
        assert!(base.put_back(&read, &[reuse(0, 1)], &[]).is_err());
        assert!(base.put_back(&read, &[reuse(1, 0)], &[]).is_err());
        assert!(base.put_back(&read, &[reuse(0, 0); 1000], &[]).is_err());
    }
}
