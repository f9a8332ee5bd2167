//! What one peer has sent: the frames whose pieces are being gathered, and the pieces that may be wanted later.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::error::{Error, Result};
use crate::pool::recipe::{Name, PIECES_MAX, Piece, Recipe};

/// No frame begins while the receiver has this much that it has not read. It is over a second of eight links of 5 Mbit/s.
pub(super) const UNREAD_BYTES_MAX: usize = 8 << 20;

const SHELF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Inflow {
    frames: VecDeque<Gathering>,
    unread_bytes: usize,
    pieces_announced: u64,
}

struct Gathering {
    recipe: Arc<Recipe>,
    first_number: u64,
    pieces: Vec<Option<Bytes>>,
}

impl Inflow {
    pub(super) fn begin(&mut self, recipe: Arc<Recipe>) -> Result<()> {
        if self.unread_bytes >= UNREAD_BYTES_MAX {
            return Err(Error::Malformed(
                "it sends frames that there is no room for",
            ));
        }
        let first_number = self.pieces_announced;
        self.unread_bytes += recipe.weight();
        self.pieces_announced += recipe.names.len() as u64;
        self.frames.push_back(Gathering {
            pieces: vec![None; recipe.names.len()],
            recipe,
            first_number,
        });
        Ok(())
    }

    /// Puts `piece` wherever it is lacking, and gives its numbers.
    pub(super) fn fill(&mut self, piece: &Piece) -> Vec<u64> {
        let mut numbers = Vec::new();
        for frame in &mut self.frames {
            let slots = frame.recipe.names.iter().zip(&mut frame.pieces);
            for (number, (name, slot)) in (frame.first_number..).zip(slots) {
                if *name == piece.name && slot.is_none() {
                    *slot = Some(piece.bytes.clone());
                    numbers.push(number);
                }
            }
        }
        numbers
    }

    /// The recipe of the oldest frame, its pieces after the first so many up to a gap, and whether that ends it.
    pub(super) fn read(&mut self, skipped: usize) -> Option<(Arc<Recipe>, Vec<Bytes>, bool)> {
        let frame = self.frames.front()?;
        let pieces = Vec::from_iter(frame.pieces[skipped..].iter().map_while(Option::clone));
        let recipe = frame.recipe.clone();
        let is_over = skipped + pieces.len() == frame.pieces.len();
        if is_over {
            self.unread_bytes -= recipe.weight();
            self.frames.pop_front();
        }
        Some((recipe, pieces, is_over))
    }
}

/// The last pieces that have gone one way over a link. Their receiver keeps the bytes. Their sender keeps only the names, and so
/// knows what the receiver has.
#[derive(Default)]
pub(super) struct Shelf<T>(VecDeque<(Name, Instant, T)>);

impl<T> Shelf<T> {
    pub(super) fn add(&mut self, name: Name, content: T, now: Instant) {
        if self.0.len() == PIECES_MAX {
            self.0.pop_front();
        }
        self.0.push_back((name, now + SHELF_LIFE, content));
    }

    /// What it has of a piece, if that is to stay until `then`.
    pub(super) fn get(&self, name: &Name, then: Instant) -> Option<&T> {
        let (_, expiry, content) = self.0.iter().rfind(|(it, ..)| it == name)?;
        (then < *expiry).then_some(content)
    }

    /// When all of it will have expired.
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.0.back().map(|(_, expiry, _)| *expiry)
    }

    pub(super) fn tidy(&mut self, now: Instant) {
        if self.deadline().is_some_and(|expiry| expiry <= now) {
            self.0 = VecDeque::new();
        }
    }
}
