//! Ports that stay free while their node is down.
//!
//! A port that the kernel picked may be given to any outgoing connection as soon as its node stops, and the restart
//! would fail. So ports come from outside the kernel's range, and a name in the abstract socket namespace claims each
//! one against other processes of this kind. The kernel drops the claim when its holder ends.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::{Range, RangeInclusive};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

const PORTS: Range<u16> = 10_000..16_384;
const ATTEMPTS: usize = 1000;

/// A loopback port that is free for both TCP and UDP, claimed until this is dropped.
pub struct Port {
    address: SocketAddr,
    _claim: UnixDatagram,
}

impl Port {
    /// Claims any free port.
    pub fn claim() -> io::Result<Self> {
        let ephemeral = ephemeral_ports();
        let mut candidates = (0..ATTEMPTS)
            .map(|_| rand::random_range(PORTS))
            .filter(|number| !ephemeral.contains(number));
        let claimed = candidates.find_map(|number| Self::claim_number(number).ok());
        claimed.map_or_else(|| Self::claim_number(PORTS.start), Ok)
    }

    /// The port on 127.0.0.1.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn claim_number(number: u16) -> io::Result<Self> {
        let claim = UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(format!(
            "siding-port-{number}"
        ))?)?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
        // Binding is no way to find out: a child that another thread is starting would keep the socket until its exec.
        if TcpStream::connect(address).is_ok() || is_bound_for_udp(number) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        Ok(Self {
            address,
            _claim: claim,
        })
    }
}

fn is_bound_for_udp(number: u16) -> bool {
    let suffix = format!(":{number:04X}");
    ["/proc/net/udp", "/proc/net/udp6"].iter().any(|table| {
        let table = std::fs::read_to_string(table).unwrap_or_default();
        let mut addresses = table.lines().filter_map(|it| it.split_whitespace().nth(1));
        addresses.any(|address| address.ends_with(&suffix))
    })
}

/// The ports that the kernel gives to outgoing connections.
fn ephemeral_ports() -> RangeInclusive<u16> {
    let setting =
        std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut bounds = setting
        .split_whitespace()
        .filter_map(|bound| bound.parse().ok());
    bounds.next().unwrap_or(32_768)..=bounds.next().unwrap_or(60_999)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use super::*;

    #[test]
    fn a_port_that_another_program_has_bound_is_not_claimed() {
        let (tcp, udp) = (
            TcpListener::bind("127.0.0.1:0").unwrap(),
            UdpSocket::bind("127.0.0.1:0").unwrap(),
        );
        for taken in [tcp.local_addr(), udp.local_addr()] {
            assert!(Port::claim_number(taken.unwrap().port()).is_err());
        }
    }
}
