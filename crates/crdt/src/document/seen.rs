//! What a delete remembers of the writes that it saw, for when their erasures cannot tell.
//!
//! ```text
//! | a digest of each transaction that it saw: 4 | ... | a digest of each cell of those that it has spared: 4 | ... |
//! ```
//!
//! The two kinds are sorted together. A delete *spares* a value that no query showed, such as a late insert's in a
//! dropped column, so that it stays listed.

use crate::document::{Cell, CellValue};
use crate::ids::{ColumnId, digest};
use crate::stamp::Version;

/// The digests in the value of a [`ColumnId::DELETED`] or a [`ColumnId::ROOTLESS`].
#[derive(Clone, Copy)]
pub struct SeenWrites<'a>(&'a [[u8; 4]]);

impl<'a> SeenWrites<'a> {
    pub fn of(value: &'a [u8]) -> Self {
        Self(value.as_chunks().0)
    }

    /// The value for a delete that saw the cells `seen`, and not the `spared` ones.
    pub fn encode<'c>(
        seen: impl IntoIterator<Item = &'c Cell>,
        spared: impl IntoIterator<Item = &'c Cell>,
    ) -> CellValue {
        let seen = seen.into_iter().map(|cell| cell.version.digest());
        let mut digests = smallvec::SmallVec::<[_; 4]>::from_iter(seen);
        for cell in spared {
            for source in cell.version.sources() {
                if digests.contains(&source.digest()) {
                    digests.push(digest_of_spared(source, cell.column));
                }
            }
        }
        digests.sort_unstable();
        digests.dedup();
        CellValue::from_slice(digests.as_flattened())
    }

    /// Whether this very write is among them.
    pub fn contains(self, cell: &Cell) -> bool {
        self.has(cell.version, cell.column)
    }

    /// The same for the write, or for one that it was converted from.
    pub fn contains_source_of(self, cell: &Cell) -> bool {
        (cell.version.sources()).any(|source| self.has(source, cell.column))
    }

    fn has(self, version: Version, column: ColumnId) -> bool {
        self.0.contains(&version.digest()) && !self.0.contains(&digest_of_spared(version, column))
    }
}

fn digest_of_spared(version: Version, column: ColumnId) -> [u8; 4] {
    digest("spared", &[&version.digest(), &column.0.to_be_bytes()])
}
