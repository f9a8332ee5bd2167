//! What peers say about blobs. Each frame is one message in postcard's encoding.
//!
//! There are two ordered streams each way, so that a request never waits behind bytes that are
//! going the same way. The frames need no checksum, since a slice carries its own proof.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siding_crdt::Level;
use siding_store::{
    BlobId, BlobSlice, ColumnId, Dependency, FleetId, NodeId, Signature, Store, Version,
};

use super::seal::Seal;
use super::similar::{Reuse, Sum, leave_out};
use crate::error::{Error, Result};

/// The most that one [`Read`] may ask for.
pub(super) const MAX_READ_BYTES: u64 = 256 << 10;
/// The largest frame on either stream: a slice, with room for its proof.
pub const MAX_BLOB_FRAME_BYTES: usize = MAX_READ_BYTES as usize + (16 << 10);
/// How often a question or an offer is passed on at most. That takes it from a tablet through its
/// regional depot and two others to a tablet behind another regional depot.
pub(super) const MAX_HOPS: u8 = 4;

/// How a node deals with attachments. It is the default until the node says otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Role {
    /// It fetches and keeps every attachment of its scopes.
    pub is_keeper: bool,
    /// It takes calls, and so may stand between this node and another.
    pub listens: bool,
    /// It moves attachments only for queries.
    pub is_rows_only: bool,
}

/// A frame of the control stream.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Control {
    Role(Role),
    Ask(Ask),
    /// Answers an [`Ask`]. A keeper also says it unasked to other keepers, of each new blob.
    Has {
        blob: BlobId,
        /// If not, a node behind the speaker has it.
        is_here: bool,
    },
    Lacks {
        blob: BlobId,
        search: u64,
    },
    Read(Read),
    Offer(Offer),
    Receipt(Receipt),
    Denial(Denial),
    /// A read with the sums of blocks that the asker has, and that the reply may leave out.
    ReadSimilar(Read, Vec<Sum>),
}

/// Can you supply this blob?
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Ask {
    pub blob: BlobId,
    /// The same wherever the question is passed on, so that no node deals with it twice.
    pub search: u64,
    pub hops_left: u8,
    pub is_background: bool,
    /// The node that first asked, if it is a keeper. The author takes its receipt back.
    pub keeper: Option<NodeId>,
    /// The node that wrote the blob, if the first asker knows. It sends a [`Denial`] if it lacks it.
    pub author: Option<NodeId>,
    /// For an attachment, the write that the first asker has. Its author may know of a later one.
    pub write: Option<(ColumnId, Version)>,
    /// Whether no row is expected to refer to it, so that any depot may have it.
    pub is_old_name: bool,
}

/// An author's word that it lacks a blob. It goes back the way that the [`Ask`] came, and is signed
/// so that a node on that way cannot have the only copy given up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Denial {
    pub blob: BlobId,
    /// Of the question, so that it cannot be passed off as the answer to a later one.
    pub search: u64,
    signature: Signature,
}

impl Denial {
    pub(super) fn new(store: &Store, blob: BlobId, search: u64) -> Self {
        let message = Self::message(store.fleet(), blob, search);
        Self {
            blob,
            search,
            signature: store.key().sign(&message),
        }
    }

    pub(super) fn is_by(&self, author: NodeId, fleet: FleetId) -> bool {
        let message = Self::message(fleet, self.blob, self.search);
        self.signature.is_by(author, &message)
    }

    fn message(fleet: FleetId, blob: BlobId, search: u64) -> [u8; 32] {
        blake3::derive_key(
            "siding large value denial",
            &encode(&(fleet.0, blob, search)),
        )
    }
}

/// Asks for one slice. Each gets one [`Data::Reply`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Read {
    /// Counts the connection's reads.
    pub number: u64,
    pub blob: BlobId,
    pub offset: u64,
    pub length: u64,
    pub is_background: bool,
    /// About how much more the asker means to read on this connection.
    pub bytes_to_follow: u64,
}

/// An attachment that a node keeps until others have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Offer {
    pub blob: BlobId,
    /// Of the write. A row can get the same value twice, and a keeper may free it in between.
    pub version: Version,
    /// Where that write is, so that a keeper can tell a row that is yet to come from one that has let go of the file.
    /// Its position is 0 if the holder knows that the row has.
    pub written_at: Option<Dependency>,
    /// Whether the holder has no row that refers to it.
    pub is_orphan: bool,
    /// With none, the holder has no bytes to give, and asks only whether a row still needs them.
    pub seal: Option<Seal>,
    /// The keeper that has given a receipt, if it is a second one that is wanted.
    pub first_keeper: Option<NodeId>,
    pub hops_left: u8,
    pub has_passed_keeper: bool,
}

/// Names an [`Offer`] as its holder has made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct OfferDigest([u8; 16]);

impl Offer {
    pub(super) fn digest(self) -> OfferDigest {
        let as_made = Self {
            hops_left: MAX_HOPS,
            has_passed_keeper: false,
            ..self
        };
        let hash = blake3::hash(&encode(&as_made));
        OfferDigest(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// What a keeper says of an [`Offer`], besides that it has the file for as long as a row or its history could need it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Finding {
    /// If not, the write has been overwritten or deleted.
    pub has_row: bool,
    /// Whether all that is true of the keeper's last backup too.
    pub is_backed_up: bool,
}

/// A keeper's word, signed so that the nodes which pass it on cannot make an author let go. Nor can they by changing the offer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub blob: BlobId,
    pub offer: OfferDigest,
    pub finding: Finding,
    pub keeper: NodeId,
    signature: Signature,
}

impl Receipt {
    pub(super) fn new(store: &Store, offer: &Offer, finding: Finding) -> Self {
        let message = signed_message(store.fleet(), offer.blob, offer.digest(), finding);
        Self {
            blob: offer.blob,
            offer: offer.digest(),
            finding,
            keeper: store.node(),
            signature: store.key().sign(&message),
        }
    }

    pub(super) fn is_authentic(&self, fleet: FleetId) -> bool {
        let message = signed_message(fleet, self.blob, self.offer, self.finding);
        self.signature.is_by(self.keeper, &message)
    }
}

fn signed_message(fleet: FleetId, blob: BlobId, offer: OfferDigest, finding: Finding) -> [u8; 32] {
    let statement = encode(&(fleet.0, blob, offer, finding));
    blake3::derive_key("siding receipt for an offer", &statement)
}

/// A frame of the data stream.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Data<'a> {
    Reply {
        number: u64,
        #[serde(borrow)]
        reply: Reply<'a>,
    },
    /// How a blob that was said to be [on its way](Reply::Fetching) is getting on. It is on this
    /// stream so that it cannot overtake that reply.
    News { blob: BlobId, news: News },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply<'a> {
    Slice {
        reuses: Vec<Reuse>,
        is_compressed: bool,
        #[serde(borrow, serialize_with = "as_bytes")]
        bytes: Cow<'a, [u8]>,
    },
    /// It is not here, or is not for you. The two are not told apart.
    Lacks,
    /// It is being fetched for you.
    Fetching,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum News {
    /// So many bytes have come.
    Progress(u64),
    Arrived,
    Failed,
    /// It has failed, and is an ordinary value that the speaker's rows do refer to. No later batch
    /// would be without it, so they are not to wait for it.
    Lost,
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Reply<'_> {
    /// A photograph does not shrink, and zstd finds that out at about the speed of a copy.
    pub(super) fn of_slice(blob: BlobId, mut slice: BlobSlice, sums: &[Sum]) -> Self {
        let reuses = leave_out(blob, &mut slice.bytes, sums);
        match zstd::bulk::compress(&slice.bytes, 3) {
            Ok(compressed) if compressed.len() < slice.bytes.len() => Self::Slice {
                reuses,
                is_compressed: true,
                bytes: compressed.into(),
            },
            _ => Self::Slice {
                reuses,
                is_compressed: false,
                bytes: slice.bytes.into(),
            },
        }
    }
}

impl Read {
    /// The slice that a reply to this read stands for. It has yet to be verified.
    pub(super) fn slice(&self, is_compressed: bool, bytes: Cow<'_, [u8]>) -> Result<BlobSlice> {
        let bytes = if is_compressed {
            zstd::bulk::decompress(&bytes, MAX_BLOB_FRAME_BYTES)
                .map_err(|_| Error::Malformed("a large value is badly compressed"))?
        } else {
            bytes.into_owned()
        };
        Ok(BlobSlice {
            offset: self.offset,
            length: self.length,
            bytes,
        })
    }
}

/// Decodes a frame of either stream, without acting on it.
pub(crate) fn check_frame(frame: &[u8]) -> Result<()> {
    let as_data = decode::<Data>(frame).map(drop);
    decode::<Control>(frame).map(drop).or(as_data)
}

/// `None` for a frame of the control stream that has no signature.
pub(crate) fn is_signed_by_any(
    frame: &[u8],
    fleet: FleetId,
    nodes: &[NodeId],
) -> Result<Option<bool>> {
    Ok(match decode(frame)? {
        Control::Receipt(it) => Some(it.is_authentic(fleet) && nodes.contains(&it.keeper)),
        Control::Denial(it) => Some(nodes.iter().any(|node| it.is_by(*node, fleet))),
        _ => None,
    })
}

pub(crate) fn level_of_control(frame: &[u8]) -> Result<Level> {
    Ok(match decode(frame)? {
        Control::Role { .. }
        | Control::Ask { .. }
        | Control::Has { .. }
        | Control::Lacks { .. }
        | Control::Read { .. }
        | Control::Offer { .. }
        | Control::Receipt { .. }
        | Control::Denial { .. }
        | Control::ReadSimilar { .. } => Level::FIRST,
    })
}

pub(crate) fn level_of_data(frame: &[u8]) -> Result<Level> {
    Ok(match decode(frame)? {
        Data::Reply {
            reply: Reply::Slice { .. } | Reply::Lacks | Reply::Fetching,
            ..
        }
        | Data::News {
            news: News::Progress(_) | News::Arrived | News::Failed | News::Lost,
            ..
        } => Level::FIRST,
    })
}

pub(super) fn encode(message: &impl Serialize) -> Bytes {
    let encoded = postcard::to_stdvec(message);
    encoded.expect("the messages about blobs serialise").into()
}

pub(super) fn decode<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T> {
    postcard::from_bytes(frame)
        .map_err(|_| Error::Malformed("a message about a large value cannot be read"))
}
