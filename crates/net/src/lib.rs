//! Peers over QUIC.
//!
//! `sync` says what two nodes tell each other; this crate finds the nodes, decides whether to talk to them, and moves the
//! frames. It is the only asynchronous part of a node: a few threads serve all connections, and long work
//! goes to blocking threads. [`Network`] is the blocking surface that the rest of the node uses.
//!
//! A connection's life, by module:
//!
//! 1. `dialling` dials each configured peer for ever, and `calls` accepts callers, over the crate [`transport`].
//!    `fallback` chooses between UDP and TCP, and `discovery` calls the nodes of the local network.
//! 2. [`greeting`] exchanges credentials and versions.
//! 3. `peers` lists the connection, unless there is already one to that peer.
//! 4. `connection` drives a sync session until something fails. Only that connection ends; then back to 1.
//!
//! `partners` keeps a mesh from sending everything many times, and `catching_up` decides when a node may answer queries.
//! `strict` holds commits back until peers have them.

mod blobs;
mod config;
mod decoders;
mod error;
mod fleet;
mod gathering;
pub mod greeting;
mod housekeeping;
mod local;
mod network;
mod node;
mod office_notices;
mod peer;
mod precedence;
mod release;
mod reserve;
mod signal;
mod spell;
mod strict;
mod upgrading;
mod vouching;

pub use config::Config;
pub use error::{Error, Result};
pub use fleet::catching_up::{note_restored, note_salvaged};
pub use fleet::collection::Collection;
pub use fleet::leaving::heads_in;
pub use fleet::releases::must_be_upgraded;
pub use fleet::safety::{Effort, Safety};
pub use fleet::wipe::{WIPED, has_other_node_than_wiped, mark_wiped};
pub use greeting::LastSeen;
pub use network::{CopyProgress, Network};
pub use office_notices::Event;
pub use peer::pace::Transfer;
pub use peer::report::PeerReport;
pub use peer::schedule::SyncMode;
pub use release::{Outdated, Release};
pub use siding_members::check_features;
pub use siding_sync::blobs::{
    Exchange, Undelivered, excuse_missing, forget_backups, note_backed_up,
};
pub use siding_sync::strict::Strict;
pub use siding_transport as transport;
pub use strict::InDoubt;
pub use upgrading::UpgradeAnnouncement;
pub use vouching::Risk;
