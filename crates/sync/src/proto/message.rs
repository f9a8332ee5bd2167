//! What is said on the control stream. Each frame is one [`Message`], in postcard's encoding, and then its
//! [`Abbreviation`] if it has one.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siding_crdt::{Feature, Level};
use siding_store::{CollectedRows, Dependency, DotSet, NodeId, ScopeId, ScopeSet, Seq};

use crate::error::{Error, Result};
use crate::proto::codec::{seal, unseal};
use crate::proto::glossary::{Abbreviation, Glossary};
use crate::proto::manifest::{Cursor, Lane, Span, Token};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ControlMessage {
    /// A message of an earlier round than the present one is ignored.
    pub round: u64,
    pub body: Body,
}

/// Batches are counted from 1 in each round and direction.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A turn of the reconciliation over heads. Each side's first has its terms, and the very first
    /// opens the round.
    Compare {
        terms: Option<Terms>,
        turn: Vec<u8>,
    },
    /// This many of your batches are applied here, and whether the next is held back.
    Applied {
        batches: u64,
        holds_back: bool,
    },
    /// The answer to an offer: for each of its spans, how many positions I want, counted back from
    /// its end.
    Take {
        lengths: Vec<u64>,
    },
    /// Once you have applied this many of my batches, tell me how many of yours bring all that you
    /// then have.
    Ask {
        ticket: u64,
        batches: u64,
    },
    Answer {
        ticket: u64,
        batches: u64,
    },
    /// Fingerprints of all of `scopes`, and sometimes of each.
    Audit {
        scopes: ScopeSet,
        whole: Fingerprints,
        each: Vec<(ScopeId, Fingerprints)>,
    },
    /// A turn of the reconciliation over items. The first names the scopes and the fingerprint of
    /// their heads.
    Repair {
        subject: Option<(Vec<ScopeId>, u64)>,
        turn: Vec<u8>,
    },
    /// Your repair batch is applied here.
    Repaired,
    /// What I have of the scopes that I am to give up.
    Inventory {
        blocks: Vec<Block>,
    },
    /// Which of those blocks, in order, are not the same here.
    Differing {
        indices: Vec<u16>,
    },
    /// How the GC epochs of some scopes stood in a snapshot that you have applied.
    GcEpochs {
        news: Vec<EpochNews>,
    },
    /// I hold your batches back. Send me what can pass them.
    Overtake(Request),
    /// I have this batch as far as `cursor`. If the next frame is slow to arrive, keep it on disk.
    Arrived {
        token: Token,
        cursor: Cursor,
        is_slow: bool,
    },
    /// I no longer have the batch that your terms would resume. This round goes no further.
    CannotResume,
    /// All that I, or nodes behind me, hold batches back for. Pass on those of yours that have it.
    Awaits {
        wants: Vec<Want>,
    },
    /// This many of your batches are whole here, with their large values. It is said only amid steps.
    Received {
        batches: u64,
    },
    /// Between tablets, while one holds a batch back.
    Way(Way),
    /// The heads of the batches that I hold back, as far as I do not know you to keep them.
    Holds {
        heads: Vec<Dependency>,
    },
    /// The answer, and any later change to it.
    Keeps(Keeping),
    /// A batch that you pass on, or a piece of one, has begun to arrive. A round's first also names those that I have already.
    Piece {
        earlier: Vec<Token>,
    },
    /// A closer look at what differed of an inventory. The answer is `Differing` again, and counts the quarters.
    Quarters(Quarters),
}

/// Stretches of one width, each of which starts at a multiple of that, with a fingerprint for each of their quarters.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Quarters {
    pub width: u16,
    pub salt: u64,
    pub lanes: Vec<QuarteredLane>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct QuarteredLane {
    pub lane: Lane,
    /// No later position counts.
    pub last: Seq,
    /// Each with how many widths it is beyond the one before, or beyond 0.
    pub stretches: Vec<(u64, [[u8; 5]; 4])>,
}

/// How a node stands with the heads that a peer holds back. One that is on its way is in neither list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Keeping {
    /// Those that are applied, or are safe on the disk as held work.
    pub kept: Vec<Dependency>,
    /// What is to be passed on of the others.
    pub lacking: Vec<Span>,
}

/// How many links away from the teller some nodes are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Way {
    /// The nearest depot. It is told only to a peer that has named a holder.
    pub to_depot: Option<u8>,
    /// The nearest tablet that holds a batch back, and has no depot in reach.
    pub to_holder: Option<u8>,
}

impl Way {
    pub(crate) const NONE: Self = Self {
        to_depot: None,
        to_holder: None,
    };
    pub(crate) const OF_DEPOT: Self = Self {
        to_depot: Some(0),
        to_holder: None,
    };
}

/// A part of a lane that some held batch needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Want {
    /// It starts where the teller's rows end, applied or staged.
    pub span: Span,
    /// How far the lane survives on the nodes that the want has come through.
    pub surviving: Seq,
    /// How many nodes it has come through.
    pub hops: u8,
    /// Whose batches wait for it, on nodes that cannot release them.
    pub senders: BTreeSet<NodeId>,
}

/// What one side wants of a round.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The scopes whose heads are compared.
    pub scopes: ScopeSet,
    /// The scopes that I want rows of.
    pub reads: ScopeSet,
    /// Those that I apply, if I want the others only to pass them on.
    pub applies: Option<ScopeSet>,
    /// Whether I want further batches after the first.
    pub follows: bool,
    /// Whether I have no other peer. Neither of us then gains by offering a batch before sending
    /// it.
    pub is_alone: bool,
    /// Whether I can show a part of your first batch. A scope is gained only with all of it.
    pub takes_steps: bool,
    /// Whether I can store batches. If not, you send none in this round, and I still send mine.
    pub has_room: bool,
    /// Whether that is not so only because you are over your quota.
    pub is_over_quota: bool,
    pub staged: Vec<Staged>,
    /// A batch of yours that I want the rest of. I compare heads as if it were applied.
    pub resume: Option<ResumePoint>,
    /// The enabled features beyond our level, or beyond the first if I have yet to hear yours. If you are too old for one,
    /// I send nothing in this round, and still take your batches.
    pub features: Vec<Feature>,
}

/// Where an interrupted transfer stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ResumePoint {
    pub token: Token,
    /// The end of the last whole frame.
    pub cursor: Cursor,
    /// What has arrived of the next.
    pub partial_bytes: u64,
    pub partial_hash: [u8; 8],
}

/// Part of an earlier batch, from any peer, that need not be sent again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Staged {
    /// The unapplied heads of the snapshot that it came from. It is of use only with a snapshot
    /// that covers them.
    pub basis: Vec<Dependency>,
    pub received: Vec<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprints {
    pub heads: u64,
    pub items: u64,
}

/// A request for what can pass the held batches.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    /// The scopes that I hold.
    pub holdings: ScopeSet,
    /// False while the record of your membership is among what is held back. I could then not
    /// take a head of yours, nor could my peers.
    pub takes_early: bool,
    /// How far I cover the lanes that your batches bring or need, where I have not told you yet.
    pub heads: Vec<Dependency>,
    /// The same for the early transactions that I have in those lanes, from any peer.
    pub early: DotSet,
    /// The scopes in which your batches wait for something. They are only for your operator.
    pub awaited: Vec<ScopeId>,
    /// The scopes whose heads I hold back for a row that has moved. Leave those out.
    pub doubted: Vec<ScopeId>,
    /// Why I do not take some change of the schema or the membership that you carry. Do not wait
    /// for me to have it.
    pub refusal: Option<String>,
    /// With a refusal your batches are never acknowledged. You may then take what I have said here
    /// of your own lanes for that, unless this is false because I lack an ordinary value of yours.
    pub confirms: bool,
    /// The rows that I show until your held batches take them away, unless I have told you already.
    pub collected: Option<CollectedRows>,
}

/// A stretch of a lane, and what this node has there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Block {
    pub lane: Lane,
    pub first: Seq,
    pub last: Seq,
    pub fingerprint: u64,
}

/// The start of a node's key.
pub(crate) type Initials = [u8; 8];

/// What one node tells another of a scope.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EpochNews {
    pub scope: ScopeId,
    pub number: u64,
    pub wanted: u64,
    pub answers: Vec<Initials>,
}

impl Body {
    pub(crate) fn level(&self) -> Level {
        match self {
            Self::Compare { .. }
            | Self::Applied { .. }
            | Self::Take { .. }
            | Self::Ask { .. }
            | Self::Answer { .. }
            | Self::Audit { .. }
            | Self::Repair { .. }
            | Self::Repaired { .. }
            | Self::Inventory { .. }
            | Self::Differing { .. }
            | Self::GcEpochs { .. }
            | Self::Overtake { .. }
            | Self::Arrived { .. }
            | Self::CannotResume { .. }
            | Self::Awaits { .. }
            | Self::Received { .. }
            | Self::Way { .. }
            | Self::Holds { .. }
            | Self::Keeps { .. }
            | Self::Piece { .. } => Level::FIRST,
            Self::Quarters { .. } => Level::SECOND,
        }
    }

    /// Those that may be abbreviated.
    pub(crate) fn scope_lists(&mut self) -> Vec<&mut ScopeSet> {
        match self {
            Self::Compare {
                terms: Some(terms), ..
            } => {
                let lists = [&mut terms.scopes, &mut terms.reads];
                lists.into_iter().chain(&mut terms.applies).collect()
            }
            Self::Audit { scopes, .. } => vec![scopes],
            Self::Overtake(request) => vec![&mut request.holdings],
            _ => Vec::new(),
        }
    }
}

impl ControlMessage {
    pub(crate) fn encode(mut self, glossary: &Glossary) -> Bytes {
        let bytes = match glossary.shorten(self.body.scope_lists()) {
            Some(abbreviation) => postcard::to_stdvec(&(self, abbreviation)),
            None => postcard::to_stdvec(&self),
        };
        seal(bytes.expect("messages serialise"))
    }

    pub(crate) fn decode(frame: &[u8]) -> Result<(Self, Option<Abbreviation>)> {
        const BAD: Error = Error::Malformed("it is no message of the protocol");
        match postcard::take_from_bytes(unseal(frame)?).or(Err(BAD))? {
            (message, []) => Ok((message, None)),
            (message, rest) => match postcard::take_from_bytes(rest) {
                Ok((abbreviation, [])) => Ok((message, Some(abbreviation))),
                _ => Err(BAD),
            },
        }
    }
}
