//! A node's clock and disk, which fail or slow down when they are told to.
//!
//! `hardware.c` stands between the unchanged binary and the C library. It obeys switches in a file that both sides share,
//! and logs how long each file was when it was synced. That makes a power cut possible. A node appends to its files, or
//! fills in the zeros that it has laid ahead of its log, so this is what a real cut could lose:
//!
//! ```text
//! | safe | any of these pages may be zeros again | any end of this may go |
//!        ^ filled when last synced               ^ the length then
//! ```
//!
//! Renames and deletions are not undone.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use siding_fleet::NodeBuilder;

const PAGE_BYTES: u64 = 4096;

/// Each is a 64-bit number, and 0 is off.
#[derive(Clone, Copy)]
pub enum Switch {
    /// In microseconds.
    ClockOffset,
    DiskFull,
    /// The error number.
    FsyncFails,
    /// In microseconds.
    FsyncDelay,
    /// The library counts here the fsyncs that it has delayed.
    DelayedFsyncs,
    /// The process is killed as it starts to sync the n-th table from now.
    FatalFsync,
}

/// Compiles the library into `folder`.
pub fn build_library(folder: &Path) -> Result<PathBuf> {
    let (source, library) = (folder.join("hardware.c"), folder.join("hardware.so"));
    fs::write(&source, include_str!("hardware.c"))?;
    let mut compiler = Command::new("cc");
    compiler
        .args(["-O2", "-shared", "-fPIC", "-o"])
        .args([&library, &source])
        .arg("-ldl");
    ensure!(
        compiler.status().context("could not run cc")?.success(),
        "could not compile {}",
        source.display()
    );
    Ok(library)
}

/// One node's.
pub struct Hardware {
    library: PathBuf,
    switches: File,
    switches_path: PathBuf,
    /// Entries of four 64-bit numbers: a file's inode, its time of birth in nanoseconds, its length, and how far it was filled.
    synced: PathBuf,
}

impl Hardware {
    /// Sound hardware, which keeps its files beside `data`, the node's folder.
    pub fn new(library: &Path, data: &Path) -> Result<Self> {
        let switches_path = data.with_extension("switches");
        let hardware = Self {
            library: library.to_owned(),
            switches: File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .open(&switches_path)?,
            switches_path,
            synced: data.with_extension("synced"),
        };
        // Writing the last switch gives the file its length.
        hardware.set(Switch::FatalFsync, 0)?;
        File::create(&hardware.synced)?;
        Ok(hardware)
    }

    /// Has `node` run on this hardware.
    pub fn install(&self, node: NodeBuilder) -> NodeBuilder {
        node.environment("HARDWARE_SWITCHES", &self.switches_path)
            .environment("HARDWARE_SYNCED", &self.synced)
            .environment("LD_PRELOAD", &self.library)
    }

    /// Takes effect at once, also in a running node.
    pub fn set(&self, switch: Switch, value: i64) -> Result<()> {
        Ok(self
            .switches
            .write_all_at(&value.to_ne_bytes(), switch as u64 * 8)?)
    }

    /// The switch as it stands, which the library may have changed.
    pub fn get(&self, switch: Switch) -> Result<i64> {
        let mut bytes = [0; 8];
        self.switches.read_exact_at(&mut bytes, switch as u64 * 8)?;
        Ok(i64::from_ne_bytes(bytes))
    }

    /// Takes all that is now in the stopped node's folder to be on the disk.
    pub fn settle(&self, data: &Path) -> Result<()> {
        let mut log = Vec::new();
        for path in files(data)? {
            let metadata = fs::metadata(path)?;
            let (inode, birth) = identity(&metadata);
            log.extend(
                [inode, birth, metadata.len(), metadata.len()]
                    .into_iter()
                    .flat_map(u64::to_ne_bytes),
            );
        }
        Ok(fs::write(&self.synced, log)?)
    }

    /// Drops what the dead node had not synced: all of it, or for some files a part.
    pub fn cut_power(&self, data: &Path, random: &mut StdRng) -> Result<()> {
        let log = Vec::from_iter(
            fs::read(&self.synced)?
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(u64::from_ne_bytes),
        );
        let mut lengths = HashMap::new();
        for &[inode, birth, length, filled] in log.as_chunks().0 {
            let longest = lengths.entry((inode, birth)).or_insert((0, 0));
            *longest = (length.max(longest.0), filled.max(longest.1));
        }
        for path in files(data)? {
            let metadata = fs::metadata(&path)?;
            let (synced, filled) = lengths
                .get(&identity(&metadata))
                .copied()
                .unwrap_or_default();
            lose_pages(&path, filled..synced.min(metadata.len()), random)?;
            if synced < metadata.len() {
                let kept = if random.random() {
                    synced
                } else {
                    random.random_range(synced..metadata.len())
                };
                File::options().write(true).open(path)?.set_len(kept)?;
            }
        }
        self.settle(data)
    }
}

/// Makes all of the pages in `unsynced` zeros again, or some of them.
fn lose_pages(path: &Path, unsynced: Range<u64>, random: &mut StdRng) -> Result<()> {
    let (share, mut at) = (if random.random() { 1.0 } else { 0.5 }, unsynced.start);
    while at < unsynced.end {
        let end = (at + 1).next_multiple_of(PAGE_BYTES).min(unsynced.end);
        if random.random_bool(share) {
            File::options()
                .write(true)
                .open(path)?
                .write_all_at(&vec![0; (end - at) as usize], at)?;
        }
        at = end;
    }
    Ok(())
}

/// Inodes are soon used again, so the time of birth goes with them.
fn identity(metadata: &Metadata) -> (u64, u64) {
    let birth = metadata
        .created()
        .ok()
        .and_then(|birth| birth.duration_since(UNIX_EPOCH).ok());
    (metadata.ino(), birth.unwrap_or_default().as_nanos() as u64)
}

/// All the files under a folder, if there is one.
pub fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(files(&path)?)
        } else {
            found.push(path)
        }
    }
    found.sort();
    Ok(found)
}
