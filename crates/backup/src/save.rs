//! Writing a file from one snapshot of a running node.

use std::collections::HashSet;
use std::io::Write;

use anyhow::{Result, ensure};
use siding_store::{BlobId, Document, ScopeSet, Snapshot, Store, WriterId};

use crate::file::{Bytes, Header, Record, Writer};
use crate::shelf::Shelf;

/// The files of a folder that cannot be derived from its documents.
pub(crate) const OWN_FILES: [&str; 3] = ["server.key", "server.crt", "last-seen"];
const PROGRESS_ROWS: u64 = 16_384;

/// What goes into a file.
pub enum Contents {
    Backup,
    /// These scopes, or with none all that the node holds.
    Seed(Option<ScopeSet>),
}

/// What was written.
pub struct Saved {
    /// The snapshot that the file has.
    pub snapshot: Snapshot,
    /// The large values that it lacks, since they are not on this node or are damaged.
    pub lacking: HashSet<BlobId>,
}

/// Large values go to the `shelf` if there is one. It never waits for one that is not on this node.
/// `progress` is told now and then how many of how many rows and large values have been read, and
/// may call the work off.
pub fn save(
    store: &Store,
    node: &str,
    contents: Contents,
    out: impl Write,
    shelf: Option<&mut dyn Shelf>,
    progress: &mut dyn FnMut(u64, u64) -> Result<()>,
) -> Result<Saved> {
    let snapshot = store.snapshot();
    let holdings = match &contents {
        Contents::Seed(Some(wanted)) => wanted.clone(),
        _ => snapshot.holdings().clone(),
    };
    ensure!(
        snapshot.holdings().intersection(&holdings) == holdings,
        "this node does not hold all of those scopes; make the seed on a depot"
    );
    let key = matches!(contents, Contents::Backup).then(|| store.key().secret());
    let header = Header {
        key,
        node: node.to_owned(),
        fleet: snapshot.fleet(),
        holdings,
    };
    let mut writer = Writer::new(out, &header)?;
    if !header.is_seed() {
        write_identity(store, &snapshot, &mut writer)?;
    }
    write_heads(store, &snapshot, &header.holdings, &mut writer)?;
    let (rows, blobs) = (snapshot.user_rows(), snapshot.blobs(None).count() as u64);
    write_rows(&snapshot, &header.holdings, &mut writer, &mut |done| {
        progress(done, rows + blobs)
    })?;
    let lacking = write_blobs(
        &snapshot,
        &header.holdings,
        &mut writer,
        shelf,
        &mut |done| progress(rows + done, rows + blobs),
    )?;
    writer.finish()?;
    progress(rows + blobs, rows + blobs)?;
    Ok(Saved { snapshot, lacking })
}

/// Returns those that could not be written.
fn write_blobs(
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    writer: &mut Writer<impl Write>,
    mut shelf: Option<&mut dyn Shelf>,
    progress: &mut dyn FnMut(u64) -> Result<()>,
) -> Result<HashSet<BlobId>> {
    let mut lacking = HashSet::new();
    for (done, found) in (0..).zip(snapshot.blobs(None)) {
        progress(done)?;
        let (id, _) = found?;
        if holdings != snapshot.holdings() && !is_within(snapshot, id, holdings)? {
            continue;
        }
        // An earlier backup may have one that this node has evicted since.
        if let Some(shelf) = &mut shelf
            && shelf.has(id)?
        {
            writer.write(&Record::Blob { id, bytes: None })?;
            continue;
        }
        let Some(bytes) = snapshot.blob_store().read_local(&id)? else {
            lacking.insert(id);
            continue;
        };
        let bytes = match &mut shelf {
            Some(shelf) => shelf.put(id, &bytes).map(|()| None)?,
            None => Some(Bytes(&bytes)),
        };
        writer.write(&Record::Blob { id, bytes })?;
    }
    Ok(lacking)
}

/// Whether a node with these scopes may have the blob. A reference in a scope that the row has left
/// is not enough, since whoever holds that scope could write one to any hash.
fn is_within(snapshot: &Snapshot, id: BlobId, holdings: &ScopeSet) -> Result<bool> {
    let document = snapshot.document(id.row)?;
    let Some(scope) = document.scope().filter(|scope| holdings.contains(*scope)) else {
        return Ok(false);
    };
    let cells = document.cells().iter().filter(|cell| cell.scope == scope);
    Ok(cells
        .filter_map(|cell| cell.blob(id.row))
        .any(|(found, _)| found == id))
}

fn write_identity(
    store: &Store,
    snapshot: &Snapshot,
    writer: &mut Writer<impl Write>,
) -> Result<()> {
    for name in OWN_FILES
        .into_iter()
        .filter(|name| store.folder().join(name).exists())
    {
        writer.write(&Record::File {
            name,
            bytes: Bytes(&std::fs::read(store.folder().join(name))?),
        })?;
    }
    let mut locals = snapshot.locals(&[]);
    while let Some((key, value)) = locals.advance()? {
        writer.write(&Record::Local {
            key: Bytes(key),
            value: Bytes(value),
        })?;
    }
    Ok(())
}

fn write_heads(
    store: &Store,
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    out: &mut Writer<impl Write>,
) -> Result<()> {
    for scope in snapshot
        .scopes()?
        .into_iter()
        .filter(|scope| holdings.contains(*scope))
    {
        for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, mut head) = found?;
            // A seeded node passes it on, and must be believed.
            store.sign_head(scope, &mut head);
            out.write(&Record::Head {
                scope,
                writer,
                head,
            })?;
        }
        let records = snapshot.death_records(scope)?.encode();
        out.write(&Record::DeathRecords(Bytes(&records)))?;
    }
    Ok(())
}

fn write_rows(
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    writer: &mut Writer<impl Write>,
    progress: &mut dyn FnMut(u64) -> Result<()>,
) -> Result<()> {
    let (total, mut encoded) = (snapshot.user_rows(), Vec::new());
    for (done, found) in (0..).zip(snapshot.all_documents()) {
        if done % PROGRESS_ROWS == 0 {
            // The total leaves out deleted rows, which come last, and the node's own.
            progress(total.min(done))?;
        }
        let (key, document) = found?;
        // A row that has moved has cells in each scope where it has lived.
        let mut cells = document.into_all_cells();
        cells.retain(|cell| holdings.contains(cell.scope));
        if !cells.is_empty() {
            encoded.clear();
            Document::from_cells(cells).encode(&mut encoded);
            writer.write(&Record::Row {
                key,
                document: Bytes(&encoded),
            })?;
        }
    }
    Ok(())
}
