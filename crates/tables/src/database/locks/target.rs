//! What a lock is on, and where it lies in the table of locks.
//!
//! A COPY or a large UPDATE takes millions of locks, mostly on ascending keys or rows. Scattered over the table, each would
//! miss the processor's cache. So a few neighbours share one hash, and lie side by side from there.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use siding_store::RowId;

use super::AdvisoryKey;
use crate::schema::catalog::Oid;

const NEIGHBOURS: u8 = 16;
/// From one neighbour to the next. A hash table chooses a slot by the low bits, and tells slots apart by the top seven.
const STRIDE: u64 = 1 << 57 | 1;

/// Something that can be locked.
#[derive(Hash)]
pub(crate) enum Subject<'a> {
    Relation(Oid),
    Row(RowId),
    /// A key of a unique index.
    Key(Oid, &'a [u8]),
    /// A name in a schema or table.
    Name(Oid, &'a str),
    Advisory(AdvisoryKey),
}

/// The hash of a [`Subject`], which is all that is kept: a COPY holds millions of locks. Should two subjects ever
/// share a hash, one waits for the other needlessly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
// Packed, so that with a mode it takes 9 bytes rather than 16.
#[repr(C, packed)]
pub(crate) struct Target(pub(super) u64);

impl From<Subject<'_>> for Target {
    fn from(subject: Subject) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        let (hash, last) = match subject {
            Subject::Key(index, &[ref front @ .., last]) => {
                let shared = (Subject::Key(index, front), last / NEIGHBOURS);
                (HASHER.hash_one(shared), last % NEIGHBOURS)
            }
            Subject::Row(RowId(id)) => {
                let last = (id / RowId::STEP) as u8 % NEIGHBOURS;
                let first = RowId(id - u128::from(last) * RowId::STEP);
                (HASHER.hash_one(Subject::Row(first)), last)
            }
            _ => (HASHER.hash_one(subject), 0),
        };
        Self(hash.wrapping_add(u64::from(last) * STRIDE))
    }
}

pub(super) type TargetMap<T> = HashMap<Target, T, BuildHasherDefault<Unhashed>>;

/// Takes a target for its own hash.
#[derive(Default)]
pub(super) struct Unhashed(u64);

impl Hasher for Unhashed {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, _: &[u8]) {
        unreachable!("a target is one number");
    }

    fn write_u64(&mut self, target: u64) {
        self.0 = target;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbouring_rows_and_keys_have_targets_of_their_own() {
        let mut targets = TargetMap::default();
        for number in 0..=u16::MAX {
            let (key, id) = (number.to_be_bytes(), u128::from(number) * RowId::STEP);
            let rows = [id, id + 1].map(|id| Subject::Row(RowId(id)));
            let keys = [1, 2].map(|index| Subject::Key(index, &key));
            for subject in rows.into_iter().chain(keys) {
                assert_eq!(targets.insert(Target::from(subject), number), None);
            }
        }
    }
}
