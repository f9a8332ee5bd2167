//! Staging files: the frames of a large batch as they came, so that a transfer can go on after a crash.
//!
//! ```text
//! file:   | record ... |                         the first holds the header, the rest a frame each
//! record: | length: u32 | flag: u8 | frame |     the flag says that the frame has catalog rows
//! header: | peer | conditions |                  in postcard's encoding, sealed like a frame
//! ```
//!
//! Nothing here is synced to disk. The peer still has the rows, and the checksums show where a torn file ends.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use siding_store::{Need, NodeId};

use crate::codec::{MAX_FRAME_BYTES, seal, unseal};
use crate::error::Result;

const EXTENSION: &str = "staged";

/// Outlives the process, unless it is removed.
pub(crate) struct StagingFile {
    path: PathBuf,
    /// Open only while frames arrive, since files can be many.
    appender: Option<File>,
}

pub(crate) struct Record {
    pub has_catalog: bool,
    pub frame: Vec<u8>,
}

impl StagingFile {
    pub fn create(folder: &Path, number: u64, peer: NodeId, conditions: &[Need]) -> Result<Self> {
        let path = folder.join(number.to_string()).with_extension(EXTENSION);
        let mut file = Self { appender: Some(File::create(&path)?), path };
        let header = seal(postcard::to_stdvec(&(peer, conditions)).expect("headers serialise"));
        file.append(&header, false).inspect_err(|_| file.remove())?;
        Ok(file)
    }

    /// The files in `folder`, with their numbers, oldest first.
    pub fn list(folder: &Path) -> Result<Vec<(u64, Self)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let stem = path.file_stem().filter(|_| path.extension().is_some_and(|extension| extension == EXTENSION));
            if let Some(number) = stem.and_then(|stem| stem.to_str()?.parse().ok()) {
                files.push((number, Self { path, appender: None }));
            }
        }
        files.sort_by_key(|(number, _)| *number);
        Ok(files)
    }

    pub fn append(&mut self, frame: &[u8], has_catalog: bool) -> Result<()> {
        let Some(file) = &mut self.appender else { return Ok(()) };
        file.write_all(&[&(frame.len() as u32).to_le_bytes()[..], &[has_catalog.into()]].concat())?;
        Ok(file.write_all(frame)?)
    }

    pub fn close(&mut self) {
        self.appender = None;
    }

    /// The header, and the records for as far as they are whole. `None` if not even the header is.
    pub fn read(&self) -> Option<(NodeId, Vec<Need>, impl Iterator<Item = Record> + use<>)> {
        let mut file = BufReader::new(File::open(&self.path).ok()?);
        let mut records = std::iter::from_fn(move || read_record(&mut file).ok()).fuse();
        let (peer, conditions) = postcard::from_bytes(unseal(&records.next()?.frame).ok()?).ok()?;
        Some((peer, conditions, records))
    }

    /// A file that stays by mistake is found again at the next start, and removed then.
    pub fn remove(&self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, "could not remove a staging file");
        }
    }

    /// Removes every file in `folder` for certain, power cuts included.
    pub fn remove_all(folder: &Path) -> Result<()> {
        Self::list(folder)?.into_iter().try_for_each(|(_, file)| fs::remove_file(file.path))?;
        Ok(File::open(folder)?.sync_all()?)
    }
}

fn read_record(file: &mut impl Read) -> io::Result<Record> {
    let mut prefix = [0; 5];
    file.read_exact(&mut prefix)?;
    let [length @ .., flag] = prefix;
    let (length, mut frame) = ((u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES), Vec::new());
    if file.take(length as u64).read_to_end(&mut frame)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Record { has_catalog: flag != 0, frame })
}
