//! Telling a data directory from a copy of it.
//!
//! A directory that was restored or cloned does not know what its original handed out after the
//! copy was made, and the only node that does know may be offline for a week. So a copy must choose
//! slots and serial values that its original is not about to choose. Its contents cannot show that
//! it is a copy, but the file system does: no copy keeps a file's inode and its time of change.
//!
//! A snapshot of a whole disk keeps both. Against that there is only chance, and repair afterwards.

use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::Store;

use crate::Result;
use crate::certificate::encode;
use crate::layout::decode;

/// An empty file in the data directory, which is never changed.
const FILE: &str = "ORIGINAL";
const KEY: &[u8] = b"members/lineage";

/// Held from reading the record to writing it, so that one copy is counted once.
static UPDATING: Mutex<()> = Mutex::new(());

/// Where a data directory stands among the copies of itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Random, and new in each copy.
    pub id: u64,
    /// How many copies lie between the first directory and this one. A database that was replaced
    /// after damage counts as a copy, since it may have lost its latest writes.
    pub generation: u32,
    /// Where this directory starts in a list of free slots, as a fraction of its length. It is 0 at
    /// first, and far from the original's in each copy.
    pub(crate) offset: f64,
}

/// What no copy has in common with its original.
#[derive(PartialEq, Serialize, Deserialize)]
struct Identity {
    inode: u64,
    changed_at: (i64, i64),
    replacement: u64,
}

impl Lineage {
    /// Looks whether the directory has been copied since the last call, and records it if so. It
    /// must be called at each start, or a copy would have nothing to differ from.
    pub fn of(store: &Store) -> Result<Self> {
        let _updating = UPDATING.lock();
        let snapshot = store.snapshot();
        let identity = Identity::of(store, snapshot.replacement()?)?;
        let recorded = snapshot.local(KEY)?;
        let lineage = match recorded.and_then(|bytes| decode::<(Identity, Self)>(&bytes)) {
            Some((known, lineage)) if known == identity => return Ok(lineage),
            Some((_, original)) => original.copied(),
            None if identity.replacement != 0 => Self::first().copied(),
            None => Self::first(),
        };
        let mut draft = store.draft(&snapshot);
        draft.put_local(KEY, &encode(&(identity, lineage)));
        store.commit(draft)?;
        Ok(lineage)
    }

    /// That of a directory that was never copied.
    pub fn first() -> Self {
        Self {
            id: rand::random(),
            generation: 0,
            offset: 0.0,
        }
    }

    /// That of a copy of this directory.
    pub fn copied(self) -> Self {
        let distance = rand::random_range(1.0 / 3.0..2.0 / 3.0);
        Self {
            id: rand::random(),
            generation: self.generation.wrapping_add(1),
            offset: (self.offset + distance).fract(),
        }
    }
}

impl Identity {
    fn of(store: &Store, replacement: u64) -> Result<Self> {
        let path = store.folder().join(FILE);
        if !path.exists() {
            store.keep_spare(FILE, &[])?;
        }
        let file = path.metadata().map_err(siding_store::Error::from)?;
        Ok(Self {
            inode: file.ino(),
            changed_at: (file.ctime(), file.ctime_nsec()),
            replacement,
        })
    }
}
