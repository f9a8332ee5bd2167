//! Times the store alone: `cargo run --release -p siding-store --example publish -- FOLDER ROWS THREADS CACHE_MB`.
//!
//! One store is filled, a second takes a copy of it, and then a week of changes is merged into the second while it commits
//! 50 transactions a second to the same rows. Each row has ten columns and four indexes.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::prelude::*;
use siding_store::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TABLES: u32 = 60;
const WEEK_ROWS: usize = 300_000;

struct FourIndexes;

impl Schema for FourIndexes {
    fn derive(&self, key: RowKey, old: &Document, new: &Document, out: &mut Derived<'_>) {
        for column in (0..4).map(column) {
            let [before, after] =
                [old, new].map(|row| row.value(column).filter(|_| row.is_visible()));
            let index = (key.table.0 ^ column.0).to_be_bytes();
            let entry = |value: &[u8]| [&index[..], value, &key.row.0.to_be_bytes()].concat();
            if before != after {
                before.inspect(|value| out.delete(&entry(value)));
                after.inspect(|value| out.put(&entry(value), &[]));
            }
        }
    }

    fn evolve(&self, _: &[(RowKey, Document)]) -> Option<Arc<dyn Schema>> {
        None
    }

    fn stale_tables(&self, _: &dyn Schema) -> Vec<TableId> {
        Vec::new()
    }
}

fn column(number: u32) -> ColumnId {
    ColumnId((number + 1) << 24)
}

fn value(number: u32, random: &mut StdRng) -> (ColumnId, [u8; 6]) {
    (
        column(number),
        [1, 0, 0, random.random(), random.random(), random.random()],
    )
}

fn insert(store: &Store, count: usize, random: &mut StdRng) -> Result<Vec<RowKey>> {
    let (mut draft, mut keys) = (store.draft(&store.snapshot()), Vec::new());
    for _ in 0..count {
        let table = TableId(TableId::FIRST_USER.0 + random.random_range(0..TABLES));
        keys.push(RowKey::new(table, store.new_row_id(table, ScopeId::GLOBAL)));
        draft.insert(
            keys[keys.len() - 1],
            Location::GLOBAL,
            (0..10).map(|number| value(number, random)),
        )?;
    }
    store.commit(draft).map(|_| keys)
}

fn update(store: &Store, rows: &[RowKey], random: &mut StdRng) -> Result<()> {
    let snapshot = store.snapshot();
    let mut draft = store.draft(&snapshot);
    for (key, seen) in rows.iter().zip(snapshot.documents(rows)?) {
        draft.update(
            *key,
            &seen?,
            Location::GLOBAL,
            [value(random.random_range(0..10), random)],
        )?;
    }
    store.commit(draft).map(drop)
}

fn pull(to: &Store, from: &Store, label: &str) -> Result<()> {
    let (start, ours, theirs) = (Instant::now(), to.snapshot(), from.snapshot());
    let (mut batch, mut heads, mut adding) = (to.batch(), VersionVector::new(), Duration::ZERO);
    for found in theirs.heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX) {
        let (writer, head) = found?;
        let covered = ours
            .head(ScopeId::GLOBAL, writer)?
            .map_or(0, |head| head.position);
        for item in theirs.items(
            ScopeId::GLOBAL,
            Dot::new(writer, covered + 1)..=Dot::new(writer, u64::MAX),
        ) {
            let (item, start) = (item?, Instant::now());
            batch.add(item)?;
            adding += start.elapsed();
        }
        heads.insert((ScopeId::GLOBAL, writer), head);
    }
    let (rows, gathered) = (batch.len(), start.elapsed());
    to.publish(Publication::new(vec![batch], heads))?;
    let (reading, publishing) = (gathered - adding, start.elapsed() - gathered);
    println!(
        "{label}: {rows} rows read in {reading:.2?}, staged in {adding:.2?}, published in {publishing:.2?}"
    );
    Ok(())
}

fn commit_until(done: &AtomicBool, store: &Store, rows: &[RowKey]) -> Result<()> {
    let (mut random, mut latencies) = (StdRng::seed_from_u64(2), Vec::new());
    while !done.load(Ordering::Relaxed) {
        let start = Instant::now();
        update(
            store,
            &[rows[0], rows[random.random_range(1..rows.len())]],
            &mut random,
        )?;
        latencies.push(start.elapsed());
        std::thread::sleep(Duration::from_millis(20));
    }
    latencies.sort();
    let [median, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{} commits meanwhile: median {median:.2?}, p99 {p99:.2?}, max {max:.2?}",
        latencies.len()
    );
    Ok(())
}

fn main() -> Result<()> {
    let argument = |index| {
        std::env::args()
            .nth(index)
            .expect("arguments: FOLDER ROWS THREADS CACHE_MB")
    };
    let [rows, threads, cache_mb] =
        [2, 3, 4].map(|index| argument(index).parse::<usize>().expect("a number"));
    let folder = tempfile::tempdir_in(PathBuf::from(argument(1)))?;
    let options = Options {
        threads,
        cache_bytes: cache_mb << 20,
        ..Options::default()
    };
    let open = |name| {
        Store::open(
            &folder.path().join(name),
            options.clone(),
            Arc::new(FourIndexes),
        )
    };
    let (sender, receiver, mut random) =
        (open("sender")?, open("receiver")?, StdRng::seed_from_u64(1));
    receiver.enrol(sender.fleet(), ScopeSet::Everything)?;

    let (start, mut keys) = (Instant::now(), Vec::new());
    while keys.len() < rows {
        keys.extend(insert(
            &sender,
            (rows - keys.len()).min(500_000),
            &mut random,
        )?);
    }
    println!("load: {rows} rows in {:.2?}", start.elapsed());
    pull(&receiver, &sender, "copy")?;

    for _ in 0..3 {
        insert(&sender, WEEK_ROWS / 2, &mut random)?;
        let changed: Vec<_> = keys
            .choose_multiple(&mut random, WEEK_ROWS / 2)
            .copied()
            .collect();
        changed
            .chunks(500)
            .try_for_each(|rows| update(&sender, rows, &mut random))?;
        let done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let committer = scope.spawn(|| commit_until(&done, &receiver, &changed));
            let pulled = pull(&receiver, &sender, "week");
            done.store(true, Ordering::Relaxed);
            pulled.and(committer.join().expect("the committer does not panic"))
        })?;
    }
    Ok(())
}
