//! Rows that are kept in memory, and charged to their statement's budget.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included, Unbounded};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use siding_values::{Expr, Result, Type, Value, bail};

use super::spool::Spool;
pub use crate::memory::{Memory, Reservation};
use crate::plan::Slot;

pub fn size_of_row(row: &[Value]) -> usize {
    row.iter().map(Value::memory_size).sum()
}

/// Copies some slots out of a frame.
pub fn saved<'a>(frame: &'a [Value], slots: &'a [Slot]) -> impl Iterator<Item = Value> + 'a {
    slots.iter().map(|slot| frame[*slot].clone())
}

/// Copies values into some slots of a frame.
#[inline]
pub fn restore(frame: &mut [Value], slots: &[Slot], values: &[Value]) {
    for (slot, value) in slots.iter().zip(values) {
        frame[*slot].set_to(value);
    }
}

/// Whether some slots of a frame still have these values.
pub fn is_unchanged(frame: &[Value], slots: &[Slot], values: &[Value]) -> bool {
    slots
        .iter()
        .zip(values)
        .all(|(slot, value)| frame[*slot].is_identical(value))
}

/// Rows of one width, end to end.
pub struct Buffer {
    width: usize,
    len: usize,
    values: Vec<Value>,
    reservation: Reservation,
}

impl Buffer {
    /// What a row is charged besides its values: its place in a hash table or a sort order.
    const OVERHEAD: usize = 16;

    pub fn new(width: usize, memory: &Memory) -> Self {
        Self {
            width,
            len: 0,
            values: Vec::new(),
            reservation: memory.reserve(),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.reservation.bytes()
    }

    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        self.values.extend(row);
        self.len += 1;
        debug_assert_eq!(self.values.len(), self.len * self.width);
        self.reservation
            .grow(Self::OVERHEAD + size_of_row(self.row(self.len - 1)))
    }

    #[inline]
    pub fn row(&self, index: usize) -> &[Value] {
        &self.values[index * self.width..][..self.width]
    }

    pub fn clear(&mut self) {
        self.values.clear();
        self.len = 0;
        self.reservation.release();
    }

    /// Leaves an empty buffer in this one's place.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.width, self.reservation.memory()))
    }
}

/// Fails if it takes a comparison of unlike anonymous rows to tell two keys apart.
pub fn check_comparable(left: &[Value], right: &[Value]) -> Result<()> {
    for (left, right) in left.iter().zip(right) {
        if left.try_cmp(right)?.is_ne() {
            break;
        }
    }
    Ok(())
}

/// The same for any two of some sorted keys.
pub fn check_neighbours<'a>(keys: impl Iterator<Item = &'a [Value]> + Clone) -> Result<()> {
    for (key, next) in keys.clone().zip(keys.skip(1)) {
        check_comparable(key, next)?;
    }
    Ok(())
}

/// Of two sides of an equality, the type that says less about the rows in it.
pub fn looser<'a>(left: &'a Expr, right: &'a Expr) -> &'a Type {
    if left.ty.may_have_unlike_rows() {
        &left.ty
    } else {
        &right.ty
    }
}

/// The keys of a hash table in order, if they may have unlike anonymous rows.
///
/// Hashing would take `ROW(2)` and `ROW(2.0)` for different without ever comparing them. Keys that cannot be compared
/// are alike up to the fields at fault, so some two of them are neighbours here.
#[derive(Default)]
pub struct OrderedKeys(Option<BTreeSet<Vec<Value>>>);

impl OrderedKeys {
    pub fn new<'a>(mut types: impl Iterator<Item = &'a Type>) -> Self {
        Self(types.any(Type::may_have_unlike_rows).then(BTreeSet::new))
    }

    /// Fails if a key cannot be compared with those so far.
    #[inline]
    pub fn check(&self, key: &[Value]) -> Result<()> {
        let Some(keys) = &self.0 else {
            return Ok(());
        };
        let before = keys
            .range::<[Value], _>((Unbounded, Excluded(key)))
            .next_back();
        let after = keys.range::<[Value], _>((Included(key), Unbounded)).next();
        for neighbour in before.into_iter().chain(after) {
            check_comparable(neighbour, key)?;
        }
        Ok(())
    }

    /// The same, and then keeps the key, at the charge of `reservation`.
    #[inline]
    pub fn add(&mut self, key: &[Value], reservation: &mut Reservation) -> Result<()> {
        self.check(key)?;
        if let Some(keys) = &mut self.0
            && keys.insert(key.to_vec())
        {
            reservation.grow(2 * size_of::<Vec<Value>>() + size_of_row(key))?;
        }
        Ok(())
    }
}

/// The number of a hash table's next row, given how many it has. `u32::MAX` is never one.
pub fn row_number(count: usize) -> Result<u32> {
    if count >= u32::MAX as usize {
        bail!(PROGRAM_LIMIT_EXCEEDED, "too many rows for a hash table");
    }
    Ok(count as u32)
}

/// A table takes its buckets from a hash's low bits and its tags from the high ones.
pub fn widened(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Numbers the different keys that it is given, in the order of their first appearance. Nothing that can be seen from
/// outside depends on the hash, so its seed may be random.
pub struct KeyTable {
    keys: Spool,
    /// Each key's hash and number.
    numbers: HashTable<(u32, u32)>,
    hasher: RandomState,
    ordered: OrderedKeys,
}

impl KeyTable {
    pub fn new(width: usize, memory: &Memory) -> Self {
        Self {
            keys: Spool::new(width, memory),
            numbers: HashTable::new(),
            hasher: RandomState::default(),
            ordered: OrderedKeys::default(),
        }
    }

    /// One for keys of these types, which SQL compares.
    pub fn comparing<'a>(types: impl ExactSizeIterator<Item = &'a Type>, memory: &Memory) -> Self {
        let table = Self::new(types.len(), memory);
        Self {
            ordered: OrderedKeys::new(types),
            ..table
        }
    }

    #[inline]
    pub fn find(&self, key: &[Value]) -> Result<Option<usize>> {
        self.ordered.check(key)?;
        self.find_hashed(key, self.hasher.hash_one(key) as u32)
    }

    #[inline]
    fn find_hashed(&self, key: &[Value], hash: u32) -> Result<Option<usize>> {
        let (Spool { rows, recent, .. }, mut outcome) = (&self.keys, Ok(()));
        let found = self.numbers.find(widened(hash), |(known, number)| {
            *known == hash && rows.starts_with(*number, key, recent, &mut outcome)
        });
        outcome.map(|()| found.map(|(_, number)| *number as usize))
    }

    /// The key's number, and whether it is new.
    #[inline]
    pub fn insert(&mut self, key: &[Value]) -> Result<(usize, bool)> {
        let hash = self.hasher.hash_one(key) as u32;
        if let Some(number) = self.find_hashed(key, hash)? {
            return Ok((number, false));
        }
        let number = row_number(self.keys.len())?;
        self.ordered.add(key, &mut self.keys.reservation)?;
        self.keys.reservation.grow(Buffer::OVERHEAD)?;
        self.keys.push(key.iter().cloned())?;
        self.numbers
            .insert_unique(widened(hash), (hash, number), |(hash, _)| widened(*hash));
        Ok((number as usize, true))
    }

    pub fn key(&self, number: usize) -> Result<Cow<'_, [Value]>> {
        self.keys.row(number)
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn bytes(&self) -> usize {
        self.keys.reservation.bytes()
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.numbers.clear();
        if let Some(keys) = &mut self.ordered.0 {
            keys.clear();
        }
    }
}

/// What an operator has overwritten in its input's slots, to be put back before the input is asked for another row.
///
/// A loop below may still be testing its inner rows against those slots, and a memo may be recording what it finds
/// under their old values.
#[derive(Default)]
pub struct Overwritten(Vec<(Slot, Value)>);

impl Overwritten {
    pub fn set(&mut self, frame: &mut [Value], slot: Slot, value: Value) {
        self.0
            .push((slot, std::mem::replace(&mut frame[slot], value)));
    }

    /// Sets the slots from `first` on.
    pub fn set_row(
        &mut self,
        frame: &mut [Value],
        first: Slot,
        row: impl IntoIterator<Item = Value>,
    ) {
        for (slot, value) in (first..).zip(row) {
            self.set(frame, slot, value);
        }
    }

    pub fn put_back(&mut self, frame: &mut [Value]) {
        self.put_back_since(0, frame);
    }

    /// A point for [`Self::put_back_since`] to return to.
    pub fn mark(&self) -> usize {
        self.0.len()
    }

    pub fn put_back_since(&mut self, mark: usize, frame: &mut [Value]) {
        for (slot, value) in self.0.drain(mark..).rev() {
            frame[slot] = value;
        }
    }

    /// Whether a slot now holds another value than it did at first.
    pub fn has_changed(&self, frame: &[Value], slot: Slot) -> bool {
        let first = self.0.iter().find(|(written, _)| *written == slot);
        first.is_some_and(|(_, old)| !old.is_identical(&frame[slot]))
    }

    /// For an input that starts again, and so has no use for its last row.
    pub fn forget(&mut self) {
        self.0.clear();
    }
}
