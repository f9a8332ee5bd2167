//! A segment's index and footer.
//!
//! ```text
//! page:   | entry ... |                   one for each group, in the order of their windows. No window is split.
//! entry:  | flags: 1 | [table and series: 13] | the window's number, less the last in its series: varint |
//!         | [birthmark: varint] | slots: 8, or one slot: 1 | offset: varint | length: varint |
//! footer: | (kind of section: varint | sized) ... | the footer's own length: 4 |
//! ```
//!
//! The sections are a digest of all the groups, and a summary of each page. A reader refuses one that it does not know.

use siding_crdt::RowId;
use siding_crdt::bytes::{Reader, put_sized, put_varint};

use crate::segments::frame::{self, Extent, Salt};
use crate::segments::group::Entry;
use crate::segments::window::{Members, NUMBER_BITS, Window};

const ARE_MARKERS: u8 = 1;
const HAS_SERIES: u8 = 2;
const HAS_BIRTHMARK: u8 = 4;
const HAS_ONE_SLOT: u8 = 8;
const SERIES_LEN: usize = 13;

const DIGEST: u64 = 1;
const ROW_PAGES: u64 = 2;

/// A page ends with the window of its entry with this number. So it has no more series than a [`Compact`] can tell apart.
pub(super) const PAGE_ENTRIES: usize = 1 << (u32::BITS - NUMBER_BITS);

pub(super) fn put_page(entries: &[Entry], out: &mut Vec<u8>) -> u32 {
    frame::put(out, |out| {
        let mut last = None;
        for entry in entries {
            put_entry(entry, last.replace(entry), out);
        }
        frame::INDEX_PAGE
    })
}

fn put_entry(entry: &Entry, last: Option<&Entry>, out: &mut Vec<u8>) {
    let (window, members) = (entry.window, entry.members);
    let flags = out.len();
    out.push(ARE_MARKERS * u8::from(members.are_markers));
    if let Some(last) = last.filter(|last| last.window.series == window.series) {
        put_varint(out, (window.number - last.window.number).into());
    } else {
        out[flags] |= HAS_SERIES;
        put_window(window, out);
    }
    if last.is_none_or(|last| last.members.birthmark != members.birthmark) {
        out[flags] |= HAS_BIRTHMARK;
        put_varint(out, members.birthmark.into());
    }
    if members.slots.is_power_of_two() {
        out[flags] |= HAS_ONE_SLOT;
        out.push(members.slots.trailing_zeros() as u8);
    } else {
        out.extend_from_slice(&members.slots.to_be_bytes());
    }
    put_extent(entry.extent, out);
}

fn put_window(window: Window, out: &mut Vec<u8>) {
    out.extend_from_slice(&window.series.to_le_bytes()[..SERIES_LEN]);
    put_varint(out, window.number.into());
}

fn put_extent(extent: Extent, out: &mut Vec<u8>) {
    put_varint(out, extent.offset.into());
    put_varint(out, extent.length.into());
}

#[inline]
fn read_number(reader: &mut Reader<'_>) -> Option<u32> {
    reader.varint()?.try_into().ok()
}

fn read_window(reader: &mut Reader<'_>) -> Option<Window> {
    let mut series = [0; 16];
    series[..SERIES_LEN].copy_from_slice(reader.take(SERIES_LEN)?);
    Window::new(u128::from_le_bytes(series), read_number(reader)?)
}

/// It lies before the offset `end`.
#[inline]
fn read_extent(reader: &mut Reader<'_>, end: u32) -> Option<Extent> {
    let extent = Extent {
        offset: read_number(reader)?,
        length: read_number(reader)?,
    };
    (extent.end() <= end.into()).then_some(extent)
}

#[inline]
fn read_entry(reader: &mut Reader<'_>, last: Option<&Entry>, end: u32) -> Option<Entry> {
    let [flags] = reader.array()?;
    let window = if flags & HAS_SERIES == 0 {
        let Window { series, number } = last?.window;
        Window::new(series, number.checked_add(read_number(reader)?)?)?
    } else {
        read_window(reader).filter(|it| last.is_none_or(|last| last.window.series < it.series))?
    };
    let birthmark = match flags & HAS_BIRTHMARK {
        0 => last?.members.birthmark,
        _ => read_number(reader).filter(|it| u128::from(*it) < RowId::STEP)?,
    };
    let slots = match flags & HAS_ONE_SLOT {
        0 => reader.u64()?,
        _ => 1u64.checked_shl(reader.take(1)?[0].into())?,
    };
    let members = Members {
        slots,
        birthmark,
        are_markers: flags & ARE_MARKERS != 0,
    };
    Some(Entry {
        window,
        members,
        extent: read_extent(reader, end)?,
    })
}

/// An [`Entry`] in 24 bytes. A resync keeps a million in use.
#[derive(Clone, Copy)]
struct Compact {
    slots: u64,
    extent: Extent,
    /// Which of the page's series it is in, and then the window's number.
    window: u32,
    /// And then a bit for markers.
    birthmark: u32,
}

/// A page of an index, which has been read and checked. It is never empty.
pub(super) struct Page {
    series: Box<[u128]>,
    entries: Box<[Compact]>,
}

impl Page {
    /// `None` unless `bytes` are the sound page that `summary` tells of.
    pub(super) fn decode(bytes: &[u8], file: Salt, summary: &PageSummary) -> Option<Self> {
        let offset = summary.extent.offset;
        let (frame::INDEX_PAGE, contents) = frame::open(bytes, file, offset)? else {
            return None;
        };
        let (mut reader, mut last) = (Reader(contents), None);
        let mut entries = Vec::with_capacity(contents.len().min(summary.groups as usize));
        let mut series = Vec::new();
        while !reader.is_empty() {
            let entry = read_entry(&mut reader, last.as_ref(), offset)?;
            if series.last() != Some(&entry.window.series) {
                series.push(entry.window.series);
            }
            let members = entry.members;
            entries.push(Compact {
                slots: members.slots,
                extent: entry.extent,
                window: (series.len() as u32 - 1) << NUMBER_BITS | entry.window.number,
                birthmark: members.birthmark << 1 | u32::from(members.are_markers),
            });
            last = Some(entry);
        }
        let page = Self {
            series: series.into(),
            entries: entries.into(),
        };
        let is_as_told = last?.window == summary.last
            && page.series.len() <= PAGE_ENTRIES
            && page.window(0) == summary.first;
        is_as_told.then_some(page)
    }

    pub(super) fn memory_size(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.series) + size_of_val(&*self.entries)
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub(super) fn window(&self, place: usize) -> Window {
        self.window_of(&self.entries[place])
    }

    #[inline]
    fn window_of(&self, entry: &Compact) -> Window {
        Window {
            series: self.series[(entry.window >> NUMBER_BITS) as usize],
            number: entry.window % (1 << NUMBER_BITS),
        }
    }

    #[inline]
    pub(super) fn entry(&self, place: usize) -> Entry {
        let compact = &self.entries[place];
        Entry {
            window: self.window_of(compact),
            members: Members {
                slots: compact.slots,
                birthmark: compact.birthmark >> 1,
                are_markers: compact.birthmark & 1 == 1,
            },
            extent: compact.extent,
        }
    }

    /// Those of each entry, with its window.
    #[inline]
    pub(super) fn slots(&self) -> impl Iterator<Item = (Window, u64)> {
        self.entries.iter().map(|it| (self.window_of(it), it.slots))
    }

    /// The first place from `start` on whose window is not before this one.
    #[inline]
    pub(super) fn seek(&self, start: usize, window: Window) -> usize {
        const STRIDE: usize = 8;
        let is_before = |it: &&Compact| self.window_of(it) < window;
        let rest = &self.entries[start..];
        if !rest.first().as_ref().is_some_and(is_before) {
            return start;
        }
        // Unlike those of a binary search, these reads do not wait for one another.
        let passed = STRIDE
            * rest
                .iter()
                .skip(STRIDE - 1)
                .step_by(STRIDE)
                .filter(is_before)
                .count();
        start + passed + rest[passed..].iter().take_while(is_before).count()
    }
}

/// What the footer says of one page.
pub(super) struct PageSummary {
    pub(super) first: Window,
    pub(super) last: Window,
    pub(super) extent: Extent,
    pub(super) groups: u32,
}

pub(super) struct Footer {
    /// Of the groups' checksums, so that the footer's own stands for the whole file.
    pub(super) digest: u32,
    pub(super) pages: Vec<PageSummary>,
}

impl Footer {
    pub(super) fn put(&self, out: &mut Vec<u8>) {
        let mut pages = Vec::new();
        for page in &self.pages {
            put_window(page.first, &mut pages);
            put_window(page.last, &mut pages);
            put_extent(page.extent, &mut pages);
            put_varint(&mut pages, page.groups.into());
        }
        let start = out.len();
        frame::put(out, |out| {
            for (kind, section) in [
                (DIGEST, &self.digest.to_le_bytes()[..]),
                (ROW_PAGES, &pages),
            ] {
                put_varint(out, kind);
                put_sized(out, section);
            }
            let length = (out.len() - start + size_of::<u32>()) as u32;
            out.extend_from_slice(&length.to_le_bytes());
            frame::FOOTER
        });
    }

    /// `None` unless `bytes` are a sound footer that belongs at `offset`.
    pub(super) fn decode(bytes: &[u8], file: Salt, offset: u32) -> Option<Self> {
        let (frame::FOOTER, contents) = frame::open(bytes, file, offset)? else {
            return None;
        };
        let mut reader = Reader(contents.split_last_chunk::<4>()?.0);
        let (mut digest, mut pages) = (None, None);
        while !reader.is_empty() {
            match (reader.varint()?, reader.sized()?) {
                (DIGEST, section) => digest = Some(u32::from_le_bytes(section.try_into().ok()?)),
                (ROW_PAGES, section) => pages = Some(read_summaries(Reader(section), offset)?),
                _ => return None,
            }
        }
        Some(Self {
            digest: digest?,
            pages: pages?,
        })
    }
}

fn read_summaries(mut reader: Reader<'_>, end: u32) -> Option<Vec<PageSummary>> {
    let mut pages = Vec::new();
    while !reader.is_empty() {
        pages.push(PageSummary {
            first: read_window(&mut reader)?,
            last: read_window(&mut reader)?,
            extent: read_extent(&mut reader, end)?,
            groups: read_number(&mut reader)?,
        });
    }
    pages.shrink_to_fit();
    let is_sorted = pages.iter().all(|page| page.first <= page.last)
        && pages.is_sorted_by(|one, next| one.last < next.first);
    is_sorted.then_some(pages)
}
