//! Compares plain files with RocksDB's blob files as the home of large values.
//!
//!     cargo run --release --example blob_files -- files|rocksdb VALUE_BYTES COUNT PER_COMMIT
//!
//! It commits the values durably, reads a 64 KiB slice of each as a peer would ask for it, deletes
//! every other one and frees their space. The RocksDB side does no hashing, which favours it.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use rand::RngCore;
use siding_store::*;

fn counter(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(file).unwrap();
    let line = text.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn phase(name: &str, work: impl FnOnce()) {
    let cpu = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let io = |name| counter("/proc/self/io", name) / 1e6;
    let (start, used, read, written) = (Instant::now(), cpu(), io("rchar"), io("wchar"));
    work();
    print!(
        "{name}: {:.2} s, {:.2} s CPU, {:.0} MB read, {:.0} MB written; ",
        start.elapsed().as_secs_f64(),
        cpu() - used,
        io("rchar") - read,
        io("wchar") - written
    );
}

fn megabytes_in(path: &Path) -> f64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|it| megabytes_in(&it.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0.0, |it| it.len() as f64 / 1e6),
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [size, count, per_commit] = [1, 2, 3].map(|it| arguments[it].parse::<usize>().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let mut value = vec![0; size];
    rand::rng().fill_bytes(&mut value);
    let numbers = Vec::from_iter(0..count);
    if arguments[0] == "files" {
        let store = Store::open(folder.path(), Options::default(), Arc::new(Unindexed)).unwrap();
        let (table, mut ids) = (TableId::FIRST_USER, Vec::new());
        phase("write", || {
            for commit in numbers.chunks(per_commit) {
                let mut writes = store.draft(&store.snapshot());
                for _ in commit {
                    let key = RowKey::new(table, store.new_row_id(table, ScopeId::GLOBAL));
                    let staged = store.blobs().stage(&value).unwrap();
                    let cell = (ColumnId::FIRST_USER, staged.reference(false).encode(0));
                    writes.put_blob(key, &staged).unwrap();
                    writes.insert(key, Location::GLOBAL, [cell]).unwrap();
                    ids.push(staged.reference(false).id(key));
                }
                store.commit(writes).unwrap();
            }
        });
        phase("slices", || {
            for id in &ids {
                store.blobs().read_slice(id, 0, 64 << 10).unwrap().unwrap();
            }
        });
        phase("free", || {
            let mut writes = store.draft(&store.snapshot());
            for id in ids.iter().step_by(2) {
                let seen = store.snapshot().document(id.row).unwrap();
                writes.delete(id.row, &seen, &[]).unwrap();
            }
            store.commit(writes).unwrap();
            store.collect_blobs().unwrap();
        });
    } else {
        let mut options = rocksdb::Options::default();
        options.create_if_missing(true);
        options.set_enable_blob_files(true);
        options.set_min_blob_size(1024);
        options.set_enable_blob_gc(true);
        options.set_blob_gc_age_cutoff(1.0);
        let db = rocksdb::DB::open(&options, folder.path()).unwrap();
        let mut durably = rocksdb::WriteOptions::default();
        durably.set_sync(true);
        phase("write", || {
            for commit in numbers.chunks(per_commit) {
                let mut batch = rocksdb::WriteBatch::default();
                for number in commit {
                    batch.put(number.to_be_bytes(), &value);
                }
                db.write_opt(batch, &durably).unwrap();
            }
            db.flush().unwrap();
        });
        phase("slices", || {
            for number in &numbers {
                db.get_pinned(number.to_be_bytes()).unwrap().unwrap();
            }
        });
        phase("free", || {
            for number in numbers.iter().step_by(2) {
                db.delete(number.to_be_bytes()).unwrap();
            }
            db.compact_range::<&[u8], &[u8]>(None, None);
        });
    }
    let peak = counter("/proc/self/status", "VmHWM") / 1e3;
    println!(
        "{:.0} MB left; peak {peak:.0} MB",
        megabytes_in(folder.path())
    );
}
