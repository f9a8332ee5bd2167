//! Opening a node's folder.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use siding_net::UpgradeAnnouncement;
use siding_store::Store;
use siding_tables::Database;

pub fn open_store(folder: &Path, options: siding_store::Options) -> Result<Arc<Store>> {
    open_store_with(folder, options, |_| ())
}

/// The same for a node that is to run with `network`. If its folder must be upgraded, it tells its peers so until the announcement is dropped.
pub(crate) fn open_store_announcing(
    folder: &Path,
    options: siding_store::Options,
    network: &siding_net::Config,
) -> Result<(Arc<Store>, Option<UpgradeAnnouncement>)> {
    let mut announcement = None;
    let announce = |twin: &Store| match UpgradeAnnouncement::start(twin, network) {
        Ok(started) => announcement = started,
        Err(error) => tracing::warn!(
            %error,
            hint = "they may copy its scopes elsewhere meanwhile",
            "could not tell the other depots that this one is upgrading"
        ),
    };
    let store = open_store_with(folder, options, announce)?;
    Ok((store, announcement))
}

fn open_store_with(
    folder: &Path,
    options: siding_store::Options,
    on_upgrade: impl FnOnce(&Store),
) -> Result<Arc<Store>> {
    crate::wiping::refuse_wiped(folder)?;
    ensure!(
        !siding_backup::is_unfinished(folder),
        "the restore into {} did not finish; run it again",
        folder.display()
    );
    siding_backup::load_waiting_seed(folder, options.clone())?;
    let schema = Database::empty_schema();
    siding_store::upgrade_folder(folder, &options, &schema, on_upgrade)?;
    Ok(Arc::new(Store::open(folder, options, schema)?))
}
