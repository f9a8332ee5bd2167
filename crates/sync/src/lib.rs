//! The peer protocol, as state machines with no sockets, threads or clocks.
//!
//! A node has one [`Replica`], and one [`Session`] for each connection. A session compares heads
//! with its peer (`reconcile/reconciler.rs`), sends what the peer lacks as a *batch*
//! (`session/sender.rs`), and then a further batch for each change. What arrives is staged
//! (`session/receiver.rs`), and the replica applies it once it can do so without tearing a
//! transaction (`apply/readiness.rs`). `fanout/sharing.rs` keeps several peers from sending the
//! same rows. `reconcile/audit.rs` finds and repairs what is missing behind the heads.
//! docs/protocol.md tells the whole story.
//!
//! # Driving it
//!
//! A session talks over two ordered, reliable streams of frames in each direction: *control*, which
//! is small and should have priority, and *bulk*, which carries rows. The caller delimits the
//! frames. Every method takes `&self`, may read the disk, and may run at the same time as any
//! other, except that one stream's frames are handed over one at a time.
//!
//! A bulk frame can take many seconds on a poor link. Give the session what has arrived of it
//! meanwhile ([`Session::receive_bulk_prefix`]), and run each [`Session::next_flush`]. A transfer
//! then resumes at the byte where it stopped.
//!
//! Urgent transactions have a third stream: see [`Session::next_parcel`] and [`Session::handle_parcels`].
//!
//! After any call, any change of the store, any wake and at the session's deadlines, ask again for
//! [`Session::next_control`], [`Session::next_bulk`] and [`Replica::next_apply_task`]. Any error
//! ends the session: close the connection, show the error and dial again. A full disk is no error:
//! see `staging/shortage.rs`.

#![warn(missing_docs, unreachable_pub)]

mod apply;
mod authority;
pub mod blobs;
mod config;
pub mod copies;
mod error;
mod fanout;
mod gc;
pub mod inspect;
mod outgoing;
pub mod pool;
mod proto;
mod quota;
mod reconcile;
mod replica;
mod session;
mod staging;
pub mod strict;

pub use authority::{Authority, Review, Rights};
pub use config::Config;
pub use error::{Error, Result};
pub use gc::collector::Collection;
pub use outgoing::Stream;
pub use proto::codec::MAX_FRAME_BYTES;
pub use proto::manifest::Progress;
pub use proto::parcel::MAX_PARCEL_BYTES;
pub use reconcile::takeovers::PendingDrop;
pub use replica::Replica;
pub use replica::task::ApplyTask;
pub use session::diversion::Diversion;
pub use session::flush::Flush;
pub use session::job::{Demand, Job};
pub use session::questions::Ticket;
pub use session::waits::Wait;
pub use session::{Role, Session, Status};
