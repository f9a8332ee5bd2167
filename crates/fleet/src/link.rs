//! The link emulator: a UDP relay that delays, drops and counts packets.
//!
//! A node is given the link's address as its peer. Like a home router, the link opens one socket towards the target
//! for each address that it hears from, so a node that restarts or redials from a new port is followed. All of them
//! share the link's rate. Every link of a process runs on the same few threads.

mod access;
mod cable;
mod model;
mod profile;
mod tcp;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

pub use access::{Access, Alias};
pub use cable::ShapedCable;
pub use model::{Direction, Traffic};
use model::{Model, SOURCE_ADDRESSES};
pub use profile::{Outages, Profile};
pub use tcp::TcpRelay;

/// A dialler's socket is closed once it has been silent for this long and another dialler turns up.
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// Larger than any packet that the model lets through, so that an oversized one is refused rather than cut short.
const PACKET_BUFFER: usize = 2048;
/// Room for a sender's burst, so that only the model drops packets.
const SOCKET_BUFFER: usize = 4 << 20;
const NICENESS: i32 = -20;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 8).max(1));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(threads)
        .thread_name("link")
        .on_thread_start(take_precedence)
        .enable_all()
        .build()
        .expect("the links' threads should start")
});

/// Has this thread run before the nodes' threads, where the system allows that. It needs little time, but after each wake-up it
/// would otherwise queue behind them, which on a busy machine adds up to a second to every packet of every link.
fn take_precedence() {
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
}

/// An emulated link to one address. It closes when dropped.
pub struct Link {
    address: SocketAddr,
    target: SocketAddr,
    shared: Arc<Shared>,
    relay: AbortHandle,
}

struct Shared {
    started: Instant,
    model: Mutex<Model>,
}

impl Shared {
    fn rebindings(&self) -> u32 {
        self.model.lock().rebindings(self.started.elapsed())
    }
}

impl Link {
    /// Opens a link to `target`. The seed fixes which packets are lost, and when a flapping link is down.
    pub fn start(target: SocketAddr, profile: Profile, seed: u64) -> io::Result<Self> {
        Self::open(target, Instant::now(), Model::new(profile, seed))
    }

    /// Opens a link to `target` that shares this one's rate and queue, as one radio does for two
    /// peers. It is cut and counted by itself, and should be given the same profiles.
    pub fn beside(&self, target: SocketAddr, seed: u64) -> io::Result<Self> {
        let model = self.shared.model.lock().beside(seed);
        Self::open(target, self.shared.started, model)
    }

    fn open(target: SocketAddr, started: Instant, model: Model) -> io::Result<Self> {
        let _runtime = RUNTIME.enter();
        Self::open_at(open_socket(Ipv4Addr::LOCALHOST)?, target, started, model)
    }

    fn open_at(
        front: Arc<UdpSocket>,
        target: SocketAddr,
        started: Instant,
        model: Model,
    ) -> io::Result<Self> {
        let address = front.local_addr()?;
        let shared = Arc::new(Shared {
            started,
            model: Mutex::new(model),
        });
        let relay = RUNTIME
            .spawn(relay_up(shared.clone(), front, target))
            .abort_handle();
        Ok(Self {
            address,
            target,
            shared,
            relay,
        })
    }

    /// The address to give a node as its peer, in place of the target's.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Loses every packet from now on, those under way included.
    pub fn cut(&self) {
        self.cut_one_way(Direction::Up);
        self.cut_one_way(Direction::Down);
    }

    /// Loses every packet that goes one way.
    pub fn cut_one_way(&self, direction: Direction) {
        self.shared.model.lock().cut(direction);
    }

    /// Undoes any cut.
    pub fn heal(&self) {
        self.shared.model.lock().heal(self.shared.started.elapsed());
    }

    /// Gives every dialler a new source address, as a NAT that has forgotten it does. What the
    /// target sends to the old one is lost.
    pub fn rebind(&self) {
        self.shared.model.lock().rebind();
    }

    /// The same with a new port at the same address.
    pub fn rebind_port(&self) {
        self.shared.model.lock().rebind_port();
    }

    /// Drops all UDP from now on, or stops doing so. Healing does not change this.
    pub fn block_udp(&self, is_blocked: bool) {
        self.shared.model.lock().blocks_udp = is_blocked;
    }

    /// Passes TCP too, while the relay lasts. This fails if the link's port is taken for TCP.
    pub fn relay_tcp(&self) -> io::Result<TcpRelay> {
        TcpRelay::start(self.address, self.target, self.shared.clone())
    }

    /// Changes how the link treats packets from now on.
    pub fn set_profile(&self, profile: Profile) {
        self.shared
            .model
            .lock()
            .set_profile(self.shared.started.elapsed(), profile);
    }

    /// Drops larger IP packets that go this way, without a word to their sender. The MTU starts at
    /// 1500, and neither healing nor a new profile changes it.
    pub fn set_mtu(&self, direction: Direction, mtu: u16) {
        self.shared.model.lock().set_mtu(direction, mtu);
    }

    /// What has gone one way since the link started or was last reset.
    pub fn traffic(&self, direction: Direction) -> Traffic {
        self.shared.model.lock().traffic(direction)
    }

    /// The bytes of both directions together.
    pub fn bytes(&self) -> u64 {
        self.traffic(Direction::Up).bytes + self.traffic(Direction::Down).bytes
    }

    /// Starts counting from zero.
    pub fn reset_traffic(&self) {
        self.shared.model.lock().reset_traffic();
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.relay.abort();
    }
}

struct Packet {
    arrival: Instant,
    socket: Arc<UdpSocket>,
    destination: SocketAddr,
    payload: Vec<u8>,
}

/// The way in to one direction of a link.
#[derive(Clone)]
struct Lane {
    shared: Arc<Shared>,
    direction: Direction,
    under_way: mpsc::UnboundedSender<Packet>,
}

impl Lane {
    /// The channel needs no bound of its own, since the model's queue bounds what enters it.
    fn open(shared: &Arc<Shared>, direction: Direction, tasks: &mut JoinSet<()>) -> Self {
        let (under_way, packets) = mpsc::unbounded_channel();
        tasks.spawn(deliver(shared.clone(), direction, packets));
        Self {
            shared: shared.clone(),
            direction,
            under_way,
        }
    }

    fn send(&self, payload: &[u8], socket: &Arc<UdpSocket>, destination: SocketAddr) {
        let mut model = self.shared.model.lock();
        if let Some(arrival) =
            model.send(self.shared.started.elapsed(), self.direction, payload.len())
        {
            let arrival = self.shared.started + arrival;
            // This fails only while the link is closing.
            let _ = self.under_way.send(Packet {
                arrival,
                socket: socket.clone(),
                destination,
                payload: payload.into(),
            });
        }
    }
}

async fn deliver(
    shared: Arc<Shared>,
    direction: Direction,
    mut packets: mpsc::UnboundedReceiver<Packet>,
) {
    while let Some(packet) = packets.recv().await {
        // Even a sleep that is already due waits for the timer's next millisecond.
        if packet.arrival > Instant::now() {
            tokio::time::sleep_until(packet.arrival).await;
        }
        let up = shared
            .model
            .lock()
            .is_up(shared.started.elapsed(), direction);
        if up {
            // A packet for a node that is down is lost, as on any network.
            let _ = packet
                .socket
                .send_to(&packet.payload, packet.destination)
                .await;
        }
    }
}

struct Dialler {
    back: Arc<UdpSocket>,
    last_heard: Instant,
    /// The link's count when `back` was opened.
    rebindings: u32,
    relay: AbortHandle,
}

/// Owns every other task of the link, so that they end with it.
async fn relay_up(shared: Arc<Shared>, front: Arc<UdpSocket>, target: SocketAddr) {
    let mut tasks = JoinSet::new();
    let up = Lane::open(&shared, Direction::Up, &mut tasks);
    let down = Lane::open(&shared, Direction::Down, &mut tasks);
    let mut diallers = HashMap::<SocketAddr, Dialler>::new();
    let mut buffer = [0; PACKET_BUFFER];
    loop {
        let Ok((size, from)) = front.recv_from(&mut buffer).await else {
            continue;
        };
        let rebindings = shared.rebindings();
        let is_bound = |dialler: &Dialler| dialler.rebindings == rebindings;
        if !diallers.get(&from).is_some_and(is_bound) {
            let Ok(back) = open_socket(source_address(target, rebindings)) else {
                continue;
            };
            let is_stale = |dialler: &Dialler| {
                !is_bound(dialler) || dialler.last_heard.elapsed() > FORGET_AFTER
            };
            for (_, dialler) in diallers.extract_if(|_, dialler| is_stale(dialler)) {
                dialler.relay.abort();
            }
            while tasks.try_join_next().is_some() {}
            let answers = relay_down(down.clone(), back.clone(), front.clone(), from, rebindings);
            let relay = tasks.spawn(answers);
            diallers.insert(
                from,
                Dialler {
                    back,
                    last_heard: Instant::now(),
                    rebindings,
                    relay,
                },
            );
        }
        if let Some(dialler) = diallers.get_mut(&from) {
            dialler.last_heard = Instant::now();
            up.send(&buffer[..size], &dialler.back, target);
        }
    }
}

/// All of 127.0.0.0/8 is loopback, so there a rebinding changes the address as well as the port.
fn source_address(target: SocketAddr, rebindings: u32) -> Ipv4Addr {
    if target.ip().is_loopback() {
        Ipv4Addr::new(127, 0, 0, 1 + (rebindings % SOURCE_ADDRESSES) as u8)
    } else {
        Ipv4Addr::UNSPECIFIED
    }
}

async fn relay_down(
    down: Lane,
    back: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    dialler: SocketAddr,
    rebindings: u32,
) {
    let mut buffer = [0; PACKET_BUFFER];
    loop {
        if let Ok(size) = back.recv(&mut buffer).await
            && down.shared.rebindings() == rebindings
        {
            down.send(&buffer[..size], &front, dialler);
        }
    }
}

fn open_socket(address: Ipv4Addr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind((address, 0))?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER)?;
    Ok(Arc::new(UdpSocket::from_std(socket)?))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    fn socket() -> UdpSocket {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        socket
    }

    fn receive(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; 64];
        let (size, from) = socket.recv_from(&mut buffer).unwrap();
        (buffer[..size].to_vec(), from)
    }

    #[test]
    fn each_dialler_gets_its_own_answers() {
        let server = socket();
        let link = Link::start(server.local_addr().unwrap(), Profile::BACKBONE, 1).unwrap();
        for client in [socket(), socket()] {
            client.send_to(b"ping", link.address()).unwrap();
            let (_, from) = receive(&server);
            server.send_to(b"answer", from).unwrap();
            assert_eq!(receive(&client), (b"answer".to_vec(), link.address()));
        }
        assert_eq!(
            (
                link.traffic(Direction::Up).bytes,
                link.traffic(Direction::Down).bytes
            ),
            (8, 12)
        );
    }

    #[test]
    fn a_link_that_is_cut_one_way_still_carries_the_other() {
        let (server, client) = (socket(), socket());
        let link = Link::start(server.local_addr().unwrap(), Profile::PERFECT, 1).unwrap();
        link.cut_one_way(Direction::Down);
        client.send_to(b"ping", link.address()).unwrap();
        let (_, from) = receive(&server);
        server.send_to(b"lost", from).unwrap();
        let refused = || Ok(link.traffic(Direction::Down).refused_bytes == 4);
        crate::wait_until("the answer is refused", Duration::from_secs(30), refused).unwrap();
        link.heal();
        server.send_to(b"kept", from).unwrap();
        assert_eq!(receive(&client).0, b"kept");
    }
}
