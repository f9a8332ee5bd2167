//! What a node has used, left with its peers for the day when its directory is restored.
//!
//! A mark travels in the commit that uses the values, in each scope which that commit writes. So
//! whichever peer brings the rows back brings the mark too, and no other node hears of it.
//!
//! A node gives up the values that its marks cover, and any peer in those scopes could write one. So
//! each has a message authentication code, which only its author can make or check.

use serde::{Deserialize, Serialize};
use siding_store::{Location, NodeId, NodeKey, ScopeId, Snapshot, WriteSet};
use siding_values::Result;

use super::count::Plain;
use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::catalog::stored::to_bytes;
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::records::{self, MARKS};

/// How many cells the runs of one directory share. With a single one, a directory that was restored
/// unawares would always overwrite the mark that it has yet to hear of.
const CELLS: u64 = 8;
/// How many of its own a run goes through. Two commits can overtake each other, and a mark from
/// before the count jumped must not overwrite one from after.
const TURN_CELLS: u64 = 4;

/// One start of one data directory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    /// See [`siding_members::Lineage::id`].
    pub directory: u64,
    /// Counts the runs that have used the sequence.
    pub number: u64,
    /// Random.
    pub id: u64,
}

/// All that a run has used, and some values ahead.
#[derive(Serialize, Deserialize)]
pub(super) struct Mark {
    pub run: Run,
    /// How often the run's count has jumped.
    pub turns: u64,
    /// The founder's alone.
    pub plain: Option<Plain>,
    pub layout_id: u64,
    pub used: AddressSet,
}

/// A mark as it is stored.
#[derive(Serialize, Deserialize)]
struct Stored<M> {
    mark: M,
    code: [u8; 16],
}

/// The key of the codes on a node's marks. Copies of its directory have the same.
#[derive(Clone)]
pub(super) struct MarkKey([u8; 32]);

impl MarkKey {
    pub fn of(node: &NodeKey) -> Self {
        Self(blake3::derive_key("siding sequence mark", &node.secret()))
    }

    fn code(&self, sequence: Oid, mark: &Mark) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.0, &to_bytes(&(sequence, mark)));
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl Mark {
    /// What the founder's marks are kept under.
    pub const FOUNDER: u64 = 0;

    /// What a node's marks are kept under. It stays the same if the node is enrolled again, since
    /// the node keeps what it has borrowed.
    pub fn author(node: NodeId, seat: u64) -> u64 {
        match seat {
            0 => Self::FOUNDER,
            _ => u64::from_be_bytes(*node.0.first_chunk().expect("a key has 32 bytes")),
        }
    }

    /// The marks that are said to be of one author, or of all. Any of them may be forged.
    pub fn read_all(snapshot: &Snapshot, sequence: Oid, author: Option<u64>) -> Result<Vec<Self>> {
        let stored = Self::read_stored(snapshot, sequence, author)?;
        Ok(stored.into_iter().map(|stored| stored.mark).collect())
    }

    /// The marks that this node has really written.
    pub fn read_own(
        snapshot: &Snapshot,
        sequence: Oid,
        author: u64,
        key: &MarkKey,
    ) -> Result<Vec<Self>> {
        let mut marks = Vec::new();
        for Stored { mark, code } in Self::read_stored(snapshot, sequence, Some(author))? {
            if code == key.code(sequence, &mark) {
                marks.push(mark);
            }
        }
        Ok(marks)
    }

    fn read_stored(
        snapshot: &Snapshot,
        sequence: Oid,
        author: Option<u64>,
    ) -> Result<Vec<Stored<Self>>> {
        let mut marks = Vec::new();
        for document in records::documents(snapshot, MARKS, sequence, author) {
            let found = records::read_all::<Stored<Self>>(&document?);
            marks.extend(found.into_iter().map(|(_, stored)| stored));
        }
        Ok(marks)
    }

    pub fn write(
        &self,
        snapshot: &Snapshot,
        sequence: Oid,
        author: u64,
        mark_key: &MarkKey,
        scope: ScopeId,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let key = records::key(MARKS, sequence, author, scope);
        let seen = snapshot.document(key).map_err(from_store)?;
        let cell = (self.run.id % CELLS, self.turns % TURN_CELLS);
        let column = records::column_for(&(self.run.directory, self.layout_id, cell));
        let stored = Stored {
            mark: self,
            code: mark_key.code(sequence, self),
        };
        let values = [(column, to_bytes(&stored))];
        draft
            .aside(|draft| draft.update(key, &seen, Location::of(scope), values))
            .map_err(from_store)
    }
}
