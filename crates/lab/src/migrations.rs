//! Runs random migrations on a fleet whose tablets write offline, and compares the outcome with a
//! PostgreSQL that made the same writes before each migration.
//!
//! A late write must end as it does in PostgreSQL. It may be listed with its value instead only where
//! `ledger.rs` has a reason: PostgreSQL could not convert it either or would lose a part of it, its column was dropped, the
//! conversion cannot be run again, or its parent's key was changed. So must a write that came after a rewrite had read its
//! column, once that is dropped.
//!
//! A run has a few rounds. In each, the depots sync, some tablets sync and then write, and one or two
//! nodes run some steps of a migration under random settings. So a write can be several rounds late.
//! `live.rs` then runs migrations of several statements on the same fleet, while it is connected.

mod kinds;
mod ledger;
mod live;
mod nodes;
mod schema;
mod verdict;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use postgres::Client;
use rand::prelude::*;
use siding_fleet::Postgres;

use crate::parallel;
use crate::progress::Progress;
use ledger::{Cell, CellWrite, Ledger, Write};
use nodes::{Name, Nodes, TABLETS, attempt, rows, rows_by_id};
use schema::{Effect, Schema, Step};

const ROUNDS: usize = 4;
const FIRST_ROWS: i32 = 12;

/// What a set of runs takes.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The node binary to test.
    #[arg(long, value_name = "PATH", default_value = "target/release/siding")]
    pub binary: PathBuf,
    /// The first run's seed, which fixes its statements.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    pub runs: u64,
    /// How many fleets to run at once.
    #[arg(long, default_value_t = 4)]
    pub jobs: usize,
}

/// How the runs fared.
#[derive(Default)]
pub struct Tally {
    /// The steps of migrations that were run.
    pub steps: u64,
    /// The steps that the node refused, mostly since a value of its own did not convert.
    pub refused: u64,
    /// The tablets' writes that ended as in PostgreSQL.
    pub kept: u64,
    /// The values that rightly ended in `siding.conflicts`.
    pub listed: u64,
    /// For each seed that failed, what was wrong and the statements that led to it.
    pub failures: BTreeMap<u64, String>,
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if let Some((seed, failure)) = self.failures.first_key_value() {
            writeln!(formatter, "seed {seed}:\n{failure}\n")?;
        }
        for (seed, failure) in &self.failures {
            writeln!(
                formatter,
                "seed {seed}: {}",
                failure.lines().last().unwrap_or_default()
            )?;
        }
        writeln!(formatter, "steps run:        {}", self.steps)?;
        writeln!(formatter, "steps refused:    {}", self.refused)?;
        writeln!(formatter, "writes kept:      {}", self.kept)?;
        writeln!(formatter, "values listed:    {}", self.listed)?;
        writeln!(formatter, "seeds that fail:  {}", self.failures.len())
    }
}

/// Runs every seed.
pub fn run(options: &Options) -> Result<Tally> {
    let postgres = Postgres::start(&["fsync=off", "jit=off", "TimeZone=UTC"])?;
    let progress = Progress::start("migrating fleets", options.runs);
    let seeds = options.seed..options.seed + options.runs;
    let tallies = parallel::map(seeds, options.jobs, |seed| {
        let tally = run_seed(options, &postgres, seed).with_context(|| format!("seed {seed}"));
        progress.advance(1);
        tally
    })?;
    let mut all = Tally::default();
    for tally in tallies {
        all.steps += tally.steps;
        all.refused += tally.refused;
        all.kept += tally.kept;
        all.listed += tally.listed;
        all.failures.extend(tally.failures);
    }
    Ok(all)
}

fn run_seed(options: &Options, postgres: &Postgres, seed: u64) -> Result<Tally> {
    let mut random = StdRng::seed_from_u64(seed);
    let schema = Schema::random(&mut random);
    let mut setup = schema.creation();
    for id in 1..=FIRST_ROWS {
        let region = 3 + id % 2;
        let values = schema.writable().into_iter();
        let values = Vec::from_iter(values.map(|it| schema.literal(it, false, &mut random)));
        setup += &format!(
            ";\nINSERT INTO items VALUES ({id}, {region}, {}); INSERT INTO visits VALUES ({id}, {region}, {})",
            values.join(", "),
            1 + id % 6
        );
    }
    let mut oracle = postgres.connect()?;
    oracle.batch_execute(&format!(
        "CREATE SCHEMA seed_{seed}; SET search_path = seed_{seed}; {setup}"
    ))?;
    setup += "; SELECT siding.set_scope_column('items', 'region'), siding.set_scope_column('visits', 'region')";

    let mut run = Run {
        nodes: Nodes::start(&options.binary, &setup)?,
        script: vec![format!("depot: {setup}")],
        random,
        schema,
        oracle,
        ledger: Ledger::default(),
        put_off: BTreeMap::new(),
        last_id: FIRST_ROWS,
        problems: Vec::new(),
        tally: Tally::default(),
    };
    let played = run.play();
    if let Err(error) = played.and_then(|()| live::run(&run.nodes, seed, &mut run.script)) {
        run.problems.push(format!("{error:#}"));
    }
    if !run.problems.is_empty() {
        let failure = [run.script, run.problems].concat().join("\n");
        run.tally.failures.insert(seed, failure);
    }
    run.oracle
        .batch_execute(&format!("DROP SCHEMA seed_{seed} CASCADE"))?;
    Ok(run.tally)
}

struct Run {
    random: StdRng,
    schema: Schema,
    nodes: Nodes,
    oracle: Client,
    ledger: Ledger,
    /// Writes that PostgreSQL has made, and that a tablet makes only just before it next syncs.
    put_off: BTreeMap<Name, Vec<String>>,
    last_id: i32,
    script: Vec<String>,
    problems: Vec<String>,
    tally: Tally,
}

impl Run {
    fn play(&mut self) -> Result<()> {
        for round in 0..ROUNDS {
            self.sync_depots()?;
            for tablet in TABLETS {
                if round == 0 || self.random.random_bool(0.4) {
                    self.sync_tablet(tablet)?;
                    self.write_offline(tablet)?;
                }
            }
            self.migrate()?;
            if self.random.random_bool(0.1) {
                let name = *self
                    .nodes
                    .nodes
                    .keys()
                    .choose(&mut self.random)
                    .expect("there are some");
                self.script.push(format!("{name} is killed"));
                self.nodes.crash(name)?;
            }
        }
        // The depots may hear of the late writes before they hear of each other's steps, or after.
        if self.random.random() {
            self.sync_depots()?;
        }
        for _ in 0..2 {
            for tablet in TABLETS {
                self.sync_tablet(tablet)?;
            }
            self.sync_depots()?;
        }
        self.nodes
            .sync(&["tablet3", "tablet4", "depot2", "regional"])?;
        // It merges everything at once.
        self.nodes.enrol("newcomer", "depot", "")?;
        self.judge()
    }

    fn sync_depots(&mut self) -> Result<()> {
        self.script.push("the depots sync".into());
        for write in self.ledger.writes().filter(|it| !it.known_to.is_empty()) {
            write.known_to.extend(["depot", "depot2"]);
            write
                .known_to
                .extend((write.region == 3).then_some("regional"));
        }
        self.nodes.sync(&["regional", "depot2"])
    }

    fn sync_tablet(&mut self, (name, region, depot): (Name, i32, Name)) -> Result<()> {
        for sql in self.put_off.remove(name).unwrap_or_default() {
            self.nodes.rows(name, &sql)?;
        }
        self.script.push(format!("{name} syncs"));
        for write in self.ledger.writes().filter(|it| it.region == region) {
            write.known_to.insert(depot);
        }
        self.nodes.sync(&[name])
    }

    /// Each row has one writer, so that no write beats another: a depot for one id in three, and
    /// otherwise the tablet of its region. A row that may be listed is left alone.
    fn choose_item(&mut self, condition: &str) -> Result<Option<i32>> {
        let items = rows_by_id(
            &mut self.oracle,
            &format!("SELECT id FROM items WHERE {condition}"),
        )?;
        let items = items
            .into_keys()
            .filter(|row| !self.ledger.is_excused(*row));
        Ok(items.choose(&mut self.random))
    }

    fn write_offline(&mut self, (name, region, _): (Name, i32, Name)) -> Result<()> {
        let mut made = Vec::new();
        for _ in 0..10 {
            let item = self.choose_item(&format!("region = {region} AND id % 3 > 0"))?;
            let sql = match (self.random.random_range(0..20), item) {
                (0, Some(item)) => self.delete_item(item)?,
                (1..10, Some(item)) => self.update_item(item, name, region)?,
                (10..15, _) => self.insert_visit(region)?,
                _ => self.insert_item(name, region)?,
            };
            made.extend(sql);
        }
        self.script
            .extend(made.iter().map(|sql| format!("{name}: {sql}")));
        // By the clock, these writes come before the migration or after it.
        if self.random.random() {
            self.put_off.insert(name, made);
        } else {
            self.nodes.rows(name, &made.join("; "))?;
        }
        Ok(())
    }

    fn new_id(&mut self) -> i32 {
        self.last_id += if self.last_id % 3 == 2 { 2 } else { 1 };
        self.last_id
    }

    fn literal(&mut self, column: usize) -> String {
        let is_awkward = self.random.random_bool(0.15);
        self.schema.literal(column, is_awkward, &mut self.random)
    }

    /// This and the like make a write in PostgreSQL, and give its SQL unless it failed there.
    fn insert_item(&mut self, tablet: Name, region: i32) -> Result<Option<String>> {
        let id = self.new_id();
        let columns = self.schema.writable();
        let values = Vec::from_iter(columns.iter().map(|it| self.literal(*it))).join(", ");
        let names =
            Vec::from_iter(columns.iter().map(|it| &*self.schema.columns[*it].name)).join(", ");
        let sql =
            format!("INSERT INTO items (id, region, {names}) VALUES ({id}, {region}, {values})");
        if attempt(&mut self.oracle, &sql)?.is_some() {
            return Ok(None);
        }
        self.ledger.inserts.insert(id, Write::new(region));
        for column in columns {
            let written = self.note_write(id, column, region)?;
            written.is_blank = written.is_null;
            if !written.is_blank {
                self.ledger.note_change((id, column), tablet);
            }
        }
        Ok(Some(sql))
    }

    fn update_item(&mut self, id: i32, tablet: Name, region: i32) -> Result<Option<String>> {
        let column = *self
            .schema
            .writable()
            .choose(&mut self.random)
            .expect("some are kept");
        let value = self.literal(column);
        let name = &self.schema.columns[column].name;
        let query = format!("SELECT {name} FROM items WHERE id = {id}");
        let before = rows(&mut self.oracle, &query)?;
        let sql = format!("UPDATE items SET {name} = {value} WHERE id = {id}");
        if attempt(&mut self.oracle, &sql)?.is_some() {
            return Ok(None);
        }
        if rows(&mut self.oracle, &query)? != before {
            self.note_write(id, column, region)?;
            self.ledger.note_change((id, column), tablet);
        }
        Ok(Some(sql))
    }

    fn delete_item(&mut self, id: i32) -> Result<Option<String>> {
        let sql = format!("DELETE FROM items WHERE id = {id}");
        self.oracle.batch_execute(&sql)?;
        self.ledger.inserts.remove(&id);
        self.ledger.cells.retain(|(row, _), _| *row != id);
        Ok(Some(sql))
    }

    fn insert_visit(&mut self, region: i32) -> Result<Option<String>> {
        let sites = rows_by_id(&mut self.oracle, "SELECT id FROM sites")?;
        let site = sites
            .into_keys()
            .choose(&mut self.random)
            .context("the sites are gone")?;
        let id = self.new_id();
        let sql = format!("INSERT INTO visits VALUES ({id}, {region}, {site})");
        self.oracle.batch_execute(&sql)?;
        self.ledger.visits.insert(id, Write::new(region));
        Ok(Some(sql))
    }

    fn note_write(&mut self, id: i32, column: usize, region: i32) -> Result<&mut CellWrite> {
        let written = CellWrite {
            write: Write::new(region),
            is_null: self.copy_value((id, column))?,
            is_blank: false,
        };
        let entry = self.ledger.cells.entry((id, column));
        Ok(entry.insert_entry(written).into_mut())
    }

    /// Keeps what a listing of this cell must show, and tells whether that is NULL. The value is copied
    /// with its type, so that it follows the renames of labels.
    fn copy_value(&mut self, (id, column): Cell) -> Result<bool> {
        let name = &self.schema.columns[column].name;
        let copying = format!(
            "DROP TABLE IF EXISTS copy_{id}_{column};
            CREATE TABLE copy_{id}_{column} AS SELECT {name} AS value FROM items WHERE id = {id};
            TABLE copy_{id}_{column}"
        );
        Ok(rows(&mut self.oracle, &copying)? == [[None]])
    }

    fn migrate(&mut self) -> Result<()> {
        let choices: [&[Name]; 6] = [
            &["depot"],
            &["depot"],
            &["depot2"],
            &["depot2"],
            &["depot", "depot2"],
            &["depot2", "depot"],
        ];
        let mut runners = choices
            .choose(&mut self.random)
            .expect("there are some")
            .to_vec();
        let may_write = runners.len() == 1;
        for runner in &runners {
            self.nodes.take_schema(runner)?;
        }
        for _ in 0..self.random.random_range(2..8) {
            let step = self.schema.step(may_write, &mut self.random);
            let settings = kinds::settings(&mut self.random);
            let sql = format!("BEGIN; {settings}{}; COMMIT", step.sql);
            let refusal = attempt(&mut self.nodes.connect(runners[0])?, &sql)?;
            self.script.push(format!(
                "{}: {sql} -- {}",
                runners[0],
                refusal.as_deref().unwrap_or("done")
            ));
            if refusal.is_some() {
                self.tally.refused += 1;
                continue;
            }
            // The second depot may fall behind, and then runs no more steps.
            if let Some(&second) = runners.get(1) {
                let stops = self.random.random_bool(0.15);
                if stops || attempt(&mut self.nodes.connect(second)?, &sql)?.is_some() {
                    runners.pop();
                } else {
                    self.script.push(format!("{second}: the same"));
                }
            }
            self.follow_step(&step, &settings, &runners)?;
            self.schema = step.schema;
            self.tally.steps += 1;
            self.write_on(runners[0], runners.len() == 1)?;
        }
        Ok(())
    }

    /// A write under the new schema. While both depots migrate, it would be late for the other.
    fn write_on(&mut self, depot: Name, is_alone: bool) -> Result<()> {
        let item = self.choose_item("id % 3 = 0 AND region = 3")?;
        let Some(item) = item.filter(|_| is_alone) else {
            return Ok(());
        };
        let column = *self
            .schema
            .writable()
            .choose(&mut self.random)
            .expect("some are kept");
        let value = self.schema.literal(column, false, &mut self.random);
        let name = &self.schema.columns[column].name;
        let sql = format!("UPDATE items SET {name} = {value} WHERE id = {item}");
        let query = format!("SELECT {name} FROM items WHERE id = {item}");
        let before = rows(&mut self.oracle, &query)?;
        if attempt(&mut self.oracle, &sql)?.is_none() {
            self.script.push(format!("{depot}: {sql}"));
            self.nodes.rows(depot, &sql)?;
            if rows(&mut self.oracle, &query)? != before {
                self.copy_value((item, column))?;
                self.ledger.note_change((item, column), depot);
            }
        }
        Ok(())
    }

    /// Runs a step in PostgreSQL, and notes what it means for the writes that are late for it.
    fn follow_step(&mut self, step: &Step, settings: &str, runners: &[Name]) -> Result<()> {
        let keys = "SELECT id, site FROM visits";
        let keys_before = rows_by_id(&mut self.oracle, keys)?;
        let sql = format!(
            "{settings}{}",
            step.oracle_sql.as_ref().unwrap_or(&step.sql)
        );
        let mut stored_anew = Vec::new();
        if let Effect::Convert { column, .. } = step.effect {
            self.ledger.widen(column);
            stored_anew = self.cut_texts((step, settings), column, runners)?;
        }
        if let Some(refusal) = attempt(&mut self.oracle, &format!("BEGIN; {sql}; ROLLBACK"))? {
            self.clear_obstacles(step, &sql, &refusal)?;
        }
        if let Effect::Convert { column, .. } = step.effect {
            stored_anew.extend(self.round_values((step, settings), column, runners)?);
        }
        self.oracle
            .batch_execute(&format!("BEGIN; {sql}; COMMIT"))?;

        self.ledger.note(step.effect, runners);
        stored_anew.extend(self.ledger.rewritten_by(step.effect, runners));
        for cell in stored_anew {
            let is_null = self.copy_value(cell)?;
            self.ledger
                .cells
                .entry(cell)
                .and_modify(|it| it.is_null = is_null);
        }
        if let Effect::Renumber { inserts } = step.effect {
            let mut moved = rows_by_id(&mut self.oracle, keys)?;
            moved.retain(|visit, key| keys_before[visit] != *key);
            self.ledger
                .note_renumbering(&Vec::from_iter(moved.into_keys()), inserts, runners);
        }
        Ok(())
    }

    /// Takes out of PostgreSQL the late texts that a step's cast would cut short, which must be listed whole. Gives the
    /// cells that it cuts because a runner has seen them.
    fn cut_texts(
        &mut self,
        (step, settings): (&Step, &str),
        column: usize,
        runners: &[Name],
    ) -> Result<Vec<Cell>> {
        let name = &step.schema.columns[column].name;
        let (to, mut seen) = (step.schema.columns[column].kind, Vec::new());
        if !kinds::is_string(to) || !step.sql.ends_with(&format!("USING {name}::{to}")) {
            return Ok(seen);
        }
        let query =
            format!("SELECT id FROM items WHERE rtrim({name}::{to}) <> rtrim({name}::varchar)");
        self.oracle.batch_execute(&format!("BEGIN; {settings}"))?;
        let too_long = rows_by_id(&mut self.oracle, &query)?;
        self.oracle.batch_execute("COMMIT")?;
        for cell @ (id, _) in too_long.into_keys().map(|id| (id, column)) {
            if self.ledger.excused.contains(&cell) {
                continue;
            }
            let written = self.ledger.cells.get(&cell);
            if written.is_some_and(|it| it.write.is_late_for_all(runners)) {
                self.oracle
                    .batch_execute(&format!("UPDATE items SET {name} = NULL WHERE id = {id}"))?;
                self.ledger.lose(cell, false);
            } else {
                seen.push(cell);
            }
        }
        Ok(seen)
    }

    /// Notes the late values of which a step loses a part. They must read as in PostgreSQL, and be listed whole. Gives
    /// the cells that it masks, and so stores anew, because a runner has seen them.
    fn round_values(
        &mut self,
        (step, settings): (&Step, &str),
        column: usize,
        runners: &[Name],
    ) -> Result<Vec<Cell>> {
        let (name, mut seen) = (&step.schema.columns[column].name, Vec::new());
        let Some(loss) = &step.loss else {
            return Ok(seen);
        };
        let query = format!("SELECT id FROM items WHERE {}", loss.replace('$', name));
        self.oracle.batch_execute(&format!("BEGIN; {settings}"))?;
        let rounded = rows_by_id(&mut self.oracle, &query)?;
        self.oracle.batch_execute("COMMIT")?;
        for cell in rounded.into_keys().map(|id| (id, column)) {
            if self.ledger.excused.contains(&cell) {
                continue;
            }
            let written = self.ledger.cells.get(&cell);
            if written.is_some_and(|it| it.write.is_late_for_all(runners) && !it.is_blank) {
                self.ledger.lose(cell, false);
                self.ledger.rounded.insert(cell);
            } else if step.is_masking {
                seen.push(cell);
            }
        }
        Ok(seen)
    }

    /// Takes out of PostgreSQL the values that stop a step there. The node had not seen them.
    fn clear_obstacles(&mut self, step: &Step, sql: &str, refusal: &str) -> Result<()> {
        let Effect::Convert { column, .. } = step.effect else {
            bail!("PostgreSQL refuses the step: {refusal}");
        };
        let generated_from = step.schema.columns[column].input;
        let name = &self.schema.columns[generated_from.unwrap_or(column)].name;
        for id in rows_by_id(&mut self.oracle, "SELECT id FROM items")?.into_keys() {
            let trial = format!("BEGIN; DELETE FROM items WHERE id <> {id}; {sql}; ROLLBACK");
            if attempt(&mut self.oracle, &trial)?.is_none() {
                continue;
            }
            self.script
                .push(format!("PostgreSQL cannot convert {name} of item {id}"));
            self.oracle
                .batch_execute(&format!("UPDATE items SET {name} = NULL WHERE id = {id}"))?;
            self.ledger.lose((id, column), step.is_narrowing);
            self.ledger
                .excused
                .extend(generated_from.map(|input| (id, input)));
        }
        Ok(())
    }
}
