//! What deriving needs to know of a table, worked out once for each version of the schema rather than for each row.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use siding_store::{BlobRef, Cell, ColumnId, Document};

use super::flaws;
use crate::schema::catalog::{Catalog, Constraint, Index, Oid, Table};
use crate::schema::keys::Link;
use crate::schema::scopes;

/// Those of one catalog. Each is made when the first of its table's rows is written.
#[derive(Default)]
pub(super) struct Plans(OnceLock<HashMap<Oid, OnceLock<Box<Plan>>>>);

impl Plans {
    /// `None` if there is no such table.
    #[inline]
    pub fn of(&self, catalog: &Catalog, table: Oid) -> Option<&Plan> {
        let unmade = || catalog.tables().map(|it| (it.oid, OnceLock::new()));
        let plan = self.0.get_or_init(|| unmade().collect()).get(&table)?;
        Some(plan.get_or_init(|| {
            let table = catalog.table(table).expect("the catalog has listed it");
            Box::new(Plan::new(catalog, table))
        }))
    }
}

pub(super) struct Plan {
    pub table: Arc<Table>,
    /// One for each of the table's indexes.
    pub indexes: Vec<IndexPlan>,
    /// The table's foreign keys, and then its [unenforced](scopes::unenforced_keys) ones.
    pub keys: Vec<KeyPlan>,
    /// The positions of the columns that are made of other cells than their own: generated ones and sums.
    composed: Vec<usize>,
    /// See [`flaws::watched_columns`].
    is_watched: Vec<bool>,
}

pub(super) struct IndexPlan {
    pub is_inverted: bool,
    /// The keys that point to it, enforced or not.
    pub referrers: Vec<KeyPlan>,
}

/// A [`Link`] that needs no catalog.
pub(super) struct KeyPlan {
    constraint: Arc<Constraint>,
    child: Arc<Table>,
    parent: Arc<Table>,
    index: Arc<Index>,
    pub decides_scope: bool,
    /// If it is enforced and its children [name their parents](Link::needs_notes), the cell in which they do.
    pub parent_cell: Option<ColumnId>,
}

impl KeyPlan {
    fn new(catalog: &Catalog, constraint: &Arc<Constraint>) -> Option<Self> {
        let link = catalog.link(constraint)?;
        Some(Self {
            constraint: Arc::clone(constraint),
            child: Arc::clone(link.child),
            parent: Arc::clone(link.parent),
            index: Arc::clone(link.parent.index(link.index.oid)?),
            decides_scope: link.decides_scope(),
            parent_cell: (link.is_enforced() && link.needs_notes()).then(|| link.parent_cell()),
        })
    }

    #[inline]
    pub fn link(&self) -> Link<'_> {
        Link {
            constraint: &self.constraint,
            key: self.constraint.foreign_key().expect("it has made a link"),
            child: &self.child,
            parent: &self.parent,
            index: &self.index,
        }
    }
}

impl Plan {
    fn new(catalog: &Catalog, table: &Arc<Table>) -> Self {
        let key_plan = |constraint| KeyPlan::new(catalog, constraint);
        let mut referrers = Vec::from_iter(catalog.references_to(table.oid));
        referrers.extend(scopes::unenforced_keys_to(catalog, table.oid));
        let mut referrers = Vec::from_iter(referrers.into_iter().filter_map(key_plan));
        let indexes = table.indexes.iter().map(|index| IndexPlan {
            is_inverted: index.is_inverted(),
            referrers: Vec::from_iter(referrers.extract_if(.., |it| it.index.oid == index.oid)),
        });
        let enforced = table.foreign_keys().map(|(constraint, _)| constraint);
        let keys = enforced.chain(scopes::unenforced_keys(table));

        let positions = 0..table.columns.len();
        let is_composed = |position: &usize| {
            let column = &table.columns[*position];
            column.generated.is_some() || column.has_been_sum()
        };
        Self {
            table: Arc::clone(table),
            indexes: indexes.collect(),
            keys: keys.filter_map(key_plan).collect(),
            composed: positions.filter(is_composed).collect(),
            is_watched: flaws::watched_columns(table),
        }
    }

    /// Finds the columns that may read otherwise in `new` than in `old`. Both are visible rows of this table.
    #[inline]
    pub fn compare(&self, old: &Document, new: &Document, changed: &mut ChangedColumns) {
        changed.positions.clear();
        changed.positions.extend(&self.composed);
        let cells = &self.table.layout.cells;
        if old.has_fragments() || new.has_fragments() {
            let differing = cells.iter().filter(|it| old.value(it.0) != new.value(it.0));
            changed.positions.extend(differing.map(|it| it.1));
            changed.may_change_flaws = true;
            return;
        }
        // A sum is made of rivals too.
        changed.may_change_flaws = !self.table.layout.sums.is_empty();
        visit_writes(old.cells(), new.cells(), |column, [before, after]| {
            let Ok(index) = cells.binary_search_by_key(&column, |it| it.0) else {
                changed.may_change_flaws = true;
                return;
            };
            let position = cells[index].1;
            if before.map(|it| &it.value) != after.map(|it| &it.value) {
                changed.positions.push(position);
            }
            let is_ordinary = |cell: Option<&Cell>| {
                cell.is_some_and(|it| {
                    !flaws::is_null(&it.value) && BlobRef::decode(&it.value).is_none()
                })
            };
            changed.may_change_flaws |=
                self.is_watched[position] || !is_ordinary(before) || !is_ordinary(after);
        });
        changed.may_change_flaws |= old.is_local() != new.is_local();
    }
}

/// How two versions of a row differ under one version of their table.
#[derive(Default)]
pub(super) struct ChangedColumns {
    positions: Vec<usize>,
    /// False only if both have the same flaws.
    pub may_change_flaws: bool,
}

impl ChangedColumns {
    /// Whether the columns at these `positions` certainly read the same in both.
    #[inline]
    pub fn spare(&self, positions: &[usize]) -> bool {
        !positions.iter().any(|it| self.positions.contains(it))
    }
}

/// Calls `visit` with each column that has another write in `new` than in `old`, and with the two. Each is one fragment.
#[inline]
fn visit_writes(
    mut old: &[Cell],
    mut new: &[Cell],
    mut visit: impl FnMut(ColumnId, [Option<&Cell>; 2]),
) {
    loop {
        let (column, cells) = match (old.first(), new.first()) {
            (Some(one), Some(other)) if one.column == other.column => {
                (old, new) = (&old[1..], &new[1..]);
                if (one.version, one.erased, &one.value)
                    == (other.version, other.erased, &other.value)
                {
                    continue;
                }
                (one.column, [Some(one), Some(other)])
            }
            (Some(gone), next) if next.is_none_or(|it| gone.column < it.column) => {
                (gone.column, [old.split_off_first(), None])
            }
            (_, Some(come)) => (come.column, [None, new.split_off_first()]),
            (_, None) => return,
        };
        visit(column, cells);
    }
}
