//! The one-way converter of format 2, which 0.1.0 wrote.
//!
//! Unlike later formats, it has other row ids, times and digests, so each document is translated and published to a new
//! database. Nodes convert alone, and perhaps weeks apart. They still agree, because a cell keeps its dot and the rules in
//! `format_2/documents.rs` depend only on what every holder of that cell has. Unsent work is thus sent as any other is.
//!
//! What was signed keeps its value and its signature, so a few readers outside this module go on knowing it:
//!
//! | | |
//! | --- | --- |
//! | Signatures of heads and cells | `Head::is_authentic`, and `document/format_2.rs` of the crate `crdt` |
//! | Moves, which were not signed | `provenance.rs` of the same |
//! | Slots in certificates and bookings | `format_2.rs` of the crate `members` |
//! | Columns, materialized views and the counts of sequences | the two `format_2.rs` of the crate `tables` |

mod documents;
mod locals;

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use rocksdb::{DB, DBRecoveryMode};
use serde::de::DeserializeOwned;
use siding_crdt::{RowKey, VersionVector};
use siding_disk::{Error, Result};
use tempfile::TempDir;

use self::documents::Translator;
use crate::input::batch::{Batch, Publication};
use crate::keys::{self, Sink};
use crate::options::Options;
use crate::read::ranges::{decode_head, head_key};
use crate::rocks::engine::Writes;
use crate::rocks::errors::{at_opening, from_rocksdb};
use crate::rocks::tuning::{caches, engine_options};
use crate::rocks::watermark::Level;
use crate::store::Store;
use crate::upgrade::{Format, Locals, Owner};

/// A database as 0.1.0 kept it.
pub struct DatabaseOfFormat2 {
    db: DB,
    /// Set if it was made from a backup. Last, so that it goes only once RocksDB has closed.
    directory: Option<TempDir>,
}

impl DatabaseOfFormat2 {
    /// Opens a folder's database without changing any file of it.
    pub(super) fn open(rows: &Path, options: &Options) -> Result<Self> {
        if !rows.join("CURRENT").exists() {
            return Err(Error::damaged("the list of files"));
        }
        crate::rocks::log_files::check(rows)?;
        let mut options = engine_options(options, &caches(options.cache_bytes / 2).0)?;
        options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
        let db = DB::open_for_read_only(&options, rows, false).map_err(at_opening)?;
        // The watermark had RocksDB's own sequence number then.
        if db.latest_sequence_number() < Level::read(rows).writes {
            return Err(Error::damaged("the end of the log"));
        }
        Ok(Self {
            db,
            directory: None,
        })
    }

    /// An empty one in the scratch directory of `store`, for the rows of a backup. A child may come before its parent there.
    pub fn for_backup(store: &Store) -> Result<Self> {
        let directory = tempfile::tempdir_in(store.shared.engine.scratch())?;
        let options = store.options();
        let options = engine_options(options, &caches(options.cache_bytes / 2).0)?;
        Ok(Self {
            db: DB::open(&options, directory.path()).map_err(from_rocksdb)?,
            directory: Some(directory),
        })
    }

    pub fn add_row(&self, key: RowKey, document: &[u8]) -> Result<()> {
        let mut options = rocksdb::WriteOptions::default();
        options.disable_wal(true);
        let key = keys::row(keys::DOCUMENT, key);
        (self.db.put_opt(key, document, &options)).map_err(from_rocksdb)
    }

    /// Adds every row to `batch`, and brings `locals` into format 4. `progress` is told how many rows have been read.
    pub fn convert(
        self,
        batch: &mut Batch,
        locals: &mut Locals,
        progress: &dyn Fn(u64),
    ) -> Result<()> {
        const ROWS_IN_A_STEP: u64 = 4096;
        let (mut translator, mut rows) = (Translator::new(&self), 0u64);
        locals::convert(locals, &mut translator)?;
        if self.directory.is_some() {
            locals::mark_as_copy(locals);
        }
        for space in [keys::DOCUMENT, keys::GRAVE] {
            self.scan(space, |key, value| {
                let key = RowKey::from_bytes(&key[1..]).ok_or_else(|| Error::damaged("a row"))?;
                let document = documents::decode(value)?;
                rows += 1;
                if rows.is_multiple_of(ROWS_IN_A_STEP) {
                    progress(rows);
                }
                if locals::take_record_of_sequence(key, &document, locals) {
                    return Ok(());
                }
                let (key, document) = translator.row(key, document)?;
                batch.add_row(key, document)
            })?;
        }
        Ok(())
    }

    /// The node's private key.
    pub(super) fn key(&self) -> Result<Option<[u8; 32]>> {
        self.setting(keys::KEY)
    }

    /// Gives the new `store` this node's settings, and returns all else that it is to have.
    pub(super) fn into_publication(
        self,
        store: &Store,
        progress: &dyn Fn(u64),
    ) -> Result<Publication> {
        let fleet = self.setting(keys::FLEET)?.unwrap_or(store.fleet());
        let holdings = self.setting(keys::HOLDINGS)?;
        store.enrol(fleet, holdings.unwrap_or(siding_crdt::ScopeSet::Everything))?;
        if let Some(epoch) = self.db.get(keys::EPOCH).map_err(from_rocksdb)? {
            let mut writes = Writes::default();
            writes.put(keys::EPOCH, &epoch);
            store.shared.engine.write(writes)?;
        }

        let (mut heads, mut locals) = (VersionVector::new(), Locals::new());
        self.scan(keys::HEAD, |key, value| {
            let (_, head) = decode_head(&Format::Two.upgrade_stored_head(value)?)?;
            heads.insert(head_key(key)?, head);
            Ok(())
        })?;
        self.scan(keys::LOCAL, |key, value| {
            locals.insert(key[1..].to_vec(), value.to_vec());
            Ok(())
        })?;
        let mut batch = store.batch();
        self.convert(&mut batch, &mut locals, progress)?;
        let owner = Owner {
            node: store.node(),
            heads: &heads,
            replacement: 0,
        };
        Format::Two.upgrade_locals(&mut locals, &owner)?;

        let mut publication = Publication::new(vec![batch], heads);
        publication.is_backup = true;
        for (key, value) in locals {
            publication.put_local(&key, &value);
        }
        Ok(publication)
    }

    fn setting<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        let bytes = self.db.get(key).map_err(from_rocksdb)?;
        let decoded = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose();
        decoded.map_err(|_| Error::damaged("a setting"))
    }

    /// The bytes of a row, whether it is visible or not.
    fn row(&self, key: RowKey) -> Result<Option<Vec<u8>>> {
        let get = |space| self.db.get(keys::row(space, key)).map_err(from_rocksdb);
        match get(keys::DOCUMENT)? {
            None => get(keys::GRAVE),
            found => Ok(found),
        }
    }

    fn scan(&self, space: u8, mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        let mut options = rocksdb::ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(false);
        options.set_iterate_range([space]..[space + 1]);
        let mut cursor = self.db.raw_iterator_opt(options);
        cursor.seek_to_first();
        while let Some((key, value)) = cursor.item() {
            visit(key, value)?;
            cursor.next();
        }
        cursor.status().map_err(from_rocksdb)
    }
}

/// Fails if the folder has a peer's whole batch that is not merged. Its frames cannot be converted, and its sender may be gone.
/// An unfinished transfer is of no use without its sender, which will begin it again.
pub(super) fn refuse_held_batches(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder.join("staging")).into_iter().flatten() {
        let path = entry?.path();
        if path.extension() == Some("staged".as_ref()) && has_last_frame(File::open(&path)?)? {
            return Err(Error::UpgradeRefused(format!(
                "{} is a peer's batch that has not been merged, and cannot be converted. Run 0.1.0 until it is \
                 merged, or release it there with siding.release. If that peer still has its folder, you may \
                 instead move the file away, and it will send the batch again",
                path.display()
            )));
        }
    }
    Ok(())
}

/// A staging file is a header and then frames, each as `| length: 4 | finding: 1 | bytes |`. A frame begins with its flags.
fn has_last_frame(mut file: File) -> Result<bool> {
    const ENDS: u8 = 2;
    let (size, mut start) = (file.metadata()?.len(), 0);
    let mut prefix = [0; 6];
    while start + prefix.len() as u64 <= size {
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(&mut prefix)?;
        let [length @ .., _, flags] = prefix;
        let end = start + 5 + u64::from(u32::from_le_bytes(length));
        if start > 0 && flags & ENDS != 0 {
            return Ok(end <= size);
        }
        start = end;
    }
    Ok(false)
}
