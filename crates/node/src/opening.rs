//! Opening a node's folder.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use siding_store::Store;
use siding_tables::Database;

pub fn open_store(folder: &Path, options: siding_store::Options) -> Result<Arc<Store>> {
    crate::wiping::refuse_wiped(folder)?;
    ensure!(
        !siding_backup::is_unfinished(folder),
        "the restore into {} did not finish; run it again",
        folder.display()
    );
    siding_backup::load_waiting_seed(folder, options.clone())?;
    Ok(Arc::new(Store::open(
        folder,
        options,
        Database::empty_schema(),
    )?))
}
