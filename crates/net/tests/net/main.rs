//! Whole nodes below SQL: real stores, real QUIC over loopback, and emulated links where a test cuts one.

mod catching_up;
mod hostile;
mod joining;
mod node;
mod scopes;
mod strict;
mod syncing;
