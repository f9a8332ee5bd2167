//! `--discover`: finding members of the fleet on the local network, and calling them.
//!
//! Each network that the machine is on gets a [`beacon`], which speaks [DNS-SD](dns_sd). An
//! announcement says that some Siding node is at an address, and no more. Whose it is shows only in
//! a handshake, which tells a stranger nothing (see `transport/src/tls/key_exchange.rs`). So
//! [`neighbours`] calls each node that it hears of, once, and remembers what came of it.
//!
//! A node that was found is a peer like one that has called. It is no `--peer`: nothing waits for
//! it, and it has none of the trust that comes from being named by the operator.

mod beacon;
mod dns_sd;
mod interface;
mod neighbours;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use siding_transport::timer::timeout;
use siding_transport::{Dialler, TcpDialler};
use tokio::task::{AbortHandle, JoinSet};

use crate::node::Node;
use beacon::Beacon;
use interface::Interface;
use neighbours::{Caller, Neighbours};

/// How often the interfaces are listed, in case the system does not tell of changes.
const LISTING_INTERVAL: Duration = Duration::from_secs(20);

/// Looks for neighbours for ever, for a node that listens at `listening`.
pub(crate) async fn keep_discovering(
    node: Arc<Node>,
    listening: SocketAddr,
    udp: Dialler,
    tcp: TcpDialler,
) {
    let caller = Arc::new(Caller {
        node: node.clone(),
        udp,
        tcp,
    });
    loop {
        node.dialling.until_paused(false).await;
        tokio::select! {
            biased;
            () = node.dialling.until_paused(true) => {}
            () = follow_interfaces(&caller, listening) => {}
        }
    }
}

/// Keeps a beacon on each interface. Dropping the future stops them all.
async fn follow_interfaces(caller: &Arc<Caller>, listening: SocketAddr) {
    let node = &caller.node;
    let mut hurried = node.dialling.hurried();
    let mut tasks = JoinSet::new();
    let mut beacons: Vec<(Interface, AbortHandle)> = Vec::new();
    let mut failed: Vec<Interface> = Vec::new();
    loop {
        let interfaces = Interface::list(listening.ip().is_loopback()).unwrap_or_else(|error| {
            tracing::debug!(%error, "could not list the network interfaces");
            Vec::new()
        });
        let is_gone = |(it, task): &mut (Interface, AbortHandle)| {
            !interfaces.contains(it) || task.is_finished()
        };
        for (_, task) in beacons.extract_if(.., is_gone) {
            task.abort();
        }
        while tasks.try_join_next().is_some() {}
        failed.retain(|interface| interfaces.contains(interface));

        for interface in interfaces {
            if beacons.iter().any(|(known, _)| *known == interface) {
                continue;
            }
            let neighbours = Neighbours::new(caller.clone());
            match Beacon::open(interface.clone(), listening, neighbours) {
                Ok(beacon) => {
                    node.listening.renew_secret();
                    let task = tasks.spawn(beacon.run(node.dialling.hurried()));
                    beacons.push((interface, task));
                }
                Err(_) if failed.contains(&interface) => {}
                Err(error) => {
                    let hint = "another program may hold UDP port 5353 for itself";
                    tracing::warn!(interface = interface.name, %error, hint, "cannot discover peers on this network");
                    failed.push(interface);
                }
            }
        }
        _ = timeout(LISTING_INTERVAL, hurried.changed()).await;
    }
}
