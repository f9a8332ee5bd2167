//! The path for networks that do not pass UDP: the same QUIC connection, inside a WebSocket.
//!
//! ```text
//! | QUIC, with the nodes' own keys       | from node to node
//! | WebSocket: one datagram in a message | to the peer's listener, through any reverse proxy
//! | TLS, for a wss:// peer               | to the reverse proxy
//! | CONNECT, if there is a --proxy       | to the proxy
//! | TCP                                  |
//! ```
//!
//! Only the top layer is trusted. Whoever ends one of the others sees what a router sees of UDP.
//!
//! QUIC's congestion window spans the whole way, so it also limits what can queue up in sockets
//! and proxies. That is why a short message overtakes a long transfer here just as it does on UDP.

mod address;
mod certificates;
mod dialler;
mod http;
mod listener;
mod socket;
mod websocket;

pub use address::{PeerAddress, Proxy};
pub use dialler::{DialError, TcpDialler};
pub use listener::TcpListener;
pub use socket::Usage;
