//! What a depot forwards to a row that has moved, when its two halves travel apart. Chance seldom brings these about.

use std::ops::Range;
use std::time::Duration;

use siding_store::{ColumnId, Location, RowKey};

use crate::collection::{delete, relocate, relocate_all};
use crate::fleet::{Fleet, TABLE, Tuning, VALUE, scope};
use crate::ledger::lost_updates;

const FIRST: usize = 0;
const SECOND: usize = 1;
const IN_A: usize = 2;
const IN_B: usize = 3;
const MOVER: usize = 4;

/// Every node has two rows of scope a, but only the mover knows that it has moved the first to b.
fn fleet_with_a_move() -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b", "ab"]);
    let keys = fleet.insert(FIRST, "a", 2);
    (SECOND..=MOVER).for_each(|node| _ = fleet.sync(node, FIRST));
    fleet.pass(Duration::from_secs(5));
    let (store, nothing): (_, [(ColumnId, &[u8]); 0]) = (fleet.store(MOVER), []);
    let mut draft = store.draft(&store.snapshot());
    draft
        .update(
            keys[0],
            &store.snapshot().document(keys[0]).unwrap(),
            Location::of(scope('b')),
            nothing,
        )
        .unwrap();
    store.commit(draft).unwrap();
    (fleet, keys)
}

pub fn shows(fleet: &Fleet, node: usize, key: RowKey, value: &[u8]) -> bool {
    fleet
        .store(node)
        .snapshot()
        .document(key)
        .unwrap()
        .value(VALUE)
        == Some(value)
}

#[test]
fn a_forwarded_edit_waits_for_its_transaction_and_not_for_the_depot() {
    let (mut fleet, keys) = fleet_with_a_move();
    fleet.update(IN_A, &keys, b"late");
    fleet.back_up(IN_A);
    [
        (MOVER, FIRST),
        (MOVER, SECOND),
        (IN_A, FIRST),
        (IN_B, FIRST),
    ]
    .into_iter()
    .for_each(|(from, to)| _ = fleet.sync(from, to));
    fleet.sync(IN_B, SECOND);
    assert!(shows(&fleet, IN_B, keys[0], b"late") && !shows(&fleet, SECOND, keys[0], b"late"));

    fleet.restore(IN_A);
    fleet.sync(IN_A, SECOND);
    assert!(keys.iter().all(|key| shows(&fleet, SECOND, *key, b"late")));
    assert!(fleet.sync(IN_B, SECOND).ends[1].session.status().in_sync);
}

#[test]
fn an_edit_to_a_dragged_child_is_whole_without_the_other_half_of_the_drag() {
    let (mut fleet, keys) = fleet_with_a_move();
    let store = fleet.store(IN_A);
    let (child, mut draft) = (
        RowKey::new(TABLE, store.new_row_id(TABLE, scope('a'))),
        store.draft(&store.snapshot()),
    );
    draft
        .insert(
            child,
            Location {
                scope: scope('a'),
                parent: Some(keys[0]),
            },
            [(VALUE, b"new")],
        )
        .unwrap();
    store.commit(draft).unwrap();
    [(IN_A, SECOND), (MOVER, FIRST), (IN_A, FIRST), (IN_B, FIRST)]
        .into_iter()
        .for_each(|(from, to)| _ = fleet.sync(from, to));
    fleet.update(IN_B, &[keys[0], child], b"both");

    for from in [IN_B, MOVER, IN_A] {
        fleet.connect(from, SECOND);
        while fleet.flight().unwrap() {
            assert_eq!(
                shows(&fleet, SECOND, keys[0], b"both"),
                shows(&fleet, SECOND, child, b"both")
            );
        }
        // The depot redoes the old halves of the parent's move and of the drag.
        assert!(shows(&fleet, SECOND, child, b"both"));
    }
}

#[test]
fn forwarding_in_very_many_scopes_is_cheap_and_holds_no_bystander_back() {
    let names = Vec::from_iter(('\u{4e00}'..).take(300));
    let spelt = String::from_iter(&names);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", &spelt]);
    let keys = fleet.insert(FIRST, &spelt, 1);
    (SECOND..=IN_B).for_each(|node| _ = fleet.sync(node, FIRST));
    let (store, nothing): (_, [(ColumnId, &[u8]); 0]) = (fleet.store(FIRST), []);
    let mut draft = store.draft(&store.snapshot());
    for (key, next) in keys.iter().zip(names.iter().cycle().skip(1)) {
        draft
            .update(
                *key,
                &store.snapshot().document(*key).unwrap(),
                Location::of(scope(*next)),
                nothing,
            )
            .unwrap();
    }
    store.commit(draft).unwrap();
    fleet.sync(SECOND, FIRST);
    keys.chunks(100)
        .for_each(|some| fleet.update(IN_B, some, b"late"));
    fleet.sync(IN_B, FIRST);

    fleet.sync(IN_A, FIRST);
    assert!(fleet.sync(IN_A, SECOND).ends[1].session.status().in_sync);
    let bytes = fleet.sync(SECOND, FIRST).bytes();
    assert!(bytes < 600_000, "{bytes} bytes");
    assert!(keys.iter().all(|key| shows(&fleet, SECOND, *key, b"late")));
}

/// Has `node` move each row to the scope of that name, in transactions that are not wide.
pub fn scatter(fleet: &Fleet, node: usize, moves: &[(RowKey, char)]) {
    let store = fleet.store(node);
    for some in moves.chunks(100) {
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        for &(key, to) in some {
            let (seen, location) = (snapshot.document(key).unwrap(), Location::of(scope(to)));
            draft.update::<&[u8]>(key, &seen, location, []).unwrap();
        }
        store.commit(draft).unwrap();
    }
}

/// One transaction writes a row that stays in scope b, and others of a and b that have moved to `count` scopes. The reader
/// holds the first of those and one more, and hears from a mate of the first.
#[test]
fn a_transaction_that_is_forwarded_to_any_number_of_scopes_is_whole_from_a_mate() {
    let (writer, mate, reader) = (1, 2, 3);
    for (count, has_moved) in [(3, true), (3, false), (140, true), (140, false)] {
        let names = Vec::from_iter(('\u{4e00}'..).take(count));
        let other_name = if has_moved { names[1] } else { 'b' };
        let held = [names[0].to_string(), format!("{}{other_name}", names[0])];
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", &held[0], &held[1]]);
        let unmoved = fleet.insert(FIRST, "b", 1)[0];
        let mut keys = fleet.insert(FIRST, "a", count - 1);
        keys.extend(fleet.insert(FIRST, "b", 1));
        fleet.sync(writer, FIRST);
        let moves = Vec::from_iter(keys.iter().copied().zip(names));
        scatter(&fleet, FIRST, &moves);
        // A new run has heads that need nothing yet.
        fleet.restart(FIRST);
        fleet.sync(reader, FIRST);
        fleet.update(writer, &[&[unmoved], &keys[..]].concat(), b"late");
        fleet.sync(writer, FIRST);
        fleet.sync(mate, FIRST);

        let other = if has_moved { keys[1] } else { unmoved };
        for peer in [mate, FIRST] {
            fleet.sync(peer, reader);
            let shown = [keys[0], other].map(|key| shows(&fleet, reader, key, b"late"));
            assert_eq!(shown, [peer == FIRST; 2], "{count} scopes, {has_moved}");
        }
    }
}

const WRITER: usize = 2;
const READER: usize = 3;
const STALE: usize = 4;

/// The first depot has forwarded one transaction to `count` scopes. The reader has its part in the first of those, and has just been
/// given the second. The second depot has heard of none of it, nor has one more node, which holds the `stale` ones of those two.
fn fleet_with_a_gain(count: usize, stale: Range<usize>) -> (Fleet, Vec<RowKey>) {
    let names = Vec::from_iter(('\u{4e00}'..).take(count));
    let [first, both, stale] = [0..1, 0..2, stale].map(|it| String::from_iter(&names[it]));
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", &first, &stale]);
    let keys = fleet.insert(FIRST, "a", count);
    fleet.sync(WRITER, FIRST);
    let moves = Vec::from_iter(keys.iter().copied().zip(names));
    scatter(&fleet, FIRST, &moves);
    fleet.sync(SECOND, FIRST);
    fleet.sync(STALE, FIRST);
    fleet.update(WRITER, &keys, b"late");
    fleet.sync(WRITER, FIRST);
    fleet.sync(READER, FIRST);
    assert!(shows(&fleet, READER, keys[0], b"late"));

    fleet.set_scopes(READER, &both);
    for node in FIRST..=STALE {
        fleet.inform(node);
    }
    (fleet, keys)
}

#[test]
fn a_gained_scope_waits_for_the_copies_that_go_with_those_already_shown() {
    for count in [2, 140] {
        for (peer, held) in [(STALE, 1..2), (STALE, 0..2), (SECOND, 0..2)] {
            let (mut fleet, keys) = fleet_with_a_gain(count, held);
            fleet.sync(peer, READER);
            assert_eq!(fleet.rows(READER), 1, "{count} scopes, from {peer}");
            assert!(!shows(&fleet, peer, keys[0], b"late"));
            for node in [READER, peer] {
                fleet.sync(FIRST, node);
                assert!(shows(&fleet, node, keys[1], b"late"));
            }
        }
    }
}

#[test]
fn a_gained_scope_does_not_wait_for_copies_that_are_lost_with_their_depot() {
    for count in [2, 140] {
        // The second depot forwards the transaction again, before it meets the reader or while it is connected.
        for (peer, is_early) in [(SECOND, true), (SECOND, false), (STALE, true)] {
            let (mut fleet, keys) = fleet_with_a_gain(count, 0..2);
            if is_early {
                fleet.sync(WRITER, SECOND);
            }
            fleet.connect(peer, READER);
            fleet.settle();
            if peer == STALE {
                // The depot has not heard of the new scope, so it only takes the reader's part.
                fleet.set_scopes(READER, "\u{4e00}");
                fleet.inform(SECOND);
                fleet.sync(READER, SECOND);
                fleet.sync(STALE, SECOND);
            }
            fleet.sync(WRITER, SECOND);
            fleet.settle();
            let is_shown = shows(&fleet, READER, keys[1], b"late");
            assert!(is_shown, "{count} scopes, from {peer}, {is_early}");
        }
    }
}

/// The depot's own copy of its delete, in a scope that the tablet lacks, is lost with it.
#[test]
fn a_delete_that_is_forwarded_again_needs_only_its_original() {
    let tablet = 2;
    for route in ["ab", "ba", "abd", "dab", "aba"] {
        let last = route.chars().last().unwrap();
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", &format!("{last}c")]);
        let key = fleet.insert(SECOND, &route[..1], 1)[0];
        for name in route.chars().skip(1) {
            scatter(&fleet, SECOND, &[(key, name)]);
        }
        fleet.sync(FIRST, SECOND);
        fleet.sync(tablet, SECOND);
        fleet.pass(Duration::from_secs(5));
        scatter(&fleet, tablet, &[(key, 'c')]);
        delete(&mut fleet, FIRST, &[key]);
        fleet.sync(tablet, FIRST);

        fleet.insert(tablet, "c", 1);
        fleet.sync(tablet, SECOND);
        let row = fleet.store(SECOND).snapshot().document(key).unwrap();
        assert!(row.is_deleted() && fleet.rows(SECOND) == 1, "{route}");
    }
}

/// Only the tablet of the row's old scope has heard of the delete when its depot is lost.
#[test]
fn the_copy_of_a_delete_stands_for_a_transaction_that_did_nothing_else() {
    for deletes_more in [false, true] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
        let keys = fleet.insert(FIRST, "ab", 1);
        scatter(&fleet, FIRST, &[(keys[0], 'b')]);
        fleet.sync(IN_B, FIRST);
        fleet.update(IN_B, &keys[..1], b"seen");
        fleet.sync(IN_B, FIRST);
        fleet.sync(SECOND, FIRST);
        delete(&mut fleet, FIRST, &keys[..=usize::from(deletes_more)]);
        fleet.sync(IN_A, FIRST);

        let status = fleet.sync(IN_A, SECOND).ends[1].session.status();
        assert_eq!(status.in_sync, !deletes_more);
        assert_eq!(fleet.rows(SECOND), if deletes_more { 2 } else { 1 });
        let row = fleet.store(SECOND).snapshot().document(keys[0]).unwrap();
        assert_eq!(lost_updates(&row).next(), None);
    }
}

/// The depot forwards its own update after one tablet's move, and again after another's, which wins. Then it is lost.
#[test]
fn an_update_that_is_forwarded_again_needs_only_its_original() {
    let (loser, winner) = (2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "ab", "ac"]);
    let key = fleet.insert(SECOND, "a", 1)[0];
    for node in [FIRST, loser, winner] {
        fleet.sync(node, SECOND);
    }
    for (tablet, to) in [(loser, 'b'), (winner, 'c')] {
        fleet.pass(Duration::from_secs(5));
        scatter(&fleet, tablet, &[(key, to)]);
    }
    // No half of a client's move is lost.
    fleet.sync(loser, SECOND);
    fleet.update(FIRST, &[key], b"late");
    // The depot has each move before the tablet can forward the update itself.
    for tablet in [loser, winner] {
        fleet.connect(tablet, FIRST);
        while fleet.exchange().unwrap() {}
        fleet.restart(tablet);
        fleet.settle();
    }
    fleet.sync(winner, FIRST);
    let status = fleet.sync(winner, SECOND).ends[1].session.status();
    assert!(status.in_sync, "the tablet is held back");
    assert!(shows(&fleet, SECOND, key, b"late"));
}

/// The move is written in two scopes, and the copy must need both, whichever a node holds.
#[test]
fn word_of_a_move_that_won_a_race_waits_for_its_transaction() {
    let (in_c, regional) = (2, 3);
    for (from, to) in [('a', 'b'), ('b', 'a')] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "c", &format!("c{from}")]);
        let keys = fleet.insert(FIRST, &from.to_string(), 2);
        fleet.sync(SECOND, FIRST);
        for (depot, destination, edited) in [(FIRST, 'c', &keys[..0]), (SECOND, to, &keys[1..])] {
            fleet.pass(Duration::from_secs(5));
            let store = fleet.store(depot);
            let (snapshot, location) = (store.snapshot(), Location::of(scope(destination)));
            let mut draft = store.draft(&snapshot);
            let seen = snapshot.document(keys[0]).unwrap();
            draft.update::<&[u8]>(keys[0], &seen, location, []).unwrap();
            for key in edited {
                let seen = snapshot.document(*key).unwrap();
                let location = seen.location().unwrap();
                draft
                    .update(*key, &seen, location, [(VALUE, b"moved")])
                    .unwrap();
            }
            store.commit(draft).unwrap();
        }
        fleet.sync(regional, FIRST);
        fleet.sync(SECOND, FIRST);
        fleet.sync(in_c, FIRST);

        for peer in [in_c, FIRST] {
            fleet.sync(peer, regional);
            let row = fleet.store(regional).snapshot().document(keys[0]).unwrap();
            assert_eq!(!row.is_visible(), peer == FIRST);
            assert_eq!(shows(&fleet, regional, keys[1], b"moved"), peer == FIRST);
        }
    }
}

/// The depot's own copies in the scopes between look like its original write.
#[test]
fn a_row_that_its_writer_has_moved_twice_waits_for_the_transaction_that_wrote_it() {
    let (in_c, regional) = (1, 2);
    for (first, second, is_edited) in [
        ('a', 'b', false),
        ('b', 'a', false),
        ('a', 'b', true),
        ('b', 'a', true),
    ] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", &format!("c{first}")]);
        let keys = fleet.insert(FIRST, &first.to_string(), 2);
        if is_edited {
            fleet.sync(regional, FIRST);
            fleet.update(FIRST, &keys, b"edited");
        }
        let store = fleet.store(FIRST);
        let written = store.snapshot().document(keys[0]).unwrap();
        for to in [second, 'c'] {
            let (snapshot, location) = (store.snapshot(), Location::of(scope(to)));
            let mut draft = store.draft(&snapshot);
            let seen = snapshot.document(keys[0]).unwrap();
            draft.update::<&[u8]>(keys[0], &seen, location, []).unwrap();
            store.commit(draft).unwrap();
        }
        fleet.sync(in_c, FIRST);
        for peer in [in_c, FIRST] {
            fleet.sync(peer, regional);
            let value = written.value(VALUE).unwrap();
            assert_eq!(shows(&fleet, regional, keys[0], value), peer == FIRST);
        }
    }
}

/// The maker holds both destinations, but the hub was sent only the first, and holds that batch back for a half that the reader has.
#[test]
fn a_batch_that_is_passed_on_without_a_scope_brings_no_half_of_a_forwarded_transaction() {
    let (writer, maker, hub, in_f, reader) = (1, 2, 3, 4, 5);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "cde", "cef", "f", "cdef"]);
    let keys = fleet.insert(FIRST, "a", 2);
    fleet.sync(writer, FIRST);
    scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
    fleet.restart(FIRST);
    for node in [hub, reader] {
        fleet.sync(node, FIRST);
    }
    fleet.update(writer, &keys, b"late");
    fleet.sync(writer, FIRST);
    fleet.insert(FIRST, "ef", 1);
    for (node, peer) in [(maker, FIRST), (in_f, FIRST), (maker, hub), (in_f, reader)] {
        fleet.sync(node, peer);
    }

    fleet.connect(hub, reader);
    for _ in 0..20 {
        fleet.settle();
        let shown = [0, 1].map(|index| shows(&fleet, reader, keys[index], b"late"));
        assert_eq!(shown, [false; 2]);
        fleet.pass(Duration::from_secs(1));
    }
    assert!(shows(&fleet, hub, keys[0], b"late"), "the halves have met");
    fleet.connect(maker, reader);
    fleet.settle();
    assert!(keys.iter().all(|key| shows(&fleet, reader, *key, b"late")));
}

/// The reader was given its second scope by another depot, so the first sends it only one at first.
#[test]
fn a_depot_that_has_not_heard_of_a_grant_brings_no_half_of_a_forwarded_transaction() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "c"]);
    let keys = fleet.insert(FIRST, "a", 2);
    fleet.sync(WRITER, FIRST);
    scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
    fleet.sync(SECOND, FIRST);
    fleet.restart(FIRST);
    fleet.set_scopes(READER, "cd");
    for node in [SECOND, READER] {
        fleet.inform(node);
    }
    fleet.sync(SECOND, READER);
    assert_eq!(fleet.rows(READER), 2);
    fleet.update(WRITER, &keys, b"late");
    fleet.sync(WRITER, FIRST);

    fleet.connect(READER, FIRST);
    for is_informed in [false, true] {
        fleet.settle();
        let shown = [0, 1].map(|index| shows(&fleet, READER, keys[index], b"late"));
        assert_eq!(shown, [is_informed; 2]);
        fleet.inform(FIRST);
    }
}

/// The peer is about to gain the second scope when it sends the first copy, and then gets another depot's second.
#[test]
fn a_batch_that_waits_for_a_lost_copy_passes_once_its_peer_has_that_scope() {
    let (mate, reader) = (3, 4);
    for (has_right, is_large) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "c", "cd"]);
        let keys = fleet.insert(FIRST, "a", 2);
        fleet.sync(WRITER, FIRST);
        scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
        for node in [SECOND, reader] {
            fleet.sync(node, FIRST);
        }
        fleet.restart(FIRST);
        fleet.update(WRITER, &keys, b"late");
        fleet.sync(WRITER, FIRST);
        fleet.sync(mate, FIRST);
        fleet.stop(FIRST);
        fleet.sync(mate, SECOND);
        fleet.sync(WRITER, SECOND);
        let grant = |fleet: &mut Fleet| {
            fleet.set_scopes(mate, "cd");
            for node in [SECOND, mate, reader] {
                fleet.inform(node);
            }
        };
        if has_right {
            grant(&mut fleet);
        }
        // A large batch is kept on disk, and is not sent again.
        fleet.insert(mate, "c", if is_large { 3000 } else { 1 });
        fleet.sync(mate, reader);
        assert!(!shows(&fleet, reader, keys[0], b"late"));

        grant(&mut fleet);
        fleet.sync(mate, SECOND);
        fleet.insert(mate, "c", 1);
        let status = fleet.sync(mate, reader).ends[1].session.status();
        assert!(
            status.in_sync,
            "the mate is held back, {has_right}, {is_large}"
        );
        assert!(keys.iter().all(|key| shows(&fleet, reader, *key, b"late")));
    }
}

/// The mate has the right to the second scope, and has yet to get it.
fn fleet_with_a_gaining_mate() -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "a", "cd"]);
    let keys = fleet.insert(FIRST, "a", 2);
    fleet.sync(WRITER, FIRST);
    scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
    fleet.sync(READER, FIRST);
    fleet.restart(FIRST);
    fleet.update(WRITER, &keys, b"late");
    fleet.sync(WRITER, FIRST);
    fleet.sync(GAINING, FIRST);
    fleet.set_scopes(GAINING, "cd");
    for node in [GAINING, READER] {
        fleet.inform(node);
    }
    (fleet, keys)
}

const GAINING: usize = 1;

#[test]
fn a_batch_of_a_mate_that_is_gaining_a_scope_waits_for_its_copies_after_a_restart_too() {
    let (mut fleet, keys) = fleet_with_a_gaining_mate();
    fleet.insert(GAINING, "c", 3000);
    fleet.sync(GAINING, READER);
    fleet.restart(READER);
    fleet.settle();
    assert!(!shows(&fleet, READER, keys[0], b"late"));
    fleet.sync(FIRST, READER);
    assert_eq!(fleet.rows(READER), 3002);
}

#[test]
fn a_mate_that_is_gaining_a_scope_sends_no_half_of_a_forwarded_transaction_ahead() {
    let (mut fleet, keys) = fleet_with_a_gaining_mate();
    fleet.connect(GAINING, READER);
    for _ in 0..10 {
        fleet.settle();
        let shown = [0, 1].map(|index| shows(&fleet, READER, keys[index], b"late"));
        assert_eq!(shown, [false; 2]);
        fleet.pass(Duration::from_secs(1));
    }
}

/// The first depot's batch is staged, as it is while it waits for large values, when the second brings the other scope.
#[test]
fn a_depots_staged_batch_brings_no_half_to_a_node_that_gains_the_other_scope_elsewhere() {
    for is_first_lost in [false, true] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "c"]);
        let keys = fleet.insert(FIRST, "a", 2);
        fleet.sync(WRITER, FIRST);
        scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
        for node in [SECOND, READER] {
            fleet.sync(node, FIRST);
        }
        fleet.restart(FIRST);
        fleet.update(WRITER, &keys, b"late");
        fleet.sync(WRITER, FIRST);
        fleet.insert(FIRST, "c", 3000);
        let link = fleet.connect(READER, FIRST);
        while fleet.exchange().unwrap() {}
        fleet.links.remove(&link);

        fleet.set_scopes(READER, "cd");
        for node in [FIRST, SECOND, READER] {
            fleet.inform(node);
        }
        fleet.connect(READER, SECOND);
        while fleet.exchange().unwrap() {}
        fleet.settle();
        let shown = |fleet: &Fleet| [0, 1].map(|index| shows(fleet, READER, keys[index], b"late"));
        assert_eq!(shown(&fleet), [false; 2]);

        if !is_first_lost {
            fleet.sync(READER, FIRST);
            assert_eq!(shown(&fleet), [true; 2]);
        }
        fleet.sync(WRITER, SECOND);
        assert_eq!(shown(&fleet), [true; 2], "{is_first_lost}");
        let status = fleet.sync(READER, SECOND).ends[0].session.status();
        assert!(status.in_sync, "{is_first_lost}");
    }
}

/// The mate's other batches wait for scope e, so it sends scope c ahead.
#[test]
fn a_staged_batch_that_overtakes_brings_no_half_to_a_node_that_gains_the_other_scope() {
    let mate = 4;
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "cef", "cdf"]);
    let keys = fleet.insert(FIRST, "a", 2);
    fleet.sync(WRITER, FIRST);
    scatter(&fleet, FIRST, &[(keys[0], 'c'), (keys[1], 'd')]);
    for node in [SECOND, READER] {
        fleet.sync(node, FIRST);
    }
    fleet.restart(FIRST);
    fleet.insert(FIRST, "ef", 1);
    fleet.restart(FIRST);
    fleet.update(WRITER, &keys, b"late");
    fleet.sync(WRITER, FIRST);
    fleet.sync(mate, FIRST);
    let link = fleet.connect(READER, mate);
    fleet.flights_until(|fleet| fleet.status(link, 0).holding_back);
    let received = fleet.status(link, 0).rows_received;
    for _ in 0..10 {
        fleet.pass(Duration::from_secs(1));
        while fleet.exchange().unwrap() {}
    }
    assert!(fleet.status(link, 0).rows_received > received);
    fleet.links.remove(&link);

    fleet.set_scopes(READER, "cdef");
    for node in [FIRST, SECOND, READER, mate] {
        fleet.inform(node);
    }
    fleet.connect(READER, SECOND);
    while fleet.exchange().unwrap() {}
    fleet.settle();
    let shown = |fleet: &Fleet| [0, 1].map(|index| shows(fleet, READER, keys[index], b"late"));
    assert_eq!(shown(&fleet), [false; 2]);
    fleet.sync(READER, FIRST);
    assert_eq!(shown(&fleet), [true; 2]);
}

/// The first depot is lost before any node of scope a has heard of its moves. Earlier runs have left more lanes there than a head names.
#[test]
fn the_old_halves_of_moves_can_be_lost_with_their_depot() {
    for earlier_runs in [0, 40] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
        for _ in 0..earlier_runs {
            fleet.insert(IN_A, "a", 1);
            fleet.restart(IN_A);
        }
        fleet.sync(IN_A, FIRST);
        let keys = fleet.insert(FIRST, "a", 3);
        fleet.sync(IN_A, FIRST);
        fleet.insert(IN_A, "a", 1);
        fleet.sync(IN_A, FIRST);
        fleet.sync(SECOND, FIRST);
        for key in &keys[..2] {
            scatter(&fleet, FIRST, &[(*key, 'b')]);
        }
        if earlier_runs == 0 {
            fleet.restart(FIRST);
        }
        scatter(&fleet, FIRST, &[(keys[2], 'b')]);
        fleet.sync(IN_B, FIRST);

        let status = fleet.sync(IN_B, SECOND).ends[1].session.status();
        assert!(status.in_sync, "held back after {earlier_runs} runs");
        fleet.sync(IN_A, SECOND);
        assert_eq!(fleet.rows(IN_A), earlier_runs + 1);
    }
}

#[test]
fn the_old_half_of_a_move_can_be_lost_after_many_lanes_have_moved() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
    let key = fleet.insert(FIRST, "a", 1)[0];
    for _ in 0..40 {
        fleet.insert(IN_A, "a", 1);
        fleet.restart(IN_A);
    }
    fleet.sync(IN_A, FIRST);
    fleet.sync(SECOND, FIRST);
    scatter(&fleet, FIRST, &[(key, 'b')]);
    fleet.sync(IN_B, FIRST);
    let status = fleet.sync(IN_B, SECOND).ends[1].session.status();
    assert!(status.in_sync, "held back");
}

/// The move may overwrite the value that it would otherwise have copied.
#[test]
fn a_move_waits_for_the_transactions_that_wrote_its_row_in_the_old_scope() {
    for (writer, value) in [
        (FIRST, None),
        (IN_A, None),
        (FIRST, Some(b"new")),
        (IN_A, Some(b"new")),
    ] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
        let keys = fleet.insert(FIRST, "a", 2);
        fleet.sync(IN_A, FIRST);
        fleet.sync(SECOND, FIRST);
        fleet.update(writer, &keys, b"read");
        fleet.sync(IN_A, FIRST);
        let (store, snapshot) = (fleet.store(FIRST), fleet.store(FIRST).snapshot());
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(keys[0]).unwrap());
        let values = value.map(|value| (VALUE, value));
        draft
            .update(keys[0], &seen, Location::of(scope('b')), values)
            .unwrap();
        store.commit(draft).unwrap();
        fleet.sync(IN_B, FIRST);

        let link = fleet.connect(IN_B, SECOND);
        fleet.settle();
        assert!(fleet.status(link, 1).holding_back);
        fleet.sync(IN_A, SECOND);
        assert!(fleet.status(link, 1).in_sync && shows(&fleet, SECOND, keys[1], b"read"));
    }
}

/// One transaction moves a row from a to b, and updates another. The reader lacks b, so it cannot tell by itself that the row has left.
#[test]
fn a_node_that_cannot_redo_an_old_half_waits_for_it_or_for_another_depots() {
    let (in_b, mate, reader) = (2, 3, 4);
    for other in ["c", "*"] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "bc", "c", "ac"]);
        let moved = fleet.insert(FIRST, "a", 1)[0];
        let updated = fleet.insert(FIRST, other, 1)[0];
        fleet.sync(SECOND, FIRST);
        fleet.sync(reader, FIRST);
        let (store, snapshot) = (fleet.store(FIRST), fleet.store(FIRST).snapshot());
        let mut draft = store.draft(&snapshot);
        let seen = snapshot.document(moved).unwrap();
        let in_new_scope = Location::of(scope('b'));
        draft
            .update::<&[u8]>(moved, &seen, in_new_scope, [])
            .unwrap();
        let seen = snapshot.document(updated).unwrap();
        let location = seen.location().unwrap();
        draft
            .update(updated, &seen, location, [(VALUE, b"moved")])
            .unwrap();
        store.commit(draft).unwrap();
        fleet.sync(in_b, FIRST);
        fleet.sync(mate, FIRST);
        fleet.sync(in_b, SECOND);

        for peer in [mate, SECOND] {
            fleet.sync(peer, reader);
            let row = fleet.store(reader).snapshot().document(moved).unwrap();
            assert_eq!(!row.is_visible(), peer == SECOND, "in {other}");
            assert_eq!(shows(&fleet, reader, updated, b"moved"), peer == SECOND);
        }
        assert!(fleet.sync(mate, reader).ends[1].session.status().in_sync);
    }
}

/// The mate's batch is large, so the reader has it on its disk, and could ask the depot to leave those rows out.
#[test]
fn a_depots_batch_does_not_wait_with_a_mates_for_an_old_half_that_it_has_redone() {
    let (in_b, mate, reader) = (2, 3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "bc", "c", "ac"]);
    let moved = fleet.insert(FIRST, "a", 1)[0];
    let updated = fleet.insert(FIRST, "c", 1)[0];
    fleet.sync(SECOND, FIRST);
    fleet.sync(reader, FIRST);
    let (store, snapshot) = (fleet.store(FIRST), fleet.store(FIRST).snapshot());
    let mut draft = store.draft(&snapshot);
    for (key, to) in [(moved, 'b'), (updated, 'c')] {
        let (seen, location) = (snapshot.document(key).unwrap(), Location::of(scope(to)));
        draft
            .update(key, &seen, location, [(VALUE, b"moved")])
            .unwrap();
    }
    store.commit(draft).unwrap();
    fleet.insert(FIRST, "c", 3000);
    fleet.sync(in_b, FIRST);
    fleet.sync(mate, FIRST);
    fleet.sync(in_b, SECOND);

    let to_mate = fleet.connect(reader, mate);
    fleet.settle();
    assert!(fleet.status(to_mate, 0).holding_back);
    let to_depot = fleet.connect(reader, SECOND);
    fleet.settle();
    assert!(fleet.status(to_depot, 0).in_sync && fleet.status(to_mate, 0).in_sync);
    assert_eq!(fleet.rows(reader), 3001);
}

/// The second depot's own move has told scope a that the row has left. The first depot's wins, and its old half is lost.
#[test]
fn an_old_half_is_redone_although_a_losing_move_has_taken_the_row_away() {
    for other_rows in [1, 3000] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b"]);
        let key = fleet.insert(FIRST, "a", 1)[0];
        fleet.sync(SECOND, FIRST);
        for (depot, to) in [(SECOND, 'c'), (FIRST, 'b')] {
            fleet.pass(Duration::from_secs(5));
            scatter(&fleet, depot, &[(key, to)]);
        }
        fleet.insert(FIRST, "b", other_rows);
        for (node, depot) in [(IN_B, FIRST), (IN_B, SECOND), (IN_A, SECOND)] {
            fleet.sync(node, depot);
        }
        let row = fleet.store(IN_A).snapshot().document(key).unwrap();
        assert_eq!(row.scope(), Some(scope('b')), "with {other_rows} rows");
    }
}

/// Has the first depot move a row of scope a to b, and update one of c, in one transaction. The `others` had both rows before.
fn move_and_update(fleet: &mut Fleet, others: &[usize]) -> [RowKey; 2] {
    let [moved, updated] = ["a", "c"].map(|name| fleet.insert(FIRST, name, 1)[0]);
    for &node in others {
        fleet.sync(node, FIRST);
    }
    let (store, snapshot) = (fleet.store(FIRST), fleet.store(FIRST).snapshot());
    let mut draft = store.draft(&snapshot);
    for (key, name) in [(moved, 'b'), (updated, 'c')] {
        let (seen, location) = (snapshot.document(key).unwrap(), Location::of(scope(name)));
        let values = (key == updated).then_some((VALUE, b"moved"));
        draft.update(key, &seen, location, values).unwrap();
    }
    store.commit(draft).unwrap();
    [moved, updated]
}

/// Whether `node` shows the move of [`move_and_update`], and whether it shows the update.
fn shown_halves(fleet: &Fleet, node: usize, [moved, updated]: [RowKey; 2]) -> [bool; 2] {
    let row = fleet.store(node).snapshot().document(moved).unwrap();
    [!row.is_visible(), shows(fleet, node, updated, b"moved")]
}

/// The reader holds all three scopes when the batch comes, and would redo the old half. It then loses the new half's scope.
#[test]
fn a_node_that_hides_the_scope_of_a_new_half_waits_for_the_old_one() {
    let (mate, reader) = (1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "abc"]);
    let keys = move_and_update(&mut fleet, &[mate, reader]);
    fleet.sync(mate, FIRST);
    fleet.connect(mate, reader);
    fleet.settle();
    fleet.set_scopes(reader, "ac");
    fleet.inform(reader);
    for _ in 0..5 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
    assert_eq!(fleet.store(reader).snapshot().hidden_scopes().len(), 1);
    assert_eq!(shown_halves(&fleet, reader, keys), [false; 2]);
    fleet.inform(FIRST);
    fleet.sync(reader, FIRST);
    assert_eq!(shown_halves(&fleet, reader, keys), [true; 2]);
}

/// The mate has lost scope a and hidden it, so its copy lacks the old half. The reader has not heard of that.
#[test]
fn a_hidden_scope_of_the_sender_stands_for_no_old_half() {
    let (hub, mate, reader) = (1, 2, 3);
    for (scopes, is_gaining) in [("ac", false), ("c", true)] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "ac", scopes]);
        let keys = move_and_update(&mut fleet, &[hub, mate, reader]);
        fleet.sync(hub, FIRST);
        fleet.set_scopes(mate, "c");
        fleet.inform(mate);
        fleet.sync(mate, hub);
        assert_eq!(fleet.store(mate).snapshot().hidden_scopes().len(), 1);
        assert!(shows(&fleet, mate, keys[1], b"moved"));

        fleet.set_scopes(mate, "ac");
        fleet.set_scopes(reader, "ac");
        if is_gaining {
            fleet.sync(reader, hub);
            fleet.inform(reader);
            fleet.inform(mate);
        }
        fleet.sync(mate, reader);
        let [has_left, is_updated] = shown_halves(&fleet, reader, keys);
        assert_eq!(has_left, is_updated, "with {scopes}");
        fleet.inform(FIRST);
        fleet.sync(reader, FIRST);
        assert_eq!(shown_halves(&fleet, reader, keys), [true; 2]);
    }
}

/// The second depot has redone the lost old half. It then moves another row of that lane, and writes in very many scopes.
#[test]
fn a_wide_change_needs_no_old_half_that_was_lost() {
    let third = 2;
    for is_one_transaction in [true, false] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "all", "b"]);
        let key = fleet.insert(FIRST, "a", 1)[0];
        fleet.sync(SECOND, FIRST);
        scatter(&fleet, FIRST, &[(key, 'b')]);
        let later = fleet.insert(FIRST, "b", 1)[0];
        fleet.sync(IN_B, FIRST);
        fleet.sync(IN_B, SECOND);

        let (store, snapshot) = (fleet.store(SECOND), fleet.store(SECOND).snapshot());
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(later).unwrap());
        let in_c = Location::of(scope('c'));
        draft.update::<&[u8]>(later, &seen, in_c, []).unwrap();
        if !is_one_transaction {
            store.commit(draft).unwrap();
            draft = store.draft(&store.snapshot());
        }
        for name in ('\u{4e00}'..).take(130).chain(['c']) {
            let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope(name)));
            let location = Location::of(scope(name));
            draft.insert(key, location, [(VALUE, b"new")]).unwrap();
        }
        store.commit(draft).unwrap();
        let status = fleet.sync(SECOND, third).ends[1].session.status();
        assert!(status.in_sync, "held back, {is_one_transaction}");
    }
}

/// The reader has hidden the new half's scope, so it cannot redo the old half in a scope that it gains.
#[test]
fn a_node_that_has_hidden_the_scope_of_a_new_half_gains_the_old_scope_only_with_the_old_one() {
    let (hub, stale, reader) = (1, 2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "a", "bc"]);
    let keys = move_and_update(&mut fleet, &[hub, stale, reader]);
    fleet.sync(hub, FIRST);
    fleet.set_scopes(reader, "c");
    fleet.inform(reader);
    fleet.sync(reader, hub);
    assert_eq!(fleet.store(reader).snapshot().hidden_scopes().len(), 1);

    fleet.set_scopes(reader, "ac");
    for peer in [stale, FIRST] {
        fleet.inform(peer);
        fleet.inform(reader);
        fleet.sync(reader, peer);
        assert_eq!(shown_halves(&fleet, reader, keys), [true; 2]);
    }
    assert!(
        fleet
            .store(reader)
            .snapshot()
            .holdings()
            .contains(scope('a'))
    );
}

/// The first depot's transaction moves a row from a to b and updates a global one. Only its mates in b and c have heard.
struct HalfKnownMove {
    fleet: Fleet,
    moved: RowKey,
    updated: RowKey,
}

impl HalfKnownMove {
    const IN_C: usize = 1;
    const HIDER: usize = 4;

    fn new(hiders_scopes: &str) -> Self {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "a", "b", hiders_scopes]);
        let moved = fleet.insert(FIRST, "a", 1)[0];
        let updated = fleet.insert(FIRST, "*", 1)[0];
        fleet.sync(IN_A, FIRST);
        fleet.sync(Self::HIDER, FIRST);
        let (store, snapshot) = (fleet.store(FIRST), fleet.store(FIRST).snapshot());
        let mut draft = store.draft(&snapshot);
        let seen = snapshot.document(moved).unwrap();
        draft
            .update::<&[u8]>(moved, &seen, Location::of(scope('b')), [])
            .unwrap();
        let seen = snapshot.document(updated).unwrap();
        draft
            .update(updated, &seen, Location::GLOBAL, [(VALUE, b"moved")])
            .unwrap();
        store.commit(draft).unwrap();
        fleet.sync(IN_B, FIRST);
        fleet.sync(Self::IN_C, FIRST);
        Self {
            fleet,
            moved,
            updated,
        }
    }

    fn hide(&self, name: char) {
        let store = self.fleet.store(Self::HIDER);
        store.hide_scopes(&[scope(name)].into()).unwrap();
    }

    /// The node shows no half of the transaction now, and all of it once it has met the depot.
    fn assert_whole_on(&mut self, node: usize) {
        let state = |fleet: &Fleet| {
            let row = fleet.store(node).snapshot().document(self.moved).unwrap();
            let is_in_a = row.is_visible() && row.scope() == Some(scope('a'));
            (is_in_a, shows(fleet, node, self.updated, b"moved"))
        };
        assert_ne!(state(&self.fleet), (true, true), "torn");
        self.fleet.sync(node, FIRST);
        assert_eq!(state(&self.fleet), (false, true));
    }
}

#[test]
fn a_peer_that_hides_the_old_scope_has_not_seen_to_the_old_half() {
    let mut scene = HalfKnownMove::new("ab");
    scene.hide('a');
    scene.fleet.sync(HalfKnownMove::HIDER, IN_B);
    scene.fleet.sync(IN_A, HalfKnownMove::HIDER);
    scene.assert_whole_on(IN_A);
}

#[test]
fn a_scope_is_not_gained_without_an_old_half_from_a_peer_that_hides_it() {
    let mut scene = HalfKnownMove::new("ab");
    scene.hide('a');
    scene.fleet.sync(HalfKnownMove::HIDER, IN_B);
    let gainer = HalfKnownMove::IN_C;
    scene.fleet.set_scopes(gainer, "ac");
    (FIRST..=HalfKnownMove::HIDER).for_each(|node| scene.fleet.inform(node));
    scene.fleet.sync(gainer, HalfKnownMove::HIDER);
    scene.assert_whole_on(gainer);
}

#[test]
fn a_node_that_hides_the_new_scope_after_a_batch_has_come_waits_for_the_old_half() {
    let mut scene = HalfKnownMove::new("ab");
    scene
        .fleet
        .connect(HalfKnownMove::HIDER, HalfKnownMove::IN_C);
    scene.fleet.settle();
    scene.hide('b');
    scene.fleet.settle();
    scene.assert_whole_on(HalfKnownMove::HIDER);
}

#[test]
fn a_node_that_hides_the_new_scope_gains_the_old_one_only_with_the_old_half() {
    let mut scene = HalfKnownMove::new("b");
    scene.hide('b');
    scene.fleet.sync(HalfKnownMove::HIDER, HalfKnownMove::IN_C);
    scene.fleet.set_scopes(HalfKnownMove::HIDER, "a");
    (FIRST..=HalfKnownMove::HIDER).for_each(|node| scene.fleet.inform(node));
    scene.fleet.sync(HalfKnownMove::HIDER, IN_A);
    scene.assert_whole_on(HalfKnownMove::HIDER);
}

/// One transaction moves a row out of a, and another out of b. A peer takes the half in b, hides b, and then gains a from before the move.
/// The reader held `names` at first.
fn meet_a_peer_that_hides_one_old_half_and_lacks_the_other(names: &str) {
    let (depot, hider, in_a, reader) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "b", "a", names]);
    let keys = fleet.insert(depot, "ab", 1);
    fleet.sync(in_a, depot);
    fleet.sync(reader, depot);
    let (store, snapshot) = (fleet.store(depot), fleet.store(depot).snapshot());
    let mut draft = store.draft(&snapshot);
    for key in keys {
        let seen = snapshot.document(key).unwrap();
        draft
            .update::<&[u8]>(key, &seen, Location::of(scope('c')), [])
            .unwrap();
    }
    store.commit(draft).unwrap();
    fleet.sync(hider, depot);
    if names == "b" {
        fleet.sync(reader, depot);
    }
    fleet.set_scopes(hider, "a");
    fleet.set_scopes(reader, "ab");
    (depot..=reader).for_each(|node| fleet.inform(node));
    let hidden = [scope('b')].into();
    fleet.store(hider).hide_scopes(&hidden).unwrap();
    fleet.sync(hider, in_a);
    assert_eq!(fleet.rows(hider), 1);

    fleet.sync(reader, hider);
    assert_ne!(fleet.rows(reader), 1, "torn");
    fleet.sync(reader, depot);
    assert_eq!(fleet.rows(reader), 0);
}

#[test]
fn a_peer_has_seen_to_nothing_for_a_head_in_a_scope_that_it_hides() {
    meet_a_peer_that_hides_one_old_half_and_lacks_the_other("ab");
}

#[test]
fn a_scope_is_not_gained_on_the_word_of_a_peer_that_hides_the_head() {
    meet_a_peer_that_hides_one_old_half_and_lacks_the_other("b");
}

/// A transaction is forwarded to `count` scopes. A peer takes its part in the first, hides that, and gains the second from before.
#[test]
fn a_peer_that_hides_a_head_has_seen_to_none_of_its_listed_copies() {
    let (writer, hider, stale, reader) = (1, 2, 3, 4);
    for count in [2, 140] {
        let names = Vec::from_iter(('\u{4e00}'..).take(count));
        let [first, second, both] = [0..1, 1..2, 0..2].map(|it| String::from_iter(&names[it]));
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", &first, &second, &both]);
        let keys = fleet.insert(FIRST, "a", count);
        fleet.sync(writer, FIRST);
        let moves = Vec::from_iter(keys.iter().copied().zip(names.iter().copied()));
        scatter(&fleet, FIRST, &moves);
        fleet.restart(FIRST);
        fleet.sync(stale, FIRST);
        fleet.sync(reader, FIRST);
        fleet.update(writer, &keys, b"late");
        fleet.sync(writer, FIRST);
        fleet.sync(hider, FIRST);
        fleet.set_scopes(hider, &second);
        (FIRST..=reader).for_each(|node| fleet.inform(node));
        let hidden = [scope(names[0])].into();
        fleet.store(hider).hide_scopes(&hidden).unwrap();
        fleet.sync(hider, stale);
        assert_eq!(fleet.rows(hider), 1);

        for peer in [hider, FIRST] {
            fleet.sync(peer, reader);
            let shown = [keys[0], keys[1]].map(|key| shows(&fleet, reader, key, b"late"));
            assert_eq!(shown, [peer == FIRST; 2], "{count} scopes");
        }
        assert!(fleet.sync(hider, reader).ends[1].session.status().in_sync);
    }
}

/// The first depot has collected the row. The reader has only the new half of a late move, and gets the old scope then or later.
#[test]
fn a_late_move_without_its_old_half_does_not_revive_a_collected_row() {
    let reader = 2;
    for is_gaining in [false, true] {
        let held = if is_gaining { "b" } else { "ab" };
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", held, "b"]);
        let key = fleet.insert(FIRST, "a", 1)[0];
        fleet.sync(SECOND, FIRST);
        delete(&mut fleet, FIRST, &[key]);
        let store = fleet.store(FIRST);
        let sweep = store.collect(&store.snapshot().cutoffs().unwrap());
        assert_eq!(sweep.unwrap().collected, 1);
        scatter(&fleet, SECOND, &[(key, 'b')]);
        fleet.sync(IN_B, SECOND);
        fleet.sync(IN_B, reader);

        fleet.set_scopes(reader, "ab");
        (FIRST..=IN_B).for_each(|node| fleet.inform(node));
        fleet.connect(reader, FIRST);
        while fleet.flight().unwrap() {
            let snapshot = fleet.store(reader).snapshot();
            assert!(fleet.rows(reader) == 0 || !snapshot.holdings().contains(scope('a')));
        }
        assert!(
            fleet
                .store(reader)
                .snapshot()
                .holdings()
                .contains(scope('a'))
        );
    }
}

/// The tablet moves a row from a on, after it has found that the depot's batch brings no doubt.
#[test]
fn a_merge_is_called_off_if_a_move_meanwhile_would_leave_a_tablet_in_doubt() {
    let tablet = 1;
    for count in [1, 3000] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "bc"]);
        let key = fleet.insert(FIRST, "a", 1)[0];
        scatter(&fleet, FIRST, &[(key, 'b')]);
        fleet.sync(tablet, FIRST);
        fleet.insert(FIRST, "ab", count);
        let link = fleet.connect(tablet, FIRST);
        while fleet.exchange().unwrap() {}
        let merge = fleet.nodes[&tablet].replica.next_apply_task(fleet.now);
        scatter(&fleet, tablet, &[(key, 'c')]);
        merge.unwrap().run().unwrap();
        assert!(fleet.rows(tablet) == 1 && fleet.store(tablet).borders().doubts().is_empty());

        fleet.settle();
        assert_eq!(fleet.rows(tablet), 1 + count as u64);
        assert!(
            fleet.status(link, 0).rows_received <= count as u64 + 1,
            "it was sent again"
        );
    }
}

#[test]
fn a_fleet_that_moves_no_rows_has_no_records() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "bc"]);
    for (node, names) in [(0, "*abc"), (1, "*ab"), (2, "bc"), (1, "ab")] {
        fleet.insert(node, names, 1);
        fleet.sync(1, FIRST);
        fleet.sync(2, FIRST);
    }
    let snapshot = fleet.store(FIRST).snapshot();
    for (scope, writer) in fleet.heads(FIRST).into_keys() {
        assert!(
            snapshot
                .head(scope, writer)
                .unwrap()
                .unwrap()
                .moves
                .is_empty()
        );
    }
}

/// Each connection ends after two round trips.
#[test]
fn a_tablet_that_moves_rows_between_short_connections_keeps_receiving() {
    let tablet = 1;
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "bc"]);
    let key = fleet.insert(FIRST, "a", 1)[0];
    scatter(&fleet, FIRST, &[(key, 'b')]);
    fleet.sync(tablet, FIRST);
    for (round, to) in (0..8).zip("cb".chars().cycle()) {
        fleet.insert(FIRST, "ab", 1);
        scatter(&fleet, tablet, &[(key, to)]);
        fleet.connect(tablet, FIRST);
        for _ in 0..4 {
            fleet.flight().unwrap();
        }
        fleet.links.clear();
        assert_eq!(fleet.rows(tablet), round + 2);
    }
}

/// The tablet gives a row a new parent in its scope. The depot has moved that row, or else another, and updated it with an unscoped one.
#[test]
fn a_tablet_waits_for_a_move_that_lost_to_its_own_write_only_if_it_was_of_that_row() {
    let (tablet, mate) = (1, 2);
    for moved in [0, 1] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "a"]);
        let (keys, unscoped) = (fleet.insert(FIRST, "a", 3), fleet.insert(FIRST, "*", 1)[0]);
        fleet.sync(tablet, FIRST);
        scatter(&fleet, FIRST, &[(keys[moved], 'b')]);
        fleet.update(FIRST, &[keys[moved], unscoped], b"both");
        fleet.sync(mate, FIRST);
        fleet.pass(Duration::from_secs(5));
        let (store, snapshot) = (fleet.store(tablet), fleet.store(tablet).snapshot());
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(keys[0]).unwrap());
        let location = Location {
            scope: scope('a'),
            parent: Some(keys[2]),
        };
        draft.update::<&[u8]>(keys[0], &seen, location, []).unwrap();
        store.commit(draft).unwrap();

        fleet.sync(tablet, mate);
        assert_eq!(shows(&fleet, tablet, unscoped, b"both"), moved == 1);
        fleet.sync(tablet, FIRST);
        assert!(shows(&fleet, tablet, unscoped, b"both"));
        assert_eq!(shows(&fleet, tablet, keys[0], b"both"), moved == 0);
    }
}

/// The redone old half says nothing of the first row, which the redoer has never seen in scope b.
#[test]
fn a_row_does_not_arrive_where_another_has_left_with_it() {
    let (in_a, redoer, reader, stale) = (1, 2, 3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "ab", "b", "bc"]);
    let keys = fleet.insert(stale, "cb", 1);
    fleet.sync(stale, FIRST);
    (in_a..=stale).for_each(|node| _ = fleet.sync(node, FIRST));
    relocate(&mut fleet, FIRST, keys[0], 'b');
    fleet.sync(stale, FIRST);
    relocate_all(&mut fleet, FIRST, &keys, 'a');
    for (one, other) in [
        (in_a, FIRST),
        (redoer, in_a),
        (reader, redoer),
        (reader, stale),
    ] {
        fleet.sync(one, other);
    }
    let snapshot = fleet.store(reader).snapshot();
    for key in keys {
        assert!(!snapshot.document(key).unwrap().is_visible());
    }
}

#[test]
fn nobody_waits_for_a_position_that_its_forwarder_has_stopped_naming() {
    let (depot, reader, forwarder, late) = (0, 1, 2, 3);
    for is_reader_a_depot in [false, true] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "ab", "b"]);
        if is_reader_a_depot {
            fleet.make_regional_depot(reader);
        }
        let rows = fleet.insert(depot, "b", 2);
        fleet.sync(forwarder, depot);
        fleet.sync(late, depot);
        scatter(&fleet, forwarder, &[(rows[0], 'a')]);
        fleet.update(late, &rows[..1], b"late");
        fleet.sync(late, forwarder);
        fleet.sync(reader, forwarder);
        // Its own position in b now stands for the late writer's, of which the depot hears nothing more.
        fleet.insert(forwarder, "ab", 1);
        fleet.sync(forwarder, depot);
        // A clearance has the newest lanes whether or not they are named.
        for _ in 0..100 {
            fleet.store(depot).renew_writers();
            fleet.insert(depot, "b", 1);
        }
        scatter(&fleet, depot, &[(rows[1], 'a')]);

        fleet.connect(reader, depot);
        fleet.settle_slowly();
        assert!(fleet.store(reader).snapshot().tables_in_doubt().is_empty());
        assert!(fleet.agree(reader, depot, "*a"));
    }
}
