//! Picking up the transfers that the last run left in the staging directory.
//!
//! A batch leaves out all that its receiver had, which a database that replaces a damaged one lacks. But it may be the only copy of
//! its commits. So it waits in `staging/set-aside` until the salvage has brought the rest back, or the damaged database is put back.

use std::fs;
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

const SET_ASIDE: &str = "set-aside";

/// All that it takes to read the files again.
pub(crate) struct Recovery<'a> {
    pub store: &'a Store,
    pub authority: &'a dyn Authority,
    pub blobs: &'a Exchange,
    pub config: &'a Config,
    pub now: Instant,
}

impl Recovery<'_> {
    /// An inbox with every transfer that has a file. Files that hold none are removed.
    pub(crate) fn inbox(&self) -> Result<SharedInbox> {
        let directory = &self.config.staging_directory;
        fs::create_dir_all(directory)?;
        let inbox = SharedInbox::default();
        for (id, file) in StagingFile::list(directory)? {
            earlier_protocols::upgrade(&file)?;
            if self.store.needs_salvage() && self.is_for_damaged_database(&file) {
                let aside = directory.join(SET_ASIDE);
                fs::create_dir_all(&aside)?;
                file.move_to(&aside, id)?;
            } else {
                self.restore(&inbox, id, file);
            }
        }
        self.restore_set_aside(&inbox)?;
        Ok(inbox)
    }

    /// Does nothing while a salvage is awaited.
    pub(crate) fn restore_set_aside(&self, inbox: &SharedInbox) -> Result<()> {
        let directory = &self.config.staging_directory;
        let aside = directory.join(SET_ASIDE);
        if self.store.needs_salvage() || !aside.exists() {
            return Ok(());
        }
        for (_, file) in StagingFile::list(&aside)? {
            earlier_protocols::upgrade(&file)?;
            let id = inbox.lock().take_id();
            self.restore(inbox, id, file.move_to(directory, id)?);
        }
        // If it stays, it is only looked into again.
        _ = fs::remove_dir(aside);
        Ok(())
    }

    fn is_for_damaged_database(&self, file: &StagingFile) -> bool {
        let Some((header, _)) = file.read() else {
            return false;
        };
        let has_replaced = self.store.snapshot().has_replaced(header.replacement);
        // The copy may be damaged too, and the node must still start.
        has_replaced.unwrap_or(true)
    }

    fn restore(&self, inbox: &SharedInbox, id: TransferId, mut file: StagingFile) {
        let Self {
            store, authority, ..
        } = *self;
        let Some((mut transfer, mut payload, replacement)) =
            read_transfer(store, authority, self.blobs, id, &mut file, self.now)
        else {
            return file.remove();
        };
        transfer.is_large = self.config.is_large(&transfer.manifest);
        transfer.is_from_depot = authority.role(&transfer.peer).is_depot();
        transfer.visitors_scopes = scopes_of_visitor(authority, store.node(), transfer.peer);
        let is_worth_keeping =
            transfer.has_commits() && transfer.is_worth_room_of(authority.role(&store.node()));
        // A salvage may have lost some of what it leaves out, so a new round is better for any other.
        if !is_worth_keeping && Some(replacement) != store.snapshot().replacement().ok() {
            return file.remove();
        }
        // It may have been held back in the last run, and be ready at once in this one.
        transfer.may_be_only_copy = transfer.has_last_frame && is_worth_keeping;
        payload.set_file(file);
        inbox.lock().restore(transfer, payload);
    }
}

/// The transfer that `file` holds, up to its first damaged frame, and the number of the database that it was made for.
fn read_transfer(
    store: &Store,
    authority: &dyn Authority,
    blobs: &Exchange,
    id: TransferId,
    file: &mut StagingFile,
    now: Instant,
) -> Option<(Transfer, Payload, u64)> {
    let (header, mut records) = file.read()?;
    file.rewind(&records);
    let (snapshot, replacement) = (store.snapshot(), header.replacement);
    if replacement != snapshot.replacement().ok()? && !snapshot.has_replaced(replacement).ok()? {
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
    Some((transfer, payload, replacement))
}
