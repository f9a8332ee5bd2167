//! Finding the [successor](crate::Successor) of a row, and the large values that it took over.

use siding_crdt::successor::STEPS_SEARCHED;
use siding_crdt::{BlobId, ColumnId, Dot, RowKey, ScopeId, Successor};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;

impl Snapshot {
    /// The key for a successor of the row `key` in `scope`. A row that returns to a scope may find its own grave there.
    pub fn successors_key(&self, key: RowKey, scope: ScopeId) -> Result<RowKey> {
        let mut row = key.row;
        loop {
            let candidate = RowKey::new(key.table, row.born_in(scope));
            if self.document(candidate)?.is_empty() && !self.has_death_record(scope, candidate)? {
                return Ok(candidate);
            }
            row = row.after_steps(1);
        }
    }

    /// The successor of the row `key`, if its insert has never come to this node, which holds its scope.
    pub fn missing_successor(&self, key: RowKey) -> Result<Option<Successor>> {
        let row = self.document(key)?;
        let (Some(successor), Some(sign)) = (row.successor(key), row.cell(ColumnId::SUCCESSOR))
        else {
            return Ok(None);
        };
        // It may have come, and have been deleted and collected since.
        let head = self.head(successor.location.scope, sign.version.author)?;
        let has_come = head.is_some_and(|head| head.covers(sign.version))
            || !self.document(successor.key)?.is_empty();
        Ok((!has_come).then_some(successor))
    }

    /// The visible row that has taken the place of the row `key`, which may have been collected.
    pub fn visible_successor(&self, key: RowKey) -> Result<Option<RowKey>> {
        for steps in 0..STEPS_SEARCHED {
            let rows = self.rows_in(key.table, key.row.range_after(steps));
            if let Some((found, _)) = rows.documents().next().transpose()? {
                return Ok((found != key).then_some(found));
            }
        }
        Ok(None)
    }

    /// The deleted rows that are the row `key` under an earlier or a later id.
    pub fn graves_under_other_ids(&self, key: RowKey) -> Result<Vec<(RowKey, crate::Document)>> {
        let mut graves = Vec::new();
        // Each batch of late writes is listed under a further id, so the search goes on for as long as it finds any.
        for direction in [1, u32::MAX] {
            let (mut steps, mut end) = (u32::from(direction != 1), STEPS_SEARCHED);
            while steps < end {
                let ids = key.row.range_after(steps.wrapping_mul(direction));
                for grave in self.graves_in(key.table, ids).documents() {
                    graves.push(grave?);
                    end = steps + STEPS_SEARCHED;
                }
                steps += 1;
            }
        }
        graves.retain(|(found, _)| *found != key);
        Ok(graves)
    }

    /// The places of the deletes of the rows whose successor the row `key` is. One that has been collected is on every node.
    pub(crate) fn deletes_of_predecessors(&self, key: RowKey) -> Result<Vec<(ScopeId, Dot)>> {
        let mut deletes = Vec::new();
        for steps in 0..STEPS_SEARCHED {
            let ids = key.row.range_after(steps.wrapping_neg());
            for grave in self.graves_in(key.table, ids).documents() {
                let (found, row) = grave?;
                let sign = row.cell(ColumnId::SUCCESSOR).filter(|_| found != key);
                deletes.extend(sign.map(|it| (it.scope, it.place)));
            }
        }
        Ok(deletes)
    }

    /// The blob with the same bytes that a successor of its row refers to. The old row may have been collected.
    pub fn successors_blob(&self, id: BlobId) -> Result<Option<BlobId>> {
        for steps in 0..STEPS_SEARCHED {
            let range = id.range_after(steps);
            for found in self.blobs(Some(*range.start())) {
                let (found, _) = found?;
                if !range.contains(&found) {
                    break;
                } else if found.is_copy_of(id) {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }
}
