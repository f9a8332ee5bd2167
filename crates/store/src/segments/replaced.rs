//! The segments that a rewrite has replaced, and that stay on the disk for older snapshots.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::segments::file::SegmentFile;
use crate::segments::list::Segment;

#[derive(Default)]
pub(crate) struct ReplacedSegments(Mutex<Vec<Replaced>>);

struct Replaced {
    file: Weak<SegmentFile>,
    bytes: u64,
    /// The sequence of the last snapshot that has it.
    last_sequence: u64,
}

impl ReplacedSegments {
    pub(crate) fn add(&self, segments: &[Segment], last_sequence: u64) {
        let mut all = self.0.lock();
        all.retain(|it| it.file.strong_count() > 0);
        all.extend(segments.iter().map(|segment| Replaced {
            file: Arc::downgrade(segment.file()),
            bytes: segment.listing.bytes,
            last_sequence,
        }));
    }

    /// The size of those that are still on the disk, and that were replaced after the snapshot numbered `sequence`.
    pub(crate) fn bytes_since(&self, sequence: u64) -> u64 {
        let mut all = self.0.lock();
        all.retain(|it| it.file.strong_count() > 0);
        let since = all.iter().filter(|it| it.last_sequence >= sequence);
        since.map(|it| it.bytes).sum()
    }
}
