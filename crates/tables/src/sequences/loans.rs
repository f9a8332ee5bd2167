//! Values that one node gives up for another, which is running out.
//!
//! The node writes a *plea*, and whoever answers takes values from its own count and writes them into the same document.
//! Each gives only what is its own, so no two need to agree on anything, and two answers to one plea do no harm.
//!
//! ```text
//! row: the sequence, and a hash of the seat that pleads
//! 16      the latest plea
//! 17..    the loans, each under its hash
//! ```

use serde::{Deserialize, Serialize};
use siding_members::Member;
use siding_store::{ColumnId, Document, Draft, Location, NodeId, RowId, RowKey, TableId};
use siding_values::Result;

use super::counter::Stretch;
use super::decode;
use crate::catalog::Oid;
use crate::catalog::identity::stable_hash;
use crate::catalog::stored::to_bytes;
use crate::errors::from_store;

pub(crate) const LOANS: TableId = TableId(20);

const PLEA: ColumnId = ColumnId::FIRST_USER;

/// Less would not outlast the values that a crash skips.
const LOAN_MIN: u64 = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Plea {
    number: u32,
    wanted: u64,
    left: u64,
    /// The node's inviter, which answers at once. Depots step in if it does not.
    pub addressee: NodeId,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Loan {
    plea: u32,
    pub anchor_id: u64,
    pub stretches: Vec<Stretch>,
}

pub(super) fn key(sequence: Oid, seat: u64) -> RowKey {
    RowKey::new(
        LOANS,
        RowId(u128::from(sequence) << 96 | stable_hash(&seat) >> 32),
    )
}

pub(super) fn sequence_of(key: RowKey) -> Oid {
    (key.row.0 >> 96) as Oid
}

/// Each with the number of its cell.
pub(super) fn loans(document: &Document) -> impl Iterator<Item = (u32, Loan)> {
    let cells = document.columns().filter(|cell| cell.column != PLEA);
    cells.filter_map(|cell| Some((cell.column.0, decode(&cell.value).ok()?)))
}

pub(super) fn open_plea(document: &Document) -> Option<Plea> {
    let plea: Plea = decode(document.value(PLEA)?).ok()?;
    loans(document)
        .all(|(_, loan)| loan.plea != plea.number)
        .then_some(plea)
}

/// Whether some node should look at this document.
pub(crate) fn has_open_plea(key: RowKey, document: &Document) -> bool {
    key.table == LOANS && open_plea(document).is_some()
}

/// A plea that is still open is only said again.
pub(super) fn plead(
    draft: &mut Draft,
    (key, seen): (RowKey, &Document),
    own: &Member,
    wanted: u64,
    left: u64,
) -> Result<()> {
    let number = loans(seen)
        .map(|(_, loan)| loan.plea.wrapping_add(1))
        .max()
        .unwrap_or(0);
    let plea = Plea {
        number,
        wanted: wanted.max(LOAN_MIN),
        left,
        addressee: own.inviter,
    };
    draft
        .update(key, seen, Location::GLOBAL, [(PLEA, to_bytes(&plea))])
        .map_err(from_store)
}

impl Plea {
    /// What a node that has `left` values gives. It stays the richer of the two, so values never go back and forth.
    pub fn granted(&self, left: u64) -> u64 {
        self.wanted.min(left.saturating_sub(self.left) / 4)
    }

    pub fn answer(
        &self,
        draft: &mut Draft,
        (key, seen): (RowKey, &Document),
        anchor_id: u64,
        stretches: Vec<Stretch>,
    ) -> Result<()> {
        let loan = Loan {
            plea: self.number,
            anchor_id,
            stretches,
        };
        let column = ColumnId(PLEA.0 + 1 + (stable_hash(&loan) % (1 << 28)) as u32);
        draft
            .update(key, seen, Location::GLOBAL, [(column, to_bytes(&loan))])
            .map_err(from_store)
    }
}
