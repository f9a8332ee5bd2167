//! Spreads a scenario over several machines.
//!
//! The same command is started on each, with the same list of hosts and its own position in that list. Each works out
//! which nodes are its own, and starts, writes to and checks only those. At the same points of the scenario they all
//! call [`Hosts::gather`], to keep in step and to pool addresses, invites, records and figures. Nothing else passes between them.
//! None of it is encrypted, so the hosts belong on a private network.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_fleet::{NodeBuilder, wait_until};

const MEETING_TIME: Duration = Duration::from_secs(300);

/// Which machines take part.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostOptions {
    /// Every machine's name or IPv4 address, separated by commas. Without it, all runs on this one.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// This machine's position in --hosts, from 0.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub host: usize,
    /// The TCP port on the first host at which they all meet.
    #[arg(long, value_name = "PORT", default_value_t = 9900)]
    pub meeting_port: u16,
    /// A node whose disk runs short restarts, and loses the snapshot that stopped its clock. Carry on and count it, and check a group's node as it is afterwards.
    #[arg(long)]
    pub small_disks: bool,
    /// Only make what --keep keeps for a group, and time nothing.
    #[arg(long)]
    pub set_up_only: bool,
}

pub(super) struct Hosts {
    pub(super) own: usize,
    pub(super) count: usize,
    /// How the others reach this one, if there are others.
    address: Option<IpAddr>,
    /// On the first host, to each of the others in order. On the others, to the first.
    streams: Vec<TcpStream>,
}

impl Hosts {
    pub(super) const ALONE: Self = Self {
        own: 0,
        count: 1,
        address: None,
        streams: Vec::new(),
    };

    pub(super) fn meet(
        HostOptions {
            hosts,
            host: own,
            meeting_port,
            ..
        }: &HostOptions,
    ) -> Result<Self> {
        ensure!(
            *own < hosts.len().max(1),
            "--host must be a position in --hosts"
        );
        if hosts.len() < 2 {
            return Ok(Self::ALONE);
        }
        eprintln!("meeting {} other hosts ...", hosts.len() - 1);
        let resolve = |host: &str| -> Result<_> {
            let mut addresses = (host, *meeting_port)
                .to_socket_addrs()
                .with_context(|| host.to_owned())?;
            addresses
                .find(|address| address.is_ipv4())
                .with_context(|| format!("{host} has no IPv4 address"))
        };
        let (first, address) = (resolve(&hosts[0])?, resolve(&hosts[*own])?.ip());
        let mut streams = Vec::new();
        if *own == 0 {
            let listening = if first.ip().is_loopback() {
                first.ip()
            } else {
                Ipv4Addr::UNSPECIFIED.into()
            };
            let (listener, mut callers) =
                (TcpListener::bind((listening, *meeting_port))?, Vec::new());
            for stream in listener.incoming().take(hosts.len() - 1) {
                let stream = stream?;
                callers.push((receive::<usize>(&stream)?, stream));
            }
            callers.sort_by_key(|&(position, _)| position);
            ensure!(
                callers
                    .iter()
                    .map(|&(position, _)| position)
                    .eq(1..hosts.len()),
                "two hosts have the same --host"
            );
            streams.extend(callers.into_iter().map(|(_, stream)| stream));
        } else {
            wait_until("the first host answers", MEETING_TIME, || {
                streams.extend(TcpStream::connect(first));
                Ok(!streams.is_empty())
            })?;
            send(&streams[0], own)?;
        }
        Ok(Self {
            own: *own,
            count: hosts.len(),
            address: Some(address),
            streams,
        })
    }

    pub(super) fn is_first(&self) -> bool {
        self.own == 0
    }

    /// Lets the other hosts reach a node.
    pub(super) fn expose(&self, node: NodeBuilder) -> NodeBuilder {
        self.address
            .into_iter()
            .fold(node, NodeBuilder::reachable_at)
    }

    /// Waits for every host to get this far, and gives each all their items, in the order of the hosts.
    pub(super) fn gather<T: Serialize + DeserializeOwned>(
        &self,
        own: impl IntoIterator<Item = T>,
    ) -> Result<Vec<T>> {
        let mut all: Vec<T> = own.into_iter().collect();
        if !self.is_first() {
            send(&self.streams[0], &all)?;
            return receive(&self.streams[0]);
        }
        for stream in &self.streams {
            all.extend(receive::<Vec<T>>(stream)?);
        }
        self.streams
            .iter()
            .try_for_each(|stream| send(stream, &all))?;
        Ok(all)
    }

    /// Waits for every host to get this far, and gives each the items that are addressed to it, in the order of their senders.
    pub(super) fn deliver<T: Serialize + DeserializeOwned>(
        &self,
        own: Vec<(usize, T)>,
    ) -> Result<Vec<T>> {
        if !self.is_first() {
            send(&self.streams[0], &own)?;
            return receive(&self.streams[0]);
        }
        let (mut all, mut addressed) = (own, Vec::from_iter((0..self.count).map(|_| Vec::new())));
        for stream in &self.streams {
            all.extend(receive::<Vec<(usize, T)>>(stream)?);
        }
        for (host, item) in all {
            addressed[host].push(item);
        }
        for (stream, items) in self.streams.iter().zip(&addressed[1..]) {
            send(stream, items)?;
        }
        Ok(addressed.swap_remove(0))
    }

    /// Waits for every host to get this far.
    pub(super) fn keep_step(&self) -> Result<()> {
        self.gather([(); 0]).map(drop)
    }
}

fn send(mut stream: &TcpStream, value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    stream.set_nodelay(true)?;
    stream
        .write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat())
        .context("another host has failed")
}

fn receive<T: DeserializeOwned>(mut stream: &TcpStream) -> Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    stream
        .read_exact(&mut length)
        .context("another host has failed")?;
    stream
        .take(u32::from_le_bytes(length).into())
        .read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
