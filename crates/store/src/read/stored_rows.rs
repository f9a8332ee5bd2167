//! Reading rows as if each had its own key: from its loose key if there is one, and else from the segments.

use siding_crdt::{Record, RowKey, TableId};
use siding_disk::Result;

use crate::keys;
use crate::packs::MARKER;
use crate::packs::format::StoredRow;
use crate::read::snapshot::{Cursor, Snapshot, row_key};
use crate::segments::cursor::LayerCursor;
use crate::segments::probe::Probe;

impl Snapshot {
    /// Calls `read` with a row, if it is visible. The `probe` must have served no other snapshot.
    #[inline]
    pub(crate) fn read_row<T>(
        &self,
        row: RowKey,
        probe: &mut Probe,
        read: impl FnOnce(StoredRow<'_>) -> T,
    ) -> Result<Option<T>> {
        if let Some(loose) = self.read_key(&keys::row(keys::DOCUMENT, row))? {
            let is_marker = *loose == *MARKER && row.table >= TableId::FIRST_USER;
            return Ok((!is_marker).then(|| read(StoredRow::Loose(Record(&loose)))));
        }
        self.read_row_of_layers(row, probe, read)
    }

    /// The same for a row that has no loose key.
    #[inline]
    pub(crate) fn read_row_of_layers<T>(
        &self,
        row: RowKey,
        probe: &mut Probe,
        read: impl FnOnce(StoredRow<'_>) -> T,
    ) -> Result<Option<T>> {
        let stored = probe.visible(self.layers(), row);
        Ok(stored.map_err(|error| self.engine().note(error))?.map(read))
    }
}

/// Where [`RowMerger::next`] has found a row.
pub(crate) enum Place {
    /// At the cursor over the loose keys.
    Loose,
    /// Next in [`RowMerger::layers`], from which the caller must take it.
    Layers,
}

/// Merges the segments' rows and the loose keys that a forward scan meets into one order.
pub(crate) struct RowMerger {
    pub(crate) layers: LayerCursor,
    ahead: Ahead,
    /// How many loose markers it has passed.
    pub(crate) markers: u64,
}

/// What the cursor over the loose keys is on.
#[derive(Clone, Copy)]
enum Ahead {
    /// Something that has been dealt with.
    Spent,
    Row(RowKey),
    End,
}

impl RowMerger {
    /// For the keys from `start` up to but not including `end`.
    pub(crate) fn new(snapshot: &Snapshot, start: &[u8], end: &[u8]) -> Self {
        Self {
            layers: snapshot.layers().visible_rows(start, end),
            ahead: Ahead::Spent,
            markers: 0,
        }
    }

    /// Finds the next visible row. `loose` goes over the same keys in RocksDB.
    #[inline(always)]
    pub(crate) fn next(&mut self, loose: &mut Cursor) -> Result<Option<(RowKey, Place)>> {
        loop {
            if matches!(self.ahead, Ahead::Spent) {
                self.ahead = match loose.next_stored()? {
                    Some((key, _)) => Ahead::Row(row_key(key)?),
                    None => Ahead::End,
                };
            }
            let note = |error| loose.snapshot().engine().note(error);
            let layered = self.layers.peek().map_err(note)?;
            match self.ahead {
                Ahead::Row(row) if layered.is_none_or(|layered| row <= layered) => {
                    if layered == Some(row) {
                        self.layers.skip();
                    }
                    self.ahead = Ahead::Spent;
                    if loose.current().is_some_and(|(_, value)| value != MARKER) {
                        return Ok(Some((row, Place::Loose)));
                    }
                    self.markers += 1;
                }
                _ => return Ok(layered.map(|row| (row, Place::Layers))),
            }
        }
    }
}
