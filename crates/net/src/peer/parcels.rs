//! Drives a connection's parcels of urgent transactions.

use std::sync::Arc;
use std::time::Instant;

use siding_sync::{MAX_PARCEL_BYTES, Session};
use siding_transport::{FrameReader, FrameWriter};
use tokio::sync::Notify;

use crate::node::{Node, briefly};
use crate::peer::connection::{Connection, Ending};

/// After so much the sender waits until it has arrived. What QUIC has been given cannot be passed by another author's parcel.
const UNFLUSHED_BYTES_MAX: usize = 32 << 10;

/// What wakes the two loops that do not wait for the peer.
#[derive(Default)]
pub(crate) struct Wakers {
    handling: Notify,
    sending: Notify,
}

impl Wakers {
    /// To be called whenever `session` may have something new to do.
    pub fn wake_if_due(&self, session: &Session) {
        if session.has_parcels_to_handle() {
            self.handling.notify_one();
        }
        if session.has_parcels_to_send() {
            self.sending.notify_one();
        }
    }
}

pub(crate) async fn serve(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    lane: FrameWriter,
) -> Ending {
    if node.replica.has_parcels() {
        connection.line.start_gently();
    }
    tokio::select! {
        ending = handle(node, connection) => ending,
        ending = send(connection, lane) => ending,
    }
}

pub(crate) async fn hear(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    mut lane: FrameReader,
) -> Ending {
    loop {
        let (frame, receiver) = (lane.read(MAX_PARCEL_BYTES).await?, connection.clone());
        (node.blocking(move |_| receiver.session.receive_parcel(frame))).await?;
        connection.parcels.handling.notify_one();
    }
}

async fn handle(node: &Arc<Node>, connection: &Arc<Connection>) -> Ending {
    loop {
        connection.parcels.handling.notified().await;
        let handler = connection.clone();
        (node.blocking(move |_| handler.session.handle_parcels(Instant::now()))).await?;
        connection.wake();
    }
}

async fn send(connection: &Connection, mut lane: FrameWriter) -> Ending {
    connection.parcels.sending.notified().await;
    let mut unflushed = 0;
    loop {
        let Some(frame) = briefly(|| connection.session.next_parcel(Instant::now()))? else {
            connection.parcels.sending.notified().await;
            continue;
        };
        if unflushed > UNFLUSHED_BYTES_MAX {
            lane.flush().await?;
            unflushed = 0;
        }
        unflushed += frame.len();
        lane.write(frame).await?;
    }
}
