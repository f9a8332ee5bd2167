//! What nodes tell each other for the office's view of the fleet. None of it is sent to 0.6.0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_members::Level;
use siding_store::{BlobId, Dependency, NodeId, ScopeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OfficeNotice {
    /// Asks for one [`OfficeNotice::Marks`], as soon as the receiver has any that it has not sent.
    AskForMarks {
        with_attachments: bool,
    },
    Marks(Marks),
    /// The sum of the hashes of the sender's events, for each stretch of time. The receiver is to send those that differ, and all new ones.
    EventSums(BTreeMap<u16, u64>),
    Events(Vec<Event>),
    /// From a depot to a tablet: whether it has lost contact with every other depot.
    CutOff(bool),
    /// Asks for one [`OfficeNotice::Clock`].
    AskForClock,
    /// The sender's clock in microseconds, plus all that it knows it to have been set back.
    Clock(i64),
    /// Asks what the receiver owes of all that it has committed until now. The number rises with each question.
    AskWhatIsOwed(i64),
    /// Of what that question was about, it owes no row, and only these files. Unless there are none, another follows once that is so.
    Owes(i64, Vec<BlobId>),
    /// It holds for all that the sender says of that node's work from now on, until the next. There is none at first.
    Proviso(NodeId, Proviso),
}

/// The part of an author's work that its mark does not bring along. A full depot must have that too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Proviso {
    /// Its last writes in the scopes that it has handed over.
    pub(crate) writes: Vec<Dependency>,
    /// Its seat and the number of its latest change of scopes, once it has handed over all that it has lost by then.
    pub(crate) terms: Option<(u64, Option<u32>)>,
    /// Its attachments that no keeper had.
    pub(crate) files: BTreeSet<BlobId>,
}

impl OfficeNotice {
    pub(crate) fn level(&self) -> Level {
        match self {
            Self::AskForMarks { .. }
            | Self::Marks(_)
            | Self::EventSums(_)
            | Self::Events(_)
            | Self::CutOff(_)
            | Self::AskForClock
            | Self::Clock(_) => Level::SECOND,
            Self::AskWhatIsOwed(_) | Self::Owes(..) | Self::Proviso(..) => Level::THIRD,
        }
    }
}

/// A part of one node's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// Its rows in the global scope, or in the region whose ids begin with this one.
    RowsIn(ScopeId),
    AllRows,
    WithAttachments,
}

/// Up to when the sender has parts of other nodes' work. It has only durations, so no two clocks need agree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marks {
    /// The milliseconds, at the least, for which the question has waited.
    pub(crate) waited: u64,
    /// The sender has all of that part which is older than so many milliseconds.
    pub(crate) ages: Vec<(NodeId, Part, u64)>,
}

/// One change of the schema, the rules, the roles or the membership.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Microseconds since 1970.
    pub at: u64,
    /// The name of the depot that made it.
    pub node: String,
    pub login: String,
    pub action: String,
    pub detail: String,
}
