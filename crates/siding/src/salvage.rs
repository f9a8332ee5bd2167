//! `siding salvage`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use siding_members::Membership;
use siding_node::open_store;
use siding_store::Error;

use crate::privacy::keep_files_private;

const SALVAGE_CACHE_BYTES: usize = 256 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// The node's folder.
    #[arg(long, env = "SIDING_DATA")]
    data: PathBuf,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(
        options.data.join("LOCK").exists() || options.data.join("rows").exists(),
        "{} is not a node's folder",
        options.data.display()
    );
    keep_files_private(&options.data)?;
    let store_options = siding_store::Options {
        cache_bytes: SALVAGE_CACHE_BYTES,
        ..Default::default()
    };
    let mut store = open_store(&options.data, store_options.clone())?;
    if !store.needs_salvage() {
        eprintln!("Reading every row...");
        let checked = store.check(&store.snapshot(), |_| ());
        if !matches!(checked, Err(Error::Damaged(_))) {
            checked?;
            store.recheck_damage()?;
            match store.scrub_blobs()? {
                0 => println!("No file is damaged, and nothing was changed."),
                count => println!(
                    "Every row is sound, but {count} large values are damaged. The node fetches them from any peer \
                     that has them, and siding.check() lists them. What is left of them is in blobs/*/*.damaged."
                ),
            }
            return Ok(());
        }
        store.condemn()?;
        drop(store);
        store = open_store(&options.data, store_options.clone())?;
    }
    eprintln!("Copying what can be read...");
    // A store that has lost its settings is in no fleet, and takes itself for a depot.
    Membership::new(Arc::clone(&store)).restore_enrolment()?;
    siding_net::note_salvaged(&store)?;
    let salvaged = store.salvage_alone()?;
    println!(
        "Kept {} rows. At least {} could not be read.",
        salvaged.rows, salvaged.unreadable
    );
    if salvaged.has_losses {
        println!("What is or may be lost is listed in siding.conflicts as incomplete.");
    }
    println!(
        "The damaged files are still in the folder, under salvaged-*. Delete them when you are content."
    );
    Ok(())
}
