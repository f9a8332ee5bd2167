//! Scopes that change, and batches that wait for other scopes.

use std::time::Duration;

use siding_fleet::Link;
use siding_members::Scopes;
use siding_store::{Publication, VersionVector};

use crate::node::{Node, eventually, row, scope, write};

#[test]
fn a_tablet_that_is_moved_to_another_region_first_delivers_its_last_writes() {
    let depot = Node::founder();
    depot.put(1, "3", "old region");
    depot.put(2, "4", "new region");
    let link = depot.link();
    let tablet = depot
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .ready();
    assert_eq!(
        write(&tablet.store, &[(9, "4", "too soon")])
            .unwrap_err()
            .sqlstate(),
        "42501"
    );
    link.cut();
    tablet.put(3, "3", "not yet delivered");
    depot
        .network
        .membership()
        .set_scopes("tablet", &Scopes::only(["4"]))
        .unwrap();
    link.heal();
    eventually("the tablet has changed region", || {
        tablet.has(2) && !tablet.has(1) && !tablet.has(3)
    });
    assert!(depot.has(3));
    assert_eq!(
        write(&tablet.store, &[(9, "3", "too late")])
            .unwrap_err()
            .sqlstate(),
        "42501"
    );
    eventually("it may write in its new region", || {
        write(&tablet.store, &[(4, "4", "text")]).is_ok()
    });
    tablet.sync();
    // A newcomer accepts what the tablet wrote in a scope that it no longer has.
    assert!(depot.depot("newcomer").ready().has(3));
}

#[test]
fn a_tablet_gives_a_scope_up_to_a_regional_depot_only_if_it_calls_no_other_depot() {
    let founder = Node::founder();
    let regional = founder.tablet("regional", &["3", "4"]).listening().ready();
    let link = founder.link();
    let [near, far] = [
        ("near", &[regional.address(), link.address()][..]),
        ("far", &[regional.address()]),
    ]
    .map(|(name, peers)| founder.tablet(name, &["3"]).peers(peers).ready());
    near.put(1, "3", "text");
    near.sync();
    far.sync();
    link.cut();
    for name in ["near", "far"] {
        founder
            .network
            .membership()
            .set_scopes(name, &Scopes::only(["4"]))
            .unwrap();
    }
    founder.put(2, "4", "text");
    eventually("both have the new region, and one has only that", || {
        near.has(2) && far.has(2) && !far.has(1)
    });
    assert!(near.has(1));
    link.heal();
    eventually("the other has given the old one to the depot", || {
        !near.has(1)
    });
}

/// The tablet hears through its only peer that it is to move, and that peer has no link to the depot.
fn tablet_that_is_moved_behind_a_mate() -> (Node, Link, Node, Node) {
    let depot = Node::founder();
    depot.put(2, "4", "new region");
    let uplink = depot.link();
    let mate = depot.tablet("mate", &["3", "4"]).peers(&[uplink.address()]);
    let mate = mate.listening().ready();
    let link = mate.link();
    let tablet = depot.tablet("tablet", &["3"]).peers(&[link.address()]);
    let tablet = tablet.ready();
    tablet.sync();
    mate.sync();
    link.cut();
    tablet.put(3, "3", "the last write");
    let membership = depot.network.membership();
    membership
        .set_scopes("tablet", &Scopes::only(["4"]))
        .unwrap();
    mate.sync();
    uplink.cut();
    let tablet = tablet.stop().peers(&[mate.address()]).ready();
    eventually("the tablet has its new region", || {
        tablet.has(2) && mate.has(3)
    });
    tablet.sync();
    // Time for a hand-over that must not happen.
    std::thread::sleep(Duration::from_secs(2));
    (depot, uplink, mate, tablet)
}

#[test]
fn the_last_writes_in_a_scope_outlive_the_mate_that_was_to_deliver_them() {
    let (depot, _uplink, mate, tablet) = tablet_that_is_moved_behind_a_mate();
    drop(mate);
    let tablet = tablet.stop().peers(&[depot.address()]).ready();
    eventually("the depot has the last write", || depot.has(3));
    eventually("the tablet has given the scope up", || !tablet.has(3));
}

#[test]
fn a_tablet_gives_a_scope_up_through_a_mate_once_a_depot_has_its_last_writes() {
    let (depot, uplink, _mate, tablet) = tablet_that_is_moved_behind_a_mate();
    uplink.heal();
    eventually("the tablet has given the scope up", || !tablet.has(3));
    assert!(depot.has(3));
}

/// Two honest mates play one thief. One takes the rows and never delivers them. The other carries the
/// depot's statement, for which the depot has been given the head alone.
fn tablet_that_has_given_a_scope_up_to_a_thief() -> (Node, Node, [Node; 2]) {
    let depot = Node::founder();
    depot.put(2, "4", "new region");
    let relay = depot.tablet("relay", &["4"]).listening().ready();
    let taker = depot.tablet("taker", &["3"]).listening().ready();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    taker.sync();
    let taker = taker.stop().peers(&[]).ready();
    let tablet = tablet.stop().peers(&[]).ready();
    tablet.put(3, "3", "the last write");
    let lane = (scope("3"), tablet.store.writers()[0]);
    let head = tablet.store.snapshot().head(lane.0, lane.1);
    let mut head = head.unwrap().unwrap();
    tablet.store.sign_head(lane.0, &mut head);
    let heads = Publication::new(Vec::new(), VersionVector::from([(lane, head)]));
    depot.store.publish(heads).unwrap();
    let membership = depot.network.membership();
    membership
        .set_scopes("tablet", &Scopes::only(["4"]))
        .unwrap();

    let mates = [relay.address(), taker.address()];
    let tablet = tablet.stop().peers(&mates).ready();
    eventually("the tablet has given the scope up", || {
        !tablet.store.snapshot().shown_scopes().contains(lane.0)
    });
    (depot, tablet, [relay, taker])
}

#[test]
fn the_last_writes_in_a_scope_outlive_a_mate_that_relays_only_their_head() {
    let (depot, tablet, thief) = tablet_that_has_given_a_scope_up_to_a_thief();
    drop(thief);
    let tablet = tablet.stop().peers(&[depot.address()]).ready();
    tablet.sync();
    assert!(depot.has(3), "the last write is on no node");
    eventually("the tablet has deleted its copy", || {
        !tablet.store.snapshot().holdings().contains(scope("3"))
    });
}

/// This taker sends the row back with the new copy of the scope, but a thief need not.
#[test]
fn the_last_writes_in_a_scope_that_is_given_back_outlive_such_a_mate() {
    let (depot, tablet, _thief) = tablet_that_has_given_a_scope_up_to_a_thief();
    let membership = depot.network.membership();
    membership
        .set_scopes("tablet", &Scopes::only(["3", "4"]))
        .unwrap();
    eventually("the tablet shows the scope again", || tablet.has(3));
    let snapshot = tablet.store.snapshot();
    let writer = snapshot.document(row(3, "3")).unwrap().cells()[0]
        .place
        .writer;
    let was_dropped = !snapshot.dropped_heads(writer).unwrap().is_empty();
    assert!(
        depot.has(3) || !was_dropped,
        "the last write was only on the mate"
    );
}

#[test]
fn a_scope_that_was_given_up_through_a_mate_can_be_given_back_through_it() {
    let (depot, uplink, _mate, tablet) = tablet_that_is_moved_behind_a_mate();
    uplink.heal();
    eventually("the tablet has given the scope up", || !tablet.has(3));
    tablet.sync();
    assert_eq!(tablet.peer().last_error, None);
    depot.put(5, "3", "written meanwhile");
    let membership = depot.network.membership();
    membership
        .set_scopes("tablet", &Scopes::only(["3"]))
        .unwrap();
    eventually("the tablet is back in its first region", || {
        tablet.has(3) && tablet.has(5) && !tablet.has(2)
    });
    tablet.sync();
}

#[test]
fn the_last_writes_of_an_old_folder_are_taken_within_a_month_and_later_if_an_administrator_says_so()
{
    let depot = Node::founder();
    let folder = depot.tablet("tablet", &["3"]).ready().stop();
    let [early, late] = [1, 2].map(|number| {
        let copy = folder.copy().peers(&[]).ready();
        copy.put(number, "3", "written offline in an old copy");
        copy.stop().peers(&[depot.address()])
    });
    let move_it = |depot: &Node| {
        depot
            .network
            .membership()
            .set_scopes("tablet", &Scopes::only(["4"]))
            .unwrap()
    };
    move_it(&depot);
    let tablet = folder.ready();
    let member = || {
        depot
            .network
            .membership()
            .roster()
            .member(tablet.store.node())
            .unwrap()
            .unwrap()
    };
    eventually("it has said that it is done", || {
        member().lapses_at.is_some()
    });
    drop(tablet);
    let early = early.ready();
    eventually("the first copy has handed over", || {
        depot.has(1) && !early.has(1)
    });
    drop(early);

    let month = Duration::from_secs(31 * 86_400);
    let (depot, late) = (
        depot.stop().ahead_by(month).ready(),
        late.ahead_by(month).ready(),
    );
    late.reports_error("lapsed");
    assert!(late.has(2) && !depot.has(2));
    move_it(&depot);
    eventually("the second has too", || depot.has(2) && !late.has(2));
}

#[test]
fn a_tablet_that_is_given_everything_can_invite() {
    let founder = Node::founder();
    founder.put(1, "4", "text");
    let promoted = founder.tablet("promoted", &["3"]).listening().ready();
    founder
        .network
        .membership()
        .set_scopes("promoted", &Scopes::Everything)
        .unwrap();
    eventually("it holds everything", || promoted.has(1));
    let depot = promoted.depot("depot").ready();
    assert!(depot.tablet("tablet", &["4"]).ready().has(1));
}

#[test]
fn a_held_back_batch_is_reported_and_can_be_released() {
    let founder = Node::founder();
    let link = founder.link();
    let depot = founder.depot("depot").peers(&[link.address()]).ready();
    let tablet = founder.tablet("tablet", &["3"]).ready();
    depot.sync();
    link.cut();
    write(
        &founder.store,
        &[(1, "3", "one half"), (2, "4", "the other half")],
    )
    .unwrap();
    tablet.sync();
    drop(founder);

    let tablet = tablet.stop().peers(&[depot.address()]).ready();
    depot.reports_error("held back");
    tablet.reports_error("holds a batch of ours back");
    assert!(!depot.has(1));
    assert!(depot.network.release("tablet").unwrap());
    eventually("the half is shown", || depot.has(1));
    assert!(
        !depot
            .network
            .membership()
            .roster()
            .releases()
            .unwrap()
            .is_empty()
    );
    tablet.sync();
}
