//! Keeping closed rows if a depot gets only the half of their move that deletes them.
//!
//! The depot that moved them may be lost when only a tablet has heard. That tablet has the deletes of all rows, and
//! the inserts of its own scopes. Another depot holds its batch back, until an operator releases it. What that depot had
//! is then all that is left of the other scopes' rows, so it inserts their successors itself. If the lost half turns up
//! after all, it has the same ids and versions.
//!
//! The merge that deletes a row leaves its cells in a note, so no crash comes between the two.
//!
//! ```text
//! | 's' | table: 4 | row id: 16 | the document before the merge |
//! ```

use std::sync::atomic::Ordering;

use siding_members::Roster;
use siding_store::{ColumnId, Derived, Document, RowKey, ScopeId, ScopeSet, Snapshot, WriteSet};
use siding_values::Result;

use super::Signs;
use crate::errors::{from_members, from_store};

const TAG: u8 = b's';

impl Signs {
    /// Notes a row that is being replaced by its successor, and tells whether it did. Only a release lets half of a
    /// transaction be merged.
    pub fn note_replaced(
        &self,
        key: RowKey,
        old: &Document,
        new: &Document,
        out: &mut Derived,
    ) -> bool {
        let is_at_risk = self.has_releases.load(Ordering::Relaxed)
            && new.successor(key).is_some()
            && old.is_visible();
        if is_at_risk {
            let mut note = [&[TAG][..], &key.to_bytes()].concat();
            old.encode(&mut note);
            out.note(&note);
        }
        is_at_risk
    }
}

/// For a full depot: inserts the successor of the row in `note`, if that is such a note and the successor has not come.
pub(crate) fn settle(stored: &Snapshot, note: &[u8], draft: &mut WriteSet) -> Result<()> {
    let Some((key, former)) = decode(note) else {
        return Ok(());
    };
    let Some(successor) = stored.missing_successor(key).map_err(from_store)? else {
        return Ok(());
    };
    if !was_deleted_by_depot(stored, key)? {
        return Ok(());
    }
    let former = Document::decode(former).map_err(from_store)?;
    draft
        .insert_successor(key, &former, successor, |_| true)
        .map_err(from_store)
}

fn decode(note: &[u8]) -> Option<(RowKey, &[u8])> {
    let (key, document) = note.strip_prefix(&[TAG])?.split_at_checked(RowKey::LEN)?;
    Some((RowKey::from_bytes(key)?, document))
}

/// A tablet must not be able to have rows inserted in scopes of its choosing.
fn was_deleted_by_depot(stored: &Snapshot, key: RowKey) -> Result<bool> {
    let row = stored.document(key).map_err(from_store)?;
    let Some(sign) = row.cell(ColumnId::SUCCESSOR) else {
        return Ok(false);
    };
    let head = stored.head(ScopeId::GLOBAL, sign.place.writer);
    let Some(head) = head.map_err(from_store)? else {
        return Ok(false);
    };
    let member = Roster::new(stored).member(head.origin.node);
    let member = member.map_err(from_members)?;
    Ok(member.is_some_and(|it| it.ever_held == ScopeSet::Everything))
}
