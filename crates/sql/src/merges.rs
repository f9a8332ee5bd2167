//! `LISTEN siding_merges`: a notification, with the table's name, for each table whose rows a merge has changed.
//!
//! It is sent once the rows are visible. It says only "look again", so one that is still waiting for a session is not sent
//! to it a second time.

use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::Snapshot;
use siding_tables::catalog::Catalog;
use siding_tables::{Database, Table};
use siding_values::quote_identifier;

use crate::{Engine, Notification};

const CHANNEL: &str = "siding_merges";

pub fn announce(engine: &Arc<Engine>) {
    let (store, weak) = (engine.database.store(), Arc::downgrade(engine));
    let announced = Mutex::new(store.snapshot().sequence());
    store.listen(move |snapshot| {
        let tables = {
            let mut announced = announced.lock();
            let since = *announced;
            *announced = since.max(snapshot.sequence());
            notifications(snapshot, since)
        };
        if let Some(engine) = Some(&weak)
            .filter(|_| !tables.is_empty())
            .and_then(|weak| weak.upgrade())
        {
            engine
                .activities()
                .iter()
                .for_each(|activity| activity.remind(&tables));
        }
    });
}

fn notifications(snapshot: &Snapshot, since: u64) -> Vec<Notification> {
    let catalog = Database::catalog_of(snapshot);
    let tables = snapshot
        .merged_since(since)
        .filter_map(|table| catalog.table(table.0));
    tables
        .map(|table| Notification {
            process_id: 0,
            channel: CHANNEL.into(),
            payload: name(catalog, table),
        })
        .collect()
}

/// As `regclass` shows it under the default search path.
fn name(catalog: &Catalog, table: &Table) -> String {
    match catalog
        .schema(table.schema)
        .filter(|schema| schema.name != "public")
    {
        Some(schema) => format!(
            "{}.{}",
            quote_identifier(&schema.name),
            quote_identifier(&table.name)
        ),
        None => quote_identifier(&table.name),
    }
}
