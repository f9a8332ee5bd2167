//! Rows that have left a node's scopes, and that the node itself would take back with the values which they left behind.

use std::time::Duration;

use siding_store::{Error, Location, RowKey};

use crate::collection::delete;
use crate::fleet::{Fleet, TABLE, Tuning, VALUE, scope};
use crate::forwarding::{scatter, shows};
use crate::membership::release;
use crate::settling::{prepare, settle_copies};

const DEPOT: usize = 0;
const TABLET: usize = 1;
const IN_A: usize = 2;
const MOVER: usize = 3;

fn insert_child(fleet: &Fleet, node: usize, parent: RowKey, name: char) -> RowKey {
    let store = fleet.store(node);
    let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope(name)));
    let location = Location {
        scope: scope(name),
        parent: Some(parent),
    };
    let mut draft = store.draft(&store.snapshot());
    draft.insert(key, location, [(VALUE, b"new")]).unwrap();
    store.commit(draft).unwrap();
    key
}

/// Whether the tablet could read `row` without the update that it shows in `other`.
fn is_torn(fleet: &Fleet, row: RowKey, other: RowKey) -> bool {
    let snapshot = fleet.store(TABLET).snapshot();
    snapshot.tables_in_doubt().is_empty()
        && snapshot.document(row).unwrap().is_visible()
        && shows(fleet, TABLET, other, b"both")
        && !shows(fleet, TABLET, row, b"both")
}

/// A parent has gone from a by way of b to z, and a late child has followed it there. The depot has then updated the child together
/// with an unscoped row. The tablet and the mover show that row's update, and the parent still in b.
fn fleet_with_a_child_in_z() -> (Fleet, [RowKey; 3]) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "abc", "a", "bc"]);
    let [parent, other] = ["a", "*"].map(|name| fleet.insert(DEPOT, name, 1)[0]);
    fleet.sync(IN_A, DEPOT);
    let child = insert_child(&fleet, IN_A, parent, 'a');
    scatter(&fleet, DEPOT, &[(parent, 'b')]);
    fleet.sync(TABLET, DEPOT);
    scatter(&fleet, DEPOT, &[(parent, 'z')]);
    fleet.sync(IN_A, DEPOT);
    fleet.update(DEPOT, &[child, other], b"both");
    for (node, peer) in [(IN_A, DEPOT), (TABLET, IN_A), (MOVER, TABLET)] {
        fleet.sync(node, peer);
        assert!(shows(&fleet, node, other, b"both"));
    }
    fleet.pass(Duration::from_secs(5));
    (fleet, [parent, child, other])
}

#[test]
fn a_child_follows_its_parent_back_to_a_tablet_only_with_its_part_of_a_transaction() {
    for other_rows in [1, 3000] {
        let (mut fleet, [parent, child, other]) = fleet_with_a_child_in_z();
        scatter(&fleet, MOVER, &[(parent, 'c')]);
        fleet.insert(MOVER, "c", other_rows);
        fleet.connect(TABLET, MOVER);
        fleet.settle();
        assert!(!is_torn(&fleet, child, other), "with {other_rows} rows");
        assert!(fleet.store(TABLET).snapshot().tables_in_doubt().is_empty());
        let wait = fleet.nodes[&TABLET].replica.doubt(&fleet.id(MOVER));
        assert!(wait.is_some(), "the wait is named");

        // The tablet is the mover's only way to the depot.
        fleet.connect(TABLET, DEPOT);
        for _ in 0..5 {
            fleet.settle();
            fleet.pass(Duration::from_secs(5));
        }
        assert!(shows(&fleet, TABLET, child, b"both"));
        assert!(fleet.agree(TABLET, DEPOT, "*abc"));
    }
}

#[test]
fn a_regional_depot_is_in_doubt_of_a_child_that_it_takes_back() {
    let (mut fleet, [parent, child, other]) = fleet_with_a_child_in_z();
    fleet.make_regional_depot(TABLET);
    scatter(&fleet, MOVER, &[(parent, 'c')]);
    fleet.sync(TABLET, MOVER);
    assert!(shows(&fleet, TABLET, child, b"new") && !is_torn(&fleet, child, other));
    fleet.sync(TABLET, DEPOT);
    assert!(fleet.store(TABLET).snapshot().tables_in_doubt().is_empty());
    assert!(shows(&fleet, TABLET, child, b"both"));
}

#[test]
fn a_clients_move_takes_no_child_back() {
    let (fleet, [parent, ..]) = fleet_with_a_child_in_z();
    let (store, snapshot) = (fleet.store(TABLET), fleet.store(TABLET).snapshot());
    let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(parent).unwrap());
    let in_c = Location::of(scope('c'));
    draft.update::<&[u8]>(parent, &seen, in_c, []).unwrap();
    assert!(matches!(store.commit(draft), Err(Error::RowHasLeft)));
}

/// The depot hands a row to z, and updates it there together with another. A move to b that was drafted earlier wins.
fn race_a_move(fleet: &mut Fleet, [row, other]: [RowKey; 2], depot: usize) {
    scatter(fleet, depot, &[(row, 'z')]);
    fleet.update(depot, &[row, other], b"both");
    fleet.sync(TABLET, depot);
    assert!(shows(fleet, TABLET, other, b"both"));
}

#[test]
fn a_settled_move_takes_a_row_back_only_into_doubt() {
    let (writer, depot) = (0, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["ab", "ab", "all"]);
    let keys @ [row, other] = ["a", "b"].map(|name| fleet.insert(depot, name, 1)[0]);
    fleet.sync(writer, depot);
    fleet.set_skew(writer, 60_000_000);
    let _at_the_gate = prepare(&mut fleet, |store, draft| {
        let (seen, in_b) = (store.snapshot().document(row), Location::of(scope('b')));
        draft
            .update::<&[u8]>(row, &seen.unwrap(), in_b, [])
            .unwrap();
    });
    race_a_move(&mut fleet, keys, depot);

    settle_copies(&fleet);
    let settled = fleet.store(TABLET).snapshot().document(row).unwrap();
    assert_eq!(settled.scope(), Some(scope('b')));
    assert!(!is_torn(&fleet, row, other));
    fleet.sync(TABLET, depot);
    assert!(fleet.store(TABLET).snapshot().tables_in_doubt().is_empty());
    assert!(shows(&fleet, TABLET, row, b"both"));
}

#[test]
fn a_clients_commit_takes_no_row_back() {
    for other_rows in [0, 3000] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
        let keys @ [row, _] = ["a", "b"].map(|name| fleet.insert(DEPOT, name, 1)[0]);
        let others = fleet.insert(DEPOT, "a", other_rows + 1);
        fleet.sync(TABLET, DEPOT);
        let snapshot = fleet.store(TABLET).snapshot();
        let mut draft = fleet.store(TABLET).draft(&snapshot);
        for key in others.into_iter().chain([row]) {
            let (seen, in_b) = (snapshot.document(key).unwrap(), Location::of(scope('b')));
            draft.update::<&[u8]>(key, &seen, in_b, []).unwrap();
        }
        race_a_move(&mut fleet, keys, DEPOT);
        fleet.pass(Duration::from_secs(5));
        let outcome = fleet.store(TABLET).commit(draft);
        assert!(matches!(outcome, Err(Error::RowHasLeft)), "{other_rows}");
    }
}

/// A row goes from c to `by_way_of` and back. The `writer` then updates or deletes it, and updates a row of the scope `beside` with
/// that. The `mover` has not heard of the return, moves the row on to a, and wins.
#[derive(Clone, Copy, Debug)]
struct BeatenReturn {
    by_way_of: char,
    beside: &'static str,
    writer: usize,
    mover: usize,
    is_delete: bool,
    /// Whether the writer has said, before the return, that it knows the row to have left.
    has_spoken: bool,
}

impl BeatenReturn {
    fn tears(self) -> bool {
        let Self { writer, mover, .. } = self;
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "ac", "ab"]);
        let [row, other, stays] = ["c", self.beside, "c"].map(|it| fleet.insert(DEPOT, it, 1)[0]);
        let catch_up = |fleet: &mut Fleet| _ = (writer != DEPOT).then(|| fleet.sync(writer, DEPOT));
        scatter(&fleet, DEPOT, &[(row, self.by_way_of)]);
        if self.has_spoken {
            catch_up(&mut fleet);
            fleet.update(writer, &[stays, other], b"early");
            catch_up(&mut fleet);
        }
        for node in [TABLET, MOVER] {
            fleet.sync(node, DEPOT);
        }
        scatter(&fleet, DEPOT, &[(row, 'c')]);
        catch_up(&mut fleet);
        self.write(&mut fleet, [row, other]);
        catch_up(&mut fleet);
        fleet.pass(Duration::from_secs(5));
        scatter(&fleet, mover, &[(row, 'a')]);

        // The write comes by way of a node that cannot forward it.
        let go_between = if mover == MOVER { TABLET } else { MOVER };
        fleet.sync(go_between, DEPOT);
        assert!(shows(&fleet, go_between, other, b"both"), "{self:?}");
        fleet.sync(TABLET, MOVER);
        let was_torn = is_torn(&fleet, row, other);

        for (node, peer) in [(TABLET, DEPOT), (MOVER, DEPOT), (TABLET, MOVER)] {
            fleet.connect(node, peer);
        }
        for _ in 0..5 {
            fleet.settle();
            fleet.pass(Duration::from_secs(5));
        }
        for node in [TABLET, MOVER] {
            assert!(shows(&fleet, node, other, b"both"), "{self:?}");
            assert_eq!(shows(&fleet, node, row, b"both"), !self.is_delete);
            assert!(fleet.agree(node, DEPOT, "*ab"), "{self:?}");
        }
        was_torn
    }

    fn write(self, fleet: &mut Fleet, keys @ [row, other]: [RowKey; 2]) {
        if !self.is_delete {
            return fleet.update(self.writer, &keys, b"both");
        }
        let store = fleet.store(self.writer);
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        let [doomed, seen] = keys.map(|key| snapshot.document(key).unwrap());
        draft.delete(row, &doomed, &[]).unwrap();
        draft
            .update(other, &seen, seen.location().unwrap(), [(VALUE, b"both")])
            .unwrap();
        store.commit(draft).unwrap();
    }
}

#[test]
fn a_move_that_beats_a_rows_return_shows_no_half_of_what_was_written_after_that() {
    let races = (0..64).map(|bits: usize| {
        let choice = |bit: usize| (bits >> bit) & 1;
        BeatenReturn {
            by_way_of: ['*', 'b'][choice(0)],
            beside: ["*", "a"][choice(1)],
            writer: [DEPOT, IN_A][choice(2)],
            mover: [TABLET, MOVER][choice(3)],
            is_delete: choice(4) == 1,
            has_spoken: choice(5) == 1,
        }
    });
    let torn = Vec::from_iter(races.filter(|race| race.tears()));
    assert!(torn.is_empty(), "{torn:?}");
}

#[test]
fn a_tablet_that_got_a_move_from_a_damaged_mate_goes_on_and_is_repaired() {
    for other_rows in [0, 3000] {
        meet_a_damaged_mate(false, other_rows);
        meet_a_damaged_mate(true, other_rows);
    }
}

#[test]
fn a_row_that_a_damaged_mate_has_lost_never_shows_its_old_values() {
    for other_rows in [0, 3000] {
        assert_old_values_never_show(false, other_rows);
    }
}

/// The mate gives no warning of its loss, as one of 0.6.0 does not.
#[test]
#[should_panic(expected = "the row shows the value that it left behind")] // Open bug: SYNC-312
fn nor_does_a_row_that_has_returned_to_an_earlier_scope() {
    assert_old_values_never_show(true, 0);
}

fn assert_old_values_never_show(has_lived_in_b: bool, other_rows: usize) {
    let (mut fleet, row) = fleet_after_a_damaged_mate(has_lived_in_b, other_rows);
    fleet.flights_until(|it| {
        it.store(TABLET)
            .snapshot()
            .document(row)
            .unwrap()
            .is_visible()
    });
    assert!(
        shows(&fleet, TABLET, row, b"in z"),
        "the row shows the value that it left behind"
    );
}

/// The tablet has the heads of a row's move to b and not the row, and has just called the depot. Its batch has so many `other_rows`.
fn fleet_after_a_damaged_mate(has_lived_in_b: bool, other_rows: usize) -> (Fleet, RowKey) {
    let (second_depot, damaged) = (2, 3);
    let mut fleet = Fleet::new(Tuning::ONE_PIECE, &["all", "ab", "all", "b"]);
    let row = fleet.insert(DEPOT, if has_lived_in_b { "b" } else { "a" }, 1)[0];
    if has_lived_in_b {
        scatter(&fleet, DEPOT, &[(row, 'a')]);
    }
    scatter(&fleet, DEPOT, &[(row, 'z')]);
    fleet.update(DEPOT, &[row], b"in z");
    fleet.sync(TABLET, DEPOT);
    fleet.sync(second_depot, DEPOT);
    scatter(&fleet, DEPOT, &[(row, 'b')]);
    fleet.sync(damaged, DEPOT);
    // It gets only the half in b, and so tells a where the row has gone.
    fleet.sync(second_depot, damaged);
    fleet.sync(second_depot, DEPOT);
    fleet.store(damaged).lose_rows([row].into()).unwrap();
    fleet.restart(damaged);
    fleet.sync(TABLET, damaged);
    fleet.insert(DEPOT, "a", other_rows);
    fleet.connect(TABLET, DEPOT);
    (fleet, row)
}

fn meet_a_damaged_mate(has_lived_in_b: bool, other_rows: usize) {
    let (mut fleet, row) = fleet_after_a_damaged_mate(has_lived_in_b, other_rows);
    for _ in 0..5 {
        fleet.settle();
        assert!(fleet.store(TABLET).snapshot().tables_in_doubt().is_empty());
        fleet.pass(Duration::from_secs(5));
    }
    assert!(shows(&fleet, TABLET, row, b"in z"));
    assert!(fleet.agree(TABLET, DEPOT, "*ab"));
}

#[test]
fn a_tablet_gets_from_its_depot_a_returning_child_that_a_mate_has_lost() {
    for other_rows in [1, 3000] {
        let (mut fleet, [parent, child, other]) = fleet_with_a_child_in_z();
        scatter(&fleet, DEPOT, &[(parent, 'c')]);
        fleet.insert(DEPOT, "c", other_rows);
        fleet.sync(MOVER, DEPOT);
        fleet.store(MOVER).lose_rows([child].into()).unwrap();
        fleet.restart(MOVER);
        fleet.sync(TABLET, MOVER);
        assert!(!is_torn(&fleet, child, other));

        fleet.connect(TABLET, DEPOT);
        crate::passing::wait(&mut fleet, 40);
        assert!(
            fleet.agree(TABLET, DEPOT, "*abc"),
            "held back with {other_rows} rows"
        );
        assert!(shows(&fleet, TABLET, child, b"both"));
    }
}

#[test]
fn a_mate_needs_no_depot_after_a_write_to_a_row_that_has_come_back() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "ac"]);
    let [row, stays, other] = ["c", "c", "a"].map(|it| fleet.insert(DEPOT, it, 1)[0]);
    scatter(&fleet, DEPOT, &[(row, 'a')]);
    fleet.sync(IN_A, DEPOT);
    // Only its writer's awareness excuses this.
    fleet.update(IN_A, &[stays, other], b"early");
    scatter(&fleet, DEPOT, &[(row, 'c')]);
    fleet.sync(IN_A, DEPOT);
    fleet.sync(TABLET, DEPOT);

    fleet.update(IN_A, &[row], b"back");
    fleet.update(IN_A, &[other], b"late");
    fleet.connect(TABLET, IN_A);
    fleet.settle();
    assert!(shows(&fleet, TABLET, other, b"late"));
}

/// The tablet shows a row that has come from a. It holds back the second depot's transaction in a and b, which that depot then loses.
#[test]
fn a_batch_in_doubt_that_its_depot_has_lost_holds_no_later_one_back() {
    const SECOND: usize = 2;
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "b", "all"]);
    let [moved, in_a, in_b] = ["a", "a", "b"].map(|name| fleet.insert(DEPOT, name, 1)[0]);
    fleet.sync(SECOND, DEPOT);
    fleet.back_up(SECOND);
    scatter(&fleet, DEPOT, &[(moved, 'b')]);
    fleet.sync(TABLET, DEPOT);
    fleet.update(SECOND, &[in_a, in_b], b"lost");
    // The link breaks before the second depot has merged the move.
    fleet.connect(TABLET, SECOND);
    while fleet.exchange().unwrap() {}
    fleet.links.clear();
    fleet.restore(SECOND);
    fleet.settle();
    let wait = fleet.nodes[&TABLET].replica.doubt(&fleet.id(SECOND));
    assert!(wait.is_some(), "the batch is held back");

    // The lost transaction puts this move in doubt too.
    fleet.sync(SECOND, DEPOT);
    scatter(&fleet, SECOND, &[(in_a, 'b')]);
    let link = fleet.connect(TABLET, SECOND);
    for _ in 0..5 {
        fleet.settle();
        fleet.pass(Duration::from_secs(5));
    }
    assert!(fleet.agree(TABLET, SECOND, "*b"), "the tablet is stuck");
    assert!(fleet.status(link, 0).in_sync && !shows(&fleet, TABLET, in_b, b"lost"));

    let replica = &fleet.nodes[&SECOND].replica;
    let awaited = replica.releasable(&fleet.id(TABLET));
    assert!(!awaited.is_empty(), "no depot has heard");
    crate::membership::release_lost(fleet.store(SECOND), replica, &awaited);
    fleet.settle_slowly();
    assert!(shows(&fleet, TABLET, in_b, b"lost"));
    assert!(fleet.staging_files(TABLET).is_empty());
}

/// The row has gone by `route` to b. A lost depot's move to a has left only its unscoped half, which a move to c has beaten.
#[test]
fn the_released_half_of_a_move_that_lost_takes_no_row_back() {
    let (lost, witness) = (2, 3);
    for route in ["*", "a*"] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "all", "z"]);
        let row = fleet.insert(DEPOT, &route[..1], 1)[0];
        for name in route.chars().skip(1) {
            scatter(&fleet, DEPOT, &[(row, name)]);
        }
        fleet.sync(lost, DEPOT);
        for (depot, to, reader) in [
            (DEPOT, 'b', TABLET),
            (lost, 'a', witness),
            (DEPOT, 'c', TABLET),
        ] {
            fleet.pass(Duration::from_secs(5));
            scatter(&fleet, depot, &[(row, to)]);
            fleet.sync(reader, depot);
        }
        fleet.connect(witness, DEPOT);
        fleet.settle();
        let awaited = fleet.nodes[&DEPOT].replica.releasable(&fleet.id(witness));
        assert_eq!(awaited.len(), 1);
        release(fleet.store(DEPOT), &awaited);

        fleet.connect(TABLET, DEPOT);
        fleet.settle_slowly();
        assert!(fleet.agree(TABLET, DEPOT, "*a"), "stuck after {route}");
        assert_eq!(fleet.rows(TABLET), 0);
    }
}

/// Regional depots of two scopes each. The last lacks a, and the courier carries only what has no scope.
const RING: [usize; 3] = [1, 2, 3];
const COURIER: usize = 4;

fn ring(tuning: Tuning) -> Fleet {
    let fleet = Fleet::new(tuning, &["all", "ab", "ac", "bc", "z"]);
    for depot in RING {
        fleet.make_regional_depot(depot);
    }
    fleet
}

/// The last depot has an update of a row of b and one of c, and the others must show that without the head office.
fn assert_ring_takes_a_write(fleet: &mut Fleet, rows: &[RowKey]) {
    for (caller, called) in [(0, 1), (1, 2), (2, 0)] {
        fleet.connect(RING[caller], RING[called]);
    }
    let has_spread = |fleet: &mut Fleet| {
        for _ in 0..12 {
            fleet.settle();
            fleet.pass(Duration::from_secs(5));
        }
        (0..2).all(|it| shows(fleet, RING[it], rows[it], b"both"))
    };
    let needs_no_head_office = has_spread(fleet);
    for depot in RING {
        fleet.connect(depot, DEPOT);
    }
    assert!(has_spread(fleet));
    assert!(needs_no_head_office, "they wait for each other");
}

#[test]
fn a_ring_of_regional_depots_takes_a_write_of_two_rows_that_a_merge_has_dragged() {
    let mut fleet = ring(Tuning::REAL);
    let [parents, rows] = ["*", "a"].map(|it| fleet.insert(DEPOT, it, 2));
    scatter(&fleet, DEPOT, &[(rows[0], '*'), (rows[1], '*')]);
    fleet.sync(RING[2], DEPOT);
    scatter(&fleet, RING[2], &[(parents[0], 'b'), (parents[1], 'c')]);
    fleet.commit_with(DEPOT, |it, draft| {
        for (&row, &parent) in rows.iter().zip(&parents) {
            let seen = it.store(DEPOT).snapshot().document(row).unwrap();
            let mut under = seen.location().unwrap();
            under.parent = Some(parent);
            (draft.update(row, &seen, under, [(VALUE, b"child")])).unwrap();
        }
    });
    for node in [RING[0], RING[1], COURIER] {
        fleet.sync(node, DEPOT);
    }
    fleet.sync(COURIER, RING[2]);
    fleet.update(RING[2], &rows, b"both");
    assert_ring_takes_a_write(&mut fleet, &rows);
}

/// The last depot moves two unscoped rows to b and c, hears that this has beaten their moves to a, and updates both.
fn write_rows_that_have_won_races(tuning: Tuning) {
    let (mut fleet, writer) = (ring(tuning), RING[2]);
    let rows = fleet.insert(RING[0], "*", 2);
    fleet.sync(writer, RING[0]);
    scatter(&fleet, RING[0], &[(rows[0], 'a'), (rows[1], 'a')]);
    fleet.pass(Duration::from_secs(5));
    scatter(&fleet, writer, &[(rows[0], 'b'), (rows[1], 'c')]);
    fleet.sync(COURIER, RING[0]);
    fleet.sync(COURIER, writer);
    fleet.update(writer, &rows, b"both");
    assert_ring_takes_a_write(&mut fleet, &rows);
}

#[test]
fn a_ring_of_regional_depots_takes_a_write_of_two_rows_whose_moves_have_won_races() {
    write_rows_that_have_won_races(Tuning::REAL);
}

#[test]
#[should_panic(expected = "they wait for each other")] // Open bug: SYNC-902
fn a_ring_of_regional_depots_takes_such_a_write_from_one_with_no_room_for_cuts() {
    write_rows_that_have_won_races(Tuning {
        cut_bytes: Some(0),
        ..Tuning::REAL
    });
}

/// The tablet writes a row of a, there or in c, and hands that scope over to the second depot. The first hears so from the tablet.
#[test]
fn a_depot_clears_a_handed_over_write_that_comes_after_the_word_of_it() {
    const SECOND: usize = 2;
    for given_up in ['a', 'c'] {
        let mut fleet = Fleet::new(Tuning::REAL, &["all", &format!("b{given_up}"), "all"]);
        let [moved, written] = [DEPOT, SECOND].map(|depot| fleet.insert(depot, "a", 1)[0]);
        if given_up != 'a' {
            scatter(&fleet, SECOND, &[(written, given_up)]);
        }
        fleet.sync(TABLET, SECOND);
        fleet.update(TABLET, &[written], b"last");
        fleet.set_scopes(TABLET, "b");
        (DEPOT..=SECOND).for_each(|node| fleet.inform(node));
        fleet.sync(TABLET, SECOND);
        scatter(&fleet, DEPOT, &[(moved, 'b')]);
        fleet.connect(TABLET, DEPOT);
        fleet.settle();
        assert_eq!(fleet.rows(TABLET), 0);

        // The second depot is gone before it could clear that itself.
        fleet.connect(SECOND, DEPOT);
        while fleet.exchange().unwrap() {}
        fleet.stop(SECOND);
        fleet.settle_slowly();
        assert_eq!(
            [fleet.rows(DEPOT), fleet.rows(TABLET)],
            [2, 1],
            "{given_up}"
        );
    }
}

/// Each of the depot's batches is made before the tablet's latest move has reached it, and names a later position of the row's old scope.
#[test]
#[should_panic(expected = "it has received nothing")] // Open bug: SYNC-953
fn a_tablet_that_moves_rows_in_every_round_trip_keeps_receiving() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "bc"]);
    let row = fleet.insert(DEPOT, "a", 1)[0];
    scatter(&fleet, DEPOT, &[(row, 'b')]);
    fleet.connect(TABLET, DEPOT);
    fleet.settle();
    for to in "cb".chars().cycle().take(60) {
        fleet.insert(DEPOT, "ab", 1);
        scatter(&fleet, TABLET, &[(row, to)]);
        fleet.flight().unwrap();
        fleet.pass(Duration::from_secs(1));
    }
    let meanwhile = fleet.rows(TABLET);
    fleet.settle_slowly();
    assert_eq!(fleet.rows(TABLET), 61);
    assert!(meanwhile > 1, "it has received nothing");
}

/// The node updates a row of a, and hands that scope to the second depot. The first has meanwhile moved the row to b.
fn shows_a_row_without_its_own_write(is_regional_depot: bool) -> bool {
    const SECOND: usize = 2;
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "all"]);
    if is_regional_depot {
        fleet.make_regional_depot(TABLET);
    }
    let row = fleet.insert(DEPOT, "a", 1)[0];
    fleet.sync(TABLET, DEPOT);
    fleet.update(TABLET, &[row], b"own");
    scatter(&fleet, DEPOT, &[(row, 'b')]);
    fleet.set_scopes(TABLET, "b");
    (DEPOT..=SECOND).for_each(|node| fleet.inform(node));
    fleet.sync(TABLET, SECOND);
    fleet.sync(TABLET, DEPOT);
    let is_readable = fleet.store(TABLET).snapshot().tables_in_doubt().is_empty();
    is_readable && fleet.rows(TABLET) == 1 && !shows(&fleet, TABLET, row, b"own")
}

#[test]
fn a_regional_depot_waits_for_its_own_write_in_a_scope_that_it_has_given_up() {
    assert!(!shows_a_row_without_its_own_write(false));
    assert!(
        !shows_a_row_without_its_own_write(true),
        "it shows an older value than it wrote"
    );
}

/// What is left of the parent says that it is in a, where it had been before.
#[test]
fn a_late_child_does_not_follow_a_parent_that_is_half_collected() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "b"]);
    let parent = fleet.insert(DEPOT, "*", 1)[0];
    scatter(&fleet, DEPOT, &[(parent, 'a')]);
    fleet.pass(Duration::from_millis(1));
    scatter(&fleet, DEPOT, &[(parent, 'b')]);
    fleet.sync(TABLET, DEPOT);
    let child = insert_child(&fleet, TABLET, parent, 'b');
    fleet.update(TABLET, &[parent], b"late");
    delete(&mut fleet, DEPOT, &[parent]);
    let mut cutoffs = fleet.store(DEPOT).snapshot().cutoffs().unwrap();
    cutoffs.retain(|it, _| *it != scope('*'));
    fleet.store(DEPOT).collect(&cutoffs).unwrap();

    fleet.sync(TABLET, DEPOT);
    let row = fleet.store(DEPOT).snapshot().document(child).unwrap();
    assert_eq!(row.scope(), Some(scope('b')), "the child has left");
    assert!(fleet.agree(TABLET, DEPOT, "*b"));
}
