//! `--http-listen`: a status page, `/metrics` and `/healthz`.
//!
//! Three read-only pages need no web framework. Each request gets a thread, a time limit and one answer. None of them
//! shows a row, so there is no login; but they do name the peers, so the port belongs on a trusted network.

mod metrics;
mod page;

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use siding_net::Network;
use siding_wire::Server;

const REQUEST_TIME: Duration = Duration::from_secs(5);
const REQUEST_SIZE: usize = 8192;
const REQUESTS_AT_ONCE: usize = 64;

/// What the pages report on.
pub struct Sources {
    pub name: String,
    pub network: Arc<Network>,
    pub server: Arc<Server>,
}

pub fn start(listener: TcpListener, sources: Sources) -> io::Result<()> {
    let sources = Arc::new(sources);
    thread::Builder::new().name("http".into()).spawn(move || {
        for stream in listener.incoming() {
            match stream {
                // Each running request holds one reference.
                Ok(stream) if Arc::strong_count(&sources) <= REQUESTS_AT_ONCE => {
                    let sources = sources.clone();
                    let _ = thread::Builder::new().spawn(move || answer(stream, &sources));
                }
                Ok(_) => {}
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    })?;
    Ok(())
}

fn answer(mut stream: TcpStream, sources: &Sources) -> io::Result<()> {
    const TEXT: &str = "text/plain; charset=utf-8";
    let head = read_head(&mut stream)?;
    let mut words = head.split([' ', '?']);
    let (method, path) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
    let (status, kind, body) = match path {
        _ if !matches!(method, "GET" | "HEAD") => ("405 Method Not Allowed", TEXT, "only GET is allowed\n".into()),
        "/" => ("200 OK", "text/html; charset=utf-8", page::render(sources)),
        "/metrics" => ("200 OK", "text/plain; version=0.0.4; charset=utf-8", metrics::render(sources)),
        "/healthz" => match sources.network.readiness() {
            Ok(()) => ("200 OK", TEXT, "ok\n".into()),
            Err(reason) => ("503 Service Unavailable", TEXT, format!("{reason}\n")),
        },
        _ => ("404 Not Found", TEXT, "there are /, /metrics and /healthz\n".into()),
    };
    let headers = format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close\r\n", body.len());
    stream.set_write_timeout(Some(REQUEST_TIME))?;
    stream.write_all(
        format!("HTTP/1.1 {status}\r\n{headers}\r\n{}", if method == "HEAD" { "" } else { &body }).as_bytes(),
    )
}

fn read_head(stream: &mut TcpStream) -> io::Result<String> {
    let deadline = Instant::now() + REQUEST_TIME;
    let (mut head, mut length) = ([0; REQUEST_SIZE], 0);
    while !head[..length].windows(4).any(|end| end == b"\r\n\r\n") {
        // A time-out of zero is an error, as is reading nothing because the buffer is full.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut head[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => length += count,
        }
    }
    Ok(String::from_utf8_lossy(&head[..length]).into_owned())
}
