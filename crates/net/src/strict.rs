//! Strict mode: a commit waits until peers have it on disk.
//!
//! ```text
//!  writer (gate.rs)                               peer (keeper.rs)
//!    Part ... Prepare { after } ------------------>  stores a copy, which no query sees
//!                                                    waits until it shows all that came before
//!            <------------------------------ Stored
//!    commits: this is the decision
//!    the rows, by ordinary sync ------------------>  publishes
//!    Confirm { reach } --------------------------->  waits until it shows the transaction; drops the copy
//!            <------------------------------- Shown
//! ```
//!
//! A copy never becomes visible by itself: only ordinary sync publishes, and it carries only what the writer committed. So
//! a refusal is final wherever its messages have got to, and no crash leaves anything to be undone. The copy is there for
//! one case, a writer that is destroyed between its decision and the sync. It is then listed as in doubt, and an
//! administrator can [settle](crate::Network::settle) it.
//!
//! Transactions do not wait for each other at any step, and the copies that arrive together share an fsync.

mod copies;
mod gate;
mod keeper;

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::{Need, ROW_BYTES_MAX, RowKey, Version};
use tokio::sync::{Notify, Semaphore, mpsc};

pub use copies::InDoubt;
pub(crate) use gate::{StrictGate, Undecided};

use crate::connection::{Connection, Ending};
use crate::error::Trouble;
use crate::greeting::encode;
use crate::node::Node;
use crate::transport::{FrameReader, FrameWriter};

/// A part is closed once it has this much, so it can be larger by one row.
const PART_BYTES: usize = 256 << 10;
const LARGEST_FRAME: usize = 2 * ROW_BYTES_MAX;
/// The most answers that may wait for a peer that does not read them.
const MOST_QUEUED: usize = 1 << 16;

/// Rows with the cells that a transaction writes to them, each an encoded [`Document`](siding_store::Document).
pub type Rows = Vec<(RowKey, Vec<u8>)>;

/// One frame of the strict lane. A transaction is named by its version.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// From the writer. Parts are numbered from 0.
    Part {
        id: Version,
        number: u32,
        rows: Rows,
    },
    /// The parts are all sent. Answer when they are on disk and your heads meet `after`.
    Prepare {
        id: Version,
        rows: u64,
        after: Vec<Need>,
    },
    /// It is committed. Answer when your heads meet `reach`.
    Confirm {
        id: Version,
        reach: Vec<Need>,
    },
    /// It was refused.
    Discard {
        id: Version,
    },
    /// It was refused or committed, some time ago. Sync with me, and you need its copy no more.
    Decided {
        id: Version,
    },

    /// From the peer.
    Stored {
        id: Version,
    },
    Shown {
        id: Version,
    },
    /// I have a copy from an earlier connection. Tell me when it is decided.
    Enquire {
        id: Version,
    },
}

enum Outgoing {
    Message(Message),
    /// Encoded parts, which are not sent if their transaction has been given up by the time that their turn comes.
    Parts(Weak<[Bytes]>),
}

/// One connection's queue of outgoing messages. Both ends of a connection can be writer and peer.
pub(crate) struct Channel {
    sender: mpsc::Sender<Outgoing>,
    receiver: Mutex<Option<mpsc::Receiver<Outgoing>>>,
    /// Tells the keeper that the store or the session has moved on.
    woken: Notify,
}

impl Default for Channel {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(MOST_QUEUED);
        Self { sender, receiver: Mutex::new(Some(receiver)), woken: Notify::new() }
    }
}

impl Channel {
    pub fn wake(&self) {
        self.woken.notify_one();
    }
}

impl Connection {
    fn send_strict(&self, message: Message) {
        self.queue_strict(Outgoing::Message(message));
    }

    fn queue_strict(&self, outgoing: Outgoing) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.strict.sender.try_send(outgoing) {
            self.end(Trouble::Failed("the peer does not read strict mode's messages".to_owned()));
        }
    }
}

/// Serves the strict lane of a connection, in both roles.
pub(crate) async fn serve(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    ours: &mut FrameWriter,
    theirs: &mut FrameReader,
) -> Ending {
    let (requests, inbox) = mpsc::unbounded_channel();
    tokio::select! {
        ending = hear(node, connection, theirs, requests) => ending,
        ending = keeper::keep(node, connection, inbox) => ending,
        ending = speak(connection, ours) => ending,
    }
}

async fn hear(
    node: &Node,
    connection: &Arc<Connection>,
    lane: &mut FrameReader,
    keeper: mpsc::UnboundedSender<keeper::Request>,
) -> Ending {
    let room = Arc::new(Semaphore::new(keeper::MOST_BYTES));
    loop {
        let (frame, _leave) = connection.read(lane, LARGEST_FRAME).await?;
        match postcard::from_bytes(&frame).map_err(|_| malformed("it cannot be read"))? {
            Message::Stored { id } => node.undecided.note_stored(id, connection.peer),
            Message::Shown { id } => node.undecided.note_shown(id, connection.peer),
            Message::Enquire { id } => node.undecided.answer_when_decided(id, connection),
            request => {
                let bytes = room.clone().acquire_many_owned(frame.len().min(keeper::MOST_BYTES) as u32).await;
                _ = keeper.send((request, bytes.expect("the semaphore is never closed")));
            }
        }
    }
}

async fn speak(connection: &Connection, lane: &mut FrameWriter) -> Ending {
    let mut queue = connection.strict.receiver.lock().take().expect("a connection is served once");
    loop {
        match queue.recv().await.expect("the connection holds the sender") {
            Outgoing::Message(message) => lane.write(encode(&message)).await?,
            Outgoing::Parts(parts) => {
                for number in 0.. {
                    let Some(part) = parts.upgrade().and_then(|parts| parts.get(number).cloned()) else { break };
                    lane.write(part).await?;
                }
            }
        }
    }
}

fn malformed(why: &str) -> Trouble {
    Trouble::Failed(format!("the peer sent a strict transaction that cannot be used: {why}"))
}
