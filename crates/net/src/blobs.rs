//! Drives [the exchange of large values](siding_sync::blobs): moves its frames, does its chores, and
//! lets queries wait for it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use siding_store::{BlobFetcher, BlobId, NodeId};
use siding_sync::blobs::{BlobChannel, Failure, Fetch, MAX_BLOB_FRAME_BYTES, Patience};
use siding_transport::{BlobLanes, FrameReader, FrameWriter};
use tokio::sync::{Notify, Semaphore};

use crate::SyncMode;
use crate::error::Trouble;
use crate::node::{Node, briefly};
use crate::peer::connection::{Connection, Ending};
use crate::signal::Signal;

/// How soon a waiting query notices that it was cancelled.
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);
/// The chores rest this long between turns, so that many blobs share one commit of their records.
const CHORE_PAUSE: Duration = Duration::from_millis(20);
/// So many of one peer's blobs are synced to the disk side by side, which most disks do in one go.
const FINISHED_AT_A_TIME: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// How soon chores that have failed are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A connection's channel, and what wakes the two loops that send for it.
pub(crate) struct Lane {
    pub channel: BlobChannel,
    wakers: Arc<[Notify; 2]>,
}

impl Lane {
    pub fn new(node: &Node, peer: NodeId) -> Self {
        let wakers = Arc::<[Notify; 2]>::default();
        let woken = wakers.clone();
        let wake = Box::new(move || woken.iter().for_each(Notify::notify_one));
        Self {
            channel: BlobChannel::new(node.replica.blobs().clone(), peer, wake),
            wakers,
        }
    }

    /// Has attachments go on if they were waiting for rows.
    pub fn wake(&self) {
        self.wakers[1].notify_one();
    }
}

/// Serves the lanes of a connection that carry large values, in both roles.
pub(crate) async fn serve(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    ours: &mut BlobLanes<FrameWriter>,
    theirs: &mut BlobLanes<FrameReader>,
) -> Ending {
    tokio::select! {
        ending = send_control(connection, &mut ours.control) => ending,
        ending = hear_control(connection, &mut theirs.control) => ending,
        ending = send_data(node, connection, &mut ours.data) => ending,
        ending = hear_data(node, connection, &mut theirs.data) => ending,
    }
}

async fn send_control(connection: &Connection, lane: &mut FrameWriter) -> Ending {
    let blobs = &connection.blobs;
    loop {
        match briefly(|| Ok::<_, Trouble>(blobs.channel.next_control(Instant::now())))? {
            Some(frame) => {
                connection.paces.note_values(blobs.channel.take_backlogs());
                lane.write(frame).await?
            }
            None => blobs.wakers[0].notified().await,
        }
    }
}

async fn hear_control(connection: &Connection, lane: &mut FrameReader) -> Ending {
    let blobs = &connection.blobs;
    loop {
        let frame = lane.read(MAX_BLOB_FRAME_BYTES).await?;
        briefly(|| blobs.channel.receive_control(&frame))?;
        connection.paces.note_values(blobs.channel.take_backlogs());
        // A peer that never paused could otherwise keep this thread from the other loops.
        tokio::task::yield_now().await;
    }
}

async fn send_data(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    lane: &mut FrameWriter,
) -> Ending {
    loop {
        let mut frame = None;
        if connection.blobs.channel.has_data() {
            let connection = connection.clone();
            let next = move |_: &Arc<Node>| {
                let channel = &connection.blobs.channel;
                connection.session.next_blob_data(channel, Instant::now())
            };
            frame = node.blocking(next).await?;
        }
        match frame {
            Some(frame) => lane.write(frame).await?,
            None => connection.blobs.wakers[1].notified().await,
        }
    }
}

async fn hear_data(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    lane: &mut FrameReader,
) -> Ending {
    let turns = Arc::new(Semaphore::new(FINISHED_AT_A_TIME));
    let mut woken_at = Instant::now();
    loop {
        let frame = lane.read(MAX_BLOB_FRAME_BYTES).await?;
        let receiver = connection.clone();
        let receive = move |_: &Arc<Node>| {
            let channel = &receiver.blobs.channel;
            channel.receive_data(&frame, Instant::now())
        };
        if let Some(last) = node.blocking(receive).await? {
            let turn = turns.clone().acquire_owned().await;
            let connection = connection.clone();
            tokio::task::spawn_blocking(move || {
                let channel = &connection.blobs.channel;
                if let Err(trouble) = briefly(|| channel.finish(last, Instant::now())) {
                    connection.end(trouble);
                }
                drop(turn);
            });
        }
        // The session's status tells how far a batch's values have come.
        if woken_at.elapsed() > PROGRESS_INTERVAL {
            woken_at = Instant::now();
            connection.wake();
        }
    }
}

/// Connects the exchange to the store and starts its chores. Must be called inside a Tokio runtime.
pub(crate) fn start(node: &Arc<Node>) {
    let fetcher = Fetcher(Arc::downgrade(node));
    node.store.blobs().set_fetcher(Arc::new(fetcher));
    node.follow_sync_mode();
    node.spawn_vital(tend(node.clone()));
}

async fn tend(node: Arc<Node>) {
    let waker = Arc::<Notify>::default();
    let woken = waker.clone();
    let exchange = node.replica.blobs();
    exchange.set_tender(Box::new(move || woken.notify_one()));
    let (mut has_failed, mut orphans_scopes) = (false, BTreeSet::new());
    loop {
        let turn = |node: &Arc<Node>| node.replica.blobs().tend(Instant::now());
        let outcome = node.blocking(turn).await;
        if let Err(error) = &outcome
            && !has_failed
        {
            tracing::warn!(%error, hint = "it is tried again; check the disk", "could not look after the attachments");
        }
        has_failed = outcome.is_err();
        let scopes = exchange.scopes_of_orphans();
        if std::mem::replace(&mut orphans_scopes, scopes) != orphans_scopes {
            // A tablet keeps tunnels to their holders.
            node.wakers.reviewed.send_replace(());
        }
        tokio::time::sleep(CHORE_PAUSE).await;
        match outcome.unwrap_or_else(|_| Some(Instant::now() + RETRY_INTERVAL)) {
            Some(due) => {
                _ = siding_transport::timer::timeout(
                    due.saturating_duration_since(Instant::now()),
                    waker.notified(),
                )
                .await
            }
            None => waker.notified().await,
        }
    }
}

impl Node {
    /// Tells the exchange whether attachments may move in the background.
    pub fn follow_sync_mode(&self) {
        let is_rows_only = self.dialling.mode() == SyncMode::Rows;
        self.replica.blobs().set_rows_only(is_rows_only);
    }

    /// Fetches blobs side by side, for a client. Returns how many no connected peer can supply, or
    /// why it gave up.
    pub fn fetch_blobs(
        &self,
        ids: &[BlobId],
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<usize, String> {
        let exchange = self.replica.blobs();
        let signal = Arc::<Signal>::default();
        let mut fetches = Vec::new();
        for id in ids {
            let raised = signal.clone();
            let fetch = exchange.fetch(*id, Box::new(move || raised.raise()));
            fetches.push(fetch.map_err(|error| error.to_string())?);
        }
        let mut unavailable = 0;
        for (id, fetch) in ids.iter().zip(&fetches) {
            if self.wait_for_blob(fetch, &signal, is_cancelled)? {
                exchange.note_use(*id);
            } else {
                unavailable += 1;
            }
        }
        Ok(unavailable)
    }

    /// Waits until the fetch is done. False if no connected peer can supply it.
    fn wait_for_blob(
        &self,
        fetch: &Fetch,
        signal: &Signal,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, String> {
        let exchange = self.replica.blobs();
        let mut patience = Patience::new(exchange, fetch, Instant::now());
        loop {
            let seen = signal.count();
            // Once bytes have come, an outage is waited out. This is looked at first, since a fetch
            // that is done has no suppliers.
            let has_hope =
                patience.has_begun() || self.is_connected_to_any(&exchange.suppliers(fetch));
            match fetch.failure() {
                None if fetch.is_done() => return Ok(true),
                None if has_hope => {}
                None | Some(Failure::Unavailable(_)) => return Ok(false),
                Some(Failure::BadDisk(error)) => return Err(error.to_string()),
            }
            if is_cancelled() || self.is_stopping.load(Ordering::Relaxed) {
                return Err("the wait for it was cut short".to_owned());
            }
            if let Err(stalled) = patience.check(exchange, fetch, Instant::now()) {
                return Err(stalled.to_string());
            }
            signal.wait(seen, CANCEL_INTERVAL);
        }
    }

    /// Whether `siding.peers` shows one of these peers as connected.
    fn is_connected_to_any(&self, peers: &[NodeId]) -> bool {
        let mut connections = self.connections().into_iter();
        connections.any(|it| peers.contains(&it.peer) && !it.line.is_lost())
    }
}

/// Weak, because the node holds the store, which holds this.
struct Fetcher(Weak<Node>);

impl BlobFetcher for Fetcher {
    fn fetch(&self, id: BlobId, is_cancelled: &dyn Fn() -> bool) -> Result<(), String> {
        let node = self.0.upgrade().ok_or("the node is stopping")?;
        match node.fetch_blobs(&[id], is_cancelled)? {
            0 => Ok(()),
            _ => Err("no connected peer can supply it".to_owned()),
        }
    }

    fn note_read(&self, id: BlobId) {
        if let Some(node) = self.0.upgrade() {
            node.replica.blobs().note_use(id);
        }
    }

    fn note_damage(&self, id: BlobId) {
        if let Some(node) = self.0.upgrade() {
            node.replica.blobs().note_damage(id);
        }
    }

    fn must_keep(&self, id: BlobId) -> bool {
        let node = self.0.upgrade();
        node.is_none_or(|node| node.replica.blobs().must_keep(id))
    }
}
