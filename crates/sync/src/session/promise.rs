//! The receiver's side of a backlog that comes in steps (`session/backlog.rs`).
//!
//! Its promise is a transfer that has the whole manifest, never has a row, and is never merged. It counts as arriving for as long
//! as the steps do. So other peers' offers are trimmed by it, and it is raced and challenged, just as if the backlog were one
//! batch (`fanout/sharing.rs`).

use std::sync::Arc;
use std::time::Instant;

use crate::proto::manifest::{Progress, Span};
use crate::staging::footing::Footing;
use crate::staging::inbox::Inbox;
use crate::staging::transfer::TransferHandle;

/// Each step has a copy of the footing, so one that outgrows this is given up.
const FOOTING_LANES_MAX: usize = 256;

pub(crate) struct Promise {
    pub transfer: TransferHandle,
    pub is_offered: bool,
    /// The positions that have arrived.
    pub progress: Progress,
    /// The batch that follows the steps, once it has begun.
    pub last: Option<TransferHandle>,
    /// Whether all of that has arrived.
    pub is_kept: bool,
    /// That of the next part, if the backlog is a tablet's.
    footing: Option<Footing>,
}

impl Promise {
    pub(crate) fn new(
        transfer: TransferHandle,
        is_offered: bool,
        footing: Option<Footing>,
    ) -> Self {
        Self {
            progress: Progress {
                done: 0,
                total: transfer.manifest.positions(),
            },
            transfer,
            is_offered,
            last: None,
            is_kept: false,
            footing,
        }
    }

    /// Takes in that `part` of the backlog has begun. It rests on what the promise did, and on the earlier parts.
    pub(crate) fn note_part(&mut self, part: &TransferHandle, inbox: &mut Inbox) {
        self.footing
            .take_if(|it| it.heads().len() > FOOTING_LANES_MAX);
        let Some(footing) = &mut self.footing else {
            return;
        };
        if let Some(transfer) = inbox.transfers.get_mut(part.id) {
            transfer.footing = Some(Arc::new(footing.clone()));
        }
        footing.add(part.manifest.spans.iter().map(Span::dependency));
    }

    /// Takes in that more of a step has arrived, with so many `positions` in whole frames.
    pub(crate) fn note_arrival(&mut self, positions: u64, inbox: &mut Inbox, now: Instant) {
        let Progress { done, total } = &mut self.progress;
        *done = done.saturating_add(positions).min(*total);
        if let Some(transfer) = inbox.transfers.get_mut(self.transfer.id) {
            transfer.positions_done = *done;
            transfer.timing.note_arrival(now);
        }
    }

    /// Once all has arrived, has whatever counts on the promise count on the batches that are `unapplied` instead.
    pub(crate) fn review<'a>(
        &mut self,
        unapplied: impl Iterator<Item = &'a TransferHandle>,
        inbox: &mut Inbox,
    ) {
        let has_arrived = |last: &TransferHandle| {
            let transfer = inbox.transfers.get(last.id);
            last.is_applied() || transfer.is_some_and(|it| it.has_last_frame)
        };
        if !self.is_kept && self.last.as_ref().is_some_and(has_arrived) {
            inbox.replace_source(self.transfer.id, &Vec::from_iter(unapplied.cloned()));
            self.progress.done = self.progress.total;
            self.is_kept = true;
        }
    }

    /// Whether the steps that are still to come are of no use: the promise was given up, or its rows have come from elsewhere.
    pub(crate) fn is_void(&self) -> bool {
        let is_needless = self.transfer.is_applied()
            && self.last.is_none()
            && self.progress.done < self.progress.total;
        self.transfer.is_lost() || is_needless
    }
}
