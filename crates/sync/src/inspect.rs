//! Decodes frames without acting on them, for the fuzzer and for the samples of level 0. The fuzzer deals in a frame's *body*,
//! which has no checksum.

use bytes::Bytes;
use siding_store::{Fingerprint, FleetId, Head, Item, NodeId, ScopeId, WriterId};

use crate::error::Result;
use crate::proto::codec::{seal, unseal};
use crate::proto::frame::{Continuation, Frame};
use crate::proto::manifest::Cursor;
use crate::proto::message::{Body, ControlMessage};
use crate::proto::parcel::ParcelFrame;
use crate::reconcile::reconciler::{self, Turn};

/// A frame without its version and checksum, if those are right.
pub fn body(frame: &[u8]) -> Result<&[u8]> {
    unseal(frame)
}

/// Decodes a body as a control message.
pub fn control(body: &[u8]) -> Result<()> {
    ControlMessage::decode(&seal(body.to_vec())).map(drop)
}

/// Decodes a body as a bulk frame, with its rows.
pub fn bulk(body: &[u8]) -> Result<()> {
    let sealed = seal(body.to_vec());
    if Continuation::decode(&sealed)?.is_some() {
        return Ok(());
    }
    Frame::decode(&sealed)?.visit_items(|_| Ok(()))
}

/// Decodes a body as a parcel, with its rows.
pub fn parcel(body: &[u8]) -> Result<()> {
    ParcelFrame::decode(seal(body.to_vec()))?.blobs().map(drop)
}

/// Decodes a frame about large values. Those have no checksum.
pub fn blobs(frame: &[u8]) -> Result<()> {
    crate::blobs::check_frame(frame)
}

/// The same for a frame of a crew's pool.
pub fn pool(frame: &[u8]) -> Result<()> {
    crate::pool::check_frame(frame)
}

/// What a bulk frame holds.
#[derive(Default)]
pub struct Contents {
    /// Only if it begins its batch, since the manifest has their lanes and positions.
    pub heads: Vec<(ScopeId, WriterId, Head)>,
    /// Those that are whole in it.
    pub live_sets: Vec<Vec<u8>>,
    /// In the order of their dots.
    pub items: Vec<Item>,
    /// The frame as this program writes all that, but for its chunk.
    pub restated: Bytes,
}

/// Decodes a whole bulk frame.
pub fn contents(bytes: &[u8]) -> Result<Contents> {
    let mut contents = Contents::default();
    if let Some(continuation) = Continuation::decode(bytes)? {
        contents.restated = continuation.encode();
        return Ok(contents);
    }
    let frame = Frame::decode(bytes)?;
    let beginning = frame.beginning.as_ref().map(|(round, it)| (*round, it));
    let rows = (frame.chunk, frame.encoding);
    contents.restated = match beginning {
        Some((round, manifest)) if frame.is_offer => Frame::offer(round, manifest),
        _ => Frame::encode(beginning, &frame.live_sets, frame.reach, &frame.heads, rows),
    };
    if let Some((_, manifest)) = beginning {
        let reach = frame.reach.unwrap_or(manifest.end());
        let spans = manifest.begun_between(Cursor::default(), reach);
        for (span, head) in spans.zip(frame.heads.iter().cloned()) {
            let (position, (scope, writer)) = (span.to, span.lane);
            contents
                .heads
                .push((scope, writer, Head { position, ..head }));
        }
    }
    let whole = frame.live_sets.iter().filter(|it| !it.has_more);
    contents.live_sets = whole.map(|it| it.bytes.to_vec()).collect();
    frame.visit_items(|item| {
        contents.items.push(item);
        Ok(())
    })?;
    Ok(contents)
}

/// The turn of a reconciliation that a control frame has, if any: as it came, and as this program writes it.
pub fn turn(frame: &[u8]) -> Result<Option<[Vec<u8>; 2]>> {
    match ControlMessage::decode(frame)?.0.body {
        Body::Compare { turn, .. } | Body::Repair { turn, .. } => {
            let restated = Turn::decode(&turn)?.encode();
            Ok(Some([turn, restated]))
        }
        _ => Ok(None),
    }
}

/// What stands for a fingerprint in a turn.
pub fn shorten(fingerprint: Fingerprint, salt: u64) -> u64 {
    reconciler::shorten(fingerprint, salt)
}

/// Whether a frame about large values is signed by one of `nodes`, if it is of a kind that is signed.
pub fn is_signed_by_any(frame: &[u8], fleet: FleetId, nodes: &[NodeId]) -> Result<Option<bool>> {
    crate::blobs::is_signed_by_any(frame, fleet, nodes)
}
