//! Files and directories.
//!
//! `FlushFileBuffers` takes only a handle that may write. It writes the file's data and metadata, and has the disk empty
//! its cache.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io;
use std::os::windows::fs::{FileExt as _, MetadataExt, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{
    ERROR_CRC, ERROR_DEVICE_HARDWARE_ERROR, ERROR_FILE_CORRUPT, ERROR_IO_DEVICE, ERROR_READ_FAULT,
    ERROR_SECTOR_NOT_FOUND,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT,
    GetDiskFreeSpaceExW, GetFileInformationByHandle,
};

use super::{checked, privacy, wide};
use crate::facts::{Disk, FileIdentity};
pub use crate::offsets::FileExt;

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        Self::seek_read(self, buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        Self::seek_write(self, bytes, offset)
    }
}

pub fn sync_directory(path: impl AsRef<Path>) -> io::Result<()> {
    // Without this flag no directory can be opened.
    File::options()
        .write(true)
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS)
        .open(path)?
        .sync_all()
}

pub fn sync_file(path: impl AsRef<Path>) -> io::Result<()> {
    open_to_sync(path)?.sync_data()
}

/// The system does that by itself, within a second.
pub fn begin_writing_out(_: &File, _: u64) {}

pub fn open_to_sync(path: impl AsRef<Path>) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

pub fn create_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    make_directory_private(path)
}

pub fn make_directory_private(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    privacy::shut_others_out(path)
}

/// A file takes its rights from its directory, whoever writes it.
pub fn give_to_owner(_: &Path) -> io::Result<()> {
    Ok(())
}

/// As for [`give_to_owner`].
pub fn create_as_owner(_: &Path) -> io::Result<()> {
    Ok(())
}

pub fn follow_no_link(options: &mut OpenOptions) -> &mut OpenOptions {
    options.custom_flags(FILE_FLAG_OPEN_REPARSE_POINT)
}

/// Copying programs keep the time of creation, so it is the number that tells. NTFS counts the reuses of a number within it.
pub fn identity(file: &File) -> io::Result<FileIdentity> {
    const TICKS_PER_SECOND: i64 = 10_000_000;
    let mut facts = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open, and `facts` outlives the call.
    checked(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut facts) })?;
    let ticks = file.metadata()?.creation_time() as i64;
    Ok(FileIdentity {
        number: u64::from(facts.nFileIndexHigh) << 32 | u64::from(facts.nFileIndexLow),
        born_at: (ticks / TICKS_PER_SECOND, ticks % TICKS_PER_SECOND * 100),
    })
}

/// A deleted file can keep its name for as long as it is open.
pub fn may_be_deleted(_: &Metadata) -> bool {
    true
}

pub fn is_bad_sector(error: &io::Error) -> bool {
    let codes = [
        ERROR_CRC,
        ERROR_SECTOR_NOT_FOUND,
        ERROR_READ_FAULT,
        ERROR_IO_DEVICE,
        ERROR_DEVICE_HARDWARE_ERROR,
        ERROR_FILE_CORRUPT,
    ];
    error
        .raw_os_error()
        .is_some_and(|code| codes.contains(&code.cast_unsigned()))
}

pub fn disk(path: &Path) -> io::Result<Disk> {
    // The call takes only a directory.
    let directory = wide(path.parent().filter(|_| path.is_file()).unwrap_or(path));
    let (mut free, mut all) = (0, 0);
    // SAFETY: the name ends with a zero, and all three outlive the call.
    checked(unsafe { GetDiskFreeSpaceExW(directory.as_ptr(), &mut free, &mut all, null_mut()) })?;
    Ok(Disk {
        bytes: (all > 0).then_some((free, all)),
        files: None,
    })
}
