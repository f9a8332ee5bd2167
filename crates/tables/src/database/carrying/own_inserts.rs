//! A tablet's part in carrying: the rows that it inserted while it was away, in periods that were cut off meanwhile.
//!
//! The head office could not judge those, and may be down. So the tablet does, before it lets the periods go. It judges no row that
//! it had before, since a mate may have closed that in a period which this tablet is no longer sent.

use std::collections::BTreeSet;

use siding_store::{ColumnId, Dot, RowKey, ScopeId, Snapshot, Week, WriterId};
use siding_values::Result;

use super::Carrier;
use crate::database::Database;
use crate::errors::from_store;

impl Database {
    /// Carries those rows of the cut-off `periods` that must stay and that this node has inserted `since` a time, in microseconds.
    pub fn carry_own_inserts(&self, periods: &BTreeSet<ScopeId>, since: u64) -> Result<()> {
        for &period in periods {
            let snapshot = self.background_snapshot();
            let inserted = self
                .own_inserts(&snapshot.stored, period, since)
                .map_err(from_store)?;
            if !inserted.is_empty()
                && let Some(mut carrier) = Carrier::on_any_node(self.store(), &snapshot)?
            {
                // The tablet's clock says nothing of what leaves, and the cut-off may be in a batch that is held back.
                let of_region = periods.iter().filter(|it| it.shares_region_with(period));
                carrier.cut_off = of_region.map(|it| it.week()).fold(period.week(), Week::max);
                carrier.last_leaving = carrier.cut_off;
                carrier.judge(inserted)?;
                carrier.commit(self.store())?;
            }
        }
        Ok(())
    }

    fn own_inserts(
        &self,
        stored: &Snapshot,
        period: ScopeId,
        since: u64,
    ) -> siding_store::Result<BTreeSet<RowKey>> {
        let mut inserted = BTreeSet::new();
        for head in stored.heads(period, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = head?;
            if head.origin.node != self.store().node() || head.latest < since {
                continue;
            }
            for item in stored.item_keys(
                period,
                Dot::new(writer, 1)..=Dot::new(writer, head.position),
            ) {
                let (place, key) = item?;
                let row = stored.document(key)?;
                let root = row.cell(ColumnId::LOCATION);
                if root.is_some_and(|it| it.place == place && it.version.time.micros >= since) {
                    inserted.insert(key);
                }
            }
        }
        Ok(inserted)
    }
}
