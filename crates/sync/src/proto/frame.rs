//! What is said on the bulk stream. A batch is a run of frames; a live commit fits in one.
//!
//! ```text
//! frame: | flags | round, manifest: if it begins | live_sets: if any | cursor: unless it ends | heads | chunk |
//! heads: | count | head ... |, or if flagged | length | that, compressed | length | padding |
//! live_sets: | count | (1 if it goes on in the next frame | length | bytes) ... |
//! head:  | node: 32 | nonce: 8 | signature: 64 | count | dep. ... | count | redoable dep. ... |
//!        | tail << 2, +1 if moves follow, +2 if it is traceable | length | moves | from where it is traceable |
//!        | the time of its latest transaction | count | the time of an undecided transaction ... |
//! dep.:  | position << 1, +1 if a writer follows | scope: 8 | writer: 8 |
//! ```
//!
//! An *offer* is a first frame that has only the manifest. No more of its batch follows until the
//! receiver has trimmed it.
//!
//! A *heading* has only the manifest too, and goes before a batch of any length. So each frame with
//! rows has a transfer to be kept in while it arrives. A [`Continuation`] brings the rest of one.
//!
//! A head travels with the first rows of its span, which gives its lane and position.

use bytes::Bytes;
use siding_crdt::Level;
use siding_store::{Dependency, Head, Item, Moves, NodeId, Origin, ScopeId, Signature, WriterId};

use crate::error::{Error, Result};
use crate::proto::chunk::{Builder, Encoding};
use crate::proto::codec::{
    ByteReader, MAX_FRAME_BYTES, PROTOCOL_VERSION, Put, level_of, seal, seal_at, unseal, unseal_any,
};
use crate::proto::manifest::{Cursor, Manifest, Token};

const BEGINS: u8 = 1;
const ENDS: u8 = 2;
const OFFERS: u8 = 4;
const HAS_LIVE_SETS: u8 = 8;
const CONTINUES: u8 = 16;
const HAS_COMPRESSED_HEADS: u8 = 32;

/// Heads are compressed if their conditions take this much memory. The heads of one change mostly repeat each other's.
const COMPRESSED_CONDITIONS_MIN: usize = 1024;
/// Bounds the memory that a small frame can take. Heads that would shrink further are padded.
const COMPRESSION_RATIO_MAX: usize = 16;

/// An encoded live set, or as much of one as goes in one frame.
#[derive(Clone, Copy)]
pub(crate) struct LiveSetPiece<'a> {
    pub bytes: &'a [u8],
    /// Whether the next piece is of the same live set.
    pub has_more: bool,
}

pub(crate) struct Frame<'a> {
    /// The round and the manifest, in the first frame of a batch.
    pub beginning: Option<(u64, Manifest)>,
    pub is_offer: bool,
    /// They come with the first rows, since even a part of the batch lacks the tombstones that they
    /// stand for. What does not fit there comes before, in frames that have no rows.
    pub live_sets: Vec<LiveSetPiece<'a>>,
    /// How far this frame takes the batch, or `None` if to its end.
    pub reach: Option<Cursor>,
    /// Their positions are not filled in.
    pub heads: Vec<Head>,
    /// Empty if there are no items.
    pub chunk: &'a [u8],
    pub encoding: Encoding,
}

/// What a frame with no items has for a chunk and its encoding.
pub(crate) const NO_ROWS: (&[u8], Encoding) = (&[], Encoding::First);

/// `frame` as a peer of this level can read it. Whatever was stored for another peer or came from one, such as a relay, a held
/// batch or a cached chunk, leaves through here. The same frame always gives the same bytes, so its transfer can be resumed.
pub(crate) fn fit_to(level: Level, frame: Bytes) -> Result<Bytes> {
    if level_of(&frame)? <= level {
        return Ok(frame);
    }
    let (stored, mut items) = (Frame::decode(&frame)?, Builder::default());
    stored.visit_items(|item| {
        if !items.has_room_for(&item) {
            return Err(Error::Malformed("its rows do not fit in one chunk"));
        }
        items.push(&item);
        Ok(())
    })?;
    let encoding = Encoding::best_for(level);
    Ok(Frame::encode(
        stored.beginning.as_ref().map(|(round, it)| (*round, it)),
        &stored.live_sets,
        stored.reach,
        &stored.heads,
        (&encoding.encode(items)?, encoding),
    ))
}

impl<'a> Frame<'a> {
    pub(crate) fn encode(
        beginning: Option<(u64, &Manifest)>,
        live_sets: &[LiveSetPiece],
        reach: Option<Cursor>,
        heads: &[Head],
        (chunk, encoding): (&[u8], Encoding),
    ) -> Bytes {
        let mut bytes = vec![
            if beginning.is_some() { BEGINS } else { 0 } | if reach.is_none() { ENDS } else { 0 },
        ];
        if let Some((round, manifest)) = beginning {
            bytes.put_varint(round);
            manifest.encode(&mut bytes, reach.is_some());
        }
        if !live_sets.is_empty() {
            bytes[0] |= HAS_LIVE_SETS;
            bytes.put_varint(live_sets.len() as u64);
            for piece in live_sets {
                bytes.push(u8::from(piece.has_more));
                bytes.put_bytes(piece.bytes);
            }
        }
        if let Some(cursor) = reach {
            cursor.encode(&mut bytes);
        }
        put_heads(&mut bytes, heads);
        bytes.extend_from_slice(chunk);
        seal_at(encoding.level(), bytes)
    }

    /// It as a later frame of its batch would have it, with no manifest.
    pub(crate) fn without_beginning(&self) -> Bytes {
        let rows = (self.chunk, self.encoding);
        Self::encode(None, &self.live_sets, self.reach, &self.heads, rows)
    }

    pub(crate) fn visit_items(&self, visit: impl FnMut(Item) -> Result<()>) -> Result<()> {
        self.encoding.decode(self.chunk, visit)
    }

    pub(crate) fn heading(round: u64, manifest: &Manifest) -> Bytes {
        let start = Some(Cursor::default());
        Self::encode(Some((round, manifest)), &[], start, &[], NO_ROWS)
    }

    /// Whether the frame that starts with `prefix` belongs to the batch of the frame before it.
    pub(crate) fn follows(prefix: &[u8]) -> bool {
        let flags = prefix.first();
        flags.is_some_and(|flags| flags & !(ENDS | HAS_LIVE_SETS | HAS_COMPRESSED_HEADS) == 0)
    }

    pub(crate) fn offer(round: u64, manifest: &Manifest) -> Bytes {
        let mut bytes = vec![OFFERS];
        bytes.put_varint(round);
        manifest.encode(&mut bytes, true);
        seal(bytes)
    }

    pub(crate) fn decode(frame: &'a [u8]) -> Result<Self> {
        let (theirs, body) = unseal_any(frame)?;
        let level = level_of(frame)?;
        let encoding = Encoding::best_for(level);
        if encoding.level() != level {
            let ours = PROTOCOL_VERSION;
            return Err(Error::Version { ours, theirs });
        }
        let mut reader = ByteReader::new(body);
        let flags = reader.byte()?;
        if flags == OFFERS {
            return Self::decode_offer(reader);
        }
        if flags & !(BEGINS | ENDS | HAS_LIVE_SETS | HAS_COMPRESSED_HEADS) != 0 {
            return Err(Error::Malformed("it has unknown flags"));
        }
        let beginning = if flags & BEGINS == 0 {
            None
        } else {
            Some((reader.varint()?, Manifest::decode(&mut reader)?))
        };
        let live_set = |reader: &mut ByteReader<'a>| {
            let has_more = reader.byte()? != 0;
            let bytes = reader.bytes()?;
            Ok(LiveSetPiece { bytes, has_more })
        };
        let live_sets = if flags & HAS_LIVE_SETS == 0 {
            Vec::new()
        } else {
            reader.list(live_set)?
        };
        let reach = if flags & ENDS == 0 {
            Some(Cursor::decode(&mut reader)?)
        } else {
            None
        };
        Ok(Self {
            beginning,
            is_offer: false,
            live_sets,
            reach,
            heads: read_heads(&mut reader, flags)?,
            chunk: reader.rest(),
            encoding,
        })
    }

    /// Whether it has nothing but the manifest.
    pub(crate) fn is_heading(&self) -> bool {
        self.reach == Some(Cursor::default())
            && self.live_sets.is_empty()
            && self.heads.is_empty()
            && self.chunk.is_empty()
    }

    fn decode_offer(mut reader: ByteReader<'a>) -> Result<Self> {
        let (round, manifest) = (reader.varint()?, Manifest::decode(&mut reader)?);
        if manifest.spans.is_empty() || !reader.rest().is_empty() {
            return Err(Error::Malformed("its offer makes no sense"));
        }
        let (beginning, reach) = (Some((round, manifest)), Some(Cursor::default()));
        Ok(Self {
            beginning,
            is_offer: true,
            live_sets: Vec::new(),
            reach,
            heads: Vec::new(),
            chunk: &[],
            encoding: Encoding::First,
        })
    }
}

/// The rest of a frame, of which the receiver has kept the first `offset` bytes from an earlier
/// round. The frames that follow it belong to the same batch.
///
/// ```text
/// | flags | round | token: 8 | offset | the frame's whole length | its bytes from the offset on |
/// ```
pub(crate) struct Continuation<'a> {
    pub round: u64,
    pub token: Token,
    pub offset: usize,
    pub frame_length: usize,
    pub bytes: &'a [u8],
}

impl<'a> Continuation<'a> {
    pub(crate) fn encode(&self) -> Bytes {
        let mut bytes = vec![CONTINUES];
        bytes.put_varint(self.round);
        bytes.extend_from_slice(&self.token);
        bytes.put_varint(self.offset as u64);
        bytes.put_varint(self.frame_length as u64);
        bytes.extend_from_slice(self.bytes);
        seal(bytes)
    }

    /// `None` if `frame` is of another kind.
    pub(crate) fn decode(frame: &'a [u8]) -> Result<Option<Self>> {
        if frame.first() != Some(&CONTINUES) {
            return Ok(None);
        }
        match Self::decode_prefix(unseal(frame)?) {
            Some(whole) if whole.offset + whole.bytes.len() == whole.frame_length => {
                Ok(Some(whole))
            }
            _ => Err(Error::Malformed("it continues no frame")),
        }
    }

    /// As much of one as has arrived. `None` if that is too little, or of another kind.
    pub(crate) fn decode_prefix(prefix: &'a [u8]) -> Option<Self> {
        let mut reader = ByteReader::new(prefix.strip_prefix(&[CONTINUES])?);
        let round = reader.varint().ok()?;
        let token = reader.array().ok()?;
        let offset: usize = reader.narrow().ok()?;
        let frame_length: usize = reader.narrow().ok().filter(|it| *it <= MAX_FRAME_BYTES)?;
        let rest = reader.rest();
        let length = frame_length.checked_sub(offset)?.min(rest.len());
        Some(Self {
            round,
            token,
            offset,
            frame_length,
            bytes: &rest[..length],
        })
    }
}

/// Adds them to a frame, whose first byte is its flags.
fn put_heads(frame: &mut Vec<u8>, heads: &[Head]) {
    let start = frame.len();
    frame.put_varint(heads.len() as u64);
    for head in heads {
        put_head(frame, head);
    }
    if heads.iter().map(Head::condition_bytes).sum::<usize>() >= COMPRESSED_CONDITIONS_MIN
        && let Ok(compressed) = zstd::bulk::compress(&frame[start..], 1)
    {
        let least = (frame.len() - start).div_ceil(COMPRESSION_RATIO_MAX);
        frame.truncate(start);
        frame[0] |= HAS_COMPRESSED_HEADS;
        frame.put_bytes(&compressed);
        frame.put_bytes(&vec![0; least.saturating_sub(compressed.len())]);
    }
}

fn read_heads(reader: &mut ByteReader, flags: u8) -> Result<Vec<Head>> {
    if flags & HAS_COMPRESSED_HEADS == 0 {
        return reader.list(read_head);
    }
    let (compressed, padding) = (reader.bytes()?, reader.bytes()?);
    let most = (compressed.len() + padding.len()) * COMPRESSION_RATIO_MAX;
    let plain = zstd::bulk::decompress(compressed, most.min(MAX_FRAME_BYTES));
    let plain = plain.or(Err(Error::Malformed("its heads are badly compressed")))?;
    ByteReader::new(&plain).list(read_head)
}

fn put_head(bytes: &mut Vec<u8>, head: &Head) {
    bytes.extend_from_slice(&head.origin.node.0);
    bytes.put_u64(head.origin.nonce);
    bytes.extend_from_slice(
        head.signature
            .as_ref()
            .map_or(&[0; 64], Signature::as_bytes),
    );
    put_dependencies(bytes, &head.needs, head.origin);
    put_dependencies(bytes, &head.redoable, head.origin);
    let moves = head.moves.encode();
    let flags = u64::from(head.traceable_from.is_some()) << 1 | u64::from(!moves.is_empty());
    bytes.put_varint(head.tail << 2 | flags);
    if !moves.is_empty() {
        bytes.put_bytes(&moves);
    }
    if let Some(from) = head.traceable_from {
        bytes.put_varint(from);
    }
    bytes.put_varint(head.latest);
    bytes.put_varint(head.undecided.len() as u64);
    for micros in &head.undecided {
        bytes.put_varint(*micros);
    }
}

fn put_dependencies(bytes: &mut Vec<u8>, needs: &[Dependency], origin: Origin) {
    bytes.put_varint(needs.len() as u64);
    for dependency in needs {
        let is_another = dependency.writer != origin.writer();
        bytes.put_varint(dependency.position << 1 | u64::from(is_another));
        bytes.put_u64(dependency.scope.0);
        if is_another {
            bytes.put_u64(dependency.writer.0);
        }
    }
}

fn read_head(reader: &mut ByteReader) -> Result<Head> {
    let origin = Origin {
        node: NodeId(reader.array()?),
        nonce: reader.u64()?,
    };
    let signature = Some(Signature::from_bytes(reader.array()?));
    let read_dependency = |reader: &mut ByteReader| {
        let (position, scope) = (reader.varint()?, ScopeId(reader.u64()?));
        let writer = if position & 1 == 1 {
            WriterId(reader.u64()?)
        } else {
            origin.writer()
        };
        Ok(Dependency {
            scope,
            writer,
            position: position >> 1,
        })
    };
    let needs = reader.list(read_dependency)?;
    let (redoable, tail) = (reader.list(read_dependency)?, reader.varint()?);
    let moves = if tail & 1 == 1 { reader.bytes()? } else { &[] };
    Ok(Head {
        position: 0,
        needs,
        redoable,
        tail: tail >> 2,
        moves: Moves::decode(moves).ok_or(Error::Malformed("a head's moves are unreadable"))?,
        traceable_from: (tail & 2 != 0).then(|| reader.varint()).transpose()?,
        latest: reader.varint()?,
        undecided: reader.list(|reader| reader.varint())?,
        horizon: Default::default(),
        origin,
        signature,
    })
}
