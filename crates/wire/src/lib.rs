//! PostgreSQL's wire protocol, version 3.0, in front of the SQL engine.
//!
//! Each connection has a thread of its own that blocks on its socket, as each has a process in PostgreSQL. So a
//! statement can simply wait for a lock, a disk or a slow client, and a short one costs one read and one write.
//!
//! | module | subject |
//! | --- | --- |
//! | `server` | accepts connections, limits them, and ends them at shutdown |
//! | `handshake` | from the first packet to an open session, with `tls` and `scram` |
//! | `conversation` | the simple and extended protocols |
//! | `channel` | frames and buffers messages over a `socket` |
//! | `request`, `reply` | the bytes of each message |

mod channel;
mod conversation;
mod handshake;
mod reply;
mod request;
mod scram;
mod server;
mod socket;
mod tls;

pub use server::{DESCRIPTORS_FOR_LOGINS, Limits, Server, Statistics};
pub use tls::Tls;
