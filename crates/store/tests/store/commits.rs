//! One node's commits, its folder, and the merge rule between two.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use siding_store::*;

use crate::node::*;

#[test]
fn commits_of_any_size_survive_a_restart() {
    let node = Node::depot();
    let keys = [
        node.insert(Location::GLOBAL, 3),
        node.insert(Location::GLOBAL, 5000),
    ]
    .concat();
    node.set(&keys[..2], LEFT, 9);
    node.delete(keys[2]);
    node.create_index(RIGHT);
    let (rows, fingerprint, writers) = (
        node.rows(),
        node.store.snapshot().fingerprint().unwrap(),
        node.store.writers(),
    );

    let node = node.restart();
    assert_eq!(
        (node.rows(), node.store.snapshot().fingerprint().unwrap()),
        (rows, fingerprint)
    );
    assert_eq!(
        index_len(&node.store.snapshot(), &RIGHT.0.to_be_bytes()),
        5002
    );
    assert!(
        node.store
            .writers()
            .iter()
            .all(|writer| !writers.contains(writer))
    );
    assert!(
        node.insert(Location::GLOBAL, 1)[0] > keys[5002],
        "new rows sort after old ones"
    );
    node.assert_sound();
}

#[test]
fn a_folder_in_use_or_of_a_newer_format_is_refused() {
    let Node { store, folder, .. } = Node::depot();
    let open = || Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).err();
    assert!(matches!(open(), Some(Error::InUse(_))));
    drop(store);
    std::fs::write(folder.path().join("FORMAT"), format!("{}\n", FORMAT + 1)).unwrap();
    assert!(matches!(open(), Some(Error::NewerFormat { .. })));
}

#[test]
fn columns_merge_one_by_one_and_a_delete_keeps_the_update_that_it_beat() {
    let (one, other) = (Node::depot(), Node::depot());
    let keys = one.insert(Location::GLOBAL, 2);
    other.pull(&one);
    one.set(&keys[..1], LEFT, 1);
    one.delete(keys[1]);
    other.set(&keys, RIGHT, 2);
    one.pull(&other);
    other.pull(&one);
    for node in [&one, &other] {
        assert_eq!(node.rows(), [(keys[0], (ScopeId::GLOBAL, 1, 2))].into());
        let grave = node.store.snapshot().document(keys[1]).unwrap();
        assert_eq!(
            grave
                .columns()
                .filter(|cell| !cell.erased)
                .map(|cell| cell.column)
                .collect::<Vec<_>>(),
            [RIGHT]
        );
        assert_eq!((number(&grave, LEFT), number(&grave, RIGHT)), (0, 2));
        node.assert_sound();
    }
}

#[test]
fn a_range_summary_is_the_sum_of_its_items() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, 40_000);
    node.set(&keys[100..400], LEFT, 1);
    node.set(&keys[100..400], RIGHT, 1);
    let (snapshot, writer) = (node.store.snapshot(), node.store.writers()[1]);
    let within = |first, last| Dot::new(writer, first)..=Dot::new(writer, last);
    for places in [
        Dot::MIN..=Dot::MAX,
        within(1, 1),
        within(3, 39_000),
        within(256, 511),
        within(255, u64::MAX),
    ] {
        let items = snapshot
            .items(ScopeId::GLOBAL, places.clone())
            .map(|item| item.unwrap().summary(FLEET));
        assert_eq!(
            snapshot.summary(ScopeId::GLOBAL, places).unwrap(),
            items.sum()
        );
    }
}

#[test]
fn looking_a_key_up_finds_what_a_scan_does_wherever_its_entries_are() {
    let node = Node::depot();
    let keys = node.insert(Location::GLOBAL, 20_000);
    node.set(&keys[..2000], LEFT, 2);
    node.set(&keys[1000..4000], LEFT, 4);
    node.set(&keys[3990..4010], LEFT, 2);
    let (snapshot, mut used) = (node.store.snapshot(), None);
    for (value, expected) in [
        (4u64, 2990),
        (3, 0),
        (2, 1020),
        (0, 15_990),
        (5, 0),
        (4, 2990),
    ] {
        let key = [
            &LEFT.0.to_be_bytes()[..],
            &value.to_be_bytes(),
            &TABLE.0.to_be_bytes(),
        ]
        .concat();
        let (mut cursor, mut found) = (snapshot.entries_with_key(&key, used.take()), 0);
        while cursor.advance().unwrap().is_some() {
            found += 1;
        }
        assert_eq!((found, index_len(&snapshot, &key)), (expected, expected));
        used = Some(cursor);
    }
}

#[test]
fn a_local_commit_leaves_notes_only_if_a_merge_raced_with_it() {
    let (node, peer) = (Node::depot(), Node::depot());
    let notes = || {
        node.store
            .snapshot()
            .notes()
            .map(|page| page.unwrap().notes().count())
            .sum::<usize>()
    };
    let key = node.insert(Location::GLOBAL, 1000)[0];
    node.set(&[key], LEFT, 1);
    assert_eq!(notes(), 0);
    peer.insert(Location::GLOBAL, 2);
    node.commit(|draft, snapshot| {
        draft
            .update(
                key,
                &snapshot.document(key).unwrap(),
                Location::GLOBAL,
                [(LEFT, [0; 8])],
            )
            .unwrap();
        node.pull(&peer);
        assert_eq!(notes(), 2);
    });
    assert_eq!(notes(), 3);
}

#[test]
fn the_urgent_notes_of_a_merge_are_found_without_the_others() {
    let (mut node, peer) = (Node::depot(), Node::depot());
    for rows in [5, 5000, 5, 5000] {
        let keys = peer.insert(Location::GLOBAL, rows);
        keys[..3].iter().for_each(|key| peer.delete(*key));
        let first = node.store.next_note_number();
        node.pull(&peer);
        let (snapshot, end) = (node.store.snapshot(), node.store.next_note_number());
        let mut urgent = Vec::new();
        for page in snapshot.urgent_notes(first..end) {
            urgent.extend(page.unwrap().notes().filter_map(RowKey::from_bytes));
        }
        urgent.sort();
        assert_eq!(urgent, keys[..3]);
        let all = snapshot
            .notes_from(first)
            .map(|it| it.unwrap().notes().count());
        assert_eq!(all.sum::<usize>(), keys.len());
        drop(snapshot);
        // The numbers then go on from the last page, which may be of either kind.
        node = node.restart();
    }
}

#[test]
fn the_check_finds_a_missing_index_and_mending_builds_it() {
    let folder = tempfile::tempdir().unwrap();
    let unindexed = Node {
        breakpoint: Default::default(),
        skew: Default::default(),
        store: Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap(),
        folder,
    };
    unindexed.insert(Location::GLOBAL, 700);
    let node = unindexed.restart();
    let mut missing = 0;
    node.store
        .check(&node.store.snapshot(), |found| {
            missing += usize::from(found.entry().is_some())
        })
        .unwrap();
    assert_eq!((missing, node.store.mend().unwrap()), (700, 700));
    node.assert_sound();
}

/// Other nodes tell by its time whether a settled copy's rows have been collected.
#[test]
fn the_times_of_a_strict_writer_never_go_back() {
    struct Refusing;
    impl CommitHook for Refusing {
        fn admit(&self, _: &Proposal) -> Result<Box<dyn Admission>> {
            unreachable!("nothing is committed")
        }
    }

    let wall = Arc::new(AtomicU64::new(1_800_000_000_000_000));
    let reading = wall.clone();
    let options = Options {
        clock: Arc::new(move || reading.load(Ordering::Relaxed)),
        ..Options::default()
    };
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), options, Arc::new(Unindexed)).unwrap();
    store.set_gate(Some(Arc::new(Refusing)));
    let propose = || {
        let draft = store.draft(&store.snapshot());
        store.propose(draft).unwrap().version
    };
    let (first, second) = (propose(), propose());
    assert_eq!(first.author, second.author);

    wall.fetch_sub(60_000_000, Ordering::Relaxed);
    let third = propose();
    assert!(third.time.micros < second.time.micros && third.author != second.author);
}

#[test]
fn commits_in_a_scope_that_was_handed_over_stay_delivered_after_a_crash() {
    let [kept, lost] = [ScopeId(1), ScopeId(2)];
    let node = Node::new(ScopeSet::only([kept, lost]), 512);
    node.insert(Location::of(lost), 1);
    let (store, delivered) = (&node.store, node.store.snapshot());
    let depot = store.note_comparison(
        siding_store::NodeId([1; 32]),
        delivered.holdings(),
        &Default::default(),
    );
    store.note_synced(&depot, delivered.sequence(), delivered.holdings());
    store
        .drop_scopes(&ScopeSet::only([kept]), &delivered)
        .unwrap();
    drop(delivered);
    assert_eq!(node.restart().store.unsynced(&|_| true), None);
}

/// Before you name another version here, read what `rocks/wal_padding.rs` and the readers of RocksDB's files assume of it.
#[test]
fn rocksdb_is_as_the_store_relies_on_it() {
    let node = Node::depot();
    let files = std::fs::read_dir(node.folder.path().join("rows")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let newest = paths
        .filter(|path| path.to_str().unwrap().contains("/OPTIONS-"))
        .max();
    let options = std::fs::read_to_string(newest.unwrap()).unwrap();
    for setting in [
        "rocksdb_version=11.8.1",
        "async_wal_precreate=false",
        "recycle_log_file_num=0",
        "wal_compression=kNoCompression",
        "periodic_compaction_seconds=0",
        "ttl=0",
    ] {
        assert!(
            options.lines().any(|line| line.trim() == setting),
            "{setting}"
        );
    }
}
