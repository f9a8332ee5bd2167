//! What heads say of moves. All of it is stored, signed and sent, so each type here is a format.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::borders::Lane;
use crate::{Dependency, ScopeId, Seq, TableId, WriterId};

/// The part of a head that is about moves. It is empty in a fleet that makes none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves {
    /// Those of the rows that the lane's transactions wrote. Ordered, with the furthest of each kind.
    pub crossings: Vec<Crossing>,
    /// Only a lane without items has one.
    pub(crate) record: Option<Box<Record>>,
}

/// Says that a transaction wrote a row in the scope `to` which had lived in `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Crossing {
    pub from: ScopeId,
    pub to: ScopeId,
    /// The arrival under which `from` hears that the row has left. It is in `to`, or in a scope on the way there.
    pub exit: Dependency,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    Clearance(Clearance),
    Departure(Departure),
    Awareness(Awareness),
    HandOver(HandOver),
}

/// In the scope that rows have come to: "the rows of these arrivals have all that was written to them in `from`, up to these
/// positions". It is also how a node hears of an arrival. Each list is ordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clearance {
    pub(crate) from: ScopeId,
    pub(crate) arrivals: Vec<(WriterId, Seq)>,
    /// The tables of those rows.
    pub(crate) tables: Vec<TableId>,
    /// Lanes of `from`.
    pub(crate) writes: Vec<(WriterId, Seq)>,
    /// The [exits](Crossing::exit) of other moves out of `from`, which may have been of the same rows.
    pub(crate) exits: Vec<Dependency>,
    pub(crate) route: Option<Route>,
}

/// Says by which exits the rows of an arrival had left a scope that their mover does not hold, and so could not tell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub(crate) arrival: (WriterId, Seq),
    pub(crate) exits: Vec<Dependency>,
}

/// In the scope that rows have left: "the rows of these arrivals elsewhere are gone from here".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub(crate) to: ScopeId,
    pub(crate) arrivals: Vec<(WriterId, Seq)>,
    /// The positions here that the copies in `to` name, for the nodes that must clear them and do not hold `to`.
    pub(crate) copied: Vec<(WriterId, Seq)>,
}

/// In the global scope: "I have written no row of each of these exits after the position beside it".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Awareness {
    pub(crate) scope: ScopeId,
    /// With the key of the record's signer, this makes the id of the writer that speaks.
    pub(crate) nonce: u64,
    /// Ordered.
    pub(crate) exits: Vec<(Dependency, Seq)>,
}

/// In the global scope: "my clients wrote this in a scope that I no longer show". Its rows may come back to the node in another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HandOver {
    pub(crate) writes: Vec<Dependency>,
    pub(crate) crossings: Vec<Crossing>,
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.crossings.is_empty() && self.record.is_none()
    }

    /// Whether it shows that some row has changed scope.
    pub fn names_a_move(&self) -> bool {
        let is_of_a_move = |record: &Record| !matches!(record, Record::HandOver(_));
        !self.crossings.is_empty() || self.record.as_deref().is_some_and(is_of_a_move)
    }

    /// Adds to the crossings.
    pub fn name(&mut self, crossing: Crossing) {
        let kind = |it: &Crossing| (it.from, it.to, it.exit.lane());
        match self.crossings.binary_search_by_key(&kind(&crossing), kind) {
            Ok(index) => self.crossings[index] = crossing.max(self.crossings[index]),
            Err(index) => self.crossings.insert(index, crossing),
        }
    }

    /// The bytes that are signed and sent. There are none if it is empty.
    pub fn encode(&self) -> Vec<u8> {
        if self.is_empty() {
            return Vec::new();
        }
        postcard::to_stdvec(&(&self.crossings, &self.record)).expect("records serialise")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        let (crossings, record) = postcard::from_bytes(bytes).ok()?;
        Some(Self { crossings, record })
    }
}

/// In a stored or saved head, [`Moves`] is one number, and its lists follow only if the number is this. Up to folder format 7 and
/// backup format 5, a sequence number stood in that place, so those heads are read as they are.
const LISTS_FOLLOW: u64 = u64::MAX;

impl Serialize for Moves {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_empty() {
            return (0u64,).serialize(serializer);
        }
        (LISTS_FOLLOW, (&self.crossings, &self.record)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Moves {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct MovesVisitor;

        impl<'de> Visitor<'de> for MovesVisitor {
            type Value = Moves;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("what a head says of moves")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Moves, A::Error> {
                if fields.next_element()? != Some(LISTS_FOLLOW) {
                    return Ok(Moves::default());
                }
                let lists = fields.next_element()?;
                let (crossings, record) = lists.ok_or_else(|| Error::invalid_length(1, &self))?;
                Ok(Moves { crossings, record })
            }
        }

        deserializer.deserialize_tuple(2, MovesVisitor)
    }
}

impl Clearance {
    pub(crate) fn is_of(&self, (writer, position): (WriterId, Seq)) -> bool {
        position_in(&self.arrivals, writer) >= position
    }

    /// How far it clears a lane of `from`, or of exits from there.
    pub(crate) fn reach(&self, lane @ (scope, writer): Lane) -> Seq {
        if scope == self.from {
            return position_in(&self.writes, writer);
        }
        let found = self.exits.binary_search_by_key(&lane, |exit| exit.lane());
        found.map_or(0, |index| self.exits[index].position)
    }
}

impl Awareness {
    /// The position after which the writer knew of `exit`.
    pub(crate) fn since(&self, exit: Dependency) -> Option<Seq> {
        let lane = |(known, _): &(Dependency, Seq)| known.lane();
        let index = self.exits.binary_search_by_key(&exit.lane(), lane).ok()?;
        let (known, since) = self.exits[index];
        (known.position >= exit.position).then_some(since)
    }
}

fn position_in(list: &[(WriterId, Seq)], writer: WriterId) -> Seq {
    let found = list.binary_search_by_key(&writer, |(listed, _)| *listed);
    found.map_or(0, |index| list[index].1)
}
