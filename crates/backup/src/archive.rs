//! The archive that `siding.retire` writes: a backup in one file, which is read back before it gets its name.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use siding_net::Exchange;
use siding_platform::files::sync_directory;
use siding_store::{Document, Snapshot, Store};

use crate::file::{Bytes, Reader, Record};
use crate::save::{Contents, Saved, Values, save};

const MISMATCH: &str = "it differs from what was written";

/// Writes it to `path`, which must be free. `check` may call the work off. Only one may be written at a time.
pub fn write_archive(
    store: &Store,
    node: &str,
    exchange: &Exchange,
    path: &Path,
    check: &dyn Fn() -> Result<()>,
) -> Result<Saved> {
    let (directory, name) = path
        .parent()
        .zip(path.file_name())
        .context("it names no file")?;
    let mut unfinished = name.to_owned();
    unfinished.push(".unfinished");
    // A node that was killed has left it.
    _ = fs::remove_file(directory.join(&unfinished));
    let mut builder = tempfile::Builder::new();
    let file = (builder.prefix(&unfinished).rand_bytes(0)).tempfile_in(directory)?;
    let values = Values {
        exchange,
        shelf: None,
        recall: &mut |_, _| Ok(None),
    };
    let progress = &mut |_, _| check();
    let saved = save(
        store,
        node,
        Contents::Backup,
        file.as_file(),
        values,
        progress,
    )?;
    file.as_file().sync_all()?;
    verify(file.reopen()?, &saved.snapshot, check).context("it cannot be read back")?;
    file.persist_noclobber(path).map_err(|it| it.error)?;
    sync_directory(directory)?;
    Ok(saved)
}

/// Fails unless `file` has every row of `snapshot`, and its large values are sound.
fn verify(file: File, snapshot: &Snapshot, check: &dyn Fn() -> Result<()>) -> Result<()> {
    let (_, mut reader) = Reader::open(file)?;
    let mut rows = snapshot.all_documents();
    loop {
        check()?;
        match reader.read()? {
            Record::Row { key, document } => {
                let (stored_key, stored) = rows.next().context(MISMATCH)??;
                let stored = Document::from_cells(stored.into_all_cells());
                let is_same = key == stored_key && Document::decode(document.0)? == stored;
                ensure!(is_same, MISMATCH);
            }
            Record::Blob { id, bytes } => {
                let is_sound = |Bytes(bytes)| blake3::hash(bytes) == id.hash;
                ensure!(bytes.is_some_and(is_sound), MISMATCH);
            }
            Record::End => break,
            _ => {}
        }
    }
    ensure!(rows.next().is_none(), MISMATCH);
    reader.finish()
}
