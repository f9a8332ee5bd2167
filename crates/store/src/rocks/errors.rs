//! What RocksDB's errors mean to us.
//!
//! Its binding gives only a kind and a text. [`Error::DiskFull`] promises that nothing was committed, so it is given only for
//! texts that are known to mean that. Any other is [`Error::Io`], which leaves the outcome in doubt.

use siding_disk::Error;

/// How RocksDB itself says that the disk is full, on every platform and in every language.
const NO_SPACE: &str = "No space left on device: ";
/// How the C library says in English that a limit was reached. The text ends with these.
const OVER_LIMIT: [&str; 2] = ["quota exceeded", "File too large"];
/// How RocksDB's POSIX and Windows code name the steps that come before a change is whole in any file. A sync or a
/// close comes after that, and what it fails on may well be there at the next start.
const EARLY_STEPS: [&str; 10] = [
    "While appending to file",
    "While fallocate",
    "While open a file for appending",
    "While pwrite to file",
    "while link file to",
    "Failed to WriteFile",
    "Failed to create a NewWritableFile",
    "Failed to link",
    "Failed to pre-allocate space",
    "WriteFile failed",
];

pub(crate) fn from_rocksdb(error: rocksdb::Error) -> Error {
    from_text(error.into_string())
}

/// It looks only at the two ends of `text`, since a path in between can say anything.
pub(super) fn from_text(text: String) -> Error {
    if text.split(':').next() == Some("Corruption") {
        return Error::Damaged(text);
    }
    let Some(cause) = text.strip_prefix("IO error: ") else {
        return Error::Io(text);
    };
    let step = cause.strip_prefix(NO_SPACE).unwrap_or(cause);
    let lacks_room = cause.starts_with(NO_SPACE) || OVER_LIMIT.iter().any(|it| cause.ends_with(it));
    if lacks_room && EARLY_STEPS.iter().any(|it| step.starts_with(it)) {
        Error::DiskFull
    } else if step.starts_with("While pread") {
        // A sector that the disk cannot read.
        Error::Damaged(text)
    } else {
        Error::Io(text)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn code(cause: &str) -> &'static str {
        from_text(format!("IO error: {cause}")).sqlstate()
    }

    #[test]
    fn a_write_that_did_not_fit_has_committed_nothing() {
        for cause in [
            "No space left on device: While appending to file: /d/4.log: No space left on device",
            "No space left on device: While appending to file: /d/4.log: Plus de place",
            "No space left on device: Failed to WriteFile: C:\\d\\4.log: Nicht genug Speicher.",
            "While appending to file: /d/4.log: Disk quota exceeded",
            "While appending to file: /d/4.log: File too large",
        ] {
            assert_eq!(code(cause), "53100", "{cause}");
        }
    }

    #[test]
    fn whatever_else_fails_on_a_full_disk_is_in_doubt() {
        for cause in [
            "No space left on device: While fdatasync: /d/4.log: No space left on device",
            "No space left on device: FlushFileBuffers failed at Sync() for: C:\\d\\4.log: Full.",
            "No space left on device: While closing file after writing: /d/4.log: Full",
            "No space left on device: A step of a later RocksDB: /d/4.log",
            "While sync_file_range returned -1: /d/4.log: Disk quota exceeded",
            "While appending to file: /d/4.log: Débordement du quota d'espace disque",
            "While appending to file: /No space left on device: /4.log: Input/output error",
            "While fdatasync: /While pread/4.log: Input/output error",
        ] {
            assert_eq!(code(cause), "58030", "{cause}");
        }
    }
}
