//! Rows that have left the global scope, and how much of that a node has heard of.
//!
//! Every node had such a row until it left, and may have a late edit for it. A tablet that joined
//! through a node which had heard of the departure has none (`members/src/latecomers.rs`). An index
//! leads to the writers that have made departures, so that an admission need name only their heads.

use siding_crdt::bytes::Reader;
use siding_crdt::{Departure, Document, Head, RowKey, ScopeId, WriterId};
use siding_disk::{Error, Result};

use crate::keys;
use crate::read::snapshot::Snapshot;

const KEY_LEN: usize = 1 + 8 + RowKey::LEN;

/// The row's entry in the index, if it has one.
pub(crate) fn departure_key(key: RowKey, row: &Document) -> Option<[u8; KEY_LEN]> {
    let writer = Departure::of(row)?.transaction.author.0.to_be_bytes();
    Some(keys::join(keys::DEPARTURE, &[&writer, &key.to_bytes()]))
}

impl Snapshot {
    /// The heads in the global scope of the writers that have taken rows out of it.
    pub fn heads_with_departures(&self) -> Result<Vec<(WriterId, Head)>> {
        let mut found = Vec::new();
        let mut next = Some(WriterId::MIN);
        // The two lists are read in turns, so that made-up authors and idle writers are both skipped.
        while let Some(first) = next
            && let Some(author) = self.first_departure_author(first)?
            && let Some(entry) = self.heads(ScopeId::GLOBAL, author..=WriterId::MAX).next()
        {
            let (writer, head) = entry?;
            next = Some(writer);
            if writer == author {
                found.push((writer, head));
                next = writer.0.checked_add(1).map(WriterId);
            }
        }
        Ok(found)
    }

    fn first_departure_author(&self, from: WriterId) -> Result<Option<WriterId>> {
        let first = keys::prefixed(keys::DEPARTURE, &from.0.to_be_bytes());
        let mut cursor =
            self.scan_between(&first, &keys::prefixed(keys::DEPARTURE, &[0xff; KEY_LEN]));
        let Some((key, _)) = cursor.advance()? else {
            return Ok(None);
        };
        let author = Reader(&key[1..]).u64();
        let author = author.ok_or_else(|| Error::damaged("the list of departures"))?;
        Ok(Some(WriterId(author)))
    }
}
