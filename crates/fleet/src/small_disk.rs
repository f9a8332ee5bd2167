//! A real file system that is small enough to fill: a tmpfs in a mount namespace.
//!
//! The namespace belongs to a user namespace of its own, so it needs no privilege, and it vanishes
//! with the process that holds it. Other processes reach its files through that process's entry in
//! `/proc`.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::process::{Process, tethered, wait_until};

/// Only a failure takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// The file that takes up the room.
const BALLAST: &str = "ballast";

/// The file system lasts as long as this does.
pub struct SmallDisk {
    /// Does nothing but keep the namespace alive. Its working directory is the file system's root.
    holder: Process,
    _mount_point: TempDir,
}

impl SmallDisk {
    /// An empty file system of this size.
    pub fn new(megabytes: u64) -> Result<Self> {
        let mount_point = TempDir::with_prefix("siding-disk-")?;
        let log = mount_point.path().join("log");
        let script = format!(
            r#"mount -t tmpfs -o size={megabytes}m tmpfs "$0"; cd "$0"; exec sleep infinity"#
        );
        let mut unshare = tethered("KILL");
        unshare.args(["unshare", "--user", "--map-root-user", "--mount"]);
        unshare.args(["sh", "-ec", &script]).arg(mount_point.path());
        let mut holder = Process::start(unshare, &log)?;
        wait_until("the file system is mounted", PATIENCE, || {
            ensure!(
                holder.exit_status()?.is_none(),
                "could not mount a file system: {}",
                fs::read_to_string(&log)?
            );
            Ok(fs::read_to_string(format!("/proc/{}/comm", holder.id()))? == "sleep\n")
        })?;
        Ok(Self {
            holder,
            _mount_point: mount_point,
        })
    }

    /// The path of a file or a folder on it.
    pub fn path(&self, name: &str) -> PathBuf {
        format!("/proc/{}/cwd/{name}", self.holder.id()).into()
    }

    /// Fills it with a file, until only about `free_bytes` are left.
    pub fn fill(&self, free_bytes: u64) -> Result<()> {
        let mut ballast = File::options()
            .create(true)
            .append(true)
            .open(self.path(BALLAST))?;
        let zeros = vec![0; 1 << 20];
        loop {
            match ballast.write_all(&zeros) {
                Err(error) if error.kind() == ErrorKind::StorageFull => break,
                written => written?,
            }
        }
        let full = ballast.metadata()?.len();
        Ok(ballast.set_len(full.saturating_sub(free_bytes))?)
    }

    /// Gives back all the room that [`SmallDisk::fill`] took.
    pub fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.path(BALLAST))?)
    }
}
