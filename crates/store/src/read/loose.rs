//! Asking RocksDB for many ascending keys of rows or of graves, of which it has few.
//!
//! A look-up asks every file. A cursor that stands on the next stored key answers for all keys before that one with a
//! comparison, and a step asks one file. So a cursor is used for as long as its steps cost less than the look-ups would have.

use siding_disk::Result;

use crate::read::snapshot::{Cursor, Snapshot};
use crate::segments::Key;
use crate::segments::window::{Window, row_of};

/// Costs are counted in steps. Stepping over this many bytes is as much work as one more.
const STEP_BYTES: usize = 256;
const LOOK_UP_STEPS: usize = 8;
/// A cursor has to be placed in every file, which costs about as much as this many look-ups.
const PLACING_LOOK_UPS: usize = 4;
/// With further to go than this, it is better placed again.
const SAVED_STEPS_MAX: usize = PLACING_LOOK_UPS * LOOK_UP_STEPS;
/// A cursor that has not paid is tried again after twice as many look-ups as the last, up to this many.
const PATIENCE_MAX: usize = 1024;
/// The cursor runs on to the next live key, however far that is. It fails at this many dead ones.
const DEAD_KEYS_MAX: u64 = 1024;
/// With a filter, the cursor is only for windows that have so many keys.
const CROWDED_KEYS: u32 = 32;

/// For one key space. It gives the right answers for keys in any order.
pub(crate) struct LooseKeys {
    snapshot: Snapshot,
    cursor: Option<Cursor>,
    /// While the cursor is of use: nothing is stored from this key on, and before the cursor's own.
    clear_from: Option<Key>,
    steps_left: usize,
    /// How many keys the cursor has answered for since it was placed.
    answers: usize,
    /// How many look-ups are to come before it is placed again, and how many came the last time.
    look_ups_left: usize,
    patience: usize,
    /// The window of the last look-ups, if they found nothing, and how many those were.
    misses: (Option<Window>, usize),
}

impl LooseKeys {
    pub(crate) fn new(snapshot: &Snapshot) -> Self {
        Self {
            snapshot: snapshot.clone(),
            cursor: None,
            clear_from: None,
            steps_left: 0,
            answers: 0,
            look_ups_left: PLACING_LOOK_UPS,
            patience: PLACING_LOOK_UPS,
            misses: (None, 0),
        }
    }

    /// Takes note that up to so many keys are about to be asked for.
    pub(crate) fn expect(&mut self, keys: usize) {
        if self.cursor.is_none() {
            self.look_ups_left = if keys < 8 * PLACING_LOOK_UPS { keys } else { 0 };
        }
    }

    /// False only if RocksDB is sure to have nothing for this key.
    #[inline]
    pub(crate) fn may_have(&mut self, key: &Key) -> bool {
        match self.snapshot.loose_filter() {
            Some(filter) => filter.may_have(key),
            None => !matches!(self.read(key, |_| ()), Ok(None)),
        }
    }

    /// Calls `read` with the value that RocksDB has for `key`, if it has one.
    #[inline]
    pub(crate) fn read<T>(
        &mut self,
        key: &Key,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        if let Some(filter) = self.snapshot.loose_filter() {
            if !filter.may_have(key) {
                return Ok(None);
            }
            // Between scattered keys a cursor has only deleted ones to step over.
            if filter.count_around(key) < CROWDED_KEYS {
                return Ok(self.snapshot.read_key(key)?.map(|value| read(&value)));
            }
        }
        if self.move_up_to(key) {
            let cursor = self.cursor.as_ref().expect("it has been placed");
            let stored = cursor.current().filter(|(stored, _)| stored == key);
            return Ok(stored.map(|(_, value)| read(value)));
        }
        self.look_ups_left = self.look_ups_left.saturating_sub(1);
        let found = self.snapshot.read_key(key)?.map(|value| read(&value));
        let window = Window::of(row_of(key));
        self.misses = match self.misses {
            _ if found.is_some() => (None, 0),
            (last, count) if last == Some(window) => (last, count + 1),
            _ => (Some(window), 1),
        };
        // These look like rows that were inserted together, for all of which a cursor would answer.
        if self.misses.1 == 2 * PLACING_LOOK_UPS {
            self.look_ups_left = 0;
        }
        Ok(found)
    }

    /// Whether the cursor is now on the first stored key from `key` on, or at the end.
    #[inline]
    fn move_up_to(&mut self, key: &Key) -> bool {
        if self.clear_from.is_some_and(|clear_from| *key < clear_from) {
            self.give_up();
        }
        if self.clear_from.is_none() {
            if self.look_ups_left > 0 {
                return false;
            }
            self.place(key);
        }
        self.steps_left = (self.steps_left + LOOK_UP_STEPS).min(SAVED_STEPS_MAX);
        // It may fail at a key that is not wanted. Otherwise the look-up fails too.
        if !self.step_up_to(key).unwrap_or(false) {
            self.give_up();
            return false;
        }
        self.answers += 1;
        true
    }

    fn place(&mut self, key: &Key) {
        let new = || self.snapshot.sweep_keys(key[0], DEAD_KEYS_MAX);
        self.cursor.get_or_insert_with(new).seek_stored(key);
        (self.clear_from, self.steps_left, self.answers) = (Some(*key), LOOK_UP_STEPS, 0);
    }

    /// False if it has run out of steps.
    #[inline]
    fn step_up_to(&mut self, key: &Key) -> Result<bool> {
        let cursor = self.cursor.as_mut().expect("it has been placed");
        while let Some((stored, value)) = cursor.peek()?
            && *stored < key[..]
        {
            let Some(left) = self.steps_left.checked_sub(1 + value.len() / STEP_BYTES) else {
                return Ok(false);
            };
            (self.steps_left, self.clear_from) = (left, Some(*key));
            cursor.next_stored()?;
        }
        Ok(true)
    }

    fn give_up(&mut self) {
        self.clear_from = None;
        if self.answers >= 2 * PLACING_LOOK_UPS {
            (self.look_ups_left, self.patience) = (0, PLACING_LOOK_UPS);
        } else {
            self.look_ups_left = self.patience;
            self.patience = (2 * self.patience).min(PATIENCE_MAX);
        }
    }
}
