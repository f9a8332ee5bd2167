//! What a merge leaves to be looked into.
//!
//! ```text
//! | 'u' | key in a unique index |
//! | 'c' | foreign key's OID: 4 | key in the parent's index | child's row id: 16 |
//! | 'f' | the same, for a child that takes its scope from the parent | digest of the row that it follows: 4 |
//! | 'p' | foreign key's OID: 4 | the referenced values, as a row |
//! | 'r' | table: 4 | row id: 16 |
//! | 'j' or 'k' | the same |
//! | 'a' | see `lost_updates/tidying.rs` |
//! | 's' or 'g' | see `database/moving/rescue.rs` |
//! ```

use siding_store::{RowId, RowKey};
use siding_values::{Value, row};

use crate::schema::catalog::Oid;
use crate::schema::keys;

/// Tells the few rows that have had one key apart, in a quarter of the bytes of their ids.
pub(crate) type Digest = [u8; 4];

pub(crate) fn digest(row: RowId) -> Digest {
    ((row.0 >> 96 ^ row.0 >> 64 ^ row.0 >> 32 ^ row.0) as u32).to_be_bytes()
}

#[derive(Debug, PartialEq)]
pub(crate) enum Note<'a> {
    /// A row has taken this key, which another may have too.
    Unique { key: &'a [u8] },
    /// A row has begun to point to this key, which may have no row, or another than the one that it `follows`. The key
    /// is empty if no row could have it.
    Child {
        constraint: Oid,
        key: &'a [u8],
        row: RowId,
        follows: Option<Digest>,
    },
    /// A row has ceased to have these values, which children may point to.
    Parent {
        constraint: Oid,
        referenced: Vec<Value>,
    },
    /// A row may need `upkeep`, or holds a plea for the values of a sequence.
    Unsettled(RowKey),
    /// A row may break a check that calls a user's function.
    Unjudged(RowKey),
    /// A row may have to be carried, or may need others to be.
    Ageing(RowKey),
}

impl<'a> Note<'a> {
    pub fn encode<'b>(&self, out: &'b mut Vec<u8>) -> &'b [u8] {
        out.clear();
        match self {
            Self::Unique { key } => {
                out.push(b'u');
                out.extend_from_slice(key);
            }
            Self::Child {
                constraint,
                key,
                row,
                follows,
            } => {
                out.push(if follows.is_some() { b'f' } else { b'c' });
                out.extend_from_slice(&constraint.to_be_bytes());
                out.extend_from_slice(key);
                keys::push_row_id(out, *row);
                out.extend(follows.iter().flatten());
            }
            Self::Parent {
                constraint,
                referenced,
            } => {
                out.push(b'p');
                out.extend_from_slice(&constraint.to_be_bytes());
                row::encode(referenced, out);
            }
            Self::Unsettled(key) | Self::Unjudged(key) | Self::Ageing(key) => {
                out.push(match self {
                    Self::Unsettled(_) => b'r',
                    Self::Unjudged(_) => b'j',
                    _ => b'k',
                });
                out.extend_from_slice(&key.to_bytes());
            }
        }
        out
    }

    /// Starts with the key that the note has to be checked against, so notes sort by it into one pass through each index.
    pub fn probe(bytes: &[u8]) -> &[u8] {
        bytes
            .get(if let [b'c' | b'f', ..] = bytes { 5 } else { 1 }..)
            .unwrap_or_default()
    }

    /// The row of a note that is [`Self::Unsettled`].
    pub fn unsettled(bytes: &[u8]) -> Option<RowKey> {
        RowKey::from_bytes(bytes.strip_prefix(b"r")?)
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (tag, body) = bytes.split_first()?;
        let (oid, mut rest) = body
            .split_first_chunk()
            .map(|(oid, rest)| (Oid::from_be_bytes(*oid), rest))?;
        let child = |entry, follows| {
            keys::split(entry).ok().map(|(key, row)| Self::Child {
                constraint: oid,
                key,
                row,
                follows,
            })
        };
        match tag {
            b'u' => Some(Self::Unique { key: body }),
            b'c' => child(rest, None),
            b'f' => rest
                .split_last_chunk()
                .and_then(|(entry, follows)| child(entry, Some(*follows))),
            b'p' => Some(Self::Parent {
                constraint: oid,
                referenced: row::decode(&mut rest).ok()?,
            }),
            b'r' => RowKey::from_bytes(body).map(Self::Unsettled),
            b'j' => RowKey::from_bytes(body).map(Self::Unjudged),
            b'k' => RowKey::from_bytes(body).map(Self::Ageing),
            _ => None,
        }
    }
}
