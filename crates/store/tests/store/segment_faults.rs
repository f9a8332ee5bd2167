//! Crashes between the steps of a segment's life, and damage to segments and to their list.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use rand::prelude::*;
use siding_store::*;
use tempfile::TempDir;

use crate::damage::{
    copy_files, files_of_kind, largest, logged_segments, repair, segments, spoil, sync, tables,
};
use crate::node::*;
use crate::random_work::{Contents, collect_all, commit_at_random, settle};

const SMALL_ROWS: usize = 4;
const DAY: i64 = 24 * 3600 * 1_000_000;

fn rows_of(node: &Node) -> PathBuf {
    node.store.folder().join("rows")
}

fn contents(node: &Node) -> Contents {
    Contents::of(&node.store.snapshot())
}

/// Restarts `node`, and gives a copy of its database from in between.
fn saved(node: Node) -> (Node, TempDir) {
    let copy = tempfile::tempdir().unwrap();
    let node = node.restart_after(|rows| copy_files(rows, copy.path()));
    (node, copy)
}

/// Restarts `node` with the database in `copy`, once `meddle` has been at it.
fn put_back(node: Node, copy: &TempDir, meddle: impl FnOnce(&Path)) -> Node {
    node.restart_after(|rows| {
        fs::remove_dir_all(rows).unwrap();
        copy_files(copy.path(), rows);
        _ = fs::remove_file(rows.with_file_name("LIMPING"));
        meddle(rows);
    })
}

/// Gives `rows` the segments of `other` that it lacks, and tells which.
fn add_segments_of(other: &Path, rows: &Path) -> Vec<PathBuf> {
    let mut added = Vec::new();
    for file in segments(other) {
        let copy = rows.join(file.file_name().unwrap());
        if !copy.exists() {
            fs::copy(file, &copy).unwrap();
            added.push(copy);
        }
    }
    added
}

/// Gives a segment the name that it had while it was written.
fn undo_renaming(file: &Path) -> PathBuf {
    let name = file.file_name().unwrap().to_str().unwrap();
    let first = file.with_file_name(format!("{}.new", name.rsplitn(3, '-').last().unwrap()));
    fs::rename(file, &first).unwrap();
    first
}

fn cut_short(file: &Path, length: u64) {
    let file = fs::File::options().write(true).open(file).unwrap();
    file.set_len(length).unwrap();
}

fn count_segments(rows: &Path) -> usize {
    segments(rows).len() + files_of_kind(rows, "new").len()
}

/// A merge, a commit, or a step of folding or rewriting.
fn take_a_step(node: &Node, peer: &Node, random: &mut StdRng) {
    match random.random_range(0..8) {
        0..3 => {
            (0..3).for_each(|_| commit_at_random(peer, random));
            node.pull(peer);
        }
        3..6 => _ = node.store.pack_rows().unwrap(),
        6 => commit_at_random(node, random),
        _ => node.store.rewrite_rows().unwrap(),
    }
}

#[test]
fn a_crash_before_or_after_a_change_to_the_list_leaves_one_whole_state_and_no_stray_file() {
    let (mut early, mut late) = (0, 0);
    for seed in seeds_or(2) {
        let mut random = StdRng::seed_from_u64(seed);
        let [mut node, peer] = [(); 2].map(|()| Node::new(ScopeSet::Everything, SMALL_ROWS));
        for _ in 0..16 {
            let (before, after);
            (node, before) = saved(node);
            let old = contents(&node);
            take_a_step(&node, &peer, &mut random);
            let new = contents(&node);
            (node, after) = saved(node);

            node = put_back(node, &before, |rows| {
                for file in add_segments_of(after.path(), rows) {
                    early += 1;
                    if random.random() {
                        let length = random.random_range(0..=file.metadata().unwrap().len());
                        cut_short(&undo_renaming(&file), length);
                    }
                }
            });
            assert!(contents(&node) == old, "seed {seed}");
            assert_eq!(
                count_segments(&rows_of(&node)),
                count_segments(before.path())
            );

            node = put_back(node, &after, |rows| {
                for file in segments(rows) {
                    if !before.path().join(file.file_name().unwrap()).exists() && random.random() {
                        undo_renaming(&file);
                    }
                }
                late += add_segments_of(before.path(), rows).len();
            });
            assert!(contents(&node) == new, "seed {seed}");
            assert_eq!(
                count_segments(&rows_of(&node)),
                count_segments(after.path())
            );
            assert!(files_of_kind(&rows_of(&node), "new").is_empty());
            node.store.read_through().unwrap();
            node.assert_sound();
            node = put_back(node, &after, |_| ());
        }
    }
    assert!(early > 0 && late > 0, "no file came or went");
}

fn harm(file: &Path, random: &mut StdRng) {
    let mut bytes = fs::read(file).unwrap();
    if bytes.is_empty() {
        return;
    }
    let at = random.random_range(0..bytes.len());
    match random.random_range(0..6) {
        0 => return fs::remove_file(file).unwrap(),
        1 => bytes.truncate(at),
        2 => bytes.chunks_mut(512).nth(at / 512).unwrap().fill(0),
        // A write that has gone to the wrong sector.
        3 => bytes.copy_within(..at.min(512), at - at.min(512)),
        _ => bytes[at] ^= 1 << random.random_range(0..8),
    }
    fs::write(file, bytes).unwrap();
}

/// Each user's row that is visible, with its values. A salvage may give cells new places.
fn values(node: &Node) -> BTreeMap<RowKey, Vec<(ColumnId, Vec<u8>)>> {
    let mut rows = contents(node).documents;
    rows.retain(|(key, row)| key.table >= TableId::FIRST_USER && row.is_visible());
    let values = |row: &Document| {
        let scope = row.scope().unwrap().0.to_be_bytes().to_vec();
        let columns = row.columns().map(|it| (it.column, it.value.to_vec()));
        Vec::from_iter(columns.chain([(ColumnId::LOCATION, scope)]))
    };
    rows.iter().map(|(key, row)| (*key, values(row))).collect()
}

/// Whatever `node` answers is right. Damage may only make it fail.
fn assert_right_or_failing(node: &Node, expected: &[(RowKey, Document)], trial: &str) {
    let snapshot = node.store.snapshot();
    let mut has_failed = false;
    let mut fails = |error| {
        assert!(matches!(error, Error::Damaged(_)), "{trial}: {error}");
        has_failed = true;
    };
    for (key, row) in expected {
        match snapshot.document(*key) {
            Ok(found) => assert!(found == *row, "{trial}: a row is wrong"),
            Err(error) => fails(error),
        }
    }
    match snapshot.all_documents().collect::<Result<Vec<_>>>() {
        Ok(mut found) => {
            found.sort_by_key(|(key, _)| *key);
            assert!(found == expected, "{trial}: a scan is wrong");
        }
        Err(error) => fails(error),
    }
    assert!(!has_failed || node.store.is_damaged(), "{trial}: unnoticed");
}

/// A node has done random work, and crashes with every file that it has ever replaced still there, or some of them. One or two
/// of its files are then harmed. Tells whether a salvage with no peer lists a loss.
fn salvage_after_random_harm(seed: u64) -> BTreeSet<bool> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut nodes = [(); 2].map(|()| Node::new(ScopeSet::Everything, SMALL_ROWS));
    let replaced = tempfile::tempdir().unwrap();
    for _ in 0..random.random_range(10..40) {
        take_a_step(&nodes[0], &nodes[1], &mut random);
        add_segments_of(&rows_of(&nodes[0]), replaced.path());
        match random.random_range(0..12) {
            0 => {
                settle(&nodes);
                nodes.iter().for_each(collect_all);
            }
            1 => nodes = nodes.map(Node::restart),
            _ => {}
        }
    }
    settle(&nodes);
    let [node, peer] = nodes;
    let (documents, expected) = (contents(&node).documents, values(&node));
    let (mut node, sound) = saved(node);
    let mut outcomes = BTreeSet::new();
    for trial in 0..12 {
        let (has_copy, mut harmed) = (trial % 3 == 0, Vec::new());
        node = put_back(node, &sound, |rows| {
            let log = vec![largest(rows, |name| name.ends_with(".log"))];
            let list = vec![largest(rows, |name| name.starts_with("MANIFEST"))];
            let kinds = [segments(rows), segments(rows), tables(rows), log, list];
            for kind in kinds.choose_multiple(&mut random, 1 + trial % 2) {
                harmed.extend(kind.choose(&mut random).cloned());
            }
            for file in add_segments_of(replaced.path(), rows) {
                if random.random() {
                    fs::remove_file(file).unwrap();
                }
            }
            harmed.dedup();
            harmed.iter().for_each(|file| harm(file, &mut random));
        });
        let trial = format!("seed {seed}, trial {trial}, {harmed:?}");
        if !node.store.needs_salvage() {
            assert_right_or_failing(&node, &documents, &trial);
            node.store.condemn().unwrap();
            node = node.restart();
        }
        let salvaged = if has_copy {
            // A real node has a spare copy of its enrolment.
            node.store.enrol(FLEET, ScopeSet::Everything).unwrap();
            node.pull(&peer);
            node.store.salvage(&ScopeSet::Everything)
        } else {
            node.store.salvage_alone()
        };
        let is_listed = salvaged.unwrap().has_losses;
        assert!(
            values(&node) == expected || (is_listed && !has_copy),
            "{trial}"
        );
        node.assert_sound();
        outcomes.insert(is_listed);
    }
    outcomes
}

#[test]
fn whatever_is_harmed_no_read_is_wrong_and_a_salvage_lists_all_that_it_lacks() {
    let outcomes = BTreeSet::from_iter(seeds_or(4).flat_map(salvage_after_random_harm));
    assert_eq!(outcomes.len(), 2);
}

/// A node with its compaction off, so that each start makes one more table.
fn uncompacted() -> Node {
    let node = Node::depot();
    fs::write(node.store.folder().join("LIMPING"), "").unwrap();
    node.restart()
}

/// The rewrite gives the newest rows the lowest rank, and a snapshot has kept a layer from the middle.
#[test]
fn with_the_list_lost_a_replaced_segment_brings_no_old_value_and_no_collected_row_back() {
    let (node, pinned) = (uncompacted(), tempfile::tempdir().unwrap());
    let keys = node.insert(Location::GLOBAL, 10_000);
    node.set(&keys, LEFT, 1);
    add_segments_of(&rows_of(&node), pinned.path());
    node.set(&keys, LEFT, 2);
    node.delete(keys[0]);
    collect_all(&node);
    node.delete(keys[1]);
    // The last table then has only the rewrite.
    let node = node.restart();
    node.store.rewrite_rows().unwrap();
    let (expected, node) = (node.rows(), node.restart());
    let node = node.restart_after(|rows| {
        assert_eq!(add_segments_of(pinned.path(), rows).len(), 2);
        fs::remove_file(tables(rows).pop().unwrap()).unwrap();
    });
    assert!(node.store.needs_salvage());
    node.store.salvage_alone().unwrap();
    assert!(node.rows() == expected);
    node.assert_sound();
}

/// Its deletes would have come with the ingestion, so its rows alone would be a torn transaction.
#[test]
fn with_the_list_lost_the_segment_of_a_merge_that_a_crash_cut_short_is_left_out() {
    let (node, peer) = (uncompacted(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, 10_000);
    node.pull(&peer);
    let (node, expected) = (node.restart().restart(), peer.rows());
    peer.set(&keys, LEFT, 1);
    let before = tempfile::tempdir().unwrap();
    copy_files(&rows_of(&node), before.path());
    node.pull(&peer);
    let (node, after) = saved(node);
    let node = put_back(node, &before, |rows| {
        assert_eq!(add_segments_of(after.path(), rows).len(), 1);
        fs::remove_file(tables(rows).pop().unwrap()).unwrap();
    });
    node.store.salvage_alone().unwrap();
    assert!(node.rows() == expected);
}

#[test]
fn the_rows_of_a_commit_whose_record_in_the_log_is_lost_are_saved_from_its_segment() {
    let node = uncompacted();
    node.insert(Location::GLOBAL, 2000);
    let rows = rows_of(&node);
    assert_eq!(logged_segments(&rows).len(), 1);
    let expected = node.rows();
    let node = node.restart_after(|rows| cut_short(&largest(rows, |it| it.ends_with(".log")), 0));
    node.store.salvage_alone().unwrap();
    assert!(node.rows() == expected);
}

/// The lost table has the deletion of the loose keys, and the list of the segment that has replaced them.
#[test]
fn a_loose_key_that_damage_uncovers_hides_no_newer_form_in_a_segment() {
    let node = uncompacted();
    let keys = node.insert(Location::GLOBAL, 10_000);
    node.set(&keys[..10], LEFT, 1);
    let node = node.restart();
    let older = tables(&rows_of(&node));
    node.set(&keys, LEFT, 2);
    let expected = node.rows();
    let node = node.restart_after(|rows| {
        let newer = tables(rows).into_iter().filter(|it| !older.contains(it));
        newer.for_each(|table| fs::remove_file(table).unwrap());
    });
    node.store.salvage_alone().unwrap();
    assert!(node.rows() == expected);
}

#[test]
fn a_lost_newer_form_is_listed_and_a_peer_puts_it_right() {
    for is_removed in [false, true] {
        let (node, peer) = (Node::depot(), Node::depot());
        let keys = peer.insert(Location::GLOBAL, 10_000);
        node.pull(&peer);
        peer.set(&keys, LEFT, 1);
        node.pull(&peer);
        let documents = contents(&node).documents;
        let mut node = node.restart_after(|rows| match segments(rows).pop().unwrap() {
            newest if is_removed => fs::remove_file(newest).unwrap(),
            newest => spoil(&newest, 30),
        });
        assert_eq!(node.store.needs_salvage(), is_removed);
        if !is_removed {
            assert_right_or_failing(&node, &documents, "a bad block");
            assert!(node.store.is_damaged() && node.store.purge().is_err());
            node.store.condemn().unwrap();
            node = node.restart();
        }
        assert!(!node.store.salvage_if_whole().unwrap());
        let salvaged = node.store.salvage_alone().unwrap();
        let outdated = node.rows().values().filter(|row| row.1 != 1).count();
        assert!(outdated > 0 && salvaged.has_losses);
        assert_eq!(salvaged.unreadable, outdated as u64);
        sync(&node, &peer);
        repair(&node, &peer);
        assert!(node.rows() == peer.rows());
    }
}

#[test]
fn damage_to_overwritten_rows_or_to_an_index_is_found_and_costs_nothing() {
    for (layer, percent) in [(0, 30), (1, 99), (1, 100)] {
        let node = Node::depot();
        let keys = node.insert(Location::GLOBAL, 10_000);
        node.set(&keys, LEFT, 1);
        let expected = node.rows();
        let node = node.restart_after(|rows| spoil(&segments(rows)[layer], percent));
        assert!(matches!(node.store.read_through(), Err(Error::Damaged(_))));
        node.store.recheck_damage().unwrap();
        assert!(node.store.is_damaged());
        node.store.condemn().unwrap();
        let node = node.restart();
        assert!(node.store.salvage_if_whole().unwrap());
        assert!(node.rows() == expected);
        assert_eq!(node.store.snapshot().losses().unwrap(), []);
    }
}

/// Each of its blocks is sound, as when files are put together from two copies of a folder.
#[test]
fn another_segment_in_the_place_of_one_is_damage() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, 10_000);
    (1..=2).for_each(|value| node.set(&keys, LEFT, value));
    let documents = contents(&node).documents;
    let mut node = node.restart_after(|rows| {
        let files = segments(rows);
        fs::copy(&files[1], &files[2]).unwrap();
    });
    if !node.store.needs_salvage() {
        assert_right_or_failing(&node, &documents, "a wrong file");
        node.store.condemn().unwrap();
        node = node.restart();
    }
    assert!(node.store.salvage_alone().unwrap().has_losses);
}

#[test]
fn a_segment_that_is_deleted_under_a_running_store_is_missed_by_the_scrub() {
    let node = Node::depot();
    node.insert(Location::GLOBAL, 10_000);
    fs::remove_file(segments(&rows_of(&node)).pop().unwrap()).unwrap();
    assert!(node.store.read_through().is_err() && node.store.is_damaged());
}

fn is_on_disk(node: &Node, value: &[u8]) -> bool {
    let files = fs::read_dir(rows_of(node)).unwrap();
    let mut files = files.map(|file| fs::read(file.unwrap().path()).unwrap_or_default());
    files.any(|bytes| bytes.windows(value.len()).any(|it| it == value))
}

#[test]
fn a_purge_that_is_due_gives_way_to_a_backlog() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, 10_000);
    node.pull(&peer);
    peer.set(&keys, LEFT, 1);
    node.pull(&peer);
    let (node, rows) = (node.restart(), |node: &Node| segments(&rows_of(node)));
    let layers = rows(&node);
    node.store.purge_if_due().unwrap();
    assert_eq!(rows(&node), layers, "the first call only notes the time");

    node.skew.store(6 * DAY, Ordering::Relaxed);
    let hits = node
        .breakpoint
        .set(peer.insert(Location::GLOBAL, 10_000)[0]);
    std::thread::scope(|threads| {
        threads.spawn(|| node.pull(&peer));
        let _stopped = hits.recv().unwrap();
        node.store.purge_if_due().unwrap();
        assert_eq!(rows(&node), layers);
    });
    let node = node.restart();
    node.skew.store(6 * DAY, Ordering::Relaxed);
    node.store.purge_if_due().unwrap();
    assert_eq!(rows(&node).len(), 1);
}

#[test]
fn collected_rows_and_dropped_scopes_leave_the_files_at_a_purge_and_within_a_week() {
    for (count, is_asked_for) in [(1, true), (10_000, true), (10_000, false)] {
        let mut node = Node::depot().restart_with(|options| options.history_days = 0);
        node.store.purge_if_due().unwrap();
        node.insert(Location::GLOBAL, 10_000);
        let secrets = [(); 2].map(|()| rand::random::<[u8; 24]>());
        let mut first_rows = Vec::new();
        for (scope, secret) in [ScopeId::GLOBAL, ScopeId(7)].into_iter().zip(&secrets) {
            let new_key = |_| RowKey::new(TABLE, node.store.new_row_id(TABLE, scope));
            let keys = Vec::from_iter((0..count).map(new_key));
            node.commit(|draft, _| {
                for key in &keys {
                    let text = if *key == keys[0] { &secret[..] } else { &[] };
                    let cells = [(LEFT, &[0; 8][..]), (RIGHT, &[0; 8]), (ColumnId(30), text)];
                    draft.insert(*key, Location::of(scope), cells).unwrap();
                }
            });
            first_rows.push(keys[0]);
        }
        node = node.restart();
        node.delete(first_rows[0]);
        collect_all(&node);
        let kept = ScopeSet::only([ScopeId::GLOBAL]);
        (node.store.drop_scopes(&kept, &node.store.snapshot())).unwrap();
        node.store.purge_if_due().unwrap();
        assert!(is_on_disk(&node, &secrets[0]), "nothing is due yet");
        let expected = node.rows();
        if is_asked_for {
            node.store.purge().unwrap();
        } else {
            node.skew.store(6 * DAY, Ordering::Relaxed);
            node.store.trim_cuts().unwrap();
            node.store.purge_if_due().unwrap();
        }
        assert!(!secrets.iter().any(|secret| is_on_disk(&node, secret)));
        assert!(node.rows() == expected);
        node.restart().assert_sound();
    }
}
