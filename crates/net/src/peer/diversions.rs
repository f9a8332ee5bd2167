//! Decodes side by side the batches that a depot passes on to this one (`sync/src/session/diversion.rs`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_platform::machine::LongSlices;
use siding_sync::Diversion;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::node::Node;
use crate::peer::connection::Connection;

/// The connection reads no further while this much waits. It is about eight tablets' weeks, and so keeps as many cores busy.
const WAITING_BYTES_MAX: u32 = 32 << 20;
/// What a frame counts as however small it is, since each has a task.
const LEAST_BYTES: u32 = 32 << 10;
/// These rows are needed only if the other depot dies, so they yield for this long to those that tablets are waiting for.
const COURTESY: Duration = Duration::from_secs(10);

/// One connection's diverted frames. They are staged even if it ends meanwhile.
pub(crate) struct Diversions {
    room: Arc<Semaphore>,
    /// The task of the latest frame, unless that has ended its batch.
    latest: Option<JoinHandle<()>>,
}

impl Diversions {
    pub fn new() -> Self {
        Self {
            room: Arc::new(Semaphore::new(WAITING_BYTES_MAX as usize)),
            latest: None,
        }
    }

    /// Returns once `frame` has its place in the queue.
    pub async fn add(
        &mut self,
        (node, connection): (&Arc<Node>, &Arc<Connection>),
        diversion: Diversion,
        frame: Bytes,
    ) {
        let bytes = u32::try_from(frame.len()).unwrap_or(u32::MAX);
        let room =
            (self.room.clone()).acquire_many_owned(bytes.clamp(LEAST_BYTES, WAITING_BYTES_MAX));
        let room = room.await.expect("it is never closed");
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
