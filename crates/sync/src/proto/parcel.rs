//! What is said on the stream of parcels. Each frame is one parcel: some urgent transactions of one node, reissued.
//!
//! ```text
//! parcel: | length | conditions | the one frame of a batch |
//! ```
//!
//! The batch is like an answer of early transactions (`session/overtaking.rs`), and always counts as relayed. Nothing in it
//! depends on a connection, so it is stored and passed on as it came.

use std::collections::BTreeSet;

use bytes::Bytes;
use siding_store::{BlobId, DotSet, FleetId, Head, Item, NodeId, ScopeSet};

use crate::error::{Error, Result};
use crate::proto::chunk::{Builder, Encoding};
use crate::proto::codec::{ByteReader, Put, seal, unseal};
use crate::proto::frame::Frame;
use crate::proto::manifest::{Early, Manifest, Span};

/// The most that a parcel may take.
pub const MAX_PARCEL_BYTES: usize = 1 << 20;

const UNSOUND: Error = Error::Malformed("its parcel makes no sense");

/// A parcel as it is sent, with all but its rows decoded.
#[derive(Clone)]
pub(crate) struct ParcelFrame {
    pub bytes: Bytes,
    /// The part of those that is the batch's frame.
    pub batch: Bytes,
    /// What a node must have first, in the scopes that it shows.
    pub conditions: DotSet,
    pub spans: Vec<Span>,
    /// One for each span, all of one writer.
    pub heads: Vec<Head>,
    /// Where the transactions were committed.
    pub early: Early,
}

impl ParcelFrame {
    /// `None` if it would be too large. The heads must be signed.
    pub(crate) fn encode(
        conditions: &DotSet,
        early: Early,
        lanes: Vec<(Span, Head)>,
        items: impl Iterator<Item = Result<Item>>,
    ) -> Result<Option<Self>> {
        let mut rows = Builder::default();
        for item in items {
            let item = item?;
            if !rows.has_room_for(&item) {
                return Ok(None);
            }
            rows.push(&item);
        }
        // It goes on from node to node as it is, so every level must be able to read it.
        let encoding = Encoding::First;
        let chunk = encoding.encode(rows)?;
        let (spans, heads): (_, Vec<_>) = lanes.into_iter().unzip();
        let manifest = manifest(spans, early);
        let mut bytes = Vec::new();
        bytes.put_bytes(&postcard::to_stdvec(conditions).expect("dots serialise"));
        bytes.extend(Frame::encode(
            Some((0, &manifest)),
            &[],
            None,
            &heads,
            (&chunk, encoding),
        ));
        let bytes = seal(bytes);
        let fits = bytes.len() <= MAX_PARCEL_BYTES;
        fits.then(|| Self::decode(bytes)).transpose()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self> {
        let mut reader = ByteReader::new(unseal(&bytes)?);
        let conditions = postcard::from_bytes(reader.bytes()?).or(Err(UNSOUND))?;
        let batch = bytes.slice_ref(reader.rest());
        let Frame {
            beginning: Some((_, found)),
            is_offer: false,
            reach: None,
            encoding: Encoding::First,
            live_sets,
            mut heads,
            ..
        } = Frame::decode(&batch)?
        else {
            return Err(UNSOUND);
        };
        let (spans, early) = (found.spans.clone(), found.early.clone().ok_or(UNSOUND)?);
        let is_sound = found == manifest(spans.clone(), early.clone())
            && live_sets.is_empty()
            && !spans.is_empty()
            && heads.len() == spans.len()
            && spans.iter().all(|span| span.len() > 0)
            && heads.iter().all(|head| head.origin == heads[0].origin);
        if !is_sound {
            return Err(UNSOUND);
        }
        for (head, span) in heads.iter_mut().zip(&spans) {
            head.position = span.to;
        }
        Ok(Self {
            bytes,
            batch,
            conditions,
            spans,
            heads,
            early,
        })
    }

    pub(crate) fn author(&self) -> NodeId {
        self.heads[0].origin.node
    }

    pub(crate) fn scopes(&self) -> ScopeSet {
        ScopeSet::only(self.spans.iter().map(|span| span.lane.0))
    }

    /// Whether its author has signed its heads, and it names only that node's dots as early.
    pub(crate) fn is_authentic(&self, fleet: FleetId) -> bool {
        let mut lanes = self.spans.iter().map(|span| span.lane).zip(&self.heads);
        lanes.all(|((scope, writer), head)| head.is_authentic(fleet, scope, writer))
            && self.early.may_come_from(self.author(), &self.scopes())
    }

    /// The large values that its rows refer to, each with whether it is an attachment. Fails if it has a move.
    pub(crate) fn blobs(&self) -> Result<Vec<(BlobId, bool)>> {
        let mut blobs = BTreeSet::new();
        self.visit_items(|item| {
            blobs.extend(item.cells.iter().filter_map(|cell| cell.blob(item.key)));
            let is_plain = item.cells.iter().all(|cell| cell.column.is_plain());
            if is_plain { Ok(()) } else { Err(UNSOUND) }
        })?;
        Ok(Vec::from_iter(blobs))
    }

    /// Its part in `scopes`, which must have some. The heads still say that there is more.
    pub(crate) fn narrowed(&self, scopes: &ScopeSet) -> Result<Option<Self>> {
        let mut lanes = Vec::from_iter(self.spans.iter().copied().zip(self.heads.iter().cloned()));
        lanes.retain(|(span, _)| scopes.contains(span.lane.0));
        if lanes.len() == self.spans.len() {
            return Ok(Some(self.clone()));
        }
        let mut items = Vec::new();
        self.visit_items(|item| {
            items.extend(scopes.contains(item.scope).then_some(Ok(item)));
            Ok(())
        })?;
        let mut early = self.early.clone();
        for (lane, from, to) in self.early.dots.ranges() {
            if !scopes.contains(lane.0) {
                early.dots.remove_range(lane, from, to);
            }
        }
        Self::encode(&self.conditions, early, lanes, items.into_iter())
    }

    pub(crate) fn visit_items(&self, visit: impl FnMut(Item) -> Result<()>) -> Result<()> {
        Frame::decode(&self.batch)?.visit_items(visit)
    }
}

fn manifest(spans: Vec<Span>, early: Early) -> Manifest {
    Manifest {
        spans,
        is_relayed: true,
        overtakes: true,
        early: Some(early),
        ..Manifest::default()
    }
}
