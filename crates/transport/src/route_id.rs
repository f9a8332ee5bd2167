//! What names a connection: in its packets, in its probes and to QUIC.
//!
//! ```text
//! route id:       | tag: u16 | 4 bytes that cannot be guessed |
//! alias:          the 4 bytes as an IP address, and the tag as the port
//! connection id:  | route id | serial: u16 |
//! ```

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

/// Which connection, or which search for a peer, a probe belongs to. The dialler chooses it.
pub type Tag = u16;

/// Every packet carries one.
pub const CONNECTION_ID_BYTES: usize = 8;
/// Set in every tag, because s2n-quic refuses callers from some of the lower ports.
pub const TAG_MARK: Tag = 0x8000;

/// Tells one endpoint's connections apart. The two sides' ids of a connection share their tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RouteId(pub [u8; 6]);

impl RouteId {
    pub fn new(tag: Tag, rest: [u8; 4]) -> RouteId {
        let [high, low] = (tag | TAG_MARK).to_be_bytes();
        let [a, b, c, d] = rest;
        RouteId([high, low, a, b, c, d])
    }

    /// The route that a connection id names, if it has the form of ours.
    pub fn of_connection_id(id: &[u8]) -> Option<RouteId> {
        let id = id.first_chunk().filter(|_| id.len() == CONNECTION_ID_BYTES);
        id.copied().map(RouteId)
    }

    pub fn of_alias(alias: SocketAddr) -> RouteId {
        let rest = match alias {
            SocketAddr::V4(alias) => alias.ip().octets(),
            SocketAddr::V6(alias) => (alias.ip().to_bits() as u32).to_be_bytes(),
        };
        RouteId::new(alias.port(), rest)
    }

    pub fn tag(self) -> Tag {
        Tag::from_be_bytes([self.0[0], self.0[1]])
    }

    /// It is of the family of the `real` address, by which QUIC knows the size of the headers.
    pub fn alias(self, real: SocketAddr) -> SocketAddr {
        const UNIQUE_LOCAL: u128 = 0xfd << 120;
        let [_, _, rest @ ..] = self.0;
        let rest = u32::from_be_bytes(rest);
        match real {
            SocketAddr::V4(_) => (Ipv4Addr::from_bits(rest), self.tag()).into(),
            SocketAddr::V6(_) => {
                let address = Ipv6Addr::from_bits(UNIQUE_LOCAL | u128::from(rest));
                (address, self.tag()).into()
            }
        }
    }
}
