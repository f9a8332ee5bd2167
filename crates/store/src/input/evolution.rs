//! Changes of the schema, and how a local one passes a large merge.
//!
//! A schema commit is of medium size if a merge is under way and it makes none of the merge's tables
//! [stale](crate::Schema::stale_tables). The merge then finds a new schema when it catches up. It applies its own schema
//! changes to that one, and stages anew every row of each table that this makes a difference to.
//!
//! That last step alone keeps indexes right, whatever the merge has written: it may have moved children of any table.
//! Keeping commits off the merge's tables only saves it from doing its work twice.

use std::sync::Arc;

use siding_crdt::TableId;
use siding_disk::Result;

use crate::input::changes::ChangeList;
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;

pub(crate) struct Evolved {
    /// The snapshot's own if nothing has changed.
    pub(crate) schema: Arc<dyn Schema>,
    pub(crate) stale: Vec<TableId>,
}

/// What becomes of the schema of `snapshot` once these `changes` to rows of schema tables are merged.
pub(crate) fn evolve(snapshot: &Snapshot, changes: &ChangeList) -> Result<Evolved> {
    let mut changed = ChangeList::new();
    for (key, change) in changes {
        let mut document = snapshot.document(*key)?;
        if document.join(change.clone()) {
            changed.push((*key, document));
        }
    }
    let earlier = snapshot.schema();
    if !changed.is_empty()
        && let Some(schema) = earlier.evolve(&changed)
    {
        let stale = schema.stale_tables(&**earlier);
        return Ok(Evolved { schema, stale });
    }
    Ok(Evolved {
        schema: earlier.clone(),
        stale: Vec::new(),
    })
}
