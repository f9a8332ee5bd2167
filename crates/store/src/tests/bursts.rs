//! Compaction during a burst of merges.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::keys;
use crate::rocks::deferred_compaction::{GATHERED_MERGES, HUGE_ROWS};
use crate::rocks::tuning::Metadata;
use crate::size::Size;
use crate::{Options, Store, Unindexed};

#[test]
fn rocksdb_gathers_the_newest_files_and_leaves_a_smaller_old_one() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
    let (engine, deferred) = (&store.shared.engine, &store.shared.deferred_compaction);
    let ingest = |count: u32| {
        let mut file = engine.sorted_file(Metadata::Resident).unwrap();
        for number in 0..count {
            let key = keys::prefixed(keys::LOCAL, &number.to_be_bytes());
            file.add(&key, Some(&key)).unwrap();
        }
        engine
            .ingest(&[file.finish().unwrap()], Size::Large)
            .unwrap();
    };
    let has_file_of = |count| {
        engine
            .db
            .live_files()
            .unwrap()
            .iter()
            .any(|it| it.num_entries == count)
    };

    let _burst = deferred.begin_merge(engine, HUGE_ROWS, 2);
    ingest(100_000);
    ingest(2000);
    for _ in 1..GATHERED_MERGES {
        deferred.begin_merge(engine, HUGE_ROWS, 2);
        ingest(1000);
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
