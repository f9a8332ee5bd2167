//! The locks that are held and awaited, for `pg_locks`.
//!
//! The table knows its targets only by their hashes. Relations are found by trying each one's, and an advisory lock carries
//! its key. The locks on rows are not listed, as in PostgreSQL, where to wait for one is to wait for a transaction.

use foldhash::HashMap;

use super::{AdvisoryKey, Locks, Owner, Subject, TableLock, Target};
use crate::schema::catalog::{Catalog, Oid};

/// A lock that a connection holds or waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedLock {
    pub connection: u32,
    pub thing: LockedThing,
    pub mode: TableLock,
    pub granted: bool,
}

/// What a [`ListedLock`] is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockedThing {
    Relation(Oid),
    Advisory(AdvisoryKey),
    /// The transaction of this connection, which holds a row or a key that another waits for.
    Transaction(u32),
}

const MODES: [TableLock; 8] = {
    use TableLock::*;
    [
        AccessShare,
        RowShare,
        RowExclusive,
        ShareUpdateExclusive,
        Share,
        ShareRowExclusive,
        Exclusive,
        AccessExclusive,
    ]
};

fn each_mode(
    connection: Owner,
    thing: LockedThing,
    bits: u8,
    granted: bool,
) -> impl Iterator<Item = ListedLock> {
    (0..MODES.len())
        .filter(move |bit| bits >> bit & 1 == 1)
        .map(move |bit| {
            let is_advisory = matches!(thing, LockedThing::Advisory(_));
            let mode = if is_advisory {
                [TableLock::Share, TableLock::Exclusive][bit % 2]
            } else {
                MODES[bit]
            };
            ListedLock {
                connection,
                thing,
                mode,
                granted,
            }
        })
}

impl Locks {
    /// Not a snapshot: each part of the table is read in its turn.
    pub fn list(&self, catalog: &Catalog) -> Vec<ListedLock> {
        let target = |oid| {
            (
                Target::from(Subject::Relation(oid)),
                LockedThing::Relation(oid),
            )
        };
        let relations: HashMap<_, _> = catalog
            .relations()
            .map(|relation| target(relation.oid()))
            .collect();
        let thing = |target, key: Option<AdvisoryKey>| {
            key.map(LockedThing::Advisory)
                .or(relations.get(&target).copied())
        };
        let mut all = Vec::new();
        for shard in &self.shards {
            let shard = shard.lock();
            for (&target, &(holder, bits)) in &shard.uncontested {
                if let Some(thing) = thing(target, None) {
                    all.extend(each_mode(holder, thing, bits, true));
                }
            }
            for (&target, entry) in &shard.entries {
                let Some(thing) = thing(target, entry.key.as_deref().copied()) else {
                    continue;
                };
                all.extend(
                    entry
                        .holders
                        .iter()
                        .flat_map(|&(holder, bits)| each_mode(holder, thing, bits, true)),
                );
            }
        }
        for waiter in self.waiters.lock().iter() {
            if let Some(thing) = thing(waiter.target, waiter.mode.key) {
                all.extend(each_mode(waiter.owner, thing, waiter.mode.bit, false));
            } else if let Some(&holder) = waiter.holders.first() {
                let thing = LockedThing::Transaction(holder);
                all.push(ListedLock {
                    connection: holder,
                    thing,
                    mode: TableLock::Exclusive,
                    granted: true,
                });
                all.push(ListedLock {
                    connection: waiter.owner,
                    thing,
                    mode: TableLock::Share,
                    granted: false,
                });
            }
        }
        all.sort_unstable();
        all.dedup();
        all
    }
}
