//! The banks that this depot has inherited from depots that are gone.

use std::sync::Arc;

use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::{ScopeSet, Store};
use siding_values::Result;

use crate::errors::from_members;

/// Keeps [`Roster::inherited_slots`], which reads every node's row, until the membership changes.
#[derive(Default)]
pub(super) struct Inheritance(Mutex<Option<Known>>);

struct Known {
    /// The sequence of the snapshot that was read.
    read_at: u64,
    slots: Arc<[u16]>,
}

impl Inheritance {
    /// The slots whose banks this node lends from, besides its own.
    pub fn slots(&self, store: &Store) -> Result<Arc<[u16]>> {
        let mut known = self.0.lock();
        let snapshot = store.snapshot();
        if *snapshot.holdings() != ScopeSet::Everything {
            return Ok(Arc::default());
        }
        let roster = Roster::new(&snapshot);
        if let Some(known) = &*known
            && !roster.has_changed_since(known.read_at)
        {
            return Ok(known.slots.clone());
        }
        let slots = Arc::<[u16]>::from(roster.inherited_slots(store.node()).map_err(from_members)?);
        *known = Some(Known {
            read_at: snapshot.sequence(),
            slots: slots.clone(),
        });
        Ok(slots)
    }
}
