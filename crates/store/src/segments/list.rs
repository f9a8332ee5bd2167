//! Which segments a snapshot has, and in which order they count.
//!
//! The list is stored in RocksDB, a key for each segment, so it changes in the same atomic step as all else.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_disk::{Error, Result};

use crate::keys::{self, Sink};
use crate::segments::Key;
use crate::segments::file::{SegmentFile, SegmentFolder};
use crate::segments::reader::SegmentReader;

/// What the list says of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// The same for all segments of a layer. The higher wins.
    pub(crate) rank: u64,
    /// Only the rows from `first` to `last` count.
    pub(crate) first: Key,
    pub(crate) last: Key,
    /// Whether the file has rows before `first`, which a rewrite has taken over.
    pub(crate) is_trimmed: bool,
    /// Of the whole file, and with the markers.
    pub(crate) rows: u64,
    pub(crate) bytes: u64,
    /// The checksum of the file's index, by which a wrong file is noticed.
    pub(crate) seal: u32,
}

impl Listing {
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::damaged("the list of segments"))
    }
}

#[derive(Clone)]
pub(crate) struct Segment {
    pub(crate) listing: Listing,
    pub(crate) reader: Arc<SegmentReader>,
}

impl Segment {
    /// Opens the one that has this `key` and `value` on the list.
    pub(crate) fn open(folder: &Arc<SegmentFolder>, key: &[u8], value: &[u8]) -> Result<Self> {
        let number = key[1..].try_into().map(u64::from_be_bytes);
        let number = number.map_err(|_| Error::damaged("the list of segments"))?;
        let listing = Listing::decode(value)?;
        let reader = SegmentReader::new(folder.existing(number)?, &listing);
        Ok(Self { listing, reader })
    }

    pub(crate) fn file(&self) -> &Arc<SegmentFile> {
        self.reader.file()
    }
}

/// The lowest first. The segments of each are in the order of their keys.
#[derive(Default)]
pub(crate) struct Layers(Vec<Vec<Segment>>);

impl Layers {
    pub(crate) fn new(mut segments: Vec<Segment>) -> Self {
        segments.sort_unstable_by_key(|it| (it.listing.rank, it.listing.first));
        let layers = segments.chunk_by(|one, next| one.listing.rank == next.listing.rank);
        let layers = Vec::from_iter(layers.map(<[Segment]>::to_vec));
        for pair in layers.iter().flat_map(|layer| layer.windows(2)) {
            assert!(
                pair[0].listing.last < pair[1].listing.first,
                "the segments of a layer do not overlap"
            );
        }
        Self(layers)
    }

    pub(crate) fn layers(&self) -> &[Vec<Segment>] {
        &self.0
    }

    pub(crate) fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.0.iter().flatten()
    }

    pub(crate) fn after(&self, swap: &Swap) -> Self {
        let changed = swap.added.iter().chain(&swap.removed);
        let numbers = BTreeSet::from_iter(changed.map(|it| it.file().number));
        let stays = |it: &&Segment| !numbers.contains(&it.file().number);
        let segments = self.segments().filter(stays).chain(&swap.added);
        Self::new(segments.cloned().collect())
    }
}

/// A change to the list.
#[derive(Default)]
pub(crate) struct Swap {
    /// New ones, and those that have been trimmed.
    pub(crate) added: Vec<Segment>,
    pub(crate) removed: Vec<Segment>,
}

impl Swap {
    /// Gives `sink` the keys that store it, in no order.
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        for segment in &self.added {
            let value = postcard::to_stdvec(&segment.listing).expect("a listing serialises");
            sink.put(&keys::segment(segment.file().number), &value);
        }
        for segment in &self.removed {
            sink.delete(&keys::segment(segment.file().number));
        }
    }
}
