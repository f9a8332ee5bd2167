//! Telling the objects that a release before 0.4.0 has created. Since then, each writer of definitions leaves a link.

use std::collections::BTreeSet;

use siding_members::SCHEMA_LINKS;
use siding_store::{Result, Snapshot, WriterId};

use crate::schema::catalog::{Oid, stored};

pub(crate) fn writers_with_links(now: &Snapshot) -> Result<BTreeSet<WriterId>> {
    let mut writers = BTreeSet::new();
    for row in now.rows(SCHEMA_LINKS).documents() {
        writers.extend(row?.1.cells().iter().map(|it| it.version.author));
    }
    Ok(writers)
}

/// Those of `objects` that are so early.
pub(crate) fn among(now: &Snapshot, objects: impl IntoIterator<Item = Oid>) -> Result<Vec<Oid>> {
    let linked = writers_with_links(now)?;
    let mut early = Vec::new();
    for oid in objects {
        let definition = now.document(stored::key(oid))?;
        let creation = definition.cell(stored::KIND);
        if creation.is_some_and(|it| !linked.contains(&it.version.author)) {
            early.push(oid);
        }
    }
    Ok(early)
}
