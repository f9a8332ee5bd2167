//! A first copy whose inserts are derived while it arrives is the same as any other.

use rand::prelude::*;
use siding_store::*;

use crate::node::*;
use crate::random_work::{Contents, collect_all, commit_at_random};

const SCOPE: ScopeId = ScopeId(7);

#[test]
fn an_insert_is_derived_before_the_copy_is_published_and_only_then() {
    let (depot, new) = (Node::depot(), Node::depot());
    depot.create_index(RIGHT);
    let rows = depot.insert(Location::of(SCOPE), 3000);
    let hits = new.breakpoint.set(rows[0]);
    let copy = new.fetch(&depot);
    drop(hits.recv().unwrap());

    let hits = new.breakpoint.set(rows[0]);
    std::thread::scope(|scope| {
        // A hit would stop the merge until it is dropped.
        let again = scope.spawn(move || hits.iter().count());
        new.store.publish(copy).unwrap();
        new.breakpoint.set(rows[1]);
        assert_eq!(again.join().unwrap(), 0);
    });
    assert_eq!(new.rows(), depot.rows());
}

/// The later batches have the same inserts again, other values, moves, deletes, a live set or another schema.
#[test]
fn a_copy_in_several_batches_is_the_same_with_a_head_start_as_without() {
    for seed in seeds_or(12) {
        let mut random = StdRng::seed_from_u64(seed);
        let depot = Node::repeatable(seed, 16);
        depot.create_index(RIGHT);
        depot.insert(Location::of(SCOPE), 600);
        let with = Node::new(ScopeSet::Everything, 16);
        let without = Node::depot().restart_with(|options| options.threads = 1);
        let mut copies = [Publication::default(), Publication::default()];
        for batch in 0..random.random_range(1..4) {
            for _ in 0..6 {
                commit_at_random(&depot, &mut random);
            }
            match random.random_range(0..5) {
                0 if batch > 0 => depot.create_index(ColumnId::LOCATION),
                1 | 2 => collect_all(&depot),
                _ => {}
            }
            for (node, copy) in [&with, &without].into_iter().zip(&mut copies) {
                let fetched = node.fetch(&depot);
                copy.batches.extend(fetched.batches);
                copy.heads = fetched.heads;
                let snapshot = depot.store.snapshot();
                let scopes = snapshot.scopes().unwrap().into_iter();
                copy.live_sets = scopes.map(|it| snapshot.live_set(it).unwrap()).collect();
            }
        }
        for (node, copy) in [&with, &without].into_iter().zip(copies) {
            node.store.publish(copy).unwrap();
            node.assert_sound();
        }
        let [with, without] = [with, without].map(|it| Contents::of(&it.store.snapshot()));
        assert!(with == without, "seed {seed}");
    }
}
