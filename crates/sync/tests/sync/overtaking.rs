//! What passes a batch that is held back, and what must not.

use std::time::Duration;

use siding_store::{Location, RowKey, TableId};

use crate::blobs::{noise, write_photo};
use crate::collection::{collect_hastily, delete};
use crate::fleet::{Fleet, TABLE, Tuning, VALUE, scope};
use crate::link::Step;
use crate::membership::release;

const DEPOT: usize = 0;
const TABLET: usize = 1;
const MATE: usize = 2;
/// Has the half in scope b, and stays away.
const ABSENT: usize = 3;

/// Every node has the returned rows of scope a, and the depot has a backup with them.
fn fleet_with_backup(tuning: Tuning, tablet: &str) -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(tuning, &["all", tablet, "a", "b"]);
    let old = fleet.insert(DEPOT, "ab", 4)[..4].to_vec();
    sync_all(&mut fleet);
    fleet.back_up(DEPOT);
    (fleet, old)
}

fn sync_all(fleet: &mut Fleet) {
    for tablet in [TABLET, MATE, ABSENT] {
        fleet.connect(tablet, DEPOT);
    }
    fleet.settle();
    fleet.links.clear();
}

/// The depot overwrites `rows` and inserts a row in each of a and b, all in one transaction. It
/// hands that out and is restored. Returns the new row of scope a.
fn write_across_and_restore(fleet: &mut Fleet, rows: &[RowKey]) -> RowKey {
    sync_all(fleet);
    fleet.pass(Duration::from_secs(5));
    let store = fleet.store(DEPOT);
    let (snapshot, values) = (store.snapshot(), [(VALUE, b"across")]);
    let mut draft = store.draft(&snapshot);
    for key in rows {
        let seen = snapshot.document(*key).unwrap();
        let location = seen.location().unwrap();
        draft.update(*key, &seen, location, values).unwrap();
    }
    let halves = ['a', 'b'].map(|name| {
        let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope(name)));
        let location = Location::of(scope(name));
        draft.insert(key, location, values).unwrap();
        key
    });
    store.commit(draft).unwrap();
    drop(snapshot);
    sync_all(fleet);
    fleet.restore(DEPOT);
    halves[0]
}

/// Gives the links that are up all the time that they want.
fn wait(fleet: &mut Fleet) {
    for _ in 0..10 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
    }
}

fn value(fleet: &Fleet, node: usize, key: RowKey) -> Option<Vec<u8>> {
    let row = fleet.store(node).snapshot().document(key).unwrap();
    let value = row.value(VALUE).filter(|_| row.is_visible());
    value.map(<[u8]>::to_vec)
}

#[track_caller]
fn assert_arrived(fleet: &Fleet, keys: &[RowKey]) {
    for node in [DEPOT, MATE] {
        for key in keys {
            assert_eq!(value(fleet, node, *key), value(fleet, TABLET, *key));
        }
    }
}

#[track_caller]
fn assert_all_agree_once_the_rest_arrives(fleet: &mut Fleet) {
    fleet.connect(ABSENT, DEPOT);
    wait(fleet);
    assert!(fleet.agree(DEPOT, TABLET, "*a") && fleet.agree(DEPOT, MATE, "*a"));
    for link in fleet.links.keys() {
        assert!(fleet.status(*link, 0).in_sync);
    }
}

#[test]
fn unrelated_work_passes_half_a_transaction_and_reaches_the_mates() {
    let (mut fleet, old) = fleet_with_backup(Tuning::REAL, "a");
    let before = fleet.insert(TABLET, "a", 2);
    let half = write_across_and_restore(&mut fleet, &old[..1]);
    let offline = fleet.insert(TABLET, "*a", 2);
    fleet.update(TABLET, &old[1..2], b"offline");
    fleet.restart(TABLET);
    let link = fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    assert_arrived(&fleet, &[&before, &offline, &old[1..]].concat());

    let online = fleet.insert(TABLET, "a", 1);
    fleet.update(TABLET, &offline, b"online");
    delete(&mut fleet, TABLET, &old[2..3]);
    wait(&mut fleet);
    assert_arrived(&fleet, &[&online, &offline, &old[1..]].concat());
    assert_eq!(value(&fleet, DEPOT, half), None);
    assert_ne!(value(&fleet, DEPOT, old[0]).unwrap(), b"across");

    let status = fleet.status(link, 0);
    assert!(status.peer_holds_back && status.peer_applied.is_none() && !status.in_sync);
    assert_eq!(status.peer_awaits, [scope('b')]);
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

#[test]
fn work_that_builds_on_the_half_waits_and_holds_up_nothing_else() {
    let (mut fleet, old) = fleet_with_backup(Tuning::REAL, "a");
    let half = write_across_and_restore(&mut fleet, &old[..1]);
    // Nothing is left of the half in this row, and yet the new value may have been made from it.
    fleet.update(TABLET, &old[..2], b"depends");
    fleet.update(TABLET, &old[1..3], b"depends in turn");
    let store = fleet.store(TABLET);
    let child = RowKey::new(TABLE, store.new_row_id(TABLE, scope('a')));
    let mut draft = store.draft(&store.snapshot());
    let location = Location {
        scope: scope('a'),
        parent: Some(half),
    };
    draft.insert(child, location, [(VALUE, b"child")]).unwrap();
    store.commit(draft).unwrap();
    fleet.update(TABLET, &old[3..], b"unrelated");

    let before = Vec::from_iter(old.iter().map(|key| value(&fleet, DEPOT, *key)));
    fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    assert_arrived(&fleet, &old[3..]);
    for (key, before) in old.iter().zip(before).take(3) {
        assert_eq!(value(&fleet, DEPOT, *key), before);
    }
    assert_eq!(value(&fleet, DEPOT, child), None);
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

/// The tablet's snapshot has only one of the two rows as that transaction wrote it.
#[test]
fn a_transaction_that_the_half_has_partly_overwritten_arrives_as_it_was_committed() {
    let (mut fleet, old) = fleet_with_backup(Tuning::REAL, "a");
    fleet.update(TABLET, &old[..2], b"both");
    write_across_and_restore(&mut fleet, &old[..1]);
    let later = fleet.insert(TABLET, "a", 1);
    fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    assert_arrived(&fleet, &later);
    for row in &old[..2] {
        assert_eq!(value(&fleet, DEPOT, *row).unwrap(), b"both");
    }
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

#[test]
fn a_tablet_can_build_on_what_a_mate_has_delivered_early() {
    let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "a");
    write_across_and_restore(&mut fleet, &[]);
    let shared = fleet.insert(MATE, "a", 1);
    fleet.sync(MATE, TABLET);
    fleet.update(TABLET, &shared, b"built on");
    fleet.connect(TABLET, DEPOT);
    wait(&mut fleet);
    assert_eq!(value(&fleet, DEPOT, shared[0]), None);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    assert_arrived(&fleet, &shared);
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

#[test]
fn scopes_in_which_nothing_is_awaited_arrive_whole() {
    let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "ac");
    let lost = fleet.insert(DEPOT, "*c", 2);
    fleet.restart(DEPOT);
    let half = write_across_and_restore(&mut fleet, &[]);
    fleet.update(TABLET, &lost[1..3], b"builds on what the depot lost");
    fleet.connect(TABLET, DEPOT);
    wait(&mut fleet);
    assert!(fleet.agree(DEPOT, TABLET, "*c"));
    assert_eq!(value(&fleet, DEPOT, half), None);
}

#[test]
fn nothing_passes_a_change_of_the_schema_that_is_held_back() {
    let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "a");
    let store = fleet.store(DEPOT);
    let mut draft = store.draft(&store.snapshot());
    for (table, scope) in [(TableId(0), scope('*')), (TABLE, scope('b'))] {
        let key = RowKey::new(table, store.new_row_id(table, scope));
        let location = Location::of(scope);
        // The test's membership reads any catalog row as a list of releases.
        draft.insert(key, location, [(VALUE, [0])]).unwrap();
    }
    store.commit(draft).unwrap();
    sync_all(&mut fleet);
    fleet.restore(DEPOT);
    let row = fleet.insert(TABLET, "a", 1)[0];
    fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    assert_eq!(value(&fleet, DEPOT, row), None);
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

#[test]
fn a_backlog_overtakes_in_parts_and_is_not_sent_again_after_a_break() {
    let (mut fleet, _) = fleet_with_backup(Tuning::SMALL, "a");
    write_across_and_restore(&mut fleet, &[]);
    let rows = fleet.rows(DEPOT);
    for _ in 0..40 {
        fleet.insert(TABLET, "a", 10);
    }
    fleet.connect(TABLET, DEPOT);
    wait(&mut fleet);
    assert_eq!(fleet.rows(DEPOT), rows + 400);

    fleet.links.clear();
    let link = fleet.connect(TABLET, DEPOT);
    fleet.insert(TABLET, "a", 1);
    wait(&mut fleet);
    assert_eq!(fleet.rows(DEPOT), rows + 401);
    assert!(fleet.status(link, 0).rows_sent < 10);
}

#[test]
fn the_parts_of_a_backlog_follow_each_other_without_a_pause() {
    let (mut fleet, _) = fleet_with_backup(Tuning::SMALL, "a");
    write_across_and_restore(&mut fleet, &[]);
    let rows = fleet.rows(DEPOT);
    for _ in 0..40 {
        fleet.insert(TABLET, "a", 10);
    }
    fleet.connect(TABLET, DEPOT);
    fleet.settle();
    fleet.pass(Duration::from_secs(3));
    // The clock stands still from here on.
    fleet.settle();
    assert_eq!(fleet.rows(DEPOT), rows + 400);
}

#[test]
fn rows_that_came_early_can_be_released_deleted_and_collected_like_any_other() {
    let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "a");
    write_across_and_restore(&mut fleet, &[]);
    let early = fleet.insert(TABLET, "a", 2);
    fleet.connect(TABLET, DEPOT);
    fleet.connect(MATE, DEPOT);
    wait(&mut fleet);
    delete(&mut fleet, MATE, &early[..1]);
    wait(&mut fleet);
    assert_eq!(value(&fleet, TABLET, early[0]), None);
    collect_hastily(&fleet, TABLET);

    let awaited = fleet.nodes[&DEPOT].replica.awaited(&fleet.id(TABLET));
    release(fleet.store(DEPOT), &awaited);
    wait(&mut fleet);
    assert_arrived(&fleet, &early);
    assert!(fleet.agree(DEPOT, TABLET, "a") && fleet.agree(DEPOT, MATE, "a"));
}

#[test]
fn a_held_batch_keeps_no_value_that_came_early_and_is_gone_and_loses_nothing_by_that() {
    for is_collected in [false, true] {
        let (mut fleet, old) = fleet_with_backup(Tuning::SMALL, "a");
        let half = write_across_and_restore(&mut fleet, &[]);
        fleet.insert(TABLET, "a", 1000);
        let (location, bytes) = (Location::of(scope('a')), noise(0, 10_000));
        let early = write_photo(fleet.store(TABLET), old[0], location, &bytes, false);
        let held = write_photo(fleet.store(TABLET), half, location, b"waits", false);
        fleet.connect(TABLET, DEPOT);
        wait(&mut fleet);
        fleet.links.clear();
        assert!(fleet.store(DEPOT).snapshot().refers_to(&early).unwrap());
        assert_eq!(value(&fleet, DEPOT, half), None);

        // The tablet never comes back.
        delete(&mut fleet, DEPOT, &[early.row]);
        fleet.pass(Duration::from_secs(8 * 24 * 3600));
        wait(&mut fleet);
        fleet.collect_blobs(DEPOT);
        assert!(!fleet.has(DEPOT, early), "a deleted value is kept");
        if is_collected {
            collect_hastily(&fleet, DEPOT);
            let row = fleet.store(DEPOT).snapshot().document(early.row).unwrap();
            assert!(row.is_empty());
        }
        fleet.restart(DEPOT);
        wait(&mut fleet);
        fleet.collect_blobs(DEPOT);
        fleet.connect(ABSENT, DEPOT);
        wait(&mut fleet);
        assert!(value(&fleet, DEPOT, half).is_some() && fleet.has(DEPOT, held));
        assert!(fleet.staging_files(DEPOT).is_empty());
        let row = fleet.store(DEPOT).snapshot().document(early.row).unwrap();
        assert!(!row.is_visible(), "the deleted row is back");
        assert!(!fleet.store(DEPOT).snapshot().refers_to(&early).unwrap());
    }
}

/// The depot hands on one half of what came early, and is restored again. Its tablets must not need
/// a release for a transaction whose author still has all of it.
#[test]
fn what_came_early_is_not_lost_with_the_depot() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "a", "b", "c"]);
    fleet.back_up(DEPOT);
    fleet.insert(DEPOT, "*ab", 1);
    sync_all(&mut fleet);
    fleet.restore(DEPOT);
    let early = fleet.insert(TABLET, "*a", 1);
    fleet.connect(TABLET, DEPOT);
    let bystander = fleet.connect(4, DEPOT);
    fleet.settle();
    fleet.pass(Duration::from_secs(3));
    fleet.flights_until(|fleet| value(fleet, DEPOT, early[0]).is_some());
    fleet.links.retain(|number, _| *number == bystander);
    fleet.settle();
    assert!(value(&fleet, 4, early[0]).is_some());

    fleet.restore(DEPOT);
    for tablet in [TABLET, MATE, 4] {
        fleet.connect(tablet, DEPOT);
    }
    assert_all_agree_once_the_rest_arrives(&mut fleet);
}

#[test]
fn a_tablet_that_comes_and_goes_while_it_is_held_back_leaves_no_more_heads_each_time() {
    let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "a");
    write_across_and_restore(&mut fleet, &[]);
    let mut counts = Vec::new();
    for _ in 0..5 {
        let row = fleet.insert(TABLET, "a", 1)[0];
        let link = fleet.connect(TABLET, DEPOT);
        wait(&mut fleet);
        assert!(value(&fleet, DEPOT, row).is_some());
        assert_eq!(fleet.status(link, 0).rows_received, 0, "it is sent back");
        fleet.links.clear();
        counts.push(fleet.heads(DEPOT).len());
    }
    assert_eq!(counts, [counts[0]; 5]);
    // Sequences would take that for the work of a clone, and skip values.
    assert_eq!(fleet.store(TABLET).own_merges(), 0);
}

#[test]
fn a_scope_that_is_hidden_while_work_is_sent_ahead_leaves_no_table_in_doubt() {
    const ROUNDS: usize = 16;
    for hidden_in in 0..ROUNDS {
        let (mut fleet, _) = fleet_with_backup(Tuning::REAL, "ac");
        let moved = fleet.insert(DEPOT, "c", 1)[0];
        let (store, snapshot) = (fleet.store(DEPOT), fleet.store(DEPOT).snapshot());
        let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(moved).unwrap());
        draft
            .update::<&[u8]>(moved, &seen, Location::of(scope('a')), [])
            .unwrap();
        store.commit(draft).unwrap();
        drop(snapshot);
        fleet.back_up(DEPOT);
        write_across_and_restore(&mut fleet, &[]);
        fleet.insert(TABLET, "ac", 1);

        let link = fleet.connect(TABLET, DEPOT);
        for round in 0..ROUNDS {
            for (end, step) in [0, 1]
                .into_iter()
                .flat_map(|end| Step::SYNC.map(|it| (end, it)))
            {
                if round == hidden_in && matches!((end, step), (0, Step::RunJob)) {
                    let hidden = [scope('c')].into();
                    fleet.store(TABLET).hide_scopes(&hidden).unwrap();
                }
                let now = fleet.now;
                while fleet.link(link).step(end, step, now).unwrap() {}
            }
            while fleet.publish() {}
            fleet.pass(Duration::from_secs(1));
            let snapshot = fleet.store(TABLET).snapshot();
            assert_eq!(snapshot.tables_in_doubt().first(), None, "{hidden_in}");
        }
    }
}
