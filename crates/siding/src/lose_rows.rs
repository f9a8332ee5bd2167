//! `siding lose-rows`: removes rows from a folder while its heads go on saying that it has them, as a bug or a
//! damaged disk might. Nothing but the range descent can find such a hole, so the `repair` benchmark starts with this.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use siding_store::{Place, TableId};

#[derive(clap::Args)]
pub struct Options {
    /// A stopped node's folder.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many rows to lose, from all tables and all of history.
    #[arg(long, value_name = "N")]
    rows: usize,
    /// Decides which.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(
        options.data.is_dir(),
        "there is no folder {}",
        options.data.display()
    );
    let store = crate::serve::open_store(&options.data, 256 << 20)?;
    let snapshot = store.snapshot();
    let mut rows = BTreeSet::new();
    for scope in snapshot.scopes()? {
        for item in snapshot.item_keys(scope, Place::MIN..=Place::MAX) {
            rows.extend(Some(item?.1).filter(|row| row.table >= TableId::FIRST_USER));
        }
    }
    let lost = rows
        .into_iter()
        .choose_multiple(&mut StdRng::seed_from_u64(options.seed), options.rows);
    eprintln!("losing {} rows of {}", lost.len(), options.data.display());
    Ok(store.lose_rows(lost.into_iter().collect())?)
}
