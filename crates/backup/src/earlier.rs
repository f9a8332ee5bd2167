//! The file that a backup is about to replace. It may have the last sound copy of a large value.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::Result;
use siding_store::BlobId;

use crate::file::{Header, MAGIC, Reader, Record};

/// Finds large values in an earlier file. It is read once at most, and only if one is asked for.
pub struct EarlierFile {
    path: PathBuf,
    is_opened: bool,
    /// `None` once there is no more to read.
    reader: Option<Reader<File>>,
    /// The last value that was read. It may be one that is yet to be asked for.
    last: Option<(BlobId, Vec<u8>)>,
}

impl EarlierFile {
    /// There need be no file at `path`.
    pub fn at(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            is_opened: false,
            reader: None,
            last: None,
        }
    }

    /// A value's bytes, if the file has them and they are sound. Values must be asked for in order.
    /// It fails if there is no telling, as when the file has a later release's format.
    pub fn find(&mut self, id: BlobId) -> Result<Option<Vec<u8>>> {
        if !self.is_opened {
            self.reader = open(&self.path)?.map(|(_, reader)| reader);
            self.is_opened = true;
        }
        while self.last.as_ref().is_none_or(|(last, _)| *last < id) {
            let Some(reader) = &mut self.reader else {
                return Ok(None);
            };
            match reader.read() {
                Ok(Record::Blob {
                    id,
                    bytes: Some(bytes),
                }) => self.last = Some((id, bytes.0.to_vec())),
                // Nothing can be restored from beyond the damage either.
                Ok(Record::End) | Err(_) => self.reader = None,
                Ok(_) => {}
            }
        }
        let found = self.last.take_if(|(last, _)| *last == id);
        let bytes = found.map(|(_, bytes)| bytes);
        Ok(bytes.filter(|bytes| blake3::hash(bytes) == id.hash))
    }

    /// Whether it is a backup of another fleet than the file at `new`. One that is damaged at its start is nobody's.
    pub fn is_of_another_fleet(&self, new: &Path) -> Result<bool> {
        let Ok(Some((earlier, _))) = open(&self.path) else {
            return Ok(false);
        };
        let is_same = open(new)?.is_some_and(|(new, _)| new.fleet == earlier.fleet);
        Ok(!earlier.is_seed() && !is_same)
    }
}

/// `None` if there is no backup or seed at `path`.
fn open(path: &Path) -> Result<Option<(Header, Reader<File>)>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let mut magic = Vec::new();
    (&file).take(MAGIC.len() as u64).read_to_end(&mut magic)?;
    if magic != MAGIC {
        return Ok(None);
    }
    file.rewind()?;
    Ok(Some(Reader::open(file)?))
}
