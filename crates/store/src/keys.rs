//! The layout of the key space. All of it is one column family, because only that can be ingested atomically.
//!
//! ```text
//! key                                   value
//! a | name                              blob's id      the same blobs as below, by a hash of their ids
//! b | table | row | hash | length       is attachment  the blobs that cells refer to
//! c | see `child`                       -              the rows that take their scope from a row; packed
//! d | table | row                       document       visible rows that are loose; the others are in segments (`segments.rs`)
//! e | whatever the schema says          the same       index entries
//! f | writer | table | row              -              rows that left the global scope, by who moved them
//! g | table | row                       document       graves: rows that were deleted or moved away
//! h | scope | writer                    head
//! i | scope | writer | position         table | row    items, in sync order; packed
//! j | see `history.rs`                                what the node has applied, and the values that it replaced
//! k | scope | table | row               -              the graves that are waiting to be collected
//! l | whatever the caller says          the same       local data, which is not replicated
//! m | name                              setting        the store's own
//! n | number                            notes
//! o | sequence | index                  footprint      the rows of recent transactions (`urgent/footprint.rs`)
//! p | see `cuts.rs`                                   the heads of earlier snapshots, and the cells that only they have
//! q | a, or b                           sequence       of the last urgent commit that was packed, and of the last of all
//! q | p | number                        parcel         urgent transactions, kept as they are sent
//! r | number                            listing        the segments (`segments/list.rs`)
//! s | set | scope | level | start       summary        added up by RocksDB's merge operator
//! t | table                             summary        the same; counts the table's visible rows
//! u | +                                 summary        the same; counts the writes to the log
//! u | =                                 summary        how many there had been by the last of them
//! v | see `gc/last_writes.rs`                         the updates of collected rows, without their values
//! w | table | row                       -              rows that have lived in another scope
//! x | scope | table | row               -              death records: rows that had moved, and were collected
//! ```
//!
//! Integers are big-endian, so keys sort as their parts do. Graves are apart so that a scan never wades through them.
//! In a packed space, neighbouring keys share one key of RocksDB's (`rocks/packed.rs`).

use siding_crdt::bytes::Reader;
use siding_crdt::fingerprint::{Set, span};
use siding_crdt::{BlobId, Document, Dot, RowId, RowKey, ScopeId, TableId, WriterId};

/// One writer's work in one scope.
pub(crate) type Lane = (ScopeId, WriterId);

pub(crate) const BLOB_NAME: u8 = b'a';
pub(crate) const BLOB: u8 = b'b';
pub(crate) const CHILD: u8 = b'c';
pub(crate) const DOCUMENT: u8 = b'd';
pub(crate) const ENTRY: u8 = b'e';
pub(crate) const DEPARTURE: u8 = b'f';
pub(crate) const GRAVE: u8 = b'g';
pub(crate) const HEAD: u8 = b'h';
pub(crate) const ITEM: u8 = b'i';
pub(crate) const HISTORY: u8 = b'j';
pub(crate) const TOMBSTONE: u8 = b'k';
pub(crate) const LOCAL: u8 = b'l';
/// A commit marks each attachment that it stores with a local record, so that the file is owed even if its row goes at once.
pub const WRITTEN_ATTACHMENTS: &[u8] = b"blobs/written/";
pub(crate) const SETTING: u8 = b'm';
pub(crate) const NOTE: u8 = b'n';
pub(crate) const OUTBOX: u8 = b'o';
pub(crate) const CUTS: u8 = b'p';
pub(crate) const SEGMENT: u8 = b'r';
pub(crate) const SUMMARY: u8 = b's';
pub(crate) const TABLE_SIZE: u8 = b't';
pub(crate) const LAST_WRITES: u8 = b'v';
pub(crate) const WANDERER: u8 = b'w';
pub(crate) const DEATH_RECORD: u8 = b'x';

pub(crate) const ROW_ID_LEN: usize = 16;
pub(crate) const ITEM_LEN: usize = 25;
/// An item's suffix is the last byte of its position.
pub(crate) const ITEMS_IN_BUCKET: u64 = 256;
pub(crate) const CHILD_LEN: usize = 1 + 2 * BLOCK_LEN + CHILD_SUFFIX_LEN;
pub(crate) const CHILD_SUFFIX_LEN: usize = 2 * TAIL_LEN;

/// A row's key is split into its *block*, which it shares with the rows that were inserted just
/// before and after it, and its *tail*. The two overlap, since a block need not end with a byte.
const BLOCK_LEN: usize = 16;
const TAIL_LEN: usize = 5;
/// Finding one parent's children reads those of its whole block.
const PARENT_BLOCK_ROWS: u128 = 1024;
/// Bounds the size of a bucket.
const CHILD_BLOCK_ROWS: u128 = 4096;

pub(crate) const WRITES_ADDED_UP: &[u8] = b"u+";
pub(crate) const WRITES_STATED: &[u8] = b"u=";
/// A spare of the folder's `FORMAT`, from format 9 on.
pub(crate) const FORMAT: &[u8] = b"mformat";

pub(crate) const LAST_PACKED: &[u8] = b"qa";
pub(crate) const LAST_URGENT: &[u8] = b"qb";
pub(crate) const PARCELS: &[u8] = b"qp";

pub(crate) const EPOCH: &[u8] = b"mepoch";
pub(crate) const FLEET: &[u8] = b"mfleet";
pub(crate) const GENERATION: &[u8] = b"mgeneration";
pub(crate) const HOLDINGS: &[u8] = b"mholdings";
pub(crate) const HIDDEN: &[u8] = b"mhidden";
pub(crate) const KEY: &[u8] = b"mkey";
pub(crate) const PURGED_AT: &[u8] = b"mpurged";
pub(crate) const REPLACEMENT: &[u8] = b"mreplacement";

/// Where changes to the key space go: a write batch, or sorted files.
pub(crate) trait Sink {
    /// For a key that [`is_additive`], adds `value` to what is there.
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
}

/// Of each two numbers for pages of notes, one is for urgent ones. Earlier releases made no such difference.
pub(crate) fn is_urgent_page(number: u64) -> bool {
    number % 2 == 1
}

pub(crate) fn is_additive(key: &[u8]) -> bool {
    matches!(key.first(), Some(&(SUMMARY | TABLE_SIZE))) || key == WRITES_ADDED_UP
}

/// The part of a key that goes into the Bloom filters. For an entry that is all but the row's id, so that looking a key up in
/// an index skips the files that lack it, as looking a row up does.
pub(crate) fn filtered_part(key: &[u8]) -> &[u8] {
    match key.split_last_chunk::<ROW_ID_LEN>() {
        Some((entry @ [ENTRY, ..], _)) => entry,
        _ => key,
    }
}

/// Children, tombstones and footprints are only ever scanned, so filters would be wasted on them.
pub(crate) fn is_filtered(key: &[u8]) -> bool {
    !matches!(key.first(), Some(&(CHILD | TOMBSTONE | OUTBOX)))
}

/// How many bytes a key like this one shares with very many others, which a [sort](crate::sort::order) need not compare.
pub(crate) fn stem_len(key: &[u8]) -> usize {
    match key.first() {
        // The index.
        Some(&ENTRY) => 5,
        // The lane.
        Some(&ITEM) => 17,
        Some(&CUTS) => 22,
        // All that it can of the two blocks.
        Some(&CHILD) => 32,
        // The table and the series.
        Some(&(DOCUMENT | GRAVE)) => 14,
        Some(&TOMBSTONE) => 22,
        _ => 1,
    }
}

/// A key of `N` bytes: `space`, then `parts`.
#[inline]
pub(crate) fn join<const N: usize>(space: u8, parts: &[&[u8]]) -> [u8; N] {
    let mut key = [space; N];
    let mut at = 1;
    for part in parts {
        key[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    assert_eq!(at, N, "the parts fill the key");
    key
}

pub(crate) fn row(space: u8, key: RowKey) -> [u8; 21] {
    join(space, &[&key.to_bytes()])
}

/// The space in which `document` is stored, if it is stored at all.
pub(crate) fn space_of(document: &Document) -> Option<u8> {
    document.all_cells().next().map(|_| {
        if document.is_visible() {
            DOCUMENT
        } else {
            GRAVE
        }
    })
}

pub(crate) fn blob(id: &BlobId) -> [u8; 1 + BlobId::LEN] {
    join(BLOB, &[&id.to_bytes()])
}

pub(crate) fn table(space: u8, table: TableId) -> [u8; 5] {
    join(space, &[&table.0.to_be_bytes()])
}

/// `c | parent's block | child's block | parent's tail | child's tail`
///
/// Blocks come first so that children which were inserted together share few buckets, however
/// scattered their parents are.
pub(crate) fn child(parent: RowKey, child: RowKey) -> [u8; CHILD_LEN] {
    join(
        CHILD,
        &[
            &block(parent, PARENT_BLOCK_ROWS),
            &block(child, CHILD_BLOCK_ROWS),
            &parent.to_bytes()[RowKey::LEN - TAIL_LEN..],
            &child.to_bytes()[RowKey::LEN - TAIL_LEN..],
        ],
    )
}

/// What the keys of all children of `parent` start with, and those of its neighbours too.
pub(crate) fn children_near(parent: RowKey) -> [u8; 1 + BLOCK_LEN] {
    join(CHILD, &[&block(parent, PARENT_BLOCK_ROWS)])
}

/// The parent and the child.
pub(crate) fn split_child(key: &[u8]) -> Option<(RowKey, RowKey)> {
    let mut reader = Reader(key.get(1..)?);
    let parent_block = reader.take(BLOCK_LEN)?;
    let child_block = reader.take(BLOCK_LEN)?;
    let mut with_next_tail = |block: &[u8]| {
        let mut bytes = [0; RowKey::LEN];
        bytes[..BLOCK_LEN].copy_from_slice(block);
        bytes[RowKey::LEN - TAIL_LEN..].copy_from_slice(reader.take(TAIL_LEN)?);
        RowKey::from_bytes(&bytes)
    };
    Some((with_next_tail(parent_block)?, with_next_tail(child_block)?))
}

fn block(key: RowKey, rows: u128) -> [u8; BLOCK_LEN] {
    let first = RowId(key.row.0 & !(rows * RowId::STEP - 1));
    let bytes = RowKey::new(key.table, first).to_bytes();
    *bytes.first_chunk().expect("a block is shorter than a key")
}

pub(crate) fn head(scope: ScopeId, writer: WriterId) -> [u8; 17] {
    join(HEAD, &[&scope.0.to_be_bytes(), &writer.0.to_be_bytes()])
}

pub(crate) fn item(scope: ScopeId, place: Dot) -> [u8; ITEM_LEN] {
    join(
        ITEM,
        &[&scope.0.to_be_bytes(), &place.to_number().to_be_bytes()],
    )
}

pub(crate) fn split_item(key: &[u8]) -> Option<(ScopeId, Dot)> {
    let mut reader = Reader(key.get(1..)?);
    Some((
        ScopeId(reader.u64()?),
        Dot::from_number(u128::from_be_bytes(reader.array()?)),
    ))
}

/// The key of the bucket of `set` at `level` that holds `point`.
pub(crate) fn summary(set: Set, scope: ScopeId, level: u8, point: u128) -> [u8; 27] {
    let start = point & !span(level);
    join(
        SUMMARY,
        &[
            &[set as u8],
            &scope.0.to_be_bytes(),
            &[level],
            &start.to_be_bytes(),
        ],
    )
}

pub(crate) fn tombstone(scope: ScopeId, key: RowKey) -> [u8; 29] {
    join(TOMBSTONE, &[&scope.0.to_be_bytes(), &key.to_bytes()])
}

/// What the keys of all tombstones in `scope` start with.
pub(crate) fn tombstones(scope: ScopeId) -> [u8; 9] {
    join(TOMBSTONE, &[&scope.0.to_be_bytes()])
}

pub(crate) fn death_record(scope: ScopeId, key: RowKey) -> [u8; 29] {
    join(DEATH_RECORD, &[&scope.0.to_be_bytes(), &key.to_bytes()])
}

/// What the keys of all death records in `scope` start with.
pub(crate) fn death_records(scope: ScopeId) -> [u8; 9] {
    join(DEATH_RECORD, &[&scope.0.to_be_bytes()])
}

pub(crate) fn note(number: u64) -> [u8; 9] {
    join(NOTE, &[&number.to_be_bytes()])
}

pub(crate) fn segment(number: u64) -> [u8; 9] {
    join(SEGMENT, &[&number.to_be_bytes()])
}

pub(crate) fn prefixed(space: u8, key: &[u8]) -> Vec<u8> {
    [&[space], key].concat()
}

pub(crate) fn set_entry(buffer: &mut Vec<u8>, key: &[u8]) {
    buffer.clear();
    buffer.push(ENTRY);
    buffer.extend_from_slice(key);
}

/// The first key after all that start with `prefix`, if there is one.
pub fn prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    Some(end)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}
