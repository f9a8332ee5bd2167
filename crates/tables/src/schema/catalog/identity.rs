//! How objects get their ids without any node asking another.
//!
//! An OID is a hash of the object's kind, parent and first name, and of a generation: the lowest that gives an OID
//! which was never used. So the same migration on two nodes makes one table, and a table that is dropped and created
//! again is a new one, which late writes to the old one do not reach.
//!
//! For a domain, a composite type, an index or a constraint, what it consists of goes into the hash too. Two of
//! those with one name cannot be merged into one, so both are kept.

use std::ops::Range;

use siding_store::{ColumnId, TableId};

use super::{Definition, Oid};

/// What kind of object an OID is for. It goes into the hash: only ever append variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Schema,
    Table,
    Column,
    Index,
    Constraint,
    Trigger,
    Sequence,
    View,
    Enum,
    Domain,
    Function,
    Comment,
    EnumLabel,
    Composite,
    Extension,
    Setting,
    Collation,
    Policy,
}

/// PostgreSQL's own objects are below this.
const FIRST_OID: Oid = 16384;

/// Temporary objects are counted from here. Some drivers read OIDs as signed, so all stay below 2^31.
const FIRST_TEMPORARY_OID: Oid = (1 << 31) - (1 << 26);

/// Leaves room after each OID for those of its array type, row type and the row type's array type.
const SPACING: Oid = 4;

/// The OID of the array type of a user's type or of a row type.
pub fn array_type_oid(element: Oid) -> Oid {
    element + 1
}

/// The OID of the row type of a table or view.
pub fn row_type_oid(relation: Oid) -> Oid {
    relation + 2
}

/// The store's table for what the drop of a table or a column keeps. See `conflicts/removals.rs`.
pub(crate) fn shelf_of_drop(object: Oid) -> TableId {
    TableId(object + 1)
}

/// The inverse of [`shelf_of_drop`].
pub(crate) fn object_of_shelf(shelf: TableId) -> Option<Oid> {
    (shelf.0 % SPACING == 1).then(|| shelf.0 - 1)
}

/// A shelf that is no drop's.
pub(crate) fn other_shelf(name: u128) -> TableId {
    TableId(hash_within(&name, FIRST_OID, FIRST_TEMPORARY_OID) / SPACING * SPACING + 2)
}

/// The store's table for `conflicts/removals/escrow.rs`. It counts as a shelf.
pub(crate) const ESCROW: TableId = TableId(FIRST_OID + 3);

/// No relation has such an id.
pub(crate) fn is_shelf(table: TableId) -> bool {
    is_users(table.0) && !table.0.is_multiple_of(SPACING)
}

/// The first 128 bits of a hash that is the same on every node.
pub(crate) fn stable_hash(content: &impl serde::Serialize) -> u128 {
    let hash = blake3::hash(&postcard::to_stdvec(content).expect("definitions serialise"));
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub(crate) fn hash_within(content: &impl serde::Serialize, start: u32, end: u32) -> u32 {
    start + (stable_hash(content) % u128::from(end - start)) as u32
}

pub(crate) fn oid(kind: ObjectKind, parent: Oid, name: &str, generation: u32) -> Oid {
    hash_within(
        &(kind as u8, parent, name, generation),
        FIRST_OID,
        FIRST_TEMPORARY_OID,
    ) / SPACING
        * SPACING
}

pub(crate) fn temporary_oid(count: u32) -> Oid {
    FIRST_TEMPORARY_OID + count % (((1 << 31) - FIRST_TEMPORARY_OID) / SPACING) * SPACING
}

/// Whether an object was made by a user, rather than being built in.
pub fn is_users(oid: Oid) -> bool {
    oid >= FIRST_OID
}

pub fn is_temporary(oid: Oid) -> bool {
    oid >= FIRST_TEMPORARY_OID
}

/// The cells of a row that hold its columns.
pub(crate) const COLUMN_CELLS: Range<u32> = ColumnId::FIRST_USER.0..1 << 28;
/// Those of `schema/witness.rs`, `schema/read_marks.rs`, `schema/choices.rs` and `layout.rs`.
pub(crate) const WITNESS_CELLS: Range<u32> = COLUMN_CELLS.end..1 << 29;
/// Those of a parent and of a child in `schema/renumbering.rs`.
pub(crate) const FORMER_KEY_CELLS: Range<u32> = WITNESS_CELLS.end..1 << 30;
pub(crate) const ACKNOWLEDGEMENT_CELLS: Range<u32> = FORMER_KEY_CELLS.end..1 << 31;

/// The cell that holds a column after the rewrite with this id, or with 0 before any.
pub(crate) fn cell_id(column: Oid, rewrite: u32) -> ColumnId {
    ColumnId(hash_within(
        &(column, rewrite),
        COLUMN_CELLS.start,
        COLUMN_CELLS.end,
    ))
}

/// What all definitions have in common.
pub(crate) struct Heading<'a> {
    pub kind: ObjectKind,
    pub oid: Oid,
    /// The schema, or the table for a part of one.
    pub parent: Oid,
    pub name: &'a str,
}

impl Heading<'_> {
    pub fn is_part(&self) -> bool {
        matches!(
            self.kind,
            ObjectKind::Column | ObjectKind::Index | ObjectKind::Constraint | ObjectKind::Trigger
        )
    }
}

impl Definition {
    pub(crate) fn heading(&self) -> Heading<'_> {
        let (kind, oid, parent, name): (_, _, _, &str) = match self {
            Self::Schema(object) => (ObjectKind::Schema, object.oid, 0, &object.name),
            Self::Table(object) => (ObjectKind::Table, object.oid, object.schema, &object.name),
            Self::Column(object) => (ObjectKind::Column, object.oid, object.table, &object.name),
            Self::Index(object) => (ObjectKind::Index, object.oid, object.table, &object.name),
            Self::Constraint(object) => (
                ObjectKind::Constraint,
                object.oid,
                object.table,
                &object.name,
            ),
            Self::Trigger(object) => (ObjectKind::Trigger, object.oid, object.table, &object.name),
            Self::Sequence(object) => (
                ObjectKind::Sequence,
                object.oid,
                object.schema,
                &object.name,
            ),
            Self::View(object) => (ObjectKind::View, object.oid, object.schema, &object.name),
            Self::Enum(object) => (ObjectKind::Enum, object.oid, object.schema, &object.name),
            Self::Domain(object) => (ObjectKind::Domain, object.oid, object.schema, &object.name),
            Self::Composite(object) => (
                ObjectKind::Composite,
                object.oid,
                object.schema,
                &object.name,
            ),
            Self::Collation(object) => (
                ObjectKind::Collation,
                object.oid,
                object.schema,
                &object.name,
            ),
            Self::Setting(object) => (ObjectKind::Setting, object.oid, 0, &object.name),
            Self::Extension(object) => (
                ObjectKind::Extension,
                object.oid,
                object.schema,
                &object.name,
            ),
            Self::Function(object) => (
                ObjectKind::Function,
                object.oid,
                object.schema,
                &object.name,
            ),
            Self::Policy(object) => (ObjectKind::Policy, object.oid, object.table, &object.name),
            Self::Comment(object) => (ObjectKind::Comment, object.oid, object.object, ""),
        };
        Heading {
            kind,
            oid,
            parent,
            name,
        }
    }
}
