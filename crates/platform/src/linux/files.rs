//! Files and directories.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, lchown};
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::facts::{Disk, FileIdentity};
pub use crate::offsets::FileExt;

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        std::os::unix::fs::FileExt::read_at(self, buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        std::os::unix::fs::FileExt::write_at(self, bytes, offset)
    }
}

/// Makes a directory's entries survive a power cut.
pub fn sync_directory(path: impl AsRef<Path>) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes a file's bytes survive a power cut, whoever wrote them.
pub fn sync_file(path: impl AsRef<Path>) -> io::Result<()> {
    open_to_sync(path)?.sync_data()
}

/// Has the system begin to put the first `length` bytes of `file` on the disk. Only the file's sync tells whether it could.
#[allow(unsafe_code, reason = "rustix does not wrap this call")]
pub fn begin_writing_out(file: &File, length: u64) {
    let (file, length) = (file.as_raw_fd(), length as libc::off64_t);
    // SAFETY: it takes no pointer. It waits for no write, and so uses up no error.
    unsafe { libc::sync_file_range(file, 0, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Opens a file that is to be read and synced.
pub fn open_to_sync(path: impl AsRef<Path>) -> io::Result<File> {
    File::open(path)
}

/// Makes a directory and its parents, if they are missing, for this user alone.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// The same, and shuts other users out of one that is there already.
pub fn make_directory_private(path: &Path) -> io::Result<()> {
    create_private_directory(path)?;
    let mode = path.metadata()?.mode();
    if mode & 0o077 == 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & !0o077))
}

/// Gives what root has written into another user's directory to that user.
pub fn give_to_owner(directory: &Path) -> io::Result<()> {
    fn give(directory: &Path, owner: &Metadata) -> io::Result<()> {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                give(&entry.path(), owner)?;
            }
            lchown(entry.path(), Some(owner.uid()), Some(owner.gid()))?;
        }
        Ok(())
    }
    let owner = directory.metadata()?;
    if rustix::process::geteuid().is_root() && owner.uid() != 0 {
        give(directory, &owner)?;
    }
    Ok(())
}

/// Has the files that root makes from now on belong to the owner of `directory`, in this thread and in those that it starts.
#[allow(unsafe_code, reason = "rustix does not wrap these two calls")]
pub fn create_as_owner(directory: &Path) -> io::Result<()> {
    let owner = directory.metadata()?;
    if rustix::process::geteuid().is_root() && owner.uid() != 0 {
        let rights = rustix::thread::capabilities(None)?;
        // SAFETY: both calls take only a number.
        unsafe {
            libc::setfsgid(owner.gid());
            libc::setfsuid(owner.uid());
        }
        // That has taken away root's rights over files, and the owner may have no way to the directory.
        rustix::thread::set_capabilities(None, rights)?;
    }
    Ok(())
}

/// Keeps a symbolic link at the path from leading to another file.
pub fn follow_no_link(options: &mut OpenOptions) -> &mut OpenOptions {
    options.custom_flags(OFlags::NOFOLLOW.bits() as i32)
}

pub fn identity(file: &File) -> io::Result<FileIdentity> {
    let file = file.metadata()?;
    let born = file
        .created()
        .ok()
        .and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(FileIdentity {
        number: file.ino(),
        born_at: match born {
            Some(born) => (born.as_secs() as i64, born.subsec_nanos().into()),
            None => (file.ctime(), file.ctime_nsec()),
        },
    })
}

/// False only if the open file is known to have a name still.
pub fn may_be_deleted(file: &Metadata) -> bool {
    file.nlink() == 0
}

/// Whether the disk could not read a sector.
pub fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// The file system that `path` is on.
pub fn disk(path: &Path) -> io::Result<Disk> {
    let disk = rustix::fs::statvfs(path)?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    Ok(Disk {
        bytes: (disk.f_blocks > 0).then(|| (bytes(disk.f_bavail), bytes(disk.f_blocks))),
        files: (disk.f_files > 0).then_some((disk.f_favail, disk.f_files)),
    })
}
