//! What a backup and a salvage carry over beside the rows.

use siding_store::*;

use crate::node::*;

/// All but the epoch, which each start moves on.
fn own_records(node: &Node) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut records = Vec::new();
    let visited = node.store.own_records().visit(|key, value| {
        if key != b"mepoch" {
            records.push((key.to_vec(), value.to_vec()));
        }
        Ok::<_, Error>(())
    });
    visited.unwrap();
    records
}

#[test]
fn a_restore_and_a_salvage_both_keep_every_own_record() {
    let depot = Node::depot().restart_with(|options| options.history_days = 30);
    let keys = depot.insert(Location::GLOBAL, 10);
    depot.set(&keys, LEFT, 1);
    for key in &keys[..5] {
        depot.delete(*key);
    }
    let cutoffs = depot.store.snapshot().cutoffs().unwrap();
    assert_eq!(depot.store.collect(&cutoffs).unwrap().collected, 5);
    let records = own_records(&depot);
    for space in [b'C', b'j', b'v'] {
        assert!(records.iter().any(|(key, _)| key[0] == space));
    }

    let restored = Node::depot();
    let mut loader = restored.store.own_records_loader();
    let backup = depot.store.own_records();
    backup.visit(|key, value| loader.add(key, value)).unwrap();
    loader.flush().unwrap();
    drop((loader, backup));
    assert_eq!(own_records(&restored.restart()), records);

    depot.store.condemn().unwrap();
    let salvaged = depot.restart();
    salvaged.store.salvage_alone().unwrap();
    let kept = own_records(&salvaged.restart());
    assert!(records.iter().all(|record| kept.contains(record)));
}
