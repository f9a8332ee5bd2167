//! The entries of the rows that are candidates for a table's sample. `read/sample.rs` has the idea and the format.

use siding_store::{Derived, Document, RowId, RowKey};

pub(crate) const ONE_IN: u32 = 64;

/// The hash of a candidate. Ids are mostly consecutive, so they are stirred by SplitMix64's finaliser.
fn candidate_hash(row: RowId) -> Option<u32> {
    let stir = |mut bits: u64| {
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    };
    Some(stir(stir((row.0 >> 64) as u64) ^ row.0 as u64) as u32)
        .filter(|hash| *hash <= u32::MAX / ONE_IN)
}

/// Says how a row's entry changes. Each side is given if it is a visible row of a table that exists.
#[inline]
pub(crate) fn derive(
    key: RowKey,
    old: Option<&Document>,
    new: Option<&Document>,
    out: &mut Derived,
) {
    let Some(hash) = candidate_hash(key.row) else {
        return;
    };
    let digest = |document: &Document| {
        let mut hasher = blake3::Hasher::new();
        let tallies = document.rivals().iter().filter(|cell| cell.is_tally());
        for cell in document.columns().chain(tallies) {
            hasher
                .update(&cell.column.0.to_le_bytes())
                .update(&(cell.value.len() as u64).to_le_bytes())
                .update(&cell.value);
        }
        *hasher
            .finalize()
            .as_bytes()
            .first_chunk::<8>()
            .expect("a hash has 32 bytes")
    };
    let entry = [
        &key.table.0.to_be_bytes()[..],
        &hash.to_be_bytes(),
        &key.row.0.to_be_bytes(),
    ]
    .concat();
    match (old.map(digest), new.map(digest)) {
        (old, Some(new)) if old != Some(new) => out.put(&entry, &new),
        (Some(_), None) => out.delete(&entry),
        _ => {}
    }
}
