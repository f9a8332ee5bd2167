//! Thieves who have a key that once had more scopes or rights than it has now.

use std::collections::HashSet;
use std::time::Duration;

use siding_members::{Caller, Refusal, Scopes};
use siding_store::{ColumnId, Location, RowId, RowKey, ScopeSet, Store, TableId};

use super::{Scene, lost_entries, photo};
use crate::node::{Node, eventually, open_store, scope, write};

const SCHEMA_ROW: RowKey = RowKey {
    table: TableId(1),
    row: RowId(7),
};

fn change_schema(store: &Store, text: &str) {
    let snapshot = store.snapshot();
    let mut draft = store.draft(&snapshot);
    let seen = snapshot.document(SCHEMA_ROW).unwrap();
    draft
        .update(SCHEMA_ROW, &seen, Location::GLOBAL, [(ColumnId(17), text)])
        .unwrap();
    store.commit(draft).unwrap();
}

fn schema(node: &Node) -> Option<String> {
    let document = node.store.snapshot().document(SCHEMA_ROW).unwrap();
    document
        .value(ColumnId(17))
        .map(|text| String::from_utf8_lossy(text).into_owned())
}

/// The stolen node was a depot, changed the schema, and was made a tablet of scope 3. Then a month passed on the depot,
/// or it was distrusted.
fn demoted(waits: bool) -> Scene {
    let depot = Node::founder();
    depot.put(2, "4", "secret");
    let former = depot.depot("stolen").ready();
    change_schema(&former.store, "honest");
    // It keeps its other scopes, and the right to deliver them, until they are safe without it.
    let saved = depot.store.snapshot();
    depot.network.note_backup(&saved, &HashSet::new()).unwrap();
    drop(saved);
    depot
        .network
        .membership()
        .set_scopes("stolen", &Scopes::only(["3"]))
        .unwrap();
    let member = || {
        depot
            .network
            .membership()
            .roster()
            .member(former.store.node())
            .unwrap()
            .unwrap()
    };
    eventually("it has said that it is done", || {
        member().lapses_at.is_some()
    });
    let folder = former.stop();
    let depot = match waits {
        true => depot
            .stop()
            .ahead_by(Duration::from_secs(31 * 86_400))
            .ready(),
        false => depot
            .network
            .membership()
            .distrust("stolen")
            .map(|()| depot)
            .unwrap(),
    };
    let honest = depot.tablet("honest", &["3"]).ready();
    assert_eq!(schema(&honest).unwrap(), "honest");
    Scene {
        stolen: open_store(folder.folder.path()),
        depot,
        honest,
        folder,
    }
}

#[test]
fn it_cannot_write_in_a_scope_that_it_once_had() {
    for scene in [true, false].map(demoted) {
        scene.widen();
        write(&scene.stolen, &[(5, "4", "planted")]).unwrap();
        write(&scene.stolen, &[(6, "3", "its own")]).unwrap();
        eventually("its own scope is synced", || {
            _ = scene.sync(ScopeSet::Everything, Duration::from_secs(2));
            scene.depot.has(6)
        });
        assert!(!scene.depot.has(5) && scene.stolen.snapshot().holdings().contains(scope("4")));
        scene.assert_unharmed();
    }
}

#[test]
fn a_former_depot_cannot_change_the_schema() {
    for scene in [true, false].map(demoted) {
        scene.sync_own_scope().unwrap();
        change_schema(&scene.stolen, "forged");
        assert!(scene.sync_own_scope().unwrap_err().contains("lapsed"));
        assert_eq!(schema(&scene.depot).unwrap(), "honest");
        scene.assert_unharmed();
    }
}

#[test]
fn a_former_depot_cannot_list_a_lost_attachment() {
    for scene in [true, false].map(demoted) {
        scene.sync_own_scope().unwrap();
        scene.stolen.note_lost_blobs(&[(photo(), true)]).unwrap();
        assert!(scene.sync_own_scope().unwrap_err().contains("lapsed"));
        assert_eq!(lost_entries(&scene.depot), 0);
        scene.assert_unharmed();
    }
}

/// A depot lists lost attachments by itself, so the tablet that has heard of one has done nothing odd.
#[test]
fn a_tablet_delivers_its_work_along_with_a_distrusted_depots_lost_attachment() {
    let depot = Node::founder();
    let other = depot.depot("other").ready();
    let tablet = depot.tablet("tablet", &["3"]).ready().stop();
    other.sync();
    let other = other.stop().peers(&[]).listening().ready();
    other.store.note_lost_blobs(&[(photo(), true)]).unwrap();
    let tablet = tablet.peers(&[other.address()]).ready();
    eventually("the tablet has the entry", || lost_entries(&tablet) == 1);
    drop(other);
    tablet.put(3, "3", "honest work");
    let membership = depot.network.membership();
    membership.revoke("other").unwrap();
    membership.distrust("other").unwrap();
    let _tablet = tablet.stop().peers(&[depot.address()]).ready();
    eventually("the depot has both", || {
        depot.has(3) && lost_entries(&depot) == 1
    });
}

#[test]
fn a_former_depot_cannot_invite() {
    let depot = Node::founder();
    let former = depot.depot("former").ready();
    // It signs as it would with altered software: without having heard.
    let former = former.stop().peers(&[]).ready();
    depot
        .network
        .membership()
        .set_scopes("former", &Scopes::only(["3"]))
        .unwrap();
    depot.network.membership().distrust("former").unwrap();
    let newcomer = former.depot("newcomer").ready();
    let credential = newcomer.network.membership().roster().credential().unwrap();
    let verdict =
        depot
            .network
            .membership()
            .admit(newcomer.store.node(), &credential, Caller::Peer);
    assert_eq!(verdict.unwrap().unwrap_err(), Refusal::UnknownIssuer);
}

#[test]
fn what_a_stolen_depot_signs_is_not_taken_from_a_tablet_but_all_depots_agree() {
    let founder = Node::founder();
    let links = [(); 3].map(|()| founder.link());
    let stolen = founder.depot("stolen").peers(&[links[0].address()]).ready();
    let tablet = founder
        .tablet("tablet", &["3"])
        .peers(&[links[1].address(), stolen.address()])
        .ready();
    let other = founder
        .depot("other")
        .peers(&[links[2].address(), stolen.address()])
        .ready();
    other.sync();
    tablet.sync();
    links.iter().for_each(|link| link.cut());
    founder.network.membership().revoke("stolen").unwrap();
    founder.network.membership().distrust("stolen").unwrap();
    change_schema(&stolen.store, "late");
    eventually("those who have not heard take it", || {
        schema(&tablet).and(schema(&other)).is_some()
    });
    drop(stolen);

    links[1].heal();
    founder.reports_error("lapsed");
    assert_eq!(schema(&founder), None);
    links[2].heal();
    tablet.put(1, "3", "not lost");
    eventually("they agree", || schema(&founder).is_some() && other.has(1));
}
