//! How long a keeper has the [rowless](super::rowless) files: for its own history, and for that of every full depot.
//!
//! Any full depot can undo a delete, and then asks the others for the file. So each states how long its history lasts. One that
//! has said nothing counts as having the default, and so a fleet with no other setting has no such row.
//!
//! ```text
//! row: named after the depot, in the global scope      its days
//! ```
//!
//! Any node can write that row. It can have files kept longer, or for only as long as their keepers' own histories.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Location, NodeId, Options, RowId, RowKey, Snapshot, Store, TableId};

use super::Exchange;
use super::message::encode;
use super::records::{self, OTHERS_HISTORY, Writes};
use super::rowless::Rowless;
use crate::error::Result;

pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);
const HISTORIES: TableId = TableId(34);
const DAYS: ColumnId = ColumnId(ColumnId::FIRST_USER.0 + 1);

/// The longest history of another full depot, if one keeps any. This node's own may end sooner, for want of room.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct OthersHistory {
    days: u32,
    /// Whether this node keeps no history. That is how deleted values are erased, so the files that had no row when it began to
    /// keep none are not kept for others either.
    has_erased: bool,
}

impl OthersHistory {
    pub(super) fn read(store: &Store, snapshot: &Snapshot) -> Result<Option<Self>> {
        let stored = records::read::<Self>(snapshot, OTHERS_HISTORY)?;
        Ok(stored.filter(|it| it.has_erased || store.options().history_days > 0))
    }

    /// How long a file is kept.
    pub(super) fn life(self) -> Duration {
        DAY * self.days
    }
}

fn row_of(depot: NodeId) -> RowKey {
    RowKey::new(HISTORIES, RowId::named(&[&depot.0]))
}

fn stated_days(snapshot: &Snapshot, depot: NodeId) -> Result<u32> {
    let row = snapshot.document(row_of(depot))?;
    let stated = row.value(DAYS).and_then(|it| postcard::from_bytes(it).ok());
    Ok(stated.unwrap_or(Options::DEFAULT_HISTORY_DAYS))
}

impl Exchange {
    /// A full depot's part. It writes nothing if the fleet knows already.
    pub fn state_history(&self) -> Result<()> {
        let (store, snapshot) = (&self.store, self.store.snapshot());
        let (key, days) = (row_of(store.node()), store.options().history_days);
        if stated_days(&snapshot, store.node())? != days {
            let (seen, mut draft) = (snapshot.document(key)?, store.draft(&snapshot));
            draft.skip_gate();
            draft.update(key, &seen, Location::GLOBAL, [(DAYS, encode(&days))])?;
            store.commit(draft)?;
        }
        Ok(())
    }

    /// Every depot's part. Unless the list of `full_depots` `is_current`, no file goes sooner for it.
    pub fn follow_histories(&self, full_depots: &[NodeId], is_current: bool) -> Result<()> {
        let (store, snapshot) = (&self.store, self.store.snapshot());
        let known = OthersHistory::read(store, &snapshot)?;
        let mut days = known.filter(|_| !is_current).map_or(0, |it| it.days);
        for &depot in full_depots.iter().filter(|it| **it != store.node()) {
            days = days.max(stated_days(&snapshot, depot)?);
        }
        let (own_days, mut writes) = (store.options().history_days, Writes::default());
        let stored = records::read::<OthersHistory>(&snapshot, OTHERS_HISTORY)?;
        if days == 0 {
            if stored.is_some() {
                writes.delete(OTHERS_HISTORY.to_vec());
            }
            return writes.commit(store);
        }
        let has_erased = own_days == 0;
        if has_erased && known.is_none() {
            self.catch_up()?;
            let mut chores = self.chores.lock();
            self.find_rowless(&mut chores)?;
            chores.writes.commit(store)?;
            Rowless::end_all_lives(&store.snapshot(), &mut chores.writes)?;
            chores.writes.commit(store)?;
        }
        let others = OthersHistory { days, has_erased };
        if stored != Some(others) {
            writes.put(OTHERS_HISTORY.to_vec(), &others);
        }
        writes.commit(store)
    }
}
