//! A note, outside the database, of how far this node's heads have come.
//!
//! A file that is gone can take all trace of its commits and merges with it: rows, items and heads. This note then tells the
//! salvage whether the peer's copy has them all. Other nodes' writes count too, since a tablet is wiped once it has delivered.
//!
//! ```text
//! rows/OWN-HEADS   | header | record ... |
//! header           | the watermark | boot: 16 | the sum of all positions: 8 | checksum: 4 |
//! record           | scope: 8 | writer: 8 | position: 8 | is own: 1 | checksum: 4 |
//! ```
//!
//! It only ever names what is on disk already, and each start writes it anew. It is not synced while the node runs, so a power
//! cut can leave it out of date. The real watermark is then ahead of the one here, or the records fall short of the sum.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use siding_crdt::bytes::Reader;
use siding_crdt::{ScopeId, ScopeSet, Seq, WriterId};
use siding_platform::files::FileExt;
use siding_platform::machine::boot_id;

use crate::keys::Lane;
use crate::rocks::watermark::{LEVEL_BYTES, Level, last_copy};

pub(crate) const OWN_HEADS: &str = "OWN-HEADS";
const HEADER_BYTES: usize = LEVEL_BYTES + 28;
const RECORD_BYTES: usize = 29;
/// Stands for the boot in a note that was synced when its node stopped.
const CLOSED: u128 = u128::MAX;

#[derive(Default)]
pub(crate) struct OwnHeads {
    path: PathBuf,
    /// `None` if a write has failed, as on a full disk. The next header then brings all records with it.
    file: Option<File>,
    header: Header,
    was_closed: bool,
    /// For each lane, which record is its own and what that says.
    records: HashMap<Lane, (usize, NotedHead)>,
}

/// What the note has of one head.
#[derive(Clone, Copy)]
pub(crate) struct NotedHead {
    pub(crate) lane: Lane,
    pub(crate) position: Seq,
    /// Whether the writer is one of this node's.
    pub(crate) is_own: bool,
}

impl NotedHead {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(checked(bytes)?);
        Some(Self {
            lane: (ScopeId(reader.u64()?), WriterId(reader.u64()?)),
            position: reader.u64()?,
            is_own: reader.array()? == [1],
        })
    }

    fn encode(self) -> Vec<u8> {
        let (scope, writer) = self.lane;
        let mut bytes = [scope.0, writer.0, self.position]
            .map(u64::to_be_bytes)
            .concat();
        bytes.push(self.is_own.into());
        with_checksum(bytes)
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Header {
    pub(crate) level: Level,
    /// The run of the machine in which this was written, or 0 if that is unknown.
    boot: u128,
    /// Of the positions in all records. It wraps around.
    sum: u64,
}

impl Header {
    pub(crate) fn read(rows: &Path) -> Option<Self> {
        Self::decode(fs::read(rows.join(OWN_HEADS)).ok()?.get(..HEADER_BYTES)?)
    }

    /// Whether no power cut can have taken a later header away.
    pub(crate) fn is_the_last(self) -> bool {
        self.boot == CLOSED || Some(self.boot) == boot_id()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(checked(bytes)?);
        Some(Self {
            level: Level::decode(reader.take(LEVEL_BYTES)?)?,
            boot: u128::from_be_bytes(reader.array()?),
            sum: reader.u64()?,
        })
    }

    fn encode(self) -> Vec<u8> {
        let mut bytes = self.level.encode();
        bytes.extend(self.boot.to_be_bytes());
        bytes.extend(self.sum.to_be_bytes());
        with_checksum(bytes)
    }
}

impl OwnHeads {
    /// Replaces the note in `rows`. A failure costs only the precision of a later salvage, so it is not reported.
    pub(crate) fn create(rows: &Path, level: Level, heads: &[NotedHead]) -> Self {
        let mut note = Self {
            path: rows.join(OWN_HEADS),
            ..Self::default()
        };
        (note.header.level, note.header.boot) = (level, boot_id().unwrap_or(0));
        note.note_heads(heads);
        // Or a power cut could bring back the last run's note, which may say that it was closed.
        note.sync();
        note
    }

    /// The watermark is about to come to `level`.
    pub(crate) fn note_level(&mut self, level: Level) {
        self.header.level = level;
        self.write_header(self.header);
    }

    /// For a clean stop. The note can then be believed after the machine's next boot too.
    pub(crate) fn close(&mut self) {
        self.was_closed = true;
        self.write_header(self.header);
        self.sync();
        let closed = Header {
            boot: CLOSED,
            ..self.header
        };
        self.write_header(closed);
        self.sync();
    }

    /// For a level that has come after the stop, if there was one.
    pub(super) fn close_again(&mut self) {
        if self.was_closed {
            self.close();
        }
    }

    /// Takes in where `heads` are now.
    pub(crate) fn note_heads(&mut self, heads: &[NotedHead]) {
        // New records are written together, since a start or a first copy has very many.
        let (old_count, mut appended) = (self.records.len(), Vec::new());
        for &head in heads {
            self.header.sum = self.header.sum.wrapping_add(head.position);
            if let Some((index, noted)) = self.records.get_mut(&head.lane) {
                let at = HEADER_BYTES + *index * RECORD_BYTES;
                self.header.sum = self.header.sum.wrapping_sub(noted.position);
                *noted = head;
                self.write_at(at, &head.encode());
            } else {
                self.records.insert(head.lane, (self.records.len(), head));
                appended.extend(head.encode());
            }
        }
        self.write_at(HEADER_BYTES + old_count * RECORD_BYTES, &appended);
        self.write_header(self.header);
    }

    /// Takes in that all scopes but those to `keep` have been given up.
    pub(crate) fn forget_scopes(&mut self, keep: &ScopeSet) {
        let mut dropped = Vec::new();
        for &(_, head) in self.records.values() {
            if !keep.contains(head.lane.0) {
                dropped.push(NotedHead {
                    position: 0,
                    ..head
                });
            }
        }
        self.note_heads(&dropped);
    }

    fn write_header(&mut self, header: Header) {
        if self.file.is_none() {
            self.file = self.write_records().ok();
        }
        self.write_at(0, &header.encode());
    }

    fn write_records(&self) -> io::Result<File> {
        let mut records = Vec::from_iter(self.records.values());
        records.sort_unstable_by_key(|(index, _)| *index);
        let bytes = Vec::from_iter(records.iter().flat_map(|(_, head)| head.encode()));
        // It is emptied first, so that no old header vouches for records that are half written.
        let file = File::create(&self.path)?;
        file.write_all_at(&bytes, HEADER_BYTES as u64)?;
        Ok(file)
    }

    fn write_at(&mut self, at: usize, bytes: &[u8]) {
        self.file
            .take_if(|file| file.write_all_at(bytes, at as u64).is_err());
    }

    fn sync(&self) {
        if let Some(file) = &self.file {
            _ = file.sync_data();
        }
    }

    /// What the note in `rows` says, unless it is damaged too, or out of date.
    pub(crate) fn read(rows: &Path) -> Option<Vec<NotedHead>> {
        let bytes = fs::read(rows.join(OWN_HEADS)).ok()?;
        let (header, records) = bytes.split_at_checked(HEADER_BYTES)?;
        let header = Header::decode(header)?;
        let heads = records.chunks(RECORD_BYTES).map(NotedHead::decode);
        let heads = heads.collect::<Option<Vec<_>>>()?;
        let sum = heads
            .iter()
            .map(|it| it.position)
            .fold(0, u64::wrapping_add);
        // The records are ahead if the node was killed before it could write the header.
        let has_all_records = sum.wrapping_sub(header.sum).cast_signed() >= 0;
        // A write that only a copy names was acknowledged at most if the power has gone since.
        let is_current = header.level.covers(Level::read(rows))
            && (header.is_the_last()
                || last_copy(rows).is_none_or(|copy| copy.number <= header.level.writes));
        (has_all_records && is_current).then_some(heads)
    }
}

pub(super) fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_be_bytes());
    bytes
}

/// `bytes` without the checksum at their end, if that is right.
pub(super) fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (crc32c::crc32c(content) == u32::from_be_bytes(*checksum)).then_some(content)
}
