//! The networks that this machine is on, and a socket for multicast DNS on each.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};

use if_addrs::IfAddr;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;

pub const PORT: u16 = 5353;
const GROUP_V4: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);
const GROUP_V6: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 0xfb);
/// RFC 6762, 11.
const HOP_LIMIT: u32 = 255;

/// One interface's part in one version of IP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    pub name: String,
    index: u32,
    /// Each with the length of its prefix. There is at least one, and all are of one version.
    addresses: Vec<(IpAddr, u8)>,
    /// Whether this is IPv6 on an interface that has IPv4 too.
    pub is_secondary: bool,
}

impl Interface {
    /// Those that are up and may have neighbours. A mobile link or a VPN, which has one far end, has
    /// none. Loopback counts if there is nothing else, or if `with_loopback`.
    pub fn list(with_loopback: bool) -> io::Result<Vec<Interface>> {
        let mut found = if_addrs::get_if_addrs()?;
        found.retain(|it| it.is_oper_up() && !it.is_p2p());
        let with_loopback = with_loopback || found.iter().all(|it| it.is_loopback());
        found.retain(|it| with_loopback || !it.is_loopback());

        let mut interfaces: Vec<Interface> = Vec::new();
        for one in &found {
            let Some(index) = one.index else { continue };
            let address = match &one.addr {
                IfAddr::V4(it) => (it.ip.into(), it.prefixlen),
                IfAddr::V6(it) => (it.ip.into(), it.prefixlen),
            };
            let is_ipv6 = one.ip().is_ipv6();
            let is_same = |it: &&mut Interface| it.index == index && it.is_ipv6() == is_ipv6;
            if let Some(interface) = interfaces.iter_mut().find(is_same) {
                interface.addresses.push(address);
                continue;
            }
            let has_ipv4 = found
                .iter()
                .any(|it| it.index == one.index && it.ip().is_ipv4());
            interfaces.push(Interface {
                name: one.name.clone(),
                index,
                addresses: vec![address],
                is_secondary: is_ipv6 && has_ipv4,
            });
        }
        Ok(interfaces)
    }

    fn is_ipv6(&self) -> bool {
        self.addresses[0].0.is_ipv6()
    }

    /// The addresses here at which a socket that is bound to `bound` is reached.
    pub fn addresses_of(&self, bound: IpAddr) -> Vec<IpAddr> {
        // `::` takes both versions.
        let takes_all = bound.is_unspecified() && (bound.is_ipv6() || !self.is_ipv6());
        let addresses = self.addresses.iter().map(|(address, _)| *address);
        Vec::from_iter(addresses.filter(|address| takes_all || *address == bound))
    }

    /// Whether `other` is on this network, rather than behind a router.
    pub fn is_neighbour(&self, other: IpAddr) -> bool {
        self.addresses.iter().any(|&(own, prefix)| {
            let common_bits = match (own, other) {
                (IpAddr::V4(own), IpAddr::V4(other)) => {
                    (own.to_bits() ^ other.to_bits()).leading_zeros()
                }
                (IpAddr::V6(own), IpAddr::V6(other)) => {
                    (own.to_bits() ^ other.to_bits()).leading_zeros()
                }
                _ => return false,
            };
            common_bits >= prefix.into()
        })
    }

    /// `address` in the form in which it is dialled: a link-local one must name its interface.
    pub fn socket_address(&self, address: IpAddr, port: u16) -> SocketAddr {
        match address {
            IpAddr::V6(ip) if ip.is_unicast_link_local() || ip.is_multicast() => {
                SocketAddrV6::new(ip, port, 0, self.index).into()
            }
            _ => SocketAddr::new(address, port),
        }
    }

    /// Where multicast DNS is sent.
    pub fn group(&self) -> SocketAddr {
        if self.is_ipv6() {
            self.socket_address(GROUP_V6.into(), PORT)
        } else {
            self.socket_address(GROUP_V4.into(), PORT)
        }
    }

    /// Joins the group. The port is shared with the system's own responder, and with other nodes.
    pub fn open(&self) -> io::Result<UdpSocket> {
        let socket = Socket::new(Domain::for_address(self.group()), Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        // Linux needs no more. With this option it gives some packets to another interface's socket.
        #[cfg(all(unix, not(any(target_os = "linux", target_os = "android"))))]
        socket.set_reuse_port(true)?;
        let mut bound = self.group();
        // Bound to the group, it takes no unicast that is meant for others. Windows forbids that.
        if cfg!(windows) {
            bound.set_ip(match bound {
                SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
            });
        }
        socket.bind(&bound.into())?;
        match self.addresses[0].0 {
            IpAddr::V4(own) => {
                // Linux would otherwise pass on what other sockets have joined on other interfaces.
                #[cfg(target_os = "linux")]
                socket.set_multicast_all_v4(false)?;
                socket.join_multicast_v4(&GROUP_V4, &own)?;
                socket.set_multicast_if_v4(&own)?;
                socket.set_multicast_ttl_v4(HOP_LIMIT)?;
            }
            IpAddr::V6(_) => {
                socket.join_multicast_v6(&GROUP_V6, self.index)?;
                socket.set_multicast_if_v6(self.index)?;
                socket.set_multicast_hops_v6(HOP_LIMIT)?;
            }
        }
        socket.set_nonblocking(true)?;
        UdpSocket::from_std(socket.into())
    }
}
