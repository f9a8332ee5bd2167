//! The plain path, and links that misbehave.

use std::time::Duration;

use siding_fleet::Profile;

use crate::node::{Node, eventually, write};

#[test]
fn commits_are_pushed_both_ways_and_relayed() {
    let founder = Node::founder();
    founder.put(1, "3", "before the others joined");
    let depot = founder.depot("depot").ready();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    assert_eq!(tablet.get(1).unwrap(), "before the others joined");

    tablet.put(2, "3", "from the tablet");
    founder.put(3, "", "for everyone");
    founder.put(4, "4", "for another region");
    eventually("the rows cross unasked", || {
        founder.has(2) && tablet.has(3) && depot.has(4)
    });
    tablet.sync();
    assert!(!tablet.has(4));
    depot.sync();
    depot.assert_same_as(&founder);
}

#[test]
fn peers_shows_a_link_being_cut_and_healed() {
    let depot = Node::founder();
    let link = depot.link();
    let tablet = depot
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .ready();
    tablet.put(1, "3", "online");
    tablet.sync();
    eventually("both say that they are in sync", || {
        tablet.peer().in_sync && depot.peer().in_sync
    });
    let report = tablet.peer();
    assert_eq!(
        (report.name.as_deref(), report.address),
        (Some("founder"), link.address().to_string())
    );
    assert!(report.connected && report.last_synced_at.is_some() && report.last_error.is_none());
    assert!(report.rows_sent == 1 && report.rows_received > 0 && report.bytes_sent > 0);

    link.cut();
    tablet.put(2, "3", "offline");
    depot.put(3, "3", "meanwhile");
    assert!(!tablet.peer().in_sync);
    assert!(
        !tablet
            .network
            .wait_for_sync(Duration::from_millis(200), &|| false)
    );
    tablet.reports_error("does not answer");
    assert!(!tablet.peer().connected);
    eventually("the depot gives the connection up", || {
        !depot.peer().connected
    });

    link.heal();
    tablet.sync();
    assert!(tablet.has(3) && depot.has(2));
    eventually("the error passes", || tablet.peer().last_error.is_none());
}

#[test]
fn a_wait_can_be_cancelled() {
    let depot = Node::founder();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    drop(depot);
    assert!(!tablet.network.wait_for_sync(Duration::MAX, &|| true));
}

#[test]
fn waiting_on_a_depot_covers_its_callers_and_what_they_owe_each_other() {
    let depot = Node::founder();
    let tablets = ["a", "b"].map(|name| depot.tablet(name, &["3"]).ready());
    for round in 0..20 {
        tablets[0].put(round, "3", "for the mate");
        depot.sync();
        assert!(tablets[1].has(round));
    }
}

#[test]
fn a_large_difference_crosses_a_lossy_link_both_ways_and_is_never_seen_in_part() {
    let depot = Node::founder();
    let link = depot.link();
    let tablet = depot
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .ready();
    link.cut();
    let texts: Vec<String> = (0..20_000)
        .map(|_| format!("{:x}", rand::random::<u128>()))
        .collect();
    let rows: Vec<_> = texts
        .iter()
        .zip(0..)
        .map(|(text, number)| (number, "3", text.as_str()))
        .collect();
    write(&tablet.store, &rows[..10_000]).unwrap();
    write(&depot.store, &rows[10_000..]).unwrap();
    link.set_profile(Profile::POOR);
    link.heal();
    eventually("both have all", || {
        let counts = [&tablet, &depot].map(|node| {
            node.store
                .snapshot()
                .row_count(crate::node::row(0, "").table)
        });
        assert!(counts.iter().all(|count| [10_000, 20_000].contains(count)));
        counts == [20_000; 2]
    });
}

#[test]
fn a_restarted_peer_is_redialled() {
    let depot = Node::founder();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    let stopped = depot.stop();
    tablet.put(1, "3", "while the depot was down");
    let depot = stopped.start();
    eventually("the row arrives", || depot.has(1));
}

#[test]
fn depots_that_are_all_given_one_list_form_a_tree_and_survive_its_centre() {
    let founder = Node::founder();
    let mut stopped: Vec<_> = (0..5)
        .map(|number| founder.depot(&format!("depot-{number}")).ready().stop())
        .collect();
    stopped.push(founder.stop());
    let addresses: Vec<_> = stopped
        .iter()
        .map(|node| node.config.listen.unwrap())
        .collect();
    let mut depots: Vec<_> = stopped
        .into_iter()
        .map(|node| node.peers(&addresses).start())
        .collect();
    depots.iter().for_each(Node::sync);
    assert!(depots.iter().all(|depot| depot.network.peers().len() == 5));

    let received = |depots: &[Node]| -> u64 {
        depots
            .iter()
            .flat_map(|depot| depot.network.peers())
            .map(|peer| peer.rows_received)
            .sum()
    };
    let mut numbers = 0..;
    eventually("each row reaches each other depot once", || {
        let before = received(&depots);
        let written: Vec<u32> = numbers.by_ref().take(depots.len()).collect();
        depots
            .iter()
            .zip(&written)
            .for_each(|(depot, number)| depot.put(*number, "3", "text"));
        eventually("all have all", || {
            depots
                .iter()
                .all(|depot| written.iter().all(|number| depot.has(*number)))
        });
        std::thread::sleep(Duration::from_millis(100));
        received(&depots) - before == 6 * 5
    });

    depots.sort_by_key(|depot| depot.store.node());
    drop(depots.remove(0));
    depots[4].put(1_000_000, "3", "without the centre");
    eventually("the rest have it", || {
        depots.iter().all(|depot| depot.has(1_000_000))
    });
}
