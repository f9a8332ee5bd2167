//! The one check that a frame is of a level which its connection has agreed on.
//!
//! Each kind of message names its level in a `level` method beside its definition, and a frame of rows in its envelope. A new
//! flag or field is a new kind, since no decoder of an earlier level would take it.

use siding_crdt::Level;

use crate::error::{Error, Result};
use crate::proto::codec::level_of;
use crate::proto::message::ControlMessage;

/// The streams of a connection that this crate writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    /// See [`Session::next_control`](crate::Session::next_control).
    Control,
    /// See [`Session::next_bulk`](crate::Session::next_bulk).
    Bulk,
    /// See [`Session::next_parcel`](crate::Session::next_parcel).
    Parcels,
    /// See [`strict`](crate::strict).
    Strict,
    /// See [`blobs`](crate::blobs).
    BlobControl,
    /// The same.
    BlobData,
    /// See [`pool`](crate::pool).
    Pool,
}

impl Stream {
    /// The lowest level that can read `frame`.
    pub fn level_of(self, frame: &[u8]) -> Result<Level> {
        match self {
            Self::Control => Ok(ControlMessage::decode(frame)?.0.body.level()),
            // It holds the place of one that goes through the pool.
            Self::Bulk if frame.is_empty() => Ok(Level::FIRST),
            Self::Bulk | Self::Parcels => level_of(frame),
            Self::Strict => crate::strict::level_of(frame),
            Self::BlobControl => crate::blobs::level_of_control(frame),
            Self::BlobData => crate::blobs::level_of_data(frame),
            Self::Pool => crate::pool::level_of(frame),
        }
    }

    /// Fails, rather than have a peer of the level `agreed` sent what it cannot read. That would be a bug.
    pub fn check(self, frame: &[u8], agreed: Level) -> Result<()> {
        if self.level_of(frame)? > agreed {
            return Err(Error::AboveLevel);
        }
        Ok(())
    }
}
