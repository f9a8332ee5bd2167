//! The two ways that packets travel.

/// What carries a connection's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// A UDP socket.
    Udp,
    /// A WebSocket.
    Tcp,
}

impl Transport {
    /// What `siding.peers` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Transport::Udp => "udp",
            Transport::Tcp => "tcp",
        }
    }
}
