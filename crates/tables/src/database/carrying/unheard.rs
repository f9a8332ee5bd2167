//! A tablet's part in carrying: the rows that the head office had not [heard](siding_members::Heard) of when it cut their periods off.
//!
//! The head office could not judge those, and may be down. So each tablet that has them does, before it lets the periods go. It judges no
//! other row, since a mate may have closed that in a period which this tablet is no longer sent.

use std::collections::BTreeSet;

use siding_store::{ColumnId, Dot, NodeId, RowKey, ScopeId, Snapshot, Week, WriterId};
use siding_values::Result;

use super::Carrier;
use crate::database::Database;
use crate::errors::from_store;

impl Database {
    /// Carries those rows of the cut-off `periods` that must stay and that a node has inserted after the time which `heard` gives for it there.
    pub fn carry_unheard(
        &self,
        periods: &BTreeSet<ScopeId>,
        heard: &dyn Fn(ScopeId, NodeId) -> u64,
    ) -> Result<()> {
        for &period in periods {
            let snapshot = self.background_snapshot();
            let inserted = unheard_inserts(&snapshot.stored, period, heard).map_err(from_store)?;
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
}

fn unheard_inserts(
    stored: &Snapshot,
    period: ScopeId,
    heard: &dyn Fn(ScopeId, NodeId) -> u64,
) -> siding_store::Result<BTreeSet<RowKey>> {
    let mut inserted = BTreeSet::new();
    for head in stored.heads(period, WriterId::MIN..=WriterId::MAX) {
        let (writer, head) = head?;
        let until = heard(period, head.origin.node);
        if head.latest <= until {
            continue;
        }
        for item in stored.item_keys(
            period,
            Dot::new(writer, 1)..=Dot::new(writer, head.position),
        ) {
            let (place, key) = item?;
            let row = stored.document(key)?;
            let root = row.cell(ColumnId::LOCATION);
            if root.is_some_and(|it| it.place == place && it.version.time.micros > until) {
                inserted.insert(key);
            }
        }
    }
    Ok(inserted)
}
