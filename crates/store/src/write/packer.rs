//! Turning a sorted stream of changes to rows into changes to packs and loose keys.
//!
//! A publish prepares its files against a snapshot, and they land later, on top of whatever was
//! committed meanwhile. Three rules keep that exact:
//!
//! 1. Only a large change rewrites a pack or folds loose keys into one, and there is one of those at
//!    a time. A medium commit packs only its own rows, in windows that had nothing.
//! 2. Only the first files of a publish make packs. What it adds as it catches up is loose, and hides
//!    rows with markers whether or not they turn out to be packed.
//! 3. Every row that is written meanwhile in a window that the publish has packed is written again,
//!    loose, in a later file (`Staged::restate`). The earlier file may delete its key, or replace the
//!    pack that it went into.

use std::collections::BTreeMap;
use std::ops::Range;

use siding_crdt::RowKey;
use siding_disk::{Error, Result};

use crate::keys;
use crate::packs::format::{Pack, PackBuilder, Slots, is_packable};
use crate::packs::{MARKER, ROW_KEY_LEN, WINDOW_ROWS, Window};
use crate::read::snapshot::{Cursor, Snapshot};
use crate::read::sweep::is_near;
use crate::sort::run::Merge;

/// A window with more changes than this has long rows or made-up ids, and is left loose for now.
const HELD_BYTES_MAX: usize = 256 << 10;
const HELD_ROWS_MAX: usize = 4 * WINDOW_ROWS as usize;
/// A pack is made anew once one row in this many has changed.
const REPACK_ONE_IN: usize = 4;

/// Which packs a publish may make.
#[derive(Clone, Copy)]
pub(crate) struct Packing<'a> {
    /// What the changes are to be applied to.
    pub(crate) basis: &'a Snapshot,
    /// Whether it may fold in what a window already has.
    pub(crate) may_fold: bool,
    /// As in [`Options::pack_rows_min`](crate::Options::pack_rows_min).
    pub(crate) rows_min: usize,
}

/// How the loose keys of a window, or the changes to it, compare with its pack.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wear {
    pub(crate) packed: usize,
    /// Rows that were written or removed, and how many of those were removed.
    pub(crate) changed: usize,
    pub(crate) removed: usize,
}

impl Wear {
    /// Whether writing the whole window anew pays. The cost is thus in proportion to the changes.
    pub(crate) fn calls_for_packing(self, rows_min: usize) -> bool {
        let is_much_changed = self.changed >= rows_min.max(self.packed / REPACK_ONE_IN);
        let is_mostly_gone = self.packed > 0 && 2 * self.removed >= self.packed;
        is_much_changed || is_mostly_gone
    }
}

/// Passes the latest entries of `merge` on to `write` in order, with rows packed as `packing` allows.
/// Returns the windows whose packs it has replaced, in order.
pub(crate) fn pack_entries(
    mut merge: Merge<'_>,
    packing: Option<Packing<'_>>,
    mut write: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
) -> Result<Vec<Window>> {
    let mut packer = packing.map(Packer::new);
    while let Some((key, value)) = merge.next_latest()? {
        match (Window::of_row(key), &mut packer) {
            (Some(window), Some(packer)) => packer.add(window, key, value, &mut write)?,
            (Some(_), None) => write(key, value.or(Some(MARKER)))?,
            (None, Some(packer)) => {
                packer.flush(&mut write)?;
                write(key, value)?;
            }
            (None, None) => write(key, value)?,
        }
    }
    let Some(mut packer) = packer else {
        return Ok(Vec::new());
    };
    packer.flush(&mut write)?;
    Ok(packer.packed)
}

type Key = [u8; ROW_KEY_LEN];

/// A row of the window in hand.
#[derive(Clone)]
struct Row {
    /// Where its record is in the buffer, unless it is not visible.
    record: Option<Range<usize>>,
    origin: Origin,
    /// Whether the basis has a loose key for it.
    has_loose_key: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Pack,
    LooseKey,
    Change,
}

struct Packer<'a> {
    packing: Packing<'a>,
    /// Over the stored keys, and never beyond the first of a window that is yet to come.
    stored: Option<Cursor>,
    window: Option<Window>,
    /// Whether the window in hand has turned out too large, so that its changes pass through.
    is_passing: bool,
    /// The changes to the window in hand, in order.
    changes: Vec<(Key, Row)>,
    records: Vec<u8>,
    /// The last window whose pack was looked up, and the rows that this has.
    last_pack: Option<(Window, Slots)>,
    packed: Vec<Window>,
}

impl<'a> Packer<'a> {
    fn new(packing: Packing<'a>) -> Self {
        Self {
            packing,
            stored: None,
            window: None,
            is_passing: false,
            changes: Vec::new(),
            records: Vec::new(),
            last_pack: None,
            packed: Vec::new(),
        }
    }

    fn add(
        &mut self,
        window: Window,
        key: &[u8],
        record: Option<&[u8]>,
        write: &mut impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        if self.window != Some(window) {
            self.flush(write)?;
            self.window = Some(window);
        }
        let bytes = self.records.len() + record.map_or(0, <[u8]>::len);
        if !self.is_passing && (bytes > HELD_BYTES_MAX || self.changes.len() >= HELD_ROWS_MAX) {
            self.write_loose(window, write)?;
            self.is_passing = true;
        }
        if self.is_passing {
            return write(key, record.or(Some(MARKER)));
        }
        let row = Row {
            record: record.map(|record| hold(&mut self.records, record)),
            origin: Origin::Change,
            has_loose_key: false,
        };
        let key = key.try_into().expect("it is a row's key");
        self.changes.push((key, row));
        Ok(())
    }

    /// Writes out the window in hand, if there is one.
    #[inline]
    fn flush(&mut self, write: &mut impl FnMut(&[u8], Option<&[u8]>) -> Result<()>) -> Result<()> {
        let Some(window) = self.window.take() else {
            return Ok(());
        };
        if !std::mem::take(&mut self.is_passing) {
            // Loose keys need nothing to be read, so damage nearby does not fail the publish.
            match self.gather(window) {
                Ok(Some((rows, had_pack))) => self.write_packed(window, &rows, had_pack, write)?,
                Ok(None) => self.write_loose(window, write)?,
                Err(_) => {
                    self.stored = None;
                    self.write_loose(window, write)?;
                }
            }
        }
        self.changes.clear();
        self.records.clear();
        Ok(())
    }

    fn write_loose(
        &mut self,
        window: Window,
        write: &mut impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let has_removal = self.changes.iter().any(|(_, row)| row.record.is_none());
        let packed = has_removal
            .then(|| self.packed_slots(window).ok())
            .flatten();
        for (key, row) in &self.changes {
            match row.record.clone() {
                Some(record) => write(key, Some(&self.records[record]))?,
                None => write(key, packed.is_none_or(|it| it.has(key)).then_some(MARKER))?,
            }
        }
        Ok(())
    }

    /// The rows that the basis has in the pack of `window`.
    fn packed_slots(&mut self, window: Window) -> Result<Slots> {
        if let Some((_, slots)) = self.last_pack.filter(|(last, _)| *last == window) {
            return Ok(slots);
        }
        let pack = self.packing.basis.read_key(window.key())?;
        let slots = pack.map_or(Ok(Slots::default()), |pack| Slots::of(&pack))?;
        self.last_pack = Some((window, slots));
        Ok(slots)
    }

    /// All that the window is to have, in order, and whether it had a pack. `None` if it is not to
    /// be packed. Loose keys that must stay as they are are left out.
    #[expect(clippy::type_complexity)]
    fn gather(&mut self, window: Window) -> Result<Option<(Vec<(Key, Row)>, bool)>> {
        let Packing {
            basis,
            may_fold,
            rows_min,
        } = self.packing;
        let removed = self.changes.iter().filter(|(_, row)| row.record.is_none());
        let mut wear = Wear {
            packed: 0,
            changed: self.changes.len(),
            removed: removed.count(),
        };
        if wear.changed < rows_min && wear.removed == 0 {
            return Ok(None);
        }
        // A look-up is cheaper than placing a cursor, and nearly always finds the block cached.
        if wear.changed < usize::from(WINDOW_ROWS) / REPACK_ONE_IN {
            wear.packed = self.packed_slots(window)?.count();
            if !wear.calls_for_packing(rows_min) {
                return Ok(None);
            }
        }

        let stored = self
            .stored
            .get_or_insert_with(|| basis.scan_keys(window.key(), &[keys::DOCUMENT + 1]));
        move_up_to(stored, window)?;
        let (mut rows, mut had_pack) = (BTreeMap::<Key, Row>::new(), false);
        let mut unchanged_keys = 0;
        while let Some((key, value)) = stored.peek()?
            && Window::around(key) == Some(window)
        {
            if !may_fold || unchanged_keys > HELD_ROWS_MAX {
                return Ok(None);
            }
            if key == window.key() {
                had_pack = true;
                unpack_all(window, value, &mut rows, &mut self.records)?;
            } else {
                let key = Key::try_from(key).map_err(|_| Error::damaged("a row's key"))?;
                let is_changed = self.changes.binary_search_by_key(&key, |it| it.0).is_ok();
                unchanged_keys += usize::from(!is_changed);
                if is_changed || value == MARKER || is_packable(value) {
                    let is_held = !is_changed && value != MARKER;
                    let row = Row {
                        record: is_held.then(|| hold(&mut self.records, value)),
                        origin: Origin::LooseKey,
                        has_loose_key: true,
                    };
                    rows.insert(key, row);
                } else {
                    rows.remove(&key);
                }
            }
            stored.advance()?;
        }

        if rows.is_empty() {
            return Ok(Some((self.changes.clone(), had_pack)));
        }
        for (key, change) in &self.changes {
            let has_loose_key = rows.get(key).is_some_and(|row| row.has_loose_key);
            let row = Row {
                has_loose_key,
                ..change.clone()
            };
            rows.insert(*key, row);
        }
        Ok(Some((rows.into_iter().collect(), had_pack)))
    }

    fn write_packed(
        &mut self,
        window: Window,
        rows: &[(Key, Row)],
        had_pack: bool,
        write: &mut impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let (mut builder, mut loose) = (PackBuilder::default(), Vec::new());
        for (key, row) in rows {
            let record = row.record.clone().map(|record| &self.records[record]);
            let stays_loose = record.is_some_and(|record| !builder.add(key, record));
            if stays_loose {
                if row.origin != Origin::LooseKey {
                    loose.push((key, record));
                }
                continue;
            }
            // Every window writes something, since RocksDB refuses an empty file.
            if row.has_loose_key || (record.is_none() && !had_pack) {
                loose.push((key, None));
            }
        }
        let pack = builder.finish();
        if pack.is_some() || had_pack {
            write(window.key(), pack.as_deref())?;
        }
        for (key, record) in loose {
            write(key, record)?;
        }
        self.packed.push(window);
        Ok(())
    }
}

/// Moves `stored` on to the first key of `window`, unless it is there or beyond. A seek asks every file, and a step only one.
fn move_up_to(stored: &mut Cursor, window: Window) -> Result<()> {
    let first_row = |window: Window| RowKey::new(window.table(), window.first_row());
    let mut steps = 0;
    while let Some((key, _)) = stored.peek()?.filter(|(key, _)| *key < window.key()) {
        let is_close = |behind| is_near(first_row(behind), first_row(window));
        if steps == WINDOW_ROWS || !Window::around(key).is_some_and(is_close) {
            stored.seek_stored(window.key());
            break;
        }
        stored.next_stored()?;
        steps += 1;
    }
    Ok(())
}

/// Copies `record` to the end of `records`, and says where it is.
fn hold(records: &mut Vec<u8>, record: &[u8]) -> Range<usize> {
    records.extend_from_slice(record);
    records.len() - record.len()..records.len()
}

fn unpack_all(
    window: Window,
    pack: &[u8],
    rows: &mut BTreeMap<Key, Row>,
    records: &mut Vec<u8>,
) -> Result<()> {
    let (pack, mut ids) = (Pack::new(window, pack)?, Vec::new());
    pack.list_ids(&mut ids)?;
    for (number, id) in ids.into_iter().enumerate() {
        let start = records.len();
        pack.row(number).put_record(records)?;
        let row = Row {
            record: Some(start..records.len()),
            origin: Origin::Pack,
            has_loose_key: false,
        };
        rows.insert(
            keys::row(keys::DOCUMENT, RowKey::new(window.table(), id)),
            row,
        );
    }
    Ok(())
}
