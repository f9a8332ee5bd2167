//! A backlog becomes visible in steps of whole transactions.

use std::collections::BTreeSet;
use std::time::Duration;

use siding_store::{RowKey, Unsynced};

use crate::blobs::{noise, write_photo};
use crate::fleet::{Fleet, Tuning, VALUE, scope};
use crate::link::Step;

const DEPOT: usize = 0;
const TABLET: usize = 1;

/// Steps of 16 to 256 rows.
pub const STEPS: Tuning = Tuning {
    chunk_positions: 256,
    cut_rows: 16,
    ..Tuning::REAL
};

/// Each transaction inserts so many rows.
pub const ROWS: u64 = 9;

/// Commits `count` transactions, which each insert some rows and set `counter` to how many rows there are.
pub fn work(fleet: &mut Fleet, node: usize, counter: RowKey, count: u64) {
    for _ in 0..count {
        fleet.pass(Duration::from_secs(3));
        let (store, snapshot) = (fleet.store(node), fleet.store(node).snapshot());
        let seen = snapshot.document(counter).unwrap();
        let (mut draft, location) = (store.draft(&snapshot), seen.location().unwrap());
        for _ in 0..ROWS {
            let key = RowKey::new(counter.table, store.new_row_id(counter.table, scope('a')));
            let value = noise(key.row.0 as u64, 16);
            draft.insert(key, location, [(VALUE, value)]).unwrap();
        }
        let rows = (fleet.rows(node) + ROWS).to_be_bytes();
        draft
            .update(counter, &seen, location, [(VALUE, rows)])
            .unwrap();
        store.commit(draft).unwrap();
    }
}

/// A fleet whose nodes have each had a peer, and so keep cuts.
fn acquainted(tuning: Tuning, scopes: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(tuning, scopes);
    for node in 1..scopes.len() {
        fleet.sync(node, DEPOT);
    }
    fleet
}

/// A fleet that is in sync, after which `author` has committed `count` transactions.
pub fn after_work(scopes: &[&str], author: usize, count: u64) -> (Fleet, RowKey) {
    let mut fleet = Fleet::new(STEPS, scopes);
    let counter = fleet.insert(DEPOT, "a", 1)[0];
    fleet.update(DEPOT, &[counter], &1u64.to_be_bytes());
    for node in 1..scopes.len() {
        fleet.sync(node, DEPOT);
    }
    work(&mut fleet, author, counter, count);
    (fleet, counter)
}

/// How many rows the node shows. It fails unless the counter says the same.
fn whole_rows(fleet: &Fleet, node: usize, counter: RowKey) -> u64 {
    let row = fleet.store(node).snapshot().document(counter).unwrap();
    assert_eq!(row.value(VALUE), Some(&fleet.rows(node).to_be_bytes()[..]));
    fleet.rows(node)
}

/// Lets one frame of rows cross each link each way, at so much `time` a byte, and all else happen at once.
pub fn carry_one_frame(fleet: &mut Fleet, time: Duration) -> bool {
    let ends = fleet.links.values().flat_map(|link| &link.ends);
    let longest = ends.filter_map(|end| Some(end.bulk.front()?.len())).max();
    fleet.pass(time * longest.unwrap_or(0) as u32);
    let (now, mut has_moved) = (fleet.now, false);
    for link in fleet.links.values_mut() {
        for from in 0..2 {
            has_moved |= link.step(from, Step::DeliverBulk, now).unwrap();
        }
    }
    loop {
        let mut has_talked = fleet.publish();
        for node in fleet.nodes.values() {
            node.replica.blobs().tend(now).unwrap();
        }
        for link in fleet.links.values_mut() {
            has_talked |= link.exhaust(&Step::SYNC[..4], now).unwrap();
            has_talked |= link.exhaust(&Step::BLOBS, now).unwrap();
            link.ends.iter().for_each(|end| end.flush());
        }
        if !has_talked {
            return has_moved;
        }
        has_moved = true;
    }
}

/// The numbers of rows that `node` shows until the links are quiet.
pub fn watch(fleet: &mut Fleet, node: usize, counter: RowKey, time: Duration) -> BTreeSet<u64> {
    let mut seen = BTreeSet::new();
    while carry_one_frame(fleet, time) {
        seen.insert(whole_rows(fleet, node, counter));
    }
    seen
}

const SLOW: Duration = Duration::from_millis(5);
pub const QUICK: Duration = Duration::from_micros(10);

#[test]
fn a_backlog_shows_in_steps_up_down_and_between_depots_although_its_rows_are_overwritten() {
    for (author, reader) in [(1, 0), (0, 1), (0, 2)] {
        let (mut fleet, counter) = after_work(&["all", "a", "all"], author, 100);
        let link = fleet.connect(author, reader);
        let seen = watch(&mut fleet, reader, counter, SLOW);
        assert!(
            seen.len() > 20 && seen.last() == Some(&(1 + 100 * ROWS)),
            "{seen:?}"
        );
        assert!(fleet.status(link, 0).in_sync && fleet.agree(author, reader, "a"));
    }
}

#[test]
fn a_quick_link_gets_fewer_and_larger_steps() {
    let steps = [SLOW, QUICK].map(|time| {
        let (mut fleet, counter) = after_work(&["all", "a"], TABLET, 200);
        fleet.connect(TABLET, DEPOT);
        watch(&mut fleet, DEPOT, counter, time).len()
    });
    assert!(steps[0] > 50 && (10..20).contains(&steps[1]), "{steps:?}");
}

#[test]
fn a_depot_passes_on_in_steps_what_came_faster_than_it_could_merge() {
    let (mut fleet, counter) = after_work(&["all", "a", "a"], TABLET, 200);
    let link = fleet.connect(TABLET, DEPOT);
    while fleet.exchange().unwrap() {}
    assert_eq!(
        (fleet.rows(DEPOT), fleet.status(link, 0).rows_sent > 1800),
        (1, true)
    );
    fleet.settle();
    fleet.connect(2, DEPOT);
    let seen = Vec::from_iter(watch(&mut fleet, 2, counter, SLOW));
    assert!(
        seen.windows(2).all(|pair| pair[1] - pair[0] < 2 * 256),
        "{seen:?}"
    );
    assert_eq!(seen.last(), Some(&(1 + 200 * ROWS)));
}

#[test]
fn the_link_waits_for_no_answer_between_steps_even_if_they_were_offered() {
    let (mut fleet, _) = after_work(&["all", "a"], TABLET, 200);
    let link = fleet.connect(TABLET, DEPOT);
    while fleet.rows(DEPOT) == 1 {
        carry_one_frame(&mut fleet, QUICK);
    }
    let (now, before) = (fleet.now, fleet.status(link, 1).rows_received);
    let bulk = [Step::TakeJob, Step::RunJob, Step::DeliverBulk];
    while fleet.link(link).exhaust(&bulk, now).unwrap() {}
    assert!(fleet.status(link, 1).rows_received > before + 3 * 16);
}

fn unsynced(fleet: &Fleet) -> Option<Unsynced> {
    fleet.store(TABLET).unsynced(&|_| true)
}

#[test]
fn each_step_counts_as_synced_and_stays_so_through_restarts_of_either_side() {
    let (mut fleet, counter) = after_work(&["all", "a"], TABLET, 300);
    let (mut windows, mut rows_received) = (0, 0);
    while unsynced(&fleet).is_some() {
        let (link, before) = (fleet.connect(TABLET, DEPOT), fleet.rows(DEPOT));
        for _ in 0..24 {
            carry_one_frame(&mut fleet, SLOW);
        }
        let (tablet, depot) = (fleet.status(link, 0), fleet.status(link, 1));
        let commits = (whole_rows(&fleet, DEPOT, counter) - 1) / ROWS;
        assert!(fleet.rows(DEPOT) > before);
        assert_eq!([tablet.in_sync, depot.caught_up], [commits == 300; 2]);
        rows_received += depot.rows_received;
        windows += 1;
        fleet.restart(windows % 2);
        let left = unsynced(&fleet).map(|it| (it.commits, it.oldest_number));
        assert_eq!(
            left,
            (commits < 300).then_some((300 - commits, commits + 1))
        );
    }
    assert!(windows > 5 && rows_received <= 300 * (ROWS + 1));
}

#[test]
fn progress_is_of_the_whole_backlog() {
    let (mut fleet, _) = after_work(&["all", "a"], TABLET, 100);
    let (link, mut shown) = (fleet.connect(TABLET, DEPOT), Vec::new());
    while carry_one_frame(&mut fleet, SLOW) {
        shown.extend(fleet.status(link, 1).receiving);
    }
    assert!(shown.iter().all(|it| it.total == 100 * (ROWS + 1)));
    assert!(shown.is_sorted_by_key(|it| it.done) && shown.last().unwrap().done > 900);
    assert_eq!(fleet.status(link, 1).receiving, None);
}

#[test]
fn two_depots_send_each_step_once_and_one_takes_over_from_the_other() {
    for is_one_lost in [false, true] {
        let (mut fleet, counter) = after_work(&["all", "a", "all"], DEPOT, 200);
        fleet.sync(2, DEPOT);
        let links = [DEPOT, 2].map(|depot| fleet.connect(TABLET, depot));
        while fleet.rows(TABLET) < 300 {
            carry_one_frame(&mut fleet, QUICK);
        }
        let received = |fleet: &Fleet, link| fleet.status(link, 0).rows_received;
        let first = received(&fleet, links[0]);
        assert_eq!(received(&fleet, links[1]), 0);
        if is_one_lost {
            fleet.links.remove(&links[0]);
        }
        let seen = watch(&mut fleet, TABLET, counter, QUICK);
        assert!(
            seen.len() > 2 && seen.last() == Some(&(1 + 200 * ROWS)),
            "{seen:?}"
        );
        let second = received(&fleet, links[1]);
        assert!(first + second <= 200 * (ROWS + 1) && (second > 0) == is_one_lost);
        assert!(fleet.status(links[1], 0).in_sync);
    }
}

#[test]
fn a_crews_steps_are_relayed_before_the_depot_has_merged_any() {
    let mut fleet = acquainted(STEPS, &["all", "a", "a"]);
    let links = [1, 2].map(|tablet| {
        fleet.nodes[&tablet].replica.set_alone(true);
        for _ in 0..50 {
            fleet.insert(tablet, "a", 20);
        }
        fleet.connect(tablet, DEPOT)
    });
    let merging = crate::relays::settle_without(&mut fleet, &[DEPOT], |_| true);
    assert_eq!([0, 1, 2].map(|node| fleet.rows(node)), [0, 2000, 2000]);
    drop(merging);
    fleet.settle();
    for link in links {
        assert!(fleet.status(link, 0).in_sync && fleet.status(link, 1).steps_received > 5);
        assert_eq!(
            [0, 1].map(|end| fleet.status(link, end).rows_sent),
            [1000; 2]
        );
    }
}

#[test]
fn no_step_ends_where_it_would_need_a_large_value_that_has_been_freed() {
    let (mut fleet, counter) = after_work(&["all", "a"], TABLET, 20);
    let freed = fleet.photograph(TABLET, 'a', &noise(1, 70_000), false);
    work(&mut fleet, TABLET, counter, 20);
    let location = siding_store::Location::of(scope('a'));
    let kept = write_photo(
        fleet.store(TABLET),
        freed.row,
        location,
        &noise(2, 70_000),
        false,
    );
    work(&mut fleet, TABLET, counter, 20);
    fleet.collect_blobs(TABLET);
    assert!(!fleet.has(TABLET, freed));

    fleet.connect(TABLET, DEPOT);
    let seen = watch(&mut fleet, DEPOT, counter, SLOW);
    let count = |first, last| seen.range(1 + first * ROWS..=1 + last * ROWS).count();
    assert!(
        count(1, 20) > 2 && count(21, 39) == 0 && count(40, 60) > 1,
        "{seen:?}"
    );
    assert!(fleet.has(DEPOT, kept) && fleet.agree(TABLET, DEPOT, "a"));
}

#[test]
fn rows_with_large_values_show_as_their_values_arrive() {
    let mut fleet = acquainted(Tuning::REAL, &["all", "a"]);
    let values =
        [0, 1, 2, 3, 4].map(|seed| fleet.photograph(TABLET, 'a', &noise(seed, 300_000), false));
    fleet.connect(TABLET, DEPOT);
    let mut seen = BTreeSet::new();
    while carry_one_frame(&mut fleet, SLOW) {
        seen.insert(fleet.store(DEPOT).snapshot().row_count(values[0].row.table));
    }
    assert_eq!(Vec::from_iter(seen), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn steps_go_on_behind_one_that_is_held_back_and_other_work_then_overtakes() {
    let mut fleet = acquainted(STEPS, &["all", "a", "all"]);
    for _ in 0..10 {
        fleet.insert(TABLET, "a", 20);
    }
    fleet.insert(2, "ab", 1);
    let link = fleet.connect(TABLET, 2);
    // Only the tablet hears from that node.
    let now = fleet.now;
    while fleet.rows(TABLET) == 200 {
        fleet.link(link).exhaust(&Step::SYNC[..4], now).unwrap();
        fleet.link(link).step(1, Step::DeliverBulk, now).unwrap();
        fleet.publish();
    }
    fleet.links.clear();
    for _ in 0..40 {
        fleet.insert(TABLET, "a", 20);
    }
    let link = fleet.connect(TABLET, DEPOT);
    fleet.settle();
    assert!(
        fleet.rows(DEPOT) > 150 && fleet.rows(DEPOT) <= 200 && fleet.status(link, 1).holding_back
    );
    for _ in 0..10 {
        fleet.pass(Duration::from_secs(3));
        fleet.settle();
    }
    assert_eq!(fleet.rows(DEPOT), 1000);
}

#[test]
fn a_new_scope_and_a_node_that_was_away_too_long_get_one_piece() {
    for is_new in [true, false] {
        let (mut fleet, _) = after_work(&["all", if is_new { "b" } else { "a" }], DEPOT, 50);
        if is_new {
            fleet.set_scopes(TABLET, "ab");
            (0..2).for_each(|node| fleet.inform(node));
        } else {
            fleet.pass(Duration::from_secs(15 * 24 * 3600));
            fleet.store(DEPOT).trim_cuts().unwrap();
            for _ in 0..5 {
                fleet.insert(DEPOT, "a", 20);
            }
        }
        let mut seen = BTreeSet::from([fleet.rows(TABLET)]);
        fleet.connect(TABLET, DEPOT);
        while carry_one_frame(&mut fleet, SLOW) {
            seen.insert(fleet.rows(TABLET));
        }
        assert!(
            seen.len() == 2 && fleet.agree(TABLET, DEPOT, "a"),
            "{seen:?}"
        );
    }
}

#[test]
fn forms_that_are_edited_all_week_cross_at_most_twice() {
    let mut fleet = acquainted(Tuning::REAL, &["all", "a"]);
    let forms = fleet.insert(TABLET, "a", 40);
    for edit in 0..400 {
        fleet.update(TABLET, &[forms[edit % 40]], &noise(edit as u64, 4000));
    }
    let link = fleet.connect(TABLET, DEPOT);
    while carry_one_frame(&mut fleet, QUICK) {}
    assert!(fleet.agree(TABLET, DEPOT, "a"));
    let sent = fleet.link(link).ends[0].bulk_bytes;
    assert!(sent < 2 * 40 * 4000, "{sent}");
}
