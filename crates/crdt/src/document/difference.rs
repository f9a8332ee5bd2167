//! The items in which two states of a row differ, each with its cells on both sides.
//!
//! A busy row has hundreds of rivals, and a merge changes dozens of its items. To search the row for the cells of each would
//! take the product of the two, so they are all gathered in one pass.

use smallvec::SmallVec;

use crate::document::{Cell, Document};
use crate::ids::ScopeId;
use crate::stamp::Dot;

/// A cell, after twice the number of its item, plus one on the new side.
type Numbered<'a> = (usize, &'a Cell);

pub struct Difference<'a> {
    places: SmallVec<[(ScopeId, Dot); 4]>,
    /// In the order of their numbers, and then in the document's.
    cells: SmallVec<[Numbered<'a>; 32]>,
}

/// One item's cells on one side, in the order of [`Document::cells_at`].
#[derive(Clone, Copy)]
pub struct ItemCells<'a>(&'a [Numbered<'a>]);

impl<'a> ItemCells<'a> {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = &'a Cell> + Clone {
        self.0.iter().map(|(_, cell)| *cell)
    }
}

impl<'a> Difference<'a> {
    #[inline]
    pub fn between(old: &'a Document, new: &'a Document) -> Self {
        let mut difference = Self {
            places: old.places_differing_from(new),
            cells: SmallVec::new(),
        };
        for (side, row) in [old, new].into_iter().enumerate() {
            for cells in [&row.cells, &row.unproven, &row.rivals] {
                difference.gather(side, cells);
            }
        }
        if difference.places.len() > 1 {
            difference.cells.sort_by_key(|(number, _)| *number);
        }
        difference
    }

    #[inline]
    fn gather(&mut self, side: usize, cells: &'a [Cell]) {
        let place = |cell: &Cell| (cell.scope, cell.place);
        for neighbours in cells.chunk_by(|one, next| place(one) == place(next)) {
            if let Ok(item) = self.places.binary_search(&place(&neighbours[0])) {
                let numbered = neighbours.iter().map(|cell| (2 * item + side, cell));
                self.cells.extend(numbered);
            }
        }
    }

    /// The same as [`Document::places_differing_from`].
    #[inline]
    pub fn places(&self) -> &[(ScopeId, Dot)] {
        &self.places
    }

    /// Each of those places, with its old cells and its new ones.
    #[inline]
    pub fn items(&self) -> impl Iterator<Item = ((ScopeId, Dot), [ItemCells<'_>; 2])> {
        let mut rest = &self.cells[..];
        self.places.iter().enumerate().map(move |(item, place)| {
            let mut take = |number| {
                let count = rest.iter().take_while(|it| it.0 == number).count();
                let cells;
                (cells, rest) = rest.split_at(count);
                ItemCells(cells)
            };
            (*place, [take(2 * item), take(2 * item + 1)])
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::document::arbitrary::documents;

    proptest! {
        #[test]
        fn each_item_has_the_cells_at_its_place(mut old in documents(), change in documents(), unproven in 0..4u64) {
            let mut new = old.clone();
            new.join(change);
            old.partition(|scope| scope.0 != unproven);
            let mut item = new.clone();
            item.retain(|cell| new.places()[0] == (cell.scope, cell.place));
            for (old, new) in [(&old, &new), (Document::EMPTY, &new), (Document::EMPTY, &item)] {
                let difference = Difference::between(old, new);
                let places = old.places_differing_from(new);
                prop_assert!(difference.items().map(|(place, _)| place).eq(places));
                for ((scope, place), [before, after]) in difference.items() {
                    prop_assert!(before.iter().eq(old.cells_at(scope, place)));
                    prop_assert!(after.iter().eq(new.cells_at(scope, place)));
                }
            }
        }
    }
}
