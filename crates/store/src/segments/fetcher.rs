//! Reading groups. It reads ahead in each layer for as long as the groups that it is asked for follow one another.

use siding_disk::Result;
use smallvec::SmallVec;

use crate::segments::finger::Source;
use crate::segments::frame::{self, Extent};
use crate::segments::group::{self, Entry, Group};
use crate::segments::list::Layers;
use crate::segments::reader::{SegmentReader, read_extent};

/// A group follows the last if no more than this lies between.
const GAP_BYTES_MAX: u64 = 1 << 10;
/// It reads ahead only after so many groups that each followed the last, since a few do by chance.
const STREAK_MIN: u32 = 3;
/// How much one layer may read ahead, and all of them together.
const AHEAD_BYTES_MAX: u64 = 64 << 10;
const ALL_AHEAD_BYTES_MAX: u64 = 1 << 20;

/// One for each of some [`Layers`], which each call must be given.
#[derive(Default)]
pub(super) struct Fetchers(SmallVec<[Fetcher; 1]>);

impl Fetchers {
    #[inline]
    pub(super) fn group(&mut self, layers: &Layers, source: &Source) -> Result<Group> {
        let (fetcher, reader, ahead_max) = self.choose(layers, source);
        fetcher.group(reader, &source.entry, ahead_max)
    }

    /// Its frame with no salt, if that is sound and has the rows of its entry and no others.
    pub(super) fn frame(&mut self, layers: &Layers, source: &Source) -> Result<Option<Vec<u8>>> {
        let (fetcher, reader, ahead_max) = self.choose(layers, source);
        let (entry, salt) = (&source.entry, reader.file().salt());
        let mut bytes = fetcher.read(reader, entry.extent, ahead_max)?;
        if !group::is_exactly(&bytes, salt, entry) {
            return Ok(None);
        }
        frame::salt(&mut bytes, salt, entry.extent.offset);
        Ok(Some(bytes))
    }

    #[inline]
    fn choose<'a>(
        &mut self,
        layers: &'a Layers,
        source: &Source,
    ) -> (&mut Fetcher, &'a SegmentReader, u64) {
        let (layer, segment) = (source.layer as usize, source.segment as usize);
        if self.0.len() <= layer {
            self.0.resize_with(layer + 1, Fetcher::default);
        }
        // The lowest layer has most of the rows.
        let sharers = if layer == 0 { 1 } else { layers.layers().len() };
        let ahead_max = AHEAD_BYTES_MAX.min(ALL_AHEAD_BYTES_MAX / sharers as u64);
        let reader = &layers.layers()[layer][segment].reader;
        (&mut self.0[layer], reader, ahead_max)
    }
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// The number of the file that was read last.
    file: u64,
    last_end: u64,
    streak: u32,
    /// The file's bytes from `start` on.
    ahead: Vec<u8>,
    start: u64,
}

impl Fetcher {
    /// It holds no more than `ahead_max` bytes beside the group.
    pub(super) fn group(
        &mut self,
        segment: &SegmentReader,
        entry: &Entry,
        ahead_max: u64,
    ) -> Result<Group> {
        let offset = entry.extent.offset;
        let bytes = self.read(segment, entry.extent, ahead_max)?;
        Group::decode(bytes, segment.file().salt(), offset)
            .filter(|group| group.is_listed_as(entry))
            .ok_or_else(|| segment.file().damage_at(offset.into()))
    }

    fn read(&mut self, segment: &SegmentReader, extent: Extent, ahead_max: u64) -> Result<Vec<u8>> {
        let (offset, length) = (u64::from(extent.offset), u64::from(extent.length));
        if std::mem::replace(&mut self.file, segment.file().number) != segment.file().number {
            self.ahead.clear();
            self.streak = 0;
        }
        let last_end = std::mem::replace(&mut self.last_end, extent.end());
        if let Some(bytes) = self.held(extent) {
            return Ok(bytes.to_vec());
        }
        let ahead_end = self.start + self.ahead.len() as u64;
        let follows =
            offset.abs_diff(last_end) <= GAP_BYTES_MAX || (self.start..ahead_end).contains(&offset);
        self.streak = if follows {
            self.streak.saturating_add(1)
        } else {
            0
        };
        let wanted = (length << self.streak.min(16)).min(ahead_max);
        if self.streak >= STREAK_MIN && wanted >= 2 * length {
            let wanted = wanted.min(segment.length() - offset);
            self.ahead.resize(wanted as usize, 0);
            self.start = offset;
            // It may fail at a sector that is not needed.
            if segment.file().read_at(&mut self.ahead, offset).is_ok() {
                return Ok(self.ahead[..length as usize].to_vec());
            }
            self.ahead.clear();
        }
        read_extent(segment.file(), extent)
    }

    fn held(&self, extent: Extent) -> Option<&[u8]> {
        let from = u64::from(extent.offset).checked_sub(self.start)? as usize;
        self.ahead.get(from..)?.get(..extent.length as usize)
    }
}
