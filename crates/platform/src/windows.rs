//! Windows.

#![allow(unsafe_code, reason = "the system's interface is C")]

pub mod control;
pub mod events;
pub mod files;
pub mod machine;
mod privacy;
pub mod process;
mod service;
pub mod sockets;

use std::ffi::OsStr;
use std::io;
use std::os::windows::ffi::OsStrExt;

/// `text` as the system takes it.
fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// The outcome of a call that returns 0 when it fails.
fn checked(result: i32) -> io::Result<()> {
    if result == 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
