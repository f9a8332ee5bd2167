//! A crew that shares a local network pools its links to a depot, so that together they carry each byte once.
//!
//! The pool lies under the bulk stream, and a session gets just the frames that its peer sent. A large frame's chunk is cut into
//! *pieces*, which are named by their hashes. Only its *recipe* must take the session's own link. Each piece takes whichever link of
//! the crew has room, and the mate at that link, its *carrier*, passes it on. A depot does not send a piece again that any of the crew
//! has had: it has that tablet forward it.
//!
//! ```text
//! depot                              tablet A                    tablet B
//! Recipe 1 2; Piece 1     ---->      A
//! Piece 2; Forward 2 to A ---------------------------------->    B
//!                                    A   <----  Piece 2
//! Recipe 1 2              ---------------------------------->    B
//! Forward 1 to B          ---->      A   Piece 1  ---->          B
//! ```
//!
//! Nothing here bears on safety, since a carrier can neither read a piece nor change it. It can only be late. The piece then goes another
//! way, and in the end directly.
//!
//! # Driving it
//!
//! Each connection has a [`PoolChannel`], with one more ordered stream each way. Pass each bulk frame through [`PoolChannel::send`].
//! An empty frame on the bulk stream stands for the next one of [`PoolChannel::read`].

mod inflow;
mod link;
mod message;
mod outflow;
mod recipe;
mod routing;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use siding_store::NodeId;

use crate::error::Result;
use link::Link;
pub use link::{Condition, Relation};
pub use message::MAX_POOL_FRAME_BYTES;
use message::Message;
use recipe::Recipe;
pub use recipe::{Assembly, PIECE_BYTES};
use routing::{LinkId, Links};

/// All of one node's connections.
pub struct Pool {
    piece_bytes: usize,
    /// Nothing is hashed or enciphered while it is held.
    links: Mutex<Links>,
}

impl Pool {
    /// It cuts pieces of `piece_bytes`, which is [`PIECE_BYTES`] unless chunks are to be tiny.
    pub fn new(piece_bytes: usize) -> Arc<Self> {
        assert!((8..=PIECE_BYTES).contains(&piece_bytes));
        let links = Mutex::default();
        Arc::new(Self { piece_bytes, links })
    }
}

/// One connection's part in the pool. Drop it when the connection ends, which any error calls for.
pub struct PoolChannel {
    pool: Arc<Pool>,
    id: LinkId,
}

impl PoolChannel {
    /// `wake` is called, with a lock held, when any of the methods may have something new to say.
    pub fn new(pool: Arc<Pool>, peer: NodeId, wake: Box<dyn Fn() + Send + Sync>) -> Self {
        let initials = *peer.0.first_chunk().expect("a key has 32 bytes");
        let id = pool.links.lock().add(initials, Link::new(wake));
        Self { pool, id }
    }

    /// Takes in how the connection stands. Call it before anything else, and whenever that may have changed.
    pub fn observe(&self, condition: Condition, now: Instant) {
        let mut links = self.pool.links.lock();
        let link = links.get(self.id);
        let standing = |it: Condition| (it.relation, it.is_silent, it.round_trip);
        let is_news = standing(link.condition) != standing(condition);
        link.observe(condition, now);
        if is_news {
            if matches!(condition.relation, Relation::Depot | Relation::Mate) {
                links.review_mates();
            }
            links.dispatch(self.id, now);
        }
    }

    /// Whether other links carry for this one.
    pub fn has_carriers(&self) -> bool {
        self.pool.links.lock().carriers(self.id).next().is_some()
    }

    /// Whether it is time to [send](Self::send) another frame.
    pub fn has_room(&self) -> bool {
        let mut links = self.pool.links.lock();
        let link = links.get(self.id);
        link.outflow.has_room() && !link.is_clogged()
    }

    /// Takes a bulk frame, and returns what to write in its place: the same, or an empty one.
    pub fn send(&self, frame: Bytes, now: Instant) -> Bytes {
        let cut = || Recipe::cut(&frame, self.pool.piece_bytes);
        let Some((recipe, pieces)) = self.has_carriers().then(cut).flatten() else {
            return frame;
        };
        let mut links = self.pool.links.lock();
        let link = links.get(self.id);
        link.outflow.begin(&recipe, pieces);
        link.say(Message::Recipe(Arc::new(recipe)));
        links.dispatch(self.id, now);
        Bytes::new()
    }

    /// Adds what has come of the peer's next frame to `assembly`, and says whether there was anything.
    pub fn read(&self, assembly: &mut Assembly) -> Result<bool> {
        assert!(!assembly.is_whole(), "each frame has its own");
        let mut links = self.pool.links.lock();
        let link = links.get(self.id);
        let Some((recipe, pieces, is_over)) = link.inflow.read(assembly.pieces()) else {
            return Ok(false);
        };
        if is_over {
            link.say(Message::Read);
        }
        drop(links);
        assembly.add(&recipe, &pieces)?;
        Ok(!pieces.is_empty())
    }

    /// Takes a frame from the peer's stream.
    pub fn receive(&self, frame: &[u8], now: Instant) -> Result<()> {
        let messages = Message::decode_all(frame)?;
        let mut links = self.pool.links.lock();
        for message in messages {
            links.receive(self.id, message, now)?;
        }
        links.dispatch(self.id, now);
        links.get(self.id).wake();
        Ok(())
    }

    /// The next frame of this node's stream.
    pub fn next_frame(&self, now: Instant) -> Option<Bytes> {
        let mut links = self.pool.links.lock();
        links.send_pieces(self.id, now);
        let link = links.get(self.id);
        link.received.tidy(now);
        link.sent.tidy(now);
        link.next_frame()
    }

    /// When [`PoolChannel::next_frame`] has something to do although nothing has happened.
    pub fn deadline(&self) -> Option<Instant> {
        self.pool.links.lock().get(self.id).deadline()
    }
}

impl Drop for PoolChannel {
    fn drop(&mut self) {
        self.pool.links.lock().remove(self.id);
    }
}

/// Decodes a frame without acting on it.
pub(crate) fn check_frame(frame: &[u8]) -> Result<()> {
    Message::decode_all(frame).map(drop)
}

/// That of the latest message in a frame.
pub(crate) fn level_of(frame: &[u8]) -> Result<siding_crdt::Level> {
    let levels = Message::decode_all(frame)?.into_iter().map(|it| it.level());
    Ok(levels.max().unwrap_or_default())
}
