//! The derived entries that lead to lost updates, so that listing, counting and tidying read no other rows.
//!
//! ```text
//! a row:              | PREFIX | table's OID: 4 | row id: 16 |                    | entries: 4 | review: 1 | untidy since: 8 |
//! an archived entry:  | PREFIX | table's OID: 4 | row id: 16 | its own id: 16 |   nothing, or WITHDRAWN
//! ```

use siding_store::{Cell, Derived, Direction, Document, RowId, RowKey};
use siding_values::{Error, Result};

use super::{Columns, archive, entries, tidying};
use crate::errors::from_store;
use crate::schema::catalog::{Catalog, Oid};
use crate::schema::keys::Span;

/// No index has this OID.
pub(crate) const PREFIX: [u8; 4] = 8_u32.to_be_bytes();

/// What the index says of a row.
#[derive(Clone, Copy)]
pub(crate) struct Summary {
    /// How many the row itself holds.
    pub entries: u32,
    pub needs_review: bool,
    /// See [`tidying::untidy_since`].
    pub untidy_since: Option<u64>,
}

impl Summary {
    #[inline]
    fn of(key: RowKey, (catalog, document): (&Catalog, &Document)) -> Option<Self> {
        let rivals = document.rivals();
        let has_few_marks_alone = rivals.len() < tidying::CLUTTER_MIN
            && !document.has_fragments()
            && rivals.iter().all(Cell::is_mark);
        if (rivals.is_empty() || has_few_marks_alone)
            && !document.cells().iter().any(Cell::is_tally)
        {
            return None;
        }
        let columns = Columns::new(catalog, key.table.0);
        let lost = columns.lost(document);
        let unseen = columns.unseen_additions(document);
        let unseen = Vec::from_iter(&unseen);
        let summary = Self {
            entries: entries(&lost).chain(entries(&unseen)).count() as u32,
            needs_review: columns.needs_review(&lost) || columns.needs_review(&unseen),
            untidy_since: tidying::untidy_since(columns, document, &lost),
        };
        (summary.entries > 0 || summary.untidy_since.is_some()).then_some(summary)
    }

    fn encode(self) -> [u8; 13] {
        let mut bytes = [u8::from(self.needs_review); 13];
        bytes[..4].copy_from_slice(&self.entries.to_be_bytes());
        bytes[5..].copy_from_slice(&self.untidy_since.unwrap_or(u64::MAX).to_be_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (entries, rest) = bytes.split_first_chunk()?;
        let (review, since) = rest.split_first()?;
        let since = u64::from_be_bytes(since.try_into().ok()?);
        Some(Self {
            entries: u32::from_be_bytes(*entries),
            needs_review: *review != 0,
            untidy_since: (since != u64::MAX).then_some(since),
        })
    }
}

/// Where some of a row's lost updates are.
#[derive(Clone, Copy)]
pub(crate) enum Pointer {
    InRow(Summary),
    /// The key of a row of the archive.
    Archived(RowKey),
    /// The same for one whose values had been ended before they were archived, or whose row has been deleted.
    Withdrawn(RowKey),
}

impl Pointer {
    /// How many entries it leads to.
    pub fn entries(self) -> u64 {
        match self {
            Self::InRow(summary) => summary.entries.into(),
            Self::Archived(_) => 1,
            Self::Withdrawn(_) => 0,
        }
    }
}

fn key_of(row: RowKey) -> [u8; 4 + RowKey::LEN] {
    let mut key = [0; 4 + RowKey::LEN];
    key[..4].copy_from_slice(&PREFIX);
    key[4..].copy_from_slice(&row.to_bytes());
    key
}

/// Says how the index changes when a user's row does.
#[inline]
pub(crate) fn derive(
    key: RowKey,
    old: (&Catalog, &Document),
    new: (&Catalog, &Document),
    out: &mut Derived,
) {
    if let Some(summary) = Summary::of(key, new) {
        out.put(&key_of(key), &summary.encode());
    } else if Summary::of(key, old).is_some() {
        out.delete(&key_of(key));
    }
}

/// The same for a row of the archive.
pub(crate) fn derive_archived(key: RowKey, old: &Document, new: &Document, out: &mut Derived) {
    let key_for = |row| [&key_of(row)[..], &key.row.0.to_be_bytes()].concat();
    if let Some((row, _)) = archive::subject(key, old) {
        out.delete(&key_for(row));
    }
    if let Some((row, is_withdrawn)) = archive::subject(key, new) {
        out.put(&key_for(row), if is_withdrawn { WITHDRAWN } else { &[] });
    }
}

/// What the index has for an archived entry whose values are all withdrawn.
const WITHDRAWN: &[u8] = &[0];

/// The part of the index to read.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    All,
    From(RowKey),
    Table(Oid),
    Row(RowKey),
}

/// In the order of the rows.
pub(crate) fn read(
    stored: &siding_store::Snapshot,
    part: Part,
) -> impl Iterator<Item = Result<(RowKey, Pointer)>> + use<> {
    let span = match part {
        Part::All => Span::prefixed(&PREFIX),
        Part::From(row) => Span {
            start: key_of(row).to_vec(),
            ..Span::prefixed(&PREFIX)
        },
        Part::Table(oid) => Span::prefixed(&[PREFIX, oid.to_be_bytes()].concat()),
        Part::Row(row) => Span::prefixed(&key_of(row)),
    };
    let entries = stored.entries(&span.start, Some(&span.end), Direction::Forward);
    entries
        .decoded(|key, value| Ok(decode(key, value)))
        .map(|entry| {
            let damaged = || Error::corrupt("the index of lost updates is damaged");
            entry.map_err(from_store)?.ok_or_else(damaged)
        })
}

fn decode(key: &[u8], value: &[u8]) -> Option<(RowKey, Pointer)> {
    let (row, archived) = key.get(PREFIX.len()..)?.split_at_checked(RowKey::LEN)?;
    let in_archive = |id| RowKey::new(archive::TABLE, RowId(u128::from_be_bytes(id)));
    let pointer = match archived.try_into() {
        Ok(id) if value == WITHDRAWN => Pointer::Withdrawn(in_archive(id)),
        Ok(id) => Pointer::Archived(in_archive(id)),
        Err(_) => Pointer::InRow(Summary::decode(value)?),
    };
    Some((RowKey::from_bytes(row)?, pointer))
}
