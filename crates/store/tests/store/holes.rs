//! What a node concludes from the lack of a row that a salvage may have lost.

use siding_store::*;

use crate::damage::{
    catch_up, collect, lose_newest_table, repair, salvaged_depot_and_offline_node,
};
use crate::node::*;

const FIRST: ScopeId = ScopeId(7);
const SECOND: ScopeId = ScopeId(8);

fn row(node: &Node, key: RowKey) -> Document {
    node.store.snapshot().document(key).unwrap()
}

/// Leaves a node as a salvage would that could not read the row `key` in `scope`.
fn lose(node: &Node, scope: ScopeId, key: RowKey) {
    let mut places = DotSet::default();
    for (scope, place) in row(node, key).places() {
        places.insert(scope, place);
    }
    node.store.lose_rows([key].into()).unwrap();
    let name = RowId::named(&[b"holes", &scope.0.to_be_bytes()]);
    let cells = [(ColumnId(1 << 16), postcard::to_stdvec(&places).unwrap())];
    let holes = RowKey::new(TableId(25), name);
    node.commit(|draft, _| draft.insert(holes, Location::of(scope), cells).unwrap());
}

/// An `UPDATE`, which is kept if it loses.
fn edit(node: &Node, key: RowKey, value: u64) {
    let (seen, value) = (row(node, key), value.to_be_bytes());
    let (location, values) = (
        seen.location().unwrap(),
        [(RIGHT, value, Assignment::Change)],
    );
    node.commit(|draft, _| (draft.assign(key, &seen, location, values, &|_, _| false)).unwrap());
}

/// The update that is listed as lost to the row's delete.
fn late_value(node: &Node, key: RowKey) -> Option<u64> {
    let row = row(node, key);
    assert!(row.is_deleted());
    let cell = row.cell(RIGHT)?;
    (!cell.erased && !row.was_seen_by_delete(cell)).then(|| number(&row, RIGHT))
}

/// All items of `peer`, with no promise that it knows of every delete.
fn take_over(node: &Node, peer: &Node) {
    let mut batch = node.store.batch();
    for item in (peer.store.snapshot()).items(ScopeId::GLOBAL, Dot::MIN..=Dot::MAX) {
        batch.add(item.unwrap()).unwrap();
    }
    let publication = Publication::new(vec![batch], VersionVector::new());
    node.store.publish(publication).unwrap();
}

/// CREW-10.
#[test]
fn a_hand_over_fills_holes_and_brings_no_collected_row_back() {
    let (depot, offline, keys) = salvaged_depot_and_offline_node();
    let deleted = *depot.rows().first_key_value().unwrap().0;
    collect(&depot, &[deleted]);
    take_over(&depot, &offline);
    assert!(row(&depot, deleted).is_empty());
    assert_eq!(depot.rows().len(), keys.len() - 1);
    depot.assert_sound();
}

#[test]
fn a_hand_over_lists_no_lost_update_of_a_row_that_has_been_collected_since() {
    let (depot, tablet) = (Node::depot(), Node::depot());
    let key = depot.insert(Location::GLOBAL, 1)[0];
    depot.set(&[key], RIGHT, 7);
    tablet.pull(&depot);
    lose(&depot, ScopeId::GLOBAL, key);
    take_over(&depot, &tablet);
    assert_eq!(depot.rows(), tablet.rows());
    collect(&depot, &[key]);
    take_over(&depot, &tablet);
    assert!(row(&depot, key).is_empty());
}

/// The tablet has yet to hear of the delete.
fn depot_that_has_lost_a_late_update() -> (Node, Node, RowKey) {
    let (depot, tablet) = (Node::depot(), Node::depot());
    let key = depot.insert(Location::GLOBAL, 1)[0];
    tablet.pull(&depot);
    collect(&depot, &[key]);
    edit(&tablet, key, 7);
    depot.pull(&tablet);
    assert_eq!(late_value(&depot, key), Some(7));
    lose(&depot, ScopeId::GLOBAL, key);
    (depot, tablet, key)
}

/// WITNESS-1.
#[test]
fn a_live_set_takes_no_late_update_that_its_sender_has_lost() {
    let (depot, tablet, key) = depot_that_has_lost_a_late_update();
    catch_up(&tablet, &depot);
    assert_eq!(late_value(&tablet, key), Some(7));
}

/// WITNESS-2.
#[test]
fn a_repair_erases_no_late_update_that_comes_after_its_rows_epitaph() {
    let (depot, tablet, key) = depot_that_has_lost_a_late_update();
    catch_up(&tablet, &depot);
    depot.pull(&tablet);
    assert!(has_epitaph(&row(&depot, key)));
    repair(&depot, &tablet);
    tablet.pull(&depot);
    assert_eq!(
        [&depot, &tablet].map(|it| late_value(it, key)),
        [Some(7); 2]
    );
}

/// WITNESS-3. The lost file has the head that carries the second collection, so the salvage can make no live set.
#[test]
fn a_salvage_that_deletes_a_row_anew_spares_the_late_update_that_it_had() {
    let (node, stale) = (Node::depot(), Node::depot());
    let keys = node.insert(Location::GLOBAL, 10);
    stale.pull(&node);
    collect(&node, &keys[..1]);
    edit(&stale, keys[0], 7);
    node.pull(&stale);
    let node = node.restart();
    collect(&node, &keys[1..2]);
    let node = lose_newest_table(node, |_| ());
    node.pull(&stale);
    node.store.salvage(&ScopeSet::Everything).unwrap();
    assert_eq!(node.rows().len(), 8);
    assert_eq!(late_value(&node, keys[0]), Some(7));
}

/// DESIGN-3. The horizon covers the insert, since a later row has been collected.
#[test]
fn a_row_that_moves_over_a_hole_still_shows_in_its_new_scope() {
    let (depot, mover) = (Node::depot(), Node::depot());
    let tablet = Node::new(ScopeSet::only([ScopeId::GLOBAL, SECOND]), 512);
    let keys = depot.insert(Location::of(FIRST), 2);
    collect(&depot, &keys[1..]);
    catch_up(&mover, &depot);
    lose(&depot, FIRST, keys[0]);
    mover.relocate(keys[0], Location::of(SECOND));
    depot.pull(&mover);
    tablet.pull(&depot);
    assert_eq!(tablet.rows(), mover.rows());
}

/// STORE-407. In the middle of a salvage a root can be missing with no hole to show for it.
#[test]
fn a_row_that_moves_with_no_root_is_not_marked_outside_a_horizon() {
    let (depot, mover) = (Node::depot(), Node::depot());
    let tablet = Node::new(ScopeSet::only([ScopeId::GLOBAL, SECOND]), 512);
    let key = depot.insert(Location::of(FIRST), 1)[0];
    mover.pull(&depot);
    depot.store.lose_rows([key].into()).unwrap();
    mover.relocate(key, Location::of(SECOND));
    depot.pull(&mover);
    assert!(!row(&depot, key).has_root());
    tablet.pull(&depot);
    assert_eq!(tablet.rows(), mover.rows());
}

/// STORE-408. The mark is the one that a salvage by 0.7.0 wrote, and only the tablet lacks the root that refutes it.
#[test]
fn an_earlier_releases_mark_neither_erases_nor_hides_a_late_update() {
    let (depot, deleter) = (Node::depot(), Node::depot());
    let tablet = Node::new(ScopeSet::only([ScopeId::GLOBAL, SECOND]), 512);
    let key = depot.insert(Location::of(FIRST), 1)[0];
    deleter.pull(&depot);
    deleter.delete(key);
    edit(&depot, key, 7);
    depot.relocate(key, Location::of(SECOND));
    let alive = row(&depot, key);
    depot.pull(&deleter);
    tablet.pull(&depot);
    assert_eq!(late_value(&tablet, key), Some(7));

    let guess = Cell {
        scope: SECOND,
        column: ColumnId::ROOTLESS,
        version: Version {
            time: HybridTimestamp::at(1),
            author: WriterId(0),
        },
        value: alive.digests(),
        ..alive.cell(ColumnId::LOCATION).unwrap().clone()
    };
    let guess = Document::from_cells(vec![guess]);
    tablet.commit(|draft, _| draft.adopt(key, guess).unwrap());
    depot.pull(&tablet);
    assert_eq!(
        [&depot, &tablet].map(|it| late_value(it, key)),
        [Some(7); 2]
    );
}
