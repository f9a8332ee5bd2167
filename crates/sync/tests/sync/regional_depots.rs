//! What regional depots do while the head office, node 0, is down.

use std::time::Duration;

use siding_store::{BlobId, Location, RowKey};

use crate::blobs::{PHOTO, noise};
use crate::fleet::{Fleet, TABLE, Tuning, VALUE, holdings, scope};

/// The first of `scopes` is the head office, and the next `depots` are regional depots.
fn fleet(depots: usize, scopes: &[&str]) -> Fleet {
    let fleet = Fleet::new(Tuning::SMALL, scopes);
    (1..=depots).for_each(|node| fleet.make_regional_depot(node));
    fleet
}

impl Fleet {
    fn rescope(&mut self, node: usize, names: &str) {
        self.set_scopes(node, names);
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.inform(node);
            self.nodes[&node].replica.blobs().set_shut_out(false);
        }
    }

    fn photograph_in(&mut self, node: usize, name: char) -> BlobId {
        self.photograph(node, name, &noise(0, 100_000), true)
    }

    fn has_kept(&self, node: usize, id: BlobId) -> bool {
        self.collect_blobs(node);
        self.has(node, id)
    }
}

#[test]
fn two_regional_depots_make_a_photograph_safe_and_no_other_gets_it() {
    let mut fleet = fleet(3, &["all", "a", "ab", "b", "a"]);
    fleet.configure(4, Some(0), false);
    let id = fleet.photograph_in(4, 'a');
    fleet.connect(4, 1);
    fleet.connect(1, 3);
    fleet.settle_slowly();
    assert!(fleet.has(1, id) && fleet.is_delivered(4) && fleet.has(4, id));
    fleet.connect(1, 2);
    fleet.connect(2, 3);
    fleet.settle_slowly();
    assert_eq!(
        [1, 2, 3, 4].map(|it| fleet.has(it, id)),
        [true, true, false, false]
    );
    fleet.connect(2, 0);
    fleet.settle_slowly();
    assert!(fleet.has(0, id));
}

#[test]
fn a_depot_that_gives_a_scope_up_keeps_its_photographs_until_two_keepers_have_them() {
    let mut fleet = fleet(3, &["all", "ab", "a", "a", "a"]);
    let id = fleet.photograph_in(4, 'a');
    fleet.sync(4, 1);
    fleet.rescope(1, "b");
    fleet.connect(1, 2);
    fleet.settle_slowly();
    assert_eq!(*fleet.store(1).snapshot().holdings(), holdings("b"));
    assert!(fleet.has_kept(1, id) && fleet.has(2, id));
    fleet.connect(2, 3);
    fleet.settle_slowly();
    assert!(fleet.has(3, id) && !fleet.has_kept(1, id));
}

#[test]
fn a_depot_of_another_scope_does_not_call_a_photograph_obsolete() {
    let mut fleet = fleet(2, &["all", "a", "b", "ab"]);
    let id = fleet.photograph_in(3, 'a');
    fleet.nodes[&3].replica.blobs().set_rows_only(true);
    fleet.rescope(3, "b");
    fleet.sync(3, 1);
    assert_eq!(*fleet.store(3).snapshot().holdings(), holdings("b"));
    fleet.restart(3);
    fleet.connect(3, 2);
    fleet.settle_slowly();
    assert!(fleet.has_kept(3, id) && !fleet.is_delivered(3));
    fleet.connect(3, 1);
    fleet.settle_slowly();
    assert!(fleet.has(1, id) && fleet.is_delivered(3));
}

#[test]
fn a_late_photograph_of_a_row_that_has_left_is_taken_in_its_old_scope() {
    let mut fleet = fleet(2, &["all", "a", "b", "a"]);
    let id = fleet.photograph_in(3, 'a');
    fleet.nodes[&3].replica.blobs().set_rows_only(true);
    fleet.sync(3, 0);
    let (store, snapshot) = (fleet.store(0), fleet.store(0).snapshot());
    let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(id.row).unwrap());
    let location = Location::of(scope('b'));
    draft
        .update(id.row, &seen, location, [(PHOTO, [0; 0]); 0])
        .unwrap();
    store.commit(draft).unwrap();
    fleet.sync(1, 0);
    fleet.sync(2, 0);

    fleet.restart(3);
    fleet.connect(3, 1);
    fleet.settle_slowly();
    assert!(fleet.has(1, id) && fleet.is_delivered(3));
    assert_eq!(fleet.store(1).snapshot().lost_blobs().unwrap(), []);
}

#[test]
fn a_visitors_half_of_a_transaction_holds_up_no_other_depot() {
    let mut fleet = fleet(2, &["all", "ac", "bc", "a", "c"]);
    fleet.connect(1, 2);
    fleet.connect(4, 2);
    fleet.insert(3, "*", 1);
    let visit = fleet.connect(3, 2);
    fleet.settle_slowly();
    assert_eq!(fleet.rows(1), 1);

    fleet.insert(3, "*a", 1);
    fleet.settle_slowly();
    fleet.insert(4, "c", 1);
    fleet.settle();
    assert_eq!([fleet.rows(1), fleet.rows(2)], [2, 2]);
    let awaited = fleet.nodes[&2].replica.awaited_scopes(&fleet.id(3));
    assert_eq!(awaited, [scope('a')]);

    fleet.sync(3, 1);
    assert_eq!([fleet.rows(1), fleet.rows(2)], [4, 3]);
    assert!(fleet.status(visit, 0).in_sync);
}

#[test]
fn a_half_whose_author_is_away_stops_no_other_work_between_depots() {
    let mut fleet = fleet(2, &["all", "a", "ab", "ab", "a"]);
    fleet.insert(3, "ab", 1);
    fleet.sync(3, 1);
    fleet.insert(4, "a", 1);
    fleet.sync(4, 1);
    fleet.connect(1, 2);
    fleet.settle_slowly();
    assert_eq!(fleet.rows(2), 1, "later work is held back");
}

#[test]
fn a_transaction_whose_delete_lost_at_its_commit_waits_for_the_winner() {
    // The second is too many for a group commit.
    let counts = [2, 600];
    let rows = counts.map(|inserts| {
        let mut fleet = fleet(2, &["all", "a", "ab", "ab", "a"]);
        let doomed = fleet.insert(0, "a", 1)[0];
        for node in 1..=4 {
            fleet.sync(node, 0);
        }
        let mut replace = |node, name, inserts| {
            // Longer than the clocks are apart, so that the second delete wins.
            fleet.pass(Duration::from_secs(10));
            let (store, snapshot) = (fleet.store(node), fleet.store(node).snapshot());
            let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(doomed).unwrap());
            draft.delete(doomed, &seen, &[]).unwrap();
            for _ in 0..inserts {
                let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope(name)));
                let location = Location::of(scope(name));
                draft.insert(key, location, [(VALUE, b"new")]).unwrap();
            }
            store.propose(draft).unwrap()
        };
        let (loser, winner) = (replace(4, 'a', inserts), replace(3, 'b', 1));
        fleet.store(3).decide(winner).unwrap();
        fleet.sync(3, 1);
        fleet.sync(4, 1);
        fleet.store(4).decide(loser).unwrap();
        fleet.sync(4, 1);
        fleet.connect(1, 2);
        fleet.settle_slowly();
        let while_held = fleet.rows(2);
        fleet.connect(3, 2);
        fleet.settle_slowly();
        (while_held, fleet.rows(2))
    });
    assert_eq!(rows, counts.map(|inserts| (1, inserts + 1)));
}

#[test]
fn a_transaction_of_two_scopes_is_delivered_once_each_half_is_on_a_depot() {
    let mut fleet = fleet(2, &["all", "a", "b", "ab"]);
    let unsynced = |fleet: &Fleet| {
        fleet
            .store(3)
            .unsynced(&|_| true)
            .map_or(0, |it| it.commits)
    };
    fleet.back_up(2);
    fleet.insert(3, "ab*", 1);
    fleet.sync(3, 1);
    assert_eq!(unsynced(&fleet), 1);
    fleet.sync(3, 2);
    assert_eq!(unsynced(&fleet), 0);
    fleet.insert(3, "ab*", 1);
    fleet.sync(3, 1);
    assert_eq!(unsynced(&fleet), 1);

    fleet.restore(2);
    fleet.connect(3, 2);
    fleet.flights_until(|fleet| unsynced(fleet) == 2);
    fleet.settle();
    assert_eq!(unsynced(&fleet), 0);
}
