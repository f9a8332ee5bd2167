//! `inet` and `cidr`: an IPv4 or IPv6 address with the length of its network prefix.

use std::cmp::Ordering;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::forms::invalid_syntax;
use crate::{Result, error};

#[derive(Clone, Copy, Debug)]
pub struct Inet {
    pub address: IpAddr,
    pub prefix: u8,
}

impl Inet {
    /// A single host.
    pub fn host(address: IpAddr) -> Self {
        Self {
            address,
            prefix: if address.is_ipv4() { 32 } else { 128 },
        }
    }

    /// From 4 or 16 bytes and a prefix that fits them.
    pub(crate) fn from_octets(octets: &[u8], prefix: u8) -> Option<Self> {
        let address = <[u8; 4]>::try_from(octets)
            .map(IpAddr::from)
            .or(<[u8; 16]>::try_from(octets).map(IpAddr::from));
        address
            .ok()
            .map(|address| Self { address, prefix })
            .filter(|inet| prefix <= inet.width())
    }

    pub(crate) fn octets(self) -> Vec<u8> {
        self.bits().to_be_bytes()[16 - usize::from(self.width() / 8)..].to_vec()
    }

    /// The number of bits in the address.
    pub(crate) fn width(self) -> u8 {
        Self::host(self.address).prefix
    }

    pub(crate) fn bits(self) -> u128 {
        match self.address {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        }
    }

    /// Another address of the same family and prefix length.
    pub(crate) fn with_bits(self, bits: u128) -> Self {
        let address = match self.address {
            IpAddr::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
            IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
        };
        Self { address, ..self }
    }

    /// Ones in the bits that follow the prefix.
    pub(crate) fn host_mask(self) -> u128 {
        u128::MAX
            .checked_shr(u32::from(128 - (self.width() - self.prefix)))
            .unwrap_or(0)
    }

    pub(crate) fn network(self) -> Self {
        self.with_bits(self.bits() & !self.host_mask())
    }

    /// Whether `other` is this network or lies within it.
    pub(crate) fn contains(self, other: Self) -> bool {
        self.width() == other.width()
            && self.prefix <= other.prefix
            && (self.bits() ^ other.bits()) & !self.host_mask() == 0
    }

    pub(crate) fn parse(text: &str, is_cidr: bool) -> Result<Self> {
        let invalid = || invalid_syntax(if is_cidr { "cidr" } else { "inet" }, text);
        let (address, prefix) = match text.split_once('/') {
            _ if text.contains('+') => return Err(invalid()),
            Some((address, prefix)) => {
                (address, Some(prefix.parse::<u8>().map_err(|_| invalid())?))
            }
            None => (text, None),
        };
        let inet = match address.parse::<Ipv6Addr>() {
            Ok(address) => Self::from_octets(&address.octets(), prefix.unwrap_or(128)),
            Err(_) => Self::parse_v4(address, prefix, is_cidr),
        };
        match inet.ok_or_else(invalid)? {
            inet if is_cidr && inet != inet.network() => Err(error!(
                INVALID_TEXT_REPRESENTATION,
                "invalid cidr value: \"{text}\""
            )
            .with_detail("Value has bits set to right of mask.")),
            inet => Ok(inet),
        }
    }

    /// A network may leave out its last octets, and then its prefix follows from its class.
    fn parse_v4(address: &str, prefix: Option<u8>, is_cidr: bool) -> Option<Self> {
        let mut octets: Vec<u8> = address
            .splitn(4, '.')
            .map(|octet| octet.parse().ok())
            .collect::<Option<_>>()?;
        let written = octets.len() as u8 * 8;
        let prefix = match (prefix, octets[0]) {
            (Some(prefix), _) if is_cidr || prefix / 8 * 8 <= written => prefix,
            (None, _) if written == 32 => 32,
            (None, ..128) if is_cidr => written,
            (None, 128..192) if is_cidr => written.max(16),
            (None, 192..224) if is_cidr => 24,
            _ => return None,
        };
        octets.resize(4, 0);
        Self::from_octets(&octets, prefix)
    }

    /// The text, which for an `inet` that is a single host leaves out the prefix.
    pub(crate) fn to_text(self, always_prefix: bool) -> String {
        let address = match self.bits() {
            bits @ 0x1_0000..=0xffff_ffff if self.address.is_ipv6() => {
                format!("::{}", Ipv4Addr::from_bits(bits as u32))
            }
            _ => self.address.to_string(),
        };
        if always_prefix || self.prefix < self.width() {
            format!("{address}/{}", self.prefix)
        } else {
            address
        }
    }

    pub(crate) fn sort_key(self) -> (u8, u128, u8, u128) {
        (
            self.width(),
            self.network().bits(),
            self.prefix,
            self.bits(),
        )
    }
}

impl Ord for Inet {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sort_key().cmp(&other.sort_key())
    }
}

crate::value::order_by_cmp!(Inet);

/// Makes a `macaddr8` of a `macaddr`, or the other way round.
pub(crate) fn resize_mac_address(bytes: &[u8]) -> Result<Vec<u8>> {
    match *bytes {
        [a, b, c, d, e, f] => Ok(vec![a, b, c, 0xff, 0xfe, d, e, f]),
        [a, b, c, 0xff, 0xfe, d, e, f] => Ok(vec![a, b, c, d, e, f]),
        _ => Err(error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "macaddr8 data out of range to convert to macaddr"
        )),
    }
}
