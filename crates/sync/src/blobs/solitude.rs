//! An attachment that was written and removed while no peer was connected is not owed, since nobody has its reference.
//!
//! This only saves a transfer, so every doubt counts as contact. A node is *alone* from the end of its last connection to the
//! start of its next. That is put on disk once it has written an attachment meanwhile, and is taken off before a peer is sent anything.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use siding_store::{BlobId, Snapshot, Store};

use super::Exchange;
use super::records::{self, ALONE, CUSTODY, Record, WRITTEN, Writes};
use super::tend::Chores;
use crate::error::Result;

pub(super) struct Solitude(Mutex<Contacts>);

struct Contacts {
    connections: usize,
    /// While there is no connection, no commit with this number or a higher one has been sent.
    since: u64,
    /// The number that is on disk. It is 0 while that is in doubt.
    saved: Option<u64>,
    /// That number and the store as the last solitude left them, until the tender has seen to it.
    ended: Option<(u64, Snapshot)>,
}

impl Solitude {
    pub(super) fn new(store: &Store) -> Self {
        let saved = records::read(&store.snapshot(), ALONE).unwrap_or(Some(0));
        Self(Mutex::new(Contacts {
            connections: 0,
            saved,
            since: (saved.filter(|it| *it > 0)).unwrap_or(store.last_commit() + 1),
            ended: None,
        }))
    }

    /// Call it before the peer is sent anything. It may wait for the disk.
    pub(super) fn note_connection(&self, store: &Store) {
        let mut contacts = self.0.lock();
        if contacts.connections == 0 && store.last_commit() >= contacts.since {
            contacts.ended = Some((contacts.since, store.snapshot()));
        }
        contacts.connections += 1;
        // A node must sync although its disk is full. The tender tries again.
        _ = contacts.save(store, false);
    }

    pub(super) fn note_disconnection(&self, store: &Store) {
        let mut contacts = self.0.lock();
        contacts.connections -= 1;
        contacts.since = store.last_commit() + 1;
    }

    /// A snapshot of which no commit from some number on had been sent when it was taken, and that number.
    fn witness(&self, store: &Store) -> Option<(u64, Snapshot)> {
        let mut contacts = self.0.lock();
        let present = (contacts.connections == 0).then(|| (contacts.since, store.snapshot()));
        contacts.ended.take().or(present)
    }

    /// Has the solitude outlast a restart if it began before the commit `newest`.
    fn save(&self, store: &Store, newest: Option<u64>) -> Result<()> {
        let mut contacts = self.0.lock();
        let matters = contacts.connections == 0 && newest.is_some_and(|it| it >= contacts.since);
        contacts.save(store, matters)
    }
}

impl Contacts {
    fn save(&mut self, store: &Store, is_alone: bool) -> Result<()> {
        let since = is_alone.then_some(self.since);
        if self.saved == since {
            return Ok(());
        }
        let mut writes = Writes::default();
        match since {
            Some(since) => writes.put(ALONE.to_vec(), &since),
            None => writes.delete(ALONE.to_vec()),
        }
        // A write that fails may be on disk all the same.
        self.saved = Some(0);
        writes.commit(store)?;
        self.saved = since;
        Ok(())
    }
}

impl Exchange {
    /// Ends the custody of the attachments whose references no peer has had, or ever will.
    pub(super) fn forget_unsent(&self, chores: &mut Chores) -> Result<()> {
        let witness = self.solitude.witness(&self.store);
        let own = self.state.lock().custody.own_owed();
        // On a full disk, the attachments that are removed after a restart are sent needlessly.
        _ = (self.solitude).save(&self.store, own.iter().map(|(_, commit)| *commit).max());
        let Some((since, alone)) = witness else {
            return Ok(());
        };
        let mut removed = BTreeSet::<BlobId>::new();
        for (id, _) in own.into_iter().filter(|(_, commit)| *commit >= since) {
            let has = |prefix| alone.local(&records::key(prefix, id));
            if !alone.refers_to(&id)? && (has(CUSTODY)?.is_some() || has(WRITTEN)?.is_some()) {
                removed.insert(id);
            }
        }
        if removed.is_empty() {
            return Ok(());
        }
        self.examine_unreferenced(chores, removed.clone())?;
        // A backlog is sent in steps, and a step shows the rows as they were.
        let in_steps = alone.blobs_of_cuts()?;
        let custody = &mut self.state.lock().custody;
        for id in removed {
            if let Some(record) = custody.get(id).filter(|it| it.dropped_at.is_some()) {
                let commit = Some(since - 1);
                let owed = in_steps.contains(&id);
                custody.set(id, owed.then_some(Record { commit, ..record }));
            }
        }
        Ok(())
    }
}
