//! Bringing the local records of format 2 into format 4. Those of logins, peers and unsent commits are the same in both.

use siding_crdt::{ColumnId, Dependency, Document, RowKey, TableId};
use siding_disk::{Error, Result};

use super::documents::{self, Translator};
use crate::upgrade::Locals;

/// The publication that follows finds the conflicts again, and collection begins a new epoch.
const OBSOLETE: [&[u8]; 3] = [b"suspect/", b"roll-call/", b"original"];

/// Where the crate `tables` finds how the sequences stood.
const COUNTS: &[u8] = b"format 2/count/";
const ANCHORS: &[u8] = b"format 2/anchor/";

pub(super) fn convert(locals: &mut Locals, translator: &mut Translator) -> Result<()> {
    for (mut key, mut value) in std::mem::take(locals) {
        if OBSOLETE.iter().any(|prefix| key.starts_with(prefix)) {
            continue;
        } else if let Some(sequence_and_seat) = key.strip_prefix(b"sequence/") {
            key = [COUNTS, sequence_and_seat].concat();
        } else if key == b"members/enrolment" {
            // The kind of slot follows the fleet and the issuer. One has been added after the first.
            if let Some(kind @ 1..) = value.get_mut(64) {
                *kind = kind.saturating_add(1);
            }
        } else if key.starts_with(b"doubt/") {
            value = commit_in_doubt(&mut key, &value, translator)?;
        }
        locals.insert(key, value);
    }
    // A sequence that this node has never used needs a new start too.
    locals.insert(COUNTS.to_vec(), Vec::new());
    Ok(())
}

/// A later release's backup has a lineage that names a file of the original folder, and so shows itself to be a copy.
pub(super) fn mark_as_copy(locals: &mut Locals) {
    let (lineage, inode_and_birth, replacement) = ((0u64, 0u32, 0f64), [0u64; 3], 0u64);
    let record = postcard::to_stdvec(&(lineage, "ORIGINAL", inode_and_birth, replacement));
    let record = record.expect("numbers serialise");
    locals.insert(b"members/lineage".into(), record);
}

/// ```text
/// doubt/ | writer: 32 | era: 4 | micros: 8 | author: 8             the number of rows, and two lists of dependencies
/// doubt/ | writer: 32 | era: 4 | micros: 8 | author: 8 | part: 4   rows
/// ```
///
/// The era and the second list have gone since.
fn commit_in_doubt(
    key: &mut Vec<u8>,
    value: &[u8],
    translator: &mut Translator,
) -> Result<Vec<u8>> {
    const HEADER_KEY_LEN: usize = 58;
    let damaged = || Error::damaged("the copy of a strict transaction");
    let part = key.len().checked_sub(HEADER_KEY_LEN).ok_or_else(damaged)?;
    key.drain(38..42);
    if part == 0 {
        let header: (u64, Vec<Dependency>) = postcard::from_bytes(value).map_err(|_| damaged())?;
        return Ok(postcard::to_stdvec(&header).expect("numbers serialise"));
    }
    let mut rows: Vec<(RowKey, Vec<u8>)> = postcard::from_bytes(value).map_err(|_| damaged())?;
    for (key, bytes) in &mut rows {
        let change;
        (*key, change) = translator.change(*key, documents::decode(bytes)?)?;
        bytes.clear();
        change.encode(bytes);
    }
    Ok(postcard::to_stdvec(&rows).expect("rows serialise"))
}

/// Tells whether the row is about the shares of a sequence, which are divided anew. Every node leaves those rows out.
/// Only the last `setval` still matters, and becomes a local record.
pub(super) fn take_record_of_sequence(key: RowKey, row: &Document, locals: &mut Locals) -> bool {
    let [anchors, marks, loans] = [17, 18, 20].map(TableId);
    if key.table == anchors
        && let Some(anchor) = row.value(ColumnId::FIRST_USER)
    {
        let sequence = (key.row.0 as u32).to_be_bytes();
        locals.insert([ANCHORS, &sequence].concat(), anchor.to_vec());
    }
    [anchors, marks, loans].contains(&key.table)
}
