//! Linux.

pub mod control;
pub mod events;
pub mod files;
pub mod machine;
mod page_cache;
pub mod process;
mod slices;
pub mod sockets;
