//! What RocksDB's errors mean to us.

use siding_disk::Error;

pub(crate) fn from_rocksdb(error: rocksdb::Error) -> Error {
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| error.as_ref().contains(phrase));
    match error.kind() {
        rocksdb::ErrorKind::Corruption => Error::Damaged(error.into_string()),
        // A sector that the disk cannot read.
        _ if says(&["While pread"]) => Error::Damaged(error.into_string()),
        // A full disk promises that nothing was written. What was written and not synced may well be there at the next start.
        _ if says(&["While fsync", "While fdatasync"]) => Error::Io(error.into_string()),
        _ if says(&["No space left", "quota exceeded", "File too large"]) => Error::DiskFull,
        _ => Error::Io(error.into_string()),
    }
}

/// At a start, a file that RocksDB misses or cannot make sense of is damage too.
pub(crate) fn at_opening(error: rocksdb::Error) -> Error {
    match error.kind() == rocksdb::ErrorKind::NotSupported
        || error.as_ref().contains("No such file")
    {
        true => Error::Damaged(error.into_string()),
        false => from_rocksdb(error),
    }
}
