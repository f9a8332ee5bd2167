//! A spare copy of the fleet's roles, as this depot's last change has left them.
//!
//! A database can lose its last commits before any peer has them, and a dropped role or an old password would then work again.
//! So those commits are counted, and a start that finds a later count in the spare announces the lost cells again.
//!
//! ```text
//! spare     | BLAKE3 of the rest: 32 | the count | the rows |
//! ```

use serde::{Deserialize, Serialize};
use siding_store::{RowKey, Store};
use siding_tables::{Database, Transaction, from_store};
use siding_values::Result;

/// The local key of the count.
const COUNT: &[u8] = b"sql/fleet-roles";
const FILE: &str = "roles";

#[derive(Serialize, Deserialize)]
struct RolesSpare {
    count: u64,
    rows: Vec<(RowKey, Vec<u8>)>,
}

fn count(store: &Store) -> Result<u64> {
    let stored = store.snapshot().local(COUNT).map_err(from_store)?;
    Ok(stored
        .and_then(|it| it.try_into().ok())
        .map_or(0, u64::from_be_bytes))
}

/// Has the commit of `transaction` count as a change of the fleet's roles.
pub fn count_change(store: &Store, transaction: &Transaction) -> Result<()> {
    transaction.put_local(COUNT, (count(store)? + 1).to_be_bytes().into());
    Ok(())
}

/// For after such a commit. If it fails, the earlier spare stays, and counts for nothing.
pub fn keep(database: &Database) {
    let store = database.store();
    if let (Ok(count), Ok(rows)) = (count(store), database.rows_of_roles()) {
        let content =
            postcard::to_stdvec(&RolesSpare { count, rows }).expect("rows can be serialised");
        let hash = blake3::hash(&content);
        _ = store.keep_spare(FILE, &[hash.as_bytes(), &content[..]].concat());
    }
}

fn read(store: &Store) -> Option<RolesSpare> {
    let spare = store.spare(FILE)?;
    let (hash, content) = spare.split_first_chunk()?;
    postcard::from_bytes(content)
        .ok()
        .filter(|_| blake3::hash(content) == *hash)
}

/// Commits what the spare has and the database has lost. A database that awaits its salvage is left to a later start.
pub fn restate_lost_changes(database: &Database) -> Result<()> {
    let store = database.store();
    let Some(spare) = read(store) else {
        return Ok(());
    };
    if spare.count <= count(store)? || store.needs_salvage() {
        return Ok(());
    }
    let mut draft = store.draft(&store.snapshot());
    draft.skip_gate();
    database.restate_roles(&spare.rows, &mut draft)?;
    draft.put_local(COUNT, &spare.count.to_be_bytes());
    match store.commit(draft) {
        // The next start tries again.
        Err(error) if error.is_bad_disk() => Ok(()),
        committed => committed.map(drop).map_err(from_store),
    }
}
