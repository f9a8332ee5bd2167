//! What `store` and `blobs` share: their error, the room on a disk, and threads for work on files.

mod error;
mod parallel;
mod room;

pub use error::{Error, Fetch, Result};
pub use parallel::{STACK_BYTES, share_out};
pub use room::{
    check_free, check_scratch_room, disk_size, free_bytes, is_nearly_full, size_unless_nearly_full,
};
