//! Writing the rows of a large change straight into a new layer of segments, with no sort: they are merged in order.
//!
//! A change prepares its layer against a snapshot, and that lands later, on top of whatever was committed meanwhile. Three
//! rules keep this exact:
//!
//! 1. Only the first pass over the rows writes to the layer. All that a change adds later is loose, and so beats it.
//! 2. The change deletes the loose key of each row that goes into the layer, if the snapshot may have one.
//! 3. Each row of the layer that is written meanwhile is written again, loose, in a later file (`Staged::restate`). So it
//!    never matters which of two layers that were prepared side by side ranks higher.

use std::sync::Arc;
use std::time::Instant;

use siding_crdt::TableId;
use siding_disk::{Error, Result, share_out};

use crate::cache::ChangedRanges;
use crate::keys;
use crate::packs::Window;
use crate::read::loose::LooseKeys;
use crate::read::snapshot::Snapshot;
use crate::rocks::engine::Engine;
use crate::segments::Key;
use crate::segments::list::{Layers, Swap};
use crate::segments::writer::{Part, PartWriter, SegmentBuilder};

/// A layer that is being written. Its rows are cut into ranges, which threads fill side by side. Neighbouring ranges share a
/// file, so that there are few to sync.
pub(crate) struct LayerWriter {
    basis: Snapshot,
    files: Vec<Arc<SegmentBuilder>>,
    ranges: usize,
}

/// Moves each of `starts`, which are the keys of rows without their space, back to the start of its window.
pub(crate) fn align_to_windows(starts: &mut Vec<Vec<u8>>) {
    for start in starts.iter_mut() {
        if let Some(window) = Window::around(&keys::prefixed(keys::DOCUMENT, start)) {
            *start = window.key()[1..].to_vec();
        }
    }
    starts.dedup();
}

impl LayerWriter {
    /// No window may lie in two of the `ranges`.
    pub(crate) fn new(basis: &Snapshot, ranges: usize, files: usize) -> Result<Self> {
        let folder = &basis.engine().segment_folder;
        let rank = folder.next_number();
        let files =
            (0..files.clamp(1, ranges)).map(|_| folder.create(rank).map(SegmentBuilder::new));
        Ok(Self {
            basis: basis.clone(),
            files: files.collect::<Result<_>>()?,
            ranges,
        })
    }

    pub(crate) fn range(&self, number: usize) -> RangeWriter {
        let file = number * self.files.len() / self.ranges;
        RangeWriter {
            file,
            part: self.files[file].part(),
            last: None,
            loose: LooseKeys::new(&self.basis),
            changed: ChangedRanges::default(),
            failure: None,
        }
    }

    /// Completes the files and syncs them, on up to so many `threads`.
    pub(crate) fn finish(self, ranges: Vec<WrittenRange>, threads: usize) -> Result<NewLayer> {
        let mut parts = Vec::from_iter(self.files.iter().map(|_| Vec::new()));
        let mut changed = Vec::new();
        for range in ranges {
            parts[range.file].push(range.part);
            changed.push(range.changed);
        }
        let files = self.files.iter().zip(parts).map(Ok);
        let segments = share_out(threads.min(self.files.len()), files, |files| {
            let mut segments = Vec::new();
            for (file, parts) in files {
                if let Some(segment) = file.finish(parts)? {
                    segment.file().sync()?;
                    segments.push(segment);
                }
            }
            Ok(segments)
        })?;
        let segments = segments.concat();
        if !segments.is_empty() {
            self.basis.engine().segment_folder.sync()?;
        }
        Ok(NewLayer {
            rows: Arc::new(Layers::new(segments)),
            changed,
        })
    }
}

pub(crate) struct RangeWriter {
    file: usize,
    part: PartWriter,
    last: Option<Key>,
    loose: LooseKeys,
    changed: ChangedRanges,
    /// Kept for [`Self::finish`], since a `Sink` has no way to fail.
    failure: Option<Error>,
}

/// What has become of a row that was offered to a [`RangeWriter`].
pub(crate) enum Offered {
    Taken,
    /// It is taken, and its loose key must be deleted.
    ReplacesLooseKey,
    /// It must be written loose. It has come out of order, or small changes to long rows have filled the file.
    Refused,
}

impl RangeWriter {
    #[inline]
    pub(crate) fn offer(&mut self, key: &Key, record: &[u8]) -> Offered {
        if self.last.is_some_and(|last| last >= *key) || self.part.is_file_full() {
            return Offered::Refused;
        }
        self.last = Some(*key);
        self.changed.add(key);
        if self.failure.is_none() {
            self.failure = self.part.add(key, record).err();
        }
        if self.loose.may_have(key) {
            Offered::ReplacesLooseKey
        } else {
            Offered::Taken
        }
    }

    pub(crate) fn finish(self) -> Result<WrittenRange> {
        self.failure.map_or(Ok(()), Err)?;
        Ok(WrittenRange {
            file: self.file,
            part: self.part.finish()?,
            changed: self.changed,
        })
    }
}

pub(crate) struct WrittenRange {
    file: usize,
    part: Part,
    changed: ChangedRanges,
}

/// A layer that is on disk, and not yet on the list. It may be empty.
#[derive(Default)]
pub(crate) struct NewLayer {
    pub(crate) rows: Arc<Layers>,
    changed: Vec<ChangedRanges>,
}

impl NewLayer {
    /// The tables at which its segments begin. A fold has no others.
    pub(crate) fn tables(&self) -> impl Iterator<Item = TableId> {
        let windows = self
            .rows
            .segments()
            .map(|it| Window::of_row(&it.listing.first));
        windows.flatten().map(|window| window.table())
    }

    /// For a layer that changes no row.
    pub(crate) fn spare_pages(&mut self) {
        self.changed.clear();
    }

    pub(crate) fn swap(&self) -> Swap {
        Swap {
            added: self.rows.segments().cloned().collect(),
            removed: Vec::new(),
        }
    }

    /// Has `write` store a change that has the keys of [`Self::swap`].
    pub(crate) fn land(&self, engine: &Engine, write: impl FnOnce() -> Result<()>) -> Result<()> {
        let written = engine.swap_segments(&self.swap(), write);
        if !self.changed.is_empty() {
            engine.pages.note_ranges(self.changed.iter());
            *engine.last_layer_at.lock() = Some(Instant::now());
        }
        written
    }
}
