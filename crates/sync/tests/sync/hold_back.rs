//! Batches that must wait for other scopes, and scopes that come and go.

use std::sync::Arc;
use std::time::Duration;

use siding_store::{Location, Publication, RowKey, WriterId};

use crate::fleet::{Fleet, TABLE, Tuning, VALUE, holdings, scope};
use crate::link::Step;
use crate::membership::release;

#[test]
fn two_halves_of_a_transaction_wait_for_each_other_and_appear_together() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "b", "all"]);
    fleet.insert(0, "ab", 1);
    fleet.sync(1, 0);
    fleet.sync(2, 0);
    let link = fleet.connect(1, 3);
    fleet.settle();
    assert_eq!(fleet.rows(3), 0);
    let (tablet, depot) = (fleet.status(link, 0), fleet.status(link, 1));
    assert!(tablet.peer_holds_back && tablet.peer_applied.is_none() && !tablet.in_sync);
    assert!(depot.holding_back && depot.caught_up && !depot.in_sync);
    fleet.connect(2, 3);
    fleet.flights_until(|fleet| fleet.rows(3) > 0);
    assert_eq!(fleet.rows(3), 2);
    fleet.settle();
    assert!(fleet.status(link, 0).in_sync && fleet.status(link, 1).in_sync);
}

/// The newest batch always waits for something that has not come, so a node that judged only the newest would show
/// nothing.
#[test]
fn a_held_batch_is_published_although_later_ones_keep_waiting() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "b", "all"]);
    fleet.connect(1, 0);
    fleet.connect(1, 3);
    fleet.insert(0, "ab", 1);
    for shown in 1..5 {
        fleet.sync(2, 0);
        fleet.insert(0, "ab", 1);
        fleet.settle();
        fleet.sync(2, 3);
        assert_eq!(fleet.rows(3), 2 * shown);
    }
}

#[test]
fn a_peer_that_writes_on_while_it_is_held_back_loses_nothing() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "all"]);
    let half = fleet.insert(0, "ab", 1)[0];
    fleet.sync(1, 0);
    fleet.connect(1, 2);
    for _ in 0..500 {
        write_child(&mut fleet, half);
        fleet.settle();
    }
    assert_eq!(fleet.rows(2), 0);
    fleet.sync(2, 0);
    assert_eq!(fleet.rows(2), 502);
    assert!(fleet.staging_files(2).is_empty());
}

fn write_child(fleet: &mut Fleet, half: RowKey) {
    // Each row is a child of the half, or it would not be held back.
    let store = fleet.store(1);
    let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope('a')));
    let location = Location {
        scope: scope('a'),
        parent: Some(half),
    };
    let mut draft = store.draft(&store.snapshot());
    draft.insert(key, location, [(VALUE, b"child")]).unwrap();
    store.commit(draft).unwrap();
    fleet.pass(Duration::from_secs(3));
}

/// The peer is lost just as its batches come to the limit on their number.
#[test]
fn many_small_held_batches_stay_until_one_has_replaced_them() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "all"]);
    let half = fleet.insert(0, "ab", 1)[0];
    fleet.sync(1, 0);
    fleet.connect(1, 2);
    let mut children = 0;
    while fleet.staging_files(2).len() < 192 {
        write_child(&mut fleet, half);
        fleet.settle();
        children += 1;
        assert!(children < 1000, "its batches never come to the limit");
    }
    write_child(&mut fleet, half);
    fleet.flight().unwrap();
    fleet.flight().unwrap();
    fleet.links.clear();
    fleet.restart(2);
    fleet.settle();
    let awaited = fleet.nodes[&2].replica.awaited(&fleet.id(1));
    release(fleet.store(2), &awaited);
    fleet.settle();
    assert_eq!(fleet.rows(2), 1 + children);
}

/// Its driver once woke at once, again and again, for a batch that it had no room to take.
#[test]
fn a_sender_whose_window_is_full_of_held_batches_has_a_deadline_only_for_rows() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "all"]);
    fleet.insert(0, "ab", 1);
    fleet.sync(1, 0);
    let link = fleet.connect(1, 2);
    for _ in 0..60 {
        fleet.insert(1, "a", 1);
        fleet.settle();
    }
    fleet.pass(Duration::from_secs(2));
    let (now, session) = (fleet.now, &fleet.links[&link].ends[0].session);
    while session.next_control(now).unwrap().is_some() {}
    assert!(
        session.deadline().is_none_or(|due| due > now) && session.bulk_deadline().unwrap() <= now
    );
    assert!(session.next_bulk(now).unwrap().is_some() && session.bulk_deadline().is_none());
}

#[test]
fn a_release_lets_half_a_transaction_through_and_replicates() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "all", "all"]);
    fleet.insert(0, "ab", 1);
    fleet.sync(1, 0);
    fleet.sync(1, 2);
    let awaited = fleet.nodes[&2].replica.awaited(&fleet.id(1));
    assert_eq!((fleet.rows(2), awaited.len()), (0, 1));
    release(fleet.store(2), &awaited);
    fleet.settle();
    assert_eq!(fleet.rows(2), 1);
    fleet.sync(3, 2);
    assert_eq!(fleet.rows(3), 1);
}

#[test]
fn a_new_scope_waits_until_it_has_the_rest_of_what_is_already_shown() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "b"]);
    fleet.insert(0, "b", 1);
    fleet.sync(2, 0);
    fleet.insert(0, "ab", 1);
    fleet.sync(1, 0);
    fleet.set_scopes(1, "ab");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(1, 2);
    assert_eq!(
        (fleet.rows(1), fleet.store(1).snapshot().holdings()),
        (1, &holdings("a"))
    );
    fleet.sync(1, 0);
    assert_eq!(
        (fleet.rows(1), fleet.store(1).snapshot().holdings()),
        (3, &holdings("ab"))
    );
}

#[test]
fn a_scope_is_dropped_only_once_another_node_shows_its_last_writes() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "a"]);
    fleet.insert(1, "ab", 1);
    fleet.set_scopes(1, "a");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(1, 2);
    assert_eq!(fleet.rows(1), 2);
    fleet.insert(0, "b", 1);
    let link = fleet.connect(1, 0);
    let ticket = fleet.link(link).ends[1].session.ask();
    fleet.flights_until(|fleet| fleet.links[&link].ends[1].session.is_answered(ticket));
    assert_eq!((fleet.rows(0), fleet.rows(1)), (3, 1));
    assert_eq!(fleet.status(link, 0).rows_received, 0);
}

#[test]
fn a_scope_is_not_dropped_while_the_peer_lacks_rows_behind_its_heads() {
    for dialler in [0, 1] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
        let keys = fleet.insert(1, "b", 2000);
        fleet.sync(1, 0);
        fleet
            .store(0)
            .lose_rows([keys[0], keys[700], keys[1999]].into())
            .unwrap();
        fleet.update(0, &keys[300..301], b"newer");
        fleet.set_scopes(1, "a");
        (0..2).for_each(|node| fleet.inform(node));
        let link = fleet.sync(dialler, 1 - dialler);
        assert_eq!((fleet.rows(0), fleet.rows(1)), (2000, 0));
        assert_eq!(
            fleet
                .store(0)
                .snapshot()
                .document(keys[300])
                .unwrap()
                .value(VALUE)
                .unwrap(),
            b"newer"
        );
        let tablet = link.ends[1 - dialler].session.status();
        assert!(tablet.in_sync && tablet.rows_received == 0 && tablet.rows_sent <= 4 * 256);
    }
}

/// A tombstone is in no summary, so the block that holds the delete looks the same on both sides.
#[test]
fn a_delete_that_a_relay_kept_back_is_handed_over_too() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
    let keys = fleet.insert(1, "b", 600);
    fleet.sync(1, 0);
    let (store, snapshot) = (fleet.store(1), fleet.store(1).snapshot());
    let mut draft = store.draft(&snapshot);
    draft
        .delete(keys[0], &snapshot.document(keys[0]).unwrap(), &[])
        .unwrap();
    store.commit(draft).unwrap();
    let heads = store
        .snapshot()
        .heads(scope('b'), WriterId::MIN..=WriterId::MAX)
        .map(Result::unwrap);
    let heads = heads
        .map(|(writer, head)| ((scope('b'), writer), head))
        .collect();
    fleet
        .store(0)
        .publish(Publication::new(Vec::new(), heads))
        .unwrap();
    fleet.set_scopes(1, "a");
    (0..2).for_each(|node| fleet.inform(node));
    fleet.sync(1, 0);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (599, 0));
}

#[test]
fn a_hand_over_goes_on_from_where_its_link_broke() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
    // Blocks then go whole.
    fleet.run_first_level();
    let keys = fleet.insert(1, "b", 40_000);
    fleet.sync(1, 0);
    // The depot's copy of most blocks then differs for good, so a hand-over that began again would never end.
    fleet.update(
        0,
        &Vec::from_iter(keys.iter().copied().step_by(200)),
        b"newer",
    );
    fleet.store(0).lose_rows([keys[39_999]].into()).unwrap();
    fleet.set_scopes(1, "a");
    (0..2).for_each(|node| fleet.inform(node));
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.status(link, 1).rows_received > 30_000);
    (0..2).for_each(|_| _ = fleet.flight().unwrap());
    fleet.links.clear();
    assert_eq!((fleet.rows(0), fleet.rows(1)), (39_999, 40_000));
    assert!(fleet.sync(1, 0).ends[0].session.status().rows_sent < 10_000);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (40_000, 0));
}

#[test]
fn a_scope_is_not_dropped_on_the_word_of_a_tablet() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "b"]);
    fleet.insert(1, "b", 1);
    fleet.set_scopes(1, "a");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.sync(1, 2);
    assert_eq!((fleet.rows(1), fleet.rows(2)), (1, 1));
    fleet.sync(1, 0);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (1, 0));
}

#[test]
fn a_restored_node_learns_that_its_peer_has_writes_of_its_own() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    fleet.back_up(0);
    fleet.insert(0, "a", 1);
    fleet.insert(1, "a", 1);
    assert_eq!(
        fleet.sync(0, 1).ends[0].session.status().returns_own_writes,
        Some(false)
    );
    fleet.restore(0);
    fleet.insert(0, "a", 1);
    assert_eq!(
        fleet.sync(0, 1).ends[0].session.status().returns_own_writes,
        Some(true)
    );
    assert_eq!((fleet.rows(0), fleet.rows(1)), (3, 3));
}

/// The tablet gets a write of the depot's from its mate while its first message is on the way, and
/// cannot know that the depot still has it.
#[test]
fn a_node_is_not_old_because_its_writes_reach_a_peer_during_their_comparison() {
    let (depot, tablet, mate) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "a"]);
    fleet.insert(depot, "a", 1);
    fleet.sync(mate, depot);
    fleet.restart(depot);
    fleet.insert(tablet, "a", 1);

    let (link, now) = (fleet.connect(tablet, depot), fleet.now);
    assert!(fleet.link(link).step(0, Step::SendControl, now).unwrap());
    fleet.link(link).is_silent = true;
    fleet.sync(tablet, mate);
    fleet.link(link).is_silent = false;
    fleet.settle();
    assert_eq!(fleet.status(link, 1).returns_own_writes, Some(false));
}

/// With every head needing every other, a thousand scopes made a million needs, and each later commit carried a thousand.
#[test]
fn a_transaction_of_very_many_scopes_is_cheap_and_still_whole() {
    let others = String::from_iter(('\u{4e00}'..).take(1000));
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", &others, "all", "a"]);
    let keys = fleet.insert(0, &format!("a{others}"), 1);
    fleet.sync(1, 0);
    assert!(fleet.sync(2, 0).bytes() < 300_000);
    fleet.sync(1, 4);
    fleet.connect(1, 3);
    fleet.settle();
    assert_eq!([1, 3, 4].map(|node| fleet.rows(node)), [1, 0, 1]);
    fleet.connect(2, 3);
    fleet.flights_until(|fleet| fleet.rows(3) > 0);
    assert_eq!(fleet.rows(3), 1001);

    fleet.update(0, &keys[..1], b"later");
    assert!(fleet.sync(4, 0).bytes() < 2000);
}

/// Each once had the conditions of all before it twice over, until the node ran out of memory.
#[test]
fn many_large_batches_that_are_held_back_take_little_to_tell_of() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "all"]);
    fleet.insert(0, "ab", 1);
    fleet.sync(1, 0);
    fleet.connect(1, 2);
    for _ in 0..16 {
        fleet.insert(1, "a", 10);
        fleet.settle();
    }
    fleet.links.clear();
    assert!(fleet.sync(1, 2).bytes() < 20_000);
}

#[test]
fn a_lost_scope_that_nobody_takes_is_hidden_and_delivered_later() {
    for scopes_in_the_end in ["a", "ab"] {
        let (depot, hub, tablet) = (0, 1, 2);
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "ab"]);
        let keys = fleet.insert(depot, "ab", 1);
        fleet.sync(tablet, depot);
        fleet.insert(tablet, "b", 1);
        fleet.update(depot, &keys, b"both");
        fleet.sync(hub, depot);
        fleet.set_scopes(tablet, "a");
        (0..3).for_each(|node| fleet.inform(node));
        fleet.sync(tablet, hub);
        fleet.restart(tablet);
        let snapshot = fleet.store(tablet).snapshot();
        assert_eq!(
            snapshot.document(keys[0]).unwrap().value(VALUE).unwrap(),
            b"both"
        );
        assert_eq!(
            fleet.rows(tablet),
            1,
            "the rest of the transaction is not shown as it was"
        );
        fleet
            .store(tablet)
            .check(&snapshot, |found| panic!("{found:?}"))
            .unwrap();

        fleet.set_scopes(tablet, scopes_in_the_end);
        (0..3).for_each(|node| fleet.inform(node));
        fleet.sync(tablet, depot);
        assert_eq!(fleet.rows(depot), 3);
        let snapshot = fleet.store(tablet).snapshot();
        assert!(
            snapshot.hidden_scopes().is_empty()
                && *snapshot.holdings() == holdings(scopes_in_the_end)
        );
        assert!(fleet.agree(depot, tablet, scopes_in_the_end));
    }
}

/// The tablet fetches nothing of that scope until a depot has taken what it has there.
#[test]
fn a_question_is_not_answered_while_a_scope_that_was_given_back_is_hidden() {
    for (asker, follows) in [(0, true), (1, true), (0, false), (1, false)] {
        let (depot, hub, tablet, mate) = (0, 1, 2, 3);
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "ab", "ab"]);
        let keys = fleet.insert(depot, "ab", 1);
        fleet.sync(tablet, depot);
        fleet.update(depot, &keys, b"both");
        fleet.sync(hub, depot);
        fleet.sync(mate, depot);
        for scopes in ["a", "ab"] {
            fleet.set_scopes(tablet, scopes);
            (0..4).for_each(|node| fleet.inform(node));
            fleet.sync(tablet, hub);
        }
        fleet.insert(mate, "b", 1);

        let link = fleet.connect(tablet, mate);
        for end in &fleet.links[&link].ends {
            end.session.follow(follows);
        }
        let ticket = fleet.links[&link].ends[asker].session.ask();
        let is_answered =
            |fleet: &Fleet| fleet.links[&link].ends[asker].session.is_answered(ticket);
        fleet.settle();
        assert_eq!(fleet.rows(tablet), 1);
        assert!(!is_answered(&fleet), "{asker}, {follows}");
        assert!(!fleet.status(link, asker).in_sync, "{asker}, {follows}");

        fleet.sync(tablet, depot);
        assert!(is_answered(&fleet), "{asker}, {follows}");
        assert!(fleet.status(link, asker).in_sync, "{asker}, {follows}");
        assert_eq!(fleet.rows(tablet), 3);
    }
}

/// The tablet hands scope a over to the first depot, and the second gives it back.
#[test]
fn a_scope_comes_back_with_the_tablets_own_writes_or_by_a_release() {
    let (first, second, tablet) = (0, 1, 2);
    for is_lost in [false, true] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "ab"]);
        fleet.insert(second, "a", 1);
        fleet.sync(tablet, second);
        fleet.insert(tablet, "a", 1);
        fleet.set_scopes(tablet, "b");
        fleet.inform(tablet);
        fleet.sync(tablet, first);
        assert_eq!(fleet.rows(tablet), 0);

        fleet.set_scopes(tablet, "ab");
        fleet.inform(tablet);
        fleet.insert(second, "b", 1);
        fleet.connect(tablet, second);
        for _ in 0..5 {
            fleet.settle();
            fleet.pass(Duration::from_secs(1));
        }
        assert_eq!(fleet.rows(tablet), 1, "only the other scope goes on");

        if is_lost {
            let awaited = fleet.nodes[&second].replica.releasable(&fleet.id(second));
            release(fleet.store(second), &awaited);
        } else {
            fleet.sync(first, second);
        }
        for _ in 0..5 {
            fleet.settle();
            fleet.pass(Duration::from_secs(1));
        }
        assert_eq!(fleet.rows(tablet), if is_lost { 2 } else { 3 });
    }
}

/// Scope a rightly waits for the tablet's own write, but the new scope c needs no wait.
#[test]
fn a_new_scope_does_not_wait_with_one_that_comes_back() {
    let (first, second, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "ab"]);
    fleet.insert(second, "a", 1);
    fleet.insert(second, "c", 1);
    fleet.sync(tablet, second);
    fleet.insert(tablet, "a", 1);
    fleet.set_scopes(tablet, "b");
    fleet.inform(tablet);
    fleet.sync(tablet, first);
    assert_eq!(fleet.rows(tablet), 0);

    fleet.set_scopes(tablet, "abc");
    fleet.inform(tablet);
    fleet.inform(second);
    fleet.connect(tablet, second);
    for _ in 0..60 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
    let rows_meanwhile = fleet.rows(tablet);

    fleet.sync(first, second);
    for _ in 0..5 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
    assert_eq!(fleet.rows(tablet), 3);
    assert_eq!(rows_meanwhile, 1, "the new scope is shown");
}

/// The mate takes the tablet's row whenever it is sent, and passes only its head on.
#[test]
fn a_hidden_scope_comes_back_with_the_row_that_a_mate_leaves_out() {
    let (depot, mate, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "ab"]);
    let way_to_depot = (fleet.id(mate), Arc::downgrade(&fleet.nodes[&depot].store));
    *fleet.nodes[&tablet].membership.regional_depot.lock() = Some(way_to_depot);
    let key = fleet.insert(tablet, "a", 1)[0];
    fleet.sync(tablet, mate);
    fleet.store(mate).lose_rows([key].into()).unwrap();
    fleet.sync(mate, depot);

    for (names, rows) in [("b", 0), ("ab", 1)] {
        fleet.set_scopes(tablet, names);
        fleet.inform(tablet);
        fleet.inform(mate);
        fleet.connect(tablet, mate);
        while fleet.store(tablet).snapshot().shown_scopes() != holdings(names) {
            assert!(fleet.flight().unwrap(), "the tablet is to show {names}");
            fleet.store(mate).lose_rows([key].into()).unwrap();
        }
        fleet.links.clear();
        assert_eq!(fleet.rows(tablet), rows, "with {names}");
    }
    assert_eq!(fleet.rows(depot), 0);
    fleet.sync(tablet, depot);
    assert_eq!(fleet.rows(depot), 1);
}

/// The tablet has long hidden scope a, and a mate once waited for something in b. The tablet then loses b too, while it holds back a batch with rows there.
#[test]
fn a_batch_with_rows_of_a_scope_that_is_lost_is_kept_only_until_a_depot_has_it() {
    let (depot, tablet, in_bc, in_c, waiter) = (0, 1, 2, 3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "abcd", "bc", "c", "bc"]);
    fleet.insert(depot, "ac", 1);
    fleet.sync(in_c, depot);
    fleet.set_scopes(tablet, "bcd");
    fleet.inform(tablet);
    fleet.sync(tablet, in_c);
    assert_eq!(fleet.store(tablet).snapshot().hidden_scopes().len(), 1);

    let pass_time = |fleet: &mut Fleet| {
        for _ in 0..20 {
            fleet.settle();
            fleet.pass(Duration::from_secs(1));
        }
    };
    fleet.insert(depot, "bc", 1);
    fleet.sync(in_c, depot);
    fleet.connect(waiter, in_c);
    fleet.connect(waiter, tablet);
    pass_time(&mut fleet);
    fleet.links.clear();

    let keys = fleet.insert(depot, "bcd", 3000);
    fleet.sync(in_bc, depot);
    let link = fleet.connect(tablet, in_bc);
    pass_time(&mut fleet);
    assert!(fleet.status(link, 0).holding_back);
    fleet.set_scopes(tablet, "c");
    fleet.inform(tablet);
    pass_time(&mut fleet);
    assert!(!fleet.status(link, 0).holding_back, "held back");
    let row = fleet.store(tablet).snapshot().document(keys[3000]).unwrap();
    assert!(row.is_visible());
    assert!(
        !fleet.staging_files(tablet).is_empty(),
        "no depot has vouched for the batch"
    );
    assert!(fleet.heads(tablet).keys().all(|(it, _)| *it != scope('b')));
    let link = fleet.connect(tablet, in_c);
    pass_time(&mut fleet);
    assert!(
        fleet.status(link, 1).rows_received <= 3000,
        "a mate without b is sent its rows"
    );
    fleet.connect(tablet, depot);
    pass_time(&mut fleet);
    assert!(fleet.staging_files(tablet).is_empty(), "the batch is kept");
}

/// The tablet's last write in scope a moved a row out of it. It hands both scopes over to the first depot, and the second gives a back.
#[test]
fn a_scope_comes_back_without_the_row_that_the_tablet_moved_away() {
    let (first, second, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "abc"]);
    let key = fleet.insert(second, "a", 1)[0];
    fleet.sync(tablet, second);
    let (store, snapshot) = (fleet.store(tablet), fleet.store(tablet).snapshot());
    let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(key).unwrap());
    let in_b = Location::of(scope('b'));
    draft.update::<&[u8]>(key, &seen, in_b, []).unwrap();
    store.commit(draft).unwrap();
    for (scopes, depot) in [("c", first), ("ac", second)] {
        fleet.set_scopes(tablet, scopes);
        fleet.inform(tablet);
        fleet.sync(tablet, depot);
        assert_eq!(fleet.rows(tablet), 0, "with {scopes}");
    }
    fleet.sync(first, second);
    fleet.sync(tablet, second);
    assert_eq!(*fleet.store(tablet).snapshot().holdings(), holdings("ac"));
    assert_eq!(fleet.rows(tablet), 0);
}

/// The hub cannot take the hidden scope over, and has another that the tablet lacks.
#[test]
fn a_node_that_is_to_hold_everything_gains_scopes_while_it_hides_one() {
    let (depot, hub, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "bc", "ab"]);
    fleet.insert(tablet, "a", 1);
    fleet.insert(depot, "abc", 1);
    fleet.sync(hub, depot);
    for (scopes, rows) in [("b", 1), ("all", 2)] {
        fleet.set_scopes(tablet, scopes);
        (0..3).for_each(|node| fleet.inform(node));
        fleet.sync(tablet, hub);
        assert_eq!(fleet.store(tablet).snapshot().hidden_scopes().len(), 1);
        assert_eq!(fleet.rows(tablet), rows, "with {scopes}");
    }
    fleet.sync(tablet, depot);
    assert_eq!([depot, tablet].map(|node| fleet.rows(node)), [4, 4]);
}

/// Scope a waits for the tablet's own write, and no connection lasts for more than three frames from the depot.
#[test]
fn short_connections_add_up_while_a_scope_that_comes_back_waits() {
    let (first, second, tablet) = (0, 1, 2);
    let tuning = Tuning {
        chunk_positions: 4,
        ..Tuning::REAL
    };
    let mut fleet = Fleet::new(tuning, &["all", "all", "ab"]);
    fleet.insert(second, "a", 40);
    fleet.sync(tablet, second);
    fleet.insert(tablet, "a", 1);
    fleet.set_scopes(tablet, "b");
    fleet.inform(tablet);
    fleet.sync(tablet, first);

    fleet.set_scopes(tablet, "abc");
    fleet.inform(tablet);
    fleet.inform(second);
    fleet.nodes[&tablet].replica.set_alone(true);
    fleet.insert(second, "b", 1);
    let all_but_bulk = [&Step::SENDING[..], &[Step::DeliverControl]].concat();
    for _ in 0..40 {
        let link = fleet.connect(tablet, second);
        for _ in 0..3 {
            fleet.pass(Duration::from_secs(2));
            let now = fleet.now;
            while fleet.link(link).exhaust(&all_but_bulk, now).unwrap() || fleet.publish() {}
            for from in 0..2 {
                fleet.link(link).step(from, Step::DeliverBulk, now).unwrap();
            }
            while fleet.publish() {}
        }
        fleet.links.remove(&link);
    }
    assert_eq!(fleet.rows(tablet), 1, "the tablet's own scope goes on");
}

/// The row is born in scope a after the tablet has hidden that, so the tablet only ever has its fragment in b.
#[test]
fn a_row_that_returns_to_a_hidden_scope_is_given_no_root_there() {
    let (depot, tablet, mate, relay) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "a", "b"]);
    fleet.set_scopes(tablet, "b");
    fleet.inform(tablet);
    let hidden = [scope('a')].into();
    fleet.store(tablet).hide_scopes(&hidden).unwrap();
    let key = fleet.insert(depot, "a", 1)[0];
    for to in ['b', 'a'] {
        let (store, snapshot) = (fleet.store(depot), fleet.store(depot).snapshot());
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(key).unwrap());
        draft
            .update(key, &seen, Location::of(scope(to)), [(VALUE, b"moved")])
            .unwrap();
        store.commit(draft).unwrap();
        fleet.sync(relay, depot);
        fleet.sync(tablet, relay);
        assert_eq!(fleet.rows(tablet), u64::from(to == 'b'));
    }
    fleet.sync(tablet, mate);
    assert_eq!(fleet.rows(mate), 0, "the row is shown without its values");
    fleet.sync(mate, depot);
    assert!(fleet.agree(depot, mate, "a"));
}

/// The rows were born in scope a, which the tablet still shows. The mate lacks the rest of the depot's overwrite, in c.
#[test]
fn what_is_left_of_a_transaction_in_a_hidden_scope_does_not_overtake() {
    let (depot, tablet, mate) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "bc"]);
    let keys = fleet.insert(depot, "a", 2);
    let other = fleet.insert(depot, "c", 1)[0];
    let (store, snapshot) = (fleet.store(depot), fleet.store(depot).snapshot());
    let mut draft = store.draft(&snapshot);
    for &key in &keys {
        let (seen, location) = (snapshot.document(key).unwrap(), Location::of(scope('b')));
        draft
            .update(key, &seen, location, [(VALUE, b"moved")])
            .unwrap();
    }
    store.commit(draft).unwrap();
    fleet.sync(tablet, depot);
    fleet.sync(mate, depot);
    fleet.update(tablet, &keys, b"tablet");
    fleet.sync(tablet, depot);
    fleet.update(depot, &[keys[0], other], b"depot");
    fleet.sync(tablet, depot);
    fleet.set_scopes(tablet, "a");
    fleet.inform(tablet);
    let hidden = [scope('b')].into();
    fleet.store(tablet).hide_scopes(&hidden).unwrap();

    let link = fleet.connect(tablet, mate);
    for _ in 0..10 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
    assert!(fleet.status(link, 1).holding_back);
    for key in keys {
        let row = fleet.store(mate).snapshot().document(key).unwrap();
        assert_eq!(row.value(VALUE), Some(&b"moved"[..]), "half is shown");
    }
}

/// The batch leaves out the tablet's first transaction, which only the depot's old database has.
#[test]
fn a_staged_batch_is_not_applied_to_the_database_that_replaces_a_damaged_one() {
    let (depot, tablet) = (0, 1);
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a"]);
    fleet.insert(tablet, "a", 1);
    fleet.sync(tablet, depot);
    fleet.restart(tablet);
    fleet.insert(tablet, "a", 300);
    fleet.connect(tablet, depot);
    while fleet.exchange().unwrap() {}
    assert!(!fleet.staging_files(depot).is_empty());

    fleet.store(depot).condemn().unwrap();
    fleet.restart(depot);
    fleet.settle();
    assert_eq!(fleet.rows(depot), 0);
    fleet.sync(tablet, depot);
    assert_eq!(fleet.rows(depot), 301);
}
