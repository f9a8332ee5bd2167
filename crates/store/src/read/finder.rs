//! Looking rows up one by one, when each is likely to lie beside the last, as those of a large `UPDATE` or `DELETE` do.
//!
//! By itself a look-up asks RocksDB for a loose key, and then reads and checks the row's whole group. A finder keeps the group,
//! and finds out once how far there is no loose key.

use std::ops::Range;
use std::sync::{Arc, Weak};

use siding_crdt::{Record, RowKey};
use siding_disk::Result;

use crate::keys;
use crate::packs::format::StoredRow;
use crate::read::snapshot::Snapshot;
use crate::segments::Key;
use crate::segments::list::Layers;
use crate::segments::probe::Probe;
use crate::segments::window::Window;

/// Once so many rows of one window have been asked for, a seek is likely to cost less than the look-ups that it saves.
const NEIGHBOURS_MIN: u32 = 4;
/// The seek gives up at a run of this many deleted keys.
const DEAD_KEYS_MAX: u64 = 64;

/// It serves any snapshot, and keeps no snapshot or file alive.
#[derive(Default)]
pub struct RowFinder {
    /// Those that the rest is about.
    layers: Weak<Layers>,
    probe: Probe,
    /// The snapshot with this sequence has no loose key in this range.
    clear: Option<(u64, Range<Key>)>,
    /// That of the last rows which needed a look-up, and how many those were.
    window: Option<(Window, u32)>,
}

impl RowFinder {
    /// The same as [`Snapshot::with_row`].
    pub fn with_row<T>(
        &mut self,
        snapshot: &Snapshot,
        row: RowKey,
        read: impl FnOnce(Record<'_>) -> T,
    ) -> Result<Option<T>> {
        if self.layers.as_ptr() != Arc::as_ptr(snapshot.layers()) {
            *self = Self::default();
            self.layers = Arc::downgrade(snapshot.layers());
        }
        let read = |stored: StoredRow<'_>| Ok(read(stored.record(&mut Vec::new())?));
        let found = if self.is_clear(snapshot, row) {
            snapshot.read_row_of_layers(row, &mut self.probe, read)
        } else {
            snapshot.read_row(row, &mut self.probe, read)
        };
        found?.transpose()
    }

    /// Whether `row` is sure to have no loose key.
    fn is_clear(&mut self, snapshot: &Snapshot, row: RowKey) -> bool {
        let (key, sequence) = (keys::row(keys::DOCUMENT, row), snapshot.sequence());
        if (self.clear.as_ref()).is_some_and(|(at, keys)| *at == sequence && keys.contains(&key)) {
            return true;
        }
        let window = Window::of(row);
        let earlier = self.window.filter(|(last, _)| *last == window);
        let count = earlier.map_or(1, |(_, count)| count.saturating_add(1));
        self.window = Some((window, count));
        if count == NEIGHBOURS_MIN {
            self.clear = next_loose_key(snapshot, &key).map(|end| (sequence, key..end));
        }
        false
    }
}

/// The first from `key` on, or a key after all rows. `None` if that is not quickly found. Any error is left for the look-ups.
fn next_loose_key(snapshot: &Snapshot, key: &Key) -> Option<Key> {
    let mut cursor = snapshot.sweep_keys(keys::DOCUMENT, DEAD_KEYS_MAX);
    cursor.seek_stored(key);
    match cursor.peek().ok()? {
        Some((next, _)) => next.try_into().ok(),
        None => Some([u8::MAX; size_of::<Key>()]),
    }
}
