//! Runs random queries and writes on a node and on PostgreSQL, and compares every answer.
//!
//! The work comes in rounds, each with its own seed, tables, indexes and sizes, so that plans vary. The generator makes
//! only statements whose answers SQL fixes: a LIMIT follows a total order, floats stay exact, and so on. What SQL
//! leaves open is whether a failing expression is evaluated at all, so a data error on one side alone decides nothing.

mod expressions;
mod generator;
mod joined_writes;
mod queries;
mod tables;
mod writes;

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use postgres::{Client, SimpleQueryMessage};
use siding_fleet::{Fleet, Postgres};

use crate::parallel;
use crate::progress::Progress;
use generator::{Generator, Statement};

const ROUND_STATEMENTS: u64 = 250;

/// How many writes over joins follow them.
const JOINED_WRITES: u64 = 12;

/// A statement that takes PostgreSQL longer is left out. The node gets far more, since it may be a debug build.
const TIME_LIMITS: [&str; 2] = ["20s", "200ms"];

const TIMED_OUT: &str = "57014";

/// What a comparison takes.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The node binary to test.
    #[arg(long, value_name = "PATH", default_value = "target/release/siding")]
    pub binary: PathBuf,
    /// Every seed makes new tables and statements.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many statements to run. Each 250 are followed by 12 writes over joins.
    #[arg(long, default_value_t = 100_000)]
    pub statements: u64,
    /// Write a script into this folder for each difference or slow statement, which reproduces it in an empty database.
    #[arg(long, value_name = "DIR")]
    pub scripts: Option<PathBuf>,
}

/// How the statements fared.
#[derive(Default)]
pub struct Tally {
    /// Both sides gave the same rows, or wrote the same.
    pub same_result: u64,
    /// Of those, the ones that returned or wrote at least one row.
    pub with_rows: u64,
    pub same_error: u64,
    /// One side alone met a data error, or PostgreSQL took too long, lacks a feature or ran into a bug.
    pub undecided: u64,
    /// The node ran out of time, which is not a wrong answer but is worth a look.
    pub too_slow: u64,
    pub differences: Vec<String>,
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut shortest: Vec<_> = self.differences.iter().collect();
        shortest.sort_by_key(|difference| difference.len());
        shortest
            .iter()
            .take(10)
            .try_for_each(|difference| writeln!(formatter, "{difference}\n"))?;
        writeln!(
            formatter,
            "same result: {} ({} with rows)",
            self.same_result, self.with_rows
        )?;
        writeln!(formatter, "same error:  {}", self.same_error)?;
        writeln!(formatter, "undecided:   {}", self.undecided)?;
        writeln!(formatter, "too slow:    {}", self.too_slow)?;
        writeln!(formatter, "different:   {}", self.differences.len())
    }
}

/// Runs the comparison.
pub fn compare(options: &Options) -> Result<Tally> {
    let node = Fleet::temporary(&options.binary)?.node("node").start()?;
    let postgres = Postgres::start(&["fsync=off", "jit=off"])?;
    let minor_release = postgres.minor_release()?;
    let progress = Progress::start("comparing statements", options.statements);
    let tallies = parallel::map(
        0..options.statements.div_ceil(ROUND_STATEMENTS),
        parallel::connections(),
        |number| {
            let clients = [node.connect()?, postgres.connect()?];
            let mut round = Round {
                options,
                number,
                clients,
                minor_release,
                script: Vec::new(),
                tally: Tally::default(),
            };
            round.run(&progress).with_context(|| {
                format!(
                    "round {number}, after {:?}\n{}",
                    round.script.last(),
                    node.log()
                )
            })?;
            Ok(round.tally)
        },
    )?;
    Ok(tallies
        .into_iter()
        .fold(Tally::default(), |all, one| Tally {
            same_result: all.same_result + one.same_result,
            with_rows: all.with_rows + one.with_rows,
            same_error: all.same_error + one.same_error,
            undecided: all.undecided + one.undecided,
            too_slow: all.too_slow + one.too_slow,
            differences: [all.differences, one.differences].concat(),
        }))
}

/// Pairs are (Siding, PostgreSQL).
struct Round<'a> {
    options: &'a Options,
    number: u64,
    clients: [Client; 2],
    /// PostgreSQL's.
    minor_release: u32,
    /// The statements that made the tables what they are.
    script: Vec<String>,
    tally: Tally,
}

#[derive(Debug, PartialEq)]
struct Answer {
    /// The name and type of each column.
    columns: Vec<(String, String)>,
    rows: Rows,
    count: u64,
    /// After a write, the rows of its tables.
    contents: Rows,
}

/// An SQLSTATE and a message.
type Failure = (String, String);

impl Round<'_> {
    fn run(&mut self, progress: &Progress) -> Result<()> {
        let mut generator = Generator::new(self.options.seed, self.number);
        self.on_both(&format!(
            "CREATE SCHEMA round_{0}; SET search_path = round_{0}",
            self.number
        ))?;
        for statement in generator.schema() {
            self.script.push(statement.clone());
            self.on_both(&statement)?;
        }
        self.clients[1].batch_execute(&format!("ANALYZE {}", tables::NAMES.join(", ")))?;

        // Transactions span several statements, so that queries read both stored rows and uncommitted ones.
        self.on_both("BEGIN")?;
        for count in
            1..=ROUND_STATEMENTS.min(self.options.statements - self.number * ROUND_STATEMENTS)
        {
            self.judge(&generator.statement(), count)?;
            if count % 25 == 0 {
                self.on_both("COMMIT; BEGIN")?;
            }
            progress.advance(1);
        }
        self.on_both("ROLLBACK")?;
        self.run_joined_writes(&mut generator)
    }

    /// Each write is undone, so that all of them find the tables full of repeated values.
    fn run_joined_writes(&mut self, generator: &mut Generator) -> Result<()> {
        self.script = generator.joined_schema();
        self.on_both(&self.script.join("; "))?;
        self.clients[1].batch_execute(&format!("ANALYZE {}", joined_writes::NAMES.join(", ")))?;
        let schema_length = self.script.len();
        for count in 1..=JOINED_WRITES {
            self.on_both("BEGIN")?;
            self.judge(&generator.joined_write(), ROUND_STATEMENTS + count)?;
            self.on_both("ROLLBACK")?;
            self.script.truncate(schema_length);
        }
        Ok(())
    }

    fn on_both(&mut self, sql: &str) -> Result<()> {
        Ok(self
            .clients
            .iter_mut()
            .try_for_each(|client| client.batch_execute(sql))?)
    }

    fn judge(&mut self, statement: &Statement, count: u64) -> Result<()> {
        self.on_both("DEALLOCATE ALL; SAVEPOINT attempt")?;
        let mut theirs = answer(&mut self.clients[1], statement, TIME_LIMITS[1])?;
        let is_left_out = matches!(&theirs, Err((state, _)) if [TIMED_OUT, "0A000", "XX000"].contains(&state.as_str()));
        let ours = if is_left_out {
            None
        } else {
            Some(
                answer(&mut self.clients[0], statement, TIME_LIMITS[0])
                    .context(statement.to_string())?,
            )
        };
        // PostgreSQL 15.0 counts the rows that MERGE does nothing to. The tables are still compared.
        let is_miscounted = self.minor_release < 3
            && statement.sql.starts_with("MERGE")
            && statement.sql.contains("DO NOTHING");
        if is_miscounted && let (Some(Ok(ours)), Ok(theirs)) = (&ours, &mut theirs) {
            theirs.count = theirs.count.min(ours.count);
        }
        let is_data_error =
            |failure: &Failure| failure.0.starts_with("22") || failure.0.starts_with("21");
        match (&ours, &theirs) {
            (Some(Ok(ours)), Ok(theirs)) if ours == theirs => {
                self.tally.same_result += 1;
                self.tally.with_rows += u64::from(ours.count > 0);
                self.script.extend(
                    (!statement.written.is_empty()).then(|| format!("DEALLOCATE ALL; {statement}")),
                );
                return self.on_both("RELEASE attempt");
            }
            (Some(Err(ours)), Err(theirs)) if ours.0 == theirs.0 => self.tally.same_error += 1,
            // Rows that break different constraints may be met in any order.
            (Some(Err(ours)), Err(theirs))
                if ours.0.starts_with("23") && theirs.0.starts_with("23") =>
            {
                self.tally.undecided += 1
            }
            (Some(Err(failure)), _) | (_, Err(failure)) if is_data_error(failure) => {
                self.tally.undecided += 1
            }
            (None, _) => self.tally.undecided += 1,
            (Some(ours), _) => {
                let name = format!(
                    "seed-{}-round-{}-statement-{count}",
                    self.options.seed, self.number
                );
                match ours {
                    Err((state, _)) if state == TIMED_OUT => self.tally.too_slow += 1,
                    _ => self.tally.differences.push(format!(
                        "{name}: {statement}\n{}",
                        difference(ours, &theirs)
                    )),
                }
                if let Some(folder) = &self.options.scripts {
                    std::fs::create_dir_all(folder)?;
                    let script = format!(
                        "{};\nDEALLOCATE ALL;\n{statement};\n",
                        self.script.join(";\n")
                    );
                    std::fs::write(folder.join(name + ".sql"), script)?;
                }
            }
        }
        self.on_both("ROLLBACK TO attempt; RELEASE attempt")
    }
}

/// The outer error is one that ends the run, such as a lost connection.
fn answer(
    client: &mut Client,
    statement: &Statement,
    time_limit: &str,
) -> Result<Result<Answer, Failure>> {
    let mut attempt = || {
        let described = client.prepare(&statement.sql)?;
        let columns = described
            .columns()
            .iter()
            .map(|it| (it.name().to_owned(), it.type_().name().to_owned()))
            .collect();
        client.batch_execute(&format!("SET LOCAL statement_timeout = '{time_limit}'"))?;
        let (mut rows, count) = rows_of(client, &statement.to_string())?;
        client.batch_execute("SET LOCAL statement_timeout = 0")?;
        if !statement.is_ordered {
            rows.sort();
        }
        let mut contents = Vec::new();
        for table in &statement.written {
            contents.extend(rows_of(client, &format!("SELECT * FROM {table} ORDER BY id"))?.0);
        }
        Ok::<_, postgres::Error>(Answer {
            columns,
            rows,
            count,
            contents,
        })
    };
    match attempt() {
        Ok(answer) => Ok(Ok(answer)),
        Err(error) => match error.as_db_error() {
            Some(failure) => Ok(Err((
                failure.code().code().to_owned(),
                failure.message().to_owned(),
            ))),
            None => Err(error.into()),
        },
    }
}

type Rows = Vec<Vec<Option<String>>>;

/// The rows as text, and the number in the last command tag.
fn rows_of(client: &mut Client, sql: &str) -> Result<(Rows, u64), postgres::Error> {
    let (mut rows, mut count) = (Vec::new(), 0);
    for message in client.simple_query(sql)? {
        match message {
            SimpleQueryMessage::Row(row) => rows.push(
                (0..row.len())
                    .map(|index| row.get(index).map(str::to_owned))
                    .collect(),
            ),
            SimpleQueryMessage::CommandComplete(number) => count = number,
            _ => {}
        }
    }
    Ok((rows, count))
}

fn difference(ours: &Result<Answer, Failure>, theirs: &Result<Answer, Failure>) -> String {
    let place = |rows: fn(&Answer) -> &Rows| match (ours, theirs) {
        (Ok(ours), Ok(theirs)) => rows(ours)
            .iter()
            .zip(rows(theirs))
            .take_while(|(a, b)| a == b)
            .count(),
        _ => 0,
    };
    let describe = |side: &Result<Answer, Failure>| match (side, ours, theirs) {
        (Err((state, message)), ..) => format!("{state} {message}"),
        (Ok(answer), Ok(a), Ok(b)) if a.columns != b.columns => {
            format!("columns {:?}", answer.columns)
        }
        (Ok(answer), Ok(a), Ok(b)) if a.contents != b.contents => {
            format!("left {:?}", answer.contents.get(place(|it| &it.contents)))
        }
        (Ok(answer), ..) => format!(
            "{} rows, with {:?}",
            answer.count,
            answer.rows.get(place(|it| &it.rows))
        ),
    };
    format!(
        "  Siding:     {}\n  PostgreSQL: {}",
        describe(ours),
        describe(theirs)
    )
}
