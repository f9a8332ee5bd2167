//! One segment's file, open for reading.
//!
//! ```text
//! | group ... | page of the index ... | footer |
//! ```
//!
//! Each of those is a [frame](super::frame), with a checksum of its own. A [group](super::group) has some rows of one
//! [window](super::window), and the [index](super::index) says exactly which, so a look-up reads one group or none. The footer
//! is read when it is first needed, and so is each page, which then stays while [there is room](super::page_cache).

use std::sync::{Arc, OnceLock};

use siding_disk::Result;

use crate::segments::fetcher::Fetcher;
use crate::segments::file::SegmentFile;
use crate::segments::frame::Extent;
use crate::segments::group::Entry;
use crate::segments::index::{Footer, Page, PageSummary};
use crate::segments::list::Listing;
use crate::segments::page_cache::{CachedPage, PageSlots};
use crate::segments::row_filter::RowFilter;
use crate::segments::window::{Ending, Window};

const VERIFIED_AT_ONCE_BYTES: u64 = 256 << 10;

pub(crate) struct SegmentReader {
    file: Arc<SegmentFile>,
    length: u64,
    seal: u32,
    index: OnceLock<(Vec<PageSummary>, PageSlots)>,
    filter: RowFilter,
}

impl SegmentReader {
    /// Reads nothing yet.
    pub(crate) fn new(file: Arc<SegmentFile>, listing: &Listing) -> Arc<Self> {
        Arc::new(Self {
            file,
            length: listing.bytes,
            seal: listing.seal,
            index: OnceLock::new(),
            filter: RowFilter::default(),
        })
    }

    pub(crate) fn file(&self) -> &Arc<SegmentFile> {
        &self.file
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    /// Reads and checks every byte of the file.
    pub(crate) fn verify(&self) -> Result<()> {
        self.file.check_length(self.length)?;
        let mut fetcher = Fetcher::default();
        for summary in self.read_summaries()? {
            let page = read_page(&self.file, &summary)?;
            for place in 0..page.len() {
                fetcher.group(self, &page.entry(place), VERIFIED_AT_ONCE_BYTES)?;
            }
        }
        Ok(())
    }

    /// The group that has this row, if there is one. Say whether it `has_layers_below`, in which the row may be instead.
    #[inline]
    pub(super) fn find(
        &self,
        window: Window,
        row: Ending,
        has_layers_below: bool,
    ) -> Result<Option<Entry>> {
        if !self.filter.may_have(window, row) {
            return Ok(None);
        }
        let summaries = self.summaries()?;
        let number = summaries.partition_point(|it| it.last < window);
        let mut found = None;
        if summaries.get(number).is_some_and(|it| it.first <= window) {
            let page = self.page(number)?;
            let entries = (page.seek(0, window)..page.len()).map(|place| page.entry(place));
            found = entries
                .take_while(|it| it.window == window)
                .find(|it| it.members.has(row));
        }
        if found.is_none() && has_layers_below {
            let read = |summary: &PageSummary| read_page(&self.file, summary);
            self.filter.note_vain_search(summaries, read);
        }
        Ok(found)
    }

    #[inline]
    pub(super) fn summaries(&self) -> Result<&[PageSummary]> {
        Ok(&self.index()?.0)
    }

    pub(super) fn page(&self, number: usize) -> Result<Arc<CachedPage>> {
        let (summaries, slots) = self.index()?;
        slots.get_or_read(number, || read_page(&self.file, &summaries[number]))
    }

    #[inline]
    fn index(&self) -> Result<&(Vec<PageSummary>, PageSlots)> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let summaries = self.read_summaries()?;
        let slots = PageSlots::new(summaries.len());
        Ok(self.index.get_or_init(|| (summaries, slots)))
    }

    fn read_summaries(&self) -> Result<Vec<PageSummary>> {
        let (footer, seal) = read_footer(&self.file, self.length)?;
        if seal != self.seal {
            return Err(self.file.damage_at(0));
        }
        Ok(footer.pages)
    }
}

#[inline]
pub(super) fn read_extent(file: &SegmentFile, extent: Extent) -> Result<Vec<u8>> {
    let mut bytes = vec![0; extent.length as usize];
    file.read_at(&mut bytes, extent.offset.into())?;
    Ok(bytes)
}

pub(super) fn read_page(file: &SegmentFile, summary: &PageSummary) -> Result<Page> {
    let page = Page::decode(&read_extent(file, summary.extent)?, file.salt(), summary);
    page.ok_or_else(|| file.damage_at(summary.extent.offset.into()))
}

/// That of a file of this `length`, with its checksum.
pub(super) fn read_footer(file: &SegmentFile, length: u64) -> Result<(Footer, u32)> {
    let damage = || file.damage_at(length);
    let end = u32::try_from(length).map_err(|_| damage())?;
    let mut own_length = [0; 4];
    file.read_at(
        &mut own_length,
        end.checked_sub(4).ok_or_else(damage)?.into(),
    )?;
    let length = u32::from_le_bytes(own_length);
    let offset = end.checked_sub(length).ok_or_else(damage)?;
    let bytes = read_extent(file, Extent { offset, length })?;
    let footer = Footer::decode(&bytes, file.salt(), offset).ok_or_else(damage)?;
    let seal = bytes.first_chunk().expect("a frame starts with a checksum");
    Ok((footer, u32::from_le_bytes(*seal)))
}
