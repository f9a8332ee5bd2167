//! The transfers and the store as they were at one moment.
//!
//! Whoever compares transfers with the store does so on a view, since reading a head can wait for
//! the disk, and every session needs the inbox's lock.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{BorderView, ScopeId, ScopeSet, Seq, Snapshot, without_hidden};

use crate::error::Result;
use crate::proto::manifest::{Cursor, Lane};
use crate::proto::message::Staged;
use crate::staging::called_off::CalledOff;
use crate::staging::positions::Positions;
use crate::staging::transfer::{Transfer, Transfers};

/// A transfer that was applied before this moment is in `snapshot`. Any other that had begun and
/// was not lost is in `transfers`.
#[derive(Clone)]
pub(crate) struct InboxView {
    pub transfers: Transfers,
    pub called_off: CalledOff,
    pub snapshot: Snapshot,
    pub borders: BorderView,
    /// Those of `snapshot`.
    pub shown_scopes: ScopeSet,
    pub hidden_scopes: BTreeSet<ScopeId>,
    /// See [`Inbox::epoch`](super::inbox::Inbox::epoch).
    pub epoch: u64,
    pub(super) positions: Arc<Positions>,
}

impl InboxView {
    /// The view as it would be with `scopes` hidden.
    pub(crate) fn hiding(&self, scopes: &BTreeSet<ScopeId>) -> Self {
        let mut view = self.clone();
        view.shown_scopes = without_hidden(&self.shown_scopes, scopes).into_owned();
        view.hidden_scopes.extend(scopes);
        view
    }

    /// How far the snapshot covers a lane.
    pub(crate) fn applied(&self, lane: Lane) -> Result<Seq> {
        self.positions.get(&self.snapshot, lane)
    }

    /// Whether `transfer` is interrupted, and has rows, and all of them have been applied.
    pub(crate) fn is_overtaken(&self, transfer: &Transfer) -> Result<bool> {
        if !transfer.is_interrupted() || transfer.positions_done == 0 {
            return Ok(false);
        }
        for (_, part) in transfer
            .manifest
            .between(Cursor::default(), transfer.cursor)
        {
            if self.applied(part.lane)? < part.to {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What to tell a peer that shares `scopes`, so that it need not send again what `transfer`
    /// has. `None` if that peer could not go on from it.
    pub(crate) fn describe(
        &self,
        transfer: &Transfer,
        scopes: &ScopeSet,
    ) -> Result<Option<Staged>> {
        if !transfer.is_on_disk || transfer.positions_done == 0 {
            return Ok(None);
        }
        let mut basis = Vec::new();
        for head in transfer.basis() {
            if self.applied((head.scope, head.writer))? >= head.position {
                continue;
            }
            if !scopes.contains(head.scope) {
                return Ok(None);
            }
            basis.push(head);
        }
        let mut received = Vec::new();
        for (_, part) in transfer
            .manifest
            .between(Cursor::default(), transfer.cursor)
        {
            if scopes.contains(part.lane.0) {
                received.push(part);
            }
        }
        Ok(Some(Staged { basis, received }))
    }
}
