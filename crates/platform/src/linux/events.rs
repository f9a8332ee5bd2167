//! What the networking waits for that Tokio does not offer. Doing without it only costs time or battery.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The groups of rtnetlink(7) that tell of interfaces, addresses and routes.
const LINK: u32 = 0x1;
const IPV4_ADDRESS: u32 = 0x10;
const IPV4_ROUTE: u32 = 0x40;
const IPV6_ADDRESS: u32 = 0x100;
const IPV6_ROUTE: u32 = 0x400;

#[allow(unsafe_code, reason = "Tokio has no safe way to wait for a descriptor")]
fn register(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

/// Tells when an interface, an address or a route has come or gone.
pub struct NetworkChanges(AsyncFd<OwnedFd>);

impl NetworkChanges {
    /// Must be called inside a Tokio runtime.
    pub fn watch() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket =
            rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
        let groups = LINK | IPV4_ADDRESS | IPV4_ROUTE | IPV6_ADDRESS | IPV6_ROUTE;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, groups))?;
        register(socket).map(Self)
    }

    /// Waits until there has been a change since the last call returned.
    pub async fn next(&mut self) -> io::Result<()> {
        loop {
            let mut ready = self.0.readable().await?;
            // What changed does not matter, so each message is cut short.
            let mut has_changed = false;
            loop {
                match rustix::io::read(ready.get_inner(), &mut [0; 16]) {
                    // The second means that messages were lost.
                    Ok(_) | Err(rustix::io::Errno::NOBUFS) => has_changed = true,
                    Err(rustix::io::Errno::AGAIN) => break,
                    Err(error) => return Err(error.into()),
                }
            }
            ready.clear_ready();
            if has_changed {
                return Ok(());
            }
        }
    }
}

/// A timer that wakes its thread once. Tokio's own wakes it again at each level of its wheel.
pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    /// Must be called inside a Tokio runtime.
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        register(timer).map(Self)
    }

    /// Replaces the deadline.
    pub fn set(&mut self, deadline: Instant) {
        // A wait of zero would stop the timer.
        let wait = deadline.saturating_duration_since(Instant::now()) + Duration::from_nanos(1);
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: wait.try_into().expect("no deadline is centuries away"),
        };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }

    /// Is ready once for each deadline that passes.
    pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            let Ok(mut ready) = ready!(self.0.poll_read_ready(context)) else {
                // The runtime is stopping.
                return Poll::Pending;
            };
            let has_passed = rustix::io::read(ready.get_inner(), &mut [0; 8]).is_ok();
            ready.clear_ready();
            if has_passed {
                return Poll::Ready(());
            }
        }
    }
}
