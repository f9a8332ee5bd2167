//! `siding past-writers`: gives a folder the history of a node that was started very many times, each time writing one row.
//! Really starting a node 100,000 times would keep the `idle` benchmark busy for hours.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use siding_store::{ColumnId, Location, RowKey, ScopeId, TableId};

/// A system table that nothing reads.
const FILLER: TableId = TableId(TableId::FIRST_USER.0 - 1);

#[derive(clap::Args)]
pub struct Options {
    /// A stopped node's folder.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many writers to make.
    #[arg(long, value_name = "N")]
    writers: u64,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(
        options.data.is_dir(),
        "there is no folder {}",
        options.data.display()
    );
    let store = crate::serve::open_store(&options.data, 256 << 20)?;
    for number in 0..options.writers {
        store.renew_writers();
        let mut draft = store.draft(&store.snapshot());
        let key = RowKey::new(FILLER, store.new_row_id(FILLER, ScopeId::GLOBAL));
        draft.insert(
            key,
            Location::GLOBAL,
            [(ColumnId::FIRST_USER, number.to_be_bytes())],
        )?;
        store.commit(draft)?;
    }
    Ok(())
}
