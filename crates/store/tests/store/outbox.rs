//! The record of which rows a tablet's transactions wrote: that it is kept, and not for ever.

use std::collections::BTreeMap;

use siding_store::*;

use crate::node::*;

fn tablet() -> Node {
    Node::new(ScopeSet::only([]), 512)
}

/// Whether the transaction that inserted `key` could go to a peer that has none of this node's work.
fn is_separable(node: &Node, key: RowKey) -> bool {
    let snapshot = node.store.snapshot();
    let mut behind = BTreeMap::new();
    for head in snapshot.heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX) {
        behind.insert((ScopeId::GLOBAL, head.unwrap().0), 0);
    }
    let peer = PeerView {
        scopes: &ScopeSet::Everything,
        behind: &behind,
        early: &DotSet::default(),
        collected: &Default::default(),
    };
    let found = snapshot.separable(&peer, 0, u64::MAX).unwrap();
    let root = snapshot.document(key).unwrap().cells()[0].clone();
    found.parcel.dots.contains(root.scope, root.place)
}

#[test]
fn the_oldest_footprints_go_once_there_are_too_many() {
    let node = tablet();
    let parents = node.insert(Location::GLOBAL, 1);
    let other = RowKey::new(TableId(TABLE.0 + 1), parents[0].row);
    // Each takes about 3 MB, since no two neighbouring keys have much in common.
    for _ in 0..6 {
        let mut draft = node.store.draft(&node.store.snapshot());
        for _ in 0..85_000 {
            draft.refer_to(parents[0]);
            draft.refer_to(other);
        }
        let key = RowKey::new(TABLE, node.store.new_row_id(TABLE, ScopeId::GLOBAL));
        draft
            .insert(key, Location::GLOBAL, [(LEFT, [0; 8])])
            .unwrap();
        node.store.commit(draft).unwrap();
    }
    let last = node.insert(Location::GLOBAL, 1)[0];
    assert!(is_separable(&node, parents[0]));

    node.store.trim_outbox().unwrap();
    assert!(!is_separable(&node, parents[0]) && is_separable(&node, last));
}
