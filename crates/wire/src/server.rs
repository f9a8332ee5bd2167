//! Accepts connections, gives each a thread, and keeps their number within bounds.
//!
//! Connections that have not logged in are counted apart from those that have. When there are too many of them the
//! oldest is closed, so a stranger who opens sockets and says nothing cannot keep real clients out.
//!
//! Nor can clients take the file descriptors that the store needs. The system always gives out the lowest number that is
//! free, so it is enough that no connection keeps a high one.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use siding_platform::accept_until_woken;
use siding_platform::sockets::{Waker, share_of_descriptors_below};
use siding_sql::{Engine, Startup};
use siding_values::{Result, SqlState, error};

use crate::channel::Channel;
use crate::conversation::converse;
use crate::handshake::{Handshake, Visitor};
use crate::socket::Socket;
use crate::tls::Tls;

/// Deeply nested SQL is handled by recursion. Only the pages that are touched take memory.
const STACK_SIZE: usize = 64 << 20;
/// How long sessions get at shutdown to tell their clients, and then again to notice that their sockets are closed.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);

/// A connection gets no session once this share of the process's file descriptors is in use. Beyond the second share it
/// is not even told so.
const DESCRIPTORS_FOR_SESSIONS: f64 = 0.75;
pub const DESCRIPTORS_FOR_LOGINS: f64 = 0.85;

/// What keeps clients from exhausting a node.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most sessions at once. As many again may be logging in.
    pub connections: usize,
    /// The largest message, in bytes.
    pub message_size: usize,
    /// The time from connecting to being logged in.
    pub handshake_time: Duration,
}

/// Counts of connections.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    /// Sessions that are open now.
    pub sessions: usize,
    /// Connections accepted since the start.
    pub accepted: u64,
    /// Those of them that were refused a session.
    pub refused: u64,
}

/// A node's PostgreSQL port.
pub struct Server {
    listener: TcpListener,
    stop_accepting: Waker,
    engine: Arc<Engine>,
    tls: Option<Tls>,
    limits: Limits,
    connections: Mutex<Connections>,
    connection_ended: Condvar,
}

/// Sockets, by the order in which they were accepted.
#[derive(Default)]
struct Connections {
    logging_in: BTreeMap<u64, Arc<TcpStream>>,
    sessions: BTreeMap<u64, Arc<TcpStream>>,
    accepted: u64,
    refused: u64,
    closed: bool,
}

impl Connections {
    fn close_oldest_login(&mut self) {
        if let Some((_, oldest)) = self.logging_in.pop_first() {
            close(&oldest);
        }
    }
}

impl Server {
    /// Serves `engine` to the clients of `listener`, until [`Server::shut_down`].
    pub fn start(
        listener: TcpListener,
        engine: Arc<Engine>,
        tls: Option<Tls>,
        limits: Limits,
    ) -> io::Result<Arc<Self>> {
        engine.describe("max_connections", limits.connections);
        engine.describe("port", listener.local_addr()?.port());
        engine.describe("ssl", if tls.is_some() { "on" } else { "off" });
        let (connections, connection_ended) = Default::default();
        let server = Arc::new(Self {
            listener,
            stop_accepting: Waker::new()?,
            engine,
            tls,
            limits,
            connections,
            connection_ended,
        });
        let accepting = server.clone();
        thread::Builder::new()
            .name("sql-listener".into())
            .spawn(move || accepting.accept())?;
        Ok(server)
    }

    /// How many connections there are and have been.
    pub fn statistics(&self) -> Statistics {
        let connections = self.connections.lock();
        Statistics {
            sessions: connections.sessions.len(),
            accepted: connections.accepted,
            refused: connections.refused,
        }
    }

    /// Stops accepting, and ends every session. Their open transactions roll back.
    pub fn shut_down(&self) {
        self.connections.lock().closed = true;
        self.stop_accepting.wake();
        self.engine.shut_down();
        let mut connections = self.connections.lock();
        connections.logging_in.values().for_each(close);
        for _ in 0..2 {
            self.connection_ended.wait_while_for(
                &mut connections,
                |open| !open.sessions.is_empty(),
                SHUTDOWN_GRACE,
            );
            connections.sessions.values().for_each(close);
        }
    }

    fn accept(self: Arc<Self>) {
        while !self.connections.lock().closed {
            if let Err(error) = self.accept_one()
                && !self.connections.lock().closed
            {
                tracing::warn!(%error, hint = "raise the limit on open files, or lower --max-connections", "could not accept a SQL connection");
                // Most likely no file descriptor is left, and trying again at once would only spin.
                thread::sleep(Duration::from_millis(100));
            }
        }
    }

    fn accept_one(self: &Arc<Self>) -> io::Result<()> {
        let accepted =
            accept_until_woken(&self.listener, TcpListener::accept, &self.stop_accepting);
        let Some((stream, address)) = accepted? else {
            return Ok(());
        };
        let stream = Arc::new(stream);
        if share_of_descriptors_below(&*stream) > DESCRIPTORS_FOR_LOGINS {
            self.connections.lock().close_oldest_login();
            return Err(io::Error::other("Too many open files"));
        }
        let mut channel = Channel::new(Socket::new(stream.clone())?);
        let connection = Connection::register(self, stream, address);
        thread::Builder::new()
            .name("session".into())
            .stack_size(STACK_SIZE)
            .spawn(move || {
                if let Err(error) = connection.serve(&mut channel) {
                    connection.log(&error);
                    channel.output.fatal(&error);
                    let _ = channel.flush();
                }
            })?;
        Ok(())
    }
}

/// A connection's place in the server's counts, given up when its thread ends, even by a panic.
struct Connection {
    server: Arc<Server>,
    number: u64,
    address: SocketAddr,
    server_address: Option<SocketAddr>,
    is_short_of_descriptors: bool,
}

impl Connection {
    fn register(server: &Arc<Server>, stream: Arc<TcpStream>, address: SocketAddr) -> Self {
        let mut connections = server.connections.lock();
        connections.accepted += 1;
        let (number, server_address) = (connections.accepted, stream.local_addr().ok());
        let is_short_of_descriptors =
            share_of_descriptors_below(&*stream) > DESCRIPTORS_FOR_SESSIONS;
        if connections.closed {
            close(&stream);
        }
        connections.logging_in.insert(number, stream);
        if connections.logging_in.len() > server.limits.connections {
            connections.close_oldest_login();
        }
        Self {
            server: server.clone(),
            number,
            address,
            server_address,
            is_short_of_descriptors,
        }
    }

    fn serve(&self, channel: &mut Channel) -> Result<()> {
        let Server {
            engine,
            tls,
            limits,
            ..
        } = &*self.server;
        let deadline = Instant::now() + limits.handshake_time;
        let handshake = Handshake {
            channel,
            engine,
            tls: tls.as_ref(),
            deadline,
        };
        let visitor = handshake
            .run()
            .inspect_err(|_| self.server.connections.lock().refused += 1)?;
        let Some(Visitor {
            login,
            database,
            parameters,
        }) = visitor
        else {
            return Ok(());
        };
        self.admit()?;
        channel.admit(limits.message_size);
        let waker = channel.socket.waker();
        let wake = Box::new(move || waker.wake());
        let (address, server_address) = (Some(self.address), self.server_address);
        converse(
            channel,
            engine.connect(Startup {
                login,
                database,
                parameters,
                address,
                server_address,
                wake,
            })?,
        )
    }

    fn admit(&self) -> Result<()> {
        let mut connections = self.server.connections.lock();
        if connections.sessions.len() < self.server.limits.connections
            && !self.is_short_of_descriptors
            && let Some(stream) = connections.logging_in.remove(&self.number)
        {
            connections.sessions.insert(self.number, stream);
            return Ok(());
        }
        connections.refused += 1;
        let hint = if self.is_short_of_descriptors {
            "Close some connections, or raise the node's hard limit on open files. Each connection takes two."
        } else {
            "Close some connections, or start the node with a higher --max-connections."
        };
        Err(error!(TOO_MANY_CONNECTIONS, "sorry, too many clients already").with_hint(hint))
    }

    fn log(&self, error: &siding_values::Error) {
        // These are everyday events: a client that waits for the node, asks its user for a password, or just leaves.
        if [
            SqlState::CANNOT_CONNECT_NOW,
            SqlState::CONNECTION_FAILURE,
            SqlState::ADMIN_SHUTDOWN,
        ]
        .contains(&error.state)
        {
            tracing::debug!(client = %self.address, ?error, "closed a SQL connection");
        } else {
            tracing::warn!(client = %self.address, error = ?error.message, code = %error.state, "closed a SQL connection");
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut connections = self.server.connections.lock();
        connections.logging_in.remove(&self.number);
        connections.sessions.remove(&self.number);
        self.server.connection_ended.notify_all();
    }
}

fn close(stream: &Arc<TcpStream>) {
    let _ = stream.shutdown(Shutdown::Both);
}
