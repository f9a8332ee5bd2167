//! The row versions of a large transaction, in a temporary file that only grows.
//!
//! ```text
//! | checksum of the rest: 4 | length of the stored document: 2 | the document | the changes |
//! ```

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::num::NonZeroU16;

use siding_values::{Result, bail};

use crate::schema::row_version::RowVersion;

const CHECKSUM_BYTES: usize = 4;
const WRITE_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct VersionFile {
    file: Option<File>,
    written: u64,
    /// What follows the bytes that have been written.
    tail: Vec<u8>,
    /// What was read last, and from where.
    window: Vec<u8>,
    window_start: u64,
}

impl VersionFile {
    /// Gives the offset and the length, or `None` if the version must stay in memory, as all do while the disk is full.
    pub fn push(&mut self, version: &RowVersion) -> Option<(u64, NonZeroU16)> {
        let base = version
            .base
            .as_deref()
            .filter(|_| version.blobs.is_none())?;
        let changes = version.changes.as_deref().unwrap_or_default();
        let length = CHECKSUM_BYTES + 2 + base.len() + changes.len();
        let length = NonZeroU16::new(u16::try_from(length).ok()?)?;
        if self.tail.len() >= WRITE_BYTES {
            self.write_tail().ok()?;
        }
        let start = self.tail.len();
        self.tail.extend_from_slice(&[0; CHECKSUM_BYTES]);
        for part in [&(base.len() as u16).to_le_bytes(), base, changes] {
            self.tail.extend_from_slice(part);
        }
        let (checksum, checked) = self.tail[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&crc32fast::hash(checked).to_le_bytes());
        Some((self.written + start as u64, length))
    }

    fn write_tail(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        file.seek(SeekFrom::Start(self.written))?;
        file.write_all(&self.tail)?;
        self.written += self.tail.len() as u64;
        self.tail.clear();
        Ok(())
    }

    pub fn read(&mut self, offset: u64, length: NonZeroU16) -> Result<RowVersion> {
        let (checksum, bytes) = (self.bytes(offset, length.get().into())?).split_at(CHECKSUM_BYTES);
        if checksum != crc32fast::hash(bytes).to_le_bytes() {
            bail!(
                DATA_CORRUPTED,
                "a temporary file of this transaction is damaged; check the disk of the temporary directory"
            );
        }
        let (base, changes) = bytes[2..].split_at(u16::from_le_bytes([bytes[0], bytes[1]]).into());
        Ok(RowVersion {
            base: Some(base.into()),
            changes: (!changes.is_empty()).then(|| changes.into()),
            blobs: None,
        })
    }

    fn bytes(&mut self, offset: u64, length: usize) -> io::Result<&[u8]> {
        let Some(file) = self.file.as_mut().filter(|_| offset < self.written) else {
            return Ok(&self.tail[(offset - self.written) as usize..][..length]);
        };
        if offset < self.window_start
            || offset + length as u64 > self.window_start + self.window.len() as u64
        {
            // Taken out, so that a failure leaves nothing to be mistaken for the file's bytes.
            let mut window = std::mem::take(&mut self.window);
            window.resize(
                (self.written - offset).min(length.max(READ_BYTES) as u64) as usize,
                0,
            );
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(&mut window)?;
            (self.window, self.window_start) = (window, offset);
        }
        Ok(&self.window[(offset - self.window_start) as usize..][..length])
    }
}
