//! Hashing many items side by side.
//!
//! BLAKE3 works on a short message one block after the other, which leaves most of a vector register idle. Its library can give
//! each lane a message of its own, but only for equally many whole blocks. So items are grouped by how many blocks come before
//! their last, and only that last one is hashed singly.
//!
//! The library does not promise to keep those functions. The store's check uses [`Fingerprint::of_item`], which does without them.

use std::ops::Range;

use blake3::platform::{self, Platform};
use blake3::{BLOCK_LEN, IncrementCounter, OUT_LEN};

use super::{Fingerprint, put_item};
use crate::document::Cell;
use crate::ids::{FleetId, RowKey, ScopeId};
use crate::stamp::Dot;

/// Flags of BLAKE3's specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Enough to fill the lanes many times, and little enough for the processor's first cache.
const BATCH_BYTES: usize = 24 << 10;

/// Items that wait for their fingerprints, each with a label of the caller's.
pub struct ItemBatch<L> {
    fleet: FleetId,
    bytes: Vec<u8>,
    items: Vec<(L, Range<usize>)>,
}

impl<L: Copy> ItemBatch<L> {
    pub fn new(fleet: FleetId) -> Self {
        Self {
            fleet,
            bytes: Vec::new(),
            items: Vec::new(),
        }
    }

    #[inline]
    pub fn add<'a>(
        &mut self,
        label: L,
        item: (RowKey, ScopeId, Dot),
        cells: impl Iterator<Item = &'a Cell>,
    ) {
        let start = self.bytes.len();
        put_item(&mut self.bytes, item, cells);
        self.items.push((label, start..self.bytes.len()));
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= BATCH_BYTES
    }

    /// Empties the batch, and gives each label with what [`Fingerprint::of_item`] would give, in no particular order.
    pub fn take(&mut self) -> Vec<(L, Fingerprint)> {
        let mut hashed = Vec::with_capacity(self.items.len());
        let mut groups: [Vec<(L, &[u8])>; 5] = Default::default();
        // Nearly all items are of two or three blocks.
        groups[1].reserve(self.items.len());
        groups[2].reserve(self.items.len());
        for (label, range) in self.items.drain(..) {
            let bytes = &self.bytes[range];
            let leading_blocks = (bytes.len() - 1) / BLOCK_LEN;
            match groups
                .get_mut(leading_blocks)
                .filter(|_| leading_blocks > 0)
            {
                Some(group) => group.push((label, bytes)),
                None => hashed.push((label, Fingerprint::of_bytes(self.fleet, bytes))),
            }
        }
        hash_group::<L, BLOCK_LEN>(self.fleet, &groups[1], &mut hashed);
        hash_group::<L, { 2 * BLOCK_LEN }>(self.fleet, &groups[2], &mut hashed);
        hash_group::<L, { 3 * BLOCK_LEN }>(self.fleet, &groups[3], &mut hashed);
        hash_group::<L, { 4 * BLOCK_LEN }>(self.fleet, &groups[4], &mut hashed);
        self.bytes.clear();
        hashed
    }
}

/// Hashes messages that have `LEADING` bytes before their last block.
fn hash_group<L: Copy, const LEADING: usize>(
    fleet: FleetId,
    messages: &[(L, &[u8])],
    hashed: &mut Vec<(L, Fingerprint)>,
) {
    if messages.is_empty() {
        return;
    }
    let (platform, key) = (
        Platform::detect(),
        platform::words_from_le_bytes_32(&fleet.0),
    );
    let fronts = messages
        .iter()
        .map(|(_, bytes)| bytes.first_chunk::<LEADING>());
    let fronts = Vec::from_iter(fronts.map(|front| front.expect("its group says so")));
    let mut states = vec![[0; OUT_LEN]; messages.len()];
    let out = states.as_flattened_mut();
    platform.hash_many(
        &fronts,
        &key,
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        0,
        out,
    );

    // With nothing else in the loop that hashes the last blocks, the processor overlaps them.
    let mut states = Vec::from_iter(states.iter().map(platform::words_from_le_bytes_32));
    let mut last_blocks = vec![([0; BLOCK_LEN], 0); messages.len()];
    for ((block, len), (_, bytes)) in last_blocks.iter_mut().zip(messages) {
        let rest = &bytes[LEADING..];
        block[..rest.len()].copy_from_slice(rest);
        *len = rest.len() as u8;
    }
    for (state, (block, len)) in states.iter_mut().zip(&last_blocks) {
        platform.compress_in_place(state, block, *len, 0, KEYED_HASH | CHUNK_END | ROOT);
    }
    for ((label, _), state) in messages.iter().zip(&states) {
        hashed.push((
            *label,
            Fingerprint::of_hash(&platform::le_bytes_from_words_32(state)),
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{ColumnId, RowId, TableId, WriterId};
    use crate::stamp::Version;

    #[test]
    fn an_item_of_any_length_has_the_same_fingerprint_in_a_batch_of_any_size() {
        let fleet = FleetId(std::array::from_fn(|index| index as u8));
        let (mut batch, mut expected) = (ItemBatch::new(fleet), Vec::new());
        for size in [1, 3, 20, 1200] {
            for len in 0..1200 {
                let cell = Cell {
                    scope: ScopeId(3),
                    column: ColumnId::FIRST_USER,
                    version: Version::PENDING,
                    place: Dot::new(WriterId(9), len),
                    erased: false,
                    value: (0..len).map(|index| (index * len) as u8).collect(),
                    seal: None,
                    edit: None,
                };
                let item = (
                    RowKey::new(TableId::FIRST_USER, RowId(7)),
                    cell.scope,
                    cell.place,
                );
                batch.add(len, item, [&cell].into_iter());
                expected.push((
                    len,
                    Fingerprint::of_item(fleet, item, [&cell].into_iter(), &mut Vec::new()),
                ));
                if expected.len() == size {
                    let mut hashed = batch.take();
                    hashed.sort_by_key(|(label, _)| *label);
                    assert_eq!(hashed, std::mem::take(&mut expected));
                }
            }
        }
    }
}
