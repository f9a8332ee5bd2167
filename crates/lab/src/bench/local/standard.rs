//! `standard`: suites of queries that others wrote, on a tablet. `scripts/standard-data` makes TPC-H and TPC-DS for it.
//!
//! A suite is a folder with `schema.sql`, a file `TABLE.csv` for each table, and a file `qNAME.sql` for each query.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::tablet::{Pair, TabletOptions};
use crate::bench::{Options, Report};

/// What `standard` takes.
#[derive(Clone, Debug, clap::Args)]
pub struct StandardOptions {
    /// The folder of a suite. Repeat it for several.
    #[arg(long, value_name = "DIR", default_values = ["target/standard/tpch", "target/standard/tpcds"])]
    pub suite: Vec<PathBuf>,
    /// How often each query is timed on each database, turn about. The best time counts.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    pub rounds: u64,
    #[command(flatten)]
    pub tablet: TabletOptions,
}

/// Runs `standard`.
pub fn standard(options: &Options, own: &StandardOptions) -> Result<Report> {
    let mut report = Report::new("standard".to_owned());
    for suite in &own.suite {
        let schema = fs::read_to_string(suite.join("schema.sql")).with_context(|| {
            format!("{} is no suite; run scripts/standard-data", suite.display())
        })?;
        let mut pair = Pair::start(options, &own.tablet)?;
        pair.run(&schema)?;
        for file in files(suite, "csv")? {
            for client in &mut pair.clients {
                let mut copy = client.copy_in(&format!("COPY {} FROM STDIN CSV", stem(&file)))?;
                std::io::copy(&mut fs::File::open(&file)?, &mut copy)?;
                copy.finish()?;
            }
        }
        pair.settle()?;
        for file in files(suite, "sql")? {
            if stem(&file).starts_with('q') {
                let name = format!("{} {}", stem(suite), stem(&file));
                pair.race(&name, &fs::read_to_string(&file)?, own.rounds)
                    .context(name)?;
            }
        }
        pair.sum_up(&stem(suite), &mut report)?;
    }
    Ok(report)
}

/// In order.
fn files(folder: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths.sort();
    Ok(paths)
}

fn stem(path: &Path) -> String {
    let stem = path.file_stem().unwrap_or_default();
    stem.to_string_lossy().into_owned()
}
