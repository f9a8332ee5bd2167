//! Compares two ways of carrying lanes over a WebSocket, on the kernel's TCP and a shaped link.
//!
//! - `datagrams`: QUIC's packets as messages, which is what a node does.
//! - `streams`: TLS with the nodes' keys inside the WebSocket, and the lanes cut into pieces that
//!   leave in the order of their priority.
//!
//! The dialler sends a transfer, and a short message on another lane four times a second.
//!
//! ```text
//! cargo run --release -p siding-net --example tcp_designs -- DESIGN direct|near|far LOSS KILOBYTES
//! ```

#[allow(dead_code)]
#[path = "../src/transport/tls.rs"]
mod tls;

use std::error::Error;
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use siding_fleet::{Direction, Family, Profile, Proxy, RoutedPath};
use siding_net::transport::{TcpDialler, TcpListener};
use siding_store::NodeKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{interval, sleep};
use tokio_websockets::{ClientBuilder, Message, ServerBuilder, WebSocketStream};

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const PIECE: usize = 4000;
const SHORT_INTERVAL: Duration = Duration::from_millis(250);

fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let runtime = tokio::runtime::Runtime::new()?;
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["listen", design, address, pieces] => {
            runtime.block_on(listen(design, address.parse()?, pieces.parse()?))
        }
        ["dial", design, address, proxy, pieces] => {
            let (address, proxy) = (address.parse()?, proxy.parse().ok());
            runtime.block_on(dial(design, address, proxy, pieces.parse()?))
        }
        [design, place, loss, kilobytes] => {
            compare(design, place, loss.parse()?, kilobytes.parse()?)
        }
        _ => Err("see the top of tcp_designs.rs".into()),
    }
}

fn compare(design: &str, place: &str, loss: f64, kilobytes: usize) -> Result {
    let profile = Profile {
        loss,
        ..Profile::POOR
    };
    let path = RoutedPath::shaped(profile, rand::random())?;
    let side = if place == "near" {
        Direction::Up
    } else {
        Direction::Down
    };
    let proxy_address = SocketAddr::new(path.router_address(side, Family::V4), 3128);
    let _proxy = Proxy::tinyproxy(Some(path.router(side)), proxy_address, "")?;
    let proxy = if place == "direct" {
        "none".to_owned()
    } else {
        proxy_address.to_string()
    };
    let address = SocketAddr::new(path.listener_address(Family::V4), 7432);
    let (program, pieces) = (std::env::current_exe()?, kilobytes * 1000 / PIECE);
    let program = program.display();
    let (started, outcome) = std::thread::scope(|scope| {
        let listener = scope.spawn(|| {
            path.listener()
                .run(&format!("{program} listen {design} {address} {pieces}"))
        });
        std::thread::sleep(Duration::from_secs(2));
        let started = path.dialler().run(&format!(
            "{program} dial {design} {address} {proxy} {pieces}"
        ));
        (started, listener.join().expect("the thread only waits"))
    });
    let outcome = outcome?;
    let (finished, delays) = outcome.trim().split_once(' ').ok_or("no figures")?;
    let took = Duration::from_micros(finished.parse::<u64>()? - started?.trim().parse::<u64>()?);
    let bytes = [Direction::Up, Direction::Down].map(|way| path.cable().traffic(way).bytes);
    let carried = (bytes[0] + bytes[1]) as f64 / (kilobytes * 1000) as f64;
    println!("{design} {place} {loss}: {took:.2?}, carried {carried:.3}x, {delays}");
    Ok(())
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as u64
}

fn key() -> Result<Vec<u8>> {
    Ok(NodeKey::from_seed([1; 32])?.to_pkcs8().to_vec())
}

/// Prints when the transfer was whole, and how long the short messages took.
async fn listen(design: &str, address: SocketAddr, pieces: usize) -> Result {
    let mut delays = Vec::new();
    let mut note = |stamp: &[u8]| -> Result {
        delays.push((now() - u64::from_be_bytes(stamp.try_into()?)) / 1000);
        Ok(())
    };
    let finished;
    if design == "datagrams" {
        let mut listener = TcpListener::new(address, &key()?, 16)?;
        let mut link = listener.accept().await.ok_or("no caller")?;
        let mut lanes = link.accept_lanes().await?;
        let transfer = async {
            for _ in 0..pieces {
                lanes.bulk.read(PIECE).await?;
            }
            Result::Ok(())
        };
        let short_messages = async {
            loop {
                note(&lanes.control.read(8).await?)?;
            }
        };
        tokio::select! {
            outcome = transfer => outcome?,
            outcome = short_messages => return outcome,
        }
        finished = now();
    } else {
        let (stream, _) = tokio::net::TcpListener::bind(address)
            .await?
            .accept()
            .await?;
        stream.set_nodelay(true)?;
        let (_, socket) = ServerBuilder::new().accept(stream).await?;
        let tls = rustls::ServerConnection::new(Arc::new(tls::server(&key()?)?))?;
        let mut streams = Streams::start(socket, tls.into()).await?;
        let mut left = pieces;
        while left > 0 {
            match streams.receive().await? {
                (SHORT_LANE, stamp) => note(&stamp)?,
                _ => left -= 1,
            }
        }
        finished = now();
    }
    delays.sort();
    let (median, longest) = (delays[delays.len() / 2], delays[delays.len() - 1]);
    println!("{finished} short messages: median {median} ms, longest {longest} ms");
    Ok(())
}

/// Prints when it started, and sends until the listener has gone.
async fn dial(
    design: &str,
    address: SocketAddr,
    proxy: Option<SocketAddr>,
    pieces: usize,
) -> Result {
    println!("{}", now());
    let mut ticks = interval(SHORT_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    if design == "datagrams" {
        let proxy = proxy.map(|proxy| proxy.to_string().parse()).transpose()?;
        let dialler = TcpDialler::new(&key()?, proxy, tokio::runtime::Handle::current());
        let (peer, usage) = (format!("ws://{address}").parse()?, Arc::default());
        let connected = dialler.connect(&peer, &usage).await?;
        let mut link = dialler.handshake(connected, &peer, usage).await?;
        let mut lanes = link.open_lanes().await?;
        lanes.greeting.write(Bytes::new()).await?;
        tokio::spawn(async move {
            for _ in 0..pieces {
                _ = lanes.bulk.write(Bytes::from_static(&[0; PIECE])).await;
            }
            sleep(Duration::MAX).await;
        });
        while lanes
            .control
            .write(now().to_be_bytes().to_vec().into())
            .await
            .is_ok()
        {
            ticks.tick().await;
        }
        return Ok(());
    }

    let mut stream = TcpStream::connect(proxy.unwrap_or(address)).await?;
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(16 << 10)?;
    if proxy.is_some() {
        stream
            .write_all(format!("CONNECT {address} HTTP/1.1\r\n\r\n").as_bytes())
            .await?;
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(stream.read_u8().await?);
        }
    }
    let builder = ClientBuilder::new().uri(&format!("ws://{address}/"))?;
    let (socket, _) = builder.connect_on(stream).await?;
    let tls = rustls::ClientConnection::new(Arc::new(tls::client(&key()?)?), "siding".try_into()?)?;
    let mut streams = Streams::start(socket, tls.into()).await?;
    let (mut left, mut due) = (pieces, now());
    loop {
        let sent = if now() >= due {
            let stamp = due.to_be_bytes();
            due += SHORT_INTERVAL.as_micros() as u64;
            streams.send(SHORT_LANE, &stamp).await
        } else if left > 0 {
            left -= 1;
            streams.send(BULK_LANE, &[0; PIECE]).await
        } else {
            sleep(Duration::from_millis(1)).await;
            Ok(())
        };
        if sent.is_err() {
            return Ok(());
        }
    }
}

const SHORT_LANE: u8 = 0;
const BULK_LANE: u8 = 1;

/// Lanes over TLS over a WebSocket. A message is one record: a lane's number, and a piece of it.
struct Streams {
    socket: WebSocketStream<TcpStream>,
    tls: rustls::Connection,
}

impl Streams {
    async fn start(socket: WebSocketStream<TcpStream>, tls: rustls::Connection) -> Result<Streams> {
        let mut streams = Streams { socket, tls };
        streams.flush().await?;
        while streams.tls.is_handshaking() {
            streams.fill().await?;
            streams.flush().await?;
        }
        Ok(streams)
    }

    async fn flush(&mut self) -> Result {
        let mut records = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut records)?;
        }
        if !records.is_empty() {
            self.socket.send(Message::binary(records)).await?;
        }
        Ok(())
    }

    async fn fill(&mut self) -> Result {
        let message = self.socket.next().await.ok_or("the socket has closed")??;
        let mut records = &message.as_payload()[..];
        while !records.is_empty() {
            self.tls.read_tls(&mut records)?;
            self.tls.process_new_packets()?;
        }
        Ok(())
    }

    async fn send(&mut self, lane: u8, piece: &[u8]) -> Result {
        self.tls.writer().write_all(&[&[lane], piece].concat())?;
        self.flush().await
    }

    async fn receive(&mut self) -> Result<(u8, Vec<u8>)> {
        self.fill().await?;
        let mut buffer = [0; PIECE + 1];
        let length = self.tls.reader().read(&mut buffer)?;
        Ok((buffer[0], buffer[1..length].to_vec()))
    }
}
