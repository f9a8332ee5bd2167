//! Large values, stored apart from their rows.
//!
//! The cell of a large value holds a `BlobRef`, and the bytes are a *blob*: one file, named by
//! the row and the hash. Whatever reads, merges, fingerprints or signs a document sees only the
//! reference. No two rows share a blob, so there are no reference counts, deleting an equal value
//! is harmless, and a peer that knows a hash cannot use it to ask for another row's bytes.
//!
//! ```text
//! blobs/3f/<row>-<hash>-<length>            whole and durable
//! blobs/3f/<row>-<hash>-<length>.partial    the verified front of one that a peer is sending
//! blobs/3f/<row>-<hash>-<length>.damaged    failed a check, and is kept until there is a sound copy
//! blobs/kept/<row>-<hash>-<length>.kept     keeps a blob whose row has gone: see `kept.rs`
//! scratch/blob-*                            written by a transaction that has not committed
//! ```
//!
//! A blob is durable before the commit that refers to it, so a crash can leave a file that nothing
//! refers to, which `collect.rs` removes, but never a committed value without its bytes.

mod collect;
mod kept;
mod receive;
pub(crate) mod stage;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use siding_crdt::BlobId;
use siding_disk::{Error, Result};
use siding_platform::files::sync_directory;

use crate::file::{self, BlobSlice};
use crate::references::BlobReferrer;
use crate::references::References;

/// Two blobs can be received at once unless they share one of this many locks.
const RECEIVE_LOCKS: usize = 64;

/// Gets blobs from other nodes. The layer that talks to peers implements it.
pub trait BlobFetcher: Send + Sync {
    /// Blocks until the blob is here, or says why it cannot be had. It gives up soon after
    /// `is_cancelled` returns true.
    fn fetch(&self, id: BlobId, is_cancelled: &dyn Fn() -> bool) -> Result<(), String>;

    /// Called when a query has read the blob.
    fn note_read(&self, _id: BlobId) {}

    /// Called when a check finds the blob damaged or absent. From then on [`Blobs::has`] is false for it.
    fn note_damage(&self, _id: BlobId) {}

    /// Whether a blob that no row here refers to must stay all the same.
    fn must_keep(&self, _id: BlobId) -> bool {
        false
    }
}

/// What a file holds of its blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Whole,
    Partial,
    Damaged,
}

impl Form {
    const ALL: [Self; 3] = [Self::Whole, Self::Partial, Self::Damaged];

    fn suffix(self) -> &'static str {
        match self {
            Self::Whole => "",
            Self::Partial => ".partial",
            Self::Damaged => ".damaged",
        }
    }
}

type Watcher = Box<dyn Fn(References) + Send + Sync>;

/// One node's blobs.
pub struct Blobs {
    root: PathBuf,
    scratch: PathBuf,
    /// How many pins each blob has. Files are removed only under this lock.
    ///
    /// A first copy pins all of its values, so the key is only a hash. If two blobs have the same,
    /// one may be kept for longer.
    pins: Mutex<HashMap<u64, usize>>,
    pin_hasher: RandomState,
    /// The key of the blob that the collector is asking about. A pin takes it out, since the answer may then be out of date.
    candidate: Mutex<Option<u64>>,
    /// Blobs whose files have their final names, in directories that are not yet synced.
    not_yet_durable: Mutex<HashSet<BlobId>>,
    /// The directories whose own names are known to be durable.
    durable_directories: Mutex<HashSet<PathBuf>>,
    /// See [`Blobs::note_unsendable`].
    unsendable: Mutex<BTreeSet<BlobId>>,
    receive_locks: [Mutex<()>; RECEIVE_LOCKS],
    /// Every snapshot that may still be in use, since each keeps the blobs that it refers to.
    snapshots: Mutex<Vec<Weak<dyn BlobReferrer>>>,
    fetcher: RwLock<Option<Arc<dyn BlobFetcher>>>,
    watcher: RwLock<Option<Watcher>>,
}

impl std::fmt::Debug for Blobs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the blobs in {}", self.root.display())
    }
}

/// Keeps a blob from being collected or evicted, whether or not it is here yet.
pub struct BlobPin {
    blobs: Arc<Blobs>,
    id: BlobId,
}

impl BlobPin {
    /// The blob that it keeps.
    pub fn id(&self) -> BlobId {
        self.id
    }
}

impl Drop for BlobPin {
    fn drop(&mut self) {
        let key = self.blobs.pin_key(&self.id);
        let mut pins = self.blobs.pins.lock();
        let count = pins.get_mut(&key).expect("a pin is counted");
        *count -= 1;
        if *count == 0 {
            pins.remove(&key);
        }
    }
}

impl Blobs {
    /// The blobs under `root`, which is made when the first is written.
    pub fn open(root: PathBuf, scratch: PathBuf) -> Self {
        let blobs = Self {
            root,
            scratch,
            pins: Mutex::default(),
            pin_hasher: RandomState::new(),
            candidate: Mutex::default(),
            not_yet_durable: Mutex::default(),
            durable_directories: Mutex::default(),
            unsendable: Mutex::default(),
            receive_locks: std::array::from_fn(|_| Mutex::default()),
            snapshots: Mutex::default(),
            fetcher: RwLock::default(),
            watcher: RwLock::default(),
        };
        // The last run may have been killed between naming a file and syncing its directory. A
        // failing disk must not keep the node from serving reads, so errors are left to the writes.
        if let Ok(directories) = blobs.directories() {
            _ = blobs.sync_directories(directories);
        }
        blobs
    }

    /// Where they are kept. It may link to another disk.
    pub fn folder(&self) -> &Path {
        &self.root
    }

    /// Says who gets the blobs that a read needs and this node lacks.
    pub fn set_fetcher(&self, fetcher: Arc<dyn BlobFetcher>) {
        *self.fetcher.write() = Some(fetcher);
    }

    /// Has `watcher` told of the references in each commit and merge, once they are visible and
    /// before a commit is acknowledged.
    pub fn set_watcher(&self, watcher: Watcher) {
        *self.watcher.write() = Some(watcher);
    }

    pub fn announce(&self, references: References) {
        if !references.ids.is_empty()
            && let Some(watcher) = &*self.watcher.read()
        {
            watcher(references);
        }
    }

    fn fetcher(&self) -> Option<Arc<dyn BlobFetcher>> {
        self.fetcher.read().clone()
    }

    fn pin_key(&self, id: &BlobId) -> u64 {
        self.pin_hasher.hash_one(id)
    }

    /// Keeps the blob for as long as the result lives. Pin first, and then ask whether it is here.
    pub fn pin(self: &Arc<Self>, id: BlobId) -> BlobPin {
        let key = self.pin_key(&id);
        *self.pins.lock().entry(key).or_default() += 1;
        self.candidate.lock().take_if(|it| *it == key);
        BlobPin {
            blobs: Arc::clone(self),
            id,
        }
    }

    /// Whether all of the blob is here, and would survive a power cut.
    pub fn has(&self, id: &BlobId) -> bool {
        // In this order, since a blob joins the set before its file gets its name.
        self.path(id, Form::Whole).exists() && !self.not_yet_durable.lock().contains(id)
    }

    /// The blob's bytes, checked against its hash. If they are not here, or are damaged, it waits
    /// for the [`BlobFetcher`], and fails with [`Error::BlobUnavailable`] if that cannot get them.
    pub fn read(self: &Arc<Self>, id: &BlobId, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<u8>> {
        let _pin = self.pin(*id);
        let fetcher = self.fetcher();
        let mut bytes = self.read_local(id)?;
        if bytes.is_none() {
            let fetched = match &fetcher {
                Some(fetcher) => fetcher.fetch(*id, is_cancelled),
                None => Err("no peer is connected".to_owned()),
            };
            fetched.map_err(Error::BlobUnavailable)?;
            bytes = self.read_local(id)?;
        }
        let Some(bytes) = bytes else {
            return Err(Error::damaged("a large value that was just fetched"));
        };
        if let Some(fetcher) = fetcher {
            fetcher.note_read(*id);
        }
        Ok(bytes)
    }

    /// The blob's bytes, checked against its hash, or `None` if they are not here or are damaged.
    pub fn read_local(&self, id: &BlobId) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.open_file(id, Form::Whole)? else {
            return self.recover(id);
        };
        let bytes = file::read(&file, &id.hash, id.length);
        if bytes.is_none() {
            self.set_aside(id);
        }
        Ok(bytes)
    }

    /// Up to `max_bytes` from `offset` on, with their proof, or `None` if the blob is not here or
    /// is damaged. A slice is made of whole blocks, and has at least the one that `offset` is in.
    pub fn read_slice(
        &self,
        id: &BlobId,
        offset: u64,
        max_bytes: u64,
    ) -> Result<Option<BlobSlice>> {
        if offset >= id.length.into() {
            return Err(Error::Malformed("it asks for bytes beyond a blob's end"));
        }
        if let Some(file) = self.open_file(id, Form::Whole)? {
            if let Some(slice) = file::read_slice(&file, id, offset, max_bytes) {
                return Ok(Some(slice));
            }
            self.set_aside(id);
        }
        if self.recover(id)?.is_none() {
            return Ok(None);
        }
        let file = self.open_file(id, Form::Whole)?;
        Ok(file.and_then(|file| file::read_slice(&file, id, offset, max_bytes)))
    }

    /// Reads the whole blob, a block at a time, and tells whether it is here and sound.
    pub fn verify(&self, id: &BlobId) -> Result<bool> {
        if let Some(file) = self.open_file(id, Form::Whole)? {
            if file::is_sound(&file, id) {
                return Ok(true);
            }
            self.set_aside(id);
        } else if let Some(fetcher) = self.fetcher() {
            // Someone may have deleted the file. The fetcher knows whether it should be here.
            fetcher.note_damage(*id);
        }
        Ok(self.recover(id)?.is_some())
    }

    /// Stores bytes that a client has brought for an attachment which a row refers to and this node lacks. They may be
    /// the only copy, so they are kept and announced like those of a commit.
    pub fn resupply(self: &Arc<Self>, id: BlobId, bytes: &[u8]) -> Result<()> {
        let (_pin, staged) = (self.pin(id), self.stage(bytes)?);
        if staged.reference(true).id(id.row) != id {
            return Err(Error::Malformed(
                "those are not the bytes of the attachment",
            ));
        }
        self.put(&[(id.row, staged)])?;
        self.keep(&[(id, Vec::new())])?;
        self.announce(References {
            ids: vec![id],
            is_resupply: true,
            ..References::default()
        });
        Ok(())
    }

    /// Whether anything has a pin on the blob.
    pub fn is_pinned(&self, id: &BlobId) -> bool {
        self.pins.lock().contains_key(&self.pin_key(id))
    }

    /// Whether the blob has failed a check, and no sound copy has come since.
    pub fn is_damaged(&self, id: &BlobId) -> bool {
        self.path(id, Form::Damaged).exists() && !self.has(id)
    }

    /// Takes in that a peer has asked for an ordinary value which is damaged or gone, so that it
    /// can be listed before any keeper has given it up.
    pub fn note_unsendable(&self, id: BlobId) {
        self.unsendable.lock().insert(id);
    }

    /// The blobs that were noted as unsendable, and of which no sound copy has come since.
    pub fn unsendable(&self) -> Vec<BlobId> {
        let mut unsendable = self.unsendable.lock();
        unsendable.retain(|id| !self.has(id));
        unsendable.iter().copied().collect()
    }

    /// Removes the blob's bytes unless it is pinned, and tells whether it did. The caller has made
    /// sure that other nodes have them.
    pub fn evict(&self, id: &BlobId) -> Result<bool> {
        self.evict_if(id, &|| true)
    }

    /// The same if `may_go` agrees. No commit that writes the blob can finish while that is asked.
    pub fn evict_if(&self, id: &BlobId, may_go: &dyn Fn() -> bool) -> Result<bool> {
        let pins = self.pins.lock();
        if pins.contains_key(&self.pin_key(id)) || self.is_kept(id) || !may_go() {
            return Ok(false);
        }
        for form in Form::ALL {
            remove_if_present(&self.path(id, form))?;
        }
        Ok(true)
    }

    /// Keeps a file that has failed a check out of use. It is not removed, since it may be the only
    /// copy there is, and the fault may have been in the cable or in the stored proofs.
    fn set_aside(&self, id: &BlobId) {
        let damaged = self.path(id, Form::Damaged);
        tracing::error!(
            file = %damaged.display(),
            hint = "test the disk; the value is fetched again if a peer has it",
            "a large value is damaged"
        );
        // On a disk that takes no writes it stays in place, and fails the next check too.
        _ = fs::rename(self.path(id, Form::Whole), damaged);
        if let Some(fetcher) = self.fetcher() {
            fetcher.note_damage(*id);
        }
    }

    /// Reads a file that was set aside once more, and stores the blob anew if its bytes are sound.
    fn recover(&self, id: &BlobId) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.open_file(id, Form::Damaged)? else {
            return Ok(None);
        };
        let Some(bytes) = file::read(&file, &id.hash, id.length) else {
            return Ok(None);
        };
        // The bytes are good even if there is no room to store them again.
        _ = self
            .stage(&bytes)
            .and_then(|staged| self.put(&[(id.row, staged)]));
        Ok(Some(bytes))
    }

    fn open_file(&self, id: &BlobId, form: Form) -> Result<Option<File>> {
        match File::open(self.path(id, form)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(opened?)),
        }
    }

    /// Rows that were inserted together share a directory, so that their commit syncs only one.
    fn directory(&self, id: &BlobId) -> PathBuf {
        let run = id.row.row.counter() >> 10;
        let number = (id.row.row.series() as u32).wrapping_add(run) % 256;
        self.root.join(format!("{number:02x}"))
    }

    fn path(&self, id: &BlobId, form: Form) -> PathBuf {
        self.directory(id).join(format!("{id}{}", form.suffix()))
    }

    /// Whether no blob has ever been stored here.
    pub fn has_no_files(&self) -> bool {
        self.directories().is_ok_and(|found| found.is_empty())
    }

    fn directories(&self) -> Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.root) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut directories = Vec::new();
        for entry in entries {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
        Ok(directories)
    }

    /// Makes the names in these directories durable, and the directories' own names.
    fn sync_directories(&self, directories: impl IntoIterator<Item = PathBuf>) -> Result<()> {
        let mut new_directories = Vec::new();
        for directory in directories {
            sync_directory(&directory)?;
            if !self.durable_directories.lock().contains(&directory) {
                new_directories.push(directory);
            }
        }
        if !new_directories.is_empty() {
            sync_directory(&self.root)?;
            sync_directory(self.root.join(".."))?;
            self.durable_directories.lock().extend(new_directories);
        }
        Ok(())
    }

    /// Gives files that are whole and synced their final names, durably.
    fn install(&self, files: Vec<(BlobId, &Path)>) -> Result<()> {
        self.not_yet_durable
            .lock()
            .extend(files.iter().map(|(id, _)| *id));
        let mut directories = HashSet::new();
        for (id, path) in &files {
            let directory = self.directory(id);
            if !directories.contains(&directory) {
                fs::create_dir_all(&directory)?;
                directories.insert(directory);
            }
            match fs::rename(path, self.path(id, Form::Whole)) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                    self.copy_in(id, path)?;
                }
                renamed => renamed?,
            }
        }
        self.sync_directories(directories)?;
        for (id, _) in &files {
            self.not_yet_durable.lock().remove(id);
            // The collector would remove it too, so a failure here does no harm.
            _ = remove_if_present(&self.path(id, Form::Damaged));
        }
        Ok(())
    }
}

fn remove_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => Ok(removed?),
    }
}
