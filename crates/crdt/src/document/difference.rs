//! The items in which two states of a row differ, each with its cells on both sides.
//!
//! A busy row has hundreds of rivals, and a merge changes dozens of its items. To search the row for the cells of each would
//! take the product of the two, so they are all gathered in one pass.

use smallvec::SmallVec;

use crate::document::{Cell, Document};
use crate::ids::ScopeId;
use crate::stamp::Dot;

/// With no more items than this, the row is simply searched for each.
const SEARCHED_ITEMS_MAX: usize = 4;

pub struct Difference<'a> {
    places: SmallVec<[(ScopeId, Dot); 4]>,
    /// For each place, its old cells and then its new ones, in the order of [`Document::cells_at`].
    cells: SmallVec<[&'a Cell; 32]>,
    /// Where each of those parts ends.
    ends: SmallVec<[usize; 2 * SEARCHED_ITEMS_MAX]>,
}

impl<'a> Difference<'a> {
    #[inline]
    pub fn between(old: &'a Document, new: &'a Document) -> Self {
        let mut difference = Self {
            places: old.places_differing_from(new),
            cells: SmallVec::new(),
            ends: SmallVec::new(),
        };
        if difference.places.len() <= SEARCHED_ITEMS_MAX {
            difference.search([old, new]);
        } else {
            difference.gather([old, new]);
        }
        difference
    }

    #[inline]
    fn search(&mut self, rows: [&'a Document; 2]) {
        for &(scope, place) in &self.places {
            for row in rows {
                for cells in [&row.cells, &row.unproven, &row.rivals] {
                    for cell in cells {
                        if cell.place == place && cell.scope == scope {
                            self.cells.push(cell);
                        }
                    }
                }
                self.ends.push(self.cells.len());
            }
        }
    }

    /// It counts the cells of each part, and then deals them out.
    fn gather(&mut self, rows: [&'a Document; 2]) {
        let mut found = SmallVec::<[(usize, &Cell); 64]>::new();
        self.ends.resize(2 * self.places.len(), 0);
        for (side, row) in rows.into_iter().enumerate() {
            for cells in [&row.cells, &row.unproven, &row.rivals] {
                for cell in cells {
                    if let Ok(item) = self.places.binary_search(&(cell.scope, cell.place)) {
                        found.push((2 * item + side, cell));
                        self.ends[2 * item + side] += 1;
                    }
                }
            }
        }
        // Each end starts at the beginning of its part, and moves on with each cell that is dealt.
        let mut start = 0;
        for end in &mut self.ends {
            start += std::mem::replace(end, start);
        }
        self.cells.extend(found.iter().map(|(_, cell)| *cell));
        for (part, cell) in found {
            self.cells[self.ends[part]] = cell;
            self.ends[part] += 1;
        }
    }

    /// The same as [`Document::places_differing_from`].
    #[inline]
    pub fn places(&self) -> &[(ScopeId, Dot)] {
        &self.places
    }

    /// Each of those places, with its old cells and its new ones.
    #[inline]
    pub fn items(&self) -> impl Iterator<Item = ((ScopeId, Dot), [&[&'a Cell]; 2])> {
        let (cells, mut start) = (&self.cells[..], 0);
        let items = self.places.iter().zip(self.ends.as_chunks().0);
        items.map(move |(place, &[middle, end])| {
            let start = std::mem::replace(&mut start, end);
            (*place, [&cells[start..middle], &cells[middle..end]])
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
                    prop_assert!(before.iter().copied().eq(old.cells_at(scope, place)));
                    prop_assert!(after.iter().copied().eq(new.cells_at(scope, place)));
                }
            }
        }
    }
}
