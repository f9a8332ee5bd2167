//! Commits of few rows that are much work, and must not do it under the commit lock.

use std::sync::mpsc;
use std::time::Duration;

use siding_store::*;

use crate::node::*;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Runs `commit`, and stops it where it indexes `row` until `meanwhile` has run to its end.
fn in_the_middle_of(
    node: &Node,
    row: RowKey,
    commit: impl FnOnce() + Send,
    meanwhile: impl FnOnce() + Send,
) {
    let (hits, (done, is_done)) = (node.breakpoint.set(row), mpsc::channel());
    std::thread::scope(|threads| {
        threads.spawn(commit);
        let _stopped = hits.recv().unwrap();
        threads.spawn(move || {
            meanwhile();
            done.send(())
        });
        let ended = is_done.recv_timeout(PATIENCE);
        ended.expect("other changes end while the commit is stopped");
    });
}

/// Whether the medium commits' writer is the author of the cell, and has placed it.
fn is_of_medium_commit(node: &Node, row: RowKey, column: ColumnId) -> bool {
    let row = node.store.snapshot().document(row).unwrap();
    let cell = row.cell(column).unwrap();
    assert_eq!(cell.version.author, cell.place.writer);
    cell.version.author == node.store.writers()[1]
}

fn wide_rows(node: &Node) -> Vec<RowKey> {
    let rows = node.insert(Location::GLOBAL, 20);
    node.commit(|draft, snapshot| {
        for row in &rows {
            let seen = snapshot.document(*row).unwrap();
            let text = [(ColumnId(30), vec![7; 300_000])];
            draft.update(*row, &seen, Location::GLOBAL, text).unwrap();
        }
    });
    rows
}

fn assert_reaches_a_peer(node: &Node) {
    node.assert_sound();
    let peer = Node::depot();
    peer.pull(node);
    assert_eq!(peer.rows(), node.rows());
}

#[test]
fn commits_pass_a_small_commit_that_is_slow_to_index() {
    let node = Node::depot();
    let rows = node.insert(Location::GLOBAL, 3);
    let commit = || node.set(&rows[..2], LEFT, 1);
    in_the_middle_of(&node, rows[1], commit, || {
        node.set(&rows[2..], LEFT, 2);
        node.set(&rows[..1], RIGHT, 3);
    });
    let values = Vec::from_iter(node.rows().into_values().map(|it| (it.1, it.2)));
    assert_eq!(values, [(1, 3), (1, 0), (2, 0)]);
    assert_reaches_a_peer(&node);
}

#[test]
fn a_small_change_to_rows_that_are_wide_together_is_a_medium_commit() {
    let node = Node::depot();
    let rows = wide_rows(&node);
    node.set(&rows[..5], LEFT, 1);
    assert!(!is_of_medium_commit(&node, rows[0], LEFT));
    node.set(&rows, LEFT, 2);
    assert!(is_of_medium_commit(&node, rows[0], LEFT));
    assert!(node.rows().values().all(|it| it.1 == 2));
    assert_reaches_a_peer(&node);
}

/// Peers know a strict commit by the version of its proposal.
#[test]
fn a_costly_proposal_is_written_under_the_version_that_it_shows() {
    let node = Node::depot();
    let (rows, snapshot) = (wide_rows(&node), node.store.snapshot());
    let mut draft = node.store.draft(&snapshot);
    for row in &rows {
        let (seen, one) = (snapshot.document(*row).unwrap(), 1u64.to_be_bytes());
        draft
            .update(*row, &seen, Location::GLOBAL, [(LEFT, one)])
            .unwrap();
    }
    let proposal = node.store.propose(draft).unwrap();
    let version = proposal.version;
    node.store.decide(proposal).unwrap();
    assert!(is_of_medium_commit(&node, rows[0], LEFT));
    let row = node.store.snapshot().document(rows[0]).unwrap();
    assert_eq!(row.cell(LEFT).unwrap().version.transaction(), version);
    assert_reaches_a_peer(&node);
}

#[test]
fn a_move_leaves_its_group_if_a_merge_has_just_brought_many_children() {
    let (node, peer, [from, to]) = (Node::depot(), Node::depot(), [ScopeId(1), ScopeId(2)]);
    let parent = peer.insert(Location::of(from), 1)[0];
    node.pull(&peer);
    let child = Location {
        scope: from,
        parent: Some(parent),
    };
    peer.insert(child, 1500);
    let commit = || node.relocate(parent, Location::of(to));
    in_the_middle_of(&node, parent, commit, || node.pull(&peer));
    assert!(is_of_medium_commit(&node, parent, ColumnId::RELOCATION));
    let moved = node.rows().into_values().filter(|it| it.0 == to);
    assert_eq!(moved.count(), 1501);
    assert_reaches_a_peer(&node);
}
