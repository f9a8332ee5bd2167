//! A store with a small schema, and the simplest possible sync.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

use siding_store::*;
use tempfile::TempDir;

pub const FLEET: FleetId = FleetId([7; 32]);
pub const TABLE: TableId = TableId(100);
pub const LEFT: ColumnId = ColumnId(20);
pub const RIGHT: ColumnId = ColumnId(21);
/// A row of this table asks for an index on the table and column that its id names, unless it has been switched off.
const INDEXES: TableId = TableId(0);

/// Indexes `LEFT` of every user table and these columns too, and notes every row that changes. An index on the
/// location has the row's scope.
struct Indexed(BTreeSet<(TableId, ColumnId)>, Arc<Breakpoint>);

/// Stops whoever is about to write a chosen row, so that a test can act in the middle of a change.
#[derive(Default)]
pub struct Breakpoint(Mutex<Option<(RowKey, Sender<Sender<()>>)>>);

impl Breakpoint {
    /// Stops the next writer of `row`. What is received then keeps it stopped until it is dropped.
    pub fn set(&self, row: RowKey) -> Receiver<Sender<()>> {
        let (hit, hits) = mpsc::channel();
        *self.0.lock().unwrap() = Some((row, hit));
        hits
    }

    fn pass(&self, row: RowKey) {
        let set = self.0.lock().unwrap().take_if(|(chosen, _)| *chosen == row);
        if let Some((_, hit)) = set {
            let (hold, released) = mpsc::channel();
            _ = hit.send(hold);
            _ = released.recv();
        }
    }
}

impl Schema for Indexed {
    fn derive(&self, key: RowKey, old: &Document, new: &Document, out: &mut Derived<'_>) {
        self.1.pass(key);
        let indexes = self.0.iter().filter(|(table, _)| *table == key.table);
        let columns = indexes.map(|(_, column)| *column).chain([LEFT]);
        for column in columns.filter(|_| key.table >= TableId::FIRST_USER) {
            let entry = |row: &Document| {
                let scope = row.location()?.scope.0.to_be_bytes();
                let value = match column {
                    ColumnId::LOCATION => Some(&scope[..]),
                    _ => row.value(column),
                };
                let value = value.filter(|_| row.is_visible())?;
                Some([&column.0.to_be_bytes()[..], value, &key.to_bytes()].concat())
            };
            if entry(old) != entry(new) {
                entry(old).inspect(|entry| out.delete(entry));
                entry(new).inspect(|entry| out.put(entry, &[]));
            }
        }
        if new.is_deleted() {
            out.note_urgently(&key.to_bytes());
        } else {
            out.note(&key.to_bytes());
        }
    }

    fn evolve(&self, changed: &[(RowKey, Document)]) -> Option<Arc<dyn Schema>> {
        let mut columns = self.0.clone();
        for (key, document) in changed {
            let column = (
                TableId((key.row.0 >> 32) as u32),
                ColumnId(key.row.0 as u32),
            );
            _ = if document.is_visible() && document.value(LEFT) != Some(&[0]) {
                columns.insert(column)
            } else {
                columns.remove(&column)
            };
        }
        Some(Arc::new(Self(columns, self.1.clone())))
    }

    fn stale_tables(&self, earlier: &dyn Schema) -> Vec<TableId> {
        let earlier: &Self = (earlier as &dyn std::any::Any).downcast_ref().unwrap();
        let changed = self.0.symmetric_difference(&earlier.0);
        Vec::from_iter(BTreeSet::from_iter(changed.map(|(table, _)| *table)))
    }
}

pub struct Node {
    pub store: Store,
    pub folder: TempDir,
    pub breakpoint: Arc<Breakpoint>,
    /// How far the node's clock is ahead, in microseconds.
    pub skew: Arc<AtomicI64>,
}

impl Node {
    /// With a low `small_rows`, even a few rows go through sorted files.
    pub fn new(holdings: ScopeSet, small_rows: usize) -> Self {
        // So little memory that a few thousand rows spill.
        let options = Options {
            cache_bytes: 1 << 20,
            threads: 3,
            small_rows,
            ..Options::default()
        };
        let node = Self::open(tempfile::tempdir().unwrap(), options);
        node.store.enrol(FLEET, holdings).unwrap();
        node
    }

    /// A depot whose clock stands still, and whose ids follow from `seed`.
    pub fn repeatable(seed: u64, small_rows: usize) -> Self {
        let options = Options {
            cache_bytes: 1 << 20,
            threads: 3,
            small_rows,
            clock: Arc::new(|| 1_800_000_000_000_000),
            seed: Some(seed),
            ..Options::default()
        };
        let node = Self::open(tempfile::tempdir().unwrap(), options);
        node.store.enrol(FLEET, ScopeSet::Everything).unwrap();
        node
    }

    pub fn depot() -> Self {
        Self::new(ScopeSet::Everything, 512)
    }

    pub fn restart(self) -> Self {
        self.restart_after(|_| ())
    }

    /// Stops the node, lets `meddle` at its database's folder, and starts it again.
    pub fn restart_after(self, meddle: impl FnOnce(&std::path::Path)) -> Self {
        let options = self.store.options().clone();
        drop(self.store);
        meddle(&self.folder.path().join("rows"));
        Self::open(self.folder, options)
    }

    pub fn restart_with(self, change: impl FnOnce(&mut Options)) -> Self {
        let mut options = self.store.options().clone();
        change(&mut options);
        drop(self.store);
        Self::open(self.folder, options)
    }

    fn open(folder: TempDir, mut options: Options) -> Self {
        check_invariants();
        let skew = Arc::new(AtomicI64::new(0));
        let ahead = skew.clone();
        let clock = move || system_clock().saturating_add_signed(ahead.load(Ordering::Relaxed));
        match &mut options.seed {
            Some(seed) => *seed += 1 << 32,
            None => options.clock = Arc::new(clock),
        }
        let breakpoint = Arc::new(Breakpoint::default());
        let schema = Arc::new(Indexed(BTreeSet::new(), breakpoint.clone()));
        Self {
            store: Store::open(folder.path(), options, schema).unwrap(),
            folder,
            breakpoint,
            skew,
        }
    }

    pub fn commit(&self, write: impl FnOnce(&mut WriteSet, &Snapshot)) {
        let snapshot = self.store.snapshot();
        let mut draft = self.store.draft(&snapshot);
        write(&mut draft, &snapshot);
        self.store.commit(draft).unwrap();
    }

    pub fn insert(&self, location: Location, count: usize) -> Vec<RowKey> {
        self.insert_into(TABLE, location, count)
    }

    pub fn insert_into(&self, table: TableId, location: Location, count: usize) -> Vec<RowKey> {
        let keys: Vec<_> = (0..count)
            .map(|_| RowKey::new(table, self.store.new_row_id(table, location.scope)))
            .collect();
        let zeros = [LEFT, RIGHT].map(|column| (column, 0u64.to_be_bytes()));
        self.commit(|draft, _| {
            keys.iter()
                .for_each(|key| draft.insert(*key, location, zeros).unwrap())
        });
        keys
    }

    pub fn set(&self, keys: &[RowKey], column: ColumnId, value: u64) {
        self.commit(|draft, snapshot| {
            for (key, seen) in keys
                .iter()
                .zip(snapshot.documents(keys).unwrap().map(Result::unwrap))
            {
                draft
                    .update(
                        *key,
                        &seen,
                        seen.location().unwrap(),
                        [(column, value.to_be_bytes())],
                    )
                    .unwrap();
            }
        });
    }

    pub fn relocate(&self, key: RowKey, to: Location) {
        let nothing: [(ColumnId, &[u8]); 0] = [];
        self.commit(|draft, snapshot| {
            draft
                .update(key, &snapshot.document(key).unwrap(), to, nothing)
                .unwrap()
        });
    }

    pub fn delete(&self, key: RowKey) {
        self.commit(|draft, snapshot| {
            draft
                .delete(key, &snapshot.document(key).unwrap(), &[LEFT])
                .unwrap()
        });
    }

    pub fn create_index(&self, column: ColumnId) {
        self.switch_index(TABLE, column, true);
    }

    pub fn switch_index(&self, table: TableId, column: ColumnId, is_on: bool) {
        let id = u128::from(table.0) << 32 | u128::from(column.0);
        let (key, cells) = (RowKey::new(INDEXES, RowId(id)), [(LEFT, [u8::from(is_on)])]);
        self.commit(|draft, snapshot| {
            let seen = snapshot.document(key).unwrap();
            if seen.is_visible() {
                draft.update(key, &seen, Location::GLOBAL, cells).unwrap();
            } else {
                draft.insert(key, Location::GLOBAL, cells).unwrap();
            }
        });
    }

    /// Takes all that `peer` has past our heads, in the scopes that both hold.
    pub fn pull(&self, peer: &Self) {
        self.store.publish(self.fetch(peer)).unwrap();
    }

    pub fn fetch(&self, peer: &Self) -> Publication {
        let (ours, theirs) = (self.store.snapshot(), peer.store.snapshot());
        let (mut batch, mut heads) = (self.store.trusted_batch(), VersionVector::new());
        for scope in theirs
            .scopes()
            .unwrap()
            .into_iter()
            .filter(|scope| ours.holdings().contains(*scope))
        {
            for (writer, head) in theirs
                .heads(scope, WriterId::MIN..=WriterId::MAX)
                .map(Result::unwrap)
            {
                let covered = ours
                    .head(scope, writer)
                    .unwrap()
                    .map_or(0, |head| head.position);
                let tail = Dot::new(writer, covered + 1)..=Dot::new(writer, head.position);
                theirs
                    .items(scope, tail)
                    .for_each(|item| batch.add(item.unwrap()).unwrap());
                heads.insert((scope, writer), head);
            }
        }
        Publication::new(vec![batch], heads)
    }

    /// Each visible row's scope and its two values.
    pub fn rows(&self) -> BTreeMap<RowKey, (ScopeId, u64, u64)> {
        let rows = self
            .store
            .snapshot()
            .rows(TABLE)
            .documents()
            .map(Result::unwrap);
        rows.map(|(key, row)| {
            (
                key,
                (
                    row.location().unwrap().scope,
                    number(&row, LEFT),
                    number(&row, RIGHT),
                ),
            )
        })
        .collect()
    }

    pub fn assert_sound(&self) {
        let snapshot = self.store.snapshot();
        self.store
            .check(&snapshot, |found| panic!("{found}: {found:?}"))
            .unwrap();
        assert_eq!(
            snapshot.row_count(TABLE),
            snapshot.rows(TABLE).documents().count() as u64
        );
    }
}

pub fn number(row: &Document, column: ColumnId) -> u64 {
    u64::from_be_bytes(row.value(column).unwrap().try_into().unwrap())
}

pub fn index_len(snapshot: &Snapshot, prefix: &[u8]) -> usize {
    snapshot
        .entries(prefix, prefix_end(prefix).as_deref(), Direction::Forward)
        .decoded(|_, _| Ok(()))
        .count()
}

/// The seeds in `SIDING_SEEDS`, or else this many.
pub fn seeds_or(count: u64) -> std::ops::Range<u64> {
    let range = std::env::var("SIDING_SEEDS").unwrap_or(format!("0..{count}"));
    let (first, end) = range.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}
