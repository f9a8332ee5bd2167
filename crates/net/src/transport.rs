//! QUIC, fitted to poor links. This is the only part of Siding that knows s2n-quic.
//!
//! It knows nothing of fleets or sync: it connects two keys, carries frames between them, and notices silence.

mod congestion;
mod endpoint;
mod handshake;
mod link;
mod meter;
mod tcp;
mod tls;
mod token;

pub use endpoint::{Dialler, Listener};
pub use handshake::HANDSHAKE_LIMIT;
pub use link::{BlobLanes, FrameReader, FrameWriter, Lanes, Line, Link, Transport};
pub use tcp::{DialError, PeerAddress, Proxy, TcpDialler, TcpListener, Usage};
