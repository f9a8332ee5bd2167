//! Reading RocksDB's list of files, its MANIFEST. Each write to it is an *edit*, which adds and removes table files.
//!
//! ```text
//! edit    | tag | fields | tag | fields ...      all numbers are varints
//! ```

use crate::bytes::Reader;
use crate::rocks::table_file::Gap;

const COMPARATOR: u64 = 1;
const COMPACTION_CURSOR: u64 = 5;
const REMOVED_FILE: u64 = 6;
const ADDED_FILE: u64 = 103;
/// The tags that are followed by one number.
const NUMBERS: [u64; 8] = [2, 3, 4, 9, 10, 200, 203, 300];
/// A tag with this bit is followed by a length and that many bytes.
const SIZED: u64 = 1 << 13;
const END_OF_FILE_FIELDS: u64 = 1;

pub(crate) struct ListedFile {
    pub(crate) number: u64,
    /// Its first and last keys.
    pub(crate) bounds: Gap,
    pub(crate) first_sequence: u64,
    pub(crate) last_sequence: u64,
}

#[derive(Default)]
pub(crate) struct Edit {
    pub(crate) removed: Vec<u64>,
    pub(crate) added: Vec<ListedFile>,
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
    fn decode(reader: &mut Reader<'_>) -> Option<Self> {
        let (_level, number, _bytes) = (reader.varint()?, reader.varint()?, reader.varint()?);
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
            bounds,
            first_sequence,
            last_sequence,
        })
    }
}

pub(crate) fn table_name(number: u64) -> String {
    format!("{number:06}.sst")
}
