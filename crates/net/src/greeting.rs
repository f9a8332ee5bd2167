//! The first frames of a connection, and the few that follow them on the same lane.
//!
//! ```text
//! dialler   | "siding" | version: u16 | Hello |
//! listener  | "siding" | version: u16 | Ok(Hello) or Err(Rejection) |
//! either    | Notice | ...
//! ```
//!
//! The first eight bytes will never change, so that any two versions can at least say why they cannot talk.
//! A later release may add to the end of a hello, and this one ignores that. All else is said at the level that the hellos agree on.
//! A listener shows its own hello only to a caller that it has admitted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_members::{
    Credential, Expulsion, Feature, Level, Levels, Refusal, Relinquishment, Restriction, WipeOrder,
    Witness,
};
use siding_store::{NodeId, ScopeId, Seq, Signature, WriterId};
use siding_sync::Progress;
use siding_transport::HopId;

use crate::office_notices::OfficeNotice;
pub use crate::release::VERSION;
use crate::vouching::SafetyNotice;
use crate::{Outdated, Release};

const MAGIC: &[u8] = b"siding";

/// The limit on a frame of this lane, which is also all that a stranger can make a node read.
pub const LARGEST_FRAME: usize = 256 << 10;

/// One start of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Counts the starts of the node's folder, so it goes back when the folder does.
    pub number: u64,
    /// Random.
    pub id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub credential: Credential,
    pub run: Run,
    pub release: Release,
    pub levels: Levels,
    /// See [`Store::incarnation`](siding_store::Store::incarnation).
    pub incarnation: u64,
    /// Whether the sender could not count this run, as on a full disk. Its next run then has the same
    /// number, so this one is not remembered.
    pub is_read_only: bool,
    /// Whether the sender has yet to get its first copy.
    pub joining: bool,
    /// Whether the sender was restored from a backup, and has yet to catch up.
    pub is_stale: bool,
    /// Whether the sender is mending, and may yet go back to its damaged database and forget what it is sent.
    pub may_go_back: bool,
    /// Those that the sender has been shown, about itself or others. The receiver may not have heard.
    pub expulsions: Vec<Expulsion>,
    /// Whether the sender is a strict node. If it dialled, its commits count on the receiver's disk.
    pub strict: bool,
    /// Microseconds since 1970.
    pub clock: u64,
    /// The latest of the receiver's runs that the sender had met before this one.
    pub your_last_run: Option<Run>,
    /// From a listener, for a caller that has none.
    pub witness: Option<Witness>,
}

/// Why one node will not talk to another. "It" is the node that is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The refused node cannot read this, and comes to its own.
    #[error(
        "it runs Siding {} and this node {}; upgrade {}",
        Release::Speaking(*refused),
        Release::own(),
        Outdated::beside(*refused)
    )]
    Version { refused: u16, refusing: u16 },
    #[error("its greeting is malformed")]
    Malformed,
    #[error("{0}")]
    Membership(Refusal, Option<Box<Expulsion>>),
    #[error("neither node has its first copy yet")]
    BothJoining,
    #[error("the address is this node's own")]
    Itself,
    #[error("the two are already connected")]
    Duplicate,
    #[error("both nodes are damaged, and wait for a new copy")]
    BothMending,
    #[error("one of the two is damaged, and is busy helping another damaged node")]
    MendingAnother,
    #[error("the two releases of Siding are too far apart to sync; upgrade the older node")]
    NoCommonLevel { refused: Levels, refusing: Levels },
    #[error(
        "it cannot get a copy, since its release of Siding is too old for the fleet's feature {}; upgrade it",
        Feature::list(.0)
    )]
    TooOldToJoin(Vec<Feature>),
    /// From a depot that is converting its folder (`upgrading.rs`).
    #[error("the refusing node is being upgraded, and will sync when that is done")]
    Upgrading,
    /// In place of a [`Refusal::Revoked`], and with what that would have had.
    #[error("it has been revoked, and is to erase its data")]
    Wipe(Box<WipeOrder>, Option<Box<Expulsion>>),
}

/// What may follow the hellos.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// Of the hubs and the contacts it has only those that have come or gone since the last.
    Neighbours(Neighbours),
    /// The sender's last frame: it will not talk to the receiver.
    Rejection(Rejection),
    /// The sender's last frame: it has hit this error.
    Failure(String),
    /// The sender's clock has been set forward or back by this many microseconds.
    ClockStep(i64),
    /// The sender, which may have greeted as one that is joining, has its first copy.
    Joined,
    /// The sender, which may have greeted as one that is stale, has caught up in these scopes.
    Refreshed(siding_store::ScopeSet),
    /// Between depots: when other nodes were last heard from.
    LastSeenTable(Vec<(NodeId, LastSeen)>),
    /// How much has arrived of the large batch that the receiver is sending, if there is one.
    Arrived(Option<Progress>),
    /// For the depots, with how often it may still be passed on.
    Enquiry(Enquiry, u8),
    /// The enquiry with this id stands no longer.
    Withdrawal(u64),
    Statement(Statement),
    /// What [`Hello::expulsions`] is now.
    Expulsions(Vec<Expulsion>),
    Tunnel(TunnelNotice),
    /// For a depot to write down. It stands until the next.
    Relinquishment(Option<Relinquishment>),
    /// From a depot that was restored: the copies that it now calls complete. Its word in the membership may be older.
    Copies(BTreeSet<ScopeId>),
    /// Bytes that only show the sender how fast the link is.
    Padding(Vec<u8>),
    /// One that may not come in a batch.
    Restriction(Restriction),
    /// The sender, which is stale, has all that this other stale node has in these scopes.
    Absorbed(NodeId, siding_store::ScopeSet),
    /// Between depots: the restored regional depots whose word in the membership is still that of their old folders,
    /// each with the number of links from the sender to it.
    Outdated(BTreeMap<NodeId, u8>),
    Safety(SafetyNotice),
    Office(OfficeNotice),
}

impl Notice {
    pub(crate) fn level(&self) -> Level {
        match self {
            Self::Neighbours { .. }
            | Self::Rejection { .. }
            | Self::Failure { .. }
            | Self::ClockStep { .. }
            | Self::Joined { .. }
            | Self::Refreshed { .. }
            | Self::LastSeenTable { .. }
            | Self::Arrived { .. }
            | Self::Enquiry { .. }
            | Self::Withdrawal { .. }
            | Self::Statement { .. }
            | Self::Expulsions { .. }
            | Self::Tunnel { .. }
            | Self::Relinquishment { .. }
            | Self::Copies { .. }
            | Self::Padding { .. }
            | Self::Restriction { .. }
            | Self::Absorbed { .. }
            | Self::Outdated { .. }
            | Self::Safety(
                SafetyNotice::Question(..)
                | SafetyNotice::Voucher(_)
                | SafetyNotice::Leave { .. }
                | SafetyNotice::Word { .. },
            ) => Level::FIRST,
            Self::Safety(SafetyNotice::Halt { .. }) => Level::THIRD,
            Self::Office(notice) => notice.level(),
        }
    }
}

/// About one hop of a tunnel. Whoever opens it chooses its id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TunnelNotice {
    /// Take this hop's packets to that depot, which may be you. The flag says whether TCP carries any hop so far.
    Open(HopId, NodeId, bool),
    /// All of the way is ready for them. The flag says whether TCP carries any of it.
    Ready(HopId, bool),
    Close(HopId, Closure),
}

/// Why there is no tunnel, or is none any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Closure {
    #[error("it was closed")]
    Ended,
    #[error("the depot between cannot reach it")]
    OutOfReach,
    #[error("tunnels lead only from one depot to another")]
    Refused,
    #[error("too many have been asked for")]
    TooMany,
    #[error(
        "the depot between has carried its quota for a day for this node; raise --peer-quota-mb there"
    )]
    OverQuota,
}

/// The other depots that the sender is connected to, by their [short ids](short_id).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Neighbours {
    /// The best few ways round: those that it syncs well with, and that have every scope which it shares with the receiver.
    pub hubs: BTreeSet<u64>,
    /// All that answer it. Only depots tell each other this.
    pub contacts: BTreeSet<u64>,
    /// The regional depots that hold its batches back, and have a scope of the receiver's. Only a depot tells a tablet this.
    pub holding_back: BTreeSet<u64>,
    /// Those with a scope of the receiver's, by their whole ids and the best first. Only a depot tells this, to a tablet
    /// that is joining and so may have no list of members.
    pub holders: Vec<NodeId>,
}

/// The last time that a node was heard from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastSeen {
    pub at: SystemTime,
    pub by: NodeId,
    /// `None` if an earlier release heard it.
    pub release: Option<Release>,
}

/// Where are your heads in these lanes of mine?
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enquiry {
    pub(crate) nonce: u64,
    pub(crate) asker: NodeId,
    pub(crate) lanes: Vec<(ScopeId, WriterId)>,
    /// Or any tablet could follow the work of another region.
    pub(crate) signature: Signature,
}

/// A depot's answer to an [`Enquiry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub(crate) enquiry: u64,
    pub(crate) depot: NodeId,
    /// The depot's run, and the sequence of its snapshot. Those of two runs cannot be put in order.
    pub(crate) run: u64,
    pub(crate) sequence: u64,
    /// As in a [`Hello`]. A folder that has gone back may have the rows and lack their attachments.
    pub(crate) incarnation: u64,
    pub(crate) positions: Vec<Seq>,
    pub(crate) signature: Signature,
}

/// What stands for a node in [`Notice::Neighbours`]. It sorts as the keys do.
pub fn short_id(node: NodeId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| node.0[index]))
}

/// Encodes a lane's first frame.
pub fn encode_opening(content: &impl Serialize) -> Bytes {
    [MAGIC, &VERSION.to_be_bytes(), &encode(content)]
        .concat()
        .into()
}

/// Decodes a lane's first frame, or tells why its sender is refused.
pub fn decode_opening<T: DeserializeOwned>(frame: &[u8]) -> Result<T, Rejection> {
    let (version, content) = frame
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or(Rejection::Malformed)?;
    match u16::from_be_bytes(*version) {
        VERSION => postcard::from_bytes(content).map_err(|_| Rejection::Malformed),
        refused => Err(Rejection::Version {
            refused,
            refusing: VERSION,
        }),
    }
}

pub(crate) fn encode(content: &impl Serialize) -> Bytes {
    postcard::to_stdvec(content)
        .expect("messages hold nothing that cannot be serialised")
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_opening_starts_as_pinned_and_may_grow_at_its_end() {
        let opening = encode_opening(&Run { number: 1, id: 2 });
        assert_eq!(opening, b"siding\0\x08\x01\x02"[..]);
        let longer = [&opening[..], b"from a later release"].concat();
        assert_eq!(decode_opening(&longer), Ok(Run { number: 1, id: 2 }));
    }
}
