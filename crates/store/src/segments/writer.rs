//! Writing a segment. Each thread fills a [`PartWriter`] with a range of rows, and all of them share one file, and so one fsync.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use siding_crdt::RowKey;
use siding_disk::{Error, Result};

use crate::segments::Key;
use crate::segments::cursor::LayerCursor;
use crate::segments::encoder::Encoder;
use crate::segments::file::SegmentFile;
use crate::segments::frame::{self, Extent};
use crate::segments::group::Entry;
use crate::segments::index::{self, Footer, PAGE_ENTRIES, PageSummary};
use crate::segments::list::{Listing, Segment};
use crate::segments::reader::SegmentReader;
use crate::segments::window::{key_of, row_of};

/// A part writes its groups once they come to this much.
const WRITE_BYTES: usize = 256 << 10;

/// One file that is being written. It must stay under 4 GB.
pub(crate) struct SegmentBuilder {
    file: Arc<SegmentFile>,
    length: AtomicU64,
}

/// What a [`PartWriter`] has written.
#[derive(Default)]
pub(crate) struct Part {
    /// In the order of their windows.
    entries: Vec<Entry>,
    /// The first row and the last.
    bounds: Option<(RowKey, RowKey)>,
    rows: u64,
    bytes: u64,
    digest: u32,
}

pub(crate) struct PartWriter {
    builder: Arc<SegmentBuilder>,
    encoder: Encoder,
    part: Part,
}

impl SegmentBuilder {
    pub(crate) fn new(file: Arc<SegmentFile>) -> Arc<Self> {
        let length = AtomicU64::new(0);
        Arc::new(Self { file, length })
    }

    pub(crate) fn part(self: &Arc<Self>) -> PartWriter {
        PartWriter {
            builder: self.clone(),
            encoder: Encoder::default(),
            part: Part::default(),
        }
    }

    /// Takes the next `bytes` of the file, and says where they start.
    fn reserve(&self, bytes: usize) -> Result<u32> {
        let start = self.length.fetch_add(bytes as u64, Ordering::Relaxed);
        if start + bytes as u64 > u32::MAX.into() {
            return Err(Error::Io("a segment has outgrown 4 GB".into()));
        }
        Ok(start as u32)
    }

    /// Writes the index, and does not sync. `None` if there are no rows.
    ///
    /// The `parts` may be in any order, and must not overlap. They must be all that have written anything, since a salvage
    /// that has lost the index takes every group that it finds.
    pub(crate) fn finish(&self, mut parts: Vec<Part>) -> Result<Option<Segment>> {
        parts.sort_unstable_by_key(|part| part.bounds);
        let bounds = Vec::from_iter(parts.iter().filter_map(|part| part.bounds));
        let (Some(&(first, _)), Some(&(_, last))) = (bounds.first(), bounds.last()) else {
            return Ok(None);
        };
        let are_apart = bounds.is_sorted_by(|one, next| one.1 < next.0);
        assert!(are_apart, "the parts of a segment do not overlap");
        let written: u64 = parts.iter().map(|part| part.bytes).sum();
        let length = self.length.load(Ordering::Relaxed);
        assert_eq!(written, length, "every part of a segment is given");

        let rows = parts.iter().map(|part| part.rows).sum();
        let digest = parts.iter().fold(0, |digest, part| digest ^ part.digest);
        let entries = Vec::from_iter(parts.into_iter().flat_map(|part| part.entries));
        let mut out = Vec::new();
        let pages = self.put_pages(&entries, &mut out)?;
        let footer_start = out.len();
        Footer { digest, pages }.put(&mut out);
        let footer = &mut out[footer_start..];
        let offset = self.reserve(footer.len())?;
        let seal = frame::salt(footer, self.file.salt(), offset);
        self.file.write_at(&out, length)?;

        let listing = Listing {
            rank: self.file.rank,
            first: key_of(first),
            last: key_of(last),
            is_trimmed: false,
            rows,
            bytes: length + out.len() as u64,
            seal,
        };
        let reader = SegmentReader::new(self.file.clone(), &listing);
        Ok(Some(Segment { listing, reader }))
    }

    fn put_pages(&self, mut entries: &[Entry], out: &mut Vec<u8>) -> Result<Vec<PageSummary>> {
        let mut pages = Vec::new();
        while let Some(last) = entries.iter().take(PAGE_ENTRIES).next_back() {
            let page;
            (page, entries) =
                entries.split_at(entries.partition_point(|it| it.window <= last.window));
            let start = out.len();
            let length = index::put_page(page, out);
            let offset = self.reserve(length as usize)?;
            frame::salt(&mut out[start..], self.file.salt(), offset);
            pages.push(PageSummary {
                first: page[0].window,
                last: last.window,
                extent: Extent { offset, length },
                groups: page.len() as u32,
            });
        }
        Ok(pages)
    }
}

impl PartWriter {
    /// Adds a record or a marker. Keys must ascend strictly. After an error the whole file must be given up.
    #[inline]
    pub(crate) fn add(&mut self, key: &Key, record: &[u8]) -> Result<()> {
        let row = row_of(key);
        self.part.note_row(row);
        self.encoder.add(row, record);
        self.write_if_due()
    }

    #[inline]
    fn write_if_due(&mut self) -> Result<()> {
        if self.encoder.out.frames.len() >= WRITE_BYTES {
            self.write()?;
        }
        Ok(())
    }

    /// Adds the rows of the window that `rows` has just peeked into, if their group can be copied as it is. Tells whether so.
    pub(crate) fn copy_window(&mut self, rows: &mut LayerCursor) -> Result<bool> {
        let Some((entry, frame)) = rows.take_frame()? else {
            return Ok(false);
        };
        for ending in entry.members.endings() {
            self.part.note_row(entry.window.row(ending));
        }
        self.encoder.add_frame(entry, &frame);
        self.write_if_due()?;
        Ok(true)
    }

    /// About how much of the file it takes so far.
    pub(crate) fn bytes(&self) -> u64 {
        self.part.bytes + self.encoder.bytes() as u64
    }

    /// Whether the file, which other parts share, is to take no more rows. That leaves room for those that are on their way.
    #[inline]
    pub(crate) fn is_file_full(&self) -> bool {
        self.builder.length.load(Ordering::Relaxed) + self.encoder.bytes() as u64 >= 1 << 30
    }

    pub(crate) fn finish(mut self) -> Result<Part> {
        self.encoder.close_window();
        self.write()?;
        Ok(self.part)
    }

    fn write(&mut self) -> Result<()> {
        let (groups, part) = (&mut self.encoder.out, &mut self.part);
        if groups.frames.is_empty() {
            return Ok(());
        }
        let start = self.builder.reserve(groups.frames.len())?;
        for mut entry in groups.entries.drain(..) {
            let frame = &mut groups.frames[entry.extent.offset as usize..];
            entry.extent.offset += start;
            let checksum = frame::salt(frame, self.builder.file.salt(), entry.extent.offset);
            part.digest = part.digest.rotate_left(1) ^ checksum;
            part.entries.push(entry);
        }
        self.builder.file.write_at(&groups.frames, start.into())?;
        part.bytes += groups.frames.len() as u64;
        groups.frames.clear();
        Ok(())
    }
}

impl Part {
    #[inline]
    fn note_row(&mut self, row: RowKey) {
        let ascends = self.bounds.is_none_or(|(_, before)| before < row);
        assert!(ascends, "the rows of a part ascend");
        self.bounds.get_or_insert((row, row)).1 = row;
        self.rows += 1;
    }
}
