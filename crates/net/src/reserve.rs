//! A small file that can be written on a full disk, since it has had its whole size from the start.
//!
//! It has two halves, which are written in turn with the same bytes, so a power cut leaves one of them whole.
//!
//! ```text
//! half   | length: u32 | BLAKE3 of the content | content | zeros |
//! ```

use std::fs::OpenOptions;
use std::io::{Seek, SeekFrom, Write};

use siding_store::{Error, Result, Store};

const FILE: &str = "restrictions";
const HALF_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = size_of::<u32>() + blake3::OUT_LEN;
pub(crate) const CAPACITY: usize = HALF_BYTES - HEADER_BYTES;

/// Takes the room, unless that has been done.
pub(crate) fn set_aside(store: &Store) -> Result<()> {
    match store.folder().join(FILE).metadata() {
        Ok(file) if file.len() == 2 * HALF_BYTES as u64 => Ok(()),
        _ => store.keep_spare(FILE, &vec![0; 2 * HALF_BYTES]),
    }
}

pub(crate) fn read(store: &Store) -> Option<Vec<u8>> {
    store.spare(FILE)?.chunks(HALF_BYTES).find_map(|half| {
        let (length, rest) = half.split_first_chunk()?;
        let (hash, rest) = rest.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let content = rest.get(..u32::from_le_bytes(*length) as usize)?;
        (blake3::hash(content) == *hash).then(|| content.to_vec())
    })
}

/// Returns once `content` is on disk.
pub(crate) fn write(store: &Store, content: &[u8]) -> Result<()> {
    if content.len() > CAPACITY {
        return Err(Error::DiskFull);
    }
    set_aside(store)?;
    let length = (content.len() as u32).to_le_bytes();
    let half = [&length[..], blake3::hash(content).as_bytes(), content].concat();
    let path = store.folder().join(FILE);
    let mut file = OpenOptions::new().write(true).open(path)?;
    for start in [0, HALF_BYTES as u64] {
        file.seek(SeekFrom::Start(start))?;
        file.write_all(&half)?;
        file.sync_data()?;
    }
    Ok(())
}
