//! Writing the lists of `read/authors.rs`, along with the copies that need them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_crdt::version_vector::is_covered;
use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, HybridTimestamp, Origin, ScopeId, Version,
    VersionVector, WriterId,
};
use siding_disk::Result;

use crate::read::authors::{AUTHORS_MAX, entries, listed_author};
use crate::read::snapshot::Snapshot;

/// The writers that one change knows of, besides those with stored heads.
#[derive(Clone)]
pub(crate) struct NewWriters {
    own: WriterId,
    arriving: Arc<BTreeMap<(ScopeId, WriterId), Arriving>>,
}

/// These fields of a head that the change brings.
#[derive(Clone)]
struct Arriving {
    origin: Origin,
    latest: u64,
    undecided: Vec<u64>,
}

impl NewWriters {
    /// `own` places the change's copies, and so gets a head wherever they go.
    pub(crate) fn new(own: WriterId) -> Self {
        let arriving = Arc::default();
        Self { own, arriving }
    }

    pub(crate) fn add(&mut self, heads: &VersionVector) {
        let all = Arc::make_mut(&mut self.arriving);
        for (lane, head) in heads {
            let arriving = Arriving {
                origin: head.origin,
                latest: head.latest,
                undecided: head.undecided.clone(),
            };
            all.insert(*lane, arriving);
        }
    }

    /// Whether the heads in `scope` cover the transaction `write` once the change is made.
    pub(crate) fn cover(&self, now: &Snapshot, scope: ScopeId, write: Version) -> Result<bool> {
        let arriving = self.arriving.get(&(scope, write.author));
        if arriving.is_some_and(|it| is_covered(write, it.latest, &it.undecided)) {
            return Ok(true);
        }
        let stored = now.head(scope, write.author)?;
        Ok(stored.is_some_and(|head| head.covers(write)))
    }

    fn origin(&self, now: &Snapshot, scope: ScopeId, writer: WriterId) -> Result<Option<Origin>> {
        match self.arriving.get(&(scope, writer)) {
            Some(arriving) => Ok(Some(arriving.origin)),
            None => Ok(now.head(scope, writer)?.map(|head| head.origin)),
        }
    }

    /// The origin that a node which has only `home` lacks for a write with this `version`, if there is one and it is known here.
    fn origin_to_list(
        &self,
        now: &Snapshot,
        (row, home): (&Document, ScopeId),
        version: Version,
    ) -> Result<Option<Origin>> {
        if let Some(origin) = listed_author(row, version) {
            return Ok(Some(origin));
        }
        for writer in version.sources().map(|it| it.author) {
            if writer == self.own
                || self.origin(now, home, writer)?.is_some()
                || self.origin(now, ScopeId::GLOBAL, writer)?.is_some()
            {
                break;
            }
            for fragment in row.fragments() {
                if let Some(origin) = self.origin(now, fragment[0].scope, writer)? {
                    return Ok(Some(origin));
                }
            }
        }
        Ok(None)
    }

    /// A new list for `home`, if `row` has copies there with no place yet whose writers it lacks. Two nodes can each write one
    /// with different entries, so a list that is there is also mended.
    pub(crate) fn list(
        &self,
        now: &Snapshot,
        row: &Document,
        home: ScopeId,
    ) -> Result<Option<Cell>> {
        let has_list = row.cell_in(home, ColumnId::AUTHORS).is_some();
        if !has_list && values_in(row, home).all(|it| it.place != Dot::PENDING) {
            return Ok(None);
        }
        self.complete_list(now, row, home)
    }

    /// `None` if the list in `home` has every writer that it needs.
    fn complete_list(&self, now: &Snapshot, row: &Document, home: ScopeId) -> Result<Option<Cell>> {
        let there = row.cell_in(home, ColumnId::AUTHORS);
        let (mut asked, mut needed) = (BTreeSet::new(), BTreeMap::new());
        for cell in values_in(row, home).filter(|it| it.version.author != it.place.writer) {
            if asked.insert(cell.version.author)
                && let Some(origin) = self.origin_to_list(now, (row, home), cell.version)?
            {
                needed.insert(origin.writer(), origin);
            }
        }
        let needed = || needed.values().take(AUTHORS_MAX);
        if needed().all(|origin| entries(there).any(|it| it == *origin)) {
            return Ok(None);
        }
        Ok(Some(list_after(there, home, needed().copied())))
    }
}

/// The list that takes the place of the one that is `there` in `home`.
fn list_after(there: Option<&Cell>, home: ScopeId, authors: impl Iterator<Item = Origin>) -> Cell {
    let bytes = |it: Origin| it.node.0.into_iter().chain(it.nonce.to_be_bytes());
    // Its time only counts up, so nodes that know the same write the same.
    let earlier = there.map_or(0, |it| it.version.time.micros);
    Cell {
        scope: home,
        column: ColumnId::AUTHORS,
        version: Version {
            time: HybridTimestamp::at(earlier.saturating_add(1)),
            author: WriterId::MIN,
        },
        place: Dot::PENDING,
        erased: false,
        value: CellValue::from_iter(authors.flat_map(bytes)),
        seal: None,
        edit: None,
    }
}

fn values_in(row: &Document, scope: ScopeId) -> impl Iterator<Item = &Cell> {
    (row.all_cells_in(scope)).filter(|it| it.column.is_user() && !it.erased && !it.is_mark())
}

impl Snapshot {
    /// Has a `change` to the row `stored`, which is committed in its `author`'s stead, name that wherever no head does.
    pub fn list_author(
        &self,
        author: Origin,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        for home in Vec::from_iter(change.scopes()) {
            let there = stored.cell_in(home, ColumnId::AUTHORS);
            if values_in(change, home).next().is_some()
                && self.head(home, author.writer())?.is_none()
                && entries(there).all(|it| it != author)
            {
                let authors = entries(there).take(AUTHORS_MAX - 1).chain([author]);
                change.join_cell(list_after(there, home, authors));
            }
        }
        Ok(())
    }

    /// The list that a row lacks because a release before 0.5.0 has moved it.
    pub fn missing_list_of_authors(&self, row: &Document) -> Result<Option<Cell>> {
        match row.scope().filter(|_| row.has_fragments()) {
            Some(home) => NewWriters::new(WriterId::MIN).complete_list(self, row, home),
            None => Ok(None),
        }
    }

    /// The list for the `copy` that a row gets in `home`, under a new id. That has no fragment in the scope where `original` was written.
    pub(crate) fn list_of_authors_of_copy(
        &self,
        original: &Document,
        (copy, home): (&Document, ScopeId),
    ) -> Result<Option<Cell>> {
        let unplaced = copy.all_cells().map(|cell| Cell {
            place: Dot::PENDING,
            ..cell.clone()
        });
        let both = Document::from_cells(original.all_cells().cloned().chain(unplaced).collect());
        NewWriters::new(WriterId::MIN).complete_list(self, &both, home)
    }
}
