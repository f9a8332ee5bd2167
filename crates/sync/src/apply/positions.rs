//! The published positions of the newest snapshot, remembered.
//!
//! While a partition heals, the inbox has dozens of manifests that name the same few thousand lanes, and it is judged again
//! at every frame. Reading each head every time would keep its lock, and so every session, busy.

use std::collections::HashMap;

use parking_lot::Mutex;
use siding_store::{Seq, Snapshot};

use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::reconcile::sets::position;

/// A first copy can name millions of lanes, which are not worth their memory afterwards.
const MOST_LANES: usize = 1 << 16;

/// The sequence of a snapshot, and the positions that have been read from it.
#[derive(Default)]
pub(crate) struct Positions(Mutex<(u64, HashMap<Lane, Seq>)>);

impl Positions {
    /// How far `snapshot` covers a lane.
    pub fn get(&self, snapshot: &Snapshot, lane: Lane) -> Result<Seq> {
        let (sequence, known) = &mut *self.0.lock();
        if *sequence != snapshot.sequence() || known.len() >= MOST_LANES {
            (*sequence, *known) = (snapshot.sequence(), HashMap::new());
        }
        if let Some(position) = known.get(&lane) {
            return Ok(*position);
        }
        Ok(*known.entry(lane).or_insert(position(snapshot, lane)?))
    }
}
