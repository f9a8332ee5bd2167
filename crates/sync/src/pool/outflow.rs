//! The pieces that one peer is owed, and the carriers that have let it down.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::error::{Error, Result};
use crate::pool::inflow::UNREAD_BYTES_MAX;
use crate::pool::recipe::{Piece, Recipe};
use crate::proto::message::Initials;

/// A carrier whose piece is late is not used for this long, which doubles each time so many times over.
const SHUNNING: Duration = Duration::from_secs(10);
const SHUNNING_DOUBLINGS_MAX: u32 = 8;
/// After so many carriers a piece goes directly.
const CARRIERS_MAX: u8 = 2;

#[derive(Default)]
pub(super) struct Outflow {
    /// By their numbers. One that has gone directly is in neither, since it is lost only with the connection.
    waiting: BTreeMap<u64, Owed>,
    carried: BTreeMap<u64, Carried>,
    pieces_announced: u64,
    /// The weights of the frames that the peer has not read.
    unread: VecDeque<usize>,
    /// Until when, and how often before.
    shunned: BTreeMap<Initials, (Instant, u32)>,
}

struct Owed {
    piece: Piece,
    carriers_tried: u8,
}

struct Carried {
    owed: Owed,
    carrier: Initials,
    due: Instant,
}

impl Outflow {
    /// What has been handed over cannot be taken back, so a frame waits until the last one is on its way.
    pub(super) fn has_room(&self) -> bool {
        self.waiting.is_empty() && self.unread.iter().sum::<usize>() < UNREAD_BYTES_MAX
    }

    pub(super) fn begin(&mut self, recipe: &Recipe, pieces: Vec<Piece>) {
        self.unread.push_back(recipe.weight());
        for piece in pieces {
            let owed = Owed {
                piece,
                carriers_tried: 0,
            };
            self.waiting.insert(self.pieces_announced, owed);
            self.pieces_announced += 1;
        }
    }

    /// The first piece that is not on its way, and whether a carrier may take it.
    pub(super) fn next(&self) -> Option<(&Piece, bool)> {
        let (_, owed) = self.waiting.first_key_value()?;
        Some((&owed.piece, owed.carriers_tried < CARRIERS_MAX))
    }

    /// Takes that piece, to send it directly.
    pub(super) fn take(&mut self) -> Piece {
        self.waiting.pop_first().expect("one is next").1.piece
    }

    /// Takes it for a `carrier`, by which it should have arrived when it is `due`.
    pub(super) fn entrust(&mut self, carrier: Initials, due: Instant) -> Piece {
        let (number, mut owed) = self.waiting.pop_first().expect("one is next");
        let piece = owed.piece.clone();
        owed.carriers_tried += 1;
        self.carried.insert(number, Carried { owed, carrier, due });
        piece
    }

    pub(super) fn note_got(&mut self, number: u64) {
        self.waiting.remove(&number);
        self.carried.remove(&number);
    }

    /// Takes in a `piece` that has come from a mate. If that was to carry it, it cannot, and the piece is late from `now`.
    pub(super) fn take_back(&mut self, piece: &Piece, mate: Initials, now: Instant) {
        for carried in self.carried.values_mut() {
            if carried.carrier == mate && carried.owed.piece.name == piece.name {
                carried.due = now;
            }
        }
    }

    pub(super) fn note_read(&mut self) -> Result<()> {
        let read = self.unread.pop_front().map(drop);
        read.ok_or(Error::Malformed("it answers nothing that was sent"))
    }

    /// Has the pieces that are late wait for another way.
    pub(super) fn recall_late(&mut self, now: Instant) {
        for (number, late) in self.carried.extract_if(.., |_, it| it.due <= now) {
            self.waiting.insert(number, late.owed);
            let (until, times) = self.shunned.entry(late.carrier).or_insert((now, 0));
            if *until <= now {
                tracing::debug!(carrier = ?late.carrier, times, "a carried piece is late");
                *until = now + SHUNNING * (1 << *times);
                *times = SHUNNING_DOUBLINGS_MAX.min(*times + 1);
            }
        }
    }

    pub(super) fn shuns(&self, carrier: &Initials, now: Instant) -> bool {
        let shunning = self.shunned.get(carrier);
        shunning.is_some_and(|(until, _)| now < *until)
    }

    /// After an outage of the peer's own link, which the carriers are not to blame for.
    pub(super) fn forgive(&mut self, due: Instant) {
        self.shunned.clear();
        for carried in self.carried.values_mut() {
            carried.due = due;
        }
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.carried.values().map(|carried| carried.due).min()
    }
}
