//! Sending a live commit to many tablets for the price of one.
//!
//! Tablets that are up to date lack the same few rows. So a small batch is read, encoded and signed by the first session that needs it,
//! and the others take that. They would seldom need the very same one if each went by the newest snapshot at its own moment. So a busy
//! node *gathers* its commits: for a while all its tablets are sent one snapshot, and nothing later.
//!
//! A batch of an older snapshot stands in for a newer one's, as in `fanout/cache.rs`.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{Head, Snapshot};

use crate::error::Result;
use crate::fanout::cache::Encoded;
use crate::proto::manifest::Span;

/// Enough for each region of a depot to have a few.
const BATCHES_MAX: usize = 64;
const BATCH_BYTES_MAX: usize = 64 << 10;

/// The rows of a batch, and its signed heads.
pub(crate) type Content = (Encoded, Vec<Head>);

/// The sequence of a snapshot, and its batch. Locked while that is made, so that others wait rather than make it too.
type Slot = Arc<Mutex<Option<(u64, Content)>>>;

#[derive(Default)]
pub(crate) struct LiveBatches {
    recent: Mutex<Recent>,
    /// The latest snapshot that tablets may be sent, while commits are gathered.
    pub gathered: Mutex<Option<Snapshot>>,
}

#[derive(Default)]
struct Recent {
    /// The oldest first.
    slots: VecDeque<(Vec<Span>, Slot)>,
    /// Batches of earlier snapshots, which jobs may still be making, stand in for none.
    oldest_sequence: u64,
}

impl LiveBatches {
    /// The batch of `spans` for the snapshot numbered `sequence`.
    pub(crate) fn get(
        &self,
        spans: &[Span],
        sequence: u64,
        make: impl FnOnce() -> Result<Content>,
    ) -> Result<Content> {
        let (slot, oldest) = self.slot(spans);
        let mut slot = slot.lock();
        if let Some((made_at, content)) = &*slot
            && (oldest..=sequence).contains(made_at)
        {
            return Ok(content.clone());
        }
        let content = make()?;
        if content.0.may_stand_in() && content.0.chunk.len() <= BATCH_BYTES_MAX {
            *slot = Some((sequence, content.clone()));
        }
        Ok(content)
    }

    fn slot(&self, spans: &[Span]) -> (Slot, u64) {
        let mut recent = self.recent.lock();
        let known = recent.slots.iter().rfind(|(it, _)| it == spans);
        let slot = known.map(|(_, slot)| slot.clone()).unwrap_or_else(|| {
            if recent.slots.len() == BATCHES_MAX {
                recent.slots.pop_front();
            }
            let slot = Slot::default();
            recent.slots.push_back((spans.to_vec(), slot.clone()));
            slot
        });
        (slot, recent.oldest_sequence)
    }

    /// For when the snapshot numbered `sequence` does not follow from earlier ones.
    pub(crate) fn clear(&self, sequence: u64) {
        *self.recent.lock() = Recent {
            oldest_sequence: sequence,
            ..Recent::default()
        };
        *self.gathered.lock() = None;
    }
}
