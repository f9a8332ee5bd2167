//! Looking rows up in layers: their indexes say which group has a row's newest version, and one read fetches it.

use siding_crdt::{Record, RowKey};
use siding_disk::Result;

use crate::packs::MARKER;
use crate::packs::format::StoredRow;
use crate::segments::Key;
use crate::segments::fetcher::Fetchers;
use crate::segments::finger::Source;
use crate::segments::group::Group;
use crate::segments::list::Layers;
use crate::segments::window::{Ending, Window, row_of};

/// It remembers what it read last, so rows that lie together cost least. Give it the same [`Layers`] every time.
#[derive(Default)]
pub(crate) struct Probe {
    fetchers: Fetchers,
    /// The last pack that was read, and the last other group, each with its layer, segment and offset.
    groups: [Option<([u32; 3], Box<Group>)>; 2],
}

impl Probe {
    /// The row, unless the layers have nothing of it or a marker.
    #[inline]
    pub(crate) fn visible(
        &mut self,
        layers: &Layers,
        row: RowKey,
    ) -> Result<Option<StoredRow<'_>>> {
        let source = layers.locate(row)?;
        let Some(source) = source.filter(|it| !it.has_markers()) else {
            return Ok(None);
        };
        self.read(layers, &source, row).map(Some)
    }

    /// Reads a row that has been located, and is not marked.
    #[inline]
    pub(crate) fn read(
        &mut self,
        layers: &Layers,
        source: &Source,
        row: RowKey,
    ) -> Result<StoredRow<'_>> {
        let name = [source.layer, source.segment, source.entry.extent.offset];
        // A few newer rows among those of a pack are not to push it out.
        let is_large = source.entry.members.slots.count_ones() >= 16;
        let held = &mut self.groups[usize::from(is_large)];
        if held.as_ref().is_none_or(|(held, _)| *held != name) {
            *held = Some((name, Box::new(self.fetchers.group(layers, source)?)));
        }
        let (_, group) = held.as_ref().expect("it was just read");
        Ok(group.row(group.number_of(Ending::of(row))))
    }
}

impl Layers {
    /// The group with the newest record or marker of a row, if there is one.
    #[inline]
    fn locate(&self, row: RowKey) -> Result<Option<Source>> {
        let (window, ending) = (Window::of(row), Ending::of(row));
        for (layer, segments) in self.layers().iter().enumerate().rev() {
            let number = segments.partition_point(|it| row_of(&it.listing.last) < row);
            let segment = segments
                .get(number)
                .filter(|it| row_of(&it.listing.first) <= row);
            if let Some(segment) = segment
                && let Some(entry) = segment.reader.find(window, ending, layer > 0)?
            {
                let (layer, segment) = (layer as u32, number as u32);
                return Ok(Some(Source {
                    layer,
                    segment,
                    entry,
                }));
            }
        }
        Ok(None)
    }

    /// It reads only indexes.
    pub(crate) fn has_record_or_marker(&self, row: RowKey) -> Result<bool> {
        Ok(self.locate(row)?.is_some())
    }

    /// Whether they have a record of the row that no marker hides. It reads only indexes.
    pub(crate) fn has_visible(&self, row: RowKey) -> Result<bool> {
        Ok(self.locate(row)?.is_some_and(|it| !it.has_markers()))
    }

    /// Calls `read` with the newest record or marker of a row, if there is one.
    pub(crate) fn get<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let (mut probe, row) = (Probe::default(), row_of(key));
        let Some(source) = self.locate(row)? else {
            return Ok(None);
        };
        if source.has_markers() {
            return Ok(Some(read(MARKER)));
        }
        let mut buffer = Vec::new();
        let Record(record) = probe.read(self, &source, row)?.record(&mut buffer)?;
        Ok(Some(read(record)))
    }

    /// False only if they are sure not to show the row, so that it needs no marker.
    pub(crate) fn may_have(&self, key: &Key) -> bool {
        let has = self.has_visible(row_of(key));
        has.unwrap_or(true)
    }
}
