//! Decodes frames without acting on them, for the fuzzer. It deals in a frame's *body*, which has
//! no checksum.

use crate::error::Result;
use crate::proto::codec::{seal, unseal};
use crate::proto::frame::{Continuation, Frame};
use crate::proto::message::ControlMessage;
use crate::proto::parcel::ParcelFrame;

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
