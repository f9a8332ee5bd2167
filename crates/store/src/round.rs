//! Applying changes to a few rows in memory, with the children that must follow them.
//!
//! A group commit is one round. A large publish uses rounds too, on top of what it has [`Staged`]: to merge again the
//! rows that were written while it worked, and to move children.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};

use crate::census::Sieve;
use crate::keys::{self, Sink};
use crate::location::{drag, forward, has_wandered};
use crate::placer::Placer;
use crate::rewrite::Rewriter;
use crate::smuggling::confiscate;
use crate::snapshot::row_key;
use crate::staged::{Prepared, Staged};
use crate::{Document, Holdings, Result, RowKey, ScopeId, Snapshot};

/// A parent and child that may be in different scopes.
#[derive(Clone, Copy)]
pub(crate) enum Follow {
    ParentOf(RowKey),
    ChildrenOf(RowKey),
}

impl Follow {
    /// What to look into after `document` was given a new location.
    pub(crate) fn after_move(key: RowKey, document: &Document) -> impl Iterator<Item = Self> + use<> {
        let has_parent = document.location().is_some_and(|location| location.parent.is_some());
        let children = has_wandered(document).then_some(Self::ChildrenOf(key));
        children.into_iter().chain(has_parent.then_some(Self::ParentOf(key)))
    }
}

struct Row {
    stored: Document,
    prepared: Option<Prepared>,
    new: Document,
}

pub(crate) struct Round<'a> {
    now: &'a Snapshot,
    staged: Option<&'a Staged>,
    rows: BTreeMap<RowKey, Row>,
    /// The children among `rows` that no stored list has yet.
    new_children: BTreeMap<RowKey, Vec<RowKey>>,
    has_wanderers: bool,
    pub(crate) to_follow: Vec<Follow>,
}

impl<'a> Round<'a> {
    pub(crate) fn new(now: &'a Snapshot, staged: Option<&'a Staged>) -> Self {
        let has_wanderers = now.facts().has_wanderers || staged.is_some_and(Staged::has_wanderers);
        Self { now, staged, rows: BTreeMap::new(), new_children: BTreeMap::new(), has_wanderers, to_follow: Vec::new() }
    }

    /// Merges a change whose moves in the scopes `doubted` need proof.
    pub(crate) fn admit(
        &mut self,
        key: RowKey,
        mut change: Document,
        doubted: &BTreeSet<ScopeId>,
        sieve: &mut Sieve<'_>,
        placer: &mut Placer,
    ) -> Result<()> {
        let (holdings, stored) = (self.holdings(), &self.load(key)?.new);
        confiscate(key, stored, &mut change, doubted, holdings);
        sieve.sift(key, stored, &mut change)?;
        self.merge(key, change, placer)
    }

    /// Merges `change` into the row `key`.
    fn merge(&mut self, key: RowKey, change: Document, placer: &mut Placer) -> Result<()> {
        let holdings = self.holdings();
        let document = &mut self.load(key)?.new;
        let location = document.location_cell().map(|cell| (cell.version, cell.value.clone()));
        document.join(change);
        let sources = forward(document, holdings);
        placer.place(document, &sources)?;
        if location != document.location_cell().map(|cell| (cell.version, cell.value.clone())) {
            self.look_into(key);
        }
        Ok(())
    }

    /// Takes in that the row was written after the publish read it. It may also have become the child of a row that the
    /// publish moves, or the parent of one that it brings.
    pub(crate) fn catch_up(&mut self, key: RowKey, placer: &mut Placer) -> Result<()> {
        self.merge(key, Document::default(), placer)?;
        self.look_into(key);
        Ok(())
    }

    /// Moves children to their parents' scopes, until none is left or the round has `rows_max` rows.
    pub(crate) fn follow(&mut self, placer: &mut Placer, rows_max: usize) -> Result<()> {
        if !self.has_wanderers {
            self.to_follow.clear();
        }
        while self.rows.len() < rows_max
            && let Some(next) = self.to_follow.pop()
        {
            match next {
                Follow::ChildrenOf(parent) => {
                    let children = self.children(parent)?;
                    self.to_follow.extend(children.into_iter().map(Follow::ParentOf));
                }
                Follow::ParentOf(key) => {
                    let child = self.peek(key)?;
                    let Some(parent) = child.location().and_then(|location| location.parent) else { continue };
                    if let Some(cell) = drag(&child, &self.peek(parent)?).filter(|_| child.is_visible()) {
                        self.merge(key, Document::from_cells(vec![cell]), placer)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Writes out all that the round changed, and lists the rows.
    pub(crate) fn write(self, out: &mut Rewriter<'_, impl Sink>) -> Vec<RowKey> {
        let stored_schema = &**self.now.schema();
        let schema = self.staged.map_or(stored_schema, |staged| &*staged.plan.schema);
        let mut written = Vec::new();
        for (key, Row { stored, prepared, new }) in self.rows {
            match prepared {
                None if new == stored => continue,
                None => out.row(schema, key, &stored, &new),
                Some(Prepared { document, base }) if new == document && stored == base => continue,
                // Earlier files took the row from `base` to `document`, and will land on top of `stored`. So take away
                // the keys of both, write all of the new ones, and count only the way from `stored`.
                Some(Prepared { document, base }) => {
                    for (gone, schema) in [(&document, schema), (&stored, stored_schema)] {
                        out.document(key, gone, Document::EMPTY);
                        out.pointers(schema, key, gone, Document::EMPTY);
                    }
                    out.document(key, Document::EMPTY, &new);
                    out.pointers(schema, key, Document::EMPTY, &new);
                    out.sums(key, &document, &base);
                    out.sums(key, &stored, &new);
                }
            }
            written.push(key);
        }
        written
    }

    fn holdings(&self) -> &'a Holdings {
        self.staged.map_or(self.now.holdings(), |staged| &staged.plan.holdings)
    }

    fn look_into(&mut self, key: RowKey) {
        let document = &self.rows[&key].new;
        self.has_wanderers |= has_wandered(document);
        self.to_follow.extend(Follow::after_move(key, document));
        if let Some(parent) = document.location().and_then(|location| location.parent) {
            self.new_children.entry(parent).or_default().push(key);
        }
    }

    fn load(&mut self, key: RowKey) -> Result<&mut Row> {
        let (now, staged) = (self.now, self.staged);
        Ok(match self.rows.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(read(now, staged, key)?),
        })
    }

    fn peek(&self, key: RowKey) -> Result<Document> {
        self.rows.get(&key).map_or_else(|| Ok(read(self.now, self.staged, key)?.new), |row| Ok(row.new.clone()))
    }

    /// Every row that may be a child of `parent`. Its own document says whether it still is.
    fn children(&self, parent: RowKey) -> Result<Vec<RowKey>> {
        let stored = self.now.scan_prefix(&keys::row(keys::CHILD, parent), 0).decoded(|key, _| row_key(key));
        let mut children = stored.collect::<Result<Vec<_>>>()?;
        if let Some(staged) = self.staged {
            children.extend(staged.children(parent)?);
        }
        children.extend(self.new_children.get(&parent).into_iter().flatten());
        Ok(children)
    }
}

fn read(now: &Snapshot, staged: Option<&Staged>, key: RowKey) -> Result<Row> {
    let stored = now.document(key)?;
    let prepared = staged.map(|staged| staged.prepared(key)).transpose()?.flatten();
    let mut new = stored.clone();
    if let Some(staged) = staged {
        new.join(prepared.as_ref().map_or_else(Document::default, |prepared| prepared.document.clone()));
        staged.plan.strip(key, &mut new);
    }
    Ok(Row { stored, prepared, new })
}
