//! Telling one peer who this node's [`Neighbours`] are.
//!
//! A depot that falls silent for a moment changes the neighbours of every other, and each tells all the rest. Whole lists,
//! sent at once, can fill a thin link and so silence more depots. So only changes are sent, and those of the contacts are gathered.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::error::Trouble;
use crate::greeting::Neighbours;

/// Bounds what one peer can make this node hold.
const MOST_NAMED: usize = 1 << 15;
/// The pause between two notices that only change the contacts, for each contact. A depot so sends 20 a second at most.
const PAUSE_PER_CONTACT: Duration = Duration::from_millis(50);

pub(crate) struct Herald {
    neighbours: watch::Receiver<Neighbours>,
    told: Neighbours,
    next_at: Instant,
}

impl Herald {
    pub fn new(neighbours: watch::Receiver<Neighbours>) -> Self {
        Self {
            neighbours,
            told: Neighbours::default(),
            next_at: Instant::now(),
        }
    }

    /// Waits until there is a change to send, and takes it as sent.
    pub async fn next(&mut self) -> Neighbours {
        let told = &self.told;
        _ = self.neighbours.wait_for(|now| now != told).await;
        let is_pressing = |now: &Neighbours| {
            (&now.hubs, &now.holding_back, &now.holders)
                != (&told.hubs, &told.holding_back, &told.holders)
        };
        _ = timeout_at(self.next_at, self.neighbours.wait_for(is_pressing)).await;
        let now = self.neighbours.borrow().clone();
        self.next_at = Instant::now() + PAUSE_PER_CONTACT * now.contacts.len() as u32;
        std::mem::replace(&mut self.told, now.clone()).toggled(now)
    }
}

impl Neighbours {
    /// The hearer's part.
    pub(crate) fn after(&self, change: Self) -> Result<Self, Trouble> {
        let next = self.toggled(change);
        if next.hubs.len() + next.contacts.len() > MOST_NAMED {
            return Err(Trouble::Failed(
                "the peer names more depots than a fleet has".to_owned(),
            ));
        }
        Ok(next)
    }

    /// `other`, with the hubs and contacts that only one of the two has. That makes a change of a state, and a state of a change.
    fn toggled(&self, other: Self) -> Self {
        Self {
            hubs: &self.hubs ^ &other.hubs,
            contacts: &self.contacts ^ &other.contacts,
            ..other
        }
    }
}
