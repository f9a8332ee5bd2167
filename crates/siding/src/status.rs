//! `siding status`.

use anyhow::{Result, bail};
use siding_node::control::{self, Request};
use siding_status::{Selection, Show};

use crate::settings::Folder;

#[derive(clap::Args)]
#[command(
    after_help = "Run it on the node's machine, as the node's user or as root. It needs no password, and works \
                        while the node is catching up. From elsewhere, use the page at the node's --http-listen."
)]
pub struct Options {
    #[command(flatten)]
    folder: Folder,
    /// List every node, and not just the first 50.
    #[arg(long)]
    all: bool,
    /// List only the nodes that are offline, those that have been away longest first.
    #[arg(long)]
    offline: bool,
    /// On a full depot, list only the nodes whose work has not been delivered for this many days, the longest first.
    #[arg(long, value_name = "DAYS", conflicts_with = "offline")]
    undelivered_days: Option<u32>,
    /// List only the nodes with this in their names, or with this scope.
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Print JSON, with every node.
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    if let Some(progress) = siding_store::upgrade_progress(&options.folder.data) {
        bail!("the node is upgrading its folder: {progress}");
    }
    let selection = Selection {
        search: options.search.clone().unwrap_or_default(),
        show: if options.offline {
            Show::Offline
        } else {
            Show::All
        },
        undelivered_days: options.undelivered_days,
        page: (!options.all && !options.json).then_some(1),
    };
    let request = Request::Status {
        selection,
        json: options.json,
    };
    match control::ask(
        &options.folder.data,
        &request,
        std::io::stdout(),
        None,
        |_, _| (),
    ) {
        // Whoever reads the output, such as `head`, has seen enough.
        Err(error)
            if error.downcast_ref().map(std::io::Error::kind)
                == Some(std::io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}
