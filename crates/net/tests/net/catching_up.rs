//! When a node answers: empty, old and cloned folders.

use siding_fleet::Profile;
use siding_net::Strict;

use crate::node::{Node, eventually};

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
