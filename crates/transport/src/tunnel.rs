//! A connection to a node that is out of reach, through one that is connected to both.
//!
//! ```text
//! dialler ==== connection ==== go-between ==== connection ==== listener
//!    `----------- hop -----------'   `----------- hop -----------'
//!    `----------- QUIC, with the keys of the two ends -----------'
//! ```
//!
//! A hop's datagrams travel *beside* those of its connection, not inside them. They take its socket and its present
//! address, so they pass whatever it passes, by UDP or by TCP. But nothing encrypts them twice, sends them again or
//! paces them: the connection from end to end does all that, and the go-between is one more router to it.
//!
//! The two ends of a hop agree on its id over their connection, so nobody off its path knows it.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::carrier::Transport;
use crate::endpoint::{Dialler, Listener};
use crate::link::{Line, Link};
use crate::pipe::{Pipe, PipeGuard, Piped};
use crate::probe::HopId;
use crate::route::Route;
use crate::router::Router;
use crate::tls::Identity;

/// So many datagrams wait for a task that is late. More are lost, as in a router's queue.
const QUEUE_DATAGRAMS: usize = 512;

/// One end of a hop. Dropping it has the hop's datagrams ignored.
pub struct Hop {
    id: HopId,
    route: Arc<Route>,
    router: Arc<Router>,
    arrived: mpsc::Receiver<BytesMut>,
}

impl Hop {
    /// A hop beside `line`, unless the id is in use.
    pub fn beside(line: &Line, id: HopId) -> Option<Hop> {
        let (sender, arrived) = mpsc::channel(QUEUE_DATAGRAMS);
        line.router.add_hop(id, sender).then(|| Hop {
            id,
            route: line.route.clone(),
            router: line.router.clone(),
            arrived,
        })
    }

    /// Makes one attempt at a handshake with the far end. Its packets are handled on `runtime`.
    ///
    /// Both ends must name the same `transport`, by which they pace and probe: TCP if it carries either hop.
    pub async fn dial(
        self,
        identity: &Identity,
        runtime: Handle,
        transport: Transport,
        round_trip: Duration,
    ) -> io::Result<(Link, PipeGuard)> {
        let address = self.route.with(|state| state.path.remote);
        let (pipe, guard) = Piped::new(self, address, runtime);
        let dialler = Dialler::over(pipe, identity, transport)?;
        let mut link = dialler.call_once(address, Some(round_trip)).await?;
        link.line.is_tunnelled = true;
        Ok((link, guard))
    }

    /// Waits for the far end's handshake, which may never come.
    pub async fn accept(
        self,
        identity: &Identity,
        runtime: Handle,
        transport: Transport,
    ) -> io::Result<(Link, PipeGuard)> {
        let address = self.route.with(|state| state.path.remote);
        let (pipe, guard) = Piped::new(self, address, runtime);
        let mut listener = Listener::over(pipe, identity, transport)?;
        let mut link = listener
            .accept()
            .await
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        link.line.is_tunnelled = true;
        Ok((link, guard))
    }

    /// The go-between's part. `toll` is given each datagram's size, and says whether it may pass, or fails to end this.
    pub async fn join<E>(
        mut self,
        mut other: Hop,
        mut toll: impl FnMut(usize) -> Result<bool, E>,
    ) -> E {
        loop {
            let (datagram, onward) = tokio::select! {
                Some(datagram) = self.arrived.recv() => (datagram, &other),
                Some(datagram) = other.arrived.recv() => (datagram, &self),
            };
            match toll(datagram.len()) {
                Ok(true) => onward.pass(&datagram),
                Ok(false) => {}
                Err(refusal) => return refusal,
            }
        }
    }

    fn pass(&self, datagram: &[u8]) {
        self.router.send_beside(&self.route, self.id, datagram);
    }
}

impl Drop for Hop {
    fn drop(&mut self) {
        self.router.remove_hop(self.id);
    }
}

impl Pipe for Hop {
    const HAS_FIXED_MTU: bool = false;

    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<Option<BytesMut>>> {
        let arrived = self.arrived.poll_recv(context);
        arrived.map(|datagram| Ok(Some(datagram.ok_or(io::ErrorKind::UnexpectedEof)?)))
    }

    fn send(&mut self, datagram: BytesMut) -> io::Result<()> {
        self.pass(&datagram);
        Ok(())
    }

    fn poll_flush(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
