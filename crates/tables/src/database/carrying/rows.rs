//! What ageing and retiring both ask of a stored row: its time, its exception, and the rows that its keys tie it to.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use siding_store::{Document, Dot, RowKey, ScopeId, Week};
use siding_values::{Expr, NoSession, Result, SqlState, Value};

use crate::conflicts::verify::children_of;
use crate::errors::from_store;
use crate::read::locator::key_in;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid, ScopeRule, Table};
use crate::schema::keys::{Link, Reference};
use crate::schema::layout::{Decoder, LazyRow, RowBuffers, evaluate};
use crate::schema::{retention, scopes};

/// How many rows' referrers are looked for together.
pub(in crate::database) const ROWS_AT_ONCE: usize = 200_000;
const READ_AT_ONCE: usize = 1024;

/// A visible row of a table.
pub(in crate::database) struct Row<'a> {
    pub table: &'a Arc<Table>,
    pub key: RowKey,
    pub scope: ScopeId,
    pub document: Document,
}

impl<'a> Row<'a> {
    pub fn new(catalog: &'a Catalog, key: RowKey, document: Document) -> Option<Self> {
        Some(Self {
            table: catalog.table(key.table.0)?,
            key,
            scope: document.scope().filter(|_| document.is_visible())?,
            document,
        })
    }

    pub fn read(snapshot: &'a Snapshot, key: RowKey) -> Result<Option<Self>> {
        snapshot.check_interrupt()?;
        let document = snapshot.stored.document(key).map_err(from_store)?;
        Ok(Self::new(snapshot.catalog(), key, document))
    }

    /// Calls `visit` for those of `keys` that are visible.
    pub fn read_each(
        snapshot: &'a Snapshot,
        keys: &[RowKey],
        mut visit: impl FnMut(Self) -> Result<()>,
    ) -> Result<()> {
        for keys in keys.chunks(READ_AT_ONCE) {
            snapshot.check_interrupt()?;
            let documents = snapshot.stored.documents(keys).map_err(from_store)?;
            for (&key, document) in keys.iter().zip(documents) {
                let document = document.map_err(from_store)?;
                if let Some(row) = Self::new(snapshot.catalog(), key, document) {
                    visit(row)?;
                }
            }
        }
        Ok(())
    }

    /// The week in which it is to leave by its table's own rule. `None` if it has no time.
    pub fn due(&self) -> Option<Week> {
        retention::due_of(self.table, self.key.row, &self.document)
    }

    /// For a row with no time: whether it has no scope parent to leave with either, and its rule was not unset.
    pub fn never_leaves(&self, catalog: &Catalog) -> bool {
        match self.table.retention_rule() {
            Some(_) => scopes::keys(self.table).next().is_none(),
            None => !retention::ages(catalog, self.table),
        }
    }

    /// Whether the store keeps it in the very scope of the parent that its location names.
    pub fn is_follower(&self) -> bool {
        self.table.retention.is_none()
    }

    /// The parent that its location names. That may be gone, or be only one of those with its key.
    pub fn followed(&self) -> Option<RowKey> {
        self.document.location()?.parent
    }

    /// Its key to its scope parent, with the link that this is for.
    pub fn scope_key(&self, catalog: &'a Catalog) -> Option<(Link<'a>, Vec<u8>)> {
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(self.table, self.key.row, &self.document, &mut buffers);
        let values = row.with(scopes::deciding_columns(self.table));
        let link = catalog.link(scopes::key_for(self.table, values)?)?;
        let mut key = Vec::new();
        (link.parent_key(values, &mut key) == Reference::Key).then_some((link, key))
    }

    /// Every row that it refers to by one of `links`.
    pub fn referred_to(&self, snapshot: &Snapshot, links: &[Link]) -> Result<Vec<RowKey>> {
        let mut parents = Vec::new();
        for link in links.iter().filter(|it| it.child.oid == self.table.oid) {
            if let Some(key) = key_in(link, self.key.row, &self.document)? {
                parents.extend(with_key(snapshot, link, &key)?);
            }
        }
        Ok(parents)
    }
}

/// Whether a scope that reads as a week is certain not to be a region itself, whose id reads as some week too. The calendar names only
/// the regions that a member has held. For any other, its rows' scope columns tell.
pub(in crate::database) fn is_surely_no_region(
    snapshot: &Snapshot,
    scope: ScopeId,
) -> Result<bool> {
    let periods = snapshot.reader.periods.of(&snapshot.stored, scope)?;
    if let Some(region) = periods.and_then(|it| it.region()) {
        return Ok(region != scope);
    }
    for item in snapshot.stored.item_keys(scope, Dot::MIN..=Dot::MAX) {
        let (_, key) = item.map_err(from_store)?;
        if let Some(region) = named_region(snapshot, key)?
            && region.region() == scope.region()
        {
            return Ok(region != scope);
        }
    }
    Ok(false)
}

/// The region that the scope column of a row names, or that of its ancestor.
fn named_region(snapshot: &Snapshot, key: RowKey) -> Result<Option<ScopeId>> {
    let mut next = Some(key);
    for _ in 0..scopes::DEPTH_MAX {
        let Some(row) = next
            .map(|it| Row::read(snapshot, it))
            .transpose()?
            .flatten()
        else {
            break;
        };
        if let ScopeRule::Column(position) = row.table.scope {
            let mut buffers = RowBuffers::default();
            let mut values = LazyRow::new(row.table, row.key.row, &row.document, &mut buffers);
            let value = Some(&values.with(&[position])[position]).filter(|it| !it.is_null());
            let data_type = &row.table.columns[position].data_type;
            return Ok(value.map(|it| scopes::scope_of(it, data_type)));
        }
        next = row.followed();
    }
    Ok(None)
}

/// The rows of the parent table of `link` that have `key`.
pub(in crate::database) fn with_key(
    snapshot: &Snapshot,
    link: &Link,
    key: &[u8],
) -> Result<Vec<RowKey>> {
    let rows = snapshot.parents(link, key)?;
    Ok(rows.into_iter().map(|it| link.parent.key(it)).collect())
}

/// Calls `visit` with the rows that have cells in `scope`, in sorted portions. A row may be in several, and may live elsewhere by now.
pub(in crate::database) fn for_portions_of(
    snapshot: &Snapshot,
    scope: ScopeId,
    mut visit: impl FnMut(&[RowKey]) -> Result<()>,
) -> Result<()> {
    let mut items = snapshot.stored.item_keys(scope, Dot::MIN..=Dot::MAX);
    loop {
        let mut keys = Vec::new();
        for item in items.by_ref().take(ROWS_AT_ONCE) {
            keys.push(item.map_err(from_store)?.1);
        }
        if keys.is_empty() {
            return Ok(());
        }
        keys.sort_unstable();
        keys.dedup();
        visit(&keys)?;
    }
}

/// Collects rows in order to find those that refer to them. Without an index, each link then takes one scan for all.
pub(in crate::database) struct Referrers<'a> {
    keys: Vec<(Link<'a>, Decoder, Vec<Vec<Value>>)>,
}

impl<'a> Referrers<'a> {
    pub fn by(links: impl IntoIterator<Item = Link<'a>>) -> Self {
        let with_decoder = |link: Link<'a>| {
            let decoder = Decoder::new(link.parent, &link.key.parent_columns);
            (link, decoder, Vec::new())
        };
        Self {
            keys: links.into_iter().map(with_decoder).collect(),
        }
    }

    pub fn add(&mut self, row: &Row) -> Result<()> {
        for (link, decoder, keys) in &mut self.keys {
            if link.parent.oid == row.table.oid {
                let key = link.referenced(&decoder.row(row.key.row, &row.document)?);
                keys.extend(Some(key).filter(|it| !it.iter().any(Value::is_null)));
            }
        }
        Ok(())
    }

    pub fn find(self, snapshot: &Snapshot) -> Result<Vec<RowKey>> {
        let mut found = Vec::new();
        for (link, _, keys) in self.keys {
            let children = children_of(snapshot, link, &keys)?;
            found.extend(children.into_iter().map(|it| link.child.key(it)));
        }
        Ok(found)
    }
}

/// Each table's `unless`, with what reads its inputs. `None` if it cannot be bound.
#[derive(Default)]
pub(in crate::database) struct Exceptions(HashMap<Oid, Option<(Expr, Decoder)>>);

impl Exceptions {
    /// Whether the exception of its table holds for `row`. It does if there is no telling.
    pub fn hold_for(&mut self, snapshot: &Snapshot, row: &Row) -> Result<bool> {
        let table = row.table;
        let Some(sql) = table.retention.as_ref().and_then(|it| it.unless.as_deref()) else {
            return Ok(false);
        };
        if let Entry::Vacant(entry) = self.0.entry(table.oid) {
            let interpreter = snapshot.reader.interpreter.as_ref();
            let bound = match interpreter.map(|it| it.bind_condition(table, sql)) {
                Some(Err(error)) if error.state == SqlState::ADMIN_SHUTDOWN => return Err(error),
                outcome => outcome.and_then(Result::ok),
            };
            let with_decoder = |it: Expr| {
                let decoder = Decoder::new(table, &Vec::from_iter(it.columns()));
                (it, decoder)
            };
            entry.insert(bound.map(with_decoder));
        }
        let Some(Some((condition, decoder))) = self.0.get_mut(&table.oid) else {
            return Ok(true);
        };
        let values = decoder.row(row.key.row, &row.document);
        let verdict = values.and_then(|it| evaluate(condition, &it, &NoSession));
        Ok(verdict.map_or(true, |it| it.is_true()))
    }
}
