//! The answers that every system gives in the same form.

/// The room on a file system.
#[derive(Clone, Copy, Debug)]
pub struct Disk {
    /// How many bytes this user may still write, and how many there are in all. Some file systems have no size.
    pub bytes: Option<(u64, u64)>,
    /// How many more files can be made, and how many in all, if there is such a limit.
    pub files: Option<(u64, u64)>,
}

/// What no copy of a file has in common with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileIdentity {
    /// Its number in its file system.
    pub number: u64,
    /// In seconds and nanoseconds. Where the file system keeps no time of birth, the time of change.
    pub born_at: (i64, i64),
}

/// Why a command did not reach the node in a folder.
#[derive(Debug)]
pub enum Unreached {
    /// The folder could not be looked at.
    NoFolder(std::io::Error),
    NoNode,
    /// The node does not answer this user.
    OtherUser,
}
