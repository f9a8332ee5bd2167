//! Which rows a tablet's recent transactions wrote, so that they can be told apart again.
//!
//! Documents alone cannot say whether a transaction is safe to show by itself. Say that a tablet's
//! transaction U wrote rows 1 and 2, and a depot's transaction T then overwrote row 1. Nothing is
//! left of U in row 1, so U looks like a transaction of one row, and to send it without T would
//! tear it. Normally that does not matter, since whole snapshots are sent. It does when a peer holds
//! the snapshot back for the sake of T, and the tablet's other work is to go ahead.
//!
//! So each commit on a node that does not hold everything leaves a [`Footprint`]. It has no values.
//! From it and the documents, [`Snapshot::separable`] finds the transactions that owe nothing to
//! what the peer lacks. Only the newest footprints are kept. A transaction without one waits like
//! another node's.
//!
//! ```text
//! key                           value
//! o | sequence: 8 | index: 4    the transaction's own places, then its footprint
//! ```

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, DotSet, RowKey, ScopeId, ScopeSet, Seq, TableId,
    WriterId,
};
use siding_disk::{Error, Result};

use crate::keys;
use crate::read::snapshot::Snapshot;
use crate::write::vacancies::{CollectedRows, Vacancies};

/// What the footprints may take before the oldest go.
pub(crate) const OUTBOX_BYTES: u64 = 16 << 20;
/// They are looked through once this much has been added.
pub(crate) const TRIM_EVERY_BYTES: u64 = OUTBOX_BYTES / 4;
/// About what a footprint's key and its transaction's own places take.
pub(crate) const ENTRY_OVERHEAD: u64 = 40;
/// About what a footprint may take in memory. A transaction that needs more has none.
const FOOTPRINT_BYTES_MAX: usize = 4 << 20;
const RANGE_BYTES: usize = 32;

/// What one transaction has to do with other writes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    written: RowList,
    /// The rows that its rows refer to, by a foreign key or for their scope.
    parents: RowList,
    /// Where the cells were that it overwrote, erased or read under a lock.
    seen: DotSet,
}

impl Footprint {
    pub(crate) fn note_written(&mut self, key: RowKey) {
        self.written.push(key);
    }

    pub(crate) fn note_parent(&mut self, key: RowKey) {
        self.parents.push(key);
    }

    pub(crate) fn note_replaced(&mut self, cell: &Cell) {
        self.seen.insert(cell.scope, cell.place);
    }

    pub(crate) fn note_read(&mut self, places: &DotSet) {
        self.seen.insert_all(places);
    }

    pub(crate) fn is_too_large(&self) -> bool {
        let rows = self.written.bytes.len() + self.parents.bytes.len();
        rows + RANGE_BYTES * self.seen.range_count() > FOOTPRINT_BYTES_MAX
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("footprints serialise")
    }
}

/// Rows' keys, each without the bytes that it shares with the one before.
///
/// ```text
/// | (shared bytes: 1 | the other bytes)* |
/// ```
#[derive(Default, Serialize, Deserialize)]
struct RowList {
    bytes: Vec<u8>,
    #[serde(skip)]
    last: [u8; RowKey::LEN],
}

impl RowList {
    fn push(&mut self, key: RowKey) {
        let key = key.to_bytes();
        let pairs = key.iter().zip(&self.last);
        let shared = pairs.take_while(|(new, old)| new == old).count();
        if shared < RowKey::LEN || self.bytes.is_empty() {
            self.bytes.push(shared as u8);
            self.bytes.extend_from_slice(&key[shared..]);
            self.last = key;
        }
    }

    /// The keys in order, each once.
    fn decode(&self) -> Option<Vec<RowKey>> {
        let (mut keys, mut key, mut rest) = (Vec::new(), [0; RowKey::LEN], &self.bytes[..]);
        while let Some(shared) = rest.split_off_first() {
            let differing = key.get_mut(usize::from(*shared)..)?;
            differing.copy_from_slice(rest.split_off(..differing.len())?);
            keys.push(RowKey::from_bytes(&key)?);
        }
        keys.sort_unstable();
        keys.dedup();
        Some(keys)
    }
}

/// The key of the footprint numbered `index` among those of the snapshot numbered `sequence`.
pub(crate) fn key(sequence: u64, index: u32) -> [u8; 13] {
    keys::join(
        keys::OUTBOX,
        &[&sequence.to_be_bytes(), &index.to_be_bytes()],
    )
}

/// The stored form of an [encoded](Footprint::encode) footprint, whose transaction took `places`.
pub(crate) fn value(places: &DotSet, footprint: &[u8]) -> Vec<u8> {
    let mut value = postcard::to_stdvec(places).expect("places serialise");
    value.extend_from_slice(footprint);
    value
}

fn damaged() -> Error {
    Error::damaged("a transaction's footprint")
}

/// What a peer has published, as far as that is known here.
pub struct PeerView<'a> {
    /// The scopes that the peer holds and is sent.
    pub scopes: &'a ScopeSet,
    /// The lanes in which it may lack something, each with a position that it is sure to cover.
    pub behind: &'a BTreeMap<(ScopeId, WriterId), Seq>,
    /// What it has beyond those positions.
    pub early: &'a DotSet,
    /// What it still shows of the rows that have been collected here.
    pub collected: &'a CollectedRows,
}

impl PeerView<'_> {
    /// A place in a scope that the peer does not hold is nothing that it could miss.
    pub fn lacks(&self, scope: ScopeId, place: Dot) -> bool {
        let covered = self.behind.get(&(scope, place.writer));
        self.scopes.contains(scope)
            && covered.is_some_and(|covered| *covered < place.position)
            && !self.early.contains(scope, place)
    }
}

/// What [`Snapshot::separable`] found.
#[derive(Default)]
pub struct Separable {
    /// The places of some whole transactions. The peer can show their items without any others.
    pub places: DotSet,
    /// Whether there are more such transactions, which were left out for their size.
    pub has_more: bool,
    /// What the other transactions wait for. None of them can go before the peer has one of these.
    pub blockers: BTreeSet<(ScopeId, Dot)>,
}

/// A transaction that the peer lacks.
struct Pending {
    places: DotSet,
    footprint: Footprint,
    /// The other pending transactions that it cannot be shown without, by their indexes.
    requires: BTreeSet<usize>,
    is_blocked: bool,
}

impl Snapshot {
    /// Finds this node's transactions after the snapshot numbered `after` that `peer` lacks and can
    /// show by themselves. It stops at about `size` positions.
    ///
    /// A transaction can be shown if the peer has, or is given with it, every cell of the rows that
    /// it wrote, every cell that it overwrote or locked, and the keys of the rows that it refers to. Each of
    /// its own cells is then either sent, or overwritten by one that is there. The peer also needs what may have
    /// freed its unique keys, or the parents that it deletes (`vacancies.rs`).
    pub fn separable(&self, peer: &PeerView<'_>, after: u64, size: u64) -> Result<Separable> {
        let mut found = Separable::default();
        let pending = self.pending(peer, after)?;
        if pending.is_empty() {
            return Ok(found);
        }
        // Any row may have been written under that change of the schema.
        if let Some((_, place)) = self.lacking_definitions(peer)?.pop_first() {
            found.blockers.insert(place);
            return Ok(found);
        }
        self.separate(pending, peer, size, found)
    }

    /// The same for a peer that refuses some change of the schema or the membership, and so may never have
    /// the definitions that it lacks. Only the transactions whose rows rest on those wait for them.
    pub fn separable_from_catalog(
        &self,
        peer: &PeerView<'_>,
        after: u64,
        size: u64,
    ) -> Result<Separable> {
        let mut found = Separable::default();
        let mut pending = self.pending(peer, after)?;
        if pending.is_empty() {
            return Ok(found);
        }
        let lacking = self.lacking_definitions(peer)?;
        let definitions = BTreeSet::from_iter(lacking.keys().copied());
        for transaction in &mut pending {
            let Footprint {
                written, parents, ..
            } = &transaction.footprint;
            let mut keys = written.decode().ok_or_else(damaged)?;
            // It may be a record of what the peer refuses.
            transaction.is_blocked = keys.iter().any(|key| key.table.is_catalog());
            keys.extend(parents.decode().ok_or_else(damaged)?);
            if !definitions.is_empty() {
                for key in keys {
                    let row = self.document(key)?;
                    transaction.is_blocked |= self.schema().rests_on(key, &row, &definitions);
                }
            }
        }
        found.blockers.extend(lacking.into_values());
        self.separate(pending, peer, size, found)
    }

    /// Adds to `found` those of the `pending` transactions that lack no row, and are not blocked already.
    fn separate(
        &self,
        mut pending: Vec<Pending>,
        peer: &PeerView<'_>,
        size: u64,
        mut found: Separable,
    ) -> Result<Separable> {
        // By the last place of each range, the position before its first and its transaction.
        let mut owners = BTreeMap::new();
        for (index, transaction) in pending.iter().enumerate() {
            for (lane, from, to) in transaction.places.ranges() {
                owners.insert((lane, to), (from, index));
            }
        }
        let owner = |scope, Dot { writer, position }| {
            let lane = (scope, writer);
            let mut later = owners.range((lane, position)..=(lane, Seq::MAX));
            let (_, &(from, index)) = later.next()?;
            (from < position).then_some(index)
        };
        let mut vacancies = Vacancies::new(self, peer);
        for transaction in &mut pending {
            let Some(lacking) = self.prerequisites(&transaction.footprint, peer, &mut vacancies)?
            else {
                transaction.is_blocked = true;
                continue;
            };
            for ((scope, place), is_plain) in lacking {
                let Some(index) = owner(scope, place).filter(|_| is_plain) else {
                    transaction.is_blocked = true;
                    found.blockers.insert((scope, place));
                    break;
                };
                transaction.requires.insert(index);
            }
        }
        spread_blocks(&mut pending);
        choose(&pending, size, &mut found);
        Ok(found)
    }

    /// A transaction that reaches beyond the peer's scopes is left out. Its part there would
    /// go ahead with nothing to say that there is more. So is one in a hidden scope, since
    /// its rows do not show what has overwritten it there.
    fn pending(&self, peer: &PeerView<'_>, after: u64) -> Result<Vec<Pending>> {
        let mut pending = Vec::new();
        let mut cursor = self.scan_between(&key(after + 1, 0), &key(u64::MAX, u32::MAX));
        while let Some((_, value)) = cursor.advance()? {
            let (places, rest): (DotSet, _) =
                postcard::take_from_bytes(value).map_err(|_| damaged())?;
            let (mut is_lacking, mut is_shared) = (false, true);
            for ((scope, writer), _, to) in places.ranges() {
                is_lacking |= peer.lacks(scope, Dot::new(writer, to));
                is_shared &= peer.scopes.contains(scope) && !self.hidden_scopes().contains(&scope);
            }
            if is_lacking && is_shared && self.covers(&places)? {
                pending.push(Pending {
                    places,
                    footprint: postcard::from_bytes(rest).map_err(|_| damaged())?,
                    requires: BTreeSet::new(),
                    is_blocked: false,
                });
            }
        }
        Ok(pending)
    }

    /// False for a transaction in a scope that has been given up since.
    pub(crate) fn covers(&self, places: &DotSet) -> Result<bool> {
        for ((scope, writer), _, to) in places.ranges() {
            let head = self.head(scope, writer)?;
            if head.is_none_or(|head| head.position < to) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The documents of the schema of which the peer lacks something, each with one such place.
    pub fn lacking_definitions(
        &self,
        peer: &PeerView<'_>,
    ) -> Result<BTreeMap<RowKey, (ScopeId, Dot)>> {
        let mut lacking = BTreeMap::new();
        for table in (0..TableId::FIRST_MEMBERSHIP.0).map(TableId) {
            let (rows, graves) = (self.rows(table), self.graves(table));
            for row in rows.documents().chain(graves.documents()) {
                let (key, definition) = row?;
                let mut places = definition.places().into_iter();
                if let Some(place) = places.find(|&(scope, place)| peer.lacks(scope, place)) {
                    lacking.insert(key, place);
                }
            }
        }
        Ok(lacking)
    }

    /// The places that a transaction depends on and the peer lacks, its own among them. With each,
    /// whether it has only [plain](crate::ColumnId::is_plain) cells, as a move goes only with a whole snapshot.
    /// `None` if one of its rows has been collected, or one whose absence it relies on.
    fn prerequisites(
        &self,
        footprint: &Footprint,
        peer: &PeerView<'_>,
        vacancies: &mut Vacancies<'_>,
    ) -> Result<Option<BTreeMap<(ScopeId, Dot), bool>>> {
        let mut places = BTreeMap::from_iter(footprint.seen.each().map(|place| (place, true)));
        let mut require = |cell: &Cell| {
            *places.entry((cell.scope, cell.place)).or_insert(true) &= cell.column.is_plain();
        };
        let (keys, mut written) = (footprint.written.decode().ok_or_else(damaged)?, Vec::new());
        for (key, row) in keys.iter().zip(self.documents(&keys)?) {
            let row = row?;
            // Only a live set can tell the peer of a row that has been collected. One that has moved goes a scope at a time.
            if !row.has_root() || (row.is_deleted() && row.has_moved()) {
                return Ok(None);
            }
            // Rivals count too, since one may have taken the place of the transaction's mark.
            for cell in row.proven_cells() {
                require(cell);
            }
            let key_columns = self.schema().key_columns(key.table);
            written.push((*key, without_other_values(row, &key_columns)));
        }
        let parents = footprint.parents.decode().ok_or_else(damaged)?;
        for (key, parent) in parents.iter().zip(self.documents(&parents)?) {
            let parent = parent?;
            if !parent.has_root() {
                return Ok(None);
            }
            let key_columns = self.schema().key_columns(key.table);
            for cell in parent.cells() {
                if cell.column.is_location() || key_columns.contains(&cell.column) {
                    require(cell);
                }
            }
        }
        if !vacancies.add_relied_on(&written, &mut places)? {
            return Ok(None);
        }
        places.retain(|&(scope, place), _| peer.lacks(scope, place));
        Ok(Some(places))
    }
}

/// A transaction can be large, and only its rows' keys are compared.
fn without_other_values(mut row: Document, key_columns: &[ColumnId]) -> Document {
    for cell in row.cells_mut() {
        if cell.column.is_user() && !key_columns.contains(&cell.column) {
            cell.value = CellValue::new();
        }
    }
    row
}

/// Blocks each transaction that requires a blocked one.
fn spread_blocks(pending: &mut [Pending]) {
    let mut required_by = vec![Vec::new(); pending.len()];
    for (index, transaction) in pending.iter().enumerate() {
        for &required in &transaction.requires {
            required_by[required].push(index);
        }
    }
    let mut blocked = Vec::from_iter((0..pending.len()).filter(|&at| pending[at].is_blocked));
    while let Some(index) = blocked.pop() {
        for &dependent in &required_by[index] {
            if !pending[dependent].is_blocked {
                pending[dependent].is_blocked = true;
                blocked.push(dependent);
            }
        }
    }
}

/// Takes the oldest transactions that are not blocked, each with all that it requires.
fn choose(pending: &[Pending], size: u64, found: &mut Separable) {
    let (mut is_chosen, mut positions) = (vec![false; pending.len()], 0);
    for first in 0..pending.len() {
        if pending[first].is_blocked || is_chosen[first] {
            continue;
        }
        if positions >= size {
            found.has_more = true;
            return;
        }
        let mut wanted = vec![first];
        while let Some(index) = wanted.pop() {
            if std::mem::replace(&mut is_chosen[index], true) {
                continue;
            }
            let transaction = &pending[index];
            assert!(!transaction.is_blocked, "blocks have been spread");
            for (lane, from, to) in transaction.places.ranges() {
                found.places.insert_range(lane, from, to);
                positions += to - from;
            }
            wanted.extend(&transaction.requires);
        }
    }
}
