//! What a merge leaves to be looked into. Notes sort so that those of one index are together and in its order.
//!
//! ```text
//! | 'u' | key in a unique index |
//! | 'c' | foreign key's OID: 4 | key in the parent's index | child's row id: 16 |
//! | 'p' | foreign key's OID: 4 | the referenced values, as a row |
//! | 'r' | table: 4 | row id: 16 |
//! ```

use siding_store::{RowId, RowKey};
use siding_values::{Value, row};

use crate::catalog::Oid;
use crate::keys;

#[derive(Debug, PartialEq)]
pub(crate) enum Note<'a> {
    /// A row has taken this key, which another may have too.
    Unique { key: &'a [u8] },
    /// A row has begun to point to this key, which may have no row. The key is empty if no row could have it.
    Child { constraint: Oid, key: &'a [u8], row: RowId },
    /// A row has ceased to have these values, which children may point to.
    Parent { constraint: Oid, referenced: Vec<Value> },
    /// A row was written under an earlier schema, and needs `upkeep`.
    Unsettled(RowKey),
}

impl<'a> Note<'a> {
    pub fn encode<'b>(&self, out: &'b mut Vec<u8>) -> &'b [u8] {
        out.clear();
        match self {
            Self::Unique { key } => {
                out.push(b'u');
                out.extend_from_slice(key);
            }
            Self::Child { constraint, key, row } => {
                out.push(b'c');
                out.extend_from_slice(&constraint.to_be_bytes());
                out.extend_from_slice(key);
                keys::push_row_id(out, *row);
            }
            Self::Parent { constraint, referenced } => {
                out.push(b'p');
                out.extend_from_slice(&constraint.to_be_bytes());
                row::encode(referenced, out);
            }
            Self::Unsettled(key) => {
                out.push(b'r');
                out.extend_from_slice(&key.to_bytes());
            }
        }
        out
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (tag, body) = bytes.split_first()?;
        let (oid, mut rest) = body.split_first_chunk().map(|(oid, rest)| (Oid::from_be_bytes(*oid), rest))?;
        match tag {
            b'u' => Some(Self::Unique { key: body }),
            b'c' => keys::split(rest).ok().map(|(key, row)| Self::Child { constraint: oid, key, row }),
            b'p' => Some(Self::Parent { constraint: oid, referenced: row::decode(&mut rest).ok()? }),
            b'r' => RowKey::from_bytes(body).map(Self::Unsettled),
            _ => None,
        }
    }
}
