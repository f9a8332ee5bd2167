//! Erasing the folder of a node that a depot has ordered to.
//!
//! The marker comes first and stays. So a wipe that is cut short goes on at the next start, and the empty folder never founds a fleet.
//! It takes the place of the node's key and has its hash, so that it never erases another node that has been copied into the folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result, bail};
use siding_net::{WIPED, has_other_node_than_wiped, mark_wiped};
use siding_platform::files::sync_directory;
use siding_store::KEY_FILE;

/// These go first, since the rest is of little use without them.
const FIRST: [&str; 2] = [KEY_FILE, "rows"];
/// An operator may have put these on another disk, behind a symbolic link. No other link is followed, but for what
/// the repair of an earlier release has renamed `rows` to.
const MAY_BE_LINKS: [&str; 5] = ["rows", "blobs", "staging", "relays", "damaged"];
const SALVAGED: &str = "salvaged-";

/// Fails if the folder has been wiped, after finishing that.
pub fn refuse_wiped(folder: &Path) -> Result<()> {
    let marker = folder.join(WIPED);
    if !marker.exists() {
        return Ok(());
    }
    if has_other_node_than_wiped(folder)? {
        bail!(
            "a node was wiped in this folder, and it now has the files of another; to start that one, remove {}",
            marker.display()
        );
    }
    wipe(folder)
}

/// Erases all in the folder, and fails with a message that says so.
pub fn wipe(folder: &Path) -> Result<()> {
    let name = folder.display();
    erase(folder).with_context(|| {
        format!("a depot has ordered this node to erase its data, and some is left in {name}; start it again to go on")
    })?;
    bail!(
        "a depot has revoked this node and ordered a wipe, so its data is erased. To use the device again, remove the \
         folder {name}, and start with a new invite in --join"
    )
}

fn erase(folder: &Path) -> io::Result<()> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        names.push(entry?.file_name());
    }
    names.retain(|name| name != WIPED);
    names.sort_by_key(|name| !FIRST.iter().any(|first| name == first));
    let mut marked = mark_wiped(folder);
    // One file that cannot be removed must not save the others.
    let mut removed = Ok(());
    for name in names {
        let follows_link = MAY_BE_LINKS.iter().any(|it| name == *it)
            || name.to_string_lossy().starts_with(SALVAGED);
        removed = removed.and(remove(&folder.join(name), follows_link));
        marked = marked.or_else(|_| mark_wiped(folder));
    }
    removed.and(marked).and(sync_directory(folder))
}

fn remove(path: &Path, follows_link: bool) -> io::Result<()> {
    let attempt = || {
        let kind = fs::symlink_metadata(path)?.file_type();
        let has_entries = kind.is_dir() || (follows_link && path.is_dir());
        if !has_entries {
            return fs::remove_file(path);
        }
        let mut removed = Ok(());
        for entry in fs::read_dir(path)? {
            removed = removed.and(remove(&entry?.path(), false));
        }
        removed?;
        // So that a power cut brings none back if the directory stays, as a link's target or a mount point does.
        sync_directory(path)?;
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => Ok(()),
            outcome => outcome,
        }
    };
    match attempt() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
