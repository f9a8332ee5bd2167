//! The little HTTP that precedes a WebSocket: a proxy's CONNECT (RFC 9110, 9.3.6), and both sides
//! of the upgrade (RFC 6455, 4).
//!
//! It is done here, and not by the WebSocket library, so that a wrong answer can be explained.

use std::io;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::{StatusCode, Uri};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};

use super::address::{HostPort, PeerAddress, Proxy};
use super::dialler::DialError;
use super::socket::Stream;

/// The limit on a request's or an answer's first line and headers together.
const LARGEST_HEAD: usize = 16 << 10;
const MOST_HEADERS: usize = 100;

/// For a browser or a health check. It says nothing about the node.
const UPGRADE_REQUIRED: &str = "HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nConnection: Upgrade, close\r\nContent-Length: 0\r\n\r\n";

/// What matters of a request's or an answer's head.
#[derive(Default)]
struct Head {
    /// `None` in a request.
    status: Option<StatusCode>,
    /// The names are in lower case.
    headers: Vec<(String, String)>,
}

#[derive(Clone, Copy)]
enum Kind {
    Request,
    Answer,
}

impl Head {
    /// Fails with `InvalidData` as soon as the bytes cannot be HTTP.
    async fn read(stream: &mut Stream, kind: Kind) -> io::Result<Head> {
        let mut bytes = Vec::new();
        loop {
            let more = stream.fill_buf().await?;
            if more.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let (old_length, new_length) = (bytes.len(), more.len());
            // Only a line's end can end a head. Parsing at each byte would take quadratic time.
            let is_worth_parsing = bytes.is_empty() || more.contains(&b'\n');
            bytes.extend_from_slice(more);
            if is_worth_parsing && let Some((head, length)) = Head::parse(&bytes, kind)? {
                stream.consume(length - old_length);
                return Ok(head);
            }
            if bytes.len() > LARGEST_HEAD {
                return Err(io::ErrorKind::InvalidData.into());
            }
            stream.consume(new_length);
        }
    }

    /// The head and its length, or `None` if it is not whole yet.
    fn parse(bytes: &[u8], kind: Kind) -> io::Result<Option<(Head, usize)>> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut head = Head::default();
        let parsed = match kind {
            Kind::Request => httparse::Request::new(&mut headers).parse(bytes),
            Kind::Answer => {
                let mut answer = httparse::Response::new(&mut headers);
                let parsed = answer.parse(bytes);
                head.status = answer.code.and_then(|code| StatusCode::from_u16(code).ok());
                parsed
            }
        };
        let length = match parsed {
            Ok(httparse::Status::Complete(length)) => length,
            Ok(httparse::Status::Partial) => return Ok(None),
            Err(_) => return Err(io::ErrorKind::InvalidData.into()),
        };
        for header in headers.iter().filter(|header| !header.name.is_empty()) {
            let value = String::from_utf8_lossy(header.value).into_owned();
            head.headers.push((header.name.to_ascii_lowercase(), value));
        }
        Ok(Some((head, length)))
    }

    fn header(&self, wanted: &str) -> Option<&str> {
        let (_, value) = self.headers.iter().find(|(name, _)| name == wanted)?;
        Some(value)
    }

    /// The status, and where a redirect leads. The text goes into logs, so it has none of the
    /// server's own words but that host's name.
    fn summary(&self) -> String {
        let mut text = match self.status {
            Some(status) => format!("HTTP {status}"),
            None => "HTTP".to_owned(),
        };
        let location = self
            .header("location")
            .and_then(|to| to.parse::<Uri>().ok());
        if let Some(host) = location.as_ref().and_then(Uri::host) {
            text += &format!(", to {host:.100}");
        }
        text
    }
}

/// Sends a request, and reads the head of the answer. `whom` names the other end for errors.
async fn ask(stream: &mut Stream, request: &str, whom: &str) -> Result<Head, DialError> {
    let exchange = async {
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        Head::read(stream, Kind::Answer).await
    };
    exchange.await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => DialError::Obstacle(format!(
            "what answers at {whom} does not speak HTTP; check the port"
        )),
        _ => DialError::Unreachable(format!(
            "the TCP connection to {whom} was closed without an answer"
        )),
    })
}

/// Has the proxy at the other end of `stream` connect it to `server`. The proxy gets the name, and
/// looks it up, since a network that demands a proxy often has no DNS for its clients.
pub(super) async fn connect(
    stream: &mut Stream,
    proxy: &Proxy,
    server: &HostPort,
) -> Result<(), DialError> {
    let mut request = format!("CONNECT {server} HTTP/1.1\r\nHost: {server}\r\n");
    if let Some(authorization) = &proxy.authorization {
        request += &format!("Proxy-Authorization: {authorization}\r\n");
    }
    request += "\r\n";
    let answer = ask(stream, &request, "the proxy's address").await;
    let answer = answer.map_err(DialError::into_obstacle)?;
    let summary = answer.summary();
    let text = match answer.status.map_or(0, |status| status.as_u16()) {
        200..=299 => return Ok(()),
        // Some proxies answer a wrong password with 401.
        401 | 407 if proxy.authorization.is_some() => {
            format!("the proxy refused the user and password in --proxy ({summary})")
        }
        401 | 407 => format!(
            "the proxy refused the connection for want of a password ({summary}); \
             give --proxy as http://USER:PASSWORD@HOST:PORT"
        ),
        300..=399 | 511 => captive_portal(&summary),
        500..=599 => format!("the proxy could not reach the peer ({summary})"),
        _ => format!(
            "the proxy refused the connection ({summary}); it may allow only some hosts, or only port 443"
        ),
    };
    Err(DialError::Obstacle(text))
}

/// Asks the server at the other end of `stream` to speak WebSocket.
pub(super) async fn upgrade(stream: &mut Stream, peer: &PeerAddress) -> Result<(), DialError> {
    let key = BASE64_STANDARD.encode(rand::random::<[u8; 16]>());
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\r\n",
        peer.path,
        peer.host_header()
    );
    let answer = ask(stream, &request, "the peer's address").await?;
    let summary = answer.summary();
    let is_accepted = answer.header("sec-websocket-accept") == Some(&accept_key(&key));
    let text = match answer.status.map_or(0, |status| status.as_u16()) {
        101 if is_accepted => return Ok(()),
        200..=399 | 511 => captive_portal(&summary),
        426 => format!(
            "the peer was not asked for a WebSocket ({summary}); \
             a proxy on the way must pass on the headers Upgrade and Connection"
        ),
        502..=504 => format!("the reverse proxy could not reach the peer ({summary})"),
        _ => format!(
            "a web server, proxy or captive portal refused the WebSocket ({summary}); check the path in --peer"
        ),
    };
    Err(DialError::Obstacle(text))
}

fn captive_portal(summary: &str) -> String {
    format!(
        "a captive portal or another web server answered in the peer's place ({summary}); \
         log in to this network, or check --peer"
    )
}

/// Answers a caller's request for a WebSocket, whatever its path: a reverse proxy may change that.
pub(super) async fn accept_upgrade(stream: &mut Stream) -> io::Result<()> {
    let request = Head::read(stream, Kind::Request).await?;
    let is_upgrade = request
        .header("upgrade")
        .is_some_and(|protocol| protocol.eq_ignore_ascii_case("websocket"));
    match request.header("sec-websocket-key") {
        Some(key) if is_upgrade && request.header("sec-websocket-version") == Some("13") => {
            let answer = format!(
                "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
                 Sec-WebSocket-Accept: {}\r\n\r\n",
                accept_key(key)
            );
            stream.write_all(answer.as_bytes()).await
        }
        _ => {
            stream.write_all(UPGRADE_REQUIRED.as_bytes()).await?;
            Err(io::Error::other("the caller asked for no WebSocket"))
        }
    }
}

/// What shows that a server has understood the request with this key (RFC 6455, 4.2.2).
fn accept_key(key: &str) -> String {
    let text = format!("{key}258EAFA5-E914-47DA-95CA-C5AB0DC85B11");
    BASE64_STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::super::socket::buffered;
    use super::*;

    #[test]
    fn the_accept_key_is_the_one_in_the_standard() {
        let accepted = accept_key("dGhlIHNhbXBsZSBub25jZQ==");
        assert_eq!(accepted, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
    }

    #[tokio::test]
    async fn a_head_is_read_to_its_end_and_no_further_however_it_is_cut() {
        let sent = b"HTTP/1.1 302 Go\r\nLocation: https://portal.example/?id=1\r\n\r\nrest";
        for piece in 1..=sent.len() {
            let (near, mut far) = tokio::io::duplex(piece);
            tokio::spawn(async move { far.write_all(sent).await });
            let mut stream = buffered(near);
            let head = Head::read(&mut stream, Kind::Answer).await.unwrap();
            assert_eq!(head.summary(), "HTTP 302 Found, to portal.example");
            let mut rest = String::new();
            stream.read_to_string(&mut rest).await.unwrap();
            assert_eq!(rest, "rest");
        }
    }
}
