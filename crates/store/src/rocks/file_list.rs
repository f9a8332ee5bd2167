//! Reading RocksDB's list of files, its MANIFEST. Each write to it is an *edit*, which adds and removes table files.
//!
//! ```text
//! edit    | tag | fields | tag | fields ...      all numbers are varints
//! ```

use std::fs;
use std::path::Path;

use siding_crdt::bytes::Reader;
use siding_disk::Result;

use crate::rocks::log_files::{ends_of_writes, skip_a_change, sound_writes};
use crate::rocks::table_file::Gap;
use crate::rocks::watermark::{Level, current_list};

const COMPARATOR: u64 = 1;
const LAST_SEQUENCE: u64 = 4;
const COMPACTION_CURSOR: u64 = 5;
const REMOVED_FILE: u64 = 6;
const ADDED_FILE: u64 = 103;
/// The tags that are followed by one number.
const NUMBERS: [u64; 7] = [2, 3, 9, 10, 200, 203, 300];
/// A tag with this bit is followed by a length and that many bytes.
const SIZED: u64 = 1 << 13;
const END_OF_FILE_FIELDS: u64 = 1;

pub(crate) struct ListedFile {
    pub(crate) number: u64,
    level: u64,
    /// Its first and last keys.
    pub(crate) bounds: Gap,
    pub(crate) first_sequence: u64,
    pub(crate) last_sequence: u64,
}

#[derive(Default)]
pub(crate) struct Edit {
    pub(crate) removed: Vec<u64>,
    pub(crate) added: Vec<ListedFile>,
    /// The number of some change that had been made by then, or 0.
    pub(crate) last_sequence: u64,
}

impl Edit {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut reader, mut edit) = (Reader(bytes), Self::default());
        while !reader.is_empty() {
            match reader.varint()? {
                ADDED_FILE => edit.added.push(ListedFile::decode(&mut reader)?),
                REMOVED_FILE => {
                    let _level = reader.varint()?;
                    edit.removed.push(reader.varint()?);
                }
                LAST_SEQUENCE => edit.last_sequence = reader.varint()?,
                COMPACTION_CURSOR => _ = (reader.varint()?, reader.sized()?),
                tag if NUMBERS.contains(&tag) => _ = reader.varint()?,
                tag if tag == COMPARATOR || tag & SIZED != 0 => _ = reader.sized()?,
                _ => return None,
            }
        }
        Some(edit)
    }
}

impl ListedFile {
    /// A sequence number before which no change can be lost with this file.
    ///
    /// A flush has one stretch of time. A compaction has merged older changes into later ones, and the files of one ingestion
    /// can have different numbers.
    pub(crate) fn spares_all_before(&self) -> u64 {
        let is_flushed = self.level == 0 && self.first_sequence < self.last_sequence;
        if is_flushed { self.first_sequence } else { 0 }
    }

    /// Whether it may come from a large commit, whose changes are in no log and all have one number.
    pub(crate) fn may_be_ingested(&self) -> bool {
        self.first_sequence == self.last_sequence
    }

    /// Whether this has the older change of any key that `other` has too.
    pub(crate) fn lies_below(&self, other: &Self) -> bool {
        self.level > other.level
            || (self.level == 0 && other.level == 0 && self.last_sequence < other.first_sequence)
    }

    fn decode(reader: &mut Reader<'_>) -> Option<Self> {
        let (level, number, _bytes) = (reader.varint()?, reader.varint()?, reader.varint()?);
        let mut key = || Some(reader.sized()?.split_last_chunk::<8>()?.0.to_vec());
        let bounds = Gap {
            first: key()?,
            last: key()?,
        };
        let (first_sequence, last_sequence) = (reader.varint()?, reader.varint()?);
        while reader.varint()? != END_OF_FILE_FIELDS {
            reader.sized()?;
        }
        Some(Self {
            number,
            level,
            bounds,
            first_sequence,
            last_sequence,
        })
    }
}

/// Where the last edit of a flush or an ingestion ends in `list`. Unlike a compaction's, it removes no file.
pub(crate) fn end_of_new_files(list: &[u8]) -> Option<usize> {
    let (ends, edits) = (ends_of_writes(list), Vec::from_iter(sound_writes(list)));
    let only_adds = |edit: &Vec<u8>| {
        Edit::decode(edit).is_some_and(|it| !it.added.is_empty() && it.removed.is_empty())
    };
    let last = edits.iter().rposition(only_adds)?;
    (edits.len() == ends.len()).then(|| ends[last])
}

/// Takes the edit of an ingestion that failed off the list in `rows`.
///
/// If the list cannot be synced, RocksDB fails the ingestion and deletes its files, although the edit may have been written.
/// The next start would miss them, and take that for damage. The watermark tells the two apart: it says that an ingestion
/// is under way until that has succeeded, and never passes the edit of one that failed. One that is merely old says neither.
pub(crate) fn drop_failed_ingestion(rows: &Path) -> Result<()> {
    // Whatever is wrong with the list itself is for the next check to find.
    let Ok((number, path)) = current_list(rows) else {
        return Ok(());
    };
    let (Ok(list), Some(watermark)) = (
        fs::read(&path),
        Level::read(rows).before_failed_ingestion(number),
    ) else {
        return Ok(());
    };
    let ends = ends_of_writes(&list);
    let edits = Vec::from_iter(sound_writes(&list).map(|edit| Edit::decode(&edit)));
    if edits.len() != ends.len() {
        return Ok(());
    }
    let exists = |number: &u64| rows.join(table_name(*number)).try_exists();
    for (index, edit) in edits.iter().enumerate().skip(1).rev() {
        let start = ends[index - 1] as u64;
        let Some(edit) = edit.as_ref().filter(|_| start >= watermark) else {
            break;
        };
        if !edit.removed.is_empty() {
            // A compaction may have shared the write that failed. It can be undone while its inputs are there.
            if edit
                .removed
                .iter()
                .all(|file| exists(file).unwrap_or(false))
            {
                continue;
            }
            break;
        }
        let is_ingestion = edit.added.iter().all(ListedFile::may_be_ingested);
        let lacks_a_file = edit
            .added
            .iter()
            .any(|file| !exists(&file.number).unwrap_or(true));
        if is_ingestion && lacks_a_file {
            let list = fs::File::options().write(true).open(&path)?;
            list.set_len(start)?;
            list.sync_all()?;
        }
        break;
    }
    Ok(())
}

/// Whether the logs in `rows` may not go on from where the tables end. A failed ingestion leaves such a gap too.
pub(crate) fn may_lack_a_log(rows: &Path) -> Result<bool> {
    let Ok(list) = current_list(rows).and_then(|(_, path)| fs::read(path)) else {
        return Ok(false);
    };
    let edits = sound_writes(&list).filter_map(|edit| Edit::decode(&edit));
    skip_a_change(rows, edits.map(|it| it.last_sequence).max().unwrap_or(0))
}

pub(crate) fn table_name(number: u64) -> String {
    format!("{number:06}.sst")
}
