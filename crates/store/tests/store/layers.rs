//! Writing rows as layers of segments, folding loose ones into those and rewriting them must never show.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;
use siding_store::*;

use crate::node::*;
use crate::random_work::Contents;

/// Over this many rows, a local commit is medium, and over a hundred times as many it is large.
const SMALL_ROWS: usize = 8;
/// A value in this column keeps its row out of any pack.
const LONG: ColumnId = ColumnId(30);

fn pack_all(node: &Node) {
    while node.store.pack_rows().unwrap() != Packed::Nothing {}
}

/// How many of RocksDB's keys a scan steps over, once none that are overwritten or deleted are in memory.
fn keys_in_a_scan(node: &Node) -> u64 {
    let snapshot = node.store.snapshot();
    count_stored_keys(|| snapshot.rows(TABLE).documents().count()).1
}

fn delete_all(node: &Node, keys: &[RowKey]) {
    node.commit(|draft, snapshot| {
        for key in keys {
            let seen = snapshot.document(*key).unwrap();
            draft.delete(*key, &seen, &[]).unwrap();
        }
    });
}

/// What every row that was ever inserted should be: its two values, unless it was deleted.
#[derive(Default)]
struct Model(BTreeMap<RowKey, Option<[u64; 2]>>);

impl Model {
    fn insert(&mut self, keys: Vec<RowKey>) {
        self.0
            .extend(keys.into_iter().map(|key| (key, Some([0; 2]))));
    }

    fn set(&mut self, keys: &[RowKey], column: ColumnId, value: u64) {
        for key in keys {
            if let Some(Some(values)) = self.0.get_mut(key) {
                values[usize::from(column == RIGHT)] = value;
            }
        }
    }

    fn delete(&mut self, keys: &[RowKey]) {
        self.0.extend(keys.iter().map(|key| (*key, None)));
    }

    /// Makes one commit of up to `count` rows on `node`, which are dense or scattered.
    fn change(&mut self, node: &Node, column: ColumnId, count: usize, random: &mut StdRng) {
        let visible = Vec::from_iter(node.rows().into_keys());
        let first = random.random_range(0..=visible.len());
        let step = *[1, 1, 2, 5, 40].choose(random).unwrap();
        let keys = Vec::from_iter(visible[first..].iter().copied().step_by(step).take(count));
        match random.random_range(0..8) {
            0 | 1 => self.insert(node.insert(Location::GLOBAL, count)),
            2 | 3 => {
                delete_all(node, &keys);
                self.delete(&keys);
            }
            4 => node.commit(|draft, snapshot| {
                for key in &keys {
                    let seen = snapshot.document(*key).unwrap();
                    let value = [(LONG, vec![1; *[3, 600].choose(random).unwrap()])];
                    draft.update(*key, &seen, Location::GLOBAL, value).unwrap();
                }
            }),
            _ => {
                let value = random.random();
                node.set(&keys, column, value);
                self.set(&keys, column, value);
            }
        }
    }

    /// Reads every row in each way that there is.
    fn assert_shown_by(&self, node: &Node) {
        let snapshot = node.store.snapshot();
        let values = |row: &Document| [LEFT, RIGHT].map(|column| number(row, column));
        let visible = self.0.iter().filter_map(|(key, row)| Some((*key, (*row)?)));
        let visible = Vec::from_iter(visible);

        let scanned = snapshot.rows(TABLE).documents().map(Result::unwrap);
        let scanned = Vec::from_iter(scanned.map(|(key, row)| (key, values(&row))));
        assert_eq!(scanned, visible);

        let (mut reader, mut read) = (snapshot.row_reader(TABLE), Vec::new());
        while let Some((id, row)) = reader.next_row().unwrap() {
            let values = record_values(Record(&row.to_record().unwrap()));
            read.push((RowKey::new(TABLE, id), values));
        }
        assert_eq!(read, visible);

        for step in [1, 13] {
            let keys = Vec::from_iter(self.0.keys().copied().step_by(step));
            for (key, row) in keys.iter().zip(snapshot.documents(&keys).unwrap()) {
                let row = row.unwrap();
                assert_eq!(row.is_visible().then(|| values(&row)), self.0[key]);
            }
        }
        for (key, expected) in &self.0 {
            assert_eq!(snapshot.with_row(*key, record_values).unwrap(), *expected);
            assert_eq!(reader.with_row(key.row, record_values).unwrap(), *expected);
        }
        node.assert_sound();
    }
}

fn record_values(record: Record) -> [u64; 2] {
    let mut values = Vec::new();
    let keep = |_, value: &[u8]| {
        values.push(u64::from_be_bytes(value.try_into().unwrap()));
        Ok::<_, Error>(())
    };
    record.visit(RIGHT, keep).unwrap();
    values.try_into().unwrap()
}

#[test]
fn rows_are_read_together_however_much_lies_between_them() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = node.insert(Location::GLOBAL, 12_800);
    peer.pull(&node);
    let every = |step, keys: &[RowKey]| Vec::from_iter(keys.iter().copied().step_by(step));
    node.set(&every(9, &keys), LEFT, 1);
    // A sweep that wants few of these long rows gives up among them, with some already taken from a pack that they have outdated.
    node.commit(|draft, snapshot| {
        for key in every(5, &keys[3200..9600]) {
            let (seen, value) = (snapshot.document(key).unwrap(), [(LONG, [1; 3000])]);
            draft.update(key, &seen, Location::GLOBAL, value).unwrap();
        }
    });
    delete_all(&node, &every(7, &keys));
    peer.pull(&node);

    let snapshots = [node.store.snapshot(), peer.store.snapshot()];
    for step in 1..=300 {
        let wanted = every(step, &keys);
        for snapshot in &snapshots {
            let together = snapshot.documents(&wanted).unwrap().map(Result::unwrap);
            let one_by_one = wanted.iter().map(|it| snapshots[0].document(*it).unwrap());
            assert!(together.eq(one_by_one), "one row in {step}");
        }
    }
    peer.assert_sound();
}

#[test]
fn rows_that_came_together_share_keys_and_so_do_the_others_after_a_while() {
    let (node, peer) = (Node::depot(), Node::depot());
    node.insert(Location::GLOBAL, 6400);
    assert!(keys_in_a_scan(&node) <= 110);
    peer.pull(&node);
    assert!(keys_in_a_scan(&peer) <= 110);

    let node = Node::depot();
    for _ in 0..64 {
        node.insert(Location::GLOBAL, 100);
    }
    let (before, rows) = (node.store.snapshot(), node.rows());
    assert!(keys_in_a_scan(&node) >= 6400);
    pack_all(&node);
    assert_eq!(node.rows(), rows);
    let after = node.store.snapshot();
    assert_eq!(after.fingerprint().unwrap(), before.fingerprint().unwrap());
    assert_eq!(after.last_merge(), before.last_merge());
    let mut reader = after.row_reader(TABLE);
    let mut packed = 0;
    while let Some((_, row)) = reader.next_row().unwrap() {
        packed += usize::from(matches!(row, StoredRow::Packed(_)));
    }
    // The first pages of any scan go through the cache.
    assert!(packed > 4000, "{packed}");
}

#[test]
fn commits_of_every_size_pass_merges_that_pack_the_same_windows() {
    let mut random = StdRng::seed_from_u64(1);
    let [node, peer] = [(); 2].map(|()| Node::new(ScopeSet::Everything, SMALL_ROWS));
    let mut model = Model::default();
    model.insert(peer.insert(Location::GLOBAL, 1000));
    node.pull(&peer);
    for _ in 0..40 {
        for count in [3, 40, 300] {
            model.change(&peer, LEFT, count, &mut random);
        }
        let last = peer.insert(Location::GLOBAL, 1);
        let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(last[0]));
        model.insert(last);
        let is_large = publication.batches[0].len() > SMALL_ROWS;
        std::thread::scope(|threads| {
            threads.spawn(|| node.store.publish(publication).unwrap());
            let _stopped = hits.recv().unwrap();
            for _ in 0..if is_large { 6 } else { 0 } {
                let count = *[1, 3, SMALL_ROWS, 30, 150].choose(&mut random).unwrap();
                model.change(&node, RIGHT, count, &mut random);
            }
        });
        model.assert_shown_by(&node);
        peer.pull(&node);
        pack_all([&node, &peer].choose(&mut random).unwrap());
        model.assert_shown_by(&peer);
    }
}

#[test]
fn small_commits_pass_a_medium_one_that_packs_its_rows() {
    let (node, mut model) = (
        Node::new(ScopeSet::Everything, SMALL_ROWS),
        Model::default(),
    );
    let new_key = || RowKey::new(TABLE, node.store.new_row_id(TABLE, ScopeId::GLOBAL));
    let keys = Vec::from_iter((0..100).map(|_| new_key()));
    let insert = |keys: &[RowKey]| {
        let zeros = [LEFT, RIGHT].map(|column| (column, 0u64.to_be_bytes()));
        node.commit(|draft, _| {
            for key in keys {
                draft.insert(*key, Location::GLOBAL, zeros).unwrap();
            }
        });
    };
    let hits = node.breakpoint.set(keys[50]);
    std::thread::scope(|threads| {
        threads.spawn(|| insert(&keys[..95]));
        let _stopped = hits.recv().unwrap();
        insert(&keys[95..]);
        delete_all(&node, &keys[98..]);
    });
    model.insert(keys.clone());
    model.delete(&keys[98..]);
    model.assert_shown_by(&node);
}

#[test]
fn repacking_loses_no_commit_and_brings_no_row_back() {
    let (node, mut model) = (
        Node::new(ScopeSet::Everything, SMALL_ROWS),
        Model::default(),
    );
    let (is_done, mut random) = (AtomicBool::new(false), StdRng::seed_from_u64(2));
    model.insert(node.insert(Location::GLOBAL, 300));
    std::thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for round in 0..1000 {
                let count = if round % 20 == 0 { 70 } else { SMALL_ROWS };
                model.change(&node, RIGHT, count, &mut random);
                if round % 100 == 0 {
                    model.assert_shown_by(&node);
                }
            }
            is_done.store(true, Ordering::Release);
        });
        while !is_done.load(Ordering::Acquire) && !writer.is_finished() {
            pack_all(&node);
            std::thread::yield_now();
        }
    });
    model.assert_shown_by(&node);
    model.assert_shown_by(&node.restart());
}

#[test]
fn packs_whose_rows_were_all_deleted_a_few_at_a_time_leave_the_disk() {
    let node = Node::new(ScopeSet::Everything, SMALL_ROWS);
    let keys = node.insert(Location::GLOBAL, 640);
    for few in keys.chunks(SMALL_ROWS) {
        delete_all(&node, few);
    }
    pack_all(&node);
    // With no pack beneath, deleting a row leaves no marker, and so nothing to repack.
    for _ in 0..3 {
        delete_all(&node, &node.insert(Location::GLOBAL, SMALL_ROWS));
    }
    assert_eq!(node.store.pack_rows().unwrap(), Packed::Nothing);
    assert!(node.rows().is_empty());
    node.assert_sound();
}

#[test]
fn a_salvage_takes_no_old_form_of_a_row_from_its_pack() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, 1000);
    node.set(&keys[..1], LEFT, 1);
    delete_all(&node, &keys[1..3]);
    let cutoffs = node.store.snapshot().cutoffs().unwrap();
    assert_eq!(node.store.collect(&cutoffs).unwrap().collected, 2);
    node.delete(keys[3]);
    let rows = node.rows();
    node.store.condemn().unwrap();
    let node = node.restart();
    assert_eq!(node.store.salvage_alone().unwrap().unreadable, 0);
    assert_eq!(node.rows(), rows);
    node.assert_sound();
}

#[test]
fn a_medium_commit_does_not_bring_back_a_row_that_a_merge_is_deleting() {
    let [node, peer] = [(); 2].map(|()| Node::new(ScopeSet::Everything, SMALL_ROWS));
    let keys = Vec::from_iter((0..8).flat_map(|_| node.insert(Location::GLOBAL, SMALL_ROWS)));
    peer.pull(&node);
    peer.delete(keys[0]);
    let others = peer.insert(Location::GLOBAL, 20);
    let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(others[0]));
    std::thread::scope(|threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        let _stopped = hits.recv().unwrap();
        node.set(&keys[1..], RIGHT, 1);
    });
    assert!(!node.rows().contains_key(&keys[0]));
    node.assert_sound();
}

/// How many segments' files the node has, and their bytes.
fn files_of(node: &Node) -> (usize, u64) {
    let files = std::fs::read_dir(node.store.folder().join("rows")).unwrap();
    let files = files.map(|file| file.unwrap().path());
    let files = files.filter(|it| it.extension().is_some_and(|it| it == "seg" || it == "new"));
    let sizes = Vec::from_iter(files.map(|it| it.metadata().unwrap().len()));
    (sizes.len(), sizes.iter().sum())
}

/// The merge's layer has a marker for the row and its files delete the loose key, which has been written since.
#[test]
fn a_row_that_is_updated_while_a_merge_deletes_it_ends_as_on_the_peer() {
    for count in [1, 60] {
        let [node, peer] = [(); 2].map(|()| Node::new(ScopeSet::Everything, SMALL_ROWS));
        let keys = Vec::from_iter((0..8).flat_map(|_| node.insert(Location::GLOBAL, SMALL_ROWS)));
        peer.pull(&node);
        delete_all(&peer, &keys[..4]);
        let others = peer.insert(Location::GLOBAL, 200);
        let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(others[0]));
        std::thread::scope(|threads| {
            threads.spawn(|| node.store.publish(publication).unwrap());
            let _stopped = hits.recv().unwrap();
            node.set(&keys[..count], RIGHT, 1);
        });
        peer.pull(&node);
        node.pull(&peer);
        let contents = |node: &Node| Contents::of(&node.store.snapshot());
        assert!(contents(&node) == contents(&peer));
        node.assert_sound();
    }
}

#[test]
fn a_rewrite_can_stop_after_any_step_and_frees_files_once_no_snapshot_has_them() {
    // Its segments are of 4 kB.
    let (mut node, mut model) = (Node::new(ScopeSet::Everything, 4), Model::default());
    let keys = node.insert(Location::GLOBAL, 4000);
    model.insert(keys.clone());
    let (_, bytes_at_first) = files_of(&node);
    for (value, step) in [(1, 1), (2, 3), (3, 7)] {
        let some = Vec::from_iter(keys.iter().copied().step_by(step));
        node.set(&some, LEFT, value);
        model.set(&some, LEFT, value);
    }
    delete_all(&node, &keys[100..3000]);
    model.delete(&keys[100..3000]);
    model.insert(node.insert(Location::GLOBAL, 2000));

    let mut steps = 0;
    while node.store.pack_rows().unwrap() == Packed::Step {
        steps += 1;
        if steps % 2 == 0 {
            node = node.restart();
        }
        model.assert_shown_by(&node);
    }
    assert!(steps > 4, "{steps}");
    let (_, bytes) = files_of(&node);
    assert!(bytes < 3 * bytes_at_first, "{bytes} of {bytes_at_first}");

    let (held, contents) = (node.store.snapshot(), Contents::of(&node.store.snapshot()));
    delete_all(&node, &Vec::from_iter(node.rows().into_keys()));
    node.store.rewrite_rows().unwrap();
    assert!(Contents::of(&held) == contents);
    drop(held);
    assert_eq!(files_of(&node), (0, 0));
}

#[test]
fn a_rewrite_leaves_alone_the_large_segments_that_no_change_has_touched() {
    let node = Node::new(ScopeSet::Everything, SMALL_ROWS);
    let keys = node.insert(Location::GLOBAL, 8000);
    node.set(&keys, LEFT, 1);
    node.store.rewrite_rows().unwrap();
    let (before, _held) = (files_of(&node), node.store.snapshot());
    node.set(&keys[4000..4100], LEFT, 2);
    node.store.rewrite_rows().unwrap();
    let written = files_of(&node).1 - before.1;
    assert!(written < before.1 / 2, "{written} of {before:?}");
    node.assert_sound();
}

#[test]
fn layers_stay_few_even_if_nothing_rewrites_them_in_the_background() {
    let (node, mut model) = (
        Node::new(ScopeSet::Everything, SMALL_ROWS),
        Model::default(),
    );
    let keys = node.insert(Location::GLOBAL, 100);
    model.insert(keys.clone());
    for value in 0..150 {
        node.set(&keys, LEFT, value);
        assert!(files_of(&node).0 <= 130);
    }
    assert!(files_of(&node).0 > 10, "each commit has made a layer");
    model.set(&keys, LEFT, 149);
    model.assert_shown_by(&node);
}

#[test]
fn an_idle_tablet_folds_what_an_earlier_run_left_loose_and_then_has_nothing_to_do() {
    let node = Node::new(ScopeSet::only([]), 64);
    let mut keys = node.insert(Location::GLOBAL, 12_000);
    for _ in 0..5 {
        keys.extend(node.insert(Location::GLOBAL, 50));
    }
    node.delete(keys[7]);
    let (rows, node) = (node.rows(), node.restart());
    pack_all(&node);
    let is_last_row_packed = || {
        let (mut reader, mut is_packed) = (node.store.snapshot().row_reader(TABLE), false);
        while let Some((_, row)) = reader.next_row().unwrap() {
            is_packed = matches!(row, StoredRow::Packed(_));
        }
        is_packed
    };
    assert!(!is_last_row_packed());

    while node.store.prepare_resync().unwrap() {}
    assert!(is_last_row_packed());
    assert_eq!(node.rows(), rows);

    // The filter that it has made must hear of this row.
    node.set(&keys[..1], LEFT, 77);
    assert!(!node.store.prepare_resync().unwrap());
    let changed = node.store.snapshot().documents(&keys[..1]).unwrap().next();
    assert_eq!(number(&changed.unwrap().unwrap(), LEFT), 77);
    node.assert_sound();
}
