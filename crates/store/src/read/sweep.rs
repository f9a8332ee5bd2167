//! Reading rows that lie close together by stepping through RocksDB's keys, with a cursor that is kept from one stretch to the next.
//!
//! A look-up asks every file up to three times: for a loose key, a pack and a grave. A step asks one file, but making or placing
//! a cursor costs something for each. So a sweep pays where most packs have a wanted row, or where nothing is stored at all.
//! It gives up on a stretch as soon as it has stepped over more than the look-ups would have cost.

use siding_crdt::{RowId, RowKey};
use siding_disk::Result;

use crate::keys;
use crate::packs::format::Pack;
use crate::packs::{MARKER, WINDOW_ROWS, Window};
use crate::read::packed_rows::RowMerger;
use crate::read::snapshot::{Cursor, Snapshot};

/// How far apart two ids may be for stepping from one to the other to be worth a try.
const NEAR: u128 = 4 * WINDOW_ROWS as u128 * RowId::STEP;
/// Costs are counted in steps. Stepping over this many bytes is as much work as one more.
const STEP_BYTES: usize = 256;
const LOOK_UP_STEPS: usize = 16;
/// What a stretch may waste before it has saved any look-up.
const SPARE_STEPS: usize = 256;
/// The cursor runs on to the next live key, however far beyond the stretch that is. It fails at this many dead ones.
const DEAD_KEYS_MAX: u64 = 1024;

/// Whether two ascending rows belong to one stretch.
pub(crate) fn is_near(one: RowKey, next: RowKey) -> bool {
    one.table == next.table && next.row.0 - one.row.0 <= NEAR
}

/// Over the documents or the graves of one snapshot.
pub(crate) struct Sweep<'a> {
    snapshot: &'a Snapshot,
    pub(crate) space: u8,
    /// With a key from which on nothing is stored before the cursor's own.
    placed: Option<(Cursor, Vec<u8>)>,
}

impl<'a> Sweep<'a> {
    pub(crate) fn new(snapshot: &'a Snapshot, space: u8) -> Self {
        Self {
            snapshot,
            space,
            placed: None,
        }
    }

    /// Reads the ascending rows of `wanted`, and takes from its front those that it has settled.
    ///
    /// `found` is given a row's number and its record, or none if the row is not there after all. The last call for a settled
    /// row counts, and any for another row means nothing. It returns whether to go on.
    pub(crate) fn read(
        &mut self,
        wanted: &mut &[(RowKey, usize)],
        mut found: impl FnMut(usize, Option<&[u8]>) -> Result<bool>,
    ) -> Result<()> {
        let space = self.space;
        let key_of = |(row, _): &(RowKey, usize)| keys::row(space, *row);
        let (Some(first), Some(last)) = (wanted.first().map(key_of), wanted.last().map(key_of))
        else {
            return Ok(());
        };
        let mut clear_from = RowMerger::first_key(&first);
        let mut cursor = self.place(&clear_from)?;
        let (mut steps_left, mut has_stepped, mut record) = (SPARE_STEPS, false, Vec::new());
        while let Some((key, value)) = cursor.peek()? {
            while wanted.first().is_some_and(|it| key_of(it)[..] < *key) {
                *wanted = &wanted[1..];
                steps_left += LOOK_UP_STEPS;
            }
            if wanted.is_empty() {
                break;
            }
            let window = Window::of_pack(key);
            let is_here = |row: &[u8]| match window {
                Some(_) => Window::of_row(row) == window,
                None => row == key,
            };
            let here = &wanted[..wanted.iter().take_while(|it| is_here(&key_of(it))).count()];
            let mut goes_on = true;
            if here.is_empty() {
                steps_left = steps_left.saturating_sub(1 + value.len() / STEP_BYTES);
                goes_on = steps_left > 0;
            } else if let Some(window) = window {
                let pack = Pack::new(window, value)?;
                for row in here {
                    if let Some(packed) = pack.find(&key_of(row))? {
                        record.clear();
                        packed.put_record(&mut record)?;
                        goes_on &= found(row.1, Some(&record))?;
                    }
                }
            } else {
                let is_marker = value == MARKER && Window::of_row(key).is_some();
                for (_, number) in here {
                    goes_on &= found(*number, (!is_marker).then_some(value))?;
                }
            }
            if !goes_on {
                return Ok(());
            }
            has_stepped = true;
            cursor.next_stored()?;
        }
        *wanted = &[];
        if has_stepped {
            clear_from = [&last[..], &[0]].concat();
        }
        self.placed = Some((cursor, clear_from));
        Ok(())
    }

    /// A cursor on the first key from `start` on.
    fn place(&mut self, start: &[u8]) -> Result<Cursor> {
        let mut cursor = match self.placed.take() {
            Some((cursor, clear_from)) => {
                let is_not_behind = cursor.current().is_none_or(|(key, _)| key >= start);
                if *clear_from <= *start && is_not_behind {
                    return Ok(cursor);
                }
                cursor
            }
            None => self.snapshot.sweep_keys(self.space, DEAD_KEYS_MAX),
        };
        cursor.seek_stored(start);
        Ok(cursor)
    }
}
