//! Noticing that two nodes have rewritten a column of one row from different values of other columns.
//!
//! Two depots run `ALTER amount TYPE bigint USING amount * factor` while they are apart, and only one has
//! a tablet's update of `factor`. Both results take the same version, so either may win. The update is not
//! behind the fence either, since one of the two saw it.
//!
//! So each node writes a hash of the values that it read to one cell, and the complement to another, at a
//! version that is the same on all nodes. Of two cells with one version, a merge keeps the greater value.
//! The pair therefore ends with the greatest hash and the complement of the least, which match only if
//! all nodes read the same. Otherwise the row is listed.

use siding_store::{ColumnId, Document};
use siding_values::{Value, cell};

use super::catalog::identity::{WITNESS_CELLS, hash_within, stable_hash};

/// The pair of cells that goes with one rewrite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Witness(pub [ColumnId; 2]);

impl Witness {
    /// For the rewrite that moved a column to this cell.
    pub fn of(rewritten: ColumnId) -> Self {
        let cell =
            |side: u8| hash_within(&(rewritten, side), WITNESS_CELLS.start, WITNESS_CELLS.end);
        Self([0, 1].map(cell).map(ColumnId))
    }

    /// The two cells of a node that has read these values.
    pub fn cells<'a>(self, read: impl Iterator<Item = &'a Value>) -> [(ColumnId, [u8; 2]); 2] {
        let hash = stable_hash(&Vec::from_iter(read.map(cell::to_vec))) as u16;
        let Self([greatest, least]) = self;
        [
            (greatest, hash.to_be_bytes()),
            (least, (!hash).to_be_bytes()),
        ]
    }

    /// Whether nodes have read different values of this row. Dismissing it erases the pair.
    pub fn disagrees(self, document: &Document) -> bool {
        let [greatest, least] = self.0.map(|cell| document.value(cell).unwrap_or_default());
        greatest
            .iter()
            .zip(least)
            .any(|(left, right)| *left != !right)
    }
}
