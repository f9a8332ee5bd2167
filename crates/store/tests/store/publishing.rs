//! Large publishes racing with commits. Ingested files overwrite what they land on, so this is where data would be lost.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;
use siding_store::*;

use crate::node::*;

const ROWS: usize = 6000;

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
