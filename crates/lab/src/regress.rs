//! Runs PostgreSQL's own regression files against a node and against PostgreSQL, statement by statement.
//!
//! A statement matches if it gives the same column names and rows, or fails with the same SQLSTATE. The order of rows
//! counts if the statement has an ORDER BY. Nothing is repaired along the way, so one missing feature also costs every
//! later statement that depends on it. `scripts/regress` fetches the files.

mod script;

use std::fmt::Write as _;
use std::fs;
use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};

use postgres::{Client, Config, NoTls, SimpleQueryMessage};
use script::Statement;
use siding_fleet::{Fleet, Postgres};

use crate::parallel;

/// The files for the types and features that Siding means to have.
const FILES: &str = "aggregates alter_table arrays bit boolean case char comments constraints copy2 copyselect \
    create_view date delete domain enum errors expressions float4 float8 foreign_key generated groupingsets horology \
    identity inet insert_conflict int2 int4 int8 interval join json jsonb jsonb_jsonpath jsonpath limit merge name \
    numeric numerology oid plpgsql portals prepare rangetypes regex returning rowtypes select select_distinct \
    select_distinct_on select_having select_implicit select_into sequence strings subselect temp text time timestamp \
    timestamptz timetz transactions triggers truncate tsrf union update uuid varchar window with";

const SETTINGS: &str = "SET statement_timeout = '20s'; SET timezone = 'America/Los_Angeles'";

#[derive(clap::Args)]
pub struct Options {
    /// `src/test/regress` of PostgreSQL 15's source.
    pub folder: PathBuf,
    /// Names such as `numeric`. The default is all that apply.
    pub files: Vec<String>,
    #[arg(long, value_name = "PATH", default_value = "target/release/siding")]
    pub binary: PathBuf,
    /// Where to write, for each file, the statements that did not match.
    #[arg(
        long,
        value_name = "FOLDER",
        default_value = "target/regress/differences"
    )]
    pub differences: PathBuf,
    /// How many files to run at once.
    #[arg(long, default_value_t = 4)]
    pub jobs: usize,
}

#[derive(Clone, Copy, Default)]
struct Score {
    same: usize,
    /// Refused with 0A000.
    unsupported: usize,
    different: usize,
}

#[derive(Debug)]
enum Outcome {
    Rows {
        columns: Vec<String>,
        rows: Vec<Vec<Option<String>>>,
    },
    Failed {
        state: String,
        message: String,
    },
}

/// Gives a table of scores in Markdown.
pub fn run(options: &Options) -> Result<String> {
    let files: Vec<&str> = match &options.files[..] {
        [] => FILES.split(' ').collect(),
        named => named.iter().map(String::as_str).collect(),
    };
    fs::create_dir_all(&options.differences)?;
    let postgres = Postgres::start(&["fsync=off"])?;
    let scores = parallel::map(&files, options.jobs, |file| {
        eprintln!("running {file}");
        run_file(file, &postgres, options).with_context(|| format!("running {file}"))
    })?;
    let mut table = String::from(
        "| file | statements | match | refused as unsupported | differ |\n| --- | --- | --- | --- | --- |\n",
    );
    let mut total = Score::default();
    for (file, score) in files.iter().zip(scores) {
        total = Score {
            same: total.same + score.same,
            unsupported: total.unsupported + score.unsupported,
            different: total.different + score.different,
        };
        table += &score.line(file);
    }
    Ok(table + &total.line("**all**"))
}

impl Score {
    fn line(self, name: &str) -> String {
        let Self {
            same,
            unsupported,
            different,
        } = self;
        let statements = same + unsupported + different;
        format!(
            "| {name} | {statements} | {:.1}% | {unsupported} | {different} |\n",
            100.0 * same as f64 / statements as f64
        )
    }
}

fn run_file(file: &str, postgres: &Postgres, options: &Options) -> Result<Score> {
    let node = Fleet::temporary(&options.binary)?.node("node").start()?;
    postgres
        .connect()?
        .batch_execute(&format!("CREATE DATABASE regress_{file}"))?;
    let mut oracle = Connection::open(
        postgres
            .url()
            .parse::<Config>()?
            .dbname(&format!("regress_{file}"))
            .clone(),
    )?;
    let mut siding = Connection::open(node.url().parse()?)?;
    for statement in script::read(&options.folder, "test_setup")? {
        oracle.run(&statement)?;
        siding.run(&statement)?;
    }
    let (mut score, mut differences) = (Score::default(), String::new());
    for statement in script::read(&options.folder, file)? {
        let (theirs, ours) = (oracle.run(&statement)?, siding.run(&statement)?);
        *match (&theirs, &ours) {
            // A plan is the planner's own business.
            _ if statement.starts_with("explain") => continue,
            _ if theirs.matches(&ours) => &mut score.same,
            (_, Outcome::Failed { state, .. }) if state == "0A000" => &mut score.unsupported,
            _ => &mut score.different,
        } += 1;
        if !theirs.matches(&ours) {
            writeln!(
                differences,
                "{}\n-- PostgreSQL: {}\n-- Siding:     {}\n",
                statement.text,
                theirs.describe(&ours),
                ours.describe(&theirs)
            )?;
        }
    }
    fs::write(options.differences.join(format!("{file}.txt")), differences)?;
    Ok(score)
}

impl Outcome {
    fn matches(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Failed { state, .. }, Self::Failed { state: other, .. }) => state == other,
            (
                Self::Rows { columns, rows },
                Self::Rows {
                    columns: other_columns,
                    rows: other_rows,
                },
            ) => (columns, rows) == (other_columns, other_rows),
            _ => false,
        }
    }

    /// One line, with the first row that is not as in `other`.
    fn describe(&self, other: &Self) -> String {
        let others = if let Self::Rows { rows, .. } = other {
            &rows[..]
        } else {
            &[]
        };
        match self {
            Self::Failed { state, message } => format!("{state} {message}"),
            Self::Rows { columns, rows } => {
                let odd = rows
                    .iter()
                    .enumerate()
                    .find(|(index, row)| others.get(*index) != Some(row));
                let odd: Vec<_> = odd
                    .iter()
                    .flat_map(|(_, row)| row.iter().map(|value| value.as_deref().unwrap_or("NULL")))
                    .collect();
                format!(
                    "{} rows of {}: {}",
                    rows.len(),
                    columns.join("|"),
                    odd.join("|").escape_debug()
                )
            }
        }
    }
}

struct Connection {
    config: Config,
    client: Client,
}

impl Connection {
    fn open(config: Config) -> Result<Self> {
        let mut client = config.connect(NoTls)?;
        client.batch_execute(SETTINGS)?;
        Ok(Self { config, client })
    }

    /// Fails only if the server has gone for good.
    fn run(&mut self, statement: &Statement) -> Result<Outcome> {
        let error = match self.try_run(statement) {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        let reported = error
            .chain()
            .find_map(|cause| cause.downcast_ref::<postgres::Error>()?.as_db_error());
        let Some(reported) = reported else {
            *self = Self::open(self.config.clone())?;
            return Ok(Outcome::Failed {
                state: "lost".into(),
                message: format!("{error:#}"),
            });
        };
        Ok(Outcome::Failed {
            state: reported.code().code().into(),
            message: reported.message().into(),
        })
    }

    fn try_run(&mut self, statement: &Statement) -> Result<Outcome> {
        let (mut columns, mut rows) = (Vec::new(), Vec::new());
        if let Some(data) = &statement.input {
            let mut writer = self.client.copy_in(&statement.text)?;
            writer.write_all(data.as_bytes())?;
            rows.push(vec![Some(writer.finish()?.to_string())]);
        } else if statement.starts_with("copy") && statement.has("to stdout") {
            let mut data = Vec::new();
            self.client
                .copy_out(&statement.text)?
                .read_to_end(&mut data)?;
            rows.extend(
                String::from_utf8_lossy(&data)
                    .lines()
                    .map(|line| vec![Some(line.to_owned())]),
            );
        } else {
            for message in self.client.simple_query(&statement.text)? {
                match message {
                    SimpleQueryMessage::RowDescription(names) => {
                        columns.extend(names.iter().map(|column| column.name().to_owned()))
                    }
                    SimpleQueryMessage::Row(row) => rows.push(
                        (0..row.len())
                            .map(|index| row.try_get(index).unwrap_or(Some("?")).map(str::to_owned))
                            .collect(),
                    ),
                    SimpleQueryMessage::CommandComplete(count) if columns.is_empty() => {
                        rows.push(vec![Some(count.to_string())])
                    }
                    _ => {}
                }
            }
        }
        if !statement.is_ordered() {
            rows.sort();
        }
        Ok(Outcome::Rows { columns, rows })
    }
}
