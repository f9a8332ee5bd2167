//! `siding export`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use siding_export::{Export, Round, is_lasting};

use crate::import::login;

/// How long it waits before it connects again.
const RETRY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(
    after_help = "It copies the depot's tables, and then their changes, until it is stopped. PostgreSQL shows only whole \
                  transactions. It waits for a server that is down, and a later run goes on where this one ended.\n\n\
                  Example:\n  SIDING_PASSWORD=secret siding export --to postgresql://me@warehouse/rail"
)]
pub struct Options {
    /// The running depot. Its password may be in SIDING_PASSWORD.
    #[arg(
        long,
        value_name = "URL",
        default_value = "postgresql://siding@127.0.0.1:5432/siding"
    )]
    from: String,
    /// The PostgreSQL database. Its password may be in PGPASSWORD.
    #[arg(long, value_name = "URL")]
    to: String,
    /// How long to wait before asking the depot for changes again.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    interval_ms: u32,
    /// Stop once PostgreSQL has all that the depot has now, or at the first error.
    #[arg(long)]
    once: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let from = login(&options.from, "SIDING_PASSWORD").context("--from is not a PostgreSQL URL")?;
    let to = login(&options.to, "PGPASSWORD").context("--to is not a PostgreSQL URL")?;
    let mut last_failure = None;
    loop {
        let export = Export::connect(&from, &to);
        let Err(error) = export.and_then(|it| follow(it, options, &mut last_failure)) else {
            return Ok(());
        };
        if options.once || is_lasting(&error) {
            return Err(error);
        }
        let failure = format!("{error:#}");
        if last_failure.replace(failure.clone()).as_ref() != Some(&failure) {
            eprintln!("Will try again: {failure}");
        }
        std::thread::sleep(RETRY);
    }
}

fn follow(mut export: Export, options: &Options, last_failure: &mut Option<String>) -> Result<()> {
    let (mut is_first, mut oversized) = (true, 0);
    loop {
        let Round::Done {
            tables,
            rows,
            was_lost,
        } = export.round()?
        else {
            continue;
        };
        if was_lost {
            eprintln!(
                "The depot could not go on from where PostgreSQL was, so all was copied again."
            );
        }
        if std::mem::replace(&mut oversized, export.oversized_rows()?) != oversized && oversized > 0
        {
            let problem = format!(
                "{oversized} rows are too wide for PostgreSQL or have a value that cannot be copied, and are in siding_export.oversized_rows instead"
            );
            ensure!(!options.once, "all else was copied, but {problem}");
            eprintln!("{problem}.");
        }
        if oversized == 0 && (std::mem::take(&mut is_first) || tables > 0) {
            eprintln!(
                "PostgreSQL is up to date, after copying {rows} rows and {tables} whole tables."
            );
        }
        *last_failure = None;
        if options.once {
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(options.interval_ms.into()));
    }
}
