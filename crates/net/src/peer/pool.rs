//! Drives a connection's part in the [pool](siding_sync::pool) of a crew's links.

use std::sync::Arc;
use std::time::Instant;

use siding_store::NodeId;
use siding_sync::pool::{Assembly, Condition, MAX_POOL_FRAME_BYTES, PoolChannel, Relation};
use siding_transport::{FrameReader, FrameWriter, Line};
use tokio::sync::watch;

use crate::error::Trouble;
use crate::node::Node;
use crate::peer::connection::Ending;
use crate::peer::until_changed;

pub(crate) struct Lane {
    pub channel: PoolChannel,
    changes: Arc<watch::Sender<()>>,
}

impl Lane {
    pub fn new(node: &Node, peer: NodeId) -> Self {
        let changes = Arc::new(watch::Sender::new(()));
        let waker = changes.clone();
        let wake = Box::new(move || waker.send_replace(()));
        Self {
            channel: PoolChannel::new(node.pool.clone(), peer, wake),
            changes,
        }
    }

    /// Tells the pool how `line` stands.
    pub fn observe(&self, node: &Node, line: &Line) {
        let (reading, peer) = (line.reading(), NodeId(line.peer_key));
        let condition = Condition {
            relation: Relation::between(node.is_depot(node.id), node.is_depot(peer)),
            is_silent: line.is_silent(),
            round_trip: reading.unqueued_trip,
            bytes_per_second: reading.rate,
        };
        self.channel.observe(condition, Instant::now());
    }

    /// Waits for the turn of a bulk frame.
    pub async fn until_room(&self) {
        let mut changes = self.changes.subscribe();
        while !self.channel.has_room() {
            until_changed(&mut changes, None).await;
        }
    }

    /// Waits until it has added to `assembly`. Cancelling it loses nothing.
    pub async fn read(&self, assembly: &mut Assembly) -> Result<(), Trouble> {
        let mut changes = self.changes.subscribe();
        while !self.channel.read(assembly)? {
            until_changed(&mut changes, None).await;
        }
        Ok(())
    }

    pub async fn hear(&self, node: &Node, line: &Line, mut lane: FrameReader) -> Ending {
        loop {
            let frame = lane.read(MAX_POOL_FRAME_BYTES).await?;
            self.observe(node, line);
            self.channel.receive(&frame, Instant::now())?;
            tokio::task::yield_now().await;
        }
    }

    pub async fn speak(&self, mut lane: FrameWriter) -> Ending {
        let mut changes = self.changes.subscribe();
        loop {
            match self.channel.next_frame(Instant::now()) {
                Some(frame) => lane.write(frame).await?,
                None => until_changed(&mut changes, self.channel.deadline()).await,
            }
        }
    }
}
