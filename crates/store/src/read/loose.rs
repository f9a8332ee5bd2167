//! Asking RocksDB for the keys of rows and of graves, of which it has few.
//!
//! The [loose set](crate::segments::loose_set) rules most of them out. Each look-up that it could not yet spare pays for a few
//! steps of the survey that it is waiting for. So a start costs nothing, and a table that is seldom read is never surveyed.

use std::sync::atomic::Ordering::Relaxed;

use siding_disk::Result;

use crate::keys::prefix_end;
use crate::read::snapshot::{Cursor, Snapshot};
use crate::segments::Key;
use crate::segments::loose_set::{Prefix, Survey, as_row_key};
use crate::segments::window::{Window, row_of};

/// Costs are counted in steps of a cursor. Stepping over this many bytes is as much work as one more.
const STEP_BYTES: usize = 256;
const LOOK_UP_STEPS: usize = 8;
/// A survey goes on after so many look-ups.
const INSTALMENT_LOOK_UPS: usize = 128;
/// A cursor runs on to the next live key, however far that is. It fails at this many dead ones.
const DEAD_KEYS_MAX: u64 = 256;
/// A cursor has to be placed in every file, so that waits for this many look-ups in one window.
const STREAK: usize = 8;
/// With further to go than this, it is given up.
const SAVED_STEPS_MAX: usize = 4 * LOOK_UP_STEPS;

fn prefix_of(key: &Key) -> Prefix {
    *key.first_chunk().expect("a key starts with its prefix")
}

fn steps_over(value: &[u8]) -> usize {
    1 + value.len() / STEP_BYTES
}

impl Snapshot {
    /// Calls `read` with the value that RocksDB has for the key of a row or a grave, if it has one.
    #[inline]
    pub(crate) fn read_loose<T>(
        &self,
        key: &Key,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        let survey = self.loose_view().pending_survey(prefix_of(key));
        if survey.is_none() && !self.loose_view().may_have(key) {
            return Ok(None);
        }
        let found = self.read_key(key)?.map(|value| read(&value));
        if let Some(survey) = survey.filter(|_| found.is_none()) {
            self.pay_towards(&survey, prefix_of(key));
        }
        Ok(found)
    }

    /// Counts a look-up, and does an instalment of the survey if that is due.
    fn pay_towards(&self, survey: &Survey, prefix: Prefix) {
        let look_ups = survey.look_ups.fetch_add(1, Relaxed) + 1;
        if look_ups < INSTALMENT_LOOK_UPS {
            return;
        }
        let Some(mut progress) = survey.progress.try_lock() else {
            return;
        };
        // Each long run of dead keys, or damage, makes the next try wait for longer and go further.
        let patience = 1 << (2 * progress.failures).min(24);
        if look_ups / patience < INSTALMENT_LOOK_UPS || survey.is_over() {
            return;
        }
        survey.look_ups.store(0, Relaxed);
        let view = self.loose_view();
        if !view.has_room() {
            return;
        }
        let mut steps = INSTALMENT_LOOK_UPS * LOOK_UP_STEPS;
        let start = progress.next.as_deref().unwrap_or(&prefix);
        let end = prefix_end(&prefix).expect("a prefix starts with a letter");
        let mut cursor = self.sweep_keys(start, &end, 4 * (steps * patience) as u64);
        let mut last = Vec::new();
        let next = loop {
            match cursor.next_stored() {
                Ok(None) => break None,
                Ok(Some((key, _))) if steps == 0 => break Some(key.to_vec()),
                Ok(Some((key, value))) => {
                    if let Some(key) = as_row_key(key) {
                        view.add(key);
                    }
                    steps = steps.saturating_sub(steps_over(value));
                    key.clone_into(&mut last);
                }
                Err(_) => {
                    let next = start.max(&last).to_vec();
                    progress.failures += 1;
                    break Some(next);
                }
            }
        };
        view.advance(survey, &mut progress, next);
    }
}

/// For many keys of one space. They may come in any order, but cost least if they ascend.
///
/// Where they lie close together, it steps through them with a cursor. A step asks one file, and a look-up asks them all.
pub(crate) struct LooseKeys {
    snapshot: Snapshot,
    /// The last prefix whose survey was found to be complete.
    surveyed: Option<Prefix>,
    cursor: Option<Cursor>,
    /// While the cursor is of use: nothing is stored from this key on, and before the cursor's own.
    clear_from: Option<Key>,
    steps_left: usize,
    /// The window of the last look-ups, and how many those were.
    streak: (Window, usize),
}

impl LooseKeys {
    pub(crate) fn new(snapshot: &Snapshot) -> Self {
        Self {
            snapshot: snapshot.clone(),
            surveyed: None,
            cursor: None,
            clear_from: None,
            steps_left: 0,
            streak: Default::default(),
        }
    }

    /// False only if RocksDB is sure to have nothing for this key.
    #[inline]
    pub(crate) fn may_have(&mut self, key: &Key) -> bool {
        !matches!(self.read(key, |_| ()), Ok(None))
    }

    /// As [`Snapshot::read_loose`].
    #[inline]
    pub(crate) fn read<T>(
        &mut self,
        key: &Key,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        let (view, prefix) = (self.snapshot.loose_view(), prefix_of(key));
        if self.surveyed != Some(prefix) {
            match view.pending_survey(prefix) {
                Some(survey) => self.snapshot.pay_towards(&survey, prefix),
                None => self.surveyed = Some(prefix),
            }
        }
        if self.surveyed == Some(prefix) && !view.may_have(key) {
            return Ok(None);
        }
        if self.move_up_to(key) {
            let cursor = self.cursor.as_ref().expect("it has been placed");
            let stored = cursor.current().filter(|(stored, _)| stored == key);
            return Ok(stored.map(|(_, value)| read(value)));
        }
        Ok(self.snapshot.read_key(key)?.map(|value| read(&value)))
    }

    /// Whether the cursor is now on the first stored key from `key` on, or at the end.
    fn move_up_to(&mut self, key: &Key) -> bool {
        if self.clear_from.is_none_or(|clear_from| *key < clear_from) {
            let ((last, count), window) = (self.streak, Window::of(row_of(key)));
            self.streak = (window, if last == window { count + 1 } else { 1 });
            self.clear_from = None;
            if self.streak.1 != STREAK {
                return false;
            }
            let new = || (self.snapshot).sweep_keys(&key[..1], &[key[0] + 1], DEAD_KEYS_MAX);
            self.cursor.get_or_insert_with(new).seek_stored(key);
            (self.clear_from, self.steps_left) = (Some(*key), 0);
        }
        self.steps_left = (self.steps_left + LOOK_UP_STEPS).min(SAVED_STEPS_MAX);
        // It may fail at a key that is not wanted. Otherwise the look-up fails too.
        let has_arrived = self.step_up_to(key).unwrap_or(false);
        if !has_arrived {
            self.clear_from = None;
        }
        has_arrived
    }

    /// False if it has run out of steps.
    fn step_up_to(&mut self, key: &Key) -> Result<bool> {
        let cursor = self.cursor.as_mut().expect("it has been placed");
        while let Some((stored, value)) = cursor.peek()?
            && *stored < key[..]
        {
            let Some(left) = self.steps_left.checked_sub(steps_over(value)) else {
                return Ok(false);
            };
            (self.steps_left, self.clear_from) = (left, Some(*key));
            cursor.next_stored()?;
        }
        Ok(true)
    }
}
