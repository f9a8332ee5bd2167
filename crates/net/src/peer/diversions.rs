//! Decodes side by side the batches that a depot passes on to this one (`sync/src/session/diversion.rs`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_platform::machine::LongSlices;
use siding_sync::Diversion;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

use crate::node::Node;
use crate::peer::connection::Connection;

/// The frames that wait may take this share of the node's cache, and so many bytes at most. That is about 130 tablets' weeks.
const CACHE_FOR_EACH_BYTE: usize = 16;
const WAITING_BYTES_MAX: u32 = 512 << 20;
/// What a frame counts as however small it is, since its batch has an open file.
const LEAST_BYTES: u32 = 256 << 10;
/// These rows are safe from the other depot's death already, so they yield to tablets' own frames for as long as a rush puts those off.
const COURTESY: Duration = Duration::from_secs(20);

/// The memory for all of a node's diverted frames. A connection reads no further while it is full.
pub(crate) struct WaitingRoom {
    bytes: u32,
    free: Arc<Semaphore>,
}

impl WaitingRoom {
    pub fn new(cache_bytes: usize) -> Self {
        let bytes = u32::try_from(cache_bytes / CACHE_FOR_EACH_BYTE).unwrap_or(u32::MAX);
        let bytes = bytes.clamp(LEAST_BYTES, WAITING_BYTES_MAX);
        Self {
            bytes,
            free: Arc::new(Semaphore::new(bytes as usize)),
        }
    }

    async fn admit(&self, frame: &[u8]) -> OwnedSemaphorePermit {
        let bytes = u32::try_from(frame.len()).unwrap_or(u32::MAX);
        let room = (self.free.clone()).acquire_many_owned(bytes.clamp(LEAST_BYTES, self.bytes));
        room.await.expect("it is never closed")
    }
}

/// One connection's diverted frames. They are staged even if it ends meanwhile.
#[derive(Default)]
pub(crate) struct Diversions {
    /// The task of the latest frame, unless that has ended its batch.
    latest: Option<JoinHandle<()>>,
}

impl Diversions {
    /// Returns once `frame` has its place in the queue.
    pub async fn add(
        &mut self,
        (node, connection): (&Arc<Node>, &Arc<Connection>),
        diversion: Diversion,
        frame: Bytes,
    ) {
        let room = node.waiting_room.admit(&frame).await;
        let (node, connection) = (node.clone(), connection.clone());
        let (earlier, is_last) = (self.latest.take(), diversion.is_last());
        let due = Instant::now() + COURTESY;
        let task = tokio::spawn(async move {
            if let Some(earlier) = earlier
                && earlier.await.is_err()
            {
                return;
            }
            let turn = node.decoders.turn(due).await;
            let receiver = connection.clone();
            let decode = move |_: &_| {
                let _held = (room, turn, LongSlices::begin());
                (receiver.session).receive_diverted(diversion, &frame, Instant::now())
            };
            if let Err(trouble) = node.blocking(decode).await {
                connection.end(trouble);
            }
            connection.wake();
            node.wakers.publications.notify_one();
        });
        self.latest = (!is_last).then_some(task);
    }
}
