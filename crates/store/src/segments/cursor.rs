//! Scanning layers, for the newest version of each row in a range.
//!
//! It goes a window at a time. The indexes say which group has each row, so no keys are compared, and a group is read only
//! when one of its rows is taken.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use siding_crdt::{RowId, RowKey, TableId};
use siding_disk::Result;

use crate::packs::{MARKER, ROW_KEY_LEN};
use crate::segments::Key;
use crate::segments::fetcher::Fetchers;
use crate::segments::finger::Fingers;
use crate::segments::group::{Entry, Group};
use crate::segments::list::Layers;
use crate::segments::window::{Ending, Window, key_of, row_of};

pub(crate) struct LayerCursor {
    layers: Arc<Layers>,
    wanted: RangeInclusive<RowKey>,
    gives_markers: bool,
    fingers: Fingers,
    fetchers: Fetchers,
    /// The window in hand, and the next that may have rows.
    window: Window,
    next: Window,
    /// What is left of the window's rows, last first, each with the number of its source among those of `fingers`.
    rows: Vec<(Ending, u32)>,
    /// The group of each source, while it is in use.
    groups: Vec<Option<Arc<Group>>>,
    /// One whose last row has been taken. Rows can be large, so it is let go before the next is read.
    spent: Option<usize>,
    /// What [`Self::advance`] gave last.
    key: Key,
    record: Vec<u8>,
}

impl Layers {
    /// Over the newest record or marker of each key from `start` up to but not including `end`.
    pub(crate) fn cursor(self: &Arc<Self>, start: &[u8], end: &[u8]) -> LayerCursor {
        LayerCursor::new(self, start, end, true)
    }

    /// The same without the markers.
    pub(crate) fn visible_rows(self: &Arc<Self>, start: &[u8], end: &[u8]) -> LayerCursor {
        LayerCursor::new(self, start, end, false)
    }
}

/// The first row whose key is not before `bound`, which may have any length.
fn first_row_from(bound: &[u8]) -> Option<RowKey> {
    let least = RowKey::new(TableId(0), RowId(0));
    if *bound <= key_of(least)[..] {
        return Some(least);
    }
    let key: Key = std::array::from_fn(|at| bound.get(at).copied().unwrap_or(0));
    let RowKey { table, row } = Some(row_of(&key)).filter(|row| key_of(*row) == key)?;
    let (id, carries) = row.0.overflowing_add((bound.len() > ROW_KEY_LEN).into());
    let table = TableId(table.0.checked_add(carries.into())?);
    Some(RowKey::new(table, RowId(id)))
}

/// The last row whose key is before `bound`.
fn last_row_before(bound: &[u8]) -> Option<RowKey> {
    let Some(RowKey { table, row }) = first_row_from(bound) else {
        return Some(RowKey::new(TableId(u32::MAX), RowId(u128::MAX)));
    };
    let (id, borrows) = row.0.overflowing_sub(1);
    let table = TableId(table.0.checked_sub(borrows.into())?);
    Some(RowKey::new(table, RowId(id)))
}

impl LayerCursor {
    fn new(layers: &Arc<Layers>, start: &[u8], end: &[u8], gives_markers: bool) -> Self {
        let bounds = first_row_from(start).zip(last_row_before(end));
        let none = RowKey::new(TableId(0), RowId(0));
        let (first, last) = bounds.unwrap_or((none, none));
        Self {
            layers: layers.clone(),
            wanted: first..=last,
            gives_markers,
            fingers: Fingers::default(),
            fetchers: Fetchers::default(),
            window: Window::END,
            next: bounds.map_or(Window::END, |_| Window::of(first)),
            rows: Vec::new(),
            groups: Vec::new(),
            spent: None,
            key: [0; ROW_KEY_LEN],
            record: Vec::new(),
        }
    }

    /// The next key, with its record or marker.
    #[inline]
    pub(crate) fn advance(&mut self) -> Result<Option<(&Key, &[u8])>> {
        let Some(row) = self.peek()? else {
            return Ok(None);
        };
        self.key = key_of(row);
        let (_, source) = self.rows[self.rows.len() - 1];
        if self.fingers.sources[source as usize]
            .entry
            .members
            .are_markers
        {
            self.skip();
            return Ok(Some((&self.key, MARKER)));
        }
        let (source, number) = self.take_place()?;
        let group = self.groups[source].as_ref().expect("it was just read");
        let record = group.row(number).record(&mut self.record)?;
        Ok(Some((&self.key, record.0)))
    }

    /// The next row.
    #[inline(always)]
    pub(crate) fn peek(&mut self) -> Result<Option<RowKey>> {
        if self.rows.is_empty() {
            self.open_window()?;
        }
        Ok(self.rows.last().map(|(ending, _)| self.window.row(*ending)))
    }

    /// Passes over the row that [`Self::peek`] has given.
    #[inline]
    pub(crate) fn skip(&mut self) {
        self.rows.pop();
    }

    /// Takes the row that [`Self::peek`] has given, as a group and its number in that.
    #[inline(always)]
    pub(crate) fn take(&mut self) -> Result<(&Arc<Group>, usize)> {
        let (source, number) = self.take_place()?;
        Ok((
            self.groups[source].as_ref().expect("it was just read"),
            number,
        ))
    }

    /// Takes the rows of the window in hand as a checked frame with no salt, if they are all the rows of one group, and no markers.
    pub(super) fn take_frame(&mut self) -> Result<Option<(Entry, Vec<u8>)>> {
        let [source] = &self.fingers.sources[..] else {
            return Ok(None);
        };
        let entry = source.entry;
        if source.has_markers() || self.rows.len() != entry.members.slots.count_ones() as usize {
            return Ok(None);
        }
        // Otherwise it has been trimmed, or is damaged, which the reading of its rows will tell.
        let Some(frame) = self.fetchers.frame(&self.layers, source)? else {
            return Ok(None);
        };
        self.rows.clear();
        Ok(Some((entry, frame)))
    }

    #[inline(always)]
    fn take_place(&mut self) -> Result<(usize, usize)> {
        let (ending, source) = *self.rows.last().expect("a row was peeked at");
        let source = source as usize;
        if self.groups[source].is_none() {
            self.fetch(source)?;
        }
        self.rows.pop();
        let group = self.groups[source].as_ref().expect("it was just read");
        if group.members.slots >> ending.slot() == 1 {
            self.spent = Some(source);
        }
        Ok((source, group.number_of(ending)))
    }

    #[inline(never)]
    fn fetch(&mut self, number: usize) -> Result<()> {
        if let Some(spent) = self.spent.take() {
            self.groups[spent] = None;
        }
        let source = self.fingers.sources[number];
        self.groups[number] = Some(Arc::new(self.fetchers.group(&self.layers, &source)?));
        Ok(())
    }

    /// Goes on to the next window that has a wanted row, if there is one.
    #[inline(never)]
    fn open_window(&mut self) -> Result<()> {
        let last = Window::of(*self.wanted.end());
        while self.rows.is_empty() && self.next <= last {
            self.fingers.gather(&self.layers, self.next)?;
            self.window = std::mem::replace(&mut self.next, self.fingers.next_window());
            self.spent = None;
            self.groups.clear();
            self.groups.resize(self.fingers.sources.len(), None);
            self.list_rows();
            if self.window == last || self.window == Window::of(*self.wanted.start()) {
                let (window, wanted) = (self.window, &self.wanted);
                self.rows
                    .retain(|(ending, _)| wanted.contains(&window.row(*ending)));
            }
        }
        Ok(())
    }

    fn list_rows(&mut self) {
        let sources = &self.fingers.sources;
        let members = sources.iter().map(|it| it.entry.members);
        let birthmark = sources.first().map(|it| it.entry.members.birthmark);
        if members.clone().all(|it| Some(it.birthmark) == birthmark) {
            // So a slot stands for a row, and nothing has to be sorted.
            let (mut owners, mut taken, mut given) = ([0; u64::BITS as usize], 0, 0u64);
            for (number, mut members) in (0..).zip(members) {
                members.slots &= !taken;
                taken |= members.slots;
                if self.gives_markers || !members.are_markers {
                    given |= members.slots;
                    for ending in members.endings() {
                        owners[ending.slot() as usize] = number;
                    }
                }
            }
            while let Some(slot) = given.checked_ilog2() {
                given ^= 1u64 << slot;
                let ending = Ending::new(slot, birthmark.unwrap_or_default());
                self.rows.push((ending, owners[slot as usize]));
            }
            return;
        }
        for (number, members) in (0..).zip(members) {
            self.rows
                .extend(members.endings().map(|ending| (ending, number)));
        }
        self.rows
            .sort_unstable_by_key(|(ending, number)| (Reverse(*ending), *number));
        self.rows.dedup_by_key(|(ending, _)| *ending);
        if !self.gives_markers {
            let is_marker = |number: u32| sources[number as usize].entry.members.are_markers;
            self.rows.retain(|(_, number)| !is_marker(*number));
        }
    }
}
