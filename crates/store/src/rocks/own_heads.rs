//! A note, outside the database, of how far this node's own writers have come.
//!
//! A file that is gone can take all trace of its commits with it: rows, items and heads. This note then tells the salvage
//! whether the peer's copy has them all.
//!
//! ```text
//! rows/OWN-HEADS   | scope: 8 | writer: 8 | position: 8 | checksum: 4 | ...
//! ```
//!
//! It only ever names what is on disk already, and each start writes it anew. It is never synced. So its first record names no
//! writer, and counts the writes to the log instead. If the watermark has more, a power cut has left the note out of date.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::bytes::Reader;
use crate::rocks::watermark::Level;
use crate::{ScopeId, Seq, WriterId};

pub(crate) const OWN_HEADS: &str = "OWN-HEADS";
const RECORD_BYTES: usize = 28;

type Lane = (ScopeId, WriterId);

const WRITES: Lane = (ScopeId::GLOBAL, WriterId::MIN);

#[derive(Default)]
pub(crate) struct OwnHeads {
    file: Option<File>,
    /// For each lane, which record is its own and what that says.
    records: HashMap<Lane, (usize, Seq)>,
}

impl OwnHeads {
    /// Replaces the note in `rows`. A failure costs only the precision of a later salvage, so it is not reported.
    pub(crate) fn create(
        rows: &Path,
        writes: u64,
        heads: impl IntoIterator<Item = (Lane, Seq)>,
    ) -> Self {
        let mut note = Self {
            file: File::create(rows.join(OWN_HEADS)).ok(),
            records: HashMap::new(),
        };
        note.note_write(writes);
        for (lane, position) in heads {
            note.raise(lane, position);
        }
        note
    }

    /// The log has had this many writes.
    pub(crate) fn note_write(&mut self, writes: u64) {
        self.raise(WRITES, writes);
    }

    pub(crate) fn raise(&mut self, lane: Lane, position: Seq) {
        let next = self.records.len();
        let (index, highest) = self.records.entry(lane).or_insert((next, 0));
        *highest = position.max(*highest);
        let mut record = [lane.0.0, lane.1.0, *highest]
            .map(u64::to_be_bytes)
            .concat();
        record.extend(crc32c::crc32c(&record).to_be_bytes());
        if let Some(file) = &self.file {
            _ = file.write_all_at(&record, (*index * RECORD_BYTES) as u64);
        }
    }

    /// What the note in `rows` says, unless it is damaged too, or out of date.
    pub(crate) fn read(rows: &Path) -> Option<Vec<(Lane, Seq)>> {
        let mut heads = Self::read_records(rows)?;
        let (_, writes) = heads.remove(0);
        (writes >= Level::read(rows).writes).then_some(heads)
    }

    /// How many writes the log has had at least, by the note in `rows`.
    pub(crate) fn read_writes(rows: &Path) -> u64 {
        Self::read_records(rows).map_or(0, |records| records[0].1)
    }

    /// There is at least one, unless the note is damaged.
    fn read_records(rows: &Path) -> Option<Vec<(Lane, Seq)>> {
        let bytes = fs::read(rows.join(OWN_HEADS))
            .ok()
            .filter(|it| !it.is_empty())?;
        let decode = |record: &[u8]| {
            let (numbers, checksum) = record.split_last_chunk()?;
            let mut reader = Reader(numbers);
            let lane = (ScopeId(reader.u64()?), WriterId(reader.u64()?));
            let is_sound = crc32c::crc32c(numbers) == u32::from_be_bytes(*checksum);
            is_sound.then_some((lane, reader.u64()?))
        };
        bytes.chunks(RECORD_BYTES).map(decode).collect()
    }
}
