//! Finding the groups that all layers have in one window, as a scan does for each in turn.
//!
//! A *finger* goes forwards through the indexes of one layer, and knows how far away its next group is at least. So while
//! windows ascend, a layer that has nothing in one costs a comparison.

use std::sync::Arc;

use siding_disk::Result;
use smallvec::SmallVec;

use crate::segments::group::Entry;
use crate::segments::list::{Layers, Segment};
use crate::segments::page_cache::CachedPage;
use crate::segments::window::{Ending, Window, row_of};

/// A group, and where it is among the layers.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub(super) layer: u32,
    pub(super) segment: u32,
    pub(super) entry: Entry,
}

impl Source {
    #[inline]
    pub(crate) fn has_markers(&self) -> bool {
        self.entry.members.are_markers
    }
}

/// For one [`Layers`], which each call must be given.
#[derive(Default)]
pub(super) struct Fingers {
    fingers: Vec<Finger>,
    are_placed: bool,
    /// The groups of the window that was gathered last, those of the highest layer first. They lack the rows that have been
    /// trimmed off.
    pub(super) sources: SmallVec<[Source; 2]>,
}

#[derive(Default)]
struct Finger {
    /// No group that it has yet to give is in an earlier window.
    next: Window,
    segment: usize,
    /// Which page of that segment it is in or before, and the place in that.
    page_number: usize,
    page: Option<Arc<CachedPage>>,
    place: usize,
}

impl Fingers {
    /// Makes [`Self::sources`] the groups in `window`, which must come after the last.
    #[inline]
    pub(super) fn gather(&mut self, layers: &Layers, window: Window) -> Result<()> {
        // After an error they start afresh.
        if !std::mem::take(&mut self.are_placed) {
            self.fingers
                .resize_with(layers.layers().len(), Finger::default);
            for finger in &mut self.fingers {
                finger.next = Window::default();
                finger.enter_segment(0);
            }
        }
        self.sources.clear();
        for (layer, finger) in self.fingers.iter_mut().enumerate().rev() {
            if finger.next <= window {
                finger.gather(layers, layer, window, &mut self.sources)?;
            }
        }
        self.are_placed = true;
        Ok(())
    }

    /// The first window after the one that was gathered in which there may be a group.
    pub(super) fn next_window(&self) -> Window {
        let windows = self.fingers.iter().map(|finger| finger.next);
        windows.min().unwrap_or(Window::END)
    }
}

impl Finger {
    fn enter_segment(&mut self, segment: usize) {
        self.segment = segment;
        self.enter_page(0);
    }

    fn enter_page(&mut self, number: usize) {
        (self.page_number, self.page, self.place) = (number, None, 0);
    }

    /// Adds its groups in `window` to `sources`. It reads no page, and no footer, that lies wholly outside it.
    fn gather(
        &mut self,
        layers: &Layers,
        layer: usize,
        window: Window,
        sources: &mut SmallVec<[Source; 2]>,
    ) -> Result<()> {
        let segments = &layers.layers()[layer][..];
        while self.next <= window {
            let Some(page) = &self.page else {
                self.find_page(segments, window)?;
                continue;
            };
            self.place = page.seek(self.place, window);
            while self.place < page.len() && page.window(self.place) == window {
                let mut entry = page.entry(self.place);
                let listing = &segments[self.segment].listing;
                if listing.is_trimmed {
                    let first = row_of(&listing.first);
                    if window == Window::of(first) {
                        entry.members.retain(|it| it >= Ending::of(first));
                    }
                }
                sources.push(Source {
                    layer: layer as u32,
                    segment: self.segment as u32,
                    entry,
                });
                self.place += 1;
            }
            if self.place < page.len() {
                self.next = page.window(self.place);
            } else {
                self.enter_page(self.page_number + 1);
            }
        }
        Ok(())
    }

    /// Takes up the page that `window` lies in, or else moves on.
    fn find_page(&mut self, segments: &[Segment], window: Window) -> Result<()> {
        let is_before = |it: &Segment| Window::of(row_of(&it.listing.last)) < window;
        let passed = segments[self.segment..].partition_point(is_before);
        if passed > 0 {
            self.enter_segment(self.segment + passed);
        }
        let segment = segments.get(self.segment);
        let first = segment.map_or(Window::END, |it| Window::of(row_of(&it.listing.first)));
        let Some(Segment { reader, .. }) = segment.filter(|_| first <= window) else {
            self.next = first;
            return Ok(());
        };
        let summaries = reader.summaries()?;
        let rest = &summaries[self.page_number..];
        if rest.first().is_some_and(|it| it.last < window) {
            self.page_number += rest.partition_point(|it| it.last < window);
        }
        match summaries.get(self.page_number) {
            None => self.enter_segment(self.segment + 1),
            Some(summary) if window < summary.first => self.next = summary.first,
            Some(_) => self.page = Some(reader.page(self.page_number)?),
        }
        Ok(())
    }
}
