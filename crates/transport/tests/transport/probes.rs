//! The datagrams that travel beside QUIC's, and a connection that follows its peer about.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_fleet::Profile;
use siding_transport::{Dialler, FrameReader, FrameWriter, Link, Listener};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::handshakes::key;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn listen(address: SocketAddr) -> (Listener, u16) {
    let socket = std::net::UdpSocket::bind(address).unwrap();
    let port = socket.local_addr().unwrap().port();
    (Listener::new(socket, &key()).unwrap(), port)
}

/// A lane from the dialler to the listener.
struct Lane {
    writer: FrameWriter,
    reader: FrameReader,
    dialled: Link,
    accepted: Link,
}

impl Lane {
    async fn open(mut dialled: Link, listener: &mut Listener) -> Lane {
        let mut ours = dialled.open_lanes().await.unwrap();
        ours.greeting.write(Bytes::new()).await.unwrap();
        let mut accepted = listener.accept().await.unwrap();
        let theirs = accepted.accept_lanes().await.unwrap();
        Lane {
            writer: ours.bulk,
            reader: theirs.bulk,
            dialled,
            accepted,
        }
    }

    async fn assert_carries(&mut self) {
        let frame = Bytes::from(vec![7; 200_000]);
        self.writer.write(frame.clone()).await.unwrap();
        let read = timeout(PATIENCE, self.reader.read(frame.len())).await;
        assert_eq!(read.unwrap().unwrap(), frame);
    }
}

#[tokio::test]
async fn a_stranger_gets_back_no_more_than_it_sent_and_nothing_that_it_did_not_know() {
    let (_listener, port) = listen((Ipv4Addr::LOCALHOST, 0).into());
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    stranger.connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut replies = 0;
    for first in 0..=u8::MAX {
        for length in [1, 3, 4, 5, 7, 20, 21, 100] {
            let mut sent = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
            sent[0] = first;
            stranger.send(&sent).await.unwrap();
            // A last probe, whose answer shows that there are no more replies to come.
            stranger.send(&[2, 0, 0, 99]).await.unwrap();
            loop {
                let mut reply = [0; 2048];
                let size = timeout(PATIENCE, stranger.recv(&mut reply)).await;
                let reply = &reply[..size.unwrap().unwrap()];
                if reply == [4, 0, 0, 99] {
                    break;
                }
                assert!(reply.len() <= sent.len());
                assert_eq!(reply[1..3], sent[1..3], "{reply:?} to {sent:?}");
                // Or two nodes could be made to reply to each other for ever.
                assert!(matches!(reply[0], 4 | 5) && !matches!(first, 3..=5));
                replies += 1;
            }
        }
    }
    assert!(replies > 0);
}

#[tokio::test]
async fn a_connection_goes_from_ipv4_to_ipv6() {
    let (mut listener, port) = listen((Ipv6Addr::UNSPECIFIED, 0).into());
    let direct = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let by_ipv4 = siding_fleet::Link::start(direct, Profile::PERFECT, 1).unwrap();
    let by_ipv6 = SocketAddr::from((Ipv6Addr::LOCALHOST, port));
    let dialler = Dialler::new(&key()).unwrap();
    let target = dialler.target(Arc::default());
    target.set_addresses([by_ipv4.address(), by_ipv6]);
    let link = dialler.call(&target, by_ipv4.address(), None).await;
    let mut lane = Lane::open(link.unwrap(), &mut listener).await;
    lane.assert_carries().await;

    by_ipv4.cut();
    lane.assert_carries().await;
    assert!(lane.accepted.line.present_address().is_ipv6());
    assert_eq!(lane.dialled.line.present_address(), by_ipv6);
}

#[tokio::test]
async fn a_packet_that_is_played_again_from_elsewhere_does_not_divert_a_connection() {
    let (mut listener, port) = listen((Ipv4Addr::LOCALHOST, 0).into());
    let depot = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let relay = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let thief = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut packet, mut dialler) = ([0; 2048], depot);
        while let Ok((length, from)) = relay.recv_from(&mut packet).await {
            if from == depot {
                relay.send_to(&packet[..length], dialler).await.unwrap();
                continue;
            }
            dialler = from;
            relay.send_to(&packet[..length], depot).await.unwrap();
            if packet[0] & 0x80 == 0 {
                thief.send_to(&packet[..length], depot).await.unwrap();
                packet[length - 1] ^= 1;
                thief.send_to(&packet[..length], depot).await.unwrap();
            }
        }
    });
    let link = Dialler::new(&key()).unwrap().dial(address).await;
    let mut lane = Lane::open(link.unwrap(), &mut listener).await;
    for _ in 0..5 {
        // Each fits the listener's socket, so that no original is dropped and its copy taken.
        lane.writer.write(Bytes::from_static(b"row")).await.unwrap();
        lane.writer.flush().await.unwrap();
        assert_eq!(lane.accepted.line.present_address(), address);
    }
}
