//! `baselines`: the changes of `return` through other systems, over the same emulated link, by the kernel's TCP.

mod sqlite;

use anyhow::Result;
use siding_fleet::{Direction, Profile, RoutedPath};

use super::logical_replication::{self, REGION};
use super::{Options, Report, tablet_return};

/// The variants of `baselines`.
#[derive(Clone, Debug, clap::Args)]
pub struct BaselineOptions {
    /// The link, as for `return`.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
}

/// Runs `baselines`.
pub fn baselines(options: &Options, variant: &BaselineOptions) -> Result<Report> {
    let (dataset, turns) = (options.dataset(), tablet_return::turns(options));
    let path = RoutedPath::shaped(variant.link, options.seed)?;
    let mut report = Report::new(format!(
        "baselines on {}, seed {}",
        variant.link.name, options.seed
    ));
    report.count("changed rows", turns.iter().sum());
    let work = logical_replication::compare(&dataset, &turns, Some(&path), &mut report)?;
    sqlite::compare(&dataset, [&work[1], &work[0]], &path, &mut report)?;
    let up = path.cable().traffic(Direction::Up).bytes;
    report.seconds("SQLite link floor", variant.link.time_to_send(up));
    Ok(report)
}
