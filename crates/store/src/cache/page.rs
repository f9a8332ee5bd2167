//! A page: all that one snapshot has in a range of one space, in order.

use std::cmp::Ordering;

use smallvec::SmallVec;

/// A place in a space: a key without the space's prefix, or the end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Key {
    is_end: bool,
    /// The first 16 bytes, which settle nearly every comparison.
    head: (u64, u64),
    bytes: SmallVec<[u8; 24]>,
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.is_end, self.head)
            .cmp(&(other.is_end, other.head))
            .then_with(|| match (self.bytes.len(), other.bytes.len()) {
                (17.., 17..) => self.bytes[16..].cmp(&other.bytes[16..]),
                (own, other) => own.cmp(&other),
            })
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The first `N` bytes, padded with zeros.
#[inline]
fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes
        .first_chunk()
        .copied()
        .unwrap_or_else(|| std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)))
}

impl Key {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let head = u128::from_be_bytes(padded(bytes));
        Self {
            is_end: false,
            head: ((head >> 64) as u64, head as u64),
            bytes: SmallVec::from_slice(bytes),
        }
    }

    pub fn end() -> Self {
        Self {
            is_end: true,
            ..Self::default()
        }
    }

    /// The very next place after a key.
    pub fn after(bytes: &[u8]) -> Self {
        let mut key = Self::new(bytes);
        key.bytes.push(0);
        key
    }

    /// `None` for the end.
    pub fn bytes(&self) -> Option<&[u8]> {
        (!self.is_end).then_some(&self.bytes)
    }
}

#[derive(Clone, Copy)]
struct Entry {
    /// The four bytes of the key that follow those which the whole page shares. A search looks at little else.
    head: u32,
    key_at: u32,
    value_at: u32,
}

/// The keys from `start` up to but not including `end`, with their values. It never changes once it is sealed.
#[derive(Default)]
pub(crate) struct Page {
    pub start: Key,
    pub end: Key,
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    shared: SmallVec<[u8; 24]>,
}

impl Page {
    pub fn with_room(bytes: usize) -> Self {
        Self {
            entries: Vec::with_capacity(bytes / 32),
            bytes: Vec::with_capacity(bytes),
            ..Self::default()
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + self.len() * size_of::<Entry>()
    }

    #[inline]
    pub fn entry(&self, place: usize) -> (&[u8], &[u8]) {
        let Entry {
            key_at, value_at, ..
        } = self.entries[place];
        let end = self
            .entries
            .get(place + 1)
            .map_or(self.bytes.len(), |next| next.key_at as usize);
        (
            &self.bytes[key_at as usize..value_at as usize],
            &self.bytes[value_at as usize..end],
        )
    }

    /// How many keys come before a place.
    #[inline]
    pub fn rank(&self, key: &Key) -> usize {
        let Some(key) = key.bytes() else {
            return self.len();
        };
        // These are a few bytes, for which a loop is quicker than a call.
        if key.len() < self.shared.len()
            || key
                .iter()
                .zip(&self.shared)
                .any(|(own, shared)| own != shared)
        {
            return if key < &self.shared[..] {
                0
            } else {
                self.len()
            };
        }
        let rest = &key[self.shared.len()..];
        let head = u32::from_be_bytes(padded(rest));
        self.entries
            .partition_point(|entry| match entry.head == head {
                true => self.bytes
                    [entry.key_at as usize + self.shared.len()..entry.value_at as usize]
                    .iter()
                    .lt(rest),
                false => entry.head < head,
            })
    }

    pub fn push(&mut self, key: &[u8], value: [&[u8]; 2]) {
        let key_at =
            u32::try_from(self.bytes.len()).expect("only the last entry of a page is ever large");
        self.entries.push(Entry {
            head: 0,
            key_at,
            value_at: key_at + key.len() as u32,
        });
        self.bytes.extend_from_slice(key);
        value
            .into_iter()
            .for_each(|piece| self.bytes.extend_from_slice(piece));
    }

    /// Appends some of another page's entries.
    pub fn extend(&mut self, other: &Self, places: std::ops::Range<usize>) {
        let Some(first) = other.entries[places.clone()]
            .first()
            .map(|entry| entry.key_at)
        else {
            return;
        };
        let end = other
            .entries
            .get(places.end)
            .map_or(other.bytes.len(), |next| next.key_at as usize);
        let base = self.bytes.len() as u32;
        let moved = |entry: &Entry| Entry {
            head: 0,
            key_at: entry.key_at - first + base,
            value_at: entry.value_at - first + base,
        };
        self.entries.extend(other.entries[places].iter().map(moved));
        self.bytes
            .extend_from_slice(&other.bytes[first as usize..end]);
    }

    /// Gives the entries their range, and makes them ready to be searched.
    pub fn sealed(mut self, start: Key, end: Key) -> Self {
        if let Some(last) = self.len().checked_sub(1) {
            let pairs = self.entry(0).0.iter().zip(self.entry(last).0);
            self.shared = pairs
                .take_while(|(first, last)| first == last)
                .map(|(byte, _)| *byte)
                .collect();
        }
        for entry in &mut self.entries {
            let rest =
                &self.bytes[entry.key_at as usize + self.shared.len()..entry.value_at as usize];
            entry.head = u32::from_be_bytes(padded(rest));
        }
        self.entries.shrink_to_fit();
        self.bytes.shrink_to_fit();
        Self { start, end, ..self }
    }

    pub fn part(&self, start: Key, end: Key) -> Self {
        let mut part = Self::default();
        part.extend(self, self.rank(&start)..self.rank(&end));
        part.sealed(start, end)
    }

    /// This page and the one that starts where it ends.
    pub fn joined(&self, next: &Self) -> Self {
        let mut both = Self::default();
        both.bytes
            .reserve_exact(self.bytes.len() + next.bytes.len());
        [self, next]
            .into_iter()
            .for_each(|page| both.extend(page, 0..page.len()));
        both.sealed(self.start.clone(), next.end.clone())
    }

    pub fn reversed(&self) -> Self {
        let mut reversed = Self::default();
        (0..self.len())
            .rev()
            .for_each(|place| reversed.extend(self, place..place + 1));
        reversed
    }
}
