//! Keeping [held work](Transfer::is_held_work), whose sender may be lost before it is applied.
//!
//! It gets a file, that file is flushed, and it makes way only for a batch that has all of it.

use std::path::Path;

use siding_store::{NodeId, Store};

use crate::error::Result;
use crate::staging::files::{Finding, StagingFile, UnflushedFile};
use crate::staging::inbox::{Inbox, SharedInbox};
use crate::staging::transfer::{Transfer, TransferId, TransferState, reach};

/// Well above a sender's window, so only batches that are held back for long come to this.
const MAX_IN_MEMORY_PER_PEER: usize = 192;
/// How many of them then stay. The oldest do, since their conditions will be met first.
const KEPT_IN_MEMORY_PER_PEER: usize = 32;

impl SharedInbox {
    /// Makes all held work safe from a restart and from a power cut.
    pub(crate) fn save_held_batches(&self, store: &Store, directory: &Path) -> Result<()> {
        self.write_held_batches(store, directory)?;
        let inbox = self.lock();
        let transfers = &inbox.transfers;
        let has_file = |id| inbox.payloads.get(&id).is_some_and(|it| it.has_file());
        let unflushed = transfers.iter().filter(|it| {
            it.flushed_bytes != it.bytes && has_file(it.id) && transfers.has_held_work_in(it)
        });
        let unflushed = Vec::from_iter(unflushed.map(|it| (it.id, it.bytes)));
        drop(inbox);
        for (id, bytes) in unflushed {
            UnflushedFile::of(directory, id).try_flush()?;
            if let Some(transfer) = self.lock().transfers.get_mut(id) {
                transfer.flushed_bytes = bytes;
            }
        }
        Ok(())
    }

    /// Gives a file to each held batch that came in one small frame, so that the next run finds it.
    fn write_held_batches(&self, store: &Store, directory: &Path) -> Result<()> {
        loop {
            let mut inbox = self.lock();
            let lacks_file = |id| inbox.payloads.get(&id).is_some_and(|it| !it.has_file());
            let unsaved = inbox.transfers.iter().find_map(|transfer| {
                let frame = transfer.only_frame.as_ref()?;
                (transfer.is_held_work() && lacks_file(transfer.id)).then_some((transfer, frame))
            });
            let Some((transfer, frame)) = unsaved else {
                return Ok(());
            };
            let (handle, frame) = (transfer.handle(), frame.clone());
            let conditions = inbox.transfers.heads_before(transfer);
            let mut loan = self.take_payload(&mut inbox, handle.id, None);
            drop(inbox);

            let replacement = store.snapshot().replacement()?;
            let mut file = StagingFile::create(directory, &handle, &conditions, replacement)?;
            file.append(&frame)
                .and_then(|()| file.approve(&frame, Finding::HasRequirements))
                .inspect_err(|_| file.remove())?;
            loan.payload().set_file(file);
        }
    }
}

impl Inbox {
    /// Whether so many batches wait in a row, up to `last`, that a new round should bring them as one.
    pub(crate) fn has_too_many_before(&self, last: TransferId) -> bool {
        let earlier = |it: &&Transfer| self.transfers.get(it.after?);
        let chain = std::iter::successors(self.transfers.get(last), earlier);
        chain.count() >= MAX_IN_MEMORY_PER_PEER
    }

    /// Thins out the small transfers of `peer`, if it has many.
    pub(crate) fn limit_count(&mut self, peer: NodeId) {
        let is_small = |it: &Transfer| it.peer == peer && !it.is_applying() && !it.is_on_disk;
        let small = self.transfers.select(is_small);
        if small.len() < MAX_IN_MEMORY_PER_PEER {
            return;
        }
        let (transfers, excess) = (self.transfers.clone(), &small[KEPT_IN_MEMORY_PER_PEER..]);
        let (excess, mut kept): (Vec<&Transfer>, Vec<&Transfer>) = transfers
            .iter()
            .filter(|it| it.peer == peer || it.is_on_disk)
            .partition(|it| excess.binary_search(&it.id).is_ok());
        for transfer in excess.into_iter().rev() {
            // Its followers would go with it.
            let is_followed = kept.iter().any(|it| it.after == Some(transfer.id));
            let mut spans = transfer.manifest.spans.iter();
            let is_only_copy = transfer.has_last_frame
                && spans.any(|span| reach(span.lane, span.from, &kept) < span.to);
            if is_followed || is_only_copy {
                kept.push(transfer);
            } else {
                self.finish(transfer.id, TransferState::Discarded);
            }
        }
    }
}
