//! Key spaces in which many small entries share one RocksDB key.
//!
//! RocksDB's cost is mostly by the key, each time that compaction rewrites it. Items and children
//! are tiny, are only ever scanned, and are written in long runs of neighbours. So the last bytes of
//! their keys, the *suffix*, move into the value, and all entries with the same prefix make a *bucket*:
//!
//! ```text
//! what the store sees     prefix | suffix  ->  value
//! what RocksDB has        prefix           ->  | suffix | is present: 1 | value | suffix | ...
//! ```
//!
//! A bucket is never read in order to be changed. Each write is a merge operand in the same
//! format, whose entries replace or remove those with their suffixes.
//!
//! A removal has no value, so it has room for a *remark*. That lasts as long as the removal does, and only a salvage reads it.

use siding_crdt::RowKey;
use siding_disk::{Error, Result};

use crate::keys;

const REMOVED: u8 = 0;
const PRESENT: u8 = 1;

/// The sizes in one packed key space, in which all keys are equally long, and all values too.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    prefix_len: usize,
    suffix_len: usize,
    value_len: usize,
}

impl Shape {
    /// The shape of the space that `key` is in, if that is packed.
    #[inline]
    pub(crate) fn of(key: &[u8]) -> Option<Self> {
        match *key.first()? {
            keys::ITEM => Some(Self {
                prefix_len: keys::ITEM_LEN - 1,
                suffix_len: 1,
                value_len: RowKey::LEN,
            }),
            keys::CHILD => Some(Self {
                prefix_len: keys::CHILD_LEN - keys::CHILD_SUFFIX_LEN,
                suffix_len: keys::CHILD_SUFFIX_LEN,
                value_len: 0,
            }),
            _ => None,
        }
    }

    /// The key of the bucket that has `key`. Of a shorter bound, that is the bound itself.
    pub(crate) fn bucket_of(self, key: &[u8]) -> &[u8] {
        &key[..key.len().min(self.prefix_len)]
    }

    /// Appends to `operand` the entry that gives `key` this value, or with none removes it. A shorter value than
    /// those of the space removes it too, and is the remark.
    pub(crate) fn push_entry(self, operand: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
        assert_eq!(key.len(), self.prefix_len + self.suffix_len);
        operand.extend_from_slice(&key[self.prefix_len..]);
        let is_present = value.is_some_and(|value| value.len() == self.value_len);
        let value = value.unwrap_or_default();
        assert!(value.len() <= self.value_len);
        operand.push(if is_present { PRESENT } else { REMOVED });
        operand.extend_from_slice(value);
        operand.resize(operand.len() + self.value_len - value.len(), 0);
    }

    /// Joins `operands`, oldest first. Removals must be kept unless the first is the whole bucket,
    /// since they may be of entries that are in older files. Gives `None` if an operand is damaged.
    pub(crate) fn merge<'a>(
        self,
        operands: impl Iterator<Item = &'a [u8]>,
        keep_removals: bool,
    ) -> Option<Vec<u8>> {
        let mut entries = Vec::new();
        for operand in operands {
            if !operand.len().is_multiple_of(self.entry_len()) {
                return None;
            }
            entries.extend(operand.chunks_exact(self.entry_len()));
        }
        // The sort is stable, so the newest of each suffix comes last.
        let suffix = |entry: &'a [u8]| &entry[..self.suffix_len];
        entries.sort_by_key(|entry| suffix(entry));

        let mut merged = Vec::with_capacity(entries.len() * self.entry_len());
        for versions in entries.chunk_by(|one, next| suffix(one) == suffix(next)) {
            let newest = versions[versions.len() - 1];
            if keep_removals || newest[self.suffix_len] == PRESENT {
                merged.extend_from_slice(newest);
            }
        }
        Some(merged)
    }

    /// The suffix of each entry of a whole operand, and its value unless it removes one.
    pub(crate) fn entries(self, operand: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        operand.chunks_exact(self.entry_len()).map(move |entry| {
            let (suffix, rest) = entry.split_at(self.suffix_len);
            (suffix, (rest[0] == PRESENT).then_some(&rest[1..]))
        })
    }

    /// The suffix of each removal in `operand` that has a remark, and that remark with zeros after it.
    pub(crate) fn remarks(self, operand: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let entries = operand.chunks_exact(self.entry_len());
        entries.filter_map(move |entry| {
            let (suffix, rest) = entry.split_at(self.suffix_len);
            let has_remark = rest[0] == REMOVED && rest[1..].iter().any(|byte| *byte != 0);
            has_remark.then_some((suffix, &rest[1..]))
        })
    }

    fn entry_len(self) -> usize {
        self.suffix_len + 1 + self.value_len
    }
}

/// Goes through the entries of one bucket, in order.
pub(crate) struct Unpacker {
    shape: Shape,
    entries: Vec<u8>,
    /// Where the current entry ends.
    end: usize,
    /// The whole key of the current entry.
    key: Vec<u8>,
}

impl Unpacker {
    pub(crate) fn new(shape: Shape) -> Self {
        Self {
            shape,
            entries: Vec::new(),
            end: 0,
            key: Vec::new(),
        }
    }

    /// Starts on a bucket, as RocksDB gave it.
    pub(crate) fn load(&mut self, bucket: &[u8], entries: &[u8]) -> Result<()> {
        if bucket.len() != self.shape.prefix_len
            || !entries.len().is_multiple_of(self.shape.entry_len())
        {
            return Err(Error::damaged("a bucket of items or children"));
        }
        bucket.clone_into(&mut self.key);
        entries.clone_into(&mut self.entries);
        self.end = 0;
        Ok(())
    }

    /// Moves to the next entry, and tells whether there is one.
    #[inline]
    pub(crate) fn step(&mut self) -> bool {
        while self.end < self.entries.len() {
            let entry = &self.entries[self.end..];
            self.end += self.shape.entry_len();
            if entry[self.shape.suffix_len] == PRESENT {
                self.key.truncate(self.shape.prefix_len);
                self.key.extend_from_slice(&entry[..self.shape.suffix_len]);
                return true;
            }
        }
        false
    }

    /// The key and the value that [`Unpacker::step`] has come to.
    #[inline]
    pub(crate) fn entry(&self) -> (&[u8], &[u8]) {
        let value = &self.entries[self.end - self.shape.value_len..self.end];
        (&self.key, value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// RocksDB may join any neighbouring operands before it has seen the older ones.
        #[test]
        fn a_bucket_has_the_last_write_of_each_key_however_operands_are_grouped(
            writes in vec((0..12u8, prop::option::of(any::<[u8; RowKey::LEN]>())), 0..60),
            group_len in 1..8usize,
        ) {
            let key = |last| [&[keys::ITEM; keys::ITEM_LEN - 1][..], &[last]].concat();
            let shape = Shape::of(&key(0)).unwrap();
            let mut expected = BTreeMap::new();
            let mut operands = Vec::new();
            for (last, value) in &writes {
                let mut operand = Vec::new();
                shape.push_entry(&mut operand, &key(*last), value.as_ref().map(|it| &it[..]));
                operands.push(operand);
                match value {
                    Some(value) => expected.insert(key(*last), value.to_vec()),
                    None => expected.remove(&key(*last)),
                };
            }
            let join = |some: &[Vec<u8>], keep_removals| {
                shape.merge(some.iter().map(Vec::as_slice), keep_removals).unwrap()
            };
            let groups = Vec::from_iter(operands.chunks(group_len).map(|some| join(some, true)));

            let mut unpacker = Unpacker::new(shape);
            unpacker.load(shape.bucket_of(&key(0)), &join(&groups, false)).unwrap();
            let mut found = Vec::new();
            while unpacker.step() {
                let (key, value) = unpacker.entry();
                found.push((key.to_vec(), value.to_vec()));
            }
            prop_assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
