//! What is left out for plain rows would have done nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use proptest::prelude::*;
use siding_crdt::{
    Cell, ColumnId, Document, Dot, DotSet, FleetId, HybridTimestamp, Location, Record, RowId,
    RowKey, ScopeId, TableId, Version, WriterId,
};

use crate::gc::live_set::{LiveSet, Reach};
use crate::keys::Sink;
use crate::packs::arbitrary::documents;
use crate::write::chunk_merger::Joiner;
use crate::write::rewrite::{Rewriter, Rewritten};
use crate::write::staged::Plan;
use crate::{Options, Store, Unindexed};

const SCOPE: ScopeId = ScopeId(7);

/// The users' cells of `document`, put in one scope, and with a root if it is to be a whole row.
fn plain(document: Document, is_whole: bool) -> Document {
    let mut cells = document.into_all_cells();
    cells.retain(|cell| cell.column.is_user());
    cells.extend(is_whole.then(|| {
        Cell {
            scope: SCOPE,
            column: ColumnId::LOCATION,
            version: Version {
                time: HybridTimestamp::at(1),
                author: WriterId(1),
            },
            place: Dot::new(WriterId(1), 1),
            erased: false,
            value: Location {
                scope: SCOPE,
                parent: RowKey::from_bytes(&[1; RowKey::LEN]),
            }
            .encode(),
            seal: None,
            edit: None,
        }
    }));
    for cell in &mut cells {
        cell.scope = SCOPE;
    }
    Document::from_cells(cells)
}

/// That of a sender which has collected rows of the root's writer, and perhaps this one.
fn live_set(is_collected: bool) -> LiveSet {
    let (mut reach, mut gone) = (Reach::default(), DotSet::default());
    (reach.head, reach.horizon.position) = (9, 9);
    gone.insert_range((SCOPE, WriterId(1)), u64::from(!is_collected), 9);
    LiveSet::all_but(
        SCOPE,
        [(WriterId(1), reach)].into(),
        &gone,
        Default::default(),
    )
}

#[derive(Debug, Default, PartialEq)]
struct Keys(BTreeSet<(Vec<u8>, Option<Vec<u8>>)>);

impl Sink for Keys {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.insert((key.to_vec(), Some(value.to_vec())));
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.insert((key.to_vec(), None));
    }
}

fn written(fleet: FleetId, write: &dyn Fn(&mut Rewriter<Keys>)) -> Keys {
    let mut out = Rewriter::new(Keys::default(), fleet, None);
    write(&mut out);
    let (mut keys, totals) = out.finish();
    totals.write(&mut keys);
    keys
}

fn write_the_long_way(out: &mut Rewriter<Keys>, key: RowKey, old: &Document, new: &Document) {
    out.document(key, old, new);
    out.pointers(&Unindexed, key, old, new);
    out.sums(key, old, new);
    crate::gc::stub_receipts::record(key, old, new, &mut out.sink);
}

/// Its users' cells erased and a delete added, in `scope`. Its marks stay as they are, and so may whole items.
fn deleted_in(row: &Document, scope: ScopeId) -> Document {
    let mut cells = row.clone().into_all_cells();
    let Some(first) = cells.iter().find(|it| it.scope == scope).cloned() else {
        return row.clone();
    };
    let place = Dot::new(WriterId(77), 5);
    for cell in cells
        .iter_mut()
        .filter(|it| it.scope == scope && it.column.is_user() && !it.is_mark())
    {
        *cell = Cell {
            place,
            ..cell.erasure(scope, &[])
        };
    }
    cells.push(Cell {
        column: ColumnId::DELETED,
        place,
        edit: None,
        ..first
    });
    Document::from_cells(cells)
}

proptest! {
    #[test]
    fn any_row_is_summed_as_the_check_sums_it(
        row in documents(), change in documents(), scope in 0..2u64, is_plain: bool, is_system: bool,
    ) {
        let table = TableId(TableId::FIRST_USER.0 - u32::from(is_system));
        let key = RowKey::new(table, RowId(RowId::STEP));
        let (row, scope) = if is_plain { (plain(row, true), SCOPE) } else { (row, ScopeId(scope)) };
        let grave = deleted_in(&row, scope);
        let [joined, late] = [&row, &grave].map(|it| it.joined(change.clone()).unwrap_or_default());
        let states = [Document::EMPTY, &row, &grave, &joined, &late];
        for (old, new) in states.iter().flat_map(|old| states.map(|new| (*old, new))) {
            prop_assert_eq!(
                written(FleetId([1; 32]), &|out| out.row(&Unindexed, key, old, new)),
                written(FleetId([1; 32]), &|out| write_the_long_way(out, key, old, new))
            );
        }
    }
}

#[test]
fn the_short_way_gives_a_plain_row_what_the_long_way_does() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
    let (basis, table) = (store.snapshot(), TableId::FIRST_USER);
    let key = RowKey::new(table, store.new_row_id(table, SCOPE));
    let written = |write: &dyn Fn(&mut Rewriter<Keys>)| written(basis.fleet(), write);
    proptest!(|(old in prop::option::of(documents()), change in documents(), is_collected in any::<Option<bool>>())| {
        let mut plan = Plan::keeping(&basis);
        plan.live_sets.extend(is_collected.map(live_set));
        let change = plain(change, old.is_none());
        let old = old.map(|old| plain(old, true)).unwrap_or_default();
        let writers = crate::moves::authors::NewWriters::new(store.writers()[0]);
        let mut joiner = Joiner::new(&plan, &basis, BTreeSet::new(), writers);
        let scope = joiner.sieve.scope_of_plain_news(key, &old, &change).unwrap();
        prop_assert!(scope == Some(SCOPE) || change.rivals().iter().any(Cell::is_stub));
        let joined = joiner.join(key, &old, change.clone()).unwrap();
        prop_assert_eq!(&joined, &joiner.join_any(key, &old, change.clone()).unwrap());
        if joiner.is_stored_as_it_came(key, &old, &change).unwrap() {
            let ((new, _), mut record) = (joined.as_ref().unwrap(), Vec::new());
            change.encode(&mut record);
            let rows = [Rewritten { key, old: old.clone(), new: change.clone(), record: Some(Record(&record)) }];
            prop_assert_eq!(
                written(&|out| out.rows(&Unindexed, &rows)),
                written(&|out| out.row(&Unindexed, key, &old, new))
            );
        }
        // What is left of a collected row has an epitaph, which has no place yet.
        if let Some((new, _)) = joined.filter(|_| is_collected != Some(true)) {
            let long_way = written(&|out| write_the_long_way(out, key, &old, &new));
            prop_assert_eq!(written(&|out| out.row(&Unindexed, key, &old, &new)), long_way);
        }
    });
}
