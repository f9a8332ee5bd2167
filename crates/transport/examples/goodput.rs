//! Measures how much of an emulated link the transport fills, from the first dial to the last byte.
//!
//! ```text
//! cargo run --release -p siding-transport --example goodput -- PROFILE KILOBYTES_UP KILOBYTES_DOWN [SEEDS]
//! ```
//!
//! The seeds run side by side. On `shared-yard` they share one link.

use std::error::Error;
use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_fleet::{Direction, Profile};
use siding_store::NodeKey;
use siding_transport::{Dialler, Identity, Link, Listener};
use tokio::task::JoinSet;

const FRAME: usize = 10_000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [profile, up, down, rest @ ..] = &arguments[..] else {
        return Err("see the top of goodput.rs".into());
    };
    let profile: Profile = profile.parse()?;
    let (up, down) = (up.parse::<usize>()? * 1000, down.parse::<usize>()? * 1000);
    let seeds = rest.first().map_or(Ok(5), |seeds| seeds.parse())?;
    let nowhere = UdpSocket::bind("127.0.0.1:0")?;
    let wire = Arc::new(siding_fleet::Link::start(
        nowhere.local_addr()?,
        profile,
        0,
    )?);
    let runs: JoinSet<_> = (0..seeds)
        .map(|seed| run(profile, wire.clone(), seed, up, down))
        .collect();
    let mut lines = runs
        .join_all()
        .await
        .into_iter()
        .collect::<io::Result<Vec<_>>>()?;
    lines.sort();
    lines.iter().for_each(|(_, line)| println!("{line}"));
    Ok(())
}

async fn run(
    profile: Profile,
    wire: Arc<siding_fleet::Link>,
    seed: u64,
    up: usize,
    down: usize,
) -> io::Result<(Duration, String)> {
    let key = NodeKey::from_seed([1; 32])
        .map_err(io::Error::other)?
        .to_pkcs8();
    let key = Identity::new(&key, b"any fleet")?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let emulator = if profile == Profile::SHARED_YARD {
        wire.beside(socket.local_addr()?, seed)?
    } else {
        siding_fleet::Link::start(socket.local_addr()?, profile, seed)?
    };
    let mut listener = Listener::new(socket, &key)?;
    let dialler = Dialler::new(&key)?;

    let started = Instant::now();
    let dialled = async { exchange(dialler.dial(emulator.address()).await?, up, down).await };
    let accepted = async {
        exchange(
            listener.accept().await.ok_or(io::ErrorKind::NotConnected)?,
            down,
            up,
        )
        .await
    };
    let (dialled, accepted) = tokio::try_join!(dialled, accepted)?;

    let elapsed = dialled.max(accepted) - started;
    let share = profile.time_to_send(up.max(down) as u64).as_secs_f64() / elapsed.as_secs_f64();
    let refused = emulator.traffic(Direction::Up).refused_bytes
        + emulator.traffic(Direction::Down).refused_bytes;
    let [carried, refused] =
        [emulator.bytes(), refused].map(|bytes| bytes as f64 / (up + down) as f64);
    let line = format!(
        "{elapsed:.2?}: {:.0}% of the link, carried {carried:.3}x, refused {refused:.3}x",
        share * 100.0
    );
    Ok((elapsed, line))
}

/// Sends and receives so many bytes, and tells when the last arrived.
async fn exchange(mut link: Link, send: usize, receive: usize) -> io::Result<Instant> {
    let line = link.line.clone();
    tokio::spawn(async move { line.watch().await });
    let mut ours = link.open_lanes().await?;
    ours.greeting.write(Bytes::new()).await?;
    let sending = async {
        for _ in 0..send / FRAME {
            ours.bulk.write(Bytes::from_static(&[0; FRAME])).await?;
        }
        ours.bulk.flush().await
    };
    let receiving = async {
        let mut theirs = link.accept_lanes().await?;
        for _ in 0..receive / FRAME {
            theirs.bulk.read(FRAME).await?;
        }
        Ok((Instant::now(), theirs))
    };
    let ((), (finished, theirs)) = tokio::try_join!(sending, receiving)?;
    // The other side may still be waiting for acknowledgements.
    std::mem::forget((ours, theirs));
    Ok(finished)
}
