//! What a move needs in the scope that its rows leave, so that its *old half* can be lost.
//!
//! All that a move writes in the old scope is that the row has left, and any node with both scopes writes that again from the
//! new half. But the move must also come with all that it could have read there. Its writer's position would stand for that,
//! and would be lost with the writer. So the move's heads spell out what that position stands for:
//!
//! ```text
//! The depot wrote in region 2 at position 7. A tablet's head there has moved to 40 since. The depot moves a row to region 1.
//!
//! its head in region 1 needs   (2, depot, 7), which stands for all that the depot had then, and (2, tablet, 40)
//! and names as redoable        (2, depot, 8), the old half
//! ```

use crate::crdt::version_vector::require;
use crate::read::ranges::{decode_head, head_key};
use crate::rocks::keys;
use crate::{Dependency, Head, Result, ScopeId, Snapshot, WriterId};

/// Heads are sent with every batch of their lanes. A move that would have to name more lanes of a scope than this needs its own
/// position there, which then stands for them in the moves that follow.
const LANES_MAX: usize = 32;
const NEEDS_MAX: usize = 256;

/// Conditions that are met by a node which has all that this one has in one scope.
#[derive(Default)]
pub(crate) struct Conditions {
    pub(crate) needs: Vec<Dependency>,
    /// See [`Head::redoable`].
    pub(crate) redoable: Vec<Dependency>,
}

impl Conditions {
    /// Those of `scope`, in which the moving writer has the head `own`. `None` if they are too many.
    pub(crate) fn of_scope(now: &Snapshot, scope: ScopeId, own: &Head) -> Result<Option<Self>> {
        let mut conditions = Self::default();
        conditions.add(scope, own);
        let has_written = own.position > own.tail;
        let (first, last) = (WriterId::MIN, WriterId::MAX);
        let mut cursor = now.scan_between(&keys::head(scope, first), &keys::head(scope, last));
        let (own_writer, mut lanes) = (own.origin.writer(), 0);
        while let Some((key, value)) = cursor.advance()? {
            let (moved_at, head) = decode_head(value)?;
            let is_implied = has_written && moved_at <= own.written_at;
            if is_implied || head_key(key)?.1 == own_writer {
                continue;
            }
            lanes += 1;
            if lanes > LANES_MAX {
                return Ok(None);
            }
            conditions.add(scope, &head);
        }
        Ok((conditions.needs.len() <= NEEDS_MAX).then_some(conditions))
    }

    /// The tail of any lane may be lost as the old half may. In its place go the needs that it was made from.
    fn add(&mut self, scope: ScopeId, head: &Head) {
        let writer = head.origin.writer();
        let at = |position| Dependency {
            scope,
            writer,
            position,
        };
        let written = head.position.saturating_sub(head.tail);
        if written > 0 {
            require(&mut self.needs, at(written));
        }
        if head.tail == 0 {
            return;
        }
        require(&mut self.redoable, at(head.position));
        for need in &head.needs {
            // The global scope comes with every batch.
            if need.scope != ScopeId::GLOBAL && need.as_fellow_copy_of(writer).is_none() {
                require(&mut self.needs, *need);
            }
        }
    }
}
