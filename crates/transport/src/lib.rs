//! QUIC, fitted to poor links. This is the only part of Siding that knows s2n-quic.
//!
//! It knows nothing of fleets or sync: it connects two keys, carries frames between them, and notices silence.

mod alarm;
mod black_hole;
mod carrier;
mod congestion;
mod endpoint;
mod handshake;
mod link;
mod liveness;
mod meter;
mod pipe;
mod probe;
mod route;
mod route_id;
mod router;
mod target;
mod tcp;
pub mod timer;
mod tls;
mod token;
mod tunnel;

pub use carrier::Transport;
pub use endpoint::{Dialler, Listener};
pub use handshake::HANDSHAKE_LIMIT;
pub use link::{BlobLanes, FrameReader, FrameWriter, Lanes, Line, Link};
pub use pipe::PipeGuard;
pub use probe::{HopId, TICK as PROBE_INTERVAL, next_multiple};
pub use route::{DiallingBytes, Reading};
pub use router::Router;
pub use siding_platform::events::NetworkChanges;
pub use target::{Found, Target};
pub use tcp::{DialError, PeerAddress, Proxy, TcpDialler, TcpListener, Usage};
pub use tls::{Identity, OtherFleet};
pub use tunnel::Hop;

/// To an operator this is part of the network, so `--log siding_net=debug` includes it.
const LOG: &str = "siding_net::transport";
