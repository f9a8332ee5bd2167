//! Earlier snapshots that the node can still send, so that a backlog can become visible in steps.
//!
//! There is no log, and a write destroys the cell that it replaces. So a part of a backlog is no snapshot: later transactions
//! have overwritten some of it. Two things put that right.
//!
//! - A *cut* records the heads of one snapshot, and is named by its sequence. Only the heads that have moved since the cut
//!   before are stored.
//! - A cell that leaves its dot is *kept* there, with the sequence of the last snapshot that had it.
//!
//! ```text
//! one lane    ... 40 | 41 42 43 44 45 | 46 47 48 49 | 50 51
//!                base             cut 7         cut 9    the head
//! ```
//!
//! The items of cut 7 are the live ones up to 45, and the kept cells there that snapshot 7 still had. Nothing is kept
//! up to the *base*, which moves on as cuts expire. A peer that is behind the base in any lane can be sent no cut.
//!
//! ```text
//! key: p | generation | ...              value
//! c | sequence                           cut           what it takes to expire it
//! h | lane | position                    cut's head    the first cut that has the lane there, and the position before
//! o | lane                               opening       where the newest cut has a lane that has moved since
//! k | lane | position | sequence | size  row | cells   kept cells, and the size of the change that replaced them
//! v | lane | position | sequence | size  -             those of them that refer to an ordinary large value
//! ```
//!
//! Some changes make a snapshot that does not follow from the earlier ones, such as a repair or a change of scopes. They begin
//! a new *generation*, which forgets all cuts in one write. So does taking a row that they have out of the global scope.
//! `cuts/cutter.rs` does the writing.

pub(crate) mod cutter;
pub(crate) mod items;
pub(crate) mod keeper;

use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_crdt::bytes::Reader;
use siding_crdt::{Dependency, Head, ScopeId, Seq, WriterId};
use siding_disk::{Error, Result};

use crate::keys::{self, Lane};
use crate::read::snapshot::{Cursor, Snapshot};
use crate::size::Size;

pub(crate) const CUT: u8 = b'c';
pub(crate) const HEAD: u8 = b'h';
pub(crate) const OPENING: u8 = b'o';
pub(crate) const KEPT: u8 = b'k';
pub(crate) const VALUE: u8 = b'v';

const PREFIX_LEN: usize = 6;

/// The cuts that follow from each other. Keys of other generations are garbage.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub(crate) number: u32,
    /// In microseconds since 1970.
    pub(crate) began_at: u64,
}

impl Generation {
    pub(crate) fn prefix(self, kind: u8) -> [u8; PREFIX_LEN] {
        keys::join(keys::CUTS, &[&self.number.to_be_bytes(), &[kind]])
    }

    pub(crate) fn cut_key(self, sequence: u64) -> [u8; PREFIX_LEN + 8] {
        let [space, rest @ ..] = self.prefix(CUT);
        keys::join(space, &[&rest, &sequence.to_be_bytes()])
    }

    pub(crate) fn lane_key(self, kind: u8, (scope, writer): Lane) -> [u8; PREFIX_LEN + 16] {
        let [space, rest @ ..] = self.prefix(kind);
        let (scope, writer) = (scope.0.to_be_bytes(), writer.0.to_be_bytes());
        keys::join(space, &[&rest, &scope, &writer])
    }

    pub(crate) fn dot_key(self, kind: u8, lane: Lane, position: Seq) -> [u8; PREFIX_LEN + 24] {
        let [space, rest @ ..] = self.lane_key(kind, lane);
        keys::join(space, &[&rest, &position.to_be_bytes()])
    }

    /// Changes of different sizes can follow one snapshot, and each take some cells from one dot.
    pub(crate) fn kept_key(
        self,
        kind: u8,
        (lane, position): (Lane, Seq),
        (sequence, size): (u64, Size),
    ) -> [u8; PREFIX_LEN + 33] {
        let [space, rest @ ..] = self.dot_key(kind, lane, position);
        keys::join(space, &[&rest, &sequence.to_be_bytes(), &[size as u8]])
    }

    /// The keys of one kind at the positions `after + 1..=through`.
    pub(crate) fn scan(
        self,
        snapshot: &Snapshot,
        (kind, lane): (u8, Lane),
        (after, through): (Seq, Seq),
    ) -> Cursor {
        let first = self.dot_key(kind, lane, after.saturating_add(1));
        let last = [&self.dot_key(kind, lane, through)[..], &[u8::MAX; 9]].concat();
        snapshot.scan_between(&first, &last)
    }
}

/// The lane of a key that has one, and the rest of the key.
pub(crate) fn split_key(key: &[u8]) -> Result<(Lane, Reader<'_>)> {
    let mut rest = Reader(key.get(PREFIX_LEN..).unwrap_or_default());
    let (scope, writer) = rest.u64().zip(rest.u64()).ok_or_else(damaged)?;
    Ok(((ScopeId(scope), WriterId(writer)), rest))
}

/// The position of a kept cell, and the last snapshot that had it.
fn split_kept_key(key: &[u8]) -> Result<(Seq, u64)> {
    let (_, mut rest) = split_key(key)?;
    rest.u64().zip(rest.u64()).ok_or_else(damaged)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredCut {
    pub(crate) sequence: u64,
    pub(crate) made_at: u64,
    /// All that was stored for cuts since the one before, this one included.
    pub(crate) bytes: u64,
    /// The lanes that have moved since the one before, each with its positions then and now.
    pub(crate) lanes: Vec<(Lane, Seq, Seq)>,
    pub(crate) commits: Commits,
}

/// How far the clients' commits had come at a cut (`delivery/unsynced.rs`).
#[derive(Serialize, Deserialize)]
pub(crate) struct Commits {
    pub(crate) last_number: u64,
    /// For some trails: their scopes, how many commits they had, and the heads that the last of those moved.
    pub(crate) trails: Vec<(Vec<ScopeId>, u64, Vec<Dependency>)>,
}

/// What a lane has gained since the cut before.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub(crate) from: Seq,
    pub(crate) bulk: u64,
}

/// Where a cut has a lane, if the cut before it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutMark {
    /// The cut's sequence.
    pub cut: u64,
    /// Where the cut before it has the lane.
    pub from: Seq,
    pub to: Seq,
    /// How many ordinary rows the long values between the two are worth.
    pub bulk: u64,
}

/// How cuts divide one lane beyond some position.
#[derive(Debug, Default)]
pub struct LaneCuts {
    /// In order.
    pub marks: Vec<CutMark>,
    /// As [`CutMark::bulk`], for what follows the newest cut.
    pub bulk_after: u64,
    /// The cuts that cannot be sent, since they have an ordinary large value that was overwritten, and may have been freed.
    pub voids: Vec<RangeInclusive<u64>>,
}

/// The cuts that one snapshot has.
#[derive(Clone)]
pub struct Cuts {
    snapshot: Snapshot,
    generation: Generation,
}

impl Snapshot {
    /// `None` until the node has begun to [keep](crate::Store::keep_cuts) any.
    pub fn cuts(&self) -> Result<Option<Cuts>> {
        Ok(self.generation()?.map(|generation| Cuts {
            snapshot: self.clone(),
            generation,
        }))
    }

    pub(crate) fn generation(&self) -> Result<Option<Generation>> {
        self.read(keys::GENERATION, decode)?.transpose()
    }

    pub(crate) fn stored_cut(
        &self,
        generation: Generation,
        sequence: u64,
    ) -> Result<Option<StoredCut>> {
        self.read(&generation.cut_key(sequence), decode)?
            .transpose()
    }
}

impl Cuts {
    /// For a lane in which the snapshot is beyond `after`. `None` if that is behind the base.
    pub fn marks(&self, lane: Lane, after: Seq) -> Result<Option<LaneCuts>> {
        let mut found = LaneCuts::default();
        let mut heads = self.scan(HEAD, lane, after, Seq::MAX);
        while let Some((key, value)) = heads.advance()? {
            // The head itself follows, and is not needed here.
            let ((cut, Opening { from, bulk }), _) =
                postcard::take_from_bytes(value).map_err(|_| damaged())?;
            if found.marks.last().map_or(after, |last| last.to) < from {
                return Ok(None);
            }
            let to = split_key(key)?.1.u64().ok_or_else(damaged)?;
            found.marks.push(CutMark {
                cut,
                from,
                to,
                bulk,
            });
        }
        let key = self.generation.lane_key(OPENING, lane);
        let opening: Option<Opening> = self.snapshot.read(&key, decode)?.transpose()?;
        found.bulk_after = opening.map_or(0, |it| it.bulk);
        let Some(last) = found.marks.last() else {
            return Ok(opening.filter(|it| it.from <= after).map(|_| found));
        };

        let mut values = self.scan(VALUE, lane, after, last.to);
        while let Some((key, _)) = values.advance()? {
            let (position, last_had_by) = split_kept_key(key)?;
            let first = found.marks.partition_point(|mark| mark.to < position);
            found.voids.push(found.marks[first].cut..=last_had_by);
        }
        Ok(Some(found))
    }

    /// The head at the end of one of the lane's [marks](Self::marks).
    pub fn head(&self, lane: Lane, position: Seq) -> Result<Option<Head>> {
        let key = self.generation.dot_key(HEAD, lane, position);
        let stored = self.snapshot.read(&key, decode::<(u64, Opening, Head)>)?;
        Ok(stored.transpose()?.map(|(_, _, head)| head))
    }

    fn scan(&self, kind: u8, lane: Lane, after: Seq, through: Seq) -> Cursor {
        let Self {
            snapshot,
            generation,
        } = self;
        generation.scan(snapshot, (kind, lane), (after, through))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers and heads serialise")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged())
}

fn damaged() -> Error {
    Error::damaged("a cut")
}
