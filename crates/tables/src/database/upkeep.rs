//! Bringing a merged row up to date, where reading it cannot.
//!
//! If it was written under an earlier schema, it may be in the wrong scope, or lack a column whose default differs for
//! each row. And a child may follow a row that is no longer its parent, because that row was deleted and another has
//! its key (see `read/heirs.rs`), or it may not name its parent (`transaction/twins.rs`).
//! Only nodes that hold everything do this, so that a crew's tablets do not
//! all write the same. Several depots may, and their writes merge.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{
    Cell, ColumnId, Document, Dot, Location, RowId, RowKey, ScopeId, Version, WriteSet, WriterId,
    system_clock,
};
use siding_values::{Result, SqlState, Value, cell, error};

use super::transaction::authorship::check_author_of_default;
use crate::database::moving::forwarding;
use crate::derive::closing;
use crate::derive::flaws::{self, Flaw};
use crate::errors::from_store;
use crate::interpreter::{Interpreter, Origin};
use crate::read::heirs::Succession;
use crate::read::locator::{Locator, key_in};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Column, Fill, ScopeRule, Table, stored};
use crate::schema::keys::{Link, Reference};
use crate::schema::late_defaults::{FILLED_AT, unfilled};
use crate::schema::layout::{LazyRow, RowBuffers};
use crate::schema::renumbering::Parentage;
use crate::schema::scopes;
use crate::schema::type_history::ConversionId;

/// The version of a default that is filled in now. Two depots may both fill one in, and the first has
/// been visible for longer. So in the place of an author it has a number that falls as time passes, with
/// room for conversions between one millisecond and the next.
fn version_of_default() -> Version {
    let milliseconds = system_clock() / 1000;
    Version {
        time: FILLED_AT,
        author: WriterId(!milliseconds << 16),
    }
}

/// What a row is given if its default fails. It names no conversion that there is, so it reads as
/// NULL and is listed.
fn failed_default() -> Vec<u8> {
    let mut bytes = Vec::new();
    cell::write_conversion(Some(ConversionId::MAX), &mut bytes);
    cell::encode(&Value::Null, &mut bytes);
    bytes
}

/// False if a child's key was written after its location, which then says nothing of its parent.
fn was_located_by_its_key(link: &Link, child: &Document) -> bool {
    let written_at = |cell| child.cell(cell).map(|it| it.version.time.micros);
    let located_at = written_at(ColumnId::RELOCATION).or(written_at(ColumnId::LOCATION));
    let columns = link.key.columns.iter().map(|it| &link.child.columns[*it]);
    columns.map(|it| written_at(it.storage.cell)).max() <= Some(located_at)
}

pub(crate) struct Upkeep<'a> {
    pub snapshot: &'a Snapshot,
}

impl Upkeep<'_> {
    pub fn settle(&self, key: RowKey, draft: &mut WriteSet) -> Result<()> {
        let document = self.snapshot.stored.document(key).map_err(from_store)?;
        forwarding::end_entries(&self.snapshot.stored, key, &document, draft)?;
        if document.is_deleted() {
            crate::derive::undone::move_amounts(&self.snapshot.stored, (key, &document), draft)?;
            return crate::conflicts::late_deletes::record(
                &self.snapshot.stored,
                key,
                &document,
                draft,
            );
        }
        let Some(table) = self
            .snapshot
            .catalog()
            .table(key.table.0)
            .filter(|table| document.is_visible() && table.admits(key.row))
        else {
            return Ok(());
        };
        self.fill(table, key, &document, draft)?;
        self.note_parents(table, key, &document, draft)?;
        if self.belongs_everywhere(table, key.row, &document) {
            draft.keep_notes();
            let moved = draft.update::<&[u8]>(key, &document, Location::GLOBAL, []);
            return moved.map_err(from_store);
        }
        self.relocate(table, key, document, draft)
    }

    /// 0.4.0 left a late row in its former scope if it belonged on every node. This looks for those once in each folder.
    pub fn open_rows_of_earlier_releases(&self, store: &siding_store::Store) -> Result<()> {
        const DONE: &[u8] = b"opened rows";
        let (stored, catalog) = (&self.snapshot.stored, self.snapshot.catalog());
        let tables = Vec::from_iter(
            catalog
                .tables()
                .filter(|it| closing::has_open_rows(catalog, it)),
        );
        if tables.is_empty() || stored.local(DONE).map_err(from_store)?.is_some() {
            return Ok(());
        }
        for table in tables {
            for row in stored.rows(siding_store::TableId(table.oid)).documents() {
                self.snapshot.check_interrupt()?;
                let (key, document) = row.map_err(from_store)?;
                if document.scope() != Some(ScopeId::GLOBAL)
                    && (self.belongs_everywhere(table, key.row, &document)
                        || self
                            .rightful_location(table, key.row, &document)?
                            .is_some_and(|it| it.scope == ScopeId::GLOBAL))
                {
                    // The scan may be long, so the row is judged again as it is now.
                    let reader = &self.snapshot.reader;
                    let snapshot = &Snapshot::committed(
                        store.snapshot(),
                        &reader.interrupt,
                        reader.interpreter.clone(),
                    );
                    let mut draft = store.draft(&snapshot.stored);
                    draft.skip_gate();
                    Upkeep { snapshot }.settle(key, &mut draft)?;
                    store.commit(draft).map_err(from_store)?;
                }
            }
        }
        let mut draft = store.draft(stored);
        draft.skip_gate();
        draft.put_local(DONE, &[]);
        store.commit(draft).map(drop).map_err(from_store)
    }

    /// Closes the rows that were written under the closed rows of `tables`, by nodes that took those for open.
    pub fn close_late_children(&self, tables: &[Arc<Table>], draft: &mut WriteSet) -> Result<()> {
        let (stored, catalog) = (&self.snapshot.stored, self.snapshot.catalog());
        let tables = tables
            .iter()
            .filter(|it| closing::has_open_rows(catalog, it));
        let closed = tables.flat_map(|it| closing::closed_rows(stored, it.oid));
        let mut parents = closed.collect::<Result<Vec<_>>>()?;
        let mut reached = BTreeSet::new();
        while !parents.is_empty() {
            parents.sort_unstable();
            parents = stored.children(&parents).map_err(from_store)?;
            parents.retain(|it| reached.insert(*it));
            for &key in &parents {
                self.snapshot.check_interrupt()?;
                let document = stored.document(key).map_err(from_store)?;
                if let Some(table) = catalog.table(key.table.0)
                    && document.is_visible()
                {
                    self.relocate(table, key, document, draft)?;
                }
            }
        }
        Ok(())
    }

    fn relocate(
        &self,
        table: &Table,
        key: RowKey,
        document: Document,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let by_scope_rule = self.rightful_location(table, key.row, &document)?;
        if let Some(location) = self.in_period(key, &document, by_scope_rule)?
            && let catalog = self.snapshot.catalog()
            && (closing::may_move(catalog, table, &document, location)
                || !document.is_local()
                    && Locator::new(catalog, self.snapshot, Default::default())
                        .is_open_at(table, location)?)
        {
            // If a move races with this and loses, the row is noted again.
            draft.keep_notes();
            let scope_key = table.scope_key.as_ref();
            let link = scope_key.and_then(|it| self.snapshot.catalog().link(it));
            let link = link.filter(|_| by_scope_rule.is_some());
            if let Some(link) = &link
                && self.follows_late_key(link, key.row, &document)?
            {
                return draft
                    .correct_location(key, &document, location)
                    .map_err(from_store);
            }
            let mut former_parent = None;
            if let Some(link) = link
                && was_located_by_its_key(&link, &document)
            {
                former_parent = self.snapshot.note_of_former_parent(&link, key.row)?;
            }
            draft
                .update(key, &document, location, former_parent)
                .map_err(from_store)?;
        }
        Ok(())
    }

    /// Where a row goes that is `wanted` elsewhere by its scope rule, or is in too early a period. `None` if it stays.
    fn in_period(
        &self,
        key: RowKey,
        row: &Document,
        wanted: Option<Location>,
    ) -> Result<Option<Location>> {
        let table = self.snapshot.catalog().table(key.table.0);
        let table = table.filter(|it| it.retention_rule().is_some());
        let (Some(table), Some(location)) = (table, wanted.or(row.location())) else {
            return Ok(wanted);
        };
        let mut locator = Locator::new(self.snapshot.catalog(), self.snapshot, Default::default());
        locator.placing = crate::read::periods::Placing::Mend;
        let mut location = locator.in_period(table, (key.row, row), row, location)?;
        if wanted.is_none() {
            location = locator.unless_it_can_wait(row, location)?;
        }
        Ok(Some(location).filter(|it| wanted.is_some() || row.location() != Some(*it)))
    }

    /// Whether a child that is to move leaves its parent because a node that did not know the scope rule has written its key.
    fn follows_late_key(&self, link: &Link, id: RowId, child: &Document) -> Result<bool> {
        let Some(key) = key_in(link, id, child)? else {
            return Ok(false);
        };
        let parents = self.snapshot.parents(link, &key)?;
        let heir = self
            .snapshot
            .heir_by_late_key(link, (id, child), &key, &parents)?;
        Ok(heir.is_some())
    }

    fn note_parents(
        &self,
        table: &Table,
        key: RowKey,
        document: &Document,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let (snapshot, mut buffers) = (self.snapshot, RowBuffers::default());
        let mut row = LazyRow::new(table, key.row, document, &mut buffers);
        let (catalog, mut parent_key) = (snapshot.catalog(), Vec::new());
        for link in table.constraints.iter().filter_map(|it| catalog.link(it)) {
            if link.lacks_note(&mut row, &mut parent_key)
                && let Some(note) =
                    snapshot.note_for_merged_child(&link, &parent_key, (key.row, document))?
            {
                draft.adopt(key, note).map_err(from_store)?;
            }
        }
        Ok(())
    }

    fn fill(
        &self,
        table: &Table,
        key: RowKey,
        document: &Document,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let interpreter = self.snapshot.reader.interpreter.as_ref();
        let Some((interpreter, Location { scope, .. })) = interpreter.zip(document.location())
        else {
            return Ok(());
        };
        let version = version_of_default();
        let mut cells = Vec::new();
        for (column, fill) in unfilled(table, document) {
            let value = match late_default(self.snapshot, &**interpreter, column, fill) {
                // It is of the column's first type, and is converted as any late write is.
                Ok(value) => {
                    let mut bytes = cell::to_vec(&value);
                    // But it is nobody's write, so what it loses is not listed.
                    if column.loses_part(&bytes)
                        && let Ok(converted) = column.try_read(&bytes)
                    {
                        bytes.clear();
                        column.encode(&converted, &mut bytes);
                    }
                    bytes
                }
                Err(error)
                    if [SqlState::ADMIN_SHUTDOWN, SqlState::LOCK_NOT_AVAILABLE]
                        .contains(&error.state) =>
                {
                    return Err(error);
                }
                Err(error) => {
                    tracing::warn!(
                        hint =
                            "find the row in siding.conflicts, and set the column with an UPDATE",
                        "a late row of table {} is left without the default of column {}: {error}",
                        table.name,
                        column.name
                    );
                    failed_default()
                }
            };
            cells.push(Cell {
                scope,
                column: column.storage.cell,
                version,
                place: Dot::MIN,
                erased: false,
                value: value.into(),
                seal: None,
                edit: None,
            });
        }
        draft
            .adopt(key, Document::from_cells(cells))
            .map_err(from_store)
    }

    /// A NULL that only stands in for a value, which does not fit or has yet to be filled in, gives no node the row.
    fn belongs_everywhere(&self, table: &Table, id: RowId, document: &Document) -> bool {
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, id, document, &mut buffers);
        let is_listed_value = |flaw: &Flaw| {
            matches!(
                flaw,
                Flaw::Unfit(_) | Flaw::Retired(_) | Flaw::Generation(_)
            )
        };
        *self.snapshot.stored.holdings() == siding_store::ScopeSet::Everything
            && scopes::is_to_be_opened(&mut row)
            && unfilled(table, document).next().is_none()
            && !flaws::in_row(&mut row).iter().any(is_listed_value)
    }

    /// `None` if the row is there already, or there is no telling.
    fn rightful_location(
        &self,
        table: &Table,
        id: RowId,
        document: &Document,
    ) -> Result<Option<Location>> {
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, id, document, &mut buffers);
        if table.scope == ScopeRule::Global && scopes::is_misplaced(&mut row) {
            // A rule that was only lost, as in a salvage, must not give every node the rows.
            let definition = self.snapshot.stored.document(stored::key(table.oid));
            let was_unset = definition
                .map_err(from_store)?
                .cell(stored::SCOPE)
                .is_some();
            let was_private = document.cell(scopes::private_mark()).is_some();
            return Ok((was_unset || was_private).then_some(Location::GLOBAL));
        }
        if table.scope == ScopeRule::Depots && scopes::is_misplaced(&mut row) {
            return Ok(Some(Location::of(ScopeId::DEPOTS)));
        }
        if let ScopeRule::Column(position) = table.scope
            && scopes::is_misplaced(&mut row)
        {
            let (value, data_type) = (
                &row.with(&[position])[position],
                &table.columns[position].data_type,
            );
            return Ok(Some(Location::of(scopes::scope_of(value, data_type))));
        }
        let (catalog, mut key) = (self.snapshot.catalog(), Vec::new());
        let mut locator = Locator::new(catalog, self.snapshot, Default::default());
        if let Some(location) = document.location()
            && location.scope == ScopeId::GLOBAL
            && location.parent.is_some()
            && closing::has_open_rows(catalog, table)
            && !locator.is_open_at(table, location)?
        {
            // This closes it, as its parent was.
            return Ok(Some(Location::GLOBAL));
        }
        let scope_key = scopes::key_for(table, row.with(scopes::deciding_columns(table)));
        let link = scope_key.and_then(|it| catalog.link(it));
        let Some(link) = link.filter(|link| {
            link.parent_key(row.with(&link.key.columns), &mut key) == Reference::Key
        }) else {
            return Ok(None);
        };
        let Succession::Heir(parent) = self.snapshot.succession(&link, id, &key)? else {
            return Ok(None);
        };
        // Only a foreign key would list such a child. Without one, nothing but the key says whose it is.
        if link.is_enforced() && self.snapshot.parentage(&link, id, &key)? == Parentage::Wrong {
            return Ok(None);
        }
        let wanted = locator.under_chosen(&link, parent)?;
        // No row leaves the global scope under its own id, so this one is closed instead.
        let is_to_be_closed = document.scope() == Some(ScopeId::GLOBAL)
            && closing::has_open_rows(catalog, table)
            && !locator.is_open_at(table, wanted)?;
        Ok(Some(if is_to_be_closed {
            Location::GLOBAL
        } else {
            wanted
        }))
    }
}

/// What `column` was to be filled with, for a row that it did not have when it was added.
pub(super) fn late_default(
    snapshot: &Snapshot,
    interpreter: &dyn Interpreter,
    column: &Column,
    fill: &Fill,
) -> Result<Value> {
    if snapshot.catalog().digest_of_functions(&fill.expression) != fill.functions {
        return Err(error!(
            INVALID_FUNCTION_DEFINITION,
            "a function that it calls has changed since"
        ));
    }
    check_author_of_default(&snapshot.stored, column.oid, &fill.expression)?;
    let interrupt = &snapshot.reader.interrupt;
    let author = snapshot.catalog().author_of(column.oid);
    let origin = Origin {
        table: column.table,
        author: author.as_ref(),
    };
    interpreter.default_value(origin, &fill.expression, &fill.settings, interrupt)
}
