//! What a node has used, left with its peers for the day when its directory is restored.
//!
//! A mark travels in the commit that uses the values, in each scope which that commit writes. So
//! whichever peer brings the rows back brings the mark too, and no other node hears of it.

use serde::{Deserialize, Serialize};
use siding_store::{Location, NodeId, ScopeId, Snapshot, WriteSet};
use siding_values::Result;

use super::address_set::AddressSet;
use super::count::Plain;
use super::records::{self, MARKS};
use crate::catalog::Oid;
use crate::catalog::stored::to_bytes;
use crate::errors::from_store;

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

    /// The marks of one author, or of all.
    pub fn read_all(snapshot: &Snapshot, sequence: Oid, author: Option<u64>) -> Result<Vec<Self>> {
        let mut marks = Vec::new();
        for document in records::documents(snapshot, MARKS, sequence, author) {
            let found = records::read_all::<Self>(&document?);
            marks.extend(found.into_iter().map(|(_, mark)| mark));
        }
        Ok(marks)
    }

    pub fn write(
        &self,
        snapshot: &Snapshot,
        sequence: Oid,
        author: u64,
        scope: ScopeId,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let key = records::key(MARKS, sequence, author, scope);
        let seen = snapshot.document(key).map_err(from_store)?;
        let cell = (self.run.id % CELLS, self.turns % TURN_CELLS);
        let column = records::column_for(&(self.run.directory, self.layout_id, cell));
        let values = [(column, to_bytes(self))];
        draft
            .aside(|draft| draft.update(key, &seen, Location::of(scope), values))
            .map_err(from_store)
    }
}
