//! Counting the index entries of many keys that come in order.
//!
//! A look-up costs as much as some dozens of steps through the index. The keys of a merge are often neighbours there,
//! as new serial keys are, and as nearly all keys of a first copy are. So this walks for as long as the next key is
//! near, and otherwise looks keys up for a while that doubles with each walk that did not pay.

use siding_store::{Cursor, Direction, RowId, Snapshot};
use siding_values::Result;

use super::verify::index_of;
use crate::errors::from_store;
use crate::schema::keys::{self, Span};

const STEPS_MAX: usize = 16;
const PENALTY_MAX: u32 = 8;

/// One is no conflict and two are, so there is no need to count on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Count {
    None,
    One(RowId),
    Many,
}

impl Count {
    fn and(self, entry: &[u8]) -> Result<Self> {
        Ok(if self == Self::None {
            Self::One(keys::split(entry)?.1)
        } else {
            Self::Many
        })
    }
}

pub(super) struct EntryCounter<'a> {
    stored: &'a Snapshot,
    last: Option<(&'a [u8], Count)>,
    walk: Option<Walk>,
    spare_cursor: Option<Cursor>,
    /// Rises with each walk that is given up, and falls with each key that one reaches.
    penalty: u32,
    look_ups_left: u32,
}

/// A cursor over the rest of one index.
struct Walk {
    cursor: Cursor,
    /// The entry that it has come to, or `None` at the end.
    entry: Option<Vec<u8>>,
}

impl<'a> EntryCounter<'a> {
    pub fn new(stored: &'a Snapshot) -> Self {
        Self {
            stored,
            last: None,
            walk: None,
            spare_cursor: None,
            penalty: 0,
            look_ups_left: 0,
        }
    }

    /// How many entries have this whole key.
    pub fn count(&mut self, key: &'a [u8]) -> Result<Count> {
        match self.last {
            Some((last, count)) if last == key => return Ok(count),
            Some((last, _)) if last < key && index_of(last) == index_of(key) => {}
            _ => (self.walk, self.penalty, self.look_ups_left) = (None, 0, 1),
        }
        let count = match self.walk_to(key)? {
            Some(count) => count,
            None => self.look_up(key)?,
        };
        self.last = Some((key, count));
        Ok(count)
    }

    fn walk_to(&mut self, key: &[u8]) -> Result<Option<Count>> {
        if self.look_ups_left > 0 {
            self.look_ups_left -= 1;
            return Ok(None);
        }
        let walk = self.walk.get_or_insert_with(|| {
            let end = Span::prefixed(&index_of(key).to_be_bytes()).end;
            Walk {
                cursor: self.stored.entries(key, Some(&end), Direction::Forward),
                entry: Some(Vec::new()),
            }
        });
        let count = walk.count(key)?;
        if count.is_some() {
            self.penalty = self.penalty.saturating_sub(1);
        } else {
            // By two, since a new walk always reaches its first key.
            self.penalty = (self.penalty + 2).min(PENALTY_MAX);
            (self.walk, self.look_ups_left) = (None, (1 << self.penalty) - 1);
        }
        Ok(count)
    }

    fn look_up(&mut self, key: &[u8]) -> Result<Count> {
        let cursor = self.stored.entries_with_key(key, self.spare_cursor.take());
        let (cursor, mut count) = (self.spare_cursor.insert(cursor), Count::None);
        while count != Count::Many
            && let Some((entry, _)) = cursor.advance().map_err(from_store)?
        {
            count = count.and(entry)?;
        }
        Ok(count)
    }
}

impl Walk {
    /// `None` if the key is too far ahead.
    fn count(&mut self, key: &[u8]) -> Result<Option<Count>> {
        let mut count = Count::None;
        for _ in 0..STEPS_MAX {
            let Some(entry) = &mut self.entry else {
                return Ok(Some(count));
            };
            if entry.starts_with(key) {
                count = count.and(entry)?;
            } else if **entry > *key {
                return Ok(Some(count));
            }
            match self.cursor.advance().map_err(from_store)? {
                Some((next, _)) => next.clone_into(entry),
                None => self.entry = None,
            }
            if count == Count::Many {
                return Ok(Some(count));
            }
        }
        Ok(None)
    }
}
