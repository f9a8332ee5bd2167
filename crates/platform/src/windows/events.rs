//! Neither of these is built for Windows.

use std::io;
use std::task::{Context, Poll};
use std::time::Instant;

/// Changes of the network are not heard of here: probes find them.
pub enum NetworkChanges {}

impl NetworkChanges {
    pub fn watch() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub async fn next(&mut self) -> io::Result<()> {
        match *self {}
    }
}

/// There is none better than Tokio's here.
pub enum Timer {}

impl Timer {
    pub fn new() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn set(&mut self, _: Instant) {}

    pub fn poll(&mut self, _: &mut Context) -> Poll<()> {
        match *self {}
    }
}
