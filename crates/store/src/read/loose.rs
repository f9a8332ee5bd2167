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
/// RocksDB looks up no more keys than this at once in any case.
const LOOK_UPS_AT_ONCE: usize = 32;
/// It holds all of their values meanwhile, so a few go first.
const SAMPLE_KEYS: usize = 4;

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
    /// The window of the last look-ups, and how many those were.
    streak: (Window, usize),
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
            streak: Default::default(),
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
            None => match self.known(key) {
                Some(value) => value.is_some(),
                None => !matches!(self.snapshot.read_key(key), Ok(None)),
            },
        }
    }

    /// Calls `found` with the number and the value of each of the ascending `keys` that RocksDB has, not always in order.
    /// That returns whether to go on, and so does this.
    pub(crate) fn read_sorted(
        &mut self,
        keys: impl Iterator<Item = (usize, Key)>,
        mut found: impl FnMut(usize, &[u8]) -> Result<bool>,
    ) -> Result<bool> {
        let (mut numbers, mut unknown) = (Vec::new(), Vec::new());
        for (number, key) in keys {
            match self.known(&key) {
                Some(Some(value)) if !found(number, value)? => return Ok(false),
                Some(_) => {}
                None => {
                    numbers.push(number);
                    unknown.push(key);
                }
            }
        }
        let (sample, rest) = unknown.split_at(unknown.len().min(SAMPLE_KEYS));
        let (mut numbers, mut goes_on) = (&numbers[..], true);
        for keys in sample
            .chunks(SAMPLE_KEYS)
            .chain(rest.chunks(LOOK_UPS_AT_ONCE))
        {
            self.snapshot.read_sorted_keys(keys, |place, value| {
                goes_on = goes_on && found(numbers[place], value)?;
                Ok(())
            })?;
            if !goes_on {
                return Ok(false);
            }
            numbers = &numbers[keys.len()..];
        }
        Ok(true)
    }

    /// What RocksDB has for `key`, unless that takes a look-up.
    #[inline]
    fn known(&mut self, key: &Key) -> Option<Option<&[u8]>> {
        if let Some(filter) = self.snapshot.loose_filter() {
            if !filter.may_have(key) {
                return Some(None);
            }
            // Between scattered keys a cursor has only deleted ones to step over.
            if filter.count_around(key) < CROWDED_KEYS {
                return None;
            }
        }
        if self.move_up_to(key) {
            let stored = self.cursor.as_ref().expect("it has been placed").current();
            return Some(stored.filter(|(stored, _)| stored == key).map(|it| it.1));
        }
        self.look_ups_left = self.look_ups_left.saturating_sub(1);
        let ((last, count), window) = (self.streak, Window::of(row_of(key)));
        self.streak = (window, if last == window { count + 1 } else { 1 });
        // These look like rows that were inserted together, for all of which a cursor would answer.
        if self.streak.1 == 2 * PLACING_LOOK_UPS {
            self.look_ups_left = 0;
        }
        None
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
