//! Single attempts at a handshake, with chosen packets lost or a crowd in the way.

use std::net::SocketAddr;
use std::time::Duration;

use siding_fleet::{Direction, Link, Profile};
use siding_store::NodeKey;
use siding_transport::{
    DialError, Dialler, Identity, Listener, OtherFleet, TcpDialler, TcpListener,
};
use tokio::net::UdpSocket;
use tokio::time::timeout;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn key() -> Identity {
    identity(1, b"our fleet")
}

fn identity(seed: u8, fleet_secret: &[u8]) -> Identity {
    let key = NodeKey::from_seed([seed; 32]).unwrap();
    Identity::new(&key.to_pkcs8(), fleet_secret).unwrap()
}

/// Relays packets to `listener` and back, but for the `lost`-th in one direction, counted from 1.
async fn relay(socket: UdpSocket, listener: SocketAddr, lossy: Direction, lost: usize) {
    let (mut packet, mut dialler, mut count) = ([0; 2048], None, 0);
    while let Ok((length, from)) = socket.recv_from(&mut packet).await {
        let (direction, to) = if from == listener {
            (Direction::Down, dialler.unwrap())
        } else {
            dialler = Some(from);
            (Direction::Up, listener)
        };
        if direction == lossy {
            count += 1;
            if count == lost {
                continue;
            }
        }
        socket.send_to(&packet[..length], to).await.unwrap();
    }
}

async fn connect_despite(direction: Direction, lost: usize) {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let front = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = front.local_addr().unwrap();
    tokio::spawn(relay(front, socket.local_addr().unwrap(), direction, lost));
    let mut listener = Listener::new(socket, &key()).unwrap();
    let dialler = Dialler::new(&key()).unwrap();

    let _link = dialler.dial(address).await.unwrap();
    timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
}

#[tokio::test]
async fn each_flight_of_a_handshake_is_retransmitted() {
    tokio::join!(
        connect_despite(Direction::Up, 1),
        connect_despite(Direction::Down, 1),
        connect_despite(Direction::Up, 2),
    );
}

/// The destination connection id of the next Initial packet, which tells attempts apart.
async fn next_attempt(socket: &UdpSocket) -> Vec<u8> {
    let mut packet = [0; 2048];
    let length = timeout(PATIENCE, socket.recv(&mut packet)).await;
    assert_eq!(length.unwrap().unwrap(), 1200, "every path must take it");
    // A long header starts with a byte of flags, four of version, and the id's length.
    packet[6..6 + usize::from(packet[5])].to_vec()
}

#[tokio::test]
async fn an_attempt_that_was_dropped_sends_no_more() {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let dialler = Dialler::new(&key()).unwrap();
    let dropped = tokio::spawn(dialler.clone().dial(address));
    next_attempt(&socket).await;
    dropped.abort();

    // Had the first attempt gone on, its retransmissions would come before those of the second.
    tokio::spawn(dialler.dial(address));
    let kept = next_attempt(&socket).await;
    for _ in 0..2 {
        assert_eq!(next_attempt(&socket).await, kept);
    }
}

/// Begins handshakes whose answers go unheard, until the listener asks for proof of an address.
async fn crowd(listener: SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    let dialler = Dialler::new(&key()).unwrap();
    let mut packet = [0; 2048];
    loop {
        let attempt = tokio::spawn(dialler.clone().dial(address));
        let (length, from) = socket.recv_from(&mut packet).await.unwrap();
        attempt.abort();
        let is_retry = packet[0] & 0xf0 == 0xf0;
        if from != listener {
            socket.send_to(&packet[..length], listener).await.unwrap();
        } else if is_retry {
            return;
        }
    }
}

#[tokio::test]
async fn a_caller_with_a_long_round_trip_can_prove_its_address() {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let mut listener = Listener::new(socket, &key()).unwrap();
    crowd(address).await;

    let profile = Profile {
        round_trip: Duration::from_secs(4),
        ..Profile::PERFECT
    };
    let slow = Link::start(address, profile, 1).unwrap();
    let dialler = Dialler::new(&key()).unwrap();
    let _link = dialler.dial(slow.address()).await.unwrap();
    timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
}

/// A key is shown only in a link, and the member's call shows that the stranger's made none.
#[tokio::test]
async fn no_link_is_made_between_fleets_whichever_calls() {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let udp_address = socket.local_addr().unwrap();
    let mut udp = Listener::new(socket, &key()).unwrap();
    let port = siding_fleet::Port::claim().unwrap();
    let mut tcp = TcpListener::new(port.address(), &key(), 16).unwrap();
    let call = async |identity: Identity| {
        let by_udp = Dialler::new(&identity).unwrap().dial(udp_address).await;
        let dialler = TcpDialler::new(identity, None, tokio::runtime::Handle::current());
        let (peer, usage) = (port.address().into(), Default::default());
        let connected = dialler.connect(&peer, &usage).await.unwrap();
        (by_udp, dialler.handshake(connected, &peer, usage).await)
    };

    let (by_udp, by_tcp) = call(identity(2, b"their fleet")).await;
    assert!(OtherFleet::caused(&by_udp.err().unwrap()));
    assert_eq!(by_tcp.err(), Some(DialError::OtherFleet));
    let _links = call(identity(3, b"our fleet")).await;
    let member = NodeKey::from_seed([3; 32]).unwrap().id().0;
    assert_eq!(udp.accept().await.unwrap().line.peer_key, member);
    assert_eq!(tcp.accept().await.unwrap().line.peer_key, member);
}
