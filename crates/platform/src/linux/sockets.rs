//! Sockets.

use std::io;
use std::net::{TcpStream, UdpSocket};
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::net::SendFlags;
use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};

use super::machine::open_file_limit;

/// Lets any thread interrupt another's wait. A wake-up that comes while that one is busy ends its next wait.
pub struct Waker(pub(crate) OwnedFd);

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(
            0,
            EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK,
        )?))
    }

    pub fn wake(&self) {
        // This fails only when so many wake-ups are pending that one more makes no difference.
        _ = rustix::io::write(&self.0, &1_u64.to_ne_bytes());
    }

    pub(crate) fn reset(&self) {
        _ = rustix::io::read(&self.0, &mut [0; 8]);
    }
}

/// Writes to a blocking socket as if it were not one. No other thread may be reading or writing it.
pub fn send_without_waiting(stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    Ok(rustix::net::send(
        stream,
        bytes,
        SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
    )?)
}

/// The share of the process's file descriptors that must have been in use when `socket` was made: the system always gives out
/// the lowest that is free.
pub fn share_of_descriptors_below(socket: &impl AsRawFd) -> f64 {
    open_file_limit().map_or(0.0, |limit| f64::from(socket.as_raw_fd()) / limit as f64)
}

/// Asks the system to keep this many bytes of packets that are not read yet, and tells how many it grants.
pub fn ask_for_receive_buffer(socket: &UdpSocket, bytes: usize) -> io::Result<usize> {
    set_socket_recv_buffer_size(socket, bytes)?;
    // Linux doubles what it grants, for its own bookkeeping.
    Ok(socket_recv_buffer_size(socket)? / 2)
}

/// Keeps a packet that one peer refuses from failing a read that is for all of them. Linux does so unasked.
pub fn ignore_refusals(_: &UdpSocket) -> io::Result<()> {
    Ok(())
}
