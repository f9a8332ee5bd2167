//! A node's presence on one network: it announces itself, asks who else is there, and answers.
//!
//! A beacon has a random name, and is replaced whenever its interface changes. So nothing that it
//! sends links one visit to a network with another.

use std::net::SocketAddr;
use std::time::Duration;

use siding_transport::timer::{sleep, sleep_until};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::Instant;

use super::dns_sd::{self, Instance, Message};
use super::interface::{self, Interface};
use super::neighbours::{Neighbours, Sighting, has_udp};

/// The pause between queries starts here, and doubles.
const FIRST_QUERY_PAUSE: Duration = Duration::from_secs(1);
/// RFC 6762 would go on to an hour. But two tablets can come within reach with no change at either,
/// as when a train's carriages are coupled, and are to agree within a minute.
const LONGEST_QUERY_PAUSE: Duration = Duration::from_secs(25);
/// So many of the first queries go with an announcement, since Wi-Fi often loses a multicast.
const ANNOUNCEMENTS: u32 = 3;
/// The least time between two answers, however many ask (RFC 6762, 6).
const ANSWER_INTERVAL: Duration = Duration::from_secs(1);
const LARGEST_MESSAGE: usize = 1500;

pub struct Beacon {
    interface: Interface,
    socket: UdpSocket,
    /// It has no addresses if the node does not listen on this network. It can still call others.
    own: Instance,
    neighbours: Neighbours,
    /// When an announcement is to be sent, and whether it is to list our kind of service.
    due: Option<(Instant, bool)>,
    next_answer: Instant,
    next_unicast_answer: Instant,
}

impl Beacon {
    /// A beacon for a node that listens at `listening`.
    pub fn open(
        interface: Interface,
        listening: SocketAddr,
        neighbours: Neighbours,
    ) -> std::io::Result<Beacon> {
        Ok(Beacon {
            socket: interface.open()?,
            own: Instance {
                name: Instance::random_name(),
                addresses: interface.addresses_of(listening.ip()),
                port: listening.port(),
            },
            interface,
            neighbours,
            due: None,
            next_answer: Instant::now(),
            next_unicast_answer: Instant::now(),
        })
    }

    /// Runs until it is dropped. A change of `hurried` has it ask at once.
    pub async fn run(mut self, mut hurried: watch::Receiver<()>) {
        let mut buffer = [0; LARGEST_MESSAGE];
        let (mut queries, mut pause) = (0, FIRST_QUERY_PAUSE);
        let (mut next_query, mut earliest_query) = (Instant::now(), Instant::now());
        // A host that has IPv4 too is found by that, or else by the queries of those that have not.
        let asks = !self.interface.is_secondary;
        loop {
            let answer_at = self.due.map_or(next_query, |(at, _)| at);
            tokio::select! {
                received = self.socket.recv_from(&mut buffer) => match received {
                    Ok((length, sender)) => self.receive(&buffer[..length], sender).await,
                    Err(_) => sleep(FIRST_QUERY_PAUSE).await,
                },
                () = sleep_until(answer_at), if self.due.is_some() => self.announce().await,
                Ok(()) = hurried.changed() => next_query = earliest_query,
                () = sleep_until(next_query), if asks => {
                    if queries < ANNOUNCEMENTS {
                        queries += 1;
                        self.announce().await;
                    }
                    self.query().await;
                    earliest_query = Instant::now() + FIRST_QUERY_PAUSE;
                    next_query = Instant::now() + pause.mul_f64(rand::random_range(1.0..1.2));
                    pause = (2 * pause).min(LONGEST_QUERY_PAUSE);
                }
            }
        }
    }

    async fn query(&mut self) {
        let mut known = self.neighbours.known();
        // Our own query comes back to us.
        known.insert(0, self.own.name.clone());
        self.send(dns_sd::query(&known), self.interface.group())
            .await;
    }

    async fn announce(&mut self) {
        let with_kind = self.due.take().is_some_and(|(_, with_kind)| with_kind);
        if !self.own.addresses.is_empty() {
            self.send(self.own.announcement(with_kind), self.interface.group())
                .await;
            self.next_answer = Instant::now() + ANSWER_INTERVAL;
        }
    }

    /// A packet that cannot be sent is one that is lost.
    async fn send(&self, packet: Option<Vec<u8>>, to: SocketAddr) {
        if let Some(packet) = packet
            && let Err(error) = self.socket.send_to(&packet, to).await
        {
            tracing::debug!(interface = self.interface.name, %error, "could not send multicast DNS");
        }
    }

    async fn receive(&mut self, datagram: &[u8], sender: SocketAddr) {
        let Some(message) = Message::parse(datagram) else {
            return;
        };
        if !self.interface.is_neighbour(sender.ip()) {
            return;
        }
        for instance in message.instances() {
            self.take_in(instance, sender);
        }
        if self.own.addresses.is_empty() || !message.asks_for(&self.own) {
            return;
        }
        let now = Instant::now();
        if sender.port() == interface::PORT {
            // Or all nodes would answer at the same moment (RFC 6762, 6).
            let delay = Duration::from_millis(rand::random_range(20..120));
            let (_, with_kind) = self
                .due
                .get_or_insert((self.next_answer.max(now + delay), false));
            *with_kind |= message.asks_for_all_services();
        } else if now >= self.next_unicast_answer {
            self.next_unicast_answer = now + ANSWER_INTERVAL;
            self.send(message.unicast_answer(&self.own), sender).await;
        }
    }

    fn take_in(&mut self, mut instance: Instance, sender: SocketAddr) {
        // Or a stranger could have us call any host on the internet, at the data plan's cost.
        instance
            .addresses
            .retain(|address| self.interface.is_neighbour(*address));
        let addresses = instance.addresses.iter();
        let addresses = addresses.map(|it| self.interface.socket_address(*it, instance.port));
        if let Some(address) = addresses.min_by_key(|it| !has_udp(*it))
            && instance.name != self.own.name
        {
            self.neighbours.add(Sighting {
                calls_first: self.own.addresses.is_empty() || self.own.name < instance.name,
                name: instance.name,
                address,
                sender: sender.ip(),
            });
        }
    }
}
