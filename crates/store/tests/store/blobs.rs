//! Large values: their files, their slices, damage and collection.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use siding_store::*;

use crate::node::{Node, RIGHT, TABLE};

const BLOCK: u64 = BLOB_BLOCK_BYTES;

fn noise(seed: u64, length: u64) -> Vec<u8> {
    let mut bytes = vec![0; length as usize];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn insert(node: &Node, bytes: &[u8]) -> BlobId {
    let key = RowKey::new(TABLE, node.store.new_row_id(TABLE, ScopeId::GLOBAL));
    let staged = node.store.blobs().stage(bytes).unwrap();
    let reference = staged.reference(false);
    node.commit(|writes, _| {
        writes.put_blob(key, &staged).unwrap();
        let cells = [(RIGHT, reference.encode(0))];
        writes.insert(key, Location::GLOBAL, cells).unwrap();
    });
    reference.id(key)
}

fn files(node: &Node) -> Vec<PathBuf> {
    let list = |path| fs::read_dir(path).into_iter().flatten();
    let directories = list(node.folder.path().join("blobs"));
    let files = directories.flat_map(|directory| list(directory.unwrap().path()));
    files.map(|file| file.unwrap().path()).collect()
}

fn flip_byte(path: &PathBuf, offset: u64) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset as usize] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn slice(node: &Node, id: &BlobId, offset: u64, max_bytes: u64) -> BlobSlice {
    let slice = node.store.blobs().read_slice(id, offset, max_bytes);
    slice.unwrap().unwrap()
}

fn read(node: &Node, id: &BlobId) -> Result<Vec<u8>> {
    node.store.blobs().read(id, &|| false)
}

#[test]
fn a_blob_of_any_length_arrives_in_slices_across_restarts() {
    let (sender, mut receiver) = (Node::depot(), Node::depot());
    for length in [1, 1025, BLOCK, BLOCK + 1, 4 * BLOCK, 5 * BLOCK + 77] {
        let bytes = noise(length, length);
        let id = insert(&sender, &bytes);
        assert_eq!(id.hash, *blake3::hash(&bytes).as_bytes());
        let mut sent = 0;
        while !receiver.store.blobs().has(&id) {
            let slice = slice(&sender, &id, receiver.store.blobs().received(&id), 40_000);
            sent += slice.length;
            assert_eq!(
                receiver.store.blobs().write_slice(&id, &slice).unwrap(),
                sent
            );
            if sent < length {
                assert_eq!(receiver.store.collect_blobs().unwrap(), 0);
                receiver = receiver.restart();
            }
        }
        assert_eq!(sent, length);
        assert_eq!(read(&receiver, &id).unwrap(), bytes);
        assert_eq!(
            slice(&receiver, &id, 0, length),
            slice(&sender, &id, 0, length)
        );
        assert_eq!(receiver.store.collect_blobs().unwrap(), 1);
    }
}

#[test]
fn a_slice_counts_only_if_it_proves_its_bytes_and_leaves_no_gap() {
    let (sender, receiver) = (Node::depot(), Node::depot());
    let id = insert(&sender, &noise(1, 8 * BLOCK));
    let blobs = receiver.store.blobs();
    let first = slice(&sender, &id, 0, 2 * BLOCK);

    let mut lies = Vec::new();
    for at in [0, 70, first.bytes.len() - 1] {
        let mut lie = first.clone();
        lie.bytes[at] ^= 1;
        lies.push(lie);
    }
    for (offset, length) in [(BLOCK, 2 * BLOCK), (0, 0), (0, 3 * BLOCK), (u64::MAX, 2)] {
        let bytes = first.bytes.clone();
        lies.push(BlobSlice {
            offset,
            length,
            bytes,
        });
    }
    for lie in lies {
        assert!(matches!(
            blobs.write_slice(&id, &lie),
            Err(Error::Malformed(_))
        ));
    }
    assert_eq!(files(&receiver).len(), 0);

    let write = |offset, length| blobs.write_slice(&id, &slice(&sender, &id, offset, length));
    assert_eq!(write(BLOCK, BLOCK).unwrap(), 0);
    assert_eq!(write(0, 2 * BLOCK).unwrap(), 2 * BLOCK);
    assert_eq!(write(BLOCK, 2 * BLOCK).unwrap(), 3 * BLOCK);
    // As a power cut might leave it.
    flip_byte(&files(&receiver)[0], 5);
    assert_eq!(write(3 * BLOCK, 5 * BLOCK).unwrap(), 0);
    assert_eq!(write(0, 8 * BLOCK).unwrap(), 8 * BLOCK);
    assert!(blobs.verify(&id).unwrap());
}

/// Fetches from one other store, and records what it is told.
struct Neighbour {
    from: Arc<Blobs>,
    to: Arc<Blobs>,
    damaged: Mutex<Vec<BlobId>>,
}

impl BlobFetcher for Neighbour {
    fn fetch(&self, id: BlobId, _: &dyn Fn() -> bool) -> Result<(), String> {
        let slice = self.from.read_slice(&id, 0, u64::MAX).unwrap();
        let slice = slice.ok_or("the neighbour lacks it")?;
        self.to.write_slice(&id, &slice).unwrap();
        Ok(())
    }

    fn note_damage(&self, id: BlobId) {
        self.damaged.lock().unwrap().push(id);
    }
}

#[test]
fn damage_is_never_read_as_data_and_is_mended_from_a_peer() {
    let (author, node) = (Node::depot(), Node::depot());
    let bytes = noise(2, 5 * BLOCK);
    let id = insert(&author, &bytes);
    assert_eq!(read(&node, &id).unwrap_err().sqlstate(), "58P01");
    let neighbour = Arc::new(Neighbour {
        from: author.store.blobs().clone(),
        to: node.store.blobs().clone(),
        damaged: Mutex::default(),
    });
    node.store.blobs().set_fetcher(neighbour.clone());
    assert_eq!(read(&node, &id).unwrap(), bytes);

    flip_byte(&files(&node)[0], 3 * BLOCK);
    assert_eq!(read(&node, &id).unwrap(), bytes);
    assert_eq!(*neighbour.damaged.lock().unwrap(), [id]);
    assert_eq!(files(&node).len(), 1);

    // Only the tree is damaged, and can be made anew.
    flip_byte(&files(&author)[0], 5 * BLOCK + 9);
    assert!(author.store.blobs().verify(&id).unwrap());
    assert_eq!(slice(&author, &id, 0, BLOCK), slice(&node, &id, 0, BLOCK));

    flip_byte(&files(&author)[0], 0);
    assert_eq!(
        author.store.blobs().read_slice(&id, 0, BLOCK).unwrap(),
        None
    );
    assert!(author.store.blobs().is_damaged(&id));
    assert_eq!(author.store.collect_blobs().unwrap(), 0);
    assert_eq!(files(&author).len(), 1);
}

fn let_history_expire(node: &Node) {
    node.skew.store(31 * 86_400_000_000, Ordering::Relaxed);
    node.store.hear_clock((node.store.options().clock)());
    let mut keeper = HistoryKeeper::default();
    keeper.has_peers = true;
    keeper.tidy(&node.store).unwrap();
}

#[test]
fn the_history_keeps_a_deleted_blob_until_it_expires_or_its_scope_is_given_up() {
    let node = Node::depot();
    let [global, scoped] = [ScopeId::GLOBAL, ScopeId::named("north")].map(|scope| {
        let key = RowKey::new(TABLE, node.store.new_row_id(TABLE, scope));
        let staged = node.store.blobs().stage(&noise(scope.0, BLOCK)).unwrap();
        node.commit(|writes, _| {
            writes.put_blob(key, &staged).unwrap();
            let cells = [(RIGHT, staged.reference(false).encode(0))];
            writes.insert(key, Location::of(scope), cells).unwrap();
        });
        node.delete(key);
        staged.reference(false).id(key)
    });
    let is_in_a_page = |id: BlobId| {
        let has_hash = |page: &[u8]| page.windows(32).any(|it| it == id.hash);
        let stored = node.store.snapshot().stored_history();
        stored.decoded(|_, it| Ok(has_hash(it))).any(Result::unwrap)
    };
    let mut trimmer = HistoryKeeper::default();
    trimmer.tidy(&node.store).unwrap();
    assert_eq!(node.store.collect_blobs().unwrap(), 0);
    assert!(is_in_a_page(scoped));

    let (keep, delivered) = (ScopeSet::only([]), node.store.snapshot());
    node.store.drop_scopes(&keep, &delivered).unwrap();
    drop(delivered);
    trimmer.tidy(&node.store).unwrap();
    assert_eq!(node.store.collect_blobs().unwrap(), 1);
    assert!(node.store.blobs().has(&global) && is_in_a_page(global) && !is_in_a_page(scoped));

    let_history_expire(&node);
    assert_eq!(node.store.collect_blobs().unwrap(), 1);
    assert!(!is_in_a_page(global));
}

#[test]
fn a_blob_is_freed_once_no_snapshot_or_pin_needs_it() {
    let node = Node::depot();
    let bytes = noise(3, 3 * BLOCK);
    let [deleted, twin, overwritten] = [(); 3].map(|()| insert(&node, &bytes));
    let before = node.store.snapshot();
    node.delete(deleted.row);
    node.set(&[overwritten.row], RIGHT, 1);
    let listed = Vec::from_iter(node.store.snapshot().blobs(None).map(Result::unwrap));
    assert_eq!(listed, [(twin, false)]);
    node.store
        .check(&node.store.snapshot(), |it| panic!("{it}"))
        .unwrap();

    assert_eq!(node.store.collect_blobs().unwrap(), 0);
    assert_eq!(read(&node, &deleted).unwrap(), bytes);
    let_history_expire(&node);
    assert_eq!(node.store.collect_blobs().unwrap(), 0);
    let pin = node.store.blobs().pin(overwritten);
    drop(before);
    assert_eq!(node.store.collect_blobs().unwrap(), 1);
    assert!(!node.store.blobs().evict(&overwritten).unwrap());
    drop(pin);
    assert_eq!(node.store.collect_blobs().unwrap(), 1);
    assert_eq!(files(&node).len(), 1);
    assert_eq!(read(&node.restart(), &twin).unwrap(), bytes);
}

#[test]
fn a_commit_that_is_proposed_keeps_its_blob_and_one_that_is_dropped_leaves_nothing() {
    let node = Node::depot();
    let key = RowKey::new(TABLE, node.store.new_row_id(TABLE, ScopeId::GLOBAL));
    let staged = node.store.blobs().stage(&noise(4, BLOCK)).unwrap();
    let reference = staged.reference(false);
    let mut writes = node.store.draft(&node.store.snapshot());
    writes.put_blob(key, &staged).unwrap();
    let cells = [(RIGHT, reference.encode(0))];
    writes.insert(key, Location::GLOBAL, cells).unwrap();
    drop(staged);

    let proposal = node.store.propose(writes).unwrap();
    assert_eq!(node.store.collect_blobs().unwrap(), 0);
    assert!(node.store.blobs().has(&reference.id(key)));
    drop(proposal);
    assert_eq!(node.store.collect_blobs().unwrap(), 1);
    let scratch = fs::read_dir(node.folder.path().join("scratch")).unwrap();
    assert_eq!(scratch.count(), 0);
}

/// Without its cell the row would show an older value or NULL. With it, the value reads as an error
/// and is listed, and peers take the row all the same.
#[test]
fn a_salvage_keeps_the_reference_to_a_value_that_is_gone() {
    let depot = Node::depot();
    let node = Node::depot();
    let freed = insert(&node, &noise(1, 3 * BLOCK));
    let kept = insert(&node, &noise(2, 3 * BLOCK));
    assert!(node.store.blobs().evict(&freed).unwrap());
    node.store.condemn().unwrap();
    let node = node.restart();
    node.pull(&depot);

    let salvaged = node.store.salvage(&ScopeSet::Everything).unwrap();
    let snapshot = node.store.snapshot();
    assert!(snapshot.refers_to(&kept).unwrap());
    assert!(snapshot.refers_to(&freed).unwrap() && !node.store.blobs().has(&freed));
    assert_eq!(salvaged.rows, 2);
}
