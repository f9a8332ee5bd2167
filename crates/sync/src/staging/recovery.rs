//! Picking up the transfers that the last run left in the staging directory.

use std::path::Path;
use std::time::Instant;

use siding_store::Store;

use crate::authority::{Authority, scopes_of_visitor};
use crate::blobs::Exchange;
use crate::config::Config;
use crate::error::Result;
use crate::proto::frame::Frame;
use crate::staging::earlier_protocols;
use crate::staging::files::StagingFile;
use crate::staging::inbox::SharedInbox;
use crate::staging::payload::{Checker, Payload};
use crate::staging::transfer::{Transfer, TransferId, TransferState};

/// An inbox with every transfer that has a file. Files that hold none are removed.
pub(crate) fn recover_inbox(
    store: &Store,
    authority: &dyn Authority,
    blobs: &Exchange,
    config: &Config,
    now: Instant,
) -> Result<SharedInbox> {
    let directory: &Path = &config.staging_directory;
    std::fs::create_dir_all(directory)?;
    let inbox = SharedInbox::default();
    for (id, mut file) in StagingFile::list(directory)? {
        earlier_protocols::upgrade(&file)?;
        let Some((mut transfer, mut payload)) =
            read_transfer(store, authority, blobs, id, &mut file, now)
        else {
            file.remove();
            continue;
        };
        transfer.is_large = config.is_large(&transfer.manifest);
        transfer.is_from_depot = authority.role(&transfer.peer).is_depot();
        transfer.visitors_scopes = scopes_of_visitor(authority, store.node(), transfer.peer);
        // It may have been held back in the last run, and be ready at once in this one.
        transfer.may_be_only_copy = transfer.has_last_frame
            && transfer.has_commits()
            && transfer.is_worth_room_of(authority.role(&store.node()));
        payload.set_file(file);
        inbox.lock().restore(transfer, payload);
    }
    Ok(inbox)
}

/// The transfer that `file` holds, up to its first damaged frame.
fn read_transfer(
    store: &Store,
    authority: &dyn Authority,
    blobs: &Exchange,
    id: TransferId,
    file: &mut StagingFile,
    now: Instant,
) -> Option<(Transfer, Payload)> {
    let (header, mut records) = file.read()?;
    file.rewind(&records);
    // A batch leaves out all that its receiver had, which a new database lacks.
    if header.replacement != store.snapshot().replacement().ok()? {
        return None;
    }
    let mut transfer = Transfer::new(id, header.peer, header.manifest, now);
    transfer.is_on_disk = true;
    transfer.memory += size_of_val(&header.conditions[..]);
    transfer.conditions = header.conditions.into();
    transfer.set_state(TransferState::Interrupted);

    let handle = transfer.handle();
    let checker = Checker::new(store, authority, &handle);
    let mut payload = Payload::default();
    while !transfer.has_last_frame
        && let Some(record) = records.next_record()
        && let Ok(frame) = Frame::decode(&record.frame)
    {
        let mut addition = payload.recover(&checker, frame, record.finding).ok()?;
        addition.bytes += record.frame.len() as u64;
        addition.fetch_blobs(blobs, &handle).ok()?;
        transfer.add(addition, now);
        file.pass(&record.frame);
    }
    file.find_partial().ok()?;
    transfer.partial_bytes = file.partial_bytes();
    Some((transfer, payload))
}
