//! Staging files: the frames of a large batch as they came, so that a transfer can go on after a crash.
//!
//! ```text
//! file:   | record ... |                         the first holds the header, the rest a frame each
//! record: | length: u32 | flag: u8 | frame |     the flag is a `Finding`
//! header: | peer | conditions |                  in postcard's encoding, sealed like a frame
//! ```
//!
//! A frame is written as soon as it arrives, and its flag once it is checked. Checking takes far longer, and a crash
//! meanwhile would lose the frame.
//!
//! Nothing here is synced to disk. The peer still has the rows, and the checksums show where a torn file ends.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use siding_store::{Dependency, NodeId, check_scratch_room};

use crate::error::Result;
use crate::proto::codec::{MAX_FRAME_BYTES, seal, unseal};

const EXTENSION: &str = "staged";
/// A record's length and flag.
const PREFIX_BYTES: usize = 5;

/// Outlives the process, unless it is removed.
pub(crate) struct StagingFile {
    path: PathBuf,
    /// Open only while frames arrive, since files can be many.
    appender: Option<File>,
}

/// What checking a frame showed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Finding {
    Plain = 0,
    /// It has catalog rows or signed moves, whose signers have yet to be reviewed.
    HasSigners = 1,
    Unchecked = 2,
}

/// A finished file that is open for reading at any place. It stays readable after it is removed.
pub(crate) struct OpenFile {
    file: File,
    pub first_frame: u64,
}

impl OpenFile {
    /// Reads the frame of the record at `offset`, and moves that past it.
    pub fn read_frame(&self, offset: &mut u64) -> Result<Vec<u8>> {
        let mut length = [0; 4];
        self.file.read_exact_at(&mut length, *offset)?;
        let mut frame = vec![0; (u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES)];
        self.file
            .read_exact_at(&mut frame, *offset + PREFIX_BYTES as u64)?;
        *offset += (PREFIX_BYTES + frame.len()) as u64;
        Ok(frame)
    }
}

pub(crate) struct Record {
    pub finding: Finding,
    pub frame: Vec<u8>,
}

impl StagingFile {
    pub fn create(
        folder: &Path,
        number: u64,
        peer: NodeId,
        conditions: &[Dependency],
    ) -> Result<Self> {
        let path = folder.join(number.to_string()).with_extension(EXTENSION);
        let mut file = Self {
            appender: Some(File::create(&path)?),
            path,
        };
        let header = seal(postcard::to_stdvec(&(peer, conditions)).expect("headers serialise"));
        file.append(&header).inspect_err(|_| file.remove())?;
        Ok(file)
    }

    /// The files in `folder`, with their numbers, oldest first.
    pub fn list(folder: &Path) -> Result<Vec<(u64, Self)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let stem = path.file_stem().filter(|_| {
                path.extension()
                    .is_some_and(|extension| extension == EXTENSION)
            });
            if let Some(number) = stem.and_then(|stem| stem.to_str()?.parse().ok()) {
                files.push((
                    number,
                    Self {
                        path,
                        appender: None,
                    },
                ));
            }
        }
        files.sort_by_key(|(number, _)| *number);
        Ok(files)
    }

    pub fn append(&mut self, frame: &[u8]) -> Result<()> {
        let Some(file) = &mut self.appender else {
            return Ok(());
        };
        check_scratch_room(&self.path, file.stream_position()?, frame.len())?;
        file.write_all(
            &[
                &(frame.len() as u32).to_le_bytes()[..],
                &[Finding::Unchecked as u8],
            ]
            .concat(),
        )?;
        Ok(file.write_all(frame)?)
    }

    /// Records that `frame`, which was the last to be appended, has passed its checks.
    pub fn approve(&mut self, frame: &[u8], has_signers: bool) -> Result<()> {
        let Some(file) = &mut self.appender else {
            return Ok(());
        };
        let finding = if has_signers {
            Finding::HasSigners
        } else {
            Finding::Plain
        };
        let flag_offset = file.stream_position()? - frame.len() as u64 - 1;
        Ok(file.write_all_at(&[finding as u8], flag_offset)?)
    }

    pub fn close(&mut self) {
        self.appender = None;
    }

    pub fn open(&self) -> Result<OpenFile> {
        let (mut open, mut offset) = (
            OpenFile {
                file: File::open(&self.path)?,
                first_frame: 0,
            },
            0,
        );
        open.read_frame(&mut offset)?;
        open.first_frame = offset;
        Ok(open)
    }

    /// The header, and the records for as far as they are whole. `None` if not even the header is.
    pub fn read(
        &self,
    ) -> Option<(
        NodeId,
        Vec<Dependency>,
        impl Iterator<Item = Record> + use<>,
    )> {
        let mut file = BufReader::new(File::open(&self.path).ok()?);
        let mut records = std::iter::from_fn(move || read_record(&mut file).ok()).fuse();
        let (peer, conditions) = postcard::from_bytes(unseal(&records.next()?.frame).ok()?).ok()?;
        Some((peer, conditions, records))
    }

    /// A file that stays by mistake is found again at the next start, and removed then.
    pub fn remove(&self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, hint = "delete it while the node is stopped", "could not remove a staging file");
        }
    }

    /// Removes every file in `folder` for certain, power cuts included.
    pub fn remove_all(folder: &Path) -> Result<()> {
        Self::list(folder)?
            .into_iter()
            .try_for_each(|(_, file)| fs::remove_file(file.path))?;
        Ok(File::open(folder)?.sync_all()?)
    }
}

fn read_record(file: &mut impl Read) -> io::Result<Record> {
    let mut prefix = [0; PREFIX_BYTES];
    file.read_exact(&mut prefix)?;
    let [length @ .., flag] = prefix;
    let (length, mut frame) = (
        (u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES),
        Vec::new(),
    );
    if file.take(length as u64).read_to_end(&mut frame)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let finding = [Finding::Plain, Finding::HasSigners]
        .get(usize::from(flag))
        .copied()
        .unwrap_or(Finding::Unchecked);
    Ok(Record { finding, frame })
}
