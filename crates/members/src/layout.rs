//! Where each statement is stored.
//!
//! Statements are only ever added: each has a column of its own, chosen by a hash. So concurrent changes never
//! overwrite each other, and what a node was *once* allowed to do, which its old signatures rest on, stays known.
//! Only those marked * are overwritten, since no old write rests on them.
//!
//! ```text
//! table     row              column               value         who may write it
//! NODES     node             vouched(invite)      Certificate   a node with the `members` right
//!                            witnessed(invite)    Certificate   any node, since the value proves itself
//!                            rescoping(hash)      Rescoping     a node with the `members` right: to everything
//!                          * rescoping(run)       Rescoping     the same: to some scopes
//!                          * follows(column)      digests       the same: the changes that the signer of that one had seen
//!                            given(hash)          names         the same: scopes that it is rescoped to for the first time
//!                            distrusted(terms)    -             the same
//!                            disowned(invite)     -             the same
//!                          * HANDED_OVER          digest        a depot, on the node's word
//!                            relinquished(terms)  -             the node itself, in earlier releases
//!                            namesake(node)       NodeId        the node itself
//!                            placed(hash)         names         a depot, about itself: scopes that it takes on for the first time
//!                          * DEPOT_STATE          DepotState    the same
//!                          * RETAKEN              -             the same: its time is when it last took a scope on again
//!                          * COPY_POLICY          StatedPolicy  the same
//!                          * ABSENT               u32           any other depot
//!                          * LEVEL                Level         a depot, or the node itself
//!                          * BARRED               u64           a node with the `members` right
//! INVITES   invite           BOOKING              Booking       the same
//!                            OFFERED              Scopes        the same
//!                            PAST_BARS            u64           the same
//!                            DISOWNED             -             the same
//!                            REVOKED              -             the same
//!                            CONFIRMED            -             the same
//!                            CONTESTED            -             the same
//!                          * WIPE                 WipeOrder     a node with the `members` right
//!                            holder(node)         NodeId        a node with the `members` right
//!                            distrusted(terms)    -             the same
//!                            claim(node)          Claim         any node, since the value proves itself
//!                            admission(hash)      Admission     any node, about itself and the invite's node
//! RELEASES  scope, writer    release(hash)        Need, node,   a node with the `members` right
//!                                                 surviving
//!                            given up(need)       Need, Origin  the writer's own node
//! ```

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, ColumnId, Dependency, Document, NodeId, RowId, RowKey, Snapshot, TableId,
};

use crate::certificate::{InviteId, Rescoping, digest};
use crate::slot::Slot;
use crate::terms::Scopes;

pub(crate) const NODES: TableId = TableId(8);
pub(crate) const INVITES: TableId = TableId(9);
/// What `siding.release` or a salvage has given up.
pub const RELEASES: TableId = TableId(10);

/// The floors of sequences that bind the whole fleet. They are no part of the membership, but are
/// signed as it is. Writing one takes the `schema` right, with which a node could stop any sequence anyway.
pub const SIGNED_FLOORS: TableId = TableId(11);

/// Who has the right to change the schema, and who asks for it.
pub const SCHEMA_LINKS: TableId = TableId(13);

/// Where depots can be reached (see `addresses.rs`).
pub(crate) const ADDRESSES: TableId = TableId(15);

pub(crate) const BOOKING: ColumnId = ColumnId(16);
pub(crate) const REVOKED: ColumnId = ColumnId(17);
/// Present once the slot that the invite wished for is its own.
pub(crate) const CONFIRMED: ColumnId = ColumnId(18);
/// Present once another node is known to have the same slot. Neither may use it from then on.
pub(crate) const CONTESTED: ColumnId = ColumnId(19);
/// Present if the booking came after its issuer's rights had lapsed (see `disowning.rs`).
pub(crate) const DISOWNED: ColumnId = ColumnId(24);

pub(crate) const DEPOT_STATE: ColumnId = ColumnId(25);
pub(crate) const COPY_POLICY: ColumnId = ColumnId(26);
/// See [`Depot::mark`](crate::Depot::mark).
pub(crate) const ABSENT: ColumnId = ColumnId(27);

/// The latest terms under which the node has handed over all that it had lost.
pub(crate) const HANDED_OVER: ColumnId = ColumnId(28);

/// See [`Member::retaken_at`](crate::Member::retaken_at).
pub(crate) const RETAKEN: ColumnId = ColumnId(29);

/// See [`Member::level`](crate::Member::level).
pub(crate) const LEVEL: ColumnId = ColumnId(40);
/// It is written only beside [`REVOKED`].
pub(crate) const WIPE: ColumnId = ColumnId(41);

/// The scopes that an invite gives. They are stated only to be listed, since the invite itself carries them.
pub(crate) const OFFERED: ColumnId = ColumnId(48);

/// When the node was last revoked. No older invite lets it in (see `barring.rs`).
pub(crate) const BARRED: ColumnId = ColumnId(49);
/// The latest of those times that the invite's issuer knew of. It is stated only if the issuer's clock was not past that.
pub(crate) const PAST_BARS: ColumnId = ColumnId(50);

/// Whether a depot writes the column of [`NODES`] with no operator.
pub(crate) fn is_routine(column: ColumnId) -> bool {
    [DEPOT_STATE, ABSENT, HANDED_OVER, RETAKEN, LEVEL].contains(&column) || Kind::Placed.has(column)
}

/// This node's own [`Enrolment`](crate::admission::Enrolment), in the store's local key space.
pub(crate) const ENROLMENT_KEY: &[u8] = b"members/enrolment";

/// The slot that an invite sets aside.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Booking {
    pub slot: Slot,
    pub expires_at: u64,
}

/// A family of columns: the top five bits of their ids. The rest is a hash of what tells them apart.
/// There can be 15, since the store keeps the highest bit for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Vouched = 1,
    Witnessed,
    Rescoping,
    Claim,
    Release,
    Relinquished,
    Distrusted,
    Namesake,
    Holder,
    Admission,
    Placed,
    Given,
    Follows,
    GivenUp = 14,
    Disowned = 15,
}

impl Kind {
    pub fn column(self, subject: &impl Serialize) -> ColumnId {
        let [a, b, c, d, ..] = digest("column", subject);
        ColumnId((self as u32) << 27 | u32::from_be_bytes([a, b, c, d]) >> 5)
    }

    pub fn has(self, column: ColumnId) -> bool {
        column.0 >> 27 == self as u32
    }

    /// Whether the column is one that a node writes about itself, which takes no right.
    pub fn is_own_word(column: ColumnId) -> bool {
        Self::Relinquished.has(column) || Self::Namesake.has(column) || column == LEVEL
    }

    /// The statements of this kind in a row, with their cells.
    pub fn read<T: DeserializeOwned>(
        self,
        document: &Document,
    ) -> impl Iterator<Item = (T, &Cell)> {
        let cells = document
            .cells()
            .iter()
            .filter(move |cell| self.has(cell.column));
        cells.filter_map(|cell| Some((decode(&cell.value)?, cell)))
    }
}

/// A statement that cannot be read counts for nothing, on every node alike.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes)
        .ok()
        .and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Whether the cells of this catalog table rest on the `schema` right, rather than on `members`.
pub(crate) fn takes_schema_right(table: TableId) -> bool {
    table.is_schema() || [SIGNED_FLOORS, SCHEMA_LINKS].contains(&table)
}

/// A change to everything is a warrant, and stays. Any other takes the place of the last of its signer's `run`,
/// so a restored depot replaces none that it has forgotten.
pub(crate) fn rescoping_column(change: &Rescoping, run: u64) -> ColumnId {
    match change.scopes {
        Scopes::Everything => Kind::Rescoping.column(change),
        Scopes::Only(_) => Kind::Rescoping.column(&(change.invite, run)),
    }
}

pub(crate) fn node_row(node: NodeId) -> RowKey {
    RowKey::new(NODES, RowId::named(&[b"node", &node.0]))
}

/// The cells that say which scopes `node` is to hold: its enrolment, the changes of its scopes, and the copies placed on it.
pub fn cells_of_rights(snapshot: &Snapshot, node: NodeId) -> siding_store::Result<Vec<Cell>> {
    let kinds = [
        Kind::Vouched,
        Kind::Witnessed,
        Kind::Rescoping,
        Kind::Placed,
    ];
    let mut cells = snapshot.document(node_row(node))?.into_cells();
    cells.retain(|cell| cell.column == DEPOT_STATE || kinds.iter().any(|it| it.has(cell.column)));
    Ok(cells)
}

/// Whether the row is a node's, and `column`, if there is one, has a change of its scopes.
pub fn may_change_scopes(row: RowKey, column: Option<ColumnId>) -> bool {
    row.table == NODES && column.is_none_or(|it| Kind::Rescoping.has(it))
}

pub(crate) fn invite_row(invite: InviteId) -> RowKey {
    RowKey::new(INVITES, RowId::named(&[b"invite", &invite.0]))
}

pub fn release_row(need: &Dependency) -> RowKey {
    RowKey::new(
        RELEASES,
        RowId::named(&[
            b"release",
            &need.scope.0.to_be_bytes(),
            &need.writer.0.to_be_bytes(),
        ]),
    )
}
