//! What is stored for the transactions that go ahead of others (`urgent/outbox.rs`): footprints, heads and parcels.

use std::collections::BTreeSet;

use siding_crdt::bytes::Reader;
use siding_crdt::{ScopeId, VersionVector};
use siding_disk::{Error, Result};

use crate::input::batch::Publication;
use crate::keys;
use crate::read::snapshot::Snapshot;
use crate::store::Store;
use crate::urgent::footprint::{OUTBOX_BYTES, StoredFootprint};

const KEYS_AT_ONCE: usize = 4096;

/// One write of what [`Store::store_parcels`] keeps.
#[derive(Default)]
pub struct ParcelWrites {
    /// Those under which this node is sending cells that it already has. Unlike own heads that a peer brings, they are no sign
    /// of a copied folder.
    pub own_heads: VersionVector,
    /// By their numbers. `None` removes one.
    pub parcels: Vec<(u64, Option<Vec<u8>>)>,
    /// The new [`Snapshot::last_packed_commit`].
    pub packed_through: Option<u64>,
}

impl Snapshot {
    /// The stored parcels, in the order of their numbers.
    pub fn parcels(&self) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
        let cursor = self.scan_prefix(keys::PARCELS, keys::PARCELS.len());
        cursor.decoded(|key, value| Ok((number(key)?, value.to_vec())))
    }

    /// The urgent transactions of the snapshots up to this sequence have been put into parcels, or will not be.
    pub fn last_packed_commit(&self) -> Result<u64> {
        self.sequence_at(keys::LAST_PACKED)
    }

    /// The sequence of the first snapshot that had this node's newest urgent transaction.
    pub fn last_urgent_commit(&self) -> Result<u64> {
        self.sequence_at(keys::LAST_URGENT)
    }

    fn sequence_at(&self, key: &[u8]) -> Result<u64> {
        self.read(key, number)?.unwrap_or(Ok(0))
    }
}

fn number(bytes: &[u8]) -> Result<u64> {
    let number = Reader(bytes).u64();
    number.ok_or_else(|| Error::damaged("the record of urgent transactions"))
}

impl Store {
    /// Writes all of `writes` in one step, or nothing if one of the heads is in a scope that the node no longer shows.
    pub fn store_parcels(&self, writes: ParcelWrites) -> Result<()> {
        let mut heads = writes.own_heads.values();
        assert!(heads.all(|head| head.origin.node == self.node()));
        let mut publication = Publication::new(Vec::new(), writes.own_heads);
        publication.is_reissue = true;
        for (number, bytes) in writes.parcels {
            let key = [keys::PARCELS, &number.to_be_bytes()].concat();
            publication.local.set(key, bytes);
        }
        if let Some(sequence) = writes.packed_through {
            let value = sequence.to_be_bytes().to_vec();
            publication
                .local
                .set(keys::LAST_PACKED.to_vec(), Some(value));
        }
        self.merge(publication, Vec::new())
    }

    /// Removes the footprints of the transactions that wrote in the [`aged`](Self::set_aged) periods, and of the earlier ones in
    /// their regions. The depots that have the former have the latter.
    pub(crate) fn remove_footprints_of(&self, aged: &BTreeSet<ScopeId>) -> Result<()> {
        if aged.is_empty() {
            return Ok(());
        }
        let snapshot = self.snapshot();
        let mut footprints = Vec::new();
        for entry in snapshot
            .scan_prefix(&[keys::OUTBOX], 0)
            .decoded(|key, value| {
                Ok((
                    key.to_vec(),
                    StoredFootprint::decode(key, value)?.dots.scopes(),
                ))
            })
        {
            footprints.push(entry?);
        }
        // The aged periods that a later transaction has written in.
        let (mut reached, mut useless) = (BTreeSet::new(), Vec::new());
        for (key, scopes) in footprints.into_iter().rev() {
            reached.extend(scopes.intersection(aged));
            let is_safe =
                |it: &ScopeId| *it == ScopeId::GLOBAL || it.kin_in(&reached).next().is_some();
            if !reached.is_empty() && scopes.iter().all(is_safe) {
                useless.push(key);
            }
        }
        for keys in useless.rchunks(KEYS_AT_ONCE) {
            let mut draft = self.draft(&snapshot);
            for key in keys {
                draft.local.set(key.clone(), None);
            }
            self.commit(draft)?;
        }
        Ok(())
    }

    /// Removes the oldest footprints if there are too many. It is cheap to call often.
    pub fn trim_outbox(&self) -> Result<()> {
        if !self.untrimmed_footprints.take_due() {
            return Ok(());
        }
        let snapshot = self.snapshot();
        let sizes = || {
            let cursor = snapshot.scan_prefix(&[keys::OUTBOX], 0);
            cursor.decoded(|key, value| Ok((key.to_vec(), (key.len() + value.len()) as u64)))
        };
        let mut total = 0;
        for entry in sizes() {
            total += entry?.1;
        }
        let mut oldest_first = sizes();
        while total > OUTBOX_BYTES {
            let mut draft = self.draft(&snapshot);
            for entry in oldest_first.by_ref().take(KEYS_AT_ONCE) {
                let (key, bytes) = entry?;
                draft.local.set(key, None);
                total -= bytes;
                if total <= OUTBOX_BYTES {
                    break;
                }
            }
            self.commit(draft)?;
        }
        Ok(())
    }
}
