//! The channel to the node that is running in a folder: a port on loopback, and two secrets in a file of the folder.
//!
//! ```text
//! CONTROL   | the caller's secret: 32 | the node's secret: 32 | port: 2 |
//! ```
//!
//! Each end shows its secret to the other, the caller first. Both are new at each start, so whoever takes the port of a node that has
//! stopped learns nothing of use, and cannot pass for the node.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use crate::facts::Unreached;

const FILE: &str = "CONTROL";
/// Another program that has the port by now may never answer.
const PATIENCE: Duration = Duration::from_secs(10);

pub type Socket = std::net::TcpListener;
pub type Stream = std::net::TcpStream;

pub struct Listener {
    pub socket: Socket,
    callers_secret: [u8; 32],
    own_secret: [u8; 32],
}

impl Listener {
    pub fn bind(folder: &Path) -> io::Result<Self> {
        let socket = Socket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (callers_secret, own_secret): ([u8; 32], [u8; 32]) = rand::random();
        let port = socket.local_addr()?.port().to_be_bytes();
        // Written in place, which a full disk allows.
        let mut file = fs::File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(folder.join(FILE))?;
        file.write_all(&[&callers_secret[..], &own_secret, &port].concat())?;
        Ok(Self {
            socket,
            callers_secret,
            own_secret,
        })
    }

    pub fn admits(&self, mut stream: &Stream) -> bool {
        shows(stream, self.callers_secret) && stream.write_all(&self.own_secret).is_ok()
    }
}

pub fn connect(folder: &Path) -> Result<Stream, Unreached> {
    folder.metadata().map_err(Unreached::NoFolder)?;
    let file = fs::read(folder.join(FILE)).map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => Unreached::OtherUser,
        _ => Unreached::NoNode,
    })?;
    let (&[own_secret, nodes_secret], &[high, low]) = file.as_chunks::<32>() else {
        return Err(Unreached::NoNode);
    };
    let call = || {
        let mut stream = Stream::connect((Ipv4Addr::LOCALHOST, u16::from_be_bytes([high, low])))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(&own_secret)?;
        let is_the_node = shows(&stream, nodes_secret);
        stream.set_read_timeout(None)?;
        io::Result::Ok(is_the_node.then_some(stream))
    };
    call().ok().flatten().ok_or(Unreached::NoNode)
}

fn shows(mut stream: &Stream, secret: [u8; 32]) -> bool {
    let mut shown = [0; 32];
    // Hashes are compared in constant time.
    stream.read_exact(&mut shown).is_ok() && blake3::Hash::from(shown) == secret
}
