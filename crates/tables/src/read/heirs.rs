//! Which row a child takes its scope from, when a merge has left several with its parent's key, or
//! has replaced the parent by another.
//!
//! A tablet can write any key, since it cannot know those of other scopes. If children followed
//! whichever row has the key, it could draw another scope's rows to itself:
//!
//! ```text
//! Defect 7 of scope B is deleted, and an offline crew's reading of it is left as an orphan. A tablet
//! of scope A inserts a defect 7. If the reading followed that row, it would leave B for A.
//! ```
//!
//! A cell's writer and time are not signed, so they cannot tell the real parent from the impostor.
//! The rules here rest only on where rows have lived, which is proven, and on what this node has
//! done itself:
//!
//! - A child never leaves its scope for a row that it was not written under. If all rows with the
//!   key are elsewhere it is *stranded*: it stays, and is listed as `foreign_key`.
//! - A key that rows of several scopes have gets no new children. Earlier releases *parked* those on the depots.
//! - A row that has lived in another scope can be fetched back there. So it gets the children of
//!   its present scope only if they are written while it alone has the key.
//! - A row that was inserted with the key in an orphan's scope takes the orphan along when it leaves.
//! - A depot that gives a row a key itself gives it the children that it has, wherever they are.
//! - A row that an undo has put back gets the children that were written under it.
//!
//! Those protect a child whose location came from its key. A node that has not heard of the scope rule writes a key and no such
//! location. The child then goes to the row that was named with the key (`schema/parent_notes.rs`). If none was, and it follows
//! no row that can have had the key, it goes by the key, as it would have if that write had come before the rule.
//! So it does if the row that it follows is gone, and the key leads back to the scope where it was written.

use siding_store::{
    ColumnId, Document, Location, RowId, RowKey, ScopeId, ScopeSet, Store, WriteSet,
};
use siding_values::Result;

use super::snapshot::Snapshot;
use crate::derive::undone;
use crate::errors::from_store;
use crate::portions::Portions;
use crate::schema::keys::{Link, Reference};
use crate::schema::layout::Decoder;
use crate::schema::renumbering::{Acknowledgement, FormerKeys};
use crate::schema::scopes;

/// What the local keys start with that record the parents' keys which this depot has lately
/// written. The rest is a row and a column, and the value is that of the cell.
const OWN_KEYS: &[u8] = b"own key/";

/// The row that a child is put under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parent {
    Row(RowId),
    /// There is no telling which of several rows is meant, so it follows none and lives in this scope.
    Ambiguous(ScopeId),
    /// The same for rows of several scopes, so there is nowhere to put it.
    Scattered,
}

/// What becomes of a child, given the rows that have the key which it points to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// It follows one of them already, or there is none.
    Unchanged,
    /// It is to be put under this one.
    Heir(Parent),
    /// It may follow none of them, but is in the right scope for as long as they stay as they are.
    Waiting,
    /// None of them may take it out of its scope.
    Stranded,
}

impl Link<'_> {
    /// The cells that hold a parent's key.
    pub(crate) fn key_cells(&self) -> impl Iterator<Item = ColumnId> {
        let positions = self.key.parent_columns.iter();
        positions.map(|position| self.parent.columns[*position].storage.cell)
    }

    /// The location of a child of [`Parent::Ambiguous`].
    pub(crate) fn under_nobody(&self, scope: ScopeId) -> Location {
        Location {
            scope,
            parent: Some(self.parent.key(nobody())),
        }
    }
}

/// The scope in which a row was inserted.
fn birthplace(row: &Document) -> Option<ScopeId> {
    Some(Location::decode(row.value(ColumnId::LOCATION)?)?.scope)
}

/// Whether a row has lived only in the region of `scope`. To be carried from period to period is no move between those who hold it.
fn has_kept_to_region(row: &Document, scope: ScopeId) -> bool {
    let links = row.cells().iter().filter_map(siding_store::Link::of);
    let mut lived_in = links.map(|it| it.target()).chain(row.scopes());
    birthplace(row).is_some_and(|it| it.region() == scope.region())
        && lived_in.all(|it| it.region() == scope.region())
}

/// An id that no row has, and that no tablet can give to one.
fn nobody() -> RowId {
    RowId(0).born_in(ScopeId::DEPOTS)
}

/// Whether this is the location of a child of [`Parent::Ambiguous`].
pub(crate) fn is_under_nobody(location: Location) -> bool {
    location.parent.is_some_and(|parent| parent.row == nobody())
}

/// Records with a depot's commit that it has written this cell of a parent's key. The checker of
/// conflicts then moves the orphans that have the key, and forgets the record.
pub(crate) fn record_own_key(
    write_set: &mut WriteSet,
    row: RowKey,
    column: ColumnId,
    value: &[u8],
) {
    write_set.put_local(&own_key(row, column), value);
}

fn own_key(row: RowKey, column: ColumnId) -> Vec<u8> {
    [OWN_KEYS, &row.to_bytes(), &column.0.to_be_bytes()].concat()
}

/// What [`record_own_key`] has recorded: local keys and their values.
pub(crate) struct OwnKeys(Vec<(Vec<u8>, Vec<u8>)>);

/// The records that there are now.
pub(crate) fn own_keys(stored: &siding_store::Snapshot) -> Result<OwnKeys> {
    let records = stored.locals(OWN_KEYS);
    let records = records.decoded(|key, value| Ok((key.to_vec(), value.to_vec())));
    let records = records.collect::<siding_store::Result<_>>();
    Ok(OwnKeys(records.map_err(from_store)?))
}

/// Deletes the records that have not been written again since they were read.
pub(crate) fn forget_own_keys(store: &Store, records: OwnKeys) -> Result<()> {
    let now = store.snapshot();
    let mut portions = Portions::new(store, &now);
    for (key, value) in records.0 {
        if now.local(&key).map_err(from_store)?.as_deref() == Some(&value) {
            portions.draft()?.delete_local(&key);
        }
    }
    portions.finish()
}

impl Snapshot {
    /// The key that a child points to, if it takes its scope through `link`. Its type column may name another table.
    pub(crate) fn scope_key_of(&self, link: &Link, child: RowId) -> Result<Option<Vec<u8>>> {
        let Some(row) = self.row(link.child, child, scopes::deciding_columns(link.child))? else {
            return Ok(None);
        };
        let (chosen, mut key) = (scopes::key_for(link.child, &row), Vec::new());
        let is_chosen = chosen
            .and_then(|it| it.foreign_key())
            .is_some_and(|it| it.parent == link.parent.oid);
        Ok((is_chosen && link.parent_key(&row, &mut key) == Reference::Key).then_some(key))
    }

    /// For a child that takes its scope through `link`, and points to `key`.
    pub(crate) fn succession(&self, link: &Link, child: RowId, key: &[u8]) -> Result<Succession> {
        if let Some(write) = self.own_write(link.child, child)
            && write.version()?.change(ColumnId::LOCATION).is_some()
        {
            // The commit finds its parent.
            return Ok(Succession::Unchanged);
        }
        let document = self.stored.document(link.child.key(child));
        let document = document.map_err(from_store)?;
        let Some(location) = document.location() else {
            return Ok(Succession::Unchanged);
        };
        // Its move will go by the key.
        if crate::derive::closing::is_closed(self.catalog(), link.child, &document) {
            return Ok(Succession::Unchanged);
        }
        let parents = self.parents(link, key)?;
        let is_followed = |parent: &RowId| location.parent == Some(link.parent.key(*parent));
        if parents.is_empty() || parents.iter().any(is_followed) {
            return Ok(Succession::Unchanged);
        }

        // Such a row is moved by the change of its table's rule, and not by anybody's key.
        let is_from_earlier_rule = location.parent.map(|row| row.table.0) != Some(link.parent.oid);
        if is_from_earlier_rule {
            return Ok(match self.choose_parent(link, &parents)? {
                Parent::Scattered => Succession::Waiting,
                parent => Succession::Heir(parent),
            });
        }

        if let Some(heir) = self.heir_by_late_key(link, (child, &document), key, &parents)? {
            return Ok(Succession::Heir(heir));
        }

        if let [only] = parents[..]
            && (self.has_given_key(link, only)?
                || self.has_brought_key_from(link, only, location.scope)?
                || self.is_back_as(location.parent, only)?)
        {
            return Ok(Succession::Heir(Parent::Row(only)));
        }

        let mut neighbours = Vec::new();
        for &parent in &parents {
            if (self.scope_of_parent(link, parent)?)
                .is_some_and(|it| it.shares_region_with(location.scope))
            {
                neighbours.push(parent);
            }
        }
        if let Some(heir) = self.first_native(link, &neighbours)? {
            return Ok(Succession::Heir(Parent::Row(heir)));
        }
        if !neighbours.is_empty() || (location.scope == ScopeId::DEPOTS && parents.len() > 1) {
            return Ok(Succession::Waiting);
        }
        Ok(Succession::Stranded)
    }

    /// Whether undos have put the deleted row `former` back as `row`. Only a full depot can write that, or know it.
    fn is_back_as(&self, mut former: Option<RowKey>, row: RowId) -> Result<bool> {
        while let Some(key) = former {
            let restored = undone::restored_as(&self.stored, key)?;
            if restored == Some(row) {
                return Ok(true);
            }
            former = restored.map(|it| RowKey::new(key.table, it));
        }
        Ok(false)
    }

    /// Whether a row was inserted in the region of `scope` with the key that it has now, and has left since. Only a holder of the scope can
    /// have done that, and the scope's orphans belonged to the row from then on.
    fn has_brought_key_from(&self, link: &Link, row: RowId, scope: ScopeId) -> Result<bool> {
        if scope == ScopeId::GLOBAL || self.has_written_key(link, row)? {
            return Ok(false);
        }
        let document = self.parent_document(link, row)?;
        let Some(scope) = birthplace(&document).filter(|it| it.region() == scope.region()) else {
            return Ok(false);
        };
        let had_value = |column| {
            let mut there = document.cells().iter().filter(|it| it.scope == scope);
            there.any(|it| it.column == column && Some(&it.value[..]) == document.value(column))
        };
        Ok(document.scope() != Some(scope) && link.key_cells().all(had_value))
    }

    /// If a node that did not know the rule has written the child's `key`: the one of its `parents` that the child goes to.
    pub(crate) fn heir_by_late_key(
        &self,
        link: &Link,
        (id, child): (RowId, &Document),
        key: &[u8],
        parents: &[RowId],
    ) -> Result<Option<Parent>> {
        let followed = child.location().and_then(|it| it.parent);
        let Some(followed) = followed.filter(|it| it.table.0 == link.parent.oid) else {
            return Ok(None);
        };
        if let Some(named) = link.parent_named_with_key(child)? {
            // A restored node names a row that every node had by the id that it had then.
            let is_named = |it: &&RowId| {
                **it == named || (named.is_born_in(ScopeId::GLOBAL) && it.is_same_row(named))
            };
            return Ok(match Vec::from_iter(parents.iter().filter(is_named))[..] {
                [only] => Some(Parent::Row(*only)),
                _ => None,
            });
        }
        if parents.is_empty() {
            return Ok(None);
        }
        let goes_by_key = self.has_never_had_key(link, followed.row, (id, key), parents[0])?
            || (!self.parent_document(link, followed.row)?.is_visible()
                && self.was_keyed_beside(link, child, parents)?);
        if !goes_by_key {
            return Ok(None);
        }
        let heir = self.choose_parent(link, parents)?;
        Ok(Some(heir).filter(|it| *it != Parent::Scattered))
    }

    /// Whether the child's key came after its last move, from an update in the scope where its one parent now lives. An
    /// impostor there gains nothing, since that scope may take the child back anyway.
    fn was_keyed_beside(&self, link: &Link, child: &Document, parents: &[RowId]) -> Result<bool> {
        let ([parent], Some(home)) = (parents, child.scope()) else {
            return Ok(false);
        };
        let there = self.scope_of_parent(link, *parent)?;
        let (Some(there), Some(moved)) = (there, child.cell_in(home, ColumnId::RELOCATION)) else {
            return Ok(false);
        };
        let is_late_update = |position: &usize| {
            let column = link.child.columns[*position].storage.cell;
            let cells = child
                .cell_in(there, column)
                .zip(child.cell_in(home, column));
            cells.is_some_and(|(original, copy)| {
                original.edit.is_some()
                    && original.place.writer == original.version.author
                    && copy.version == original.version
                    && copy.place != moved.place
            })
        };
        Ok(there != home && link.key.columns.iter().any(is_late_update))
    }

    /// Whether a stored `row`, which may be deleted, is known never to have had the `key` of a child. `holder` has it now.
    fn has_never_had_key(
        &self,
        link: &Link,
        row: RowId,
        (child, key): (RowId, &[u8]),
        holder: RowId,
    ) -> Result<bool> {
        let (document, referenced) = (self.parent_document(link, row)?, link.referenced_key());
        // A delete erases every key but one, and collection takes that too.
        let kept = |column| document.cell(column).filter(|it| !it.value.is_empty());
        let Some(key_cells) = link.key_cells().map(kept).collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        let values = Decoder::new(link.parent, &link.key.parent_columns).row(row, &document)?;
        if link.key_of(&link.referenced(&values)) == key {
            return Ok(false);
        }
        let Some(mark) = document.value(referenced.cell()) else {
            let insert = document.cell(ColumnId::LOCATION);
            let inserted_at = insert.map(|it| it.version.beyond_conversions());
            return Ok(key_cells.iter().all(|it| Some(it.version) <= inserted_at));
        };
        // A conversion gives the same key another hash.
        let Some(former) = FormerKeys::decode(mark).filter(|_| referenced.conversions() == 0)
        else {
            return Ok(false);
        };
        let held = self.row(link.parent, holder, &referenced.positions)?;
        let hash = held.and_then(|values| referenced.hash(&values));
        // A key that has lost to another renumbering is not listed, but its children name the row.
        let child = self.version(link.child, child)?.unwrap_or_default();
        let is_named = match link.child_key().acknowledged_parent(&child)? {
            Some(Acknowledgement::Made(meant) | Acknowledgement::Carried(meant)) => {
                former.answers_to(meant)
            }
            None => false,
        };
        Ok(!is_named && former.all().all(|it| Some(it) != hash))
    }

    /// All the rows that have the key which a child points to.
    pub(crate) fn parents(&self, link: &Link, key: &[u8]) -> Result<Vec<RowId>> {
        self.rows_with_key(link.parent, link.index.oid, key)?
            .collect()
    }

    /// Where a new child goes, of one or more rows that have its key.
    pub(crate) fn choose_parent(&self, link: &Link, rows: &[RowId]) -> Result<Parent> {
        assert!(!rows.is_empty(), "an orphan has no parent to choose");
        if let [only] = rows {
            return Ok(Parent::Row(*only));
        }
        let mut scopes = Vec::new();
        for &row in rows {
            scopes.push(self.scope_of_parent(link, row)?);
        }
        scopes.dedup_by_key(|scope| scope.map(ScopeId::region));
        let [Some(scope)] = scopes[..] else {
            return Ok(Parent::Scattered);
        };
        let native = self.first_native(link, rows)?;
        Ok(native.map_or(Parent::Ambiguous(scope), Parent::Row))
    }

    /// Of these rows of one region, the one that had the key first among those that have never
    /// lived in another. Only that scope's own nodes can have put a time on them.
    fn first_native(&self, link: &Link, rows: &[RowId]) -> Result<Option<RowId>> {
        let mut natives = Vec::new();
        for &row in rows {
            let document = self.parent_document(link, row)?;
            // A row that this transaction inserts has no document yet, and comes last.
            if (document.scope()).is_none_or(|scope| has_kept_to_region(&document, scope)) {
                let columns = link.key_cells().chain([ColumnId::LOCATION]);
                let cells = columns.filter_map(|column| document.cell(column));
                let keyed_at = cells.map(|cell| cell.version.time.micros).max();
                natives.push((keyed_at.unwrap_or(u64::MAX), row));
            }
        }
        Ok(natives.into_iter().min().map(|(_, row)| row))
    }

    /// Whether this transaction has written a part of a parent's key.
    pub(crate) fn has_written_key(&self, link: &Link, parent: RowId) -> Result<bool> {
        let Some(write) = self.own_write(link.parent, parent) else {
            return Ok(false);
        };
        let version = write.version()?;
        Ok(link.key_cells().any(|it| version.change(it).is_some()))
    }

    /// Whether this node is a depot that gives the parent its key now, or has just done so.
    fn has_given_key(&self, link: &Link, parent: RowId) -> Result<bool> {
        if *self.stored.holdings() != ScopeSet::Everything {
            return Ok(false);
        }
        if self.has_written_key(link, parent)? {
            return Ok(true);
        }
        let document = self.parent_document(link, parent)?;
        for column in link.key_cells() {
            let recorded = self.stored.local(&own_key(link.parent.key(parent), column));
            let value = document.value(column).unwrap_or_default();
            if recorded.map_err(from_store)?.as_deref() != Some(value) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `None` if it is left to this transaction's commit.
    fn scope_of_parent(&self, link: &Link, parent: RowId) -> Result<Option<ScopeId>> {
        if let Some(write) = self.own_write(link.parent, parent)
            && let Some(change) = write.version()?.change(ColumnId::LOCATION)
        {
            return Ok(Location::decode(change).map(|location| location.scope));
        }
        Ok(self.parent_document(link, parent)?.scope())
    }

    fn parent_document(&self, link: &Link, parent: RowId) -> Result<Document> {
        let document = self.stored.document(link.parent.key(parent));
        document.map_err(from_store)
    }
}
