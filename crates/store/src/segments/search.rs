//! Finding the groups of many sorted rows at once, as a merge must for each of its chunks.
//!
//! Asking every layer for each row in turn would miss the processor's cache each time, and cost more with every layer. So this
//! goes through one layer's index at a time, and tests each entry against a small filter of the wanted rows.

use siding_crdt::RowKey;
use siding_disk::Result;

use crate::segments::finger::Source;
use crate::segments::index::Page;
use crate::segments::list::{Layers, Segment};
use crate::segments::window::{Ending, Window, row_of};

/// The filter has so many words for each row. Few entries then pass it by chance.
const WORDS_FOR_EACH_ROW: usize = 2;

struct Search<'a> {
    rows: &'a [RowKey],
    /// The slots of the wanted rows, in a word that each window shares with others.
    filter: Vec<u64>,
    found: Vec<Option<Source>>,
}

impl Layers {
    /// The group with the newest record or marker of each of the ascending `rows`, if there is one.
    pub(crate) fn locate_all(&self, rows: &[RowKey]) -> Result<Vec<Option<Source>>> {
        let mut search = Search {
            rows,
            filter: vec![0; (WORDS_FOR_EACH_ROW * rows.len()).next_power_of_two()],
            found: vec![None; rows.len()],
        };
        for row in rows {
            let word = search.word(Window::of(*row));
            search.filter[word] |= 1 << Ending::of(*row).slot();
        }
        for (layer, segments) in self.layers().iter().enumerate().rev() {
            search.search_layer(layer as u32, segments)?;
        }
        Ok(search.found)
    }
}

impl Search<'_> {
    #[inline(always)]
    fn word(&self, window: Window) -> usize {
        (window.series as u32 ^ window.number) as usize & (self.filter.len() - 1)
    }

    fn search_layer(&mut self, layer: u32, segments: &[Segment]) -> Result<()> {
        let (rows, mut start, mut number) = (self.rows, 0, 0);
        while let Some(next) = rows.get(start) {
            number += segments[number..].partition_point(|it| row_of(&it.listing.last) < *next);
            let Some(segment) = segments.get(number) else {
                break;
            };
            let (first, last) = (
                row_of(&segment.listing.first),
                row_of(&segment.listing.last),
            );
            start += rows[start..].partition_point(|row| *row < first);
            let end = start + rows[start..].partition_point(|row| *row <= last);
            if start < end {
                self.search_segment(segment, (layer, number as u32), start, end)?;
            }
            start = end;
        }
        Ok(())
    }

    /// For the rows from `start` up to `end`. It reads only pages that one of them lies in.
    fn search_segment(
        &mut self,
        Segment { reader, .. }: &Segment,
        place: (u32, u32),
        mut start: usize,
        end: usize,
    ) -> Result<()> {
        let (rows, summaries, mut number) = (&self.rows[..end], reader.summaries()?, 0);
        while let Some(next) = rows.get(start).map(|row| Window::of(*row)) {
            if summaries.get(number).is_some_and(|it| it.last < next) {
                number += summaries[number..].partition_point(|it| it.last < next);
            }
            let Some(summary) = summaries.get(number) else {
                break;
            };
            let (first, last) = (
                summary.first.row(Ending::FIRST),
                summary.last.row(Ending::LAST),
            );
            start += rows[start..].partition_point(|row| *row < first);
            let end = start + rows[start..].partition_point(|row| *row <= last);
            if self.found[start..end].iter().any(Option::is_none) {
                self.search_page(&*reader.page(number)?, place, start, end);
            }
            (start, number) = (end, number + 1);
        }
        Ok(())
    }

    fn search_page(
        &mut self,
        page: &Page,
        (layer, segment): (u32, u32),
        mut start: usize,
        end: usize,
    ) {
        let rows = &self.rows[..end];
        for (place, (window, slots)) in page.slots().enumerate() {
            if self.filter[self.word(window)] & slots == 0 {
                continue;
            }
            let first = window.row(Ending::FIRST);
            start += rows[start..].iter().take_while(|row| **row < first).count();
            let entry = page.entry(place);
            let in_window = rows[start..]
                .iter()
                .take_while(|row| Window::of(**row) == window);
            for (row, found) in in_window.zip(&mut self.found[start..]) {
                if found.is_none() && entry.members.has(Ending::of(*row)) {
                    *found = Some(Source {
                        layer,
                        segment,
                        entry,
                    });
                }
            }
        }
    }
}
