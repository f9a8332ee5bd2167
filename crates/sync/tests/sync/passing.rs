//! Halves of a transaction that different nodes hold back.

use std::time::Duration;

use siding_store::{Location, RowKey};

use crate::blobs::noise;
use crate::fleet::{Fleet, Tuning, scope};
use crate::forwarding::{scatter, shows};
use crate::membership::release;

pub fn wait(fleet: &mut Fleet, seconds: u64) {
    for _ in 0..seconds {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
    fleet.settle();
}

/// Nodes 0 and 1 are tablets that have each taken the other's half in the global scope.
fn mates(tuning: Tuning, depots: usize, rows: usize) -> Fleet {
    let mut scopes = vec!["a", "b"];
    scopes.resize(2 + depots, "all");
    let mut fleet = Fleet::new(tuning, &scopes);
    fleet.insert(0, "a*", rows);
    fleet.insert(1, "b*", rows);
    fleet.sync(0, 1);
    fleet
}

#[test]
fn halves_meet_through_depots_that_hold_nothing_back() {
    for rows in [1, 300] {
        let mut fleet = mates(Tuning::SMALL, 4, rows);
        for (node, peer) in [(0, 2), (2, 3), (3, 4), (4, 5), (1, 5)] {
            fleet.connect(node, peer);
        }
        wait(&mut fleet, 30);
        for depot in 2..6 {
            assert_eq!(fleet.rows(depot), 4 * rows as u64);
            assert!(fleet.staging_files(depot).is_empty());
        }
    }
}

#[test]
fn halves_meet_after_their_tablets_have_left_and_bring_their_large_values() {
    let mut fleet = mates(Tuning::REAL, 2, 1);
    let mut ids = Vec::new();
    for (tablet, scope) in [(0, 'a'), (1, 'b')] {
        ids.push(fleet.photograph(tablet, scope, &noise(tablet as u64, 100_000), false));
        fleet.sync(tablet, tablet + 2);
    }
    fleet.connect(2, 3);
    wait(&mut fleet, 10);
    for depot in [2, 3] {
        assert_eq!(fleet.rows(depot), 4);
        assert!(ids.iter().all(|id| fleet.has(depot, *id)));
    }
}

#[test]
fn halves_meet_that_each_came_in_a_broken_transfer_and_a_later_one() {
    let mut fleet = mates(Tuning::SMALL, 2, 1000);
    for tablet in [0, 1] {
        let link = fleet.connect(tablet, tablet + 2);
        while fleet.status(link, 1).rows_received < 1500 {
            for (end, step) in crate::link::Step::SYNC
                .iter()
                .flat_map(|it| [(0, *it), (1, *it)])
            {
                let now = fleet.now;
                fleet.link(link).step(end, step, now).unwrap();
            }
        }
        fleet.restart(tablet);
        fleet.sync(tablet, tablet + 2);
        fleet.restart(tablet + 2);
    }
    fleet.connect(2, 3);
    wait(&mut fleet, 10);
    assert_eq!((fleet.rows(2), fleet.rows(3)), (4000, 4000));
}

#[test]
fn a_depot_releases_what_a_node_two_hops_away_holds_back() {
    let (depot, hub, holder, sender, lost) = (0, 1, 2, 3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "ab", "a", "ab"]);
    fleet.insert(lost, "ab", 1);
    fleet.sync(sender, lost);
    for (node, peer) in [(sender, holder), (holder, hub), (hub, depot)] {
        fleet.connect(node, peer);
    }
    wait(&mut fleet, 10);
    let replica = &fleet.nodes[&depot].replica;
    assert!(replica.releasable(&fleet.id(lost)).is_empty() && fleet.rows(holder) == 0);
    release(fleet.store(depot), &replica.releasable(&fleet.id(sender)));
    wait(&mut fleet, 10);
    assert_eq!(fleet.rows(depot), 1);
    assert!(
        fleet.nodes[&depot]
            .replica
            .releasable(&fleet.id(sender))
            .is_empty()
    );
}

/// Nodes 2 and 3 overlap, and each holds back a tablet's half of node 4's transaction.
fn overlapping_hubs(tuning: Tuning, rows: usize) -> Fleet {
    let mut fleet = Fleet::new(tuning, &["ac", "bd", "abc", "abd", "all"]);
    fleet.insert(4, "ab", rows);
    for (tablet, scopes) in [(0, "ac*"), (1, "bd*")] {
        fleet.sync(tablet, 4);
        fleet.insert(tablet, scopes, rows);
    }
    fleet
}

#[test]
fn halves_meet_at_hubs_that_each_lack_a_scope_of_the_others_batch() {
    for (tuning, rows) in [(Tuning::REAL, 1), (Tuning::SMALL, 1), (Tuning::SMALL, 700)] {
        let mut fleet = overlapping_hubs(tuning, rows);
        let shared = fleet.photograph(0, 'a', &noise(1, 100_000), false);
        let private = fleet.photograph(0, 'c', &noise(2, 100_000), false);
        fleet.sync(0, 2);
        fleet.sync(1, 3);
        fleet.connect(2, 3);
        wait(&mut fleet, 20);
        // The transaction's two parts, three of one tablet's, and the two of the other's that it holds.
        let rows = 7 * rows as u64;
        assert_eq!((fleet.rows(2), fleet.rows(3)), (rows, rows));
        assert!(fleet.has(3, shared) && !fleet.has(3, private));
        assert!(fleet.staging_files(2).is_empty() && fleet.staging_files(3).is_empty());
    }
}

#[test]
fn halves_meet_at_such_hubs_wherever_their_first_transfers_broke() {
    for broken_at in [100, 400, 700, 1000] {
        let mut fleet = overlapping_hubs(Tuning::SMALL, 300);
        for tablet in [0, 1] {
            let link = fleet.connect(tablet, tablet + 2);
            while fleet.status(link, 1).rows_received < broken_at {
                for step in crate::link::Step::SYNC {
                    for end in [0, 1] {
                        let now = fleet.now;
                        fleet.link(link).step(end, step, now).unwrap();
                    }
                }
            }
            fleet.restart(tablet);
            fleet.sync(tablet, tablet + 2);
            fleet.restart(tablet + 2);
        }
        fleet.connect(2, 3);
        wait(&mut fleet, 20);
        assert_eq!((fleet.rows(2), fleet.rows(3)), (2100, 2100));
    }
}

#[test]
fn a_lost_write_in_a_scope_that_was_given_up_is_released_once() {
    let (depot, lost, tablet) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "ab"]);
    let moved = fleet.insert(depot, "a", 1)[0];
    scatter(&fleet, depot, &[(moved, 'c')]);
    fleet.insert(tablet, "a", 1);
    fleet.set_scopes(tablet, "b");
    (depot..=tablet).for_each(|node| fleet.inform(node));
    fleet.sync(tablet, lost);
    fleet.sync(tablet, depot);

    let releasable = || fleet.nodes[&depot].replica.releasable(&fleet.id(tablet));
    assert_eq!(releasable().len(), 1);
    release(fleet.store(depot), &releasable());
    assert_eq!(releasable(), []);
}

const DEPOT: usize = 0;
const TABLET: usize = 1;
const MATE: usize = 2;

/// The tablet has given a row a new parent. Meanwhile the depot has moved that row away and updated it with an unscoped one, which
/// the mate and the `others` show. Only the depot can clear that race.
fn crew_with_a_race(others: &[&str]) -> (Fleet, [RowKey; 2]) {
    let mut fleet = Fleet::new(Tuning::REAL, &[&["all", "a", "a"], others].concat());
    let [row, parent, unscoped] = ["a", "a", "*"].map(|name| fleet.insert(DEPOT, name, 1)[0]);
    fleet.sync(TABLET, DEPOT);
    scatter(&fleet, DEPOT, &[(row, 'z')]);
    fleet.update(DEPOT, &[row, unscoped], b"both");
    for node in MATE..fleet.nodes.len() {
        fleet.sync(node, DEPOT);
    }
    fleet.pass(Duration::from_secs(5));
    fleet.commit_with(TABLET, |fleet, draft| {
        let seen = fleet.store(TABLET).snapshot().document(row).unwrap();
        let location = Location {
            scope: scope('a'),
            parent: Some(parent),
        };
        draft.update::<&[u8]>(row, &seen, location, []).unwrap();
    });
    (fleet, [row, unscoped])
}

#[test]
fn a_batch_in_doubt_reaches_a_depot_through_other_tablets() {
    for carriers in [&["ab"][..], &["a"], &["ab", "a", "ac"]] {
        let (mut fleet, keys) = crew_with_a_race(carriers);
        let last = MATE + carriers.len();
        for node in TABLET..last {
            fleet.connect(node, node + 1);
        }
        wait(&mut fleet, 30);
        let doubt = fleet.nodes[&MATE].replica.doubt(&fleet.id(TABLET));
        assert!(doubt.is_some(), "the mate holds the tablet back");

        fleet.connect(last, DEPOT);
        for _ in 0..40 {
            wait(&mut fleet, 1);
            let [row, unscoped] = keys.map(|key| shows(&fleet, TABLET, key, b"both"));
            assert_eq!(row, unscoped, "torn");
        }
        for node in TABLET..=last {
            assert!(fleet.agree(node, DEPOT, "*a"), "{node} of {carriers:?}");
            assert!(fleet.staging_files(node).is_empty());
        }
    }
}

#[test]
fn a_batch_in_doubt_goes_round_a_depot_that_has_fallen_silent() {
    let carrier = 3;
    let (mut fleet, _) = crew_with_a_race(&["a"]);
    let direct = fleet.connect(MATE, DEPOT);
    fleet.settle();
    fleet.link(direct).is_silent = true;
    (fleet.links[&direct].ends[0].session).set_silent(true, fleet.now);
    for (node, peer) in [(TABLET, MATE), (MATE, carrier), (carrier, DEPOT)] {
        fleet.connect(node, peer);
    }
    wait(&mut fleet, 30);
    assert!(fleet.agree(TABLET, DEPOT, "*a"));
}

#[test]
fn a_crew_with_no_way_to_a_depot_passes_no_batch_round_and_falls_quiet() {
    let (mut fleet, _) = crew_with_a_race(&["a", "a", "a"]);
    for node in TABLET..fleet.nodes.len() {
        for peer in TABLET..node {
            fleet.connect(node, peer);
        }
    }
    // Each held batch has its file before any time passes. One that was passed on would add another.
    fleet.settle();
    let files = |fleet: &Fleet| {
        let crew = TABLET..fleet.nodes.len();
        Vec::from_iter(crew.map(|node| fleet.staging_files(node).len()))
    };
    let held = files(&fleet);
    wait(&mut fleet, 40);
    let bytes = |fleet: &Fleet| Vec::from_iter(fleet.links.values().map(|link| link.bytes()));
    let before = bytes(&fleet);
    wait(&mut fleet, 40);
    assert_eq!(bytes(&fleet), before);
    assert_eq!(files(&fleet), held);
}

/// The mate shows a row that has come from c, and so holds back the part in b of a transaction whose part in c is lost. It calls a
/// regional depot of the scopes `names`.
fn release_a_part_behind_a_mate(names: &str) {
    let (lost, regional) = (3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "b", "ab", "all", names]);
    fleet.make_regional_depot(regional);
    let moved = fleet.insert(DEPOT, "c", 1)[0];
    scatter(&fleet, DEPOT, &[(moved, 'a')]);
    fleet.insert(lost, "bc", 1);
    fleet.sync(TABLET, lost);
    for (node, peer) in [(regional, DEPOT), (MATE, regional), (TABLET, MATE)] {
        fleet.connect(node, peer);
        wait(&mut fleet, 10);
    }
    assert_eq!([DEPOT, regional, MATE].map(|it| fleet.rows(it)), [1; 3]);

    let awaited = fleet.nodes[&DEPOT].replica.releasable(&fleet.id(TABLET));
    assert!(!awaited.is_empty(), "no depot has heard");
    release(fleet.store(DEPOT), &awaited);
    wait(&mut fleet, 10);
    assert_eq!([DEPOT, regional, MATE].map(|it| fleet.rows(it)), [2; 3]);
    assert!(fleet.agree(TABLET, DEPOT, "*b"));
}

#[test]
fn a_depot_releases_a_part_that_only_a_doubt_waits_for() {
    release_a_part_behind_a_mate("abc");
}

#[test]
fn a_release_reaches_a_part_behind_a_mate_whose_depot_lacks_the_lost_scope() {
    release_a_part_behind_a_mate("ab");
}

/// A regional depot of a and b holds the only copy of a part in a, and then loses that scope.
fn take_a_scope_with_held_work(has_met_the_depot: bool) {
    let (regional, lost) = (2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "ab", "all"]);
    fleet.make_regional_depot(regional);
    fleet.insert(lost, "ab", 1);
    fleet.sync(TABLET, lost);
    fleet.sync(TABLET, regional);
    fleet.connect(regional, DEPOT);
    if has_met_the_depot {
        wait(&mut fleet, 10);
    }
    fleet.set_scopes(regional, "b");
    fleet.inform(DEPOT);
    fleet.inform(regional);
    wait(&mut fleet, 10);
    let awaited = fleet.nodes[&DEPOT].replica.releasable(&fleet.id(TABLET));
    release(fleet.store(DEPOT), &awaited);
    wait(&mut fleet, 10);
    assert_eq!(fleet.rows(DEPOT), 1, "the held work is gone");
}

#[test]
fn a_full_depot_has_the_held_work_of_a_scope_that_a_regional_one_loses() {
    take_a_scope_with_held_work(true);
}

#[test]
fn held_work_outlasts_a_scope_that_is_lost_before_a_full_depot_is_met() {
    take_a_scope_with_held_work(false);
}

/// The half in a is left only in the inbox of a node whose only peer is the one that sent it, and has been restored since.
#[test]
fn a_held_batch_goes_back_to_a_sender_that_has_lost_it() {
    let (sender, holder, in_b, lost) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "abc", "b", "all"]);
    fleet.back_up(sender);
    fleet.insert(lost, "ab", 1);
    fleet.sync(sender, lost);
    fleet.sync(sender, holder);
    // The holder cannot apply the half in b either, since that comes with a part of another transaction.
    fleet.insert(lost, "bc", 1);
    fleet.sync(in_b, lost);
    fleet.restore(sender);
    fleet.set_scopes(sender, "ab");
    (0..3).for_each(|node| fleet.inform(node));
    fleet.connect(sender, holder);
    wait(&mut fleet, 10);
    fleet.connect(sender, in_b);
    wait(&mut fleet, 20);
    assert_eq!(fleet.rows(sender), 3);
}

/// The mate holds back the part in a of a transaction whose part in b is with the node that is away.
fn mate_with_a_half(others: &[&str], rows: usize) -> (Fleet, usize) {
    let mut fleet = Fleet::new(
        Tuning::SMALL,
        &[&["all", "a", "ab"], others, &["all"]].concat(),
    );
    let away = fleet.nodes.len() - 1;
    fleet.insert(away, "ab", rows);
    fleet.sync(TABLET, away);
    fleet.sync(TABLET, MATE);
    (fleet, away)
}

#[test]
fn held_work_reaches_a_full_depot_before_its_holder_is_lost_too() {
    for (others, regional) in [(&[][..], 0), (&["ab", "abc"], 0), (&["ab", "ab", "abc"], 2)] {
        let (mut fleet, away) = mate_with_a_half(others, 100);
        for depot in away - regional..away {
            fleet.make_regional_depot(depot);
        }
        for node in MATE..away {
            fleet.connect(node, (node + 1) % away);
        }
        wait(&mut fleet, 40);
        fleet.links.clear();
        let replica = &fleet.nodes[&DEPOT].replica;
        release(fleet.store(DEPOT), &replica.releasable(&fleet.id(TABLET)));
        wait(&mut fleet, 1);
        assert_eq!(fleet.rows(DEPOT), 100, "through {others:?}");
    }
}

#[test]
fn held_work_is_not_sent_to_a_depot_that_has_it_or_is_getting_it() {
    for arrived in [200, 1000] {
        let (mut fleet, _) = mate_with_a_half(&[], 1000);
        let slow = fleet.connect(TABLET, DEPOT);
        while fleet.status(slow, 1).rows_received < arrived {
            for step in crate::link::Step::SYNC {
                for end in [0, 1] {
                    let now = fleet.now;
                    fleet.link(slow).step(end, step, now).unwrap();
                }
            }
        }
        fleet.link(slow).is_silent = true;
        let link = fleet.connect(MATE, DEPOT);
        wait(&mut fleet, 10);
        let staged = fleet.staging_files(DEPOT).len();
        assert_eq!((fleet.status(link, 1).rows_received, staged), (0, 1));

        fleet.links.remove(&slow);
        wait(&mut fleet, 10);
        assert_eq!(fleet.status(link, 1).rows_received > 0, arrived < 1000);
    }
}

/// The depot holds the part in b of a lost transaction. The mate holds that of a later one, for a row that has come from c.
#[test]
fn one_release_covers_a_later_part_that_a_tablet_holds() {
    let (lost, early) = (3, 4);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "b", "ab", "all", "b"]);
    let moved = fleet.insert(DEPOT, "c", 1)[0];
    scatter(&fleet, DEPOT, &[(moved, 'a')]);
    fleet.sync(MATE, DEPOT);
    fleet.insert(lost, "bc", 1);
    fleet.sync(early, lost);
    fleet.insert(lost, "bc", 1);
    fleet.connect(MATE, lost);
    while fleet.exchange().unwrap() {}
    fleet.links.clear();
    for node in [early, MATE] {
        fleet.connect(node, DEPOT);
    }
    wait(&mut fleet, 10);
    let replica = &fleet.nodes[&DEPOT].replica;
    release(fleet.store(DEPOT), &replica.releasable(&fleet.id(early)));
    wait(&mut fleet, 10);
    assert_eq!([DEPOT, MATE].map(|it| fleet.rows(it)), [3; 2]);
}

/// The holder's link breaks, or the depot restarts, whenever a third of the rows have crossed.
#[test]
fn a_large_held_batch_goes_in_pieces_between_its_holders_own_commits() {
    const ROWS: usize = 12_000;
    for (tuning, restarts) in [
        (Tuning::ONE_PIECE, false),
        (
            Tuning {
                chunk_positions: 500,
                ..Tuning::ONE_PIECE
            },
            true,
        ),
    ] {
        let mut fleet = Fleet::new(tuning, &["all", "ac", "abc", "all"]);
        fleet.insert(3, "ab", 1);
        fleet.sync(TABLET, 3);
        fleet.insert(TABLET, "*ac", ROWS / 3);
        let photograph = fleet.photograph(TABLET, 'a', &noise(1, 100_000), false);
        fleet.sync(TABLET, MATE);
        let mut own = 0;
        while fleet.nodes[&DEPOT]
            .replica
            .awaited(&fleet.id(TABLET))
            .is_empty()
        {
            assert!(own < 10, "it starts again each time");
            let link = fleet.connect(MATE, DEPOT);
            let fly_until = |fleet: &mut Fleet, rows: usize| {
                for _ in 0..20 {
                    if fleet.status(link, 1).rows_received < rows as u64 {
                        fleet.flight().unwrap();
                        fleet.pass(Duration::from_secs(1));
                    }
                }
            };
            fly_until(&mut fleet, 100);
            fleet.insert(MATE, "b", 1);
            own += 1;
            fly_until(&mut fleet, ROWS / 3);
            assert_eq!(fleet.rows(DEPOT), own, "its own commit has waited");
            assert!(fleet.status(link, 1).rows_received < ROWS as u64);
            fleet.restart(if restarts { DEPOT } else { MATE });
            fleet.settle();
        }
        fleet.connect(MATE, DEPOT);
        wait(&mut fleet, 10);
        fleet.links.clear();
        let replica = &fleet.nodes[&DEPOT].replica;
        release(fleet.store(DEPOT), &replica.releasable(&fleet.id(TABLET)));
        fleet.settle();
        assert!(fleet.agree(TABLET, DEPOT, "ac") && fleet.has(DEPOT, photograph));
        assert_eq!(fleet.rows(DEPOT), ROWS as u64 + 1 + own);
    }
}

/// A limit (LIMIT-13). The writer has read the depot's row in b, and a mate that lacks b carries its transaction. The reader must
/// come to agree with that mate, which can never give it the write in b.
#[test]
fn a_transaction_can_show_before_what_it_only_read_in_another_scope() {
    let (depot, writer, mate, reader) = (0, 1, 2, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "a", "ab"]);
    let [read, written] = ["b", "a"].map(|name| fleet.insert(depot, name, 1)[0]);
    fleet.sync(reader, depot);
    fleet.update(depot, &[read], b"closed");
    fleet.sync(writer, depot);
    assert!(shows(&fleet, writer, read, b"closed"));
    fleet.update(writer, &[written], b"diverted");
    fleet.sync(mate, writer);
    fleet.sync(reader, mate);
    assert!(fleet.agree(writer, mate, "a") && fleet.agree(reader, mate, "a"));
    assert!(shows(&fleet, reader, written, b"diverted"));
    assert!(!shows(&fleet, reader, read, b"closed"));
    fleet.sync(reader, depot);
    assert!(shows(&fleet, reader, read, b"closed"));
}
