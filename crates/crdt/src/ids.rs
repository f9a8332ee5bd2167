//! The names of things. Every id is made without asking another node, and means the same on all of them.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ScopeList;

/// A table. The lowest ids are reserved, and the store treats them specially:
///
/// | ids | holds | signed | changes the `Schema` |
/// | --- | --- | --- | --- |
/// | 0..8 | the schema | yes | yes |
/// | 8..16 | the membership | yes | no |
/// | 16..64 | other system data | no | no |
/// | 64.. | users' rows | no | no |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

impl TableId {
    pub const FIRST_MEMBERSHIP: Self = Self(8);
    /// The list of lost attachments. It is signed as the membership is, and takes the same right.
    pub const LOST_BLOBS: Self = Self(12);
    pub const FIRST_SYSTEM: Self = Self(16);
    /// The rows in which nodes return the copies of moved rows that 0.5.0 kept.
    pub const RETURNED_SPARES: Self = Self(47);
    pub const FIRST_USER: Self = Self(64);

    /// Whether this table has what users have written, as opposed to what nodes note of that, or of each other.
    pub fn is_work(self) -> bool {
        self.is_schema() || self == Self::RETURNED_SPARES || self >= Self::FIRST_USER
    }

    /// Whether this table's documents describe the schema.
    #[inline]
    pub fn is_schema(self) -> bool {
        self < Self::FIRST_MEMBERSHIP
    }

    /// Whether this table holds schema or membership, whose cells carry their author's signature.
    #[inline]
    pub fn is_catalog(self) -> bool {
        self < Self::FIRST_SYSTEM
    }
}

/// A row's hidden identity. The primary key is only an index: two inserts of one key are two rows.
///
/// ```text
/// | start of the run, in seconds: 32 | nonce: 40 | counter: 32 | birthmark: 24 |     in bits
/// ```
///
/// The start comes first so that a lone node's rows of one scope sort as they were inserted. The
/// nonce is drawn for each run and scope. The birthmark is a hash of those two and of the scope of
/// the insert, so every node can tell where a row was born without having heard of it. It comes last
/// so that it can be [replaced](Self::born_in) without changing the order of rows. Catalog rows use
/// hashes instead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId(pub u128);

impl RowId {
    /// The difference between the ids of two rows that were inserted one after the other.
    pub const STEP: u128 = 1 << Self::BIRTHMARK_BITS;
    const BIRTHMARK_BITS: u32 = 24;
    const BIRTHMARK_MASK: u128 = Self::STEP - 1;
    pub const NONCE_BITS: u32 = 40;
    /// Set in the counter of each row that 0.1.0 inserted.
    pub const OF_FORMAT_2: u32 = 1 << 31;

    #[inline]
    pub fn new(epoch: u32, nonce: u64, counter: u32, scope: ScopeId) -> Self {
        assert!(nonce >> Self::NONCE_BITS == 0, "the nonce fits its field");
        let series = u128::from(epoch) << Self::NONCE_BITS | u128::from(nonce);
        Self::from_parts(series << Self::BIRTHMARK_BITS, counter).born_in(scope)
    }

    /// An id that depends only on `parts`, so that two nodes that create the same thing create one row.
    pub fn named(parts: &[&[u8]]) -> Self {
        Self(u128::from_be_bytes(digest("row", parts)))
    }

    /// The start and the nonce, which all rows that one run inserted in one scope share.
    #[inline]
    pub fn series(self) -> u128 {
        self.0 >> (32 + Self::BIRTHMARK_BITS)
    }

    /// Nearly dense among one table's rows of one series.
    #[inline]
    pub fn counter(self) -> u32 {
        (self.0 >> Self::BIRTHMARK_BITS) as u32
    }

    /// Whether 0.1.0 inserted the row.
    #[inline]
    pub fn is_of_format_2(self) -> bool {
        self.counter() & Self::OF_FORMAT_2 != 0
    }

    /// The 96 bits other than the counter, which many rows share, and the counter.
    pub fn to_parts(self) -> (u128, u32) {
        let shared = self.series() << Self::BIRTHMARK_BITS | self.0 & Self::BIRTHMARK_MASK;
        (shared, self.counter())
    }

    /// The inverse of [`Self::to_parts`].
    #[inline]
    pub fn from_parts(shared: u128, counter: u32) -> Self {
        let upper = (shared >> Self::BIRTHMARK_BITS) << 32 | u128::from(counter);
        Self(upper << Self::BIRTHMARK_BITS | shared & Self::BIRTHMARK_MASK)
    }

    /// The id that this row must have if it is inserted in `scope`.
    #[inline]
    pub fn born_in(self, scope: ScopeId) -> Self {
        // This runs for every row that is merged. It needs no cryptographic strength, since a thief
        // chooses neither the ids of other scopes' rows nor the scopes that it holds.
        let series = self.series();
        let hash = mix(mix(mix(scope.0) ^ (series >> 64) as u64) ^ series as u64);
        Self(self.0 & !Self::BIRTHMARK_MASK | u128::from(hash) & Self::BIRTHMARK_MASK)
    }

    /// Whether the row was inserted in `scope`. For any other scope, one series in 16 million says
    /// yes by chance.
    #[inline]
    pub fn is_born_in(self, scope: ScopeId) -> bool {
        self.born_in(scope) == self
    }
}

/// One step of the SplitMix64 generator: each bit of the result depends on every bit of `value`.
#[inline]
pub(crate) fn mix(value: u64) -> u64 {
    let mut mixed = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

impl fmt::Debug for RowId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Where a document is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub table: TableId,
    pub row: RowId,
}

impl RowKey {
    pub const LEN: usize = 20;

    #[inline]
    pub fn new(table: TableId, row: RowId) -> Self {
        Self { table, row }
    }

    /// Bytes that sort as the keys do.
    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..4].copy_from_slice(&self.table.0.to_be_bytes());
        bytes[4..].copy_from_slice(&self.row.0.to_be_bytes());
        bytes
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (table, row) = bytes.split_first_chunk()?;
        Some(Self::new(
            TableId(u32::from_be_bytes(*table)),
            RowId(u128::from_be_bytes(row.try_into().ok()?)),
        ))
    }
}

/// A column of a document. Users' columns are from [`ColumnId::FIRST_USER`] up to 2³¹; the rest are the store's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

impl ColumnId {
    /// Where the row was inserted; its value is a [`Location`](crate::Location). Only an insert writes it.
    pub const LOCATION: Self = Self(0);
    /// Present once the row is deleted, and nothing undoes it. Its value is [what the delete saw](crate::SeenWrites),
    /// and then, if the row had moved, three bytes of the scope where it was deleted.
    pub const DELETED: Self = Self(1);
    /// Where the row lives now, if that has ever changed.
    pub const RELOCATION: Self = Self(2);
    /// Says that the insert's own location was collected, and is erased if that turns out to be wrong. Its value can be
    /// digests, like that of [`ColumnId::DELETED`].
    pub const ROOTLESS: Self = Self(3);
    /// Says that the fragment has dropped its old marks (`marks.rs`).
    pub const MARKS_DROPPED: Self = Self(8);
    /// The scopes where the row has lived, but for that of its insert and that of the cell, at 8 bytes each. It is written only where the row
    /// lives, and only if there are any.
    pub const PAST_SCOPES: Self = Self(9);
    /// The origins of the writers whose cells were copied to the scope where the row lives, if they have no head there.
    pub const AUTHORS: Self = Self(10);
    /// What is left of the latest delete that [`ColumnId::DELETED`] has beaten. Only merging makes it, and it has no value.
    pub const BEATEN_DELETE: Self = Self(11);
    pub const FIRST_USER: Self = Self(16);
    /// Left, erased but with a value, by a delete that yields to others.
    pub const YIELDED: Self = Self(Self::FIRST_LINK.0 - 1);
    /// Left likewise by a delete whose row is inserted anew.
    pub const SUCCESSOR: Self = Self(Self::FIRST_LINK.0 - 2);
    const FIRST_LINK: Self = Self(1 << 31);

    #[inline]
    pub fn is_user(self) -> bool {
        (Self::FIRST_USER..Self::FIRST_LINK).contains(&self)
    }

    /// Whether an insert, an update or a delete writes this column, as opposed to a move.
    #[inline]
    pub fn is_plain(self) -> bool {
        self.is_user() || self == Self::LOCATION || self == Self::DELETED
    }

    /// Whether its value is a [`Location`](crate::Location).
    #[inline]
    pub fn is_location(self) -> bool {
        self == Self::LOCATION || self == Self::RELOCATION
    }

    /// Says that the row was moved to `scope`; its value is a [`Link`](crate::Link).
    #[inline]
    pub fn link(scope: ScopeId) -> Self {
        Self(Self::FIRST_LINK.0 | scope.0 as u32)
    }

    #[inline]
    pub fn is_link(self) -> bool {
        self >= Self::FIRST_LINK
    }
}

/// A part of the data that a node holds either entirely or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScopeId(pub u64);

impl ScopeId {
    /// Unscoped tables, the schema and the membership. Every node holds it.
    pub const GLOBAL: Self = Self(0);

    /// The scope that has no name, so that no invite can grant it: only nodes that hold everything have it.
    pub const DEPOTS: Self = Self(2);

    /// The rows that never leave their node. It is in no [`ScopeSet`], so no peer is offered it or may bring it. It has
    /// no heads and no items either, and those are all that sync sends.
    pub const LOCAL: Self = Self(u64::MAX - 1);

    /// The scope of the rows whose scope column reads `name`.
    pub fn named(name: &str) -> Self {
        Self(u64::from_be_bytes(digest("scope", &[name.as_bytes()])).max(Self::DEPOTS.0 + 1))
    }
}

/// The scopes that a node holds. [`ScopeId::GLOBAL`] is always among them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScopeSet {
    Everything,
    Only(ScopeList),
}

/// The form in which it is stored and sent.
mod encoded {
    use std::collections::BTreeSet;

    use super::{Deserialize, ScopeId, Serialize};

    #[derive(Serialize, Deserialize)]
    pub(super) enum ScopeSet {
        Everything,
        Only(BTreeSet<ScopeId>),
    }
}

impl Serialize for ScopeSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self {
            Self::Everything => encoded::ScopeSet::Everything,
            Self::Only(scopes) => encoded::ScopeSet::Only(scopes.to_set()),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ScopeSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match encoded::ScopeSet::deserialize(deserializer)? {
            encoded::ScopeSet::Everything => Self::Everything,
            encoded::ScopeSet::Only(scopes) => Self::Only(scopes.into()),
        })
    }
}

impl ScopeSet {
    /// No list needs the first, and none may have the second.
    const UNLISTED: [ScopeId; 2] = [ScopeId::GLOBAL, ScopeId::LOCAL];

    #[inline]
    pub fn only(scopes: impl IntoIterator<Item = ScopeId>) -> Self {
        let scopes = scopes.into_iter();
        Self::Only(scopes.filter(|it| !Self::UNLISTED.contains(it)).collect())
    }

    /// The same, at no cost for each period.
    pub fn of_list(scopes: ScopeList) -> Self {
        match Self::UNLISTED.iter().any(|it| scopes.contains(it)) {
            true => Self::only(scopes.unordered()),
            false => Self::Only(scopes),
        }
    }

    #[inline]
    pub fn contains(&self, scope: ScopeId) -> bool {
        match self {
            Self::Everything => scope != ScopeId::LOCAL,
            Self::Only(scopes) => scope == ScopeId::GLOBAL || scopes.contains(&scope),
        }
    }

    #[inline]
    /// Whether it has every scope of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Only(_), Self::Only(theirs)) if theirs.contains(&ScopeId::GLOBAL) => {
                theirs.unordered().all(|it| self.contains(it))
            }
            (Self::Only(ours), Self::Only(theirs)) => ours.includes(theirs),
            (ours, _) => *ours == Self::Everything,
        }
    }

    pub fn union(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => Self::of_list(ours.plus(theirs)),
            _ => Self::Everything,
        }
    }

    #[inline]
    pub fn intersection(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => Self::of_list(ours.shared_with(theirs)),
            (Self::Everything, rest) | (rest, Self::Everything) => rest.clone(),
        }
    }
}

/// One sequence of writes. A node makes new ones at every start, so an old or cloned folder never reuses a stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    pub const MIN: Self = Self(0);
    /// No greater one reissues transactions. Of two dots of an erased cell the greater is kept, so a reissuer's nearly always
    /// loses. Where it does not, repair brings the two nodes into line.
    pub const LAST_REISSUER: Self = Self((u64::MAX >> 12) - 1);
    pub const MAX: Self = Self(u64::MAX);
}

/// A node: its Ed25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub [u8; 32]);

impl fmt::Display for NodeId {
    /// Enough of the key to tell nodes apart in a message.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..8]
            .iter()
            .try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A fleet. It keys the fingerprints and is part of all that is signed, so nothing carries over to another fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FleetId(pub [u8; 32]);

impl FleetId {
    pub fn random() -> Self {
        Self(rand::random())
    }
}

/// A hash of `parts` in which neither the purposes nor the parts' boundaries can be confused.
pub fn digest<const N: usize>(purpose: &str, parts: &[&[u8]]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new();
    for part in std::iter::once(&purpose.as_bytes()).chain(parts) {
        hasher
            .update(&(part.len() as u64).to_le_bytes())
            .update(part);
    }
    let mut bytes = [0; N];
    hasher.finalize_xof().fill(&mut bytes);
    bytes
}
