//! `siding import`.

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use siding_import::{Advice, Finding, Import, Stage};

use crate::progress::Progress;

#[derive(clap::Args)]
#[command(
    after_help = "It needs PostgreSQL's psql and pg_dump. The source may be in use: the copy is of one moment, and \
                        nothing is written to it. What the node cannot take is listed before anything is changed.\n\n\
                        Example:\n  SIDING_PASSWORD=secret siding import --from postgresql://me@old-server/rail \\\n      \
                        --scope region_id --scope-children"
)]
pub struct Options {
    /// The PostgreSQL database, as psql takes it. PGPASSWORD and ~/.pgpass apply.
    #[arg(long, value_name = "URL")]
    from: String,
    /// The running depot. Its password may be in SIDING_PASSWORD.
    #[arg(
        long,
        value_name = "URL",
        default_value = "postgresql://siding@127.0.0.1:5432/siding"
    )]
    to: String,
    /// A row belongs to the scope that is this column's value. Without TABLE, in every table that has the column.
    #[arg(long, value_name = "[TABLE.]COLUMN", value_delimiter = ',')]
    scope: Vec<String>,
    /// A row takes the scope of the row that this foreign key points to.
    #[arg(long, value_name = "[TABLE.]COLUMN", value_delimiter = ',')]
    scope_parent: Vec<String>,
    /// Give every other table with a NOT NULL foreign key to a scoped table that table's scope.
    #[arg(long)]
    scope_children: bool,
    /// SQL to run once all is copied, such as the calls that the advice suggests.
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Only say what would be copied, and what could not.
    #[arg(long)]
    dry_run: bool,
    /// Go ahead without what the node cannot take.
    #[arg(long)]
    skip_unsupported: bool,
    /// How many tables to copy at once.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    jobs: u16,
}

/// What a URL says, with the password in the environment's `variable` if it has none.
pub fn login(url: &str, variable: &str) -> Result<postgres::Config> {
    let mut config: postgres::Config = url.parse()?;
    if let (None, Ok(password)) = (config.get_password(), std::env::var(variable)) {
        config.password(password);
    }
    Ok(config)
}

pub fn run(options: Options) -> Result<()> {
    let to = login(&options.to, "SIDING_PASSWORD").context("--to is not a PostgreSQL URL")?;
    let read = |path: &PathBuf| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let rules = options
        .rules
        .as_ref()
        .map(read)
        .transpose()?
        .unwrap_or_default();
    eprintln!("Reading the schema, and trying it on the node...");
    let Options {
        from,
        scope: scope_columns,
        scope_parent: scope_parents,
        scope_children,
        jobs,
        ..
    } = options;
    let import = Import::prepare(siding_import::Options {
        from,
        to,
        scope_columns,
        scope_parents,
        scope_children,
        rules,
        jobs: jobs.into(),
    })?;
    describe(&import);
    ensure!(
        import.findings.refused.is_empty() || options.skip_unsupported,
        "nothing was changed. Alter what Siding cannot take in PostgreSQL, or add --skip-unsupported to go ahead without it"
    );
    if options.dry_run {
        advise(&import.findings.advice);
        println!("Nothing was changed.");
        return Ok(());
    }
    let rows = copy(&import)?;
    advise(
        &import
            .advice()
            .context("all was copied, but siding.advice could not be read")?,
    );
    println!("Imported {} tables with {rows} rows.", import.size().0);
    if import.has_closed_rows()? {
        println!(
            "Some rows were given a scope rule after the copy. They are read-only, and on every node, until a second full depot \
             or a backup has them. Run `siding backup` now; siding.rules shows what else they await."
        );
    }
    Ok(())
}

fn describe(import: &Import) {
    let list = |title: &str, lines: Vec<String>| {
        if !lines.is_empty() {
            println!("{title}\n  {}\n", lines.join("\n  "));
        }
    };
    let lines = |findings: &[Finding]| {
        findings
            .iter()
            .map(|it| format!("{}: {}", it.object, it.reason))
            .collect()
    };
    let (findings, (tables, rows)) = (&import.findings, import.size());
    list(
        "Siding cannot take:",
        findings.refused.iter().map(ToString::to_string).collect(),
    );
    list("What will be different:", lines(&findings.different));
    list(
        "Scopes (all other tables go to every node):",
        findings.scoped.clone(),
    );
    if findings.scoped.is_empty() {
        println!("No table has a scope, so every tablet would hold every row. See --scope.");
    }
    println!("To copy: {tables} tables with about {rows} rows.");
}

fn advise(advice: &[Advice]) {
    if advice.is_empty() {
        return;
    }
    println!(
        "\nAdvice on what may merge or replicate badly. None of it has been applied; see --rules:"
    );
    for it in advice {
        println!("  -- {}: {}", it.object, it.problem);
        if let Some(suggestion) = &it.suggestion {
            println!("  {suggestion}");
        }
    }
    println!();
}

fn copy(import: &Import) -> Result<u64> {
    let shown = Mutex::new((Stage::Rows, Progress::start("Copying")));
    import.run(&|stage, done, total| {
        let Ok(mut shown) = shown.lock() else { return };
        if shown.0 != stage {
            *shown = (
                stage,
                Progress::start("Making indexes, constraints and triggers"),
            );
        }
        shown.1.show(
            done,
            total,
            if stage == Stage::Rows { "rows" } else { "made" },
        );
    })
}
