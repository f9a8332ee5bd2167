//! Sockets.

use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::os::windows::io::AsRawSocket;
use std::ptr::null_mut;

use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};
use windows_sys::Win32::Networking::WinSock::{SIO_UDP_CONNRESET, WSAIoctl};

/// Only sockets can be waited for together, so this is one that is connected to itself, and hears nobody else.
pub struct Waker(pub(crate) UdpSocket);

impl Waker {
    pub fn new() -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.connect(socket.local_addr()?)?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    pub fn wake(&self) {
        _ = self.0.send(&[0]);
    }

    pub(crate) fn reset(&self) {
        while self.0.recv(&mut [0]).is_ok() {}
    }
}

pub fn send_without_waiting(mut stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    stream.set_nonblocking(true)?;
    let written = stream.write(bytes);
    stream.set_nonblocking(false)?;
    written
}

/// Sockets take nothing that files need.
pub fn share_of_descriptors_below(_: &impl AsRawSocket) -> f64 {
    0.0
}

pub fn ask_for_receive_buffer(socket: &UdpSocket, bytes: usize) -> io::Result<usize> {
    set_socket_recv_buffer_size(socket, bytes)?;
    Ok(socket_recv_buffer_size(socket)?)
}

pub fn ignore_refusals(socket: &UdpSocket) -> io::Result<()> {
    let (socket, report) = (socket.as_raw_socket() as usize, 0_u32);
    // SAFETY: the socket is open, and the call ends before `report` does.
    match unsafe {
        WSAIoctl(
            socket,
            SIO_UDP_CONNRESET,
            (&raw const report).cast(),
            4,
            null_mut(),
            0,
            &mut 0,
            null_mut(),
            None,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
