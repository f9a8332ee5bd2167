//! Invites, roaming and revocation.

use std::sync::mpsc;
use std::time::Duration;

use siding_members::{Scopes, Terms};

use crate::node::{Node, PATIENCE, Stopped, eventually};

/// Starts a node that is to be turned away, and returns why it gave up.
fn failed_join(node: Stopped) -> (String, Stopped) {
    let (node, (sender, reason)) = (node.start(), mpsc::channel());
    node.network
        .on_failed_join(move |reason| sender.send(reason).unwrap());
    let reason = reason.recv_timeout(PATIENCE).unwrap();
    assert!(node.network.readiness().is_err());
    (reason, node.stop())
}

#[test]
fn options_that_cannot_work_are_refused_at_the_start() {
    let founder = Node::founder();
    let error = |node: Stopped| node.try_start().err().unwrap().to_string();
    let mut invite = founder.invite(Scopes::Everything);
    assert!(error(Stopped::new("a").peers(&[founder.address()])).contains("--join"));
    assert!(error(Stopped::new("a").joining(invite.clone())).contains("--peer"));
    invite.truncate(invite.len() - 4);
    assert!(
        error(
            Stopped::new("a")
                .joining(invite)
                .peers(&[founder.address()])
        )
        .contains("invite is not valid")
    );
    let mut second = Stopped::new("a");
    second.config.listen = Some(founder.address());
    assert!(error(second).contains("--sync-listen"));
}

#[test]
fn an_invite_is_good_for_one_node() {
    let founder = Node::founder();
    let first = founder.tablet("first", &["3"]);
    let second = Stopped::new("second")
        .joining(first.config.join.clone().unwrap())
        .peers(&[founder.address()]);
    let first = first.ready();
    let (reason, second) = failed_join(second);
    assert!(reason.contains("already used"), "{reason}");
    first.sync();
    second.joining(founder.invite(Scopes::only(["3"]))).ready();
}

#[test]
fn of_two_nodes_that_use_one_invite_across_a_partition_the_first_stays() {
    let founder = Node::founder();
    let link = founder.link();
    let depot = founder.depot("depot").peers(&[link.address()]).ready();
    link.cut();
    let first = founder.tablet("first", &["3"]);
    let second = Stopped::new("second")
        .joining(first.config.join.clone().unwrap())
        .peers(&[depot.address()]);
    let (first, second) = (first.ready(), second.ready());
    link.heal();
    second.reports_error("already used");
    first.sync();
}

#[test]
fn an_expired_invite_and_another_fleets_are_refused_without_spoiling_the_folder() {
    let (founder, stranger) = (Node::founder(), Node::founder());
    let (reason, node) = failed_join(
        stranger
            .tablet("tablet", &["3"])
            .peers(&[founder.address()]),
    );
    assert!(reason.contains("another fleet"), "{reason}");
    let terms = Terms {
        lifetime: Duration::ZERO,
        ..Terms::new(Scopes::Everything)
    };
    let expired = founder
        .network
        .membership()
        .create_invites(&terms, 1)
        .unwrap()[0]
        .to_string();
    let (reason, node) = failed_join(node.joining(expired));
    assert!(reason.contains("expired"), "{reason}");
    node.joining(founder.invite(Scopes::only(["4"]))).ready();
    assert_eq!(
        founder
            .network
            .membership()
            .roster()
            .members()
            .unwrap()
            .len(),
        2
    );
}

#[test]
fn an_interrupted_join_goes_on() {
    let founder = Node::founder();
    founder.put(1, "3", "text");
    let link = founder.link();
    link.cut();
    let tablet = founder
        .tablet("tablet", &["3"])
        .peers(&[link.address()])
        .start();
    tablet.reports_error("does not answer");
    assert!(tablet.network.readiness().unwrap_err().contains("joining"));
    let stopped = tablet.stop();
    link.heal();
    assert!(stopped.ready().has(1));
}

#[test]
fn a_tablet_joins_through_a_mate_that_has_not_heard_of_its_invite() {
    let founder = Node::founder();
    let link = founder.link();
    let mate = founder
        .tablet("mate", &["3"])
        .listening()
        .peers(&[link.address()])
        .ready();
    link.cut();
    let tablet = founder
        .tablet("tablet", &["3"])
        .peers(&[mate.address()])
        .ready();
    tablet.put(1, "3", "by way of the mate");
    link.heal();
    eventually("the founder has it", || founder.has(1));
    assert_eq!(
        founder
            .network
            .membership()
            .roster()
            .name(tablet.store.node())
            .unwrap(),
        "tablet"
    );
}

#[test]
fn a_tablet_roams_to_a_depot_that_knows_neither_it_nor_its_inviter() {
    let founder = Node::founder();
    let link = founder.link();
    let cut_off = founder.depot("cut-off").peers(&[link.address()]).ready();
    link.cut();
    let newer = founder.depot("newer").ready();
    let tablet = newer.tablet("tablet", &["3"]).ready();
    tablet.put(1, "3", "text");
    let tablet = tablet.stop().peers(&[cut_off.address()]).ready();
    tablet.sync();
    assert!(cut_off.has(1));
}

#[test]
fn revocation_spreads_and_a_revoked_tablet_delivers_its_commits_when_it_joins_again() {
    let founder = Node::founder();
    let depot = founder.depot("depot").ready();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    depot.sync();
    founder.network.membership().revoke("tablet").unwrap();
    tablet.reports_error("revoked");
    tablet.put(1, "3", "after the revocation");
    depot.put(2, "3", "secret");
    assert!(
        !tablet
            .network
            .wait_for_sync(Duration::from_millis(1500), &|| false)
    );
    assert!(!depot.has(1) && !tablet.has(2));

    let tablet = tablet
        .stop()
        .joining(founder.invite(Scopes::only(["3"])))
        .ready();
    tablet.sync();
    assert!(tablet.has(2));
    eventually("the founder has it", || founder.has(1));
}

#[test]
fn a_revoked_depots_invitees_stay_and_its_unused_invites_do_not() {
    let founder = Node::founder();
    let depot = founder.depot("depot").ready();
    let tablet = depot.tablet("tablet", &["3"]).ready();
    let late = depot.tablet("late", &["3"]).peers(&[founder.address()]);
    depot.sync();
    founder.network.membership().revoke("depot").unwrap();
    tablet.stop().peers(&[founder.address()]).ready().sync();
    founder.tablet("newcomer", &["3"]).ready();
    late.start()
        .reports_error("issued by a node that is revoked");
}

#[test]
fn an_emptied_node_joins_again_under_its_old_name_with_another_slot() {
    let founder = Node::founder();
    let slot = |node: &Node| {
        node.network
            .membership()
            .roster()
            .local()
            .unwrap()
            .unwrap()
            .slot
            .unwrap()
    };
    let old = founder.tablet("tablet", &["3"]).ready();
    old.put(1, "3", "text");
    old.sync();
    let old_slot = slot(&old);
    drop(old);
    let new = founder.tablet("tablet", &["3"]).ready();
    assert!(new.has(1) && ![0, old_slot].contains(&slot(&new)));
}

#[test]
fn only_nodes_with_the_right_administer_and_they_give_no_more_than_they_have() {
    let founder = Node::founder();
    let tablet = founder.tablet("tablet", &["3"]).ready();
    let membership = tablet.network.membership();
    let own_scope = Terms::new(Scopes::only(["3"]));
    assert_eq!(
        membership
            .create_invites(&own_scope, 1)
            .err()
            .unwrap()
            .sqlstate(),
        "42501"
    );
    assert_eq!(
        membership.revoke("founder").unwrap_err().sqlstate(),
        "42501"
    );
    assert_eq!(
        founder
            .network
            .membership()
            .revoke("nobody")
            .unwrap_err()
            .sqlstate(),
        "42704"
    );

    let terms = Terms {
        may_invite: true,
        ..Terms::new(Scopes::only(["3", "4"]))
    };
    let invite = founder
        .network
        .membership()
        .create_invites(&terms, 1)
        .unwrap()[0]
        .to_string();
    let regional = Stopped::new("regional")
        .listening()
        .joining(invite)
        .peers(&[founder.address()])
        .ready();
    for more in [
        Terms::new(Scopes::only(["5"])),
        Terms::new(Scopes::Everything),
    ] {
        assert_eq!(
            regional
                .network
                .membership()
                .create_invites(&more, 1)
                .err()
                .unwrap()
                .sqlstate(),
            "42501"
        );
    }
    let invitee = regional.tablet("invitee", &["4"]).ready();
    invitee.put(1, "4", "text");
    eventually("the founder has it", || founder.has(1));
}

#[test]
fn the_unsigned_refusal_that_0_3_0_kept_counts_until_a_depot_has_been_heard() {
    let founder = Node::founder();
    let tablet = founder.tablet("tablet", &["3"]).ready();
    let note = Some((founder.store.node(), siding_members::Refusal::Revoked));
    let mut draft = tablet.store.draft(&tablet.store.snapshot());
    draft.put_local(b"net/dismissal", &postcard::to_stdvec(&note).unwrap());
    tablet.store.commit(draft).unwrap();

    let tablet = tablet.stop().peers(&[]).listening().start();
    assert!(tablet.network.shut_out().is_some());
    let tablet = tablet.stop().peers(&[founder.address()]).ready();
    eventually("the note is gone", || tablet.network.shut_out().is_none());
    let tablet = tablet.stop().peers(&[]).start();
    assert!(tablet.network.shut_out().is_none());
}
