//! Telling a data directory from a copy of it.
//!
//! A directory that was restored or cloned does not know what its original handed out after the
//! copy was made, and the only node that does know may be offline for a week. So a copy must choose
//! slots and serial values that its original is not about to choose. Its contents cannot show that
//! it is a copy, but the file system does: no copy keeps a file's inode and its time of birth.
//! Each start makes a new file to go by, since a tool such as `rsync` would leave an old one alone.
//!
//! A snapshot of a whole disk keeps both. Against that there is only chance, and repair afterwards.

use std::path::Path;
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::Store;

use crate::Result;
use crate::certificate::encode;
use crate::layout::decode;

/// How the name of the empty file starts.
const FILE_PREFIX: &str = "ORIGINAL-";
const KEY: &[u8] = b"members/lineage";
/// It is there from when a copy of the files is found until [`Lineage::forget_file_copy`], and has no value.
const FILE_COPY_KEY: &[u8] = b"members/file-copy";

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
    /// Whether this is a copy that may have yet to hear of something that its original did.
    pub may_lack_work: bool,
}

/// What is kept in the store.
#[derive(Serialize, Deserialize)]
struct Record {
    lineage: Lineage,
    file: String,
    identity: Identity,
    replacement: u64,
}

/// What no copy of a file has in common with it.
#[derive(PartialEq, Serialize, Deserialize)]
struct Identity {
    inode: u64,
    /// Where the file system keeps no time of birth, the time of change, which `chown` moves too.
    born_at: (i64, i64),
}

impl Lineage {
    /// Looks whether the directory has been copied since the last call, and records it if so.
    pub fn of(store: &Store) -> Result<Self> {
        let _updating = UPDATING.lock();
        let (lineage, is_recorded) = Self::find(store)?;
        if !is_recorded {
            lineage.record(store)?;
        }
        Ok(lineage)
    }

    /// Must be called at each start, so that any earlier copy has something to differ from.
    pub fn renew(store: &Store) -> Result<()> {
        let _updating = UPDATING.lock();
        let (lineage, _) = Self::find(store)?;
        lineage.record(store)
    }

    /// Whether the directory's files are a copy that nobody has acted on yet. A database that took another's place is none.
    pub fn is_file_copy(store: &Store) -> Result<bool> {
        let snapshot = store.snapshot();
        let record = snapshot.local(KEY)?.and_then(|it| decode::<Record>(&it));
        Ok(record.is_some_and(|it| it.has_copied_file(store))
            || snapshot.local(FILE_COPY_KEY)?.is_some())
    }

    pub fn forget_file_copy(store: &Store) -> Result<()> {
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        draft.delete_local(FILE_COPY_KEY);
        store.commit(draft)?;
        Ok(())
    }

    /// Records that a copy has heard what there is to hear of its original.
    pub(crate) fn note_caught_up(store: &Store) -> Result<()> {
        let _updating = UPDATING.lock();
        let (lineage, _) = Self::find(store)?;
        let caught_up = Self {
            may_lack_work: false,
            ..lineage
        };
        caught_up.record(store)
    }

    /// Also tells whether that is what the store has.
    fn find(store: &Store) -> Result<(Self, bool)> {
        let snapshot = store.snapshot();
        let replacement = snapshot.replacement()?;
        let Some(record) = snapshot
            .local(KEY)?
            .and_then(|bytes| decode::<Record>(&bytes))
        else {
            let lineage = match replacement {
                0 => Self::first(),
                _ => Self::first().found_copied(store)?,
            };
            return Ok((lineage, false));
        };
        let identity = Identity::of(&store.folder().join(&record.file)).ok();
        if identity == Some(record.identity) && replacement == record.replacement {
            return Ok((record.lineage, true));
        }
        Ok((record.lineage.found_copied(store)?, false))
    }

    /// The numbers are skipped before the copy is recorded, so that a crash in between only skips them again.
    fn found_copied(self, store: &Store) -> Result<Self> {
        store.skip_commit_numbers()?;
        Ok(self.copied())
    }

    /// The old file goes last, so that a crash in between does not look like a copy.
    fn record(self, store: &Store) -> Result<()> {
        let file = format!("{FILE_PREFIX}{:016x}", rand::random::<u64>());
        store.keep_spare(&file, &[])?;
        let snapshot = store.snapshot();
        let identity = Identity::of(&store.folder().join(&file));
        let record = Record {
            lineage: self,
            identity: identity.map_err(siding_store::Error::from)?,
            replacement: snapshot.replacement()?,
            file,
        };
        let mut draft = store.draft(&snapshot);
        draft.put_local(KEY, &encode(&record));
        if Self::is_file_copy(store)? {
            draft.put_local(FILE_COPY_KEY, &[]);
        }
        store.commit(draft)?;
        // A file that is left over does no harm, and goes at the next start.
        _ = remove_other_files(store.folder(), &record.file);
        Ok(())
    }

    /// That of a directory that was never copied.
    pub fn first() -> Self {
        Self {
            id: rand::random(),
            generation: 0,
            offset: 0.0,
            may_lack_work: false,
        }
    }

    /// How this directory chooses among slots that it has inherited: far from their first owner, and
    /// probably from any earlier heir.
    pub(crate) fn as_heir(self) -> Self {
        let fraction = self.id as f64 / u64::MAX as f64;
        Self {
            offset: 0.25 + fraction / 2.0,
            ..self
        }
    }

    /// That of a copy of this directory.
    pub fn copied(self) -> Self {
        let distance = rand::random_range(1.0 / 3.0..2.0 / 3.0);
        Self {
            id: rand::random(),
            generation: self.generation.wrapping_add(1),
            offset: (self.offset + distance).fract(),
            may_lack_work: true,
        }
    }
}

impl Record {
    fn has_copied_file(&self, store: &Store) -> bool {
        Identity::of(&store.folder().join(&self.file)).is_ok_and(|it| it != self.identity)
    }
}

impl Identity {
    fn of(path: &Path) -> io::Result<Self> {
        let file = siding_platform::files::identity(&fs::File::open(path)?)?;
        Ok(Self {
            inode: file.number,
            born_at: file.born_at,
        })
    }
}

fn remove_other_files(folder: &Path, kept: &str) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        if name != kept && name.to_string_lossy().starts_with(FILE_PREFIX) {
            fs::remove_file(folder.join(name))?;
        }
    }
    Ok(())
}
