//! What the schema has derived for a row beforehand (`rehearsal.rs`), kept so that it can be replayed under the commit lock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use siding_crdt::bytes::Reader;
use siding_crdt::{Document, RowKey};

use crate::keys::Sink;
use crate::read::schema::{Derived, Notes, Schema};
use crate::sort::run::{put_entry, read_entry};
use crate::write::cost::KEY_COST;

pub(crate) type Derivations = BTreeMap<RowKey, Derivation>;

/// The outcome of one call of [`Schema::derive`].
pub(crate) struct Derivation {
    pub(super) old: Document,
    new: Document,
    entries: Entries,
    notes: Notes,
    pub(super) took: Duration,
}

/// Changes to keys, in the order in which they were made.
#[derive(Default)]
struct Entries {
    bytes: Vec<u8>,
    count: usize,
}

impl Sink for Entries {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        put_entry(&mut self.bytes, (key, Some(value)));
        self.count += 1;
    }

    fn delete(&mut self, key: &[u8]) {
        put_entry(&mut self.bytes, (key, None));
        self.count += 1;
    }
}

impl Derivation {
    pub(super) fn new(
        schema: &dyn Schema,
        key: RowKey,
        old: Document,
        new: Document,
        buffer: &mut Vec<u8>,
    ) -> Self {
        let (mut entries, mut notes) = (Entries::default(), Notes::default());
        let mut out = Derived {
            sink: &mut entries,
            key: buffer,
            notes: Some(&mut notes),
        };
        let began = Instant::now();
        schema.derive(key, &old, &new, &mut out);
        Self {
            old,
            new,
            entries,
            notes,
            took: began.elapsed(),
        }
    }

    /// Forwarded cells get other places each time, and nothing that is derived depends on those.
    pub(super) fn is_of(&self, old: &Document, new: &Document) -> bool {
        self.old == *old && self.new.has_same_writes(new)
    }

    /// Of replaying it, as in `cost.rs`.
    pub(super) fn cost(&self) -> usize {
        self.bytes() + self.entries.count * KEY_COST
    }

    pub(super) fn bytes(&self) -> usize {
        self.entries.bytes.len() + self.notes.routine.len() + self.notes.urgent.len()
    }

    /// Does to `out` what the schema did.
    pub(crate) fn replay(&self, out: &mut Derived<'_>) {
        let mut reader = Reader(&self.entries.bytes);
        while let Some((key, value)) = read_entry(&mut reader) {
            match value {
                Some(value) => out.sink.put(key, value),
                None => out.sink.delete(key),
            }
        }
        if let Some(notes) = &mut out.notes {
            notes.routine.extend_from_slice(&self.notes.routine);
            notes.urgent.extend_from_slice(&self.notes.urgent);
        }
    }
}
