//! What is said on the pool's stream. A frame is some messages, each after its number in [`Message`].
//!
//! ```text
//! recipe: | length | before | length | after | key: 32 | the chunk's length | count | name: 16 ... |
//! piece:  | length | bytes |
//! node:   | the start of its key: 8 |
//! ```

use std::sync::Arc;

use bytes::Bytes;
use siding_crdt::Level;

use crate::error::{Error, Result};
use crate::pool::recipe::{Name, PIECE_BYTES, Piece, Recipe};
use crate::proto::codec::{ByteReader, Put};
use crate::proto::message::Initials;

/// The largest frame on the pool's stream.
pub const MAX_POOL_FRAME_BYTES: usize = 128 << 10;

/// The most mates that a tablet pools its link with.
pub(super) const MATES_MAX: usize = 15;

pub(super) enum Message {
    /// Tablet to depot: these are beside me.
    Mates(Vec<Initials>),
    /// My next frame that comes in pieces. Those are numbered from 0 over the whole connection.
    Recipe(Arc<Recipe>),
    /// I have this piece of yours.
    Got(u64),
    /// I have read another of your frames.
    Read,
    /// For you, or to keep for your mates.
    Piece(Piece),
    /// Another piece has crossed this link.
    Crossed,
    /// Depot to tablet: send your mate this piece, which I have sent you.
    Forward(Initials, Name),
    /// Between mates: I will take one piece to this depot for you.
    Room(Initials),
    /// Here it is.
    Carry(Initials, Piece),
}

impl Message {
    /// A mate passes pieces on unread, so what they are pieces of does not matter.
    pub(super) fn level(&self) -> Level {
        match self {
            Self::Mates { .. }
            | Self::Recipe { .. }
            | Self::Got { .. }
            | Self::Read { .. }
            | Self::Piece { .. }
            | Self::Crossed { .. }
            | Self::Forward { .. }
            | Self::Room { .. }
            | Self::Carry { .. } => Level::FIRST,
        }
    }

    pub(super) fn encode(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Mates(mates) => {
                bytes.push(0);
                bytes.put_varint(mates.len() as u64);
                bytes.extend_from_slice(mates.as_flattened());
            }
            Self::Recipe(recipe) => {
                bytes.push(1);
                recipe.encode(bytes);
            }
            Self::Got(number) => {
                bytes.push(2);
                bytes.put_varint(*number);
            }
            Self::Read => bytes.push(3),
            Self::Piece(piece) => {
                bytes.push(4);
                bytes.put_bytes(&piece.bytes);
            }
            Self::Crossed => bytes.push(5),
            Self::Forward(mate, name) => {
                bytes.push(6);
                bytes.extend_from_slice(mate);
                bytes.extend_from_slice(name);
            }
            Self::Room(depot) => {
                bytes.push(7);
                bytes.extend_from_slice(depot);
            }
            Self::Carry(depot, piece) => {
                bytes.push(8);
                bytes.extend_from_slice(depot);
                bytes.put_bytes(&piece.bytes);
            }
        }
    }

    pub(super) fn decode_all(frame: &[u8]) -> Result<Vec<Self>> {
        let (mut reader, mut messages) = (ByteReader::new(frame), Vec::new());
        while !reader.is_empty() {
            messages.push(match reader.byte()? {
                0 => match reader.list(ByteReader::array)? {
                    mates if mates.len() <= MATES_MAX => Self::Mates(mates),
                    _ => return Err(Error::Malformed("it names too many mates")),
                },
                1 => Self::Recipe(Arc::new(Recipe::decode(&mut reader)?)),
                2 => Self::Got(reader.varint()?),
                3 => Self::Read,
                4 => Self::Piece(decode_piece(&mut reader)?),
                5 => Self::Crossed,
                6 => Self::Forward(reader.array()?, reader.array()?),
                7 => Self::Room(reader.array()?),
                8 => Self::Carry(reader.array()?, decode_piece(&mut reader)?),
                _ => return Err(Error::Malformed("it is no message of the protocol")),
            });
        }
        Ok(messages)
    }
}

fn decode_piece(reader: &mut ByteReader) -> Result<Piece> {
    match reader.bytes()? {
        bytes if bytes.len() <= PIECE_BYTES => Ok(Piece::new(Bytes::copy_from_slice(bytes))),
        _ => Err(Error::Malformed("its piece is too large")),
    }
}
