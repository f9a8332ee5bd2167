//! The peer protocol, as state machines with no sockets, threads or clocks.
//!
//! A node has one [`Replica`], and one [`Session`] for each connection. A session compares heads with its peer
//! (`descent.rs`), sends what the peer lacks as a *batch* (`outflow.rs`), and then a further batch for each change.
//! What arrives is staged (`inflow.rs`), and the replica publishes it once it can be shown without tearing a
//! transaction (`readiness.rs`). `sharing.rs` keeps several peers from sending the same rows. `audit.rs` finds and mends what is missing behind the heads. docs/protocol.md tells
//! the whole story.
//!
//! # Driving it
//!
//! A session talks over two ordered, reliable streams of frames in each direction: *control*, which is small and should
//! have priority, and *bulk*, which carries rows. The caller delimits the frames. Every method takes `&self`, may read
//! the disk, and may run at the same time as any other, except that one stream's frames are handed over one at a time.
//!
//! After any call, any change of the store, any wake and at the session's deadlines, ask again for
//! [`Session::next_control`], [`Session::next_bulk`] and [`Replica::next_publication`]. Any error ends the session:
//! close the connection, show the error and dial again. A full disk is no error: see `shortage.rs`.

// What is said.
mod chunk;
mod codec;
mod error;
mod frame;
pub mod inspect;
mod manifest;
mod message;

// With one peer.
mod audit;
mod descent;
mod hand_over;
mod inflow;
mod job;
mod outflow;
mod questions;
mod round;
mod session;
mod sets;
mod upload;

// For the whole node.
mod authority;
mod backlog;
mod cache;
mod collector;
mod inbox;
mod moves;
mod overtaking;
mod piece;
mod positions;
mod publication;
mod quota;
mod readiness;
mod reissue;
mod relay;
mod replica;
mod roll_call;
mod sharing;
mod shortage;
mod staging;

// Holding commits back until peers have them.
pub mod strict;

pub use authority::{Authority, Review, Rights};
pub use codec::MAX_FRAME_BYTES;
pub use collector::Collection;
pub use error::{Error, Result};
pub use job::{Demand, Job};
pub use publication::Publication;
pub use questions::Ticket;
pub use replica::{Config, Replica};
pub use session::{Progress, Role, Session, Status};
