//! Strict mode, with contact lost at each of its steps.

use std::net::SocketAddr;
use std::time::Duration;

use siding_fleet::{Direction, Link, Profile};
use siding_net::Strict;

use crate::node::{Node, Stopped, eventually, write};

fn strict_tablet(founder: &Node, peers: &[SocketAddr], quorum: Option<usize>) -> Node {
    let mut tablet = founder.tablet("writer", &["3"]).peers(peers);
    tablet.config.strict = Some(Strict {
        quorum,
        ..Strict::default()
    });
    tablet.ready()
}

fn refusal(node: &Node, number: u32) -> String {
    let error = write(&node.store, &[(number, "3", "refused")]).unwrap_err();
    assert_eq!(error.sqlstate(), "58000");
    error.to_string()
}

fn in_doubt(node: &Node) -> usize {
    node.network.in_doubt().unwrap().len()
}

/// Has the writer commit row 1, and cuts the link between its decision and the sync.
fn commit_unconfirmed(writer: &Node, link: &Link) {
    // The cut must come before the rows have crossed, so they are given half a second's journey.
    link.set_profile(Profile {
        round_trip: Duration::from_secs(1),
        ..Profile::PERFECT
    });
    std::thread::scope(|threads| {
        let commit = threads.spawn(|| write(&writer.store, &[(1, "3", "decided")]));
        eventually("the writer has decided", || writer.has(1));
        link.cut();
        assert_eq!(commit.join().unwrap().unwrap_err().sqlstate(), "08007");
    });
    link.set_profile(Profile::PERFECT);
}

#[test]
fn concurrent_commits_are_each_visible_on_every_peer_when_they_return() {
    let founder = Node::founder();
    let depot = founder.depot("depot").ready();
    let writer = strict_tablet(&founder, &[founder.address(), depot.address()], None);
    std::thread::scope(|threads| {
        for client in 0..8 {
            let (writer, founder, depot) = (&writer, &founder, &depot);
            threads.spawn(move || {
                for number in client * 100..client * 100 + 20 {
                    writer.put(number, "3", "text");
                    assert!(founder.has(number) && depot.has(number));
                }
            });
        }
    });
    let text = "x".repeat(200);
    write(
        &writer.store,
        &Vec::from_iter((1000..5000).map(|number| (number, "3", text.as_str()))),
    )
    .unwrap();
    assert!(founder.has(4999) && depot.has(4999));
    eventually("no copy is left", || {
        in_doubt(&founder) + in_doubt(&depot) == 0
    });
}

#[test]
fn a_write_whose_acknowledgement_is_lost_is_refused_and_never_seen() {
    let depot = Node::founder();
    let link = depot.link();
    let writer = strict_tablet(&depot, &[link.address()], None);
    writer.put(1, "3", "before");
    link.cut_one_way(Direction::Down);
    assert!(refusal(&writer, 2).contains(&format!("founder ({})", link.address())));
    link.heal();
    writer.sync();
    writer.put(3, "3", "after");
    eventually("the copy is gone", || in_doubt(&depot) == 0);
    assert!(!depot.has(2) && !writer.has(2));
}

#[test]
fn a_quorum_does_without_a_peer_which_later_gets_all() {
    let founder = Node::founder();
    let depot = founder.depot("depot").ready();
    let links = [founder.link(), depot.link()];
    let writer = strict_tablet(&founder, &[links[0].address(), links[1].address()], Some(1));
    writer.sync();
    let depot = depot.stop().peers(&[]).ready();
    links[1].cut();
    writer.put(1, "3", "on the founder alone");
    links[0].cut();
    let message = refusal(&writer, 2);
    assert!(
        message.contains("founder") && message.contains("depot"),
        "{message}"
    );
    links[1].heal();
    writer.put(3, "3", "on the depot alone");
    assert!(depot.has(1) && !depot.has(2) && depot.has(3));
}

#[test]
fn a_peer_that_lacks_the_scope_does_not_count() {
    let founder = Node::founder();
    let other = founder.tablet("other", &["4"]).listening().ready();
    let writer = strict_tablet(&founder, &[founder.address(), other.address()], None);
    assert!(refusal(&writer, 1).contains("does not hold"));
}

#[test]
fn an_unconfirmed_commit_resolves_by_itself_after_both_sides_restart() {
    let depot = Node::founder();
    let link = depot.link();
    let writer = strict_tablet(&depot, &[link.address()], None);
    commit_unconfirmed(&writer, &link);
    let (writer, depot) = (writer.stop(), depot.stop().ready());
    assert!(in_doubt(&depot) == 1 && !depot.has(1));
    link.heal();
    let _writer = writer.ready();
    eventually("the copy is gone", || in_doubt(&depot) == 0);
    assert!(depot.has(1));
}

#[test]
fn an_administrator_settles_what_a_destroyed_writer_left() {
    let depot = Node::founder();
    let link = depot.link();
    let writer = strict_tablet(&depot, &[link.address()], None);
    commit_unconfirmed(&writer, &link);
    let writer: Stopped = writer.stop();
    depot.put(2, "3", "nothing is blocked");
    let listed = depot.network.in_doubt().unwrap().remove(0);
    assert_eq!((listed.writer.as_str(), listed.rows), ("writer", 1));

    let stopped = depot.stop();
    let mut copy = stopped.copy().listening();
    copy.config.skips_absent_peers = true;
    let (discarding, depot) = (copy.ready(), stopped.ready());
    assert!(discarding.network.settle(&listed.id, false).unwrap());
    assert!(in_doubt(&discarding) == 0 && !discarding.has(1));
    assert!(depot.network.settle(&listed.id, true).unwrap());
    assert!(in_doubt(&depot) == 0 && depot.has(1));
    assert!(!depot.network.settle(&listed.id, true).unwrap());

    // The writer turns up after all, and the two commits are one.
    link.heal();
    let writer = writer.ready();
    writer.sync();
    writer.assert_same_as(&depot);
}
