//! Large publishes racing with commits. Ingested files overwrite what they land on, so this is where data would be lost.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use rand::prelude::*;
use siding_store::*;

use crate::node::*;

const ROWS: usize = 6000;
const OTHER: TableId = TableId(101);
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// Calls `meanwhile` over and over for as long as `work` runs.
fn while_running(work: impl FnOnce() + Send, mut meanwhile: impl FnMut()) {
    let done = AtomicBool::new(false);
    std::thread::scope(|threads| {
        let worker = threads.spawn(|| {
            work();
            done.store(true, Ordering::Release);
        });
        while !done.load(Ordering::Acquire) && !worker.is_finished() {
            meanwhile();
        }
    });
}

/// Publishes `publication`, and stops it at `row` until `meanwhile` has run to its end.
fn in_the_middle_of(
    node: &Node,
    publication: Publication,
    row: RowKey,
    meanwhile: impl FnOnce() + Send,
) {
    let (hits, (done, is_done)) = (node.breakpoint.set(row), mpsc::channel());
    std::thread::scope(|threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        let _stopped = hits.recv().unwrap();
        threads.spawn(move || {
            meanwhile();
            done.send(())
        });
        is_done
            .recv_timeout(PATIENCE)
            .expect("the commits end while the merge is stopped");
    });
}

#[test]
fn commits_of_up_to_20_000_rows_or_16_mb_pass_a_merge_of_the_same_rows() {
    for brings_index in [false, true] {
        let (node, peer) = (Node::depot(), Node::depot());
        let keys = peer.insert(Location::GLOBAL, 20_001);
        let (last, keys) = keys.split_last().unwrap();
        node.pull(&peer);
        peer.set(keys, LEFT, 1);
        peer.set(&[*last], LEFT, 1);
        if brings_index {
            peer.create_index(RIGHT);
        }
        in_the_middle_of(&node, node.fetch(&peer), *last, || {
            for count in [20_000, 5000, 513, 1] {
                node.set(&keys[..count], RIGHT, count as u64);
            }
            node.commit(|draft, snapshot| {
                let seen = snapshot.document(keys[0]).unwrap();
                let photo = [(ColumnId(30), vec![7; 16 << 20])];
                draft
                    .update(keys[0], &seen, Location::GLOBAL, photo)
                    .unwrap();
            });
            node.commit(|draft, snapshot| {
                for key in &keys[19_000..] {
                    let seen = snapshot.document(*key).unwrap();
                    draft.delete(*key, &seen, &[]).unwrap();
                }
            });
            node.insert(Location::GLOBAL, 2000);
            // One row in each of too many scopes for a group commit.
            node.commit(|draft, _| {
                for scope in (1..=200).map(ScopeId) {
                    let key = RowKey::new(TABLE, node.store.new_row_id(TABLE, scope));
                    let zeros = [LEFT, RIGHT].map(|column| (column, 0u64.to_be_bytes()));
                    draft.insert(key, Location::of(scope), zeros).unwrap();
                }
            });
        });
        let rows = node.rows();
        assert_eq!(rows.len(), 19_001 + 2000 + 200);
        for (number, right) in [(0, 1), (512, 513), (513, 5000), (18_999, 20_000)] {
            assert_eq!(rows[&keys[number]], (ScopeId::GLOBAL, 1, right));
        }
        node.assert_sound();
        peer.pull(&node);
        assert_eq!(peer.rows(), rows);
        assert_eq!(
            peer.store.snapshot().fingerprint().unwrap(),
            node.store.snapshot().fingerprint().unwrap()
        );
    }
}

#[test]
fn a_paused_merge_lets_commits_pass_and_goes_on_for_one_that_needs_its_turn() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, 10_000);
    let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(keys[0]));
    let paused = node.store.pause_merges();
    std::thread::scope(|threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        for count in [1, 2000] {
            node.insert(Location::GLOBAL, count);
        }
        assert!(hits.recv_timeout(Duration::from_secs(1)).is_err());
        threads.spawn(|| node.insert(Location::GLOBAL, 52_000));
        let goes_on = hits.recv_timeout(Duration::from_secs(20));
        drop(paused);
        assert!(goes_on.is_ok());
    });
    assert_eq!(node.rows().len(), 10_000 + 2001 + 52_000);
    node.assert_sound();
}

#[test]
fn a_commit_that_drags_20_000_children_passes_a_merge_that_brings_more() {
    let (node, peer, [from, to]) = (Node::depot(), Node::depot(), [ScopeId(1), ScopeId(2)]);
    let parent = peer.insert(Location::of(from), 1)[0];
    let child = Location {
        scope: from,
        parent: Some(parent),
    };
    let children = peer.insert(child, 20_000);
    node.pull(&peer);
    peer.set(&children[..ROWS], LEFT, 1);
    let late = peer.insert(child, ROWS);
    in_the_middle_of(&node, node.fetch(&peer), late[0], || {
        node.relocate(parent, Location::of(to))
    });
    let rows = node.rows();
    assert_eq!(rows.len(), 1 + 20_000 + ROWS);
    assert!(rows.values().all(|(scope, ..)| *scope == to));
    assert_eq!(
        rows.values().filter(|(_, left, _)| *left == 1).count(),
        ROWS
    );
    node.assert_sound();
}

#[test]
fn commits_of_any_size_pass_a_small_merge_that_is_slow_to_index() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, 10);
    node.pull(&peer);
    peer.set(&keys, LEFT, 1);
    in_the_middle_of(&node, node.fetch(&peer), keys[5], || {
        node.set(&keys[..1], RIGHT, 2);
        node.set(&keys[9..], LEFT, 2);
        node.insert(Location::GLOBAL, 2000);
        node.create_index(RIGHT);
    });
    let rows = node.rows();
    assert_eq!(rows[&keys[0]], (ScopeId::GLOBAL, 1, 2));
    assert_eq!(rows[&keys[9]], (ScopeId::GLOBAL, 2, 0));
    assert_same_once_merged(&node, &peer);
}

/// A commit makes what the merge has derived useless, and then another passes it as it starts over.
#[test]
fn commits_pass_a_slow_small_merge_again_after_they_have_changed_its_row_or_the_schema() {
    for changes_schema in [false, true] {
        let (node, peer) = (Node::depot(), Node::depot());
        let row = peer.insert(Location::GLOBAL, 1)[0];
        node.pull(&peer);
        peer.set(&[row], LEFT, 1);
        let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(row));
        std::thread::scope(|threads| {
            let merge = threads.spawn(|| node.store.publish(publication).unwrap());
            let stopped = hits.recv().unwrap();
            assert_ends(threads.spawn(|| {
                if changes_schema {
                    node.create_index(RIGHT);
                } else {
                    node.set(&[row], RIGHT, 2);
                }
            }));
            // This is what makes the row a costly one.
            std::thread::sleep(Duration::from_millis(50));
            let hits = node.breakpoint.set(row);
            drop(stopped);

            let _stopped = hits.recv_timeout(PATIENCE).expect("it is derived again");
            assert_ends(threads.spawn(|| _ = node.insert(Location::GLOBAL, 1)));
            assert!(!merge.is_finished());
        });
        assert_eq!(node.rows()[&row].1, 1);
        assert_same_once_merged(&node, &peer);
    }
}

fn assert_ends(thread: ScopedJoinHandle<'_, ()>) {
    assert_ends_within(PATIENCE, thread);
}

fn assert_ends_within(patience: Duration, thread: ScopedJoinHandle<'_, ()>) {
    let began = Instant::now();
    while !thread.is_finished() {
        assert!(began.elapsed() < patience, "it waits for the merge");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn commits_pass_a_merge_of_one_row_that_moves_many_children() {
    let (node, peer, [from, to]) = (Node::depot(), Node::depot(), [ScopeId(1), ScopeId(2)]);
    let parent = peer.insert(Location::of(from), 1)[0];
    node.pull(&peer);
    let child = Location {
        scope: from,
        parent: Some(parent),
    };
    let children = node.insert(child, ROWS);
    peer.relocate(parent, Location::of(to));
    in_the_middle_of(&node, node.fetch(&peer), children[ROWS - 1], || {
        node.set(&children[..1], RIGHT, 2);
        node.insert(child, 1);
    });
    let rows = node.rows();
    assert_eq!(rows.len(), ROWS + 2);
    assert!(rows.values().all(|(scope, ..)| *scope == to));
    assert_same_once_merged(&node, &peer);
}

/// The move comes while the merge makes its last round without the commit lock, so it is found under that lock.
#[test]
fn commits_pass_a_merge_whose_rows_have_their_parent_moved_at_the_last_moment() {
    let (node, peer, [from, to]) = (Node::depot(), Node::depot(), [ScopeId(1), ScopeId(2)]);
    let [parent, contested] = peer.insert(Location::of(from), 2)[..] else {
        unreachable!()
    };
    node.pull(&peer);
    peer.set(&[contested], LEFT, 1);
    let child = Location {
        scope: from,
        parent: Some(parent),
    };
    let children = peer.insert(child, ROWS);
    let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(contested));
    std::thread::scope(|threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        let merging = hits.recv().unwrap();
        node.set(&[contested], RIGHT, 2);
        let hits = node.breakpoint.set(contested);
        drop(merging);

        let catching_up = hits.recv().unwrap();
        node.relocate(parent, Location::of(to));
        let hits = node.breakpoint.set(children[ROWS - 1]);
        drop(catching_up);

        let _moving_children = hits.recv().unwrap();
        assert_ends(threads.spawn(|| _ = node.insert(child, 1)));
    });
    let moved = node.rows().into_values().filter(|(scope, ..)| *scope == to);
    assert_eq!(moved.count(), 1 + ROWS + 1);
    assert_same_once_merged(&node, &peer);
}

/// Each move comes while the merge has the children follow the one before.
#[test]
#[should_panic(expected = "it waits for the merge")] // Open bug: STRESS-3
fn commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again() {
    let (node, peer) = (Node::depot(), Node::depot());
    let parent = peer.insert(Location::of(ScopeId(1)), 1)[0];
    node.pull(&peer);
    let child = Location {
        scope: ScopeId(1),
        parent: Some(parent),
    };
    let last_child = peer.insert(child, ROWS)[ROWS - 1];
    let (node, publication) = (&node, node.fetch(&peer));
    let mut hits = node.breakpoint.set(last_child);
    std::thread::scope(move |threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        for scope in (2..100).map(ScopeId) {
            let _moving_children = hits.recv_timeout(PATIENCE).unwrap();
            let moving = threads.spawn(move || node.relocate(parent, Location::of(scope)));
            assert_ends_within(PATIENCE / 12, moving);
            hits = node.breakpoint.set(last_child);
        }
    });
    assert_same_once_merged(node, &peer);
}

/// Has `peer` catch up with `node`, and compares their documents and their indexes.
fn assert_same_once_merged(node: &Node, peer: &Node) {
    node.assert_sound();
    peer.pull(node);
    node.pull(peer);
    let [ours, theirs] = [node, peer].map(|node| {
        node.assert_sound();
        let snapshot = node.store.snapshot();
        let entries = snapshot.entries(&[], None, Direction::Forward);
        let entries = entries.decoded(|key, _| Ok(key.to_vec()));
        let entries = Vec::from_iter(entries.map(Result::unwrap));
        (snapshot.fingerprint().unwrap(), entries)
    });
    assert!(ours == theirs);
}

#[test]
fn a_change_of_the_schema_passes_a_merge_of_other_tables() {
    for brings_index in [false, true] {
        let (node, peer) = (Node::depot(), Node::depot());
        let keys = peer.insert(Location::GLOBAL, ROWS);
        let others = peer.insert_into(OTHER, Location::GLOBAL, 1000);
        node.pull(&peer);
        peer.set(&keys, RIGHT, 1);
        if brings_index {
            peer.create_index(RIGHT);
        }
        in_the_middle_of(&node, node.fetch(&peer), keys[ROWS - 1], || {
            node.switch_index(OTHER, RIGHT, true);
            node.set(&others[..600], RIGHT, 2);
            node.set(&keys[..10], LEFT, 2);
            // This one makes no table stale.
            node.switch_index(TABLE, ColumnId(30), false);
        });
        let indexed = index_len(&node.store.snapshot(), &RIGHT.0.to_be_bytes());
        assert_eq!(indexed, 1000 + usize::from(brings_index) * ROWS);
        assert_same_once_merged(&node, &peer);
    }
}

#[test]
fn a_change_of_the_schema_passes_a_merge_that_moves_children_of_the_changed_table() {
    for was_indexed in [false, true] {
        let (node, peer) = (Node::depot(), Node::depot());
        let parents = peer.insert(Location::of(ScopeId(1)), 1000);
        node.pull(&peer);
        let child = Location {
            scope: ScopeId(1),
            parent: Some(parents[0]),
        };
        let children = node.insert_into(OTHER, child, 1000);
        node.switch_index(OTHER, ColumnId::LOCATION, was_indexed);
        peer.set(&parents, LEFT, 1);
        peer.relocate(parents[0], Location::of(ScopeId(2)));
        in_the_middle_of(&node, node.fetch(&peer), children[999], || {
            node.switch_index(OTHER, ColumnId::LOCATION, !was_indexed);
        });
        let moved = node.store.snapshot().document(children[0]).unwrap();
        assert_eq!(moved.location().unwrap().scope, ScopeId(2));
        assert_same_once_merged(&node, &peer);
    }
}

#[test]
fn merges_end_and_indexes_stay_right_under_endless_random_changes_of_the_schema() {
    const TABLES: [TableId; 4] = [TABLE, OTHER, TableId(102), TableId(103)];
    fn switch_any_index(node: &Node, random: &mut StdRng) {
        let column = *[RIGHT, ColumnId::LOCATION].choose(random).unwrap();
        node.switch_index(*TABLES.choose(random).unwrap(), column, random.random());
    }
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let (node, peer) = (Node::new(ScopeSet::Everything, 16), Node::depot());
        let home = Location::of(ScopeId(1));
        let rows = TABLES.map(|table| peer.insert_into(table, home, 300));
        node.pull(&peer);
        for turn in 1..=8 {
            // The merge moves these, though it brings no row of theirs.
            let parent = rows[0][turn as usize];
            let child = Location {
                parent: Some(parent),
                ..home
            };
            node.insert_into(*TABLES.choose(&mut random).unwrap(), child, 200);
            peer.relocate(parent, Location::of(ScopeId(2)));
            peer.set(&rows.choose(&mut random).unwrap()[20..], RIGHT, turn);
            for _ in 0..random.random_range(0..3) {
                switch_any_index(&peer, &mut random);
            }
            let (publication, is_merged) = (node.fetch(&peer), AtomicBool::new(false));
            std::thread::scope(|threads| {
                for changes_schema in [true, true, false] {
                    let (node, rows, is_merged) = (&node, &rows, &is_merged);
                    let mut random = StdRng::from_rng(&mut random);
                    threads.spawn(move || {
                        while !is_merged.load(Ordering::Acquire) {
                            if changes_schema {
                                switch_any_index(node, &mut random);
                            } else {
                                let keys = rows.choose(&mut random).unwrap();
                                let end = random.random_range(21..60);
                                node.set(&keys[20..end], RIGHT, random.random());
                            }
                        }
                    });
                }
                let merge = threads.spawn(|| node.store.publish(publication)).join();
                is_merged.store(true, Ordering::Release);
                merge.unwrap().unwrap();
            });
            assert_same_once_merged(&node, &peer);
        }
    }
}

#[test]
fn small_commits_pass_a_medium_one() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, ROWS);
    let hits = node.breakpoint.set(keys[ROWS - 1]);
    std::thread::scope(|threads| {
        threads.spawn(|| node.set(&keys, LEFT, 1));
        let _stopped = hits.recv().unwrap();
        node.set(&keys[..100], RIGHT, 2);
    });
    assert_eq!(node.rows()[&keys[0]], (ScopeId::GLOBAL, 1, 2));
    node.assert_sound();
}

/// The merge is stopped again and again while it catches up with many rows. Its own table's writers may be slowed then.
#[test]
fn medium_commits_to_another_table_pass_a_merge_that_is_catching_up() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, 10_000);
    node.pull(&peer);
    peer.set(&keys, LEFT, 1);
    let (publication, hits) = (node.fetch(&peer), node.breakpoint.set(keys[0]));
    std::thread::scope(|threads| {
        threads.spawn(|| node.store.publish(publication).unwrap());
        let mut stopped = hits.recv().unwrap();
        keys[5_000..]
            .chunks(500)
            .for_each(|some| node.set(some, RIGHT, 2));
        for row in [keys[5_000], keys[7_000], keys[9_999]] {
            let hits = node.breakpoint.set(row);
            drop(stopped);
            stopped = hits.recv().unwrap();
            let (node, (done, is_done)) = (&node, mpsc::channel());
            threads.spawn(move || {
                node.insert_into(TableId(TABLE.0 + 1), Location::GLOBAL, 5_000);
                done.send(())
            });
            is_done
                .recv_timeout(PATIENCE)
                .expect("the commit ends while the merge is stopped");
        }
    });
    node.assert_sound();
}

#[test]
fn a_merge_ends_under_endless_medium_and_small_commits_to_its_rows() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, ROWS);
    node.pull(&peer);
    peer.set(&keys, LEFT, 1);
    peer.create_index(RIGHT);
    let (publication, is_merged) = (node.fetch(&peer), AtomicBool::new(false));
    std::thread::scope(|threads| {
        let parts = [&keys[..10], &keys[10..1000], &keys[1000..]];
        let write_on = |part| {
            let (node, is_merged) = (&node, &is_merged);
            threads.spawn(move || {
                let mut commits = 0;
                while commits == 0 || !is_merged.load(Ordering::Acquire) {
                    commits += 1;
                    node.set(part, RIGHT, commits);
                }
                (part, commits)
            })
        };
        let writers = parts.map(write_on);
        node.store.publish(publication).unwrap();
        is_merged.store(true, Ordering::Release);
        let written = writers.map(|writer| writer.join().unwrap());
        let rows = node.rows();
        for (part, commits) in written {
            let expected = (ScopeId::GLOBAL, 1, commits);
            assert!(part.iter().all(|key| rows[key] == expected));
        }
    });
    node.assert_sound();
}

#[test]
fn commits_to_the_very_rows_being_merged_are_kept_and_no_snapshot_is_torn() {
    let (node, peer, mut random) = (Node::depot(), Node::depot(), StdRng::seed_from_u64(1));
    let keys = peer.insert(Location::GLOBAL, ROWS);
    node.pull(&peer);
    let (mut written, mut deleted, mut commits) = (BTreeMap::new(), Vec::new(), 0);
    for turn in 1..=4u64 {
        peer.set(&keys, LEFT, turn);
        if turn == 3 {
            peer.create_index(RIGHT);
        }
        let publication = node.fetch(&peer);
        while_running(
            || node.store.publish(publication).unwrap(),
            || {
                commits += 1;
                let rows = [keys[0], *keys[1..ROWS / 2].choose(&mut random).unwrap()];
                node.set(&rows, RIGHT, commits);
                written.extend(rows.map(|key| (key, commits)));
                if commits % 10 == 0 && deleted.len() < ROWS / 4 {
                    deleted.push(keys[ROWS - 1 - deleted.len()]);
                    node.delete(deleted[deleted.len() - 1]);
                }
                let snapshot = node.store.snapshot();
                let merged = index_len(
                    &snapshot,
                    &[&LEFT.0.to_be_bytes()[..], &turn.to_be_bytes()].concat(),
                );
                let shows_merge = number(&snapshot.document(keys[0]).unwrap(), LEFT) == turn;
                assert_eq!(merged, if shows_merge { ROWS - deleted.len() } else { 0 });
            },
        );
        let kept = keys.iter().filter(|key| !deleted.contains(key));
        let expected = kept.map(|key| {
            (
                *key,
                (
                    ScopeId::GLOBAL,
                    turn,
                    written.get(key).copied().unwrap_or(0),
                ),
            )
        });
        assert_eq!(node.rows(), expected.collect());
        node.assert_sound();
    }
    assert!(commits > 4, "commits went on during the merges");
    peer.pull(&node);
    assert_eq!(
        peer.store.snapshot().fingerprint().unwrap(),
        node.store.snapshot().fingerprint().unwrap()
    );
    node.restart().assert_sound();
}

#[test]
fn small_merges_of_the_same_writer_pass_a_large_one() {
    let (node, peer) = (Node::depot(), Node::depot());
    let keys = peer.insert(Location::GLOBAL, ROWS);
    peer.set(&keys[..10], LEFT, 1);
    let (late, mut turn) = (node.fetch(&peer), 1);
    node.pull(&peer);
    peer.set(&keys, RIGHT, 1);
    let mut large = node.fetch(&peer);
    large.batches.extend(late.batches);
    let other = Node::depot();
    other.pull(&node);
    while_running(
        || node.store.publish(large).unwrap(),
        || {
            turn += 1;
            other.set(&keys[..20], LEFT, turn);
            node.pull(&other);
        },
    );
    peer.pull(&other);
    assert_eq!(node.rows(), peer.rows());
    node.assert_sound();
}

#[test]
fn children_committed_while_their_parent_is_being_moved_follow_it() {
    let (node, peer, [from, to]) = (Node::depot(), Node::depot(), [ScopeId(1), ScopeId(2)]);
    let parent = peer.insert(Location::of(from), 1)[0];
    let child = Location {
        scope: from,
        parent: Some(parent),
    };
    peer.insert(child, ROWS);
    node.pull(&peer);
    peer.relocate(parent, Location::of(to));
    let (publication, mut added) = (node.fetch(&peer), 0);
    while_running(
        || node.store.publish(publication).unwrap(),
        || added += node.insert(child, 1).len(),
    );
    assert_eq!(
        node.rows()
            .values()
            .filter(|(scope, ..)| *scope == to)
            .count(),
        1 + ROWS + added
    );
    node.assert_sound();
}

#[test]
fn lost_rows_change_the_fingerprint_and_not_the_heads() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, 100);
    let before = node.store.snapshot();
    node.store.lose_rows([keys[3], keys[70]].into()).unwrap();
    let after = node.store.snapshot();
    let heads = |snapshot: &Snapshot| {
        snapshot
            .head_summary(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX)
            .unwrap()
    };
    assert_eq!(
        (heads(&before), after.fingerprint().unwrap().count),
        (heads(&after), 98)
    );
    node.assert_sound();
}

#[test]
fn rows_read_together_are_those_read_one_by_one() {
    let (node, mut random) = (Node::depot(), StdRng::seed_from_u64(5));
    let keys = node.insert(Location::GLOBAL, 2000);
    keys[300..500]
        .iter()
        .chain(keys.iter().step_by(7).skip(100))
        .for_each(|key| node.delete(*key));
    let unknown = (1..200).map(|step| RowKey::new(keys[0].table, RowId(keys[1999].row.0 + step)));
    let (keys, snapshot) = (
        Vec::from_iter(keys.iter().copied().chain(unknown)),
        node.store.snapshot(),
    );
    // From far apart, which are looked up, to neighbours and repeats, which are scanned.
    for count in [20, 400, 5000] {
        let wanted = Vec::from_iter((0..count).map(|_| *keys.choose(&mut random).unwrap()));
        let one_by_one = Vec::from_iter(wanted.iter().map(|key| snapshot.document(*key).unwrap()));
        assert_eq!(
            Vec::from_iter(snapshot.documents(&wanted).unwrap().map(Result::unwrap)),
            one_by_one
        );
    }
}

/// A thief relays a fresh head with a row of its own, and its batch is merged with the genuine one.
#[test]
fn two_rows_that_arrive_at_one_new_place_can_both_be_sent() {
    let (author, depot) = (Node::depot(), Node::depot());
    let key = author.insert(Location::GLOBAL, 1)[0];
    let mut publication = depot.fetch(&author);
    let cells = author.store.snapshot().document(key).unwrap().into_cells();
    let (scope, place) = (cells[0].scope, cells[0].place);
    let squatter = RowKey::new(key.table, RowId(key.row.0 + RowId::STEP));
    let mut batch = depot.store.batch();
    batch
        .add(Item {
            key: squatter,
            scope,
            place,
            cells,
        })
        .unwrap();
    publication.batches.push(batch);
    depot.store.publish(publication).unwrap();

    let items = depot.store.snapshot().item_keys(scope, Dot::MIN..=Dot::MAX);
    let mut keys = items.map(|item| item.unwrap().1);
    assert!(keys.any(|it| it == key), "the genuine row cannot be sent");
}

/// A batch with the cells of `author`'s row `key`, as `alter` leaves them.
fn forged_batch(node: &Node, author: &Node, key: RowKey, alter: impl FnOnce(&mut Item)) -> Batch {
    let cells = author.store.snapshot().document(key).unwrap().into_cells();
    let mut item = Item {
        key,
        scope: cells[0].scope,
        place: cells[0].place,
        cells,
    };
    alter(&mut item);
    let mut batch = node.store.batch();
    batch.add(item).unwrap();
    batch
}

/// Publishes all of `author`'s rows and a forgery of the first: in one step, or while that is under way.
fn publish_with_forgery(
    rows: usize,
    is_passing: bool,
    forge: impl Fn(&mut Item),
    also_alter_genuine: Option<fn(&mut Item)>,
) -> Node {
    let (author, depot) = (Node::depot(), Node::depot());
    let key = author.insert(Location::GLOBAL, 1)[0];
    let first_heads = depot.fetch(&author).heads;
    let others = author.insert(Location::GLOBAL, rows);
    let mut genuine = depot.fetch(&author);
    genuine
        .batches
        .extend(also_alter_genuine.map(|alter| forged_batch(&depot, &author, key, alter)));
    let forgery = forged_batch(&depot, &author, key, forge);
    if is_passing {
        let forgery = Publication::new(vec![forgery], first_heads);
        in_the_middle_of(&depot, genuine, others[rows - 1], || {
            depot.store.publish(forgery).unwrap()
        });
    } else {
        genuine.batches.push(forgery);
        depot.store.publish(genuine).unwrap();
    }
    depot.assert_sound();
    depot
}

#[test]
fn a_row_in_anothers_new_place_hides_neither_in_merges_of_any_size() {
    for (rows, is_passing) in [(1, false), (ROWS, false), (ROWS, true)] {
        let squat = |item: &mut Item| {
            item.key.row = RowId(item.key.row.0 - RowId::STEP).born_in(ScopeId::GLOBAL)
        };
        let depot = publish_with_forgery(rows, is_passing, squat, None);
        let newcomer = Node::depot();
        newcomer.pull(&depot);
        assert_eq!(newcomer.rows().len(), rows + 2);
    }
}

/// The large merge then looks up a place that it lacks, among keys of all lengths.
#[test]
fn a_small_merge_with_an_overwritten_item_passes_a_large_one() {
    let (author, depot) = (Node::depot(), Node::depot());
    author.create_index(LEFT);
    depot.pull(&author);
    let first = author.insert(Location::GLOBAL, 2);
    author.set(&first, LEFT, 1);
    let small = depot.fetch(&author);
    author.set(&first, LEFT, 2);
    let last = author.insert(Location::GLOBAL, ROWS)[ROWS - 1];
    let large = depot.fetch(&author);
    in_the_middle_of(&depot, large, last, || depot.store.publish(small).unwrap());
    assert_eq!(depot.rows(), author.rows());
    depot.assert_sound();
}

#[test]
fn two_batches_do_not_overfill_a_new_place_together() {
    fn swell<const COLUMN: u32, const BYTES: usize>(item: &mut Item) {
        let mut cell = item.cells.last().unwrap().clone();
        (cell.column, cell.value) = (ColumnId(COLUMN), vec![0; BYTES].into());
        item.cells.push(cell);
    }
    for is_passing in [false, true] {
        let nearly_full = swell::<1000, { ROW_BYTES_MAX - 500 }>;
        let depot = publish_with_forgery(ROWS, is_passing, swell::<1001, 1000>, Some(nearly_full));
        let snapshot = depot.store.snapshot();
        for item in snapshot.item_keys(ScopeId::GLOBAL, Dot::MIN..=Dot::MAX) {
            let (place, key) = item.unwrap();
            let row = snapshot.document(key).unwrap();
            assert!(fit_in_one_item(
                row.cells().iter().filter(|cell| cell.place == place)
            ));
        }
    }
}
