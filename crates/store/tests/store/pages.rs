//! What is read through the cache of pages must be what RocksDB has, in snapshots of any age.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use siding_store::*;

use crate::node::*;

const VALUES: u64 = 300;

fn entries_agree(snapshot: &Snapshot, reader: &mut Reader, random: &mut StdRng) {
    let first = random.random_range(0..VALUES);
    let mut direction = *[Direction::Forward, Direction::Backward]
        .choose(random)
        .unwrap();
    let (start, end) = if random.random() {
        let key = [&first.to_be_bytes()[..], &TABLE.0.to_be_bytes()].concat();
        direction = Direction::Forward;
        reader.seek_key(&key, prefix_end(&key).as_deref(), random.random());
        (key.clone(), prefix_end(&key))
    } else {
        let end = random
            .random_ratio(9, 10)
            .then(|| (first + random.random_range(0..20)).to_be_bytes().to_vec());
        reader.seek(&first.to_be_bytes(), end.as_deref(), direction);
        (first.to_be_bytes().to_vec(), end)
    };
    let whole = |key: &[u8]| [&LEFT.0.to_be_bytes(), key].concat();
    let mut stored = snapshot.entries(
        &whole(&start),
        end.map(|end| whole(&end)).as_deref(),
        direction,
    );
    for _ in 0..random.random_range(1..400) {
        assert_eq!(
            reader.advance().unwrap().map(|(key, _)| key),
            stored.advance().unwrap().map(|(key, _)| &key[4..])
        );
    }
}

fn values(record: Record) -> Vec<(ColumnId, Vec<u8>)> {
    let mut values = Vec::new();
    let keep = |column, value: &[u8]| {
        values.push((column, value.to_vec()));
        Ok::<_, Error>(())
    };
    record.visit(RIGHT, keep).unwrap();
    assert_eq!(values.len(), 2);
    values
}

fn rows_agree(snapshot: &Snapshot, keys: &[RowKey], random: &mut StdRng) {
    let (mut reader, first) = (
        snapshot.row_reader(TABLE),
        random.random_range(0..keys.len()),
    );
    for key in keys[first..]
        .iter()
        .step_by(random.random_range(1..12))
        .take(20)
    {
        let stored = snapshot.with_row(*key, values).unwrap();
        assert_eq!(reader.with_row(key.row, values).unwrap(), stored);
    }
    if random.random_ratio(1, 30) {
        reader.seek(&[], None, Direction::Forward);
        let mut stored = snapshot.rows(TABLE);
        while let Some((id, record)) = stored.advance().unwrap() {
            assert_eq!(
                reader
                    .next_row()
                    .unwrap()
                    .map(|(id, row)| (id, values(Record(&row.to_record().unwrap())))),
                Some((id, values(record)))
            );
        }
        assert!(reader.next_row().unwrap().is_none());
    }
}

fn change(node: &Node, keys: &mut Vec<RowKey>, random: &mut StdRng) {
    let first = random.random_range(0..keys.len());
    let count = *[1, 1, 1, 1, 3, 3, 100, 600].choose(random).unwrap();
    let snapshot = node.store.snapshot();
    let is_there = |key: &&RowKey| snapshot.with_row(**key, |_| ()).unwrap().is_some();
    let chosen = keys[first..]
        .iter()
        .filter(is_there)
        .step_by(random.random_range(1..4))
        .take(count);
    let chosen: Vec<RowKey> = chosen.copied().collect();
    match random.random_range(0..8) {
        0 => keys.extend(node.insert(Location::GLOBAL, count)),
        1 => node.commit(|draft, now| {
            chosen.iter().for_each(|key| {
                draft
                    .delete(*key, &now.document(*key).unwrap(), &[LEFT])
                    .unwrap()
            })
        }),
        _ => node.set(&chosen, LEFT, random.random_range(0..VALUES)),
    }
}

#[test]
fn readers_of_old_and_new_snapshots_see_what_is_stored_while_rows_change_and_pages_are_evicted() {
    // With few `small_rows`, the larger changes come as files.
    let node = Node::new(ScopeSet::Everything, 20);
    let (mut keys, mut random) = (
        node.insert(Location::GLOBAL, 2000),
        StdRng::seed_from_u64(0),
    );
    let mut snapshots = vec![node.store.snapshot(); 4];
    for _ in 0..150 {
        let known = keys.clone();
        std::thread::scope(|scope| {
            for old in &snapshots {
                let (node, known, mut random) =
                    (&node, &known, StdRng::seed_from_u64(random.random()));
                scope.spawn(move || {
                    for snapshot in [old.clone(), node.store.snapshot(), node.store.snapshot()] {
                        let mut reader = snapshot.entry_reader(LEFT.0.to_be_bytes());
                        (0..4).for_each(|_| entries_agree(&snapshot, &mut reader, &mut random));
                        rows_agree(&snapshot, known, &mut random);
                    }
                });
            }
            (0..3).for_each(|_| change(&node, &mut keys, &mut random));
        });
        snapshots[random.random_range(0..16u32).leading_zeros() as usize % 4] =
            node.store.snapshot();
    }
}
