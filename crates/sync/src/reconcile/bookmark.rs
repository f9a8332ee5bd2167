//! How far a [hand-over](super::hand_over) has come, so that one whose link keeps breaking, or whose node keeps restarting, still ends.
//!
//! It is kept in one small file, sealed like a frame. Without that the hand-over only begins again, so the file is never flushed.

use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::{Dot, Fingerprint, NodeId, ScopeId};

use crate::proto::codec::{seal, unseal};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// The peer, and its [run](crate::Session::set_peers_run). In a later one it may have been restored or salvaged.
    pub peer: (NodeId, u64),
    /// Of all that is being handed over. If that changes, the hand-over starts again.
    pub items: Fingerprint,
    /// The peer has every item before this.
    pub reached: (ScopeId, Dot),
}

/// That of the latest hand-over.
pub(crate) struct KeptBookmark {
    path: PathBuf,
    bookmark: Mutex<Option<Bookmark>>,
}

impl KeptBookmark {
    pub(crate) fn open(directory: &Path) -> Self {
        let path = directory.join("hand-over");
        let read = || postcard::from_bytes(unseal(&fs::read(&path).ok()?).ok()?).ok();
        Self {
            bookmark: Mutex::new(read()),
            path,
        }
    }

    pub(crate) fn get(&self) -> Option<Bookmark> {
        *self.bookmark.lock()
    }

    pub(crate) fn set(&self, bookmark: Option<Bookmark>) {
        let mut kept = self.bookmark.lock();
        if std::mem::replace(&mut *kept, bookmark) == bookmark {
            return;
        }
        _ = match bookmark {
            Some(it) => fs::write(
                &self.path,
                seal(postcard::to_stdvec(&it).expect("numbers serialise")),
            ),
            None => fs::remove_file(&self.path),
        };
    }
}
