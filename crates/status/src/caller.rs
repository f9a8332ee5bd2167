//! Who is asking.

use std::net::SocketAddr;

/// The far end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub address: SocketAddr,
    pub is_encrypted: bool,
    pub may_log_in: bool,
}
