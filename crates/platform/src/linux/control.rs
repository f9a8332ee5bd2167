//! The channel to the node that is running in a folder, for those who could read the folder anyway.
//!
//! It is a Unix socket with an abstract name, made from the folder's inode: a file would be left behind by a crash, and trip up the
//! programs that copy a folder.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::Path;

use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;

use crate::facts::Unreached;

pub type Socket = UnixListener;
pub type Stream = std::os::unix::net::UnixStream;

/// The node's end.
pub struct Listener {
    pub socket: Socket,
}

impl Listener {
    pub fn bind(folder: &Path) -> io::Result<Self> {
        let socket = Socket::bind_addr(&address(folder)?)?;
        Ok(Self { socket })
    }

    /// Whether the caller may be answered. It can wait for the caller, up to the stream's time-outs.
    pub fn admits(&self, stream: &Stream) -> bool {
        socket_peercred(stream).is_ok_and(|caller| caller.uid.is_root() || caller.uid == geteuid())
    }
}

pub fn connect(folder: &Path) -> Result<Stream, Unreached> {
    let owner = folder.metadata().map_err(Unreached::NoFolder)?.uid();
    let address = address(folder).map_err(Unreached::NoFolder)?;
    let stream = Stream::connect_addr(&address).map_err(|_| Unreached::NoNode)?;
    let node = socket_peercred(&stream).map_err(|_| Unreached::NoNode)?.uid;
    // Anybody can take an abstract name, and must not get to pass their own bytes off as a backup.
    if !node.is_root() && node.as_raw() != owner && node != geteuid() {
        return Err(Unreached::NoNode);
    }
    if !geteuid().is_root() && node != geteuid() {
        return Err(Unreached::OtherUser);
    }
    Ok(stream)
}

fn address(folder: &Path) -> io::Result<SocketAddr> {
    let found = folder.metadata()?;
    SocketAddr::from_abstract_name(format!("siding/{}/{}", found.dev(), found.ino()))
}
