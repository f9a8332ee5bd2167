//! Staging files: the frames of a batch as they came, so that a transfer can go on after a crash.
//!
//! ```text
//! file:   | record ... |                         the first holds the header, the rest a frame each
//! record: | length: u32 | flag: u8 | frame |     the flag is a `Finding`
//! header: | peer | conditions | the database's number | manifest |
//!                                                in postcard's encoding, sealed like a frame
//! ```
//!
//! A frame is written as soon as it arrives, and its flag once it is checked. Checking takes far
//! longer, and a crash meanwhile would lose the frame.
//!
//! A frame that is slow to arrive is written as it does. So a file may end with a *partial* record,
//! and after a break or a crash the sender is asked only for the rest.
//!
//! A file is flushed to the disk every few seconds while it grows, which bounds what a power cut
//! costs. No more is needed, since the peer still has the rows and the checksums show where a torn
//! file ends. Held work is flushed whole (`held.rs`). Files are opened for each use, because there can be many.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_platform::files::sync_directory;
use siding_store::{Dependency, NodeId, check_scratch_room};

use crate::error::Result;
use crate::proto::codec::{ByteReader, MAX_FRAME_BYTES, seal, unseal};
use crate::proto::manifest::Manifest;
use crate::staging::transfer::{TransferHandle, TransferId};

const EXTENSION: &str = "staged";
/// A record's length and flag.
const PREFIX_BYTES: u64 = 5;
/// A transfer that ends sooner than this never waits for the disk.
const FLUSH_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    /// Whether this thread holds the lock of the inbox, under which there may be no I/O.
    pub(super) static HOLDS_INBOX_LOCK: Cell<bool> = const { Cell::new(false) };
}

/// Call it before any I/O on a transfer's behalf.
#[track_caller]
pub(super) fn assert_unlocked() {
    assert!(!HOLDS_INBOX_LOCK.get(), "the inbox is locked");
}

/// What checking a frame showed. No checksum covers it, so the one that spares a frame its reading is many bits from the others.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Finding {
    Plain = 0xfc,
    /// It has catalog rows or signed moves, whose signers have yet to be reviewed, or it refers to
    /// ordinary large values.
    HasRequirements = 1,
    Unchecked = 2,
}

/// What a file says of its transfer.
pub(crate) struct FileHeader {
    pub peer: NodeId,
    pub conditions: Vec<Dependency>,
    /// The [number](siding_store::Snapshot::replacement) of the database that the batch was made for.
    pub replacement: u64,
    pub manifest: Manifest,
}

/// One frame of a file.
pub(crate) struct Record {
    pub finding: Finding,
    pub frame: Vec<u8>,
}

/// Some bytes of a frame that has not all arrived.
#[derive(Clone, Copy)]
pub(crate) struct FramePart<'a> {
    pub frame_length: usize,
    pub offset: usize,
    pub bytes: &'a [u8],
}

/// The file of one transfer. It outlives the process, unless it is removed.
pub(crate) struct StagingFile {
    path: PathBuf,
    /// The end of the last record that has passed its checks, which is where the next goes.
    length: u64,
    /// How much of the next record's frame is in the file.
    partial_bytes: usize,
    /// When it was last flushed, or else when its first frame was written.
    flushed_at: Option<Instant>,
}

impl StagingFile {
    fn at(directory: &Path, id: TransferId) -> Self {
        Self {
            path: directory.join(id.to_string()).with_extension(EXTENSION),
            length: 0,
            partial_bytes: 0,
            flushed_at: None,
        }
    }

    pub(crate) fn create(
        directory: &Path,
        transfer: &TransferHandle,
        conditions: &[Dependency],
        replacement: u64,
    ) -> Result<Self> {
        assert_unlocked();
        let fields = (transfer.peer, conditions, replacement);
        let mut header = postcard::to_stdvec(&fields).expect("headers serialise");
        transfer.manifest.encode(&mut header, true);
        let header = seal(header);

        let mut file = Self::at(directory, transfer.id);
        File::create(&file.path)?;
        file.append(&header).inspect_err(|_| file.remove())?;
        file.pass(&header);
        Ok(file)
    }

    /// Gives the file of a transfer a second name, under which it outlives the transfer.
    pub(crate) fn link(directory: &Path, id: TransferId, name: &Path) -> io::Result<()> {
        assert_unlocked();
        fs::hard_link(Self::at(directory, id).path, name)
    }

    /// Makes it the file of the transfer `id` in `directory`.
    pub(crate) fn move_to(self, directory: &Path, id: TransferId) -> io::Result<Self> {
        assert_unlocked();
        let moved = Self::at(directory, id);
        fs::rename(&self.path, &moved.path)?;
        sync_directory(directory)?;
        Ok(moved)
    }

    /// The files in `directory`, oldest first.
    pub(crate) fn list(directory: &Path) -> Result<Vec<(TransferId, Self)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            let name = entry?.file_name();
            let parts = name.to_str().and_then(|name| name.split_once('.'));
            if let Some((stem, EXTENSION)) = parts
                && let Ok(id) = stem.parse()
            {
                files.push((id, Self::at(directory, id)));
            }
        }
        files.sort_by_key(|(id, _)| *id);
        Ok(files)
    }

    fn open_at(&self, offset: u64) -> io::Result<File> {
        assert_unlocked();
        let mut file = File::options().read(true).write(true).open(&self.path)?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(file)
    }

    /// Writes a frame that has not been checked yet.
    pub(crate) fn append(&mut self, frame: &[u8]) -> Result<()> {
        check_scratch_room(&self.path, self.length, frame.len())?;
        let mut file = self.open_at(self.length)?;
        file.write_all(&record_prefix(frame.len()))?;
        file.write_all(frame)?;
        if std::mem::take(&mut self.partial_bytes) > frame.len() {
            file.set_len(self.length + PREFIX_BYTES + frame.len() as u64)?;
        }
        Ok(())
    }

    /// Writes more of the next frame. What does not join on to the part that is here is ignored.
    pub(crate) fn append_partial(&mut self, part: &FramePart) -> Result<()> {
        let FramePart { offset, bytes, .. } = *part;
        if offset > self.partial_bytes {
            return Ok(());
        }
        let start = self.length + PREFIX_BYTES + offset as u64;
        check_scratch_room(&self.path, start, bytes.len())?;
        let mut file = self.open_at(self.length)?;
        if offset < self.partial_bytes {
            file.set_len(start)?;
        }
        file.write_all(&record_prefix(part.frame_length))?;
        file.seek(SeekFrom::Start(start))?;
        file.write_all(bytes)?;
        self.partial_bytes = offset + bytes.len();
        Ok(())
    }

    /// Where the records that have passed their checks end.
    pub(crate) fn length(&self) -> u64 {
        self.length
    }

    pub(crate) fn partial_bytes(&self) -> usize {
        self.partial_bytes
    }

    /// What has arrived of the next frame. It has not been checked in any way.
    pub(crate) fn read_partial(&self) -> Result<Vec<u8>> {
        let mut partial = vec![0; self.partial_bytes];
        let mut file = self.open_at(self.length + PREFIX_BYTES)?;
        file.read_exact(&mut partial)?;
        Ok(partial)
    }

    /// Takes whatever follows the records that were passed for a part of the next frame.
    pub(crate) fn find_partial(&mut self) -> Result<()> {
        let file = self.open_at(0)?;
        let rest = file
            .metadata()?
            .len()
            .saturating_sub(self.length + PREFIX_BYTES);
        if rest > MAX_FRAME_BYTES as u64 {
            file.set_len(self.length)?;
        } else {
            self.partial_bytes = rest as usize;
        }
        Ok(())
    }

    /// Records that `frame`, which was the last to be appended, has passed its checks.
    pub(crate) fn approve(&mut self, frame: &[u8], finding: Finding) -> Result<()> {
        let flag_offset = self.length + PREFIX_BYTES - 1;
        self.open_at(flag_offset)?.write_all(&[finding as u8])?;
        self.pass(frame);
        Ok(())
    }

    /// Moves past the record of `frame`, which is in the file.
    pub(crate) fn pass(&mut self, frame: &[u8]) {
        self.length += PREFIX_BYTES + frame.len() as u64;
    }

    /// Has the caller flush the file, if it is time to.
    pub(crate) fn take_due_flush(&mut self, now: Instant) -> Option<UnflushedFile> {
        let flushed_at = self.flushed_at.get_or_insert(now);
        if now < *flushed_at + FLUSH_INTERVAL {
            return None;
        }
        *flushed_at = now;
        Some(UnflushedFile(self.path.clone()))
    }

    /// The header, and the records for as far as they are whole. `None` if not even the header is.
    pub(crate) fn read(&self) -> Option<(FileHeader, Records)> {
        let mut file = BufReader::new(self.open_at(0).ok()?);
        let first = read_record(&mut file).ok()?.frame;
        let ((peer, conditions, replacement), rest) =
            postcard::take_from_bytes(unseal(&first).ok()?).ok()?;
        let header = FileHeader {
            peer,
            conditions,
            replacement,
            manifest: Manifest::decode(&mut ByteReader::new(rest)).ok()?,
        };
        let start = PREFIX_BYTES + first.len() as u64;
        Some((header, Records { file, start }))
    }

    /// The header as it is stored.
    pub(super) fn sealed_header(&self) -> Option<Vec<u8>> {
        Some(read_record(&mut self.open_at(0).ok()?).ok()?.frame)
    }

    /// Replaces the file, all at once, by one with this header and each frame converted. That ends at the first damaged frame.
    pub(super) fn rewrite(
        &self,
        header: &[u8],
        convert: impl Fn(&[u8]) -> Result<Bytes>,
    ) -> Result<()> {
        let mut old = BufReader::new(self.open_at(0)?);
        let path = self.path.with_extension("new");
        let mut new = File::create(&path)?;
        let mut write = |finding: Finding, frame: &[u8]| {
            let [length @ .., _] = record_prefix(frame.len());
            new.write_all(&[&length[..], &[finding as u8], frame].concat())
        };
        write(read_record(&mut old)?.finding, header)?;
        while let Ok(record) = read_record(&mut old)
            && let Ok(frame) = convert(&record.frame)
        {
            write(record.finding, &frame)?;
        }
        new.sync_data()?;
        Ok(fs::rename(path, &self.path)?)
    }

    /// Goes back to where `records` begin, to pass over them again.
    pub(crate) fn rewind(&mut self, records: &Records) {
        self.length = records.start;
    }

    /// A file that stays by mistake is found again at the next start, and removed then.
    pub(crate) fn remove(&self) {
        if let Err(error) = remove_if_present(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, hint = "delete it while the node is stopped", "could not remove a staging file");
        }
    }

    /// Removes every other file in `directory` for certain, power cuts included.
    pub(crate) fn remove_all_but(directory: &Path, kept: &[TransferId]) -> Result<()> {
        for (id, file) in Self::list(directory)? {
            if !kept.contains(&id) {
                remove_if_present(&file.path)?;
            }
        }
        Ok(sync_directory(directory)?)
    }
}

/// A staging file that has grown since it was last made safe from a power cut.
pub(crate) struct UnflushedFile(PathBuf);

impl UnflushedFile {
    pub(super) fn of(directory: &Path, id: TransferId) -> Self {
        Self(StagingFile::at(directory, id).path)
    }

    pub(super) fn try_flush(&self) -> io::Result<()> {
        assert_unlocked();
        let directory = self.0.parent().expect("it is in a directory");
        File::options().write(true).open(&self.0)?.sync_data()?;
        sync_directory(directory)
    }

    /// The file may be gone by now. Any other failure is found when it is read.
    pub(crate) fn flush(&self) {
        if let Err(error) = self.try_flush() {
            tracing::debug!(path = %self.0.display(), %error, "could not flush a staging file");
        }
    }
}

/// The frames of a file, in order.
pub(crate) struct Records {
    file: BufReader<File>,
    start: u64,
}

impl Records {
    /// `None` at the end of the file, or where it is cut short.
    pub(crate) fn next_record(&mut self) -> Option<Record> {
        read_record(&mut self.file).ok()
    }
}

/// The file of a transfer that is whole. It stays readable after it is removed.
pub(crate) struct OpenFile(File);

impl OpenFile {
    pub(crate) fn staged(directory: &Path, id: TransferId) -> Result<Self> {
        Self::open(&StagingFile::at(directory, id).path)
    }

    pub(crate) fn open(path: &Path) -> Result<Self> {
        assert_unlocked();
        let mut file = File::open(path)?;
        read_record(&mut file)?;
        Ok(Self(file))
    }

    pub(crate) fn length(&self) -> Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    /// The next frame.
    pub(crate) fn read_frame(&mut self) -> Result<Vec<u8>> {
        Ok(read_record(&mut self.0)?.frame)
    }
}

fn record_prefix(frame_length: usize) -> [u8; PREFIX_BYTES as usize] {
    let mut prefix = [Finding::Unchecked as u8; PREFIX_BYTES as usize];
    prefix[..4].copy_from_slice(&(frame_length as u32).to_le_bytes());
    prefix
}

fn read_record(file: &mut impl Read) -> io::Result<Record> {
    let mut prefix = [0; PREFIX_BYTES as usize];
    file.read_exact(&mut prefix)?;
    let [length @ .., flag] = prefix;
    let length = (u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES);
    let mut frame = Vec::new();
    if file.take(length as u64).read_to_end(&mut frame)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let finding = match flag {
        0xfc => Finding::Plain,
        // Up to 0.7.0, a plain frame had 0.
        0 | 1 => Finding::HasRequirements,
        _ => Finding::Unchecked,
    };
    Ok(Record { finding, frame })
}

pub(crate) fn remove_if_present(path: &Path) -> io::Result<()> {
    assert_unlocked();
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
