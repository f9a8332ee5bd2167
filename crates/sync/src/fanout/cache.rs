//! Encoded chunks, so that a depot, or a tablet among its mates, reads and encodes a stretch of rows once for a whole crew.
//!
//! A chunk from an *older* snapshot can stand in for a newer one's: it has every cell that is still
//! alive there, and the rest have been overwritten by cells that the batch also brings. One from a
//! newer snapshot cannot, since it lacks cells whose replacements the batch does not bring.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::error::Result;
use crate::proto::chunk::Encoding;
use crate::proto::manifest::{Cursor, Span};

#[derive(Clone, Default)]
pub(crate) struct Encoded {
    pub chunk: Bytes,
    /// The best for the peer that it was first made for.
    pub encoding: Encoding,
    pub items: usize,
    /// Where it stops, if the rows did not all fit.
    pub cut_short_at: Option<Cursor>,
    /// Whether it refers to an ordinary large value. It then stands in for no later chunk, since
    /// the receiver would wait for a value that may have been overwritten and freed.
    pub needs_blobs: bool,
}

impl Encoded {
    /// Whether it can serve for a later snapshot too.
    pub(crate) fn may_stand_in(&self) -> bool {
        self.cut_short_at.is_none() && !self.needs_blobs
    }
}

/// The sequences of a snapshot and of the one that it was read from, and its chunk.
/// Locked while that is made, so that others wait rather
/// than make it too.
type Slot = Arc<Mutex<Option<(u64, u64, Encoded)>>>;

pub(crate) struct ChunkCache {
    capacity: usize,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    slots: BTreeMap<Arc<[Span]>, Slot>,
    /// The oldest first, with their sizes.
    order: VecDeque<(Arc<[Span]>, usize)>,
    bytes: usize,
    /// Chunks of earlier snapshots, which jobs may still be making, stand in for none.
    oldest_sequence: u64,
}

/// What a slot of one span costs besides its chunk.
const SLOT_BYTES: usize = 256;

impl ChunkCache {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            capacity,
            contents: Mutex::default(),
        }
    }

    /// The chunk of `spans` for the snapshot numbered `sequence`. If that is a cut, it is read from the later snapshot `read_at`.
    pub(crate) fn get(
        &self,
        spans: &[Span],
        (sequence, read_at): (u64, u64),
        encode: impl FnOnce() -> Result<Encoded>,
    ) -> Result<Encoded> {
        let spans = Arc::<[Span]>::from(spans);
        let mut contents = self.contents.lock();
        let slot = contents.slots.entry(spans.clone()).or_default().clone();
        let oldest = contents.oldest_sequence;
        drop(contents);
        let mut slot = slot.lock();
        if let Some((made_for, made_at, encoded)) = slot.as_ref()
            && ((oldest..=sequence).contains(made_for)
                || (*made_for == sequence && oldest <= *made_at))
        {
            return Ok(encoded.clone());
        }
        let encoded = encode();
        *slot = encoded
            .clone()
            .ok()
            .filter(Encoded::may_stand_in)
            .map(|encoded| (sequence, read_at, encoded));
        let chunk_bytes = slot.as_ref().map_or(0, |(.., encoded)| encoded.chunk.len());
        let bytes = SLOT_BYTES + size_of_val(&spans[1..]) + chunk_bytes;
        self.account(spans, bytes);
        encoded
    }

    /// For when the snapshot numbered `sequence` does not follow from earlier ones: rows were
    /// repaired, or scopes dropped.
    pub(crate) fn clear(&self, sequence: u64) {
        *self.contents.lock() = Contents {
            oldest_sequence: sequence,
            ..Contents::default()
        };
    }

    /// Has no chunk of a snapshot before the one numbered `sequence` stand in any more.
    pub(crate) fn forget_before(&self, sequence: u64) {
        let oldest = &mut self.contents.lock().oldest_sequence;
        *oldest = sequence.max(*oldest);
    }

    fn account(&self, spans: Arc<[Span]>, bytes: usize) {
        let mut contents = self.contents.lock();
        contents.order.push_back((spans, bytes));
        contents.bytes += bytes;
        while contents.bytes > self.capacity
            && let Some((spans, bytes)) = contents.order.pop_front()
        {
            contents.slots.remove(&spans);
            contents.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use siding_store::{ScopeId, WriterId};

    use super::*;

    #[test]
    fn a_chunk_serves_later_snapshots_until_it_is_cleared_or_crowded_out() {
        let cache = ChunkCache::new(4 * SLOT_BYTES);
        let made_at = |from, sequence| {
            let span = Span {
                lane: (ScopeId::GLOBAL, WriterId(1)),
                from,
                to: from + 1,
            };
            cache
                .get(&[span], (sequence, sequence), || {
                    Ok(Encoded {
                        items: sequence as usize,
                        ..Encoded::default()
                    })
                })
                .unwrap()
                .items
        };
        assert_eq!(
            [5, 6, 4, 6].map(|sequence| made_at(0, sequence)),
            [5, 5, 4, 4]
        );
        cache.clear(7);
        assert_eq!([6, 7, 8].map(|sequence| made_at(0, sequence)), [6, 7, 7]);
        (1..5).for_each(|from| _ = made_at(from, 8));
        assert_eq!((made_at(4, 9), made_at(0, 9)), (8, 9));
    }
}
