//! Where a row has lived, and the arrivals that a change's rows stand for.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, HybridTimestamp, Location, RowKey, ScopeId, ScopeSet,
    Seq, TableId, Version, WriterId,
};
use smallvec::SmallVec;

use crate::moves::borders::border::raise;

/// A row's list of past scopes stops growing here. Each costs a record at every move, and a thief can list any.
const PAST_SCOPES_MAX: usize = 256;

type Scopes = SmallVec<[ScopeId; 4]>;

/// By the scope that the rows have lived in, and the one where they are.
#[derive(Clone, Default)]
pub(crate) struct Arrivals(pub(crate) BTreeMap<(ScopeId, ScopeId), Arrived>);

#[derive(Clone, Default)]
pub(crate) struct Arrived {
    pub(crate) at: BTreeMap<WriterId, Seq>,
    pub(crate) tables: BTreeSet<TableId>,
    /// The scopes out of which this very change has taken some of the rows.
    taken_from: BTreeSet<ScopeId>,
}

impl Arrived {
    /// Whether a node that knows only these scopes has itself taken a row out of another.
    pub(crate) fn is_fetched(&self, known: &ScopeSet) -> bool {
        self.taken_from.iter().any(|scope| !known.contains(*scope))
    }
}

impl Arrivals {
    /// Takes in a row whose cells all have their places. If this node has just written its location, it was `taken_from` a scope.
    pub(crate) fn add(
        &mut self,
        key: RowKey,
        row: &Document,
        has_returned: bool,
        taken_from: Option<ScopeId>,
    ) {
        let Some(home) = home_of_moved(key, row) else {
            return;
        };
        let mut origins = Scopes::from_iter(listed(row.cell_in(home, ColumnId::PAST_SCOPES)));
        // The list has these too, unless the row has not changed since an earlier release moved it.
        origins.extend(row.scopes_visited());
        origins.extend(birthplace(row));
        // No query shows a deleted row, so it lacks nothing.
        let taken_from = taken_from.filter(|_| !row.is_deleted());
        origins.extend(taken_from);
        origins.retain(|scope| *scope != home);
        // Another move out of its home may have raced this, and lost.
        origins.extend(has_returned.then_some(home));
        for origin in origins {
            let arrived = self.0.entry((origin, home)).or_default();
            arrived.tables.insert(key.table);
            arrived.taken_from.extend(taken_from);
            for column in [ColumnId::RELOCATION, ColumnId::PAST_SCOPES] {
                if let Some(cell) = row.cell_in(home, column) {
                    raise(&mut arrived.at, cell.place.writer, cell.place.position);
                }
            }
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        for (edge, arrived) in other.0 {
            let known = self.0.entry(edge).or_default();
            known.tables.extend(arrived.tables);
            known.taken_from.extend(arrived.taken_from);
            for (writer, position) in arrived.at {
                raise(&mut known.at, writer, position);
            }
        }
    }
}

/// Where the row lives, if that is on this node and the row has been given a new location.
pub(crate) fn home_of_moved(key: RowKey, row: &Document) -> Option<ScopeId> {
    row.cell(ColumnId::RELOCATION)?;
    row.scope()
        .filter(|_| key.table >= TableId::FIRST_USER && row.is_here())
}

/// Whether the cells that have no place yet give the row a location where it has been before: it comes back, or has a new parent.
pub(crate) fn is_returning(key: RowKey, row: &Document) -> bool {
    let Some(home) = home_of_moved(key, row) else {
        return false;
    };
    let is_new = |cell: &Cell| cell.place == Dot::PENDING;
    row.cell_in(home, ColumnId::RELOCATION).is_some_and(is_new)
        && !row.fragment(home).iter().all(is_new)
}

/// A new [list of past scopes](ColumnId::PAST_SCOPES) for the row's home, if the one there lacks any that this node knows of.
pub(crate) fn past_scopes(key: RowKey, row: &Document) -> Option<Cell> {
    let home = home_of_moved(key, row).filter(|_| row.cell(ColumnId::DELETED).is_none())?;
    let mut scopes = Scopes::from_iter(row.scopes_visited());
    for fragment in row.fragments() {
        scopes.extend(listed(
            row.cell_in(fragment[0].scope, ColumnId::PAST_SCOPES),
        ));
    }
    let birthplace = birthplace(row);
    scopes.retain(|scope| *scope != home && Some(*scope) != birthplace);
    scopes.sort_unstable();
    scopes.dedup();
    scopes.truncate(PAST_SCOPES_MAX);
    // The longer of two lists wins, so nodes that know the same write the same.
    let version = Version {
        time: HybridTimestamp::at(scopes.len() as u64),
        author: WriterId::MIN,
    };
    let there = row.cell_in(home, ColumnId::PAST_SCOPES);
    let is_news = !scopes.is_empty() && there.is_none_or(|there| there.version < version);
    is_news.then(|| Cell {
        scope: home,
        column: ColumnId::PAST_SCOPES,
        version,
        place: Dot::PENDING,
        erased: false,
        value: CellValue::from_iter(scopes.iter().flat_map(|scope| scope.0.to_be_bytes())),
        seal: None,
        edit: None,
    })
}

fn listed(list: Option<&Cell>) -> impl Iterator<Item = ScopeId> {
    let (ids, _) = list.map_or(&[][..], |cell| &cell.value).as_chunks();
    let ids = ids.iter().take(PAST_SCOPES_MAX);
    ids.map(|id| ScopeId(u64::from_be_bytes(*id)))
}

fn birthplace(row: &Document) -> Option<ScopeId> {
    Some(Location::decode(row.value(ColumnId::LOCATION)?)?.scope)
}
