//! A blocking TCP connection, with or without TLS, whose wait for input can end at a deadline or a wake-up.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use rustls::{ServerConfig, ServerConnection};
use siding_platform::Waited;
use siding_platform::sockets::{Waker, send_without_waiting};

/// What may end a wait, besides input.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub(crate) deadline: Option<Instant>,
    pub(crate) wakeable: bool,
}

/// Why a wait ended with no input.
#[derive(Debug)]
pub(crate) enum Interruption {
    Woken,
    TimedOut,
    Closed,
}

impl From<io::Error> for Interruption {
    fn from(error: io::Error) -> Self {
        tracing::debug!(%error, "lost a client");
        Self::Closed
    }
}

pub(crate) struct Socket {
    /// Shared with the server, which may shut it down.
    stream: Arc<TcpStream>,
    tls: Option<Box<ServerConnection>>,
    waker: Arc<Waker>,
    /// Whether the client's last message came soon after our answer.
    is_brisk: bool,
}

/// Waking a thread takes longer than a small query. So one whose client is brisk stays awake this long for its next message.
const BRISK: Duration = Duration::from_micros(150);

/// The connections that are not asleep waiting for input, and how many there may be for one to stay awake: the cores must
/// have nothing better to do. With fewer than four, they always may have.
static AWAKE: AtomicUsize = AtomicUsize::new(0);
static AWAKE_MAX: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(0, |cores| cores.get() / 4));

impl Socket {
    pub(crate) fn new(stream: Arc<TcpStream>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        // A client whose machine vanished must not hold its row locks for ever.
        socket2::SockRef::from(&*stream).set_keepalive(true)?;
        let waker = Waker::new()?;
        AWAKE.fetch_add(1, Ordering::Relaxed);
        Ok(Self {
            stream,
            tls: None,
            waker: Arc::new(waker),
            is_brisk: false,
        })
    }

    pub(crate) fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// The TLS handshake takes place during the next read.
    pub(crate) fn start_tls(&mut self, config: Arc<ServerConfig>) -> Result<(), rustls::Error> {
        let mut tls = ServerConnection::new(config)?;
        tls.set_buffer_limit(None);
        self.tls = Some(Box::new(tls));
        Ok(())
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Reads at least one byte.
    pub(crate) fn read(&mut self, buffer: &mut [u8], wait: Wait) -> Result<usize, Interruption> {
        loop {
            let read = match &mut self.tls {
                Some(tls) => tls.reader().read(buffer),
                None => {
                    self.wait_for_input(wait)?;
                    self.stream.as_ref().read(buffer)
                }
            };
            match read {
                Ok(0) => return Err(Interruption::Closed),
                Ok(count) => return Ok(count),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.wait_for_input(wait)?;
                    self.receive_tls_records()?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Takes as much of `bytes` as it can without waiting, and says how much. TLS may then hold some of it back.
    pub(crate) fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else {
            return unless_full(Impatient(&self.stream).write(bytes));
        };
        let taken = if tls.wants_write() {
            0
        } else {
            tls.writer().write(bytes)?
        };
        unless_full(send_tls_records(tls, Impatient(&self.stream)).map(|()| 0))?;
        Ok(taken)
    }

    pub(crate) fn close(&self) {
        let _ = self.stream.shutdown(Shutdown::Both);
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Waits until more can be written, but no longer than `patience`.
    pub(crate) fn wait_for_room(&self, patience: Duration) {
        siding_platform::wait_for_room(&*self.stream, patience);
    }

    fn receive_tls_records(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            return Ok(());
        };
        tls.read_tls(&mut self.stream.as_ref())?;
        let processed = tls.process_new_packets();
        // Even after a failure, which the client is told of by an alert.
        send_tls_records(tls, self.stream.as_ref())?;
        processed.map(drop).map_err(io::Error::other)
    }

    fn wait_for_input(&mut self, wait: Wait) -> Result<(), Interruption> {
        let start = Instant::now();
        while self.is_brisk
            && AWAKE.load(Ordering::Relaxed) <= *AWAKE_MAX
            && start.elapsed() < BRISK
        {
            match self.sleep_until_input(Wait {
                deadline: Some(start),
                ..wait
            }) {
                Err(Interruption::TimedOut) => std::thread::yield_now(),
                outcome => return outcome,
            }
        }
        AWAKE.fetch_sub(1, Ordering::Relaxed);
        let outcome = self.sleep_until_input(wait);
        AWAKE.fetch_add(1, Ordering::Relaxed);
        self.is_brisk = start.elapsed() < BRISK;
        outcome
    }

    fn sleep_until_input(&self, wait: Wait) -> Result<(), Interruption> {
        let waker = wait.wakeable.then_some(&*self.waker);
        match siding_platform::wait_for_input(&*self.stream, waker, wait.deadline)? {
            Waited::Input => Ok(()),
            Waited::Woken => Err(Interruption::Woken),
            Waited::TimedOut => Err(Interruption::TimedOut),
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        AWAKE.fetch_sub(1, Ordering::Relaxed);
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            let _ = send_tls_records(tls, Impatient(&self.stream));
        }
    }
}

/// Writes without waiting for room.
struct Impatient<'a>(&'a TcpStream);

impl Write for Impatient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        send_without_waiting(self.0, bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn unless_full(written: io::Result<usize>) -> io::Result<usize> {
    written.or_else(|error| {
        if error.kind() == ErrorKind::WouldBlock {
            Ok(0)
        } else {
            Err(error)
        }
    })
}

fn send_tls_records(tls: &mut ServerConnection, mut stream: impl Write) -> io::Result<()> {
    while tls.wants_write() {
        match tls.write_tls(&mut stream) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
