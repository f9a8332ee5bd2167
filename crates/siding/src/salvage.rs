//! `siding salvage`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use siding_members::Membership;
use siding_node::open_store;
use siding_platform::files::{create_as_owner, give_to_owner};
use siding_store::{Error, Store, is_of_earlier_release};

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
    ensure!(
        !is_of_earlier_release(&options.data)?,
        "{} is an earlier release's folder, and nothing was changed. Run `siding salvage` of that release, or \
         upgrade the folder first by starting the node",
        options.data.display()
    );
    keep_files_private(&options.data)?;
    create_as_owner(&options.data).context("could not act for the folder's owner")?;
    let salvaged = salvage(options);
    let refusal = salvaged.as_ref().err().and_then(|it| it.downcast_ref());
    if matches!(refusal, Some(Error::InUse(_))) {
        return salvaged;
    }
    // An earlier release's salvage, or a node that root ran, may have left files of root's.
    let given = give_to_owner(&options.data);
    salvaged.and(given.context("could not give the files to the folder's owner"))
}

/// Reads all that the store keeps.
fn is_damaged(store: &Store) -> Result<bool> {
    let read_all = || {
        store.check(&store.snapshot(), |_| ())?;
        store.read_through()?;
        store.recheck_damage()
    };
    match read_all() {
        Ok(()) => Ok(store.is_damaged()),
        Err(Error::Damaged(_)) => Ok(true),
        Err(error) => Err(error.into()),
    }
}

fn salvage(options: &Options) -> Result<()> {
    let store_options = siding_store::Options {
        cache_bytes: SALVAGE_CACHE_BYTES,
        ..Default::default()
    };
    let mut store = open_store(&options.data, store_options.clone())?;
    if !store.needs_salvage() {
        eprintln!("Reading every row...");
        if !is_damaged(&store)? {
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
        "The damaged files are still in the folder, under salvaged-* or rows/salvaged-*. Delete them when you are content."
    );
    Ok(())
}
