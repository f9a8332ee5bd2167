//! Runs with collection in which nodes lose a write to their log or a whole table, and salvage with a copy or without.
//!
//! In most runs the first depot has all that is lost, so in the end no row may be missing and no deleted one be back.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use siding_store::{Assignment, ColumnId, Document, RowKey, Snapshot};

use super::{NODES, Simulation, run_seeds, seeds};
use crate::collection::{collect_hastily, delete, relocate};
use crate::fleet::{Fleet, Tuning};
use crate::ledger::{all_rows, lost_updates};
use crate::membership::release_given_up_places;
use crate::undertaker::tombstones;

const NOTE: ColumnId = ColumnId(17);

static LOST_DELETES: AtomicUsize = AtomicUsize::new(0);

fn newest(rows: &Path, extension: &str) -> Option<PathBuf> {
    let files = fs::read_dir(rows).unwrap().map(|it| it.unwrap().path());
    let has_bytes = |path: &PathBuf| path.metadata().unwrap().len() > 0;
    let files = files.filter(|path| path.extension() == Some(extension.as_ref()));
    files.filter(has_bytes).max()
}

/// A row that was deleted `before` may be back only if the heads say that the delete has yet to come.
fn assert_no_head_covers_a_lost_delete(before: &BTreeMap<RowKey, Document>, after: &Snapshot) {
    for (key, row) in before {
        let Some(delete) = row.cell(ColumnId::DELETED) else {
            continue;
        };
        if after.document(*key).unwrap().is_visible() {
            LOST_DELETES.fetch_add(1, Ordering::Relaxed);
            let head = after.head(delete.scope, delete.place.writer).unwrap();
            let covered = head.map_or(0, |head| head.position);
            assert!(covered < delete.place.position, "{key:?} is back: {row:?}");
        }
    }
}

impl Simulation {
    fn salvaging(seed: u64, is_traced: bool) -> Self {
        // Compaction runs on threads of its own, and would decide what the damage destroys.
        let tuning = Tuning {
            compacts: false,
            ..Tuning::REAL
        };
        Self::salvaging_with(seed, is_traced, tuning)
    }

    fn salvaging_with(seed: u64, is_traced: bool, tuning: Tuning) -> Self {
        let mut simulation = Self::tuned(seed, is_traced, NODES, tuning).with_undertaker(seed);
        let troubles = &mut simulation.troubles;
        (troubles.damage, troubles.losses) = (true, seed.is_multiple_of(4));
        (troubles.scope_changes, troubles.lost_rows) = (false, false);
        simulation
    }

    pub(super) fn damage_a_disk(&mut self) {
        if self.random.random_range(0..100) > 0 {
            return;
        }
        let node = self.random.random_range(1..NODES.len());
        if !self.troubles.losses && !self.deliver_everything(node) {
            return;
        }
        let before = all_rows(&self.fleet.store(node).snapshot());
        self.damage(node);
        let source = self.random.random_range(0..3);
        self.trace(|| format!("node {node} salvages, with source {source}"));
        if source < 2 && source != node {
            let others = std::mem::take(&mut self.fleet.links);
            self.fleet.sync(node, source);
            self.fleet.links = others;
            let writable = &self.fleet.roll[&self.fleet.id(node)].write;
            self.fleet.nodes[&node]
                .replica
                .salvage(writable, self.fleet.now)
                .unwrap();
        } else {
            self.fleet.store(node).salvage_alone().unwrap();
            self.fleet.restart(node);
        }

        let after = self.fleet.store(node).snapshot();
        assert_no_head_covers_a_lost_delete(&before, &after);
        release_given_up_places(self.fleet.store(node));
        // A listed loss says that transactions may show in part.
        self.has_listed_loss |= !after.losses().unwrap().is_empty();
        self.has_released |= self.has_listed_loss;
        self.may_be_in_doubt.insert(node);
        self.forget(node);
        self.check_whole(node);
    }

    fn damage(&mut self, node: usize) {
        let (folder, loses_table) = (self.fleet.folder(node), self.random.random_bool(0.4));
        let rows = folder.join("rows");
        self.fleet.stop(node);
        fs::write(folder.join("LIMPING"), "").unwrap();
        if loses_table {
            // The start turns the log into a table.
            self.fleet.start(node);
            self.fleet.stop(node);
            fs::remove_file(newest(&rows, "sst").unwrap()).unwrap();
        } else if let Some(log) = newest(&rows, "log") {
            let mut bytes = fs::read(&log).unwrap();
            let end = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            bytes[end * self.random.random_range(0..100) / 100] ^= 0x55;
            fs::write(log, bytes).unwrap();
        }
        fs::write(folder.join("CONDEMNED"), "").unwrap();
        self.fleet.start(node);
        // A real node has a spare copy of its enrolment.
        let scopes = self.fleet.roll[&self.fleet.id(node)].read.clone();
        let fleet = self.fleet.store(0).fleet();
        self.fleet.store(node).enrol(fleet, scopes).unwrap();
    }
}

#[test]
fn a_salvage_leaves_no_deleted_row_alive() {
    run_seeds(Simulation::salvaging);
    let count = LOST_DELETES.load(Ordering::Relaxed);
    println!("{count} deletes were lost");
    assert!(count > 0 || seeds().len() == 1);
}

#[test]
fn a_seed_with_salvages_replays_its_run() {
    let outcome = |seed| {
        let mut simulation = Simulation::salvaging(seed, false);
        simulation.run();
        let rows = all_rows(&simulation.fleet.store(0).snapshot());
        (
            simulation.fleet.heads(0),
            rows,
            simulation.random.random::<u64>(),
        )
    };
    for seed in 0..6 {
        assert!(outcome(seed) == outcome(seed), "seed {seed}");
    }
}

/// These seeds were found with compaction, and take other paths without it.
fn run_both_ways(seeds: &[u64]) {
    for &seed in seeds {
        Simulation::salvaging_with(seed, false, Tuning::REAL).run();
        Simulation::salvaging(seed, false).run();
    }
}

/// SETTLE-2. With compaction it failed only if those threads were slow.
#[test]
fn the_seed_that_met_an_update_with_two_dots() {
    run_both_ways(&[230367]);
}

/// STORE-403.
#[test]
fn a_collected_row_stays_gone_if_a_salvage_gives_up_the_place_of_its_delete() {
    run_both_ways(&[32090156, 32090372]);
}

/// STORE-405, STORE-406 and an attempt to fix SETTLE-2.
#[test]
fn other_seeds_with_salvages_that_once_failed() {
    run_both_ways(&[44000014, 45000040, 46000373]);
}

/// STORE-408.
#[test]
fn a_salvage_does_not_erase_the_late_update_of_a_moved_row() {
    run_both_ways(&[43480757, 43480723]);
}

/// STORE-409.
#[test]
fn a_collected_row_does_not_come_back_from_a_salvage_with_a_stale_copy() {
    run_both_ways(&[43510724]);
}

/// WITNESS-4.
#[test]
fn a_collected_row_that_is_back_under_a_new_dot_is_deleted_once_its_original_comes() {
    Simulation::salvaging(48000516, false).run();
}

/// SYNC-991 and STORE-407.
#[test]
fn seeds_that_once_stalled_a_tablet_or_marked_a_living_row() {
    run_both_ways(&[44000125, 46000207, 45000348]);
}

#[test]
fn releases_end_a_full_depots_waits_for_several_salvaged_nodes() {
    run_both_ways(&[44000056, 44000212]);
}

/// STORE-403, step by step. The mate is sent a live set since it is behind, and the depot is not behind.
#[test]
fn a_row_that_a_salvaged_node_has_taken_from_a_mate_does_not_come_back_from_the_depot() {
    let (depot, salvaged, mate) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "all"]);
    let [kept, first] = [(); 2].map(|()| fleet.insert(depot, "a", 1)[0]);
    fleet.sync(mate, depot);
    let second = fleet.insert(depot, "a", 1)[0];
    fleet.sync(salvaged, depot);
    fleet.restart(salvaged);
    fleet.update(salvaged, &[kept], b"spoilt");
    delete(&mut fleet, salvaged, &[first, second]);
    collect_hastily(&fleet, salvaged);

    lose_spoilt_write(&mut fleet, salvaged);

    fleet.sync(mate, salvaged);
    assert_eq!(fleet.rows(mate), 1);
    fleet.sync(mate, depot);
    assert_eq!([mate, depot].map(|node| fleet.rows(node)), [1, 1]);
}

/// SETTLE-2. The salvage has given the update a new dot, and no other node has had the delete that saw it.
#[test]
fn an_update_that_a_salvage_has_announced_again_is_not_listed_if_its_delete_saw_it() {
    let (author, salvaged, other) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "all"]);
    let [kept, row] = [(); 2].map(|()| fleet.insert(other, "a", 1)[0]);
    fleet.sync(author, other);
    fleet.sync(salvaged, other);
    fleet.restart(salvaged);
    for (key, value) in [(kept, b"spoilt"), (row, b"mended")] {
        fleet.update(author, &[key], value);
        fleet.sync(salvaged, author);
    }
    lose_spoilt_write(&mut fleet, salvaged);
    delete(&mut fleet, salvaged, &[row]);
    collect_hastily(&fleet, salvaged);

    fleet.sync(other, salvaged);
    fleet.sync(other, author);
    let row = fleet.store(other).snapshot().document(row).unwrap();
    assert!(row.is_deleted());
    let is_listed = lost_updates(&row).any(|it| it.place.writer == it.version.author);
    assert!(!is_listed, "a seen update is listed");
    fleet.sync(salvaged, other);
    (0..3).for_each(|node| collect_hastily(&fleet, node));
    assert_eq!(tombstones(&fleet), 0);
}

/// STORE-404. The salvage gives new dots to both the row's root and the node's own update.
#[test]
fn an_update_that_a_salvage_has_saved_is_listed_if_its_row_was_collected_meanwhile() {
    let (depot, salvaged) = (0, 1);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all"]);
    let kept = fleet.insert(depot, "a", 1)[0];
    fleet.sync(salvaged, depot);
    fleet.restart(salvaged);
    fleet.update(depot, &[kept], b"spoilt");
    fleet.sync(salvaged, depot);
    // Only a large commit joins a row's items. Each of these merges is small, and so in the log.
    for _ in 0..6 {
        fleet.insert(depot, "a", 100);
        fleet.sync(salvaged, depot);
    }
    let [row, seen] = [(); 2].map(|()| fleet.insert(depot, "a", 1)[0]);
    write_note(&mut fleet, depot, seen, b"seen");
    fleet.sync(salvaged, depot);
    fleet.update(salvaged, &[kept], b"spoilt");
    write_note(&mut fleet, salvaged, row, b"unseen");
    lose_spoilt_write(&mut fleet, salvaged);
    let saved = fleet.store(salvaged).snapshot().document(row).unwrap();
    assert!(
        saved
            .all_cells()
            .all(|it| it.place.writer != it.version.author)
    );
    assert_eq!(saved.places().len(), 2, "0.6.0 would drop the update");
    delete(&mut fleet, depot, &[row, seen]);
    collect_hastily(&fleet, depot);

    fleet.sync(salvaged, depot);
    for node in [depot, salvaged] {
        let listed = |key| {
            let row = fleet.store(node).snapshot().document(key).unwrap();
            let late = lost_updates(&row).filter(|it| it.column == NOTE);
            Vec::from_iter(late.map(|it| it.value.to_vec()))
        };
        assert_eq!(fleet.rows(node), 601);
        assert_eq!(listed(row), [b"unseen"], "on node {node}");
        assert!(listed(seen).is_empty(), "on node {node}");
    }
}

/// STORE-406. The root's original comes to the depot, and goes with a live set. The move must not keep the salvaged root's dot in use.
#[test]
fn a_salvaged_row_that_has_moved_goes_once_it_has_been_collected() {
    let (depot, salvaged, collector) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "all"]);
    let kept = fleet.insert(depot, "*", 1)[0];
    fleet.sync(salvaged, depot);
    fleet.restart(salvaged);
    fleet.update(depot, &[kept], b"spoilt");
    fleet.sync(salvaged, depot);
    let row = fleet.insert(depot, "*", 1)[0];
    fleet.sync(salvaged, depot);
    fleet.sync(collector, depot);
    fleet.update(salvaged, &[kept], b"spoilt");
    relocate(&mut fleet, salvaged, row, 'a');
    lose_spoilt_write(&mut fleet, salvaged);
    delete(&mut fleet, collector, &[row]);
    collect_hastily(&fleet, collector);

    // The depot hears of the move, and the salvaged node hears nothing.
    fleet.back_up(salvaged);
    fleet.sync(salvaged, depot);
    fleet.restore(salvaged);
    fleet.sync(collector, depot);
    assert_eq!(fleet.rows(depot), 1);
    fleet.sync(salvaged, depot);
    assert_eq!([depot, salvaged].map(|node| fleet.rows(node)), [1, 1]);
}

fn write_note(fleet: &mut Fleet, node: usize, key: RowKey, note: &[u8]) {
    fleet.pass(Duration::from_millis(1));
    let (store, snapshot) = (fleet.store(node), fleet.store(node).snapshot());
    let (mut draft, seen) = (store.draft(&snapshot), snapshot.document(key).unwrap());
    let (location, values) = (seen.location().unwrap(), [(NOTE, note, Assignment::Change)]);
    (draft.assign(key, &seen, location, values, &|_, _| false)).unwrap();
    store.commit(draft).unwrap();
}

/// Has a full depot lose the writes in its log that have the value `spoilt`, and salvage alone.
fn lose_spoilt_write(fleet: &mut Fleet, node: usize) {
    let folder = fleet.folder(node);
    fleet.stop(node);
    let log = newest(&folder.join("rows"), "log").unwrap();
    let mut bytes = fs::read(&log).unwrap();
    while let Some(at) = bytes.windows(6).position(|it| it == b"spoilt") {
        bytes[at] ^= 0x55;
    }
    fs::write(log, bytes).unwrap();
    fs::write(folder.join("CONDEMNED"), "").unwrap();
    fleet.enrol(node, "all");
    fleet.store(node).salvage_alone().unwrap();
    fleet.restart(node);
    release_given_up_places(fleet.store(node));
}
