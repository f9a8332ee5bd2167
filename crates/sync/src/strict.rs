//! Strict mode: a commit waits until peers have it on disk.
//!
//! ```text
//!  writer (commit.rs)                             peer (participant.rs)
//!    Part ... Prepare { after } ------------------>  stores it prepared, and no query sees
//!                                                    fetches its large values
//!                                                    waits until it has applied all that came before
//!            <------------------------------ Stored
//!    commits: this is the decision
//!    the rows, by ordinary sync ------------------>  applies
//!    Confirm { reach } --------------------------->  waits until it has applied the transaction; drops it
//!            <------------------------------- Applied
//! ```
//!
//! A prepared transaction never becomes visible by itself: only ordinary sync shows rows, and it
//! carries only what the writer committed. So a refusal is final wherever its messages have got to,
//! and no crash leaves anything to be undone. The prepared transaction is there for one case, a
//! writer that is destroyed between its decision and the sync. It is then listed as in doubt, and
//! an administrator can [commit](Coordinator::commit_prepared) it. One that was cut short by the end
//! of its writer's run is [set aside](interrupted) instead.
//!
//! Transactions do not wait for each other at any step, and the prepared transactions that arrive
//! together share an fsync.
//!
//! A node has one [`Coordinator`]. Each connection has a [`Channel`], over an ordered stream of its
//! own, and a [`Participant`]. Each transaction is a [`Commit`].

mod channel;
mod commit;
mod interrupted;
mod participant;
mod prepared;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_crdt::Level;
use siding_store::{BlobId, Dependency, Document, NodeId, RowKey, Version, WriterId};

pub use channel::Channel;
use channel::Channels;
pub use commit::{Commit, Count, Required, Strict};
pub use participant::Participant;
pub use prepared::PreparedTransaction;

use crate::error::{Error, Result};
use crate::replica::Replica;

/// Rows with the cells that a transaction writes to them, each an encoded
/// [`Document`](siding_store::Document).
pub type Rows = Vec<(RowKey, Vec<u8>)>;

/// One frame of the strict lane. A transaction is named by its version.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// From the writer. Parts are numbered from 0.
    Part {
        /// The transaction.
        id: Version,
        /// Which part this is.
        number: u32,
        /// Some of its rows.
        rows: Rows,
        /// Their attachments whose bytes the writer lacks too, as when an undo puts one back.
        awaited: Vec<BlobId>,
    },
    /// The parts are all sent. Answer when they are on disk and your heads meet `after`.
    Prepare {
        /// The transaction.
        id: Version,
        /// How many rows all its parts have.
        rows: u64,
        /// What it may have seen.
        after: Vec<Dependency>,
    },
    /// It is committed. Answer when your heads meet `reach`.
    Confirm {
        /// The transaction.
        id: Version,
        /// The heads that cover it.
        reach: Vec<Dependency>,
    },
    /// It was refused.
    Discard {
        /// The transaction.
        id: Version,
    },
    /// It was refused or committed, some time ago. Sync with me, and once your heads meet `reach`,
    /// you need its prepared transaction no more. What I have handed over since must come to you
    /// from others.
    Decided {
        /// The transaction.
        id: Version,
        /// The heads that cover it, if it was committed.
        reach: Vec<Dependency>,
        /// Only my disk says how it ended, and that may be a snapshot from the midst of the commit.
        /// So set it aside unless sync brings it.
        is_of_earlier_run: bool,
    },

    /// From the peer.
    Stored {
        /// The transaction that is on my disk.
        id: Version,
    },
    /// The answer to `Confirm`.
    Applied {
        /// The transaction that my queries see.
        id: Version,
    },
    /// I have a prepared transaction from an earlier connection. Tell me when it is decided.
    Enquire {
        /// The transaction.
        id: Version,
    },
    /// My disk did not take the prepared transaction, so `Stored` will not come.
    NoRoom {
        /// The transaction.
        id: Version,
    },

    /// From the writer, in place of `Decided`: my folder is a copy or a snapshot that has no record of it. It may
    /// have been committed, so keep it in doubt unless sync brings it.
    Forgotten {
        /// The transaction.
        id: Version,
    },
    /// `Prepare`, with what proves to other nodes whose transaction it is if the peer has to settle it.
    PrepareAs {
        /// The transaction.
        id: Version,
        /// How many rows all its parts have.
        rows: u64,
        /// What it may have seen.
        after: Vec<Dependency>,
        /// That of its author's [`Origin`](siding_store::Origin).
        nonce: u64,
    },
}

impl Message {
    fn encode(&self) -> Bytes {
        encode(self).into()
    }
}

pub(crate) fn level_of(frame: &[u8]) -> Result<Level> {
    let message = postcard::from_bytes(frame).map_err(|_| malformed("it cannot be read"))?;
    Ok(match message {
        Message::Part { .. }
        | Message::Prepare { .. }
        | Message::Confirm { .. }
        | Message::Discard { .. }
        | Message::Decided { .. }
        | Message::Stored { .. }
        | Message::Applied { .. }
        | Message::Enquire { .. }
        | Message::NoRoom { .. }
        | Message::Forgotten { .. } => Level::FIRST,
        Message::PrepareAs { .. } => Level::THIRD,
    })
}

/// A message that needs the disk, on its way to the [`Participant`].
pub struct Request(Message);

/// What a node's channels, participants and commits share.
pub struct Coordinator {
    replica: Arc<Replica>,
    /// The commits that are in the commit hook.
    undecided: Mutex<HashMap<Version, Votes>>,
    /// How often a participant has ended with prepared transactions in its care.
    desertions: AtomicU64,
    /// Tells this data directory from its copies.
    directory: AtomicU64,
    /// By author, the time of the latest transaction that waits to be recorded as [`Begun`].
    unrecorded: Mutex<HashMap<WriterId, u64>>,
    /// The authors that have begun a transaction in this run.
    authors: Mutex<BTreeSet<WriterId>>,
    /// Held while a [`Begun`] is written, so that its time never goes back.
    recording: Mutex<()>,
    /// The prepared transactions here whose writers have said that they do not know the outcome.
    forgotten: Mutex<BTreeSet<(NodeId, Version)>>,
}

/// What is stored for each of this node's authors of strict transactions.
#[derive(Serialize, Deserialize)]
struct Begun {
    /// The id of the data directory in which it wrote.
    directory: u64,
    /// No peer has heard of a transaction of its with a later time, in microseconds.
    until: u64,
}

struct Votes {
    stored: BTreeSet<NodeId>,
    applied: BTreeSet<NodeId>,
    /// Those whose disks did not take the prepared transaction.
    without_room: BTreeSet<NodeId>,
    /// Those that have asked to be told of the decision.
    enquirers: Channels,
    wake: Box<dyn Fn() + Send>,
}

impl Coordinator {
    /// Make one for each node.
    pub fn new(replica: Arc<Replica>) -> Arc<Self> {
        Arc::new(Self {
            replica,
            undecided: Mutex::default(),
            desertions: AtomicU64::new(0),
            directory: AtomicU64::new(0),
            unrecorded: Mutex::default(),
            authors: Mutex::default(),
            recording: Mutex::default(),
            forgotten: Mutex::default(),
        })
    }

    /// Gives the id that this data directory has and no copy of it.
    pub fn set_directory(&self, id: u64) {
        self.directory.store(id, Ordering::Relaxed);
    }

    /// Whether the writer of a prepared transaction has said that it does not know the outcome.
    pub fn is_forgotten(&self, prepared: &PreparedTransaction) -> bool {
        let name = (prepared.writer, prepared.id);
        self.forgotten.lock().contains(&name)
    }

    /// Whether the transaction had begun on this very disk.
    ///
    /// A backup that was made since has its original's id in the record. A snapshot of the whole disk
    /// has the same id, but if it was taken before the transaction, its record ends earlier.
    fn is_witness_of(&self, id: Version) -> siding_store::Result<bool> {
        let recorded = self
            .replica
            .store
            .snapshot()
            .local(&author_key(id.author))?;
        let recorded = recorded.and_then(|bytes| postcard::from_bytes::<Begun>(&bytes).ok());
        let own = self.directory.load(Ordering::Relaxed);
        Ok(recorded.is_some_and(|it| it.directory == own && id.time.micros <= it.until))
    }

    /// Records that a transaction has begun here, before any peer hears of it. Those that wait for
    /// one fsync share the next.
    fn record_beginning(&self, id: Version) -> siding_store::Result<()> {
        self.authors.lock().insert(id.author);
        let mut unrecorded = self.unrecorded.lock();
        let latest = unrecorded.entry(id.author).or_default();
        *latest = id.time.micros.max(*latest);
        drop(unrecorded);

        let _turn = self.recording.lock();
        if self.is_witness_of(id)? {
            return Ok(());
        }
        let latest = self.unrecorded.lock().remove(&id.author);
        let begun = Begun {
            directory: self.directory.load(Ordering::Relaxed),
            until: id.time.micros.max(latest.unwrap_or(0)),
        };
        let store = &self.replica.store;
        let mut write_set = store.draft(&store.snapshot());
        write_set.put_local(&author_key(id.author), &encode(&begun));
        store.commit(write_set).map(drop)
    }

    fn note(&self, id: Version, vote: impl FnOnce(&mut Votes)) {
        if let Some(votes) = self.undecided.lock().get_mut(&id) {
            vote(votes);
            (votes.wake)();
        }
    }

    /// Whatever is not in the commit hook is decided, the transactions of earlier runs included. But
    /// a folder that was put back does not know how.
    fn answer_when_decided(&self, id: Version, channel: &Arc<Channel>) -> Result<()> {
        if let Some(votes) = self.undecided.lock().get_mut(&id) {
            votes.enquirers.insert(channel);
            return Ok(());
        }
        // What it committed may be only in a database that has yet to be salvaged.
        if self.replica.store.needs_salvage() || !self.is_witness_of(id)? {
            channel.send(Message::Forgotten { id });
            return Ok(());
        }
        // The transaction's own positions are forgotten, but its author's last ones are no earlier.
        let snapshot = self.replica.store.snapshot();
        let mut reach = snapshot.dropped_heads(id.author)?;
        for scope in snapshot.scopes()? {
            if let Some(head) = snapshot.head(scope, id.author)? {
                reach.push(Dependency {
                    scope,
                    writer: id.author,
                    position: head.position,
                });
            }
        }
        self.send_decision(id, &reach, channel);
        Ok(())
    }

    /// The peer is told only of the scopes that it holds.
    fn send_decision(&self, id: Version, reach: &[Dependency], channel: &Channel) {
        let rights = self.replica.authority.rights(&channel.peer);
        let is_held = |dependency: &Dependency| {
            rights
                .as_ref()
                .is_some_and(|it| it.read.contains(dependency.scope))
        };
        let reach = reach.iter().copied().filter(is_held).collect();
        let is_of_earlier_run = !self.authors.lock().contains(&id.author);
        channel.send(Message::Decided {
            id,
            reach,
            is_of_earlier_run,
        });
    }
}

/// The large values that a change to a row refers to, and whether each is an attachment. Those are
/// among them, since a strict commit must outlive its writer.
fn blobs_in(key: RowKey, change: &Document) -> impl Iterator<Item = (BlobId, bool)> {
    change.all_cells().filter_map(move |cell| cell.blob(key))
}

fn author_key(author: WriterId) -> Vec<u8> {
    [&b"strict/author/"[..], &author.0.to_be_bytes()].concat()
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("strict mode's types serialise")
}

fn malformed(why: &str) -> Error {
    Error::Strict(why.to_owned())
}
