//! How a node takes part in its fleet: the options of `siding serve` that concern peers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use siding_transport::{PeerAddress, Proxy};

use crate::{Error, Result, Strict};

/// An advertised address goes to every node.
const LONGEST_ADDRESS: usize = 512;

/// It has no `Debug`, so that the invite and the proxy's password stay out of logs.
#[derive(Clone)]
pub struct Config {
    /// The name to enrol under. An enrolled node keeps the name that it has.
    pub name: String,
    /// For UDP and TCP. Without it the node only dials.
    pub listen: Option<SocketAddr>,
    /// How many callers may be connected by TCP, each of whom takes an open file.
    pub most_tcp_callers: usize,
    /// The text of an invite.
    pub join: Option<String>,
    /// Whether an empty store with no invite and no peer founds a fleet, rather than being refused.
    pub may_found: bool,
    /// Whether to start [suspended](crate::Network::set_suspended).
    pub is_suspended: bool,
    /// Whether to [skip absent peers](crate::Network::skip_absent_peers) from the start.
    pub skips_absent_peers: bool,
    /// Each is `host:port`, or a `ws://` or `wss://` URL. Names are looked up again whenever a peer
    /// does not answer.
    pub peers: Vec<String>,
    /// Where the fleet is told that this depot can be reached, in the form of a peer's address.
    pub advertise: Option<String>,
    /// The HTTP proxy through which peers are dialled by TCP.
    pub proxy: Option<Proxy>,
    /// Whether to look for members of the fleet on the local network.
    pub discover: bool,
    pub strict: Option<Strict>,
    /// Where received batches wait until they are whole.
    pub staging_folder: PathBuf,
    /// How much of that folder one peer may fill beyond its quota.
    pub staging_bytes_per_peer: u64,
    /// What a peer that is not a depot may send in a day, for each scope that it holds.
    pub daily_bytes_per_scope: u64,
    /// How much the node keeps of attachments that are safe elsewhere. With none, a depot
    /// fetches and keeps all those of its scopes, and a tablet keeps 2,048 MB.
    pub attachment_bytes: Option<u64>,
    /// Memory for encoded rows that several peers are likely to want.
    pub cache_bytes: usize,
    /// The time between two steps towards collecting tombstones.
    pub collection_interval: Duration,
}

impl Config {
    /// A node with no peers that does not listen.
    pub fn new(name: impl Into<String>, staging_folder: impl Into<PathBuf>) -> Self {
        Self {
            name: name.into(),
            listen: None,
            most_tcp_callers: 512,
            join: None,
            may_found: true,
            is_suspended: false,
            skips_absent_peers: false,
            peers: Vec::new(),
            advertise: None,
            proxy: None,
            discover: false,
            strict: None,
            staging_folder: staging_folder.into(),
            staging_bytes_per_peer: 16 << 30,
            daily_bytes_per_scope: 4 << 30,
            attachment_bytes: None,
            cache_bytes: 32 << 20,
            collection_interval: Duration::from_secs(5),
        }
    }

    fn check_advertised(&self) -> Result<()> {
        let Some(address) = &self.advertise else {
            return Ok(());
        };
        let is_unspecified = |it: SocketAddr| it.ip().is_unspecified();
        let problem = match address.parse::<PeerAddress>() {
            _ if address.len() > LONGEST_ADDRESS => {
                format!("--advertise takes at most {LONGEST_ADDRESS} bytes")
            }
            Err(malformed) => malformed.replacen("--peer", "--advertise", 1),
            _ if address.parse().is_ok_and(is_unspecified) => {
                format!("--advertise {address} is no address that other nodes could call")
            }
            _ if self.listen.is_none() => {
                "--advertise needs --sync-listen, such as 0.0.0.0:7432".to_owned()
            }
            Ok(_) => return Ok(()),
        };
        Err(Error::Options(problem))
    }

    /// Fails if the options cannot work, whatever the store holds.
    pub fn check(&self) -> Result<()> {
        for peer in &self.peers {
            peer.parse::<PeerAddress>().map_err(Error::Options)?;
        }
        self.check_advertised()?;
        if self.discover && self.listen.is_none() {
            return Err(Error::Options(
                "--discover needs --sync-listen, such as 0.0.0.0:7432".to_owned(),
            ));
        }
        let peers = BTreeSet::from_iter(&self.peers).len();
        match self.strict.map(|strict| strict.quorum.unwrap_or(1)) {
            Some(_) if self.peers.is_empty() => Err(Error::Options(
                "--strict needs at least one --peer".to_owned(),
            )),
            Some(quorum) if !(1..=peers).contains(&quorum) => Err(Error::Options(format!(
                "--strict-quorum must be from 1 to the number of peers, {peers}"
            ))),
            _ => Ok(()),
        }
    }
}
