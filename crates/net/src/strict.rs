//! Drives [strict mode](siding_sync::strict): moves its frames, holds commits back, and lists what is in doubt.

mod gate;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use siding_store::{NodeId, ROW_BYTES_MAX, Version};
use siding_sync::strict::{Channel, Coordinator, Participant, PreparedTransaction, Request};
use siding_transport::{FrameReader, FrameWriter};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

pub(crate) use gate::StrictGate;

use crate::node::Node;
use crate::peer::connection::{Connection, Ending};
use crate::{Error, Result};

const LARGEST_FRAME: usize = 2 * ROW_BYTES_MAX;
/// How much may wait in memory for the disk.
const MOST_BYTES: usize = 4 << 20;
/// How soon a node that has caught up answers what it had put off.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A strict writer's transaction that is stored here, unseen, and whose outcome this node has not heard.
#[derive(Clone, Debug)]
pub struct InDoubt {
    /// For [`Network::settle`](crate::Network::settle).
    pub id: String,
    /// The name of the node that wrote it.
    pub writer: String,
    pub written_at: SystemTime,
    pub rows: u64,
}

/// A connection's channel, and what wakes the loops that serve it.
pub(crate) struct Lane {
    channel: Arc<Channel>,
    has_frames: Arc<Notify>,
    /// Tells the keeper that the store or the session has moved on.
    woken: Notify,
}

impl Lane {
    pub fn new(clerk: Arc<Coordinator>, peer: NodeId) -> Self {
        let has_frames = Arc::<Notify>::default();
        let notified = has_frames.clone();
        Self {
            channel: Channel::new(clerk, peer, Box::new(move || notified.notify_one())),
            has_frames,
            woken: Notify::new(),
        }
    }

    pub fn wake(&self) {
        self.woken.notify_one();
    }
}

/// A request, and its share of [`MOST_BYTES`].
type Queued = (Request, OwnedSemaphorePermit);

/// Serves the strict lane of a connection, in both roles.
pub(crate) async fn serve(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    ours: &mut FrameWriter,
    theirs: &mut FrameReader,
) -> Ending {
    let (requests, inbox) = mpsc::unbounded_channel();
    tokio::select! {
        ending = hear(connection, theirs, requests) => ending,
        ending = keep(node, connection, inbox) => ending,
        ending = speak(&connection.strict, ours) => ending,
    }
}

async fn hear(
    connection: &Connection,
    lane: &mut FrameReader,
    keeper: mpsc::UnboundedSender<Queued>,
) -> Ending {
    let room = Arc::new(Semaphore::new(MOST_BYTES));
    loop {
        let (frame, _leave) = connection.read(lane, LARGEST_FRAME).await?;
        if let Some(request) = connection.strict.channel.receive(&frame)? {
            let bytes = room
                .clone()
                .acquire_many_owned(frame.len().min(MOST_BYTES) as u32)
                .await;
            _ = keeper.send((request, bytes.expect("the semaphore is never closed")));
        }
    }
}

async fn keep(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    mut inbox: mpsc::UnboundedReceiver<Queued>,
) -> Ending {
    let (mut keeper, mut queued) = (
        Participant::new(connection.strict.channel.clone()),
        Vec::new(),
    );
    loop {
        if !queued.is_empty() || keeper.is_waiting() {
            let (connection, (requests, room)): (_, (_, Vec<_>)) =
                (connection.clone(), queued.drain(..).unzip());
            let step = move |node: &Arc<Node>| {
                let has_asked = keeper.step(
                    requests,
                    &connection.session,
                    node.catch_up.waiting().is_none(),
                )?;
                has_asked.then(|| connection.wake());
                Ok::<_, Error>(keeper)
            };
            keeper = node.blocking(step).await?;
            drop(room);
        }
        tokio::select! {
            _ = inbox.recv_many(&mut queued, usize::MAX) => {}
            () = connection.strict.woken.notified() => {}
            () = tokio::time::sleep(RETRY_INTERVAL), if keeper.is_waiting() => {}
        }
    }
}

async fn speak(strict: &Lane, lane: &mut FrameWriter) -> Ending {
    loop {
        match strict.channel.next_frame()? {
            Some(frame) => lane.write(frame).await?,
            None => strict.has_frames.notified().await,
        }
    }
}

fn name_of(writer: NodeId, id: Version) -> String {
    format!("{writer}-{}", id.time.micros)
}

impl Node {
    pub fn in_doubt(&self) -> Result<Vec<InDoubt>> {
        self.describe_copies(self.clerk.prepared_transactions()?)
    }

    /// Whether a transaction in doubt writes a period that this node still shows and is due to drop. It could not be settled afterwards.
    pub fn has_doubt_in_past_period(&self) -> Result<bool> {
        let Some(own) = self.authority.member(self.id) else {
            return Ok(false);
        };
        let (due, shown) = (&own.holdings, self.store.snapshot().shown_scopes());
        let is_past = |it| shown.contains(it) && !due.contains(it) && due.has_region_of(it);
        Ok(self.clerk.scopes_in_doubt()?.into_iter().any(is_past))
    }

    pub fn interrupted_commits(&self) -> Result<Vec<InDoubt>> {
        let mut copies = self.clerk.stored_transactions()?;
        copies.retain(|copy| copy.is_interrupted);
        self.describe_copies(copies)
    }

    fn describe_copies(&self, copies: Vec<PreparedTransaction>) -> Result<Vec<InDoubt>> {
        let roster = self.membership.roster();
        let describe = |copy: PreparedTransaction| {
            let since_1970 = Duration::from_micros(copy.id.time.micros);
            let written_at = SystemTime::UNIX_EPOCH
                .checked_add(since_1970)
                .unwrap_or(SystemTime::UNIX_EPOCH);
            Ok(InDoubt {
                id: name_of(copy.writer, copy.id),
                writer: roster.name(copy.writer)?,
                written_at,
                rows: copy.rows,
            })
        };
        copies.into_iter().map(describe).collect()
    }

    pub fn settle(&self, name: &str, commit: bool) -> Result<bool> {
        let Some(copy) = self
            .clerk
            .stored_transactions()?
            .into_iter()
            .find(|copy| name_of(copy.writer, copy.id) == name)
        else {
            return Ok(false);
        };
        let is_connected = self.peers.lock().connection_to(copy.writer).is_some();
        if is_connected && !copy.is_interrupted && !self.clerk.is_forgotten(&copy) {
            return Err(Error::Unsettled(
                "its writer is connected, and will settle it by itself",
            ));
        }
        if commit {
            let writer = self
                .authority
                .member(copy.writer)
                .ok_or(Error::Unsettled("its writer is unknown"))?;
            self.clerk
                .commit_prepared(&copy, writer.writable(self.authority.now()))?
                .map_err(Error::Unsettled)?;
        }
        // A crash just here leaves it listed. Committing it again changes nothing, since its cells keep their versions.
        self.clerk.discard_prepared(&copy)?;
        Ok(true)
    }
}
