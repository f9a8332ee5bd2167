//! When a node answers: empty, old and cloned folders.

use siding_fleet::Profile;
use siding_members::Scopes;
use siding_net::Strict;

use crate::node::{Node, Stopped, eventually};

#[test]
fn a_node_that_reaches_nobody_answers_from_what_it_has() {
    let depot = Node::founder();
    depot.put(1, "3", "text");
    let tablet = depot.tablet("tablet", &["3"]).ready().stop();
    drop(depot);
    let tablet = tablet.ready();
    assert!(tablet.has(1));
    let report = tablet.peer();
    assert!(report.name.as_deref() == Some("founder") && !report.connected);
}

#[test]
fn an_old_folder_gets_back_all_that_it_once_had_before_it_answers() {
    let depot = Node::founder();
    let link = depot.link();
    let tablet = depot
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .ready()
        .stop();
    let backup = tablet.copy();
    let tablet = tablet.ready();
    // None of it is the tablet's own work, so only the count of its starts can give the old folder away.
    let texts: Vec<String> = (0..20_000)
        .map(|_| format!("{:x}", rand::random::<u128>()))
        .collect();
    let rows: Vec<_> = texts
        .iter()
        .zip(0..)
        .map(|(text, number)| (number, "3", text.as_str()))
        .collect();
    crate::node::write(&depot.store, &rows).unwrap();
    tablet.sync();
    drop(tablet);

    link.set_profile(Profile {
        bits_per_second: Some(1_000_000),
        ..Profile::POOR
    });
    let restored = backup.start();
    eventually("it knows that it is old", || {
        restored
            .network
            .readiness()
            .is_err_and(|reason| reason.contains("older"))
    });
    eventually("it answers", || restored.network.readiness().is_ok());
    assert!(restored.has(0) && restored.has(19_999));
}

#[test]
fn an_old_depot_is_told_so_by_a_tablet_that_calls() {
    let depot = Node::founder();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    let stopped = depot.stop();
    let backup = stopped.copy();
    let depot = stopped.ready();
    depot.put(1, "3", "after the backup");
    tablet.sync();
    drop(depot.stop());
    assert!(backup.ready().has(1));
}

/// A link on which [`write_backlog`] takes minutes.
const CRAWLING: Profile = Profile {
    bits_per_second: Some(64_000),
    ..Profile::PERFECT
};

fn write_backlog(node: &Node, scope: &str, first_number: u32) {
    let texts = Vec::from_iter((0..100_000).map(|_| format!("{:x}", rand::random::<u128>())));
    let numbered = texts.iter().zip(first_number..);
    let rows = Vec::from_iter(numbered.map(|(text, number)| (number, scope, text.as_str())));
    crate::node::write(&node.store, &rows).unwrap();
}

/// A copy of the folder of `node`, which has met its peers again since. It is strict, so that it waits for them however
/// slow the machine is.
fn old_copy_of(node: Stopped) -> Stopped {
    let mut copy = node.copy();
    let node = node.ready();
    eventually("it has met its peers", || {
        let peers = node.network.peers();
        peers.iter().all(|peer| peer.connected)
    });
    drop(node.stop());
    copy.config.strict = Some(Strict::default());
    copy
}

/// Otherwise a depot whose tablets come and go would never find a moment when none is sending.
#[test]
fn an_old_folder_catches_up_with_each_peer_only_once() {
    let depot = Node::founder();
    let crew = depot.tablet("crew", &["4"]).listening().ready();
    let (to_depot, to_crew) = (depot.link(), crew.link());
    let hub = depot.tablet("hub", &["3", "4"]).ready().stop();
    let old = old_copy_of(hub.peers(&[to_depot.address(), to_crew.address()]));
    let crew = crew.stop().peers(&[]).ready();
    write_backlog(&depot, "3", 100_000);
    to_depot.set_profile(CRAWLING);
    let old = old.start();
    let crews_row = || old.network.peers().remove(1);
    eventually("it is in sync with the crew", || crews_row().in_sync);
    crew.sync();

    to_crew.set_profile(CRAWLING);
    let crew = crew.stop();
    to_crew.cut();
    let crew = crew.ready();
    write_backlog(&crew, "4", 200_000);
    to_crew.heal();
    eventually("the crew's new work is on its way", || {
        crews_row().receiving.is_some()
    });
    assert!(old.network.readiness().is_err());
    to_depot.set_profile(Profile::PERFECT);
    eventually("it answers", || old.network.readiness().is_ok());
    assert!(old.has(199_999) && !old.has(299_999));
}

/// The tablet fetches nothing of that scope until a depot has taken what it has there.
#[test]
fn an_old_folder_does_not_wait_for_a_hidden_scope_that_its_busy_mate_cannot_send() {
    let depot = Node::founder();
    crate::node::write(&depot.store, &[(1, "3", "first"), (2, "4", "first")]).unwrap();
    let hub = depot.tablet("hub", &["3"]).listening().ready();
    let mate = depot.tablet("mate", &["3", "4"]).listening().ready();
    let tablet = depot.tablet("tablet", &["3", "4"]).ready().stop();
    let set_scopes = |scopes: &[&str]| {
        let scopes = Scopes::only(scopes.iter().copied());
        let membership = depot.network.membership();
        membership.set_scopes("tablet", &scopes).unwrap();
    };
    // It calls a depot that is out of reach, and so hands nothing over to a tablet.
    let to_depot = depot.link();
    let tablet = tablet.peers(&[to_depot.address()]).ready().stop();
    to_depot.cut();
    crate::node::write(&depot.store, &[(1, "3", "second"), (2, "4", "second")]).unwrap();
    set_scopes(&["3"]);
    let tablet = tablet.peers(&[hub.address(), to_depot.address()]).ready();
    eventually("the scope is hidden", || {
        !tablet.store.snapshot().hidden_scopes().is_empty()
    });
    set_scopes(&["3", "4"]);
    depot.put(3, "3", "after the scope was given back");
    eventually("all know", || tablet.has(3) && mate.has(3));

    let old = old_copy_of(tablet.stop().peers(&[mate.address()]));
    let mut old = old.peers(&[mate.address(), to_depot.address()]);
    old.config.strict.as_mut().unwrap().quorum = Some(1);
    let old = old.start();
    eventually("it answers", || {
        mate.put(4, "3", &format!("{:x}", rand::random::<u128>()).repeat(8));
        old.network.readiness().is_ok()
    });
    assert!(!old.store.snapshot().hidden_scopes().is_empty());
}

#[test]
fn a_folder_and_its_clone_both_keep_what_they_write() {
    let depot = Node::founder();
    let stopped = depot.tablet("tablet", &["3"]).ready().stop();
    let twins = [stopped.copy().ready(), stopped.ready()];
    twins[0].put(1, "3", "the clone's");
    twins[1].put(2, "3", "the original's");
    eventually("all have both", || {
        twins
            .iter()
            .chain([&depot])
            .all(|node| node.has(1) && node.has(2))
    });
}

#[test]
fn a_copy_of_some_of_a_newcomers_scopes_is_not_enough_even_after_a_restart() {
    let depot = Node::founder();
    depot.put(1, "3", "text");
    depot.put(2, "4", "text");
    let (regional, link) = (
        depot.tablet("regional", &["3"]).listening().ready(),
        depot.link(),
    );
    link.cut();
    let newcomer = depot
        .depot("newcomer")
        .peers(&[regional.address(), link.address()])
        .start();
    eventually("it has what the regional depot has", || newcomer.has(1));
    let newcomer = newcomer.stop().start();
    newcomer.reports_error("does not answer");
    assert!(
        newcomer
            .network
            .readiness()
            .unwrap_err()
            .contains("joining")
    );
    link.heal();
    eventually("it answers", || newcomer.network.readiness().is_ok());
    assert!(newcomer.has(2));
}

#[test]
fn a_strict_node_waits_for_its_peers() {
    let depot = Node::founder();
    let link = depot.link();
    let mut tablet = depot
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .ready()
        .stop();
    tablet.config.strict = Some(Strict::default());
    link.cut();
    let tablet = tablet.start();
    tablet.reports_error("does not answer");
    assert!(
        tablet
            .network
            .readiness()
            .unwrap_err()
            .contains(&link.address().to_string())
    );
    link.heal();
    eventually("it answers", || tablet.network.readiness().is_ok());
}

/// A damaged node waits for this, and the connection may never be made anew.
#[test]
fn a_peer_that_greeted_while_joining_can_supply_a_copy_once_it_has_joined() {
    let founder = Node::founder();
    let _tablet = founder.tablet("tablet", &["3"]).ready();
    assert!(!founder.network.has_full_peer());
    let _depot = founder.depot("depot").ready();
    eventually("there is a peer with all scopes", || {
        founder.network.has_full_peer()
    });
}
