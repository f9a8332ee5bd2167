//! Waits on a blocking socket that can end at a deadline or a wake-up.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::AsFd;
use rustix::io::Errno;

use crate::sockets::Waker;

/// What ended a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waited {
    /// A read would not block. It may find the end, or an error.
    Input,
    Woken,
    TimedOut,
}

/// A wake-up counts before input, and is used up.
pub fn wait_for_input(
    socket: &impl AsFd,
    waker: Option<&Waker>,
    deadline: Option<Instant>,
) -> io::Result<Waited> {
    loop {
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let timeout = left.and_then(|left| Timespec::try_from(left).ok());
        let mut watched = [
            socket.as_fd(),
            waker.map_or(socket.as_fd(), |it| it.0.as_fd()),
        ]
        .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let count = 1 + usize::from(waker.is_some());
        match (poll(&mut watched[..count], timeout.as_ref()), waker) {
            (Ok(0), _) => return Ok(Waited::TimedOut),
            (Ok(_), Some(waker)) if !watched[1].revents().is_empty() => {
                waker.reset();
                return Ok(Waited::Woken);
            }
            (Ok(_), _) => return Ok(Waited::Input),
            (Err(Errno::INTR), _) => {}
            (Err(error), _) => return Err(error.into()),
        }
    }
}

/// Waits until more can be written, but no longer than `patience`. A failure shows in the next write.
pub fn wait_for_room(socket: &impl AsFd, patience: Duration) {
    let timeout = Timespec::try_from(patience).ok();
    _ = poll(&mut [PollFd::new(socket, PollFlags::OUT)], timeout.as_ref());
}

/// The next caller of `listener`, with a blocking socket, or `None` once `waker` has been woken.
pub fn accept_until_woken<L: AsFd, S: AsFd, A>(
    listener: &L,
    accept: fn(&L) -> io::Result<(S, A)>,
    waker: &Waker,
) -> io::Result<Option<(S, A)>> {
    // A caller can be gone again before it is accepted.
    rustix::io::ioctl_fionbio(listener.as_fd(), true)?;
    while wait_for_input(listener, Some(waker), None)? != Waited::Woken {
        match accept(listener) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            accepted => {
                let (stream, address) = accepted?;
                // On Windows it takes after its listener.
                rustix::io::ioctl_fionbio(stream.as_fd(), false)?;
                return Ok(Some((stream, address)));
            }
        }
    }
    Ok(None)
}
