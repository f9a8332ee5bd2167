//! The node's side of `siding backup`, `siding seed` and `siding.retire`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use siding_backup::{Contents, Saved, Shelf, Values};
use siding_members::Scopes;
use siding_net::Network;
use siding_sql::{Archived, WriteArchive};
use siding_store::BlobId;
use siding_tables::Database;

use crate::control::Answer;

/// The sequence of the snapshot that this run's latest backup has. It is held while a backup takes that one's place.
#[derive(Default)]
pub struct LatestBackup(Mutex<u64>);

/// Writes a backup, or a seed with these scopes. With a `latest`, it is to take that one's place, and that tells whether it overwrites a file.
pub fn answer(
    database: &Database,
    network: &Network,
    latest: Option<(&LatestBackup, bool)>,
    seed: Option<Vec<String>>,
    has_blobs_apart: bool,
    answer: Answer,
) -> Result<()> {
    let store = database.store();
    network.readiness().map_err(anyhow::Error::msg)?;
    let name = network.membership().roster().name(store.node())?;
    let is_backup = seed.is_none();
    let kind = if is_backup { "backup" } else { "seed" };
    let contents = match seed {
        None => Contents::Backup,
        Some(scopes) if scopes.is_empty() => Contents::Seed(None),
        Some(scopes) => {
            let (roster, regions) = (
                network.membership().roster(),
                Scopes::only(scopes).holdings(),
            );
            Contents::Seed(Some(roster.with_present_periods(&regions)?))
        }
    };
    let save = || {
        let mut shelf = answer;
        let values = Values {
            exchange: network.blobs(),
            shelf: has_blobs_apart.then_some(&mut shelf as &mut dyn Shelf),
            recall: &mut |id, is_needed| answer.recall(id, is_needed),
        };
        let progress = &mut |done, total| answer.progress(done, total);
        let saved = siding_backup::save(store, &name, contents, answer, values, progress)?;
        // Other nodes let go of what the latest backup has, so the next must have all of that.
        let overwrites = latest.is_some_and(|(_, overwrites)| overwrites);
        let mut latest = latest.map(|(it, _)| it.0.lock());
        if let Some(latest) = &latest {
            ensure!(
                **latest <= saved.snapshot.sequence(),
                "another backup of this node began after this one and has finished, so this one would lack some of its rows \
                 and is not kept; keep the other, or run the command again"
            );
        }
        // One into a pipe too, since whoever reads that may then replace an earlier one.
        if is_backup {
            ensure!(
                !network.is_backup_a_loss(&saved.snapshot, overwrites)?,
                "this node has lost rows to damage that its latest backup has or may have, perhaps as the only copy, so no backup takes \
                 that one's place. Restore it, connect a node that has those rows, or give them up by dismissing the \
                 `incomplete` entry in siding.conflicts"
            );
        }
        // Damage that has left no trace may have taken the record too. The node then still needs a backup, but that must not pass
        // for one which a script may put in the place of the last.
        let may_lack_rows = is_backup && network.is_backup_a_loss(&saved.snapshot, true)?;
        let is_durable = answer.keep()?;
        ensure!(
            !may_lack_rows,
            "the backup was written and can be restored, but this node has lost rows to damage that earlier backups may have, \
             perhaps as the only copy, so keep those. Restore one, or give the rows up by dismissing the `incomplete` entry in \
             siding.conflicts"
        );
        // Authors let go of an attachment on the word of a backup, so one into a pipe does not count.
        if is_durable && let Some(latest) = &mut latest {
            **latest = saved.snapshot.sequence();
            let has_blob = |id| saved.has_blob(id);
            // A full disk is no reason to fail a backup. The authors only keep their copies longer.
            if let Err(error) = siding_net::note_backed_up(store, &saved.snapshot, &has_blob) {
                tracing::warn!(%error, hint = "check the disk", "could not record which attachments are backed up");
            }
            network.blobs().note_backup();
            if let Err(error) = network.note_backup(&saved.snapshot, &saved.lacking) {
                tracing::warn!(%error, hint = "check the disk", "could not record that a backup was made");
            }
            database.follow_backup();
        }
        anyhow::Ok((saved.lacking.len(), saved.missing))
    };
    match save() {
        Ok((large_values_elsewhere, missing)) => {
            tracing::info!(
                kind,
                large_values_elsewhere,
                "wrote a file of this node's rows"
            );
            if large_values_elsewhere > 0 {
                answer.warn(format!("{large_values_elsewhere} large values are left out, since they are not on this node or are damaged. siding.attachments and siding.check() show which."))?;
            }
            ensure!(
                missing.is_empty(),
                "the {kind} was written and can be restored, but {} No earlier backup beside it and no connected peer had a sound copy. \
                 Connect a node that has them, write them again, or overwrite them.",
                describe_missing(&missing)
            );
            Ok(())
        }
        Err(error) => {
            tracing::warn!(kind, %error, "could not write a file of this node's rows; run the command again");
            Err(error)
        }
    }
}

/// How `siding.retire` writes its archive. That does not count as the latest backup.
pub fn archivist(database: Arc<Database>, network: Arc<Network>) -> Box<WriteArchive> {
    Box::new(move |path, is_cancelled| {
        let store = database.store();
        let write = || {
            let directory = path.parent().unwrap_or(path).canonicalize()?;
            ensure!(
                !directory.starts_with(store.folder().canonicalize()?),
                "it would be in the data folder"
            );
            database.prepare_backup();
            let name = network.membership().roster().name(store.node())?;
            siding_backup::write_archive(store, &name, network.blobs(), path, &|| {
                ensure!(!is_cancelled(), "the call was cancelled");
                Ok(())
            })
        };
        match write() {
            Ok(Saved {
                snapshot, lacking, ..
            }) => Ok(Archived { snapshot, lacking }),
            Err(error) => Err(format!("{error:#}")),
        }
    })
}

/// The end of a sentence about a file that lacks these large values.
pub fn describe_missing(missing: &[BlobId]) -> String {
    const NAMED_MAX: usize = 5;
    let row_id = |id: &BlobId| format!("{:032x}", id.row.row.0);
    let rows = Vec::from_iter(missing.iter().take(NAMED_MAX).map(row_id));
    let more = if missing.len() > NAMED_MAX {
        ", ..."
    } else {
        ""
    };
    format!(
        "it lacks {} large values that the node should have had, which were missing or damaged (_row_id {}{more}).",
        missing.len(),
        rows.join(", ")
    )
}
