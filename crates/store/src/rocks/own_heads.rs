//! A note, outside the database, of how far this node's own writers have come.
//!
//! A file that is gone can take all trace of its commits with it: rows, items and heads. This note then tells the salvage
//! whether the peer's copy has them all.
//!
//! ```text
//! rows/OWN-HEADS   | header | record ... |
//! header           | the watermark | boot: 16 | checksum: 4 |
//! record           | scope: 8 | writer: 8 | position: 8 | checksum: 4 |
//! ```
//!
//! It only ever names what is on disk already, and each start writes it anew. It is not synced while the node runs, so a power
//! cut can leave it out of date. The header tells that in two ways: the real watermark is then ahead of the one here, and the
//! machine has been booted since.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::bytes::Reader;
use crate::rocks::watermark::{LEVEL_BYTES, Level};
use crate::{ScopeId, Seq, WriterId};

pub(crate) const OWN_HEADS: &str = "OWN-HEADS";
const HEADER_BYTES: usize = LEVEL_BYTES + 20;
const RECORD_BYTES: usize = 28;
/// Stands for the boot in a note that was synced when its node stopped.
const CLOSED: u128 = u128::MAX;

type Lane = (ScopeId, WriterId);

#[derive(Default)]
pub(crate) struct OwnHeads {
    file: Option<File>,
    header: Header,
    /// For each lane, which record is its own and what that says.
    records: HashMap<Lane, (usize, Seq)>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Header {
    pub(crate) level: Level,
    /// The run of the machine in which this was written, or 0 if that is unknown.
    boot: u128,
}

impl Header {
    pub(crate) fn read(rows: &Path) -> Option<Self> {
        Self::decode(fs::read(rows.join(OWN_HEADS)).ok()?.get(..HEADER_BYTES)?)
    }

    /// Whether no power cut can have taken a later header away.
    pub(crate) fn is_the_last(self) -> bool {
        self.boot == CLOSED || Some(self.boot) == current_boot()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(checked(bytes)?);
        Some(Self {
            level: Level::decode(reader.take(LEVEL_BYTES)?)?,
            boot: u128::from_be_bytes(reader.array()?),
        })
    }

    fn encode(self) -> Vec<u8> {
        let mut bytes = self.level.encode();
        bytes.extend(self.boot.to_be_bytes());
        with_checksum(bytes)
    }
}

impl OwnHeads {
    /// Replaces the note in `rows`. A failure costs only the precision of a later salvage, so it is not reported.
    pub(crate) fn create(
        rows: &Path,
        level: Level,
        heads: impl IntoIterator<Item = (Lane, Seq)>,
    ) -> Self {
        let mut note = Self {
            file: File::create(rows.join(OWN_HEADS)).ok(),
            ..Self::default()
        };
        for (lane, position) in heads {
            note.raise(lane, position);
        }
        note.header.boot = current_boot().unwrap_or(0);
        note.note_level(level);
        // Or a power cut could bring back the last run's note, which may say that it was closed.
        note.sync();
        note
    }

    /// The watermark is about to come to `level`.
    pub(crate) fn note_level(&mut self, level: Level) {
        self.header.level = level;
        self.write_at(0, &self.header.encode());
    }

    /// For a clean stop. The note can then be believed after the machine's next boot too.
    pub(crate) fn close(&self) {
        self.sync();
        let closed = Header {
            boot: CLOSED,
            ..self.header
        };
        self.write_at(0, &closed.encode());
        self.sync();
    }

    pub(crate) fn raise(&mut self, lane: Lane, position: Seq) {
        let next = self.records.len();
        let (index, highest) = self.records.entry(lane).or_insert((next, 0));
        *highest = position.max(*highest);
        let record = [lane.0.0, lane.1.0, *highest].map(u64::to_be_bytes);
        let at = HEADER_BYTES + *index * RECORD_BYTES;
        self.write_at(at, &with_checksum(record.concat()));
    }

    fn write_at(&self, at: usize, bytes: &[u8]) {
        if let Some(file) = &self.file {
            _ = file.write_all_at(bytes, at as u64);
        }
    }

    fn sync(&self) {
        if let Some(file) = &self.file {
            _ = file.sync_data();
        }
    }

    /// What the note in `rows` says, unless it is damaged too, or out of date.
    pub(crate) fn read(rows: &Path) -> Option<Vec<(Lane, Seq)>> {
        let bytes = fs::read(rows.join(OWN_HEADS)).ok()?;
        let (header, records) = bytes.split_at_checked(HEADER_BYTES)?;
        if !Header::decode(header)?.level.covers(Level::read(rows)) {
            return None;
        }
        let decode = |record: &[u8]| {
            let mut reader = Reader(checked(record)?);
            let lane = (ScopeId(reader.u64()?), WriterId(reader.u64()?));
            Some((lane, reader.u64()?))
        };
        records.chunks(RECORD_BYTES).map(decode).collect()
    }
}

/// The number that Linux draws at each boot.
fn current_boot() -> Option<u128> {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&id.trim_end().replace('-', ""), 16).ok()
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_be_bytes());
    bytes
}

/// `bytes` without the checksum at their end, if that is right.
fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32c::crc32c(content) == u32::from_be_bytes(*checksum)).then_some(content)
}
