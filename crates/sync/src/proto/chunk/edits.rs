//! The last part of a chunk, which says which cells are [edits](Edit). A chunk with none ends before it.
//!
//! With edits an item can have several cells in one column, such as a new value and the mark of the one that it replaced.
//! The *leading* cell of a column is nearly always its writer's first change, and the *further* ones are marks of other
//! authors. So each kind has columns of numbers of its own.
//!
//! ```text
//! for each group:  the leading cells' notes; the further cells' notes; how many further cells each column has
//! for each kind:   the edits' authors; their first numbers; how far their last are from those
//! ```
//!
//! A *note* is 0 for no edit or else 1 + its [kind](Edit::kind), doubled, and 1 more if the column has another cell in the item.

use std::vec::IntoIter;

use siding_store::{Cell, Edit, WriterId};

use super::MAX_SLOTS;
use super::numbers::{NONSENSE, NumberReader, NumberWriter};
use crate::error::Result;
use crate::proto::codec::ByteReader;

/// A slot has a note and three numbers, and may be a column.
const MAX_NUMBERS: usize = 5 * MAX_SLOTS;

/// Of the leading cells, and of the further ones.
type ByKind<T> = [T; 2];

/// Each list ends with its last number that is not 0.
#[derive(Default)]
struct Group<T> {
    notes: ByKind<T>,
    further_cells: T,
}

#[derive(Default)]
struct Ranges<T> {
    /// 0 for the author of the cell's version, or else 1 + a number among the chunk's authors.
    authors: T,
    firsts: T,
    lengths: T,
}

#[derive(Default)]
pub(super) struct EditWriter {
    /// With how many cells of each kind it has.
    groups: Vec<(Group<Vec<i64>>, ByKind<usize>)>,
    ranges: ByKind<Ranges<Vec<i64>>>,
    is_further: bool,
}

impl EditWriter {
    /// Takes each cell of the chunk in turn. `has_more` tells whether the next is of the same item and column.
    #[inline]
    pub(super) fn push(
        &mut self,
        group: usize,
        cell: &Cell,
        has_more: bool,
        number_author: impl FnOnce(WriterId) -> usize,
    ) {
        if group == self.groups.len() {
            self.groups.push(Default::default());
        }
        let kind = usize::from(std::mem::replace(&mut self.is_further, has_more));
        let (group, counts) = &mut self.groups[group];
        let note =
            cell.edit.map_or(0, |edit| i64::from(edit.kind()) + 1) << 1 | i64::from(has_more);
        if note != 0 {
            group.notes[kind].resize(counts[kind], 0);
            group.notes[kind].push(note);
        }
        counts[kind] += 1;
        if let Some(Edit {
            author,
            first,
            last,
            ..
        }) = cell.edit
        {
            let ranges = &mut self.ranges[kind];
            ranges.authors.push(if author == cell.version.author {
                0
            } else {
                number_author(author) as i64 + 1
            });
            ranges.firsts.push(first.into());
            ranges.lengths.push(last.wrapping_sub(first).into());
        }
    }

    /// Says how many further cells each column of a group has.
    pub(super) fn count_further_cells(
        &mut self,
        group: usize,
        counts: impl Iterator<Item = usize>,
    ) {
        let listed = &mut self.groups[group].0.further_cells;
        listed.extend(counts.map(|count| count as i64));
        while listed.pop_if(|count| *count == 0).is_some() {}
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.iter().all(|(it, _)| it.notes[0].is_empty())
    }

    pub(super) fn finish(self, bytes: &mut Vec<u8>) {
        if self.is_empty() {
            return;
        }
        let mut numbers = NumberWriter::new();
        for (group, _) in &self.groups {
            for list in group.notes.iter().chain([&group.further_cells]) {
                numbers.put(list.len() as u64);
                numbers.put_column(list);
            }
        }
        for ranges in &self.ranges {
            for column in [&ranges.authors, &ranges.firsts, &ranges.lengths] {
                numbers.put_column(column);
            }
        }
        numbers.finish(bytes);
    }
}

#[derive(Default)]
pub(super) struct EditReader {
    groups: Vec<Group<IntoIter<i64>>>,
    ranges: ByKind<Ranges<IntoIter<i64>>>,
    is_further: bool,
}

impl EditReader {
    /// `reader` has the rest of a chunk of so many groups.
    pub(super) fn new(reader: &mut ByteReader, groups: usize) -> Result<Self> {
        let mut edits = Self::default();
        let (mut numbers, mut counts) = (NumberReader::new(reader, MAX_NUMBERS)?, [0; 2]);
        for _ in 0..groups {
            let mut list = || {
                let length = numbers.get_up_to(MAX_SLOTS)?;
                numbers.get_column(length).map(Vec::into_iter)
            };
            let group = Group {
                notes: [list()?, list()?],
                further_cells: list()?,
            };
            for (count, notes) in counts.iter_mut().zip(&group.notes) {
                *count += notes.as_slice().iter().filter(|note| **note > 1).count();
            }
            edits.groups.push(group);
        }
        for (ranges, count) in edits.ranges.iter_mut().zip(counts) {
            for column in [&mut ranges.authors, &mut ranges.firsts, &mut ranges.lengths] {
                *column = numbers.get_column(count)?.into_iter();
            }
        }
        Ok(edits)
    }

    /// How many further cells the next column of a group has.
    pub(super) fn further_cells(&mut self, group: usize) -> Result<usize> {
        let group = self.groups.get_mut(group);
        let count = group.and_then(|it| it.further_cells.next()).unwrap_or(0);
        let count = usize::try_from(count).ok();
        count.filter(|count| *count <= MAX_SLOTS).ok_or(NONSENSE)
    }

    /// Whether the last cell's column has another in the same item.
    pub(super) fn has_more(&self) -> bool {
        self.is_further
    }

    /// The edit of the chunk's next cell, whose version is by `writer`.
    #[inline]
    pub(super) fn next(
        &mut self,
        group: usize,
        writer: WriterId,
        authors: &[WriterId],
    ) -> Result<Option<Edit>> {
        let (kind, group) = (usize::from(self.is_further), self.groups.get_mut(group));
        let note = group.and_then(|it| it.notes[kind].next()).unwrap_or(0);
        self.is_further = note & 1 == 1;
        if note <= 1 {
            return Ok(None);
        }
        let ranges = &mut self.ranges[kind];
        let mut read = || {
            let first = u32::try_from(ranges.firsts.next()?).ok()?;
            Some(Edit {
                author: match usize::try_from(ranges.authors.next()?).ok()? {
                    0 => writer,
                    number => *authors.get(number - 1)?,
                },
                first,
                last: first.wrapping_add(ranges.lengths.next()?.try_into().ok()?),
                ..Edit::of_kind(u32::try_from(note / 2 - 1).ok()?, writer)?
            })
        };
        read().map(Some).ok_or(NONSENSE)
    }
}
