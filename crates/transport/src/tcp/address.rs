//! The forms of `--peer` and `--proxy`.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use percent_encoding::percent_decode_str;

/// A host's name or address, and a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct HostPort {
    /// An IPv6 address has its brackets.
    host: String,
    pub port: u16,
}

impl HostPort {
    fn parse(text: &str, default_port: Option<u16>) -> Option<HostPort> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') => {
                (host, port.parse::<NonZeroU16>().ok()?.get())
            }
            _ => (text, default_port?),
        };
        // It goes into HTTP requests as it is.
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._:%[]".contains(&byte);
        if host.is_empty() || !host.bytes().all(is_allowed) {
            return None;
        }
        let host = host.to_owned();
        Some(HostPort { host, port })
    }

    /// The name or the address, without brackets.
    pub fn host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// How the text of a `--peer` says to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scheme {
    /// `HOST:PORT`: UDP, or else a WebSocket at the same address.
    Either,
    /// `ws://`.
    Plain,
    /// `wss://`.
    Tls,
}

/// A `--peer`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    pub(super) scheme: Scheme,
    pub(super) server: HostPort,
    /// What to ask for in the request. It starts with a slash.
    pub(super) path: String,
}

impl PeerAddress {
    /// Whether the peer may be dialled by UDP too.
    pub fn has_udp(&self) -> bool {
        self.scheme == Scheme::Either
    }

    /// The value of the `Host` header, which leaves out a port that goes without saying.
    pub(super) fn host_header(&self) -> String {
        match (self.scheme, self.server.port) {
            (Scheme::Tls, 443) | (Scheme::Plain | Scheme::Either, 80) => self.server.host.clone(),
            _ => self.server.to_string(),
        }
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> PeerAddress {
        let text = address.to_string();
        let (host, _) = text.rsplit_once(':').expect("the port comes last");
        PeerAddress {
            scheme: Scheme::Either,
            server: HostPort {
                host: host.to_owned(),
                port: address.port(),
            },
            path: "/".to_owned(),
        }
    }
}

impl FromStr for PeerAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<PeerAddress, String> {
        let malformed = || {
            format!(
                "--peer {text} is not of the form HOST:PORT, ws://HOST:PORT/PATH or wss://HOST:PORT/PATH"
            )
        };
        let (scheme, default_port, rest) = match text.split_once("://") {
            None => (Scheme::Either, None, text),
            Some((name, rest)) => match name.to_ascii_lowercase().as_str() {
                "ws" => (Scheme::Plain, Some(80), rest),
                "wss" => (Scheme::Tls, Some(443), rest),
                _ => return Err(malformed()),
            },
        };
        let (server, path) = match rest.split_once('/') {
            Some(parts) if scheme != Scheme::Either => parts,
            _ => (rest, ""),
        };
        if server.contains('@') {
            return Err("--peer takes no user or password: a node proves its key".to_owned());
        }
        if !path.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(malformed());
        }
        Ok(PeerAddress {
            scheme,
            server: HostPort::parse(server, default_port).ok_or_else(malformed)?,
            path: format!("/{path}"),
        })
    }
}

/// A `--proxy`. It has no `Debug`, so that the password stays out of logs.
#[derive(Clone)]
pub struct Proxy {
    pub(super) server: HostPort,
    pub(super) uses_tls: bool,
    /// The value of the `Proxy-Authorization` header.
    pub(super) authorization: Option<String>,
}

impl FromStr for Proxy {
    type Err = String;

    fn from_str(text: &str) -> Result<Proxy, String> {
        // It does not repeat the text, which may hold a password.
        let malformed = || "--proxy is not of the form http://[USER:PASSWORD@]HOST:PORT".to_owned();
        let (scheme, rest) = text.split_once("://").unwrap_or(("http", text));
        let (uses_tls, default_port) = match scheme.to_ascii_lowercase().as_str() {
            "http" => (false, 80),
            "https" => (true, 443),
            _ => return Err(malformed()),
        };
        // The last one, because people forget to escape an @ in their password.
        let (authorization, server) = match rest.rsplit_once('@') {
            Some((login, server)) => (Some(basic_authorization(login)), server),
            None => (None, rest),
        };
        let server = HostPort::parse(server.trim_end_matches('/'), Some(default_port));
        Ok(Proxy {
            server: server.ok_or_else(malformed)?,
            uses_tls,
            authorization,
        })
    }
}

/// Turns a URL's `USER:PASSWORD` into the credentials of RFC 7617.
fn basic_authorization(login: &str) -> String {
    let mut credentials = Vec::from_iter(percent_decode_str(login));
    if !login.contains(':') {
        credentials.push(b':');
    }
    format!("Basic {}", BASE64_STANDARD.encode(credentials))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forms_of_a_peer() {
        for (text, has_udp, server, host_header, path) in [
            ("depot:7432", true, "depot:7432", "depot:7432", "/"),
            ("[::1]:7432", true, "[::1]:7432", "[::1]:7432", "/"),
            ("ws://depot", false, "depot:80", "depot", "/"),
            ("ws://depot:443/", false, "depot:443", "depot:443", "/"),
            ("WSS://[::1]/a/b?c", false, "[::1]:443", "[::1]", "/a/b?c"),
        ] {
            let peer: PeerAddress = text.parse().unwrap();
            assert_eq!(peer.has_udp(), has_udp);
            assert_eq!(peer.server.to_string(), server);
            assert_eq!(peer.host_header(), host_header);
            assert_eq!(peer.path, path);
        }
        for text in [
            "depot",
            "depot:0",
            ":7432",
            "depot:7432/sync",
            "http://depot:80",
            "ws://",
            "ws://depot/a b",
            "ws://a\r\nb/",
            "wss://user:secret@depot/",
        ] {
            let error = text.parse::<PeerAddress>().unwrap_err();
            assert!(!error.contains("secret"), "{error}");
        }
    }

    #[test]
    fn a_proxys_password_is_decoded_and_never_repeated() {
        for text in ["http://ann:p%40s/s@gate:3128/", "ann:p@s/s@gate:3128"] {
            let proxy: Proxy = text.parse().unwrap();
            assert_eq!(proxy.server.to_string(), "gate:3128");
            let expected = format!("Basic {}", BASE64_STANDARD.encode("ann:p@s/s"));
            assert_eq!(proxy.authorization, Some(expected));
        }
        for text in ["socks5://ann:secret@gate:1080", "http://ann:secret"] {
            let error = text.parse::<Proxy>().err().unwrap();
            assert!(!error.contains("secret"), "{error}");
        }
    }
}
