//! All that a node needs of the operating system and that differs between systems.
//!
//! `linux` and `windows` have the same modules with the same items. What an item is for is said in `linux`, and how the other
//! system differs in `windows`. Only [`process`] changes anything of the whole process, so a library never calls it.

mod facts;
#[cfg(unix)]
mod linux;
mod offsets;
mod waiting;
#[cfg(windows)]
mod windows;

pub use facts::{Disk, FileIdentity, Unreached};
#[cfg(unix)]
pub use linux::{control, events, files, machine, process, sockets};
pub use waiting::{Waited, accept_until_woken, wait_for_input, wait_for_room};
#[cfg(windows)]
pub use windows::{control, events, files, machine, process, sockets};
