//! Where rows are stored must never show. Nodes that keep theirs in segments do random work, and are compared with one that
//! keeps each row under its own key.
//!
//! A seed fixes every id and stamp, unless threads share a commit. So most of the digests that `--nocapture` prints also
//! compare two builds of the store.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};

use rand::prelude::*;
use siding_store::*;

use crate::node::*;

const TABLES: [TableId; 2] = [TABLE, TableId(101)];
const SCOPES: [ScopeId; 3] = [ScopeId::GLOBAL, ScopeId(7), ScopeId(8)];
const TEXT: ColumnId = ColumnId(30);

thread_local! {
    static FINDER: RefCell<RowFinder> = RefCell::default();
}

#[derive(PartialEq)]
pub struct Contents {
    pub documents: Vec<(RowKey, Document)>,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
    fingerprint: Fingerprint,
}

impl Contents {
    pub fn of(snapshot: &Snapshot) -> Self {
        let mut documents = Vec::from_iter(snapshot.all_documents().map(Result::unwrap));
        documents.sort_by_key(|(key, _)| *key);
        let keys = Vec::from_iter(documents.iter().map(|(key, _)| *key));
        let together = snapshot.documents(&keys).unwrap().map(Result::unwrap);
        for ((key, scanned), found) in documents.iter().zip(together) {
            assert_eq!(*scanned, found);
            assert_eq!(*scanned, snapshot.document(*key).unwrap());
            // One finder serves all snapshots of all nodes.
            let bytes = |record: Record| record.0.to_vec();
            let found = FINDER.with_borrow_mut(|it| it.with_row(snapshot, *key, bytes));
            assert_eq!(found.unwrap(), snapshot.with_row(*key, bytes).unwrap());
        }
        let entries = snapshot.entries(&[], None, Direction::Forward);
        let entries = entries.decoded(|key, value| Ok((key.to_vec(), value.to_vec())));
        Self {
            documents,
            entries: entries.map(Result::unwrap).collect(),
            fingerprint: snapshot.fingerprint().unwrap(),
        }
    }
}

pub fn rewrite(node: &Node) {
    while node.store.pack_rows().unwrap() == Packed::Step {}
}

/// Makes one commit of any kind and size.
pub fn commit_at_random(node: &Node, random: &mut StdRng) {
    let table = *TABLES.choose(random).unwrap();
    let location = Location::of(*SCOPES.choose(random).unwrap());
    let count = *[1, 3, 20, 150, 600].choose(random).unwrap();
    let visible = node.store.snapshot().rows(table).documents();
    let visible = Vec::from_iter(visible.map(Result::unwrap));
    let first = random.random_range(0..=visible.len() / 2);
    let step = *[1, 1, 3, 40].choose(random).unwrap();
    let kind = random.random_range(0..10);
    if kind < 3 || visible.is_empty() {
        node.insert_into(table, location, count);
        return;
    }
    node.commit(|draft, _| {
        for (key, seen) in visible[first..].iter().step_by(step).take(count) {
            let here = seen.location().unwrap();
            let number = |random: &mut StdRng| random.random_range(0..50u64).to_be_bytes().to_vec();
            match kind {
                3 | 4 => draft.delete(*key, seen, &[LEFT]),
                5 => draft.update(*key, seen, location, [(RIGHT, number(random))]),
                6 => {
                    let text = vec![random.random(); *[0, 9, 9, 700, 5000].choose(random).unwrap()];
                    draft.update(*key, seen, here, [(TEXT, text)])
                }
                _ => draft.update(*key, seen, here, [(LEFT, number(random))]),
            }
            .unwrap();
        }
    });
}

/// Has every node take all that the others have, and what they write on hearing of it.
pub fn settle(nodes: &[Node]) {
    let fingerprint = |node: &Node| node.store.snapshot().fingerprint().unwrap();
    for _ in 0..5 {
        for (number, node) in nodes.iter().enumerate() {
            (1..nodes.len()).for_each(|step| node.pull(&nodes[(number + step) % nodes.len()]));
        }
        if nodes
            .iter()
            .all(|it| fingerprint(it) == fingerprint(&nodes[0]))
        {
            return;
        }
    }
    panic!("the fingerprints differ");
}

pub fn collect_all(node: &Node) {
    let cutoffs = node.store.snapshot().cutoffs().unwrap();
    node.store.collect(&cutoffs).unwrap();
}

fn give_up_and_regain_a_scope(node: &Node, peer: &Node) {
    let (kept, before) = (ScopeSet::only(SCOPES[..2].to_vec()), node.store.snapshot());
    node.store.drop_scopes(&kept, &before).unwrap();
    node.assert_sound();
    let mut regaining = Publication::default();
    regaining.gained = Some(ScopeSet::Everything);
    node.store.publish(regaining).unwrap();
    node.pull(peer);
}

fn digest_of_random_work(seed: u64) -> u64 {
    let (mut random, mut digest) = (StdRng::seed_from_u64(seed), DefaultHasher::new());
    // The last has no change that is not small.
    let sizes = (3 * seed..).zip([4, 16, 1 << 20]);
    let mut nodes = Vec::from_iter(sizes.map(|(seed, small)| Node::repeatable(seed, small)));
    let mut held = Vec::new();
    for _ in 0..4 {
        for _ in 0..15 {
            let number = random.random_range(0..2);
            let node = &nodes[number];
            match random.random_range(0..16) {
                0..3 => node.pull(&nodes[1 - number]),
                3 | 4 => rewrite(node),
                5 => node.switch_index(TABLE, RIGHT, random.random()),
                6 => held.push((node.store.snapshot(), Contents::of(&node.store.snapshot()))),
                _ => commit_at_random(node, &mut random),
            }
        }
        settle(&nodes);
        match random.random_range(0..4) {
            0 => give_up_and_regain_a_scope(&nodes[0], &nodes[2]),
            1 => {}
            _ => nodes.iter().for_each(collect_all),
        }
        settle(&nodes);
        for (snapshot, contents) in held.drain(..) {
            assert!(Contents::of(&snapshot) == contents, "seed {seed}");
        }
        if random.random() {
            nodes = nodes.into_iter().map(Node::restart).collect();
        }
        let expected = Contents::of(&nodes[2].store.snapshot());
        for node in &nodes[..2] {
            let found = Contents::of(&node.store.snapshot());
            assert!(found == expected, "seed {seed}");
            node.assert_sound();
        }
        format!("{:?}", (expected.documents, expected.fingerprint)).hash(&mut digest);
        expected.entries.hash(&mut digest);
    }
    digest.finish()
}

#[test]
fn random_work_leaves_the_same_documents_entries_and_fingerprints_however_rows_are_stored() {
    for seed in seeds_or(8) {
        println!("seed {seed}: {:016x}", digest_of_random_work(seed));
    }
}
