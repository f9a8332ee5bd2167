//! What heads say of moves. All of it is stored, signed and sent, so each type here is a format.

use serde::{Deserialize, Serialize};

use crate::ids::{ScopeId, ScopeSet, TableId, WriterId};
use crate::stamp::Seq;
use crate::version_vector::Dependency;

/// The part of a head that is about moves. It is empty in a fleet that makes none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    /// Those of the rows that the lane's transactions wrote. Ordered, with the furthest of each kind.
    pub crossings: Vec<Crossing>,
    /// Only a lane without items has one.
    pub record: Option<Box<Record>>,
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
pub enum Record {
    Clearance(Clearance),
    Departure(Departure),
    Awareness(Awareness),
    HandOver(HandOver),
}

/// In the scope that rows have come to: "the rows of these arrivals have all that was written to them in `from`, up to these
/// positions". It is also how a node hears of an arrival. Each list is ordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clearance {
    pub from: ScopeId,
    pub arrivals: Vec<(WriterId, Seq)>,
    /// The tables of those rows.
    pub tables: Vec<TableId>,
    /// Lanes of `from`.
    pub writes: Vec<(WriterId, Seq)>,
    /// The [exits](Crossing::exit) of other moves out of `from`, which may have been of the same rows.
    pub exits: Vec<Dependency>,
    pub route: Option<Route>,
}

/// Says by which exits the rows of an arrival had left a scope that their mover does not hold, and so could not tell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub arrival: (WriterId, Seq),
    pub exits: Vec<Dependency>,
}

/// In the scope that rows have left: "the rows of these arrivals elsewhere are gone from here".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub to: ScopeId,
    pub arrivals: Vec<(WriterId, Seq)>,
    /// What heads of `to` name of this scope, each after the scope that its transaction wrote in. It is for the nodes that must
    /// clear that, and do not hold `to`.
    pub named: Vec<(ScopeId, Dependency)>,
}

/// In the global scope: "I have written no row of each of these exits after the position beside it".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awareness {
    pub scope: ScopeId,
    /// With the key of the record's signer, this makes the id of the writer that speaks.
    pub nonce: u64,
    /// Ordered.
    pub exits: Vec<(Dependency, Seq)>,
}

/// In the global scope: "my clients wrote this in a scope that I no longer show". Its rows may come back to the node in another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandOver {
    pub writes: Vec<Dependency>,
    pub crossings: Vec<Crossing>,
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

    /// The scope that rows have come from, if it is a clearance.
    pub fn cleared_origin(&self) -> Option<ScopeId> {
        match self.record.as_deref()? {
            Record::Clearance(clearance) => Some(clearance.from),
            _ => None,
        }
    }

    /// Whether it is a clearance whose arrivals count as exits of their own, from a scope that a node with `holdings` cannot tell.
    pub fn has_untold_exit(&self, holdings: &ScopeSet) -> bool {
        matches!(self.record.as_deref(), Some(Record::Clearance(it)) if it.route.is_none() && !holdings.contains(it.from))
    }

    /// Adds to the crossings.
    pub fn name(&mut self, crossing: Crossing) {
        let kind = |it: &Crossing| (it.from, it.to, it.exit.lane());
        match self.crossings.binary_search_by_key(&kind(&crossing), kind) {
            Ok(index) => self.crossings[index] = crossing.max(self.crossings[index]),
            Err(index) => self.crossings.insert(index, crossing),
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        fn of<T>(list: &[T]) -> usize {
            size_of_val(list)
        }
        let record = match self.record.as_deref() {
            Some(Record::Clearance(it)) => {
                let route = it.route.as_ref().map_or(0, |route| of(&route.exits));
                of(&it.arrivals) + of(&it.tables) + of(&it.writes) + of(&it.exits) + route
            }
            Some(Record::Departure(it)) => of(&it.arrivals) + of(&it.named),
            Some(Record::Awareness(it)) => of(&it.exits),
            Some(Record::HandOver(it)) => of(&it.writes) + of(&it.crossings),
            None => 0,
        };
        of(&self.crossings) + record
    }

    /// The bytes that are signed and sent. There are none if it is empty.
    pub fn encode(&self) -> Vec<u8> {
        if self.is_empty() {
            return Vec::new();
        }
        postcard::to_stdvec(self).expect("records serialise")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        postcard::from_bytes(bytes).ok()
    }
}

impl Clearance {
    pub fn is_of(&self, (writer, position): (WriterId, Seq)) -> bool {
        position_in(&self.arrivals, writer) >= position
    }

    /// How far it clears a lane of `from`, or of exits from there.
    pub fn reach(&self, lane @ (scope, writer): (ScopeId, WriterId)) -> Seq {
        if scope == self.from {
            return position_in(&self.writes, writer);
        }
        let found = self.exits.binary_search_by_key(&lane, |exit| exit.lane());
        found.map_or(0, |index| self.exits[index].position)
    }
}

impl Awareness {
    /// The position after which the writer knew of `exit`.
    pub fn since(&self, exit: Dependency) -> Option<Seq> {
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
