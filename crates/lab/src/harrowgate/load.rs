//! Creates the schema and copies the starting rows in, over several connections.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result};
use postgres::{Client, NoTls};

use super::schema::{self, Key, Table};
use super::{Dataset, Place, Region, TABLES, parts};
use crate::parallel;
use crate::progress::Progress;

/// The rows of one COPY, and so of one transaction.
const COPY_ROWS: u64 = 100_000;

/// The tables that age, each with the column that has its time and the rows that stay however old.
const RETENTION: [(&str, &str, Option<&str>); 14] = [
    ("shifts", "started_at", None),
    ("incidents", "happened_at", None),
    ("vehicle_checks", "checked_at", None),
    ("calibrations", "calibrated_at", None),
    ("possessions", "taken_at", None),
    ("speed_restrictions", "imposed_at", None),
    ("inspections", "started_at", None),
    ("asset_examinations", "examined_at", None),
    ("rail_temperatures", "taken_at", None),
    ("vegetation_surveys", "surveyed_at", None),
    ("stock_movements", "moved_at", None),
    ("purchase_orders", "ordered_at", None),
    ("defects", "found_at", Some("status <> 'closed'")),
    ("work_orders", "due_on", Some("status <> 'closed'")),
];

/// What is being loaded. Only Siding has scopes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Siding,
    /// With retention rules, under which no period closes during a run.
    AgeingSiding,
    Postgres,
}

impl Target {
    /// The statements that set up an empty database.
    pub fn schema(self) -> Vec<String> {
        let scopes = TABLES
            .iter()
            .filter_map(Table::scope_call)
            .filter(|_| self != Self::Postgres);
        let retention =
            (RETENTION.iter().map(retention_call)).filter(|_| self == Self::AgeingSiding);
        schema::definitions()
            .chain(scopes)
            .chain(retention)
            .collect()
    }
}

pub(super) fn ages_by(table: &str, column: &str) -> bool {
    RETENTION.iter().any(|it| (it.0, it.1) == (table, column))
}

fn retention_call((table, column, unless): &(&str, &str, Option<&str>)) -> String {
    let unless = unless.map(|it| format!(", $${it}$$")).unwrap_or_default();
    // The rows have fixed dates, which begin three weeks after this one.
    let keep = "greatest(current_date - date '2026-11-16', 21) * interval '1 day'";
    format!("SELECT siding.set_retention('{table}', {keep}, '{column}'{unless})")
}

impl Dataset {
    /// Fills the empty database at `url` with the unscoped tables and these regions.
    pub fn load(&self, url: &str, target: Target, regions: &[Region]) -> Result<()> {
        let mut client = Client::connect(url, NoTls)?;
        let mut transaction = client.transaction()?;
        for statement in target.schema() {
            transaction.batch_execute(&statement).context(statement)?;
        }
        transaction.commit()?;

        let progress = Progress::start("loading rows", self.size(regions));
        for level in levels() {
            let pieces = level
                .into_iter()
                .flat_map(|table| self.pieces(table, regions));
            parallel::map(pieces, parallel::connections(), |(table, indexes)| {
                let copied = self.copy(url, table, parts(table, regions), indexes);
                progress
                    .advance(copied.with_context(|| format!("loading {}", TABLES[table].name))?);
                Ok(())
            })?;
        }
        for (position, table) in TABLES
            .iter()
            .enumerate()
            .filter(|(_, table)| table.key != Key::Uuid)
        {
            let last = self.rows[position]
                * if table.is_scoped() {
                    self.regions.into()
                } else {
                    1
                };
            client.batch_execute(&format!("SELECT setval('{}_id_seq', {last})", table.name))?;
        }
        Ok(())
    }

    fn pieces(
        &self,
        table: usize,
        regions: &[Region],
    ) -> impl Iterator<Item = (usize, Range<u64>)> + use<> {
        let (rows, step) = (
            self.rows[table],
            COPY_ROWS.div_ceil(parts(table, regions).len() as u64),
        );
        (0..rows)
            .step_by(step as usize)
            .map(move |start| (table, start..rows.min(start + step)))
    }

    fn copy(
        &self,
        url: &str,
        table: usize,
        regions: &[Region],
        indexes: Range<u64>,
    ) -> Result<u64> {
        let mut client = Client::connect(url, NoTls)?;
        let mut copy = client.copy_in(&format!("COPY {} FROM STDIN", TABLES[table].name))?;
        for place in indexes.flat_map(|index| {
            regions.iter().map(move |&region| Place {
                table,
                region,
                index,
            })
        }) {
            writeln!(copy, "{}", self.starting_line(place))?;
        }
        Ok(copy.finish()?)
    }
}

/// The tables, in groups that refer only to earlier groups.
fn levels() -> Vec<Vec<usize>> {
    let mut depths: Vec<usize> = Vec::new();
    for table in TABLES {
        let targets = table.columns.iter().filter_map(|column| column.target());
        depths.push(
            targets
                .map(|target| depths[schema::position(target)] + 1)
                .max()
                .unwrap_or(0),
        );
    }
    let level = |depth| {
        (0..TABLES.len())
            .filter(|&table| depths[table] == depth)
            .collect::<Vec<_>>()
    };
    (0..)
        .map(level)
        .take_while(|level| !level.is_empty())
        .collect()
}
