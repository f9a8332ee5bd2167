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

/// Returns the place of the tally.
fn add_to_sum(node: &Node, key: RowKey) -> Dot {
    node.commit(|draft, snapshot| {
        let seen = snapshot.document(key).unwrap();
        draft.name_row(key, &seen);
        draft.depend_on(&seen, |column| column == RIGHT);
        let tally = [(RIGHT, [1; 8], Assignment::Tally)];
        (draft.assign(key, &seen, Location::GLOBAL, tally, &|_, _| false)).unwrap();
    });
    let row = node.store.snapshot().document(key).unwrap();
    row.cell(RIGHT).unwrap().place
}

#[test]
fn an_addition_rests_on_a_crowd_of_tallies_that_its_footprint_does_not_list() {
    let (mate, node) = (tablet(), tablet());
    let key = mate.insert(Location::GLOBAL, 1)[0];
    let mut theirs = Vec::new();
    for _ in 0..100 {
        mate.store.renew_writers();
        theirs.push(add_to_sum(&mate, key));
    }
    node.pull(&mate);
    let own = add_to_sum(&node, key);
    // This one cannot go ahead, and the first must not wait for it.
    node.store.renew_writers();
    let unseen = mate.insert(Location::GLOBAL, 1)[0];
    node.pull(&mate);
    node.commit(|draft, snapshot| {
        draft.refer_to(unseen);
        let seen = snapshot.document(key).unwrap();
        let tally = [(RIGHT, [1; 8], Assignment::Tally)];
        (draft.assign(key, &seen, Location::GLOBAL, tally, &|_, _| false)).unwrap();
    });

    let snapshot = node.store.snapshot();
    let later = snapshot.document(key).unwrap().cell(RIGHT).unwrap().place;
    let parent = snapshot.document(unseen).unwrap().cells()[0].place;
    let goes_ahead = |lacking: &[Dot]| {
        let lacks = [own, later, parent].into_iter().chain(lacking.to_vec());
        let behind = lacks.map(|it| ((ScopeId::GLOBAL, it.writer), it.position - 1));
        let peer = PeerView {
            scopes: &ScopeSet::Everything,
            behind: &behind.collect(),
            early: &DotSet::default(),
            collected: &Default::default(),
        };
        let found = snapshot.separable(&peer, 0, u64::MAX).unwrap();
        found.parcel.dots.contains(ScopeId::GLOBAL, own)
    };
    assert!(goes_ahead(&[]));
    assert!(theirs.iter().all(|tally| !goes_ahead(&[*tally])));
}

#[test]
fn an_aged_period_leaves_no_record_of_the_commits_there() {
    let region = ScopeId::named("north");
    let [aged, lost] = [1, 2].map(|week| region.period(Week(week)));
    let node = Node::new(ScopeSet::only([region, aged, lost]), 512);
    let earlier = node.insert(Location::GLOBAL, 1)[0];
    node.insert(Location::of(lost), 1);
    node.insert(Location::of(aged), 1);
    let last = node.store.last_commit();
    assert!(is_separable(&node, earlier));

    node.store.set_aged([aged].into());
    let keep = ScopeSet::only([region]);
    (node.store.drop_scopes(&keep, &node.store.snapshot())).unwrap();
    let node = node.restart();
    assert!(!is_separable(&node, earlier));
    assert_eq!(node.store.last_commit(), last);
    assert_eq!(node.store.unsynced(&|_| true).unwrap().commits, 2);
    let handed_over = node.store.snapshot().handed_over_writes().unwrap();
    for writes in [node.store.given_up_writes(), handed_over] {
        assert_eq!(Vec::from_iter(writes.iter().map(|it| it.scope)), [lost]);
    }
}
