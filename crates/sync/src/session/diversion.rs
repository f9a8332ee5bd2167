//! Staging side by side the batches that another depot passes on.
//!
//! A session stages its peer's frames one at a time, which takes one core. But in a rush a depot passes on what dozens of tablets
//! send it at once (`fanout/relay.rs`), and whatever has not crossed when it dies must be uploaded again. Those batches name their
//! own conditions, so their frames can be *diverted* from the order of the stream. Once the last is, the transfer is *queued*:
//! nothing but this node's processor stands in its way, and offers are trimmed by it as if it were whole.

use std::sync::Arc;
use std::time::Instant;

use crate::error::Result;
use crate::proto::frame::Frame;
use crate::replica::Replica;
use crate::session::Session;
use crate::staging::transfer::{TransferHandle, TransferState};

/// Leave to stage one frame out of turn. If it is dropped unused, the frame's batch is given up.
pub struct Diversion {
    replica: Arc<Replica>,
    /// Until it is used.
    transfer: Option<TransferHandle>,
    is_last: bool,
}

impl Diversion {
    /// Whether its frame ends a batch. The next diversion need then not wait for it.
    pub fn is_last(&self) -> bool {
        self.is_last
    }
}

impl Drop for Diversion {
    fn drop(&mut self) {
        if let Some(transfer) = self.transfer.take() {
            let discarded = TransferState::Discarded;
            self.replica.inbox.lock().finish(transfer.id, discarded);
            (self.replica.wake)();
        }
    }
}

impl Session {
    /// If the next bulk frame can be diverted, it then goes to [`Session::receive_diverted`] in place of [`Session::receive_bulk`],
    /// and later frames need not wait for it.
    pub fn divert_bulk(&self, bytes: &[u8]) -> Option<Diversion> {
        let mut state = self.state.lock();
        let level = state.level;
        let receiver = &mut state.round.as_mut()?.receiver;
        let handle = receiver.current.clone()?;
        let passed_on = handle.manifest.passed_on.as_ref()?;
        let is_depot = |node| self.replica.authority.role(&node).is_depot();
        let may_divert = passed_on.reach.is_none()
            && self.replica.config().is_large(&handle.manifest)
            && is_depot(handle.peer)
            && is_depot(self.replica.store.node());
        if !may_divert || !Frame::follows(bytes) {
            return None;
        }
        // Any other way of receiving it reports what is wrong.
        let frame = Frame::decode(bytes).ok();
        let is_last = (frame.filter(|it| it.encoding.level() <= level)?.reach).is_none();
        if is_last {
            receiver.current = None;
            if let Some(transfer) = self.replica.inbox.lock().transfers.get_mut(handle.id) {
                transfer.is_queued = true;
            }
        }
        state.arriving = None;
        Some(Diversion {
            replica: self.replica.clone(),
            transfer: Some(handle),
            is_last,
        })
    }

    /// Decodes and stages a frame that was diverted. Those of one batch must come in their order, and one at a time.
    pub fn receive_diverted(
        &self,
        mut diversion: Diversion,
        bytes: &[u8],
        now: Instant,
    ) -> Result<()> {
        let transfer = diversion.transfer.take().expect("it is used only here");
        Frame::decode(bytes)
            .and_then(|frame| self.stage(&transfer, frame, bytes, now))
            .or_else(|error| self.give_up(Some(transfer), error, bytes.len(), now))
    }
}
