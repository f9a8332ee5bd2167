//! Telling a folder that was moved from an old copy that was put back.
//!
//! The two can have the same bytes, so each start also leaves its number in a file *beside* the folder, where a copy does not reach.

use std::path::{self, Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use siding_store::{NodeId, Store};

use crate::greeting::encode;
use crate::{Result, local};

#[derive(Serialize, Deserialize)]
struct RunMark {
    node: NodeId,
    run: u64,
}

/// Where a start has left its mark, or `None` if it could not.
type Place = Option<PathBuf>;

/// Whether this node may have run since its run number `last`, as far as this machine can tell.
pub(super) fn may_have_run_since(store: &Store, last: u64) -> Result<bool> {
    let is_later = |path: &Path| {
        let mark = fs::read(path).ok();
        let mark = mark.and_then(|it| postcard::from_bytes::<RunMark>(&it).ok());
        mark.is_some_and(|it| it.node == store.node() && it.run > last)
    };
    let is_later_here = path_beside(store.folder()).is_some_and(|it| is_later(&it));
    Ok(match local::read::<Place>(store, local::RUN_MARK)? {
        Some(Some(earlier)) => is_later_here || is_later(&earlier),
        Some(None) => true,
        None => is_later_here,
    })
}

/// Call it once the store has counted this `run`, or a crash in between would make the folder look old.
pub(super) fn leave(store: &Store, run: u64) -> Result<()> {
    let node = store.node();
    let place: Place = path_beside(store.folder())
        .filter(|it| it.to_str().is_some() && write(it, &RunMark { node, run }).is_ok());
    if local::read(store, local::RUN_MARK)?.as_ref() == Some(&place) {
        return Ok(());
    }
    local::write_if_possible(store, local::RUN_MARK, &place)
}

fn path_beside(folder: &Path) -> Option<PathBuf> {
    let folder = path::absolute(folder).ok()?;
    let name = format!(".{}.last-run", folder.file_name()?.display());
    Some(folder.with_file_name(name))
}

fn write(path: &Path, mark: &RunMark) -> io::Result<()> {
    let mut file = fs::File::create(path)?;
    io::Write::write_all(&mut file, &encode(mark))?;
    file.sync_data()
}
