//! Real QUIC over loopback and over emulated links, with no node above it.

mod handshakes;
mod probes;
