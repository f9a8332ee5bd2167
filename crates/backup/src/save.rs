//! Writing a file from one snapshot of a running node.

use std::io::Write;

use anyhow::{Result, ensure};
use siding_store::{Document, ScopeSet, Snapshot, Store, WriterId};

use crate::file::{Bytes, Header, Record, Writer};

/// The files of a folder that cannot be derived from its documents.
pub(crate) const OWN_FILES: [&str; 3] = ["server.key", "server.crt", "last-seen"];
const PROGRESS_ROWS: u64 = 16_384;

/// What goes into a file.
pub enum Contents {
    Backup,
    /// These scopes, or with none all that the node holds.
    Seed(Option<ScopeSet>),
}

/// `progress` is told now and then how many of how many rows have been read, and may call the work off.
pub fn save(
    store: &Store,
    node: &str,
    contents: Contents,
    out: impl Write,
    progress: &mut dyn FnMut(u64, u64) -> Result<()>,
) -> Result<()> {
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
    write_rows(&snapshot, &header.holdings, &mut writer, progress)?;
    writer.finish()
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
    }
    Ok(())
}

fn write_rows(
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    writer: &mut Writer<impl Write>,
    progress: &mut dyn FnMut(u64, u64) -> Result<()>,
) -> Result<()> {
    let (total, mut encoded) = (snapshot.user_rows(), Vec::new());
    for (done, found) in (0..).zip(snapshot.all_documents()) {
        if done % PROGRESS_ROWS == 0 {
            // The total leaves out deleted rows, which come last, and the node's own.
            progress(total.min(done), total)?;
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
    progress(total, total)
}
