//! The application's workload: half inserts, 45% updates of one to three columns, and 5% deletes.
//!
//! One transaction in a hundred changes 50 rows, and the others one to six. Keys have a Zipf distribution, with the
//! popular rows scattered through history. A row that is written again is not counted again, so that 300,000 changed
//! rows are that many different rows, and the repeats come on top.
//!
//! The crews of one node keep to different [`Lane`]s, so that the record need not know the order of their
//! commits. Crews on different nodes do write the same rows, and their writes conflict. They work one after the other,
//! or share a [`Logbook`].

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::BufRead;

use anyhow::{Context, Result, bail, ensure};
use postgres::{Client, SimpleQueryMessage};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use super::record::Edit;
use super::schema::{self, Key, Kind, Table};
use super::values::{self, Moment};
use super::{Dataset, Logbook, NULL, Place, Record, Region, TABLES, UNSCOPED, hash, line};
use crate::progress::Progress;

const ZIPF_EXPONENT: f64 = 0.9;
/// A prime above any table's size, so that multiplying by it shuffles a table's rows.
const SHUFFLE: u64 = 2_654_435_761;
/// How many keys to draw in search of an unchanged row, before inserting one instead.
const DRAWS: usize = 200;

/// The starting rows that a crew may change: those whose index leaves `number` when divided by `of`.
#[derive(Clone, Copy)]
pub struct Lane {
    pub number: u64,
    pub of: u64,
}

impl Lane {
    /// Every row.
    pub const ONLY: Self = Self { number: 0, of: 1 };
}

/// A statement that has not been sent yet. An insert learns its key from the answer.
enum Statement {
    Insert { table: usize, cells: Vec<String> },
    Edit(Place, Edit),
}

fn without_descriptions(
    answers: &[SimpleQueryMessage],
) -> impl Iterator<Item = &SimpleQueryMessage> {
    let is_description = |it: &&_| matches!(it, SimpleQueryMessage::RowDescription(_));
    answers.iter().filter(move |it| !is_description(it))
}

/// The key of a row that has these other `cells`.
fn find_key(client: &mut Client, table: &Table, cells: &[String]) -> Result<Option<String>> {
    let mut found = None;
    for row in client
        .copy_out(&format!("COPY {} TO STDOUT", table.name))?
        .lines()
    {
        let row = row?;
        let key = row.split('\t').next().unwrap_or_default();
        if line(key, cells) == row {
            found = Some(key.to_owned());
        }
    }
    Ok(found)
}

/// One stream of transactions in one region.
pub struct Crew<'a> {
    dataset: &'a Dataset,
    number: u64,
    region: Region,
    lane: Lane,
    /// Its node's earlier work, if a merge may arrive while this crew is working.
    earlier: Option<&'a Record>,
    logbook: Option<&'a Logbook>,
    random: SmallRng,
    now: Moment,
    tables: WeightedIndex<u64>,
    leaves: WeightedIndex<u64>,
    record: Record,
    sql: String,
    statements: Vec<Statement>,
    codes_made: u64,
    last_insert: Option<(Region, usize, String)>,
}

impl<'a> Crew<'a> {
    /// No two crews of a data set may have the same `number`.
    pub fn new(dataset: &'a Dataset, number: u64, region: Region, lane: Lane) -> Self {
        let weights = |wanted: fn(&Table) -> bool| {
            let ours = |table: &Table| table.is_scoped() == (region != UNSCOPED) && wanted(table);
            let weights = TABLES
                .iter()
                .map(|table| if ours(table) { table.weight } else { 0 });
            WeightedIndex::new(weights).expect("there are scoped and unscoped leaves")
        };
        Self {
            dataset,
            number,
            region,
            lane,
            earlier: None,
            logbook: None,
            random: SmallRng::seed_from_u64(hash((dataset.seed, number))),
            now: dataset.calendar().moment(1.0),
            tables: weights(|_| true),
            leaves: weights(Table::is_leaf),
            record: Record::default(),
            sql: String::new(),
            statements: Vec::new(),
            codes_made: 0,
            last_insert: None,
        }
    }

    /// Works on top of `earlier`, and does not mind if a row turns out to have been deleted by someone else.
    pub fn after(self, earlier: &'a Record) -> Self {
        Self {
            earlier: Some(earlier),
            ..self
        }
    }

    /// Enters its edits in `logbook`, if there is one.
    pub fn sharing(self, logbook: Option<&'a Logbook>) -> Self {
        Self { logbook, ..self }
    }

    /// What it has committed.
    pub fn into_record(mut self) -> Record {
        assert!(
            self.statements.is_empty(),
            "a planned transaction was not committed"
        );
        self.record.last_inserts.extend(self.last_insert);
        self.record
    }

    /// How many rows it has written so far, counting a row again each time.
    pub fn writes(&self) -> u64 {
        self.record.writes
    }

    /// Changes exactly `rows` rows. The last is an insert, by which a query can tell that all has arrived.
    pub(crate) fn work(
        &mut self,
        client: &mut Client,
        rows: u64,
        progress: &Progress,
    ) -> Result<()> {
        let mut left = rows;
        while left > 0 {
            let size = self.usual_size().min(left);
            left -= size;
            self.plan(size - u64::from(left == 0));
            if left == 0 {
                self.plan_insert();
            }
            self.commit(client)?;
            progress.advance(size);
        }
        Ok(())
    }

    /// How many rows the next transaction of the usual mix changes.
    pub fn usual_size(&mut self) -> u64 {
        if self.random.random_ratio(1, 100) {
            50
        } else {
            self.random.random_range(1..=6)
        }
    }

    /// Adds changes of this many rows to its next transaction.
    pub fn plan(&mut self, rows: u64) {
        for _ in 0..rows {
            let planned = match self.random.random_range(0..100) {
                0..45 => self.plan_update(),
                45..50 => self.plan_delete(),
                _ => false,
            };
            if !planned {
                self.plan_insert();
            }
        }
    }

    /// Adds an insert to its next transaction.
    pub fn plan_insert(&mut self) {
        let position = self.random.sample(&self.tables);
        let table = &TABLES[position];
        let cells: Vec<_> = table
            .columns
            .iter()
            .map(|column| self.draw(column.kind))
            .collect();
        let key = if table.key == Key::Uuid {
            literal(&values::uuid(&mut self.random))
        } else {
            "DEFAULT".into()
        };
        let literals: Vec<_> = cells.iter().map(|cell| literal(cell)).collect();
        let sql = format!(
            "INSERT INTO {} VALUES ({key}, {}) RETURNING id",
            table.name,
            literals.join(", ")
        );
        self.push(
            sql,
            Statement::Insert {
                table: position,
                cells,
            },
        );
    }

    /// Commits what has been planned, as one transaction.
    pub fn commit(&mut self, client: &mut Client) -> Result<()> {
        let Some(logbook) = self.logbook else {
            return Self::commit_together(client, &mut [self]);
        };
        let edits = self.statements.iter().filter_map(|it| match it {
            Statement::Edit(place, edit) => Some((*place, edit.clone())),
            Statement::Insert { .. } => None,
        });
        logbook.enter(edits.collect(), || {
            Self::commit_together(client, &mut [self])
        })
    }

    /// Commits what several crews have planned, as one transaction.
    pub fn commit_together(client: &mut Client, crews: &mut [&mut Self]) -> Result<()> {
        let sql: String = crews.iter().map(|crew| crew.sql.as_str()).collect();
        let answers = client.simple_query(&sql).with_context(|| sql.clone())?;
        let mut answers = without_descriptions(&answers);
        crews[0].record.transactions += 1;
        crews
            .iter_mut()
            .try_for_each(|crew| crew.take_answers(&mut answers, crew.earlier.is_some()))
            .context(sql)
    }

    /// Follows a [`Self::commit`] whose answer was lost. Commits the transaction, unless its new rows show that it has been.
    pub fn commit_in_doubt(&mut self, client: &mut Client) -> Result<()> {
        let mut keys = Vec::new();
        for statement in &self.statements {
            if let Statement::Insert { table, cells } = statement {
                keys.push(find_key(client, &TABLES[*table], cells)?);
            }
        }
        if keys.iter().all(Option::is_none) {
            // Edits alone may be sent twice, but a delete then finds no row.
            let answers = client.simple_query(&self.sql)?;
            self.take_answers(&mut without_descriptions(&answers), keys.is_empty())?;
        } else {
            let mut keys = keys.into_iter();
            self.sql.clear();
            for statement in std::mem::take(&mut self.statements) {
                if let Statement::Insert { table, cells } = statement {
                    let key = keys.next().flatten().context("a transaction is torn")?;
                    self.note_insert(table, &key, &cells);
                }
                self.record.writes += 1;
            }
        }
        self.record.transactions += 1;
        Ok(())
    }

    /// A query that counts 1 wherever its latest insert has arrived.
    pub fn latest_insert_query(&self) -> Option<String> {
        self.last_insert
            .as_ref()
            .map(|(_, table, key)| super::verify::row_query(*table, key))
    }

    fn take_answers<'m>(
        &mut self,
        answers: &mut impl Iterator<Item = &'m SimpleQueryMessage>,
        may_miss_rows: bool,
    ) -> Result<()> {
        self.sql.clear();
        let pause = 0..self.dataset.calendar().longest_pause;
        self.now = self.now.plus(self.random.random_range(pause));
        for statement in std::mem::take(&mut self.statements) {
            if let Statement::Insert { table, cells } = statement {
                let Some(SimpleQueryMessage::Row(row)) = answers.next() else {
                    bail!("an insert returned no row")
                };
                let key = row.try_get(0)?.context("an insert returned no key")?;
                self.note_insert(table, key, &cells);
            }
            let Some(&SimpleQueryMessage::CommandComplete(rows)) = answers.next() else {
                bail!("an answer is missing")
            };
            ensure!(
                rows == 1 || rows == 0 && may_miss_rows,
                "a statement on one key changed {rows} rows"
            );
            self.record.writes += rows;
        }
        Ok(())
    }

    fn note_insert(&mut self, table: usize, key: &str, cells: &[String]) {
        let lines = self.record.inserts.entry((table, self.region)).or_default();
        lines.push(line(key, cells));
        self.last_insert = Some((self.region, table, key.into()));
    }

    /// The first draw of a row that has changed before is written as well, but does not count.
    fn plan_update(&mut self) -> bool {
        let mut repeated = false;
        for _ in 0..DRAWS {
            let table = self.random.sample(&self.tables);
            let Some(place) = self.popular_row(table, "update") else {
                continue;
            };
            let fresh = !self.record.edits.contains_key(&place);
            if (fresh || !repeated)
                && let Some(cells) = self.current_cells(place)
            {
                self.plan_update_of(place, &cells);
                if fresh {
                    return true;
                }
                repeated = true;
            }
        }
        false
    }

    fn plan_update_of(&mut self, place: Place, cells: &[String]) {
        let columns = TABLES[place.table].columns;
        let count = self.random.random_range(1..=3);
        let updated = (0..columns.len()).filter(|&it| self.dataset.is_updated(place.table, it));
        let mut written = BTreeMap::new();
        for column in updated.choose_multiple(&mut self.random, count) {
            // Writing the value that is already there would not count as a write in a merge.
            let mut values = std::iter::repeat_with(|| self.draw(columns[column].kind));
            written.extend(
                values
                    .find(|value| *value != cells[column])
                    .map(|value| (column, value)),
            );
        }
        let set = |(&column, value): (&usize, &String)| {
            format!("{} = {}", columns[column].name, literal(value))
        };
        let assignments = written.iter().map(set).collect::<Vec<_>>().join(", ");
        self.push_edit(
            format!("UPDATE {} SET {assignments}", TABLES[place.table].name),
            place,
            Edit::Updated(written),
        );
    }

    fn plan_delete(&mut self) -> bool {
        for _ in 0..DRAWS {
            let table = self.random.sample(&self.leaves);
            if let Some(place) = self.popular_row(table, "delete")
                && !self.record.edits.contains_key(&place)
                && self.current_cells(place).is_some()
            {
                self.push_edit(
                    format!("DELETE FROM {}", TABLES[table].name),
                    place,
                    Edit::Deleted,
                );
                return true;
            }
        }
        false
    }

    fn push_edit(&mut self, command: String, place: Place, edit: Edit) {
        self.push(
            format!("{command} WHERE id = '{}'", self.dataset.key(place)),
            Statement::Edit(place, edit.clone()),
        );
        self.record.edit(place, edit);
    }

    fn push(&mut self, sql: String, statement: Statement) {
        writeln!(self.sql, "{sql};").expect("a string takes any text");
        self.statements.push(statement);
    }

    /// A row of its lane, if the table has any. Different rows are popular for different purposes.
    fn popular_row(&mut self, table: usize, purpose: &str) -> Option<Place> {
        let rows = self.dataset.rows[table]
            .saturating_sub(self.lane.number)
            .div_ceil(self.lane.of);
        let index = popular(rows, hash((table, purpose)), &mut self.random)? * self.lane.of
            + self.lane.number;
        Some(Place {
            table,
            region: self.region,
            index,
        })
    }

    fn current_cells(&self, place: Place) -> Option<Vec<String>> {
        let mut records = self.earlier.into_iter().chain([&self.record]);
        records.try_fold(self.dataset.cells(place), |cells, record| {
            record.apply(place, cells)
        })
    }

    fn draw(&mut self, kind: Kind) -> String {
        let random = &mut self.random;
        match kind {
            Kind::Region => self.region.to_string(),
            Kind::Code(prefix) => {
                self.codes_made += 1;
                format!("{prefix}-C{}-{:06}", self.number, self.codes_made)
            }
            Kind::Parent(table) => {
                // Half of the new rows belong to the job in hand.
                let latest = self
                    .record
                    .inserted(schema::position(table), self.region)
                    .last();
                match latest.and_then(|line| line.split('\t').next()) {
                    Some(key) if random.random() => key.into(),
                    _ => self.dataset.pick_key(table, self.region, |rows| {
                        popular(rows, 0, random).unwrap_or(0)
                    }),
                }
            }
            Kind::Reference(table) => self
                .dataset
                .pick_key(table, self.region, |rows| random.random_range(0..rows)),
            _ => values::draw(kind, self.now, &self.dataset.vocabulary, random),
        }
    }
}

/// A number below `rows`, if there is one. `offset` decides which are the popular ones.
fn popular(rows: u64, offset: u64, random: &mut SmallRng) -> Option<u64> {
    let rank = random.sample(Zipf::new(rows as f64, ZIPF_EXPONENT).ok()?) as u64;
    Some((rank * SHUFFLE + offset % rows) % rows)
}

pub(super) fn literal(cell: &str) -> String {
    if cell == NULL {
        "NULL".into()
    } else {
        format!("'{cell}'")
    }
}
