//! What benchmarks and fault runs do to a stopped node's data directory, and no node ever would.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::{Result, anyhow};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use siding_store::{ColumnId, Dot, Location, Options, RowKey, ScopeId, Store, TableId};
use siding_tables::Database;

/// A system table that nothing reads.
const FILLER: TableId = TableId(TableId::FIRST_USER.0 - 1);

/// Removes `count` random rows while the heads go on saying that the node has them, as a bug or a
/// damaged disk might. Nothing but the range descent can find such a hole.
pub(super) fn lose_rows(data: &Path, count: usize, seed: u64) -> Result<()> {
    with_store(data, |store| {
        let snapshot = store.snapshot();
        let mut rows = BTreeSet::new();
        for scope in snapshot.scopes()? {
            for item in snapshot.item_keys(scope, Dot::MIN..=Dot::MAX) {
                rows.extend(Some(item?.1).filter(|row| row.table >= TableId::FIRST_USER));
            }
        }
        let mut random = StdRng::seed_from_u64(seed);
        let lost = rows.into_iter().choose_multiple(&mut random, count);
        Ok(store.lose_rows(lost.into_iter().collect())?)
    })
}

/// Gives the node the history of one that was started `count` times, and wrote one row each time.
/// Really starting a node 100,000 times would take hours.
pub(super) fn add_past_writers(data: &Path, count: u64) -> Result<()> {
    with_store(data, |store| {
        for number in 0..count {
            store.renew_writers();
            let mut draft = store.draft(&store.snapshot());
            let key = RowKey::new(FILLER, store.new_row_id(FILLER, ScopeId::GLOBAL));
            let cells = [(ColumnId::FIRST_USER, number.to_be_bytes())];
            draft.insert(key, Location::GLOBAL, cells)?;
            store.commit(draft)?;
        }
        Ok(())
    })
}

/// Runs `work` on the store in `data`.
pub fn with_store<T: Send>(
    data: &Path,
    work: impl FnOnce(&Arc<Store>) -> Result<T> + Send,
) -> Result<T> {
    with_store_as(data, Options::default(), work)
}

/// The same with other `options`. The thread has a stack that is large enough to read the schema.
pub(super) fn with_store_as<T: Send>(
    data: &Path,
    options: Options,
    work: impl FnOnce(&Arc<Store>) -> Result<T> + Send,
) -> Result<T> {
    let open_and_work = || {
        let store = Store::open(data, options, Database::empty_schema())?;
        work(&Arc::new(store))
    };
    thread::scope(|scope| {
        let builder = thread::Builder::new().stack_size(siding_store::STACK_BYTES);
        let worker = builder.spawn_scoped(scope, open_and_work)?;
        worker.join().map_err(|_| anyhow!("the store panicked"))?
    })
}
