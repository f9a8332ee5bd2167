//! Compaction during a burst of merges.

use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_disk::Error;

use crate::keys;
use crate::rocks::deferred_compaction::{GATHERED_MERGES, HUGE_ROWS};
use crate::rocks::engine::{Engine, Writes};
use crate::rocks::tuning::{Metadata, Pace};
use crate::{
    ColumnId, FleetId, Location, Options, RowKey, ScopeId, ScopeSet, Store, TableId, Unindexed,
};

/// Adds a file with `count` keys, which overlaps all the others.
fn ingest(engine: &Engine, count: u32) {
    let mut file = engine.sorted_file(Metadata::Resident).unwrap();
    for number in 0..count {
        let key = keys::prefixed(keys::LOCAL, &number.to_be_bytes());
        file.add(&key, Some(&key)).unwrap();
    }
    engine.ingest(&[file.finish().unwrap()]).unwrap();
}

#[test]
fn rocksdb_gathers_the_newest_files_and_leaves_a_smaller_old_one() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
    let (engine, deferred) = (&store.shared.engine, &store.shared.deferred_compaction);
    let has_file_of = |count| {
        engine
            .db
            .live_files()
            .unwrap()
            .iter()
            .any(|it| it.num_entries == count)
    };

    let _burst = deferred.begin_merge(engine, HUGE_ROWS, 2);
    ingest(engine, 100_000);
    ingest(engine, 2000);
    for _ in 1..GATHERED_MERGES {
        deferred.begin_merge(engine, HUGE_ROWS, 2);
        ingest(engine, 1000);
    }
    assert!(engine.level_0_files() >= GATHERED_MERGES / 2);
    deferred.begin_merge(engine, HUGE_ROWS, 2);
    let began = Instant::now();
    while engine.level_0_files() > 3 {
        assert!(
            began.elapsed() < Duration::from_secs(300),
            "nothing was gathered"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(has_file_of(100_000) && has_file_of(2000));
}

#[test]
fn a_latecomer_does_not_wait_for_the_files_of_a_burst_that_has_ended() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
    let engine = &store.shared.engine;
    let usual = engine.level_0_files_max();
    engine
        .db
        .set_options(&[("disable_auto_compactions", "true")])
        .unwrap();
    engine.set_pace(Pace::Deferred { files: 2 * usual });
    while engine.level_0_files() <= usual {
        ingest(engine, 1);
    }
    engine.set_pace(Pace::Usual);
    assert!(engine.level_0_files() < engine.level_0_files_max());
    engine.db.compact_range(None::<&[u8]>, None::<&[u8]>);
    assert_eq!(engine.level_0_files_max(), usual);
}

#[test]
fn a_file_of_deletions_waits_for_the_end_of_a_burst_and_then_for_that_of_damage() {
    for is_damaged in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
        let engine = &store.shared.engine;
        let has_deletions = || {
            let files = engine.db.live_files().unwrap();
            files.iter().any(|it| it.num_deletions >= 50_000)
        };
        let settle = || engine.db.wait_for_compact(&Default::default()).unwrap();
        ingest(engine, 50_000);
        engine.set_pace(Pace::Held { files: 100 });
        let mut writes = Writes::default();
        for number in 0..50_000u32 {
            writes.delete_key(&keys::prefixed(keys::LOCAL, &number.to_be_bytes()));
        }
        engine.write(writes).unwrap();
        engine.flush().unwrap();
        settle();
        assert!(has_deletions());

        if is_damaged {
            engine.note(Error::damaged("a test"));
        }
        engine.set_pace(Pace::Usual);
        settle();
        assert_eq!(has_deletions(), is_damaged);
    }
}

#[test]
fn cuts_that_expire_in_a_burst_leave_their_cells_until_it_ends() {
    const ROWS: usize = 30_000;
    let folder = tempfile::tempdir().unwrap();
    let options = Options {
        cut_bytes: Some(4 << 20),
        ..Options::default()
    };
    let store = Store::open(folder.path(), options, Arc::new(Unindexed)).unwrap();
    store.enrol(FleetId([1; 32]), ScopeSet::Everything).unwrap();
    store.keep_cuts().unwrap();
    let (engine, table) = (&store.shared.engine, TableId::FIRST_USER);
    // Cuts keep only the end of what comes into an empty store, which they take for a first copy.
    let mut first = store.draft(&store.snapshot());
    let key = RowKey::new(table, store.new_row_id(table, ScopeId::GLOBAL));
    let cells = [(ColumnId::FIRST_USER, [0; 8])];
    first.insert(key, Location::GLOBAL, cells).unwrap();
    store.commit(first).unwrap();
    engine.set_pace(Pace::Deferred { files: 100 });
    let rows = Vec::from_iter(
        (0..ROWS).map(|_| RowKey::new(table, store.new_row_id(table, ScopeId::GLOBAL))),
    );
    for value in 0..2 {
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        for (key, seen) in rows.iter().zip(snapshot.documents(&rows).unwrap()) {
            let cells = [(ColumnId::FIRST_USER, [value; 8])];
            match value {
                0 => draft.insert(*key, Location::GLOBAL, cells).unwrap(),
                _ => draft
                    .update(*key, &seen.unwrap(), Location::GLOBAL, cells)
                    .unwrap(),
            };
        }
        store.commit(draft).unwrap();
    }
    let keys_after_trimming = || {
        store.trim_cuts().unwrap();
        // Removals show from the next change on.
        let mut draft = store.draft(&store.snapshot());
        draft.put_local(b"now", b"");
        store.commit(draft).unwrap();
        store
            .snapshot()
            .scan_prefix(&[keys::CUTS], 0)
            .decoded(|_, _| Ok(()))
            .count()
    };

    assert!(store.has_cut_since(0));
    assert!(keys_after_trimming() > ROWS);
    assert!(!store.has_cut_since(0));
    engine.set_pace(Pace::Usual);
    assert_eq!(keys_after_trimming(), 0);
}
