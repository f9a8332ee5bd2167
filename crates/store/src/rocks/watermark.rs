//! Noticing that the end of the log, or of the list of files, has gone.
//!
//! RocksDB cannot tell that from a write that a power cut interrupted, so it would open without a word as it was some time
//! ago. After each write we therefore note how far both had got:
//!
//! ```text
//! rows/WATERMARK   | writes to the log: 8 | the list's number: 8 | the list's length: 8 | checksum: 4 |
//! ```
//!
//! The file is never synced, which makes it cheap. It only ever names what is on disk already, so an older form of it is
//! just as true, and one that cannot be read proves nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::bytes::Reader;

pub(crate) const WATERMARK: &str = "WATERMARK";
const LIST_PREFIX: &str = "MANIFEST-";

#[derive(Clone, Copy, Default)]
pub(crate) struct Level {
    pub(crate) writes: u64,
    list_number: u64,
    list_length: u64,
}

impl Level {
    pub(crate) fn read(rows: &Path) -> Self {
        Self::decode(&fs::read(rows.join(WATERMARK)).unwrap_or_default()).unwrap_or_default()
    }

    /// Whether the list of files is shorter than it has been.
    pub(crate) fn is_list_cut_short(self, rows: &Path) -> bool {
        let length = |list: PathBuf| fs::metadata(list).map_or(0, |metadata| metadata.len());
        current_list(rows).is_ok_and(|(number, list)| {
            number == self.list_number && length(list) < self.list_length
        })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (numbers, checksum) = bytes.split_last_chunk()?;
        let mut reader = Reader(numbers);
        let level = Self {
            writes: reader.u64()?,
            list_number: reader.u64()?,
            list_length: reader.u64()?,
        };
        (crc32c::crc32c(numbers) == u32::from_be_bytes(*checksum)).then_some(level)
    }

    fn encode(self) -> Vec<u8> {
        let mut bytes = [self.writes, self.list_number, self.list_length]
            .map(u64::to_be_bytes)
            .concat();
        bytes.extend(crc32c::crc32c(&bytes).to_be_bytes());
        bytes
    }
}

pub(crate) struct Watermark {
    rows: PathBuf,
    level: Level,
    /// The watermark's own file, and the list.
    files: Option<(File, File)>,
}

impl Watermark {
    pub(crate) fn new(rows: PathBuf) -> Self {
        Self {
            rows,
            level: Level::default(),
            files: None,
        }
    }

    /// The first `writes` to the log are on disk. A failure here costs only a later check, so it fails no write.
    pub(crate) fn raise(&mut self, writes: u64) {
        self.level.writes = self.level.writes.max(writes);
        self.files = self.record().ok().flatten();
    }

    /// Returns the files, unless RocksDB has gone on to another list.
    fn record(&mut self) -> io::Result<Option<(File, File)>> {
        let (own, list) = self.files.take().map_or_else(|| self.open(), Ok)?;
        let metadata = list.metadata()?;
        if metadata.len() > self.level.list_length {
            // A compaction may have written to it and not yet synced.
            list.sync_data()?;
            self.level.list_length = metadata.len();
        }
        own.write_all_at(&self.level.encode(), 0)?;
        Ok((metadata.nlink() > 0).then_some((own, list)))
    }

    fn open(&mut self) -> io::Result<(File, File)> {
        let (list_number, list) = current_list(&self.rows)?;
        self.level = Level {
            list_number,
            list_length: 0,
            ..self.level
        };
        let own = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.rows.join(WATERMARK))?;
        Ok((own, File::open(list)?))
    }
}

/// The number and the path of the list of files that is in use.
pub(crate) fn current_list(rows: &Path) -> io::Result<(u64, PathBuf)> {
    let name = fs::read_to_string(rows.join("CURRENT"))?;
    let number = name
        .trim_end()
        .strip_prefix(LIST_PREFIX)
        .and_then(|number| number.parse().ok());
    Ok((
        number.ok_or(io::ErrorKind::InvalidData)?,
        rows.join(name.trim_end()),
    ))
}
