//! Harrowgate Rail's database: 60 tables, the rows that they start with, and the work that crews do on them.
//!
//! Every starting row is a function of the seed and its [`Place`], so none has to be remembered. [`Crew`]s change rows
//! and write down what they did in a [`Record`]. Together these say what any node must hold, without asking a node.
//!
//! A cell is kept as PostgreSQL prints it. No value holds a quote, tab or backslash, so the same text serves in COPY,
//! in a SQL literal, and to compare with an answer.

pub(crate) mod clashes;
mod crew;
mod digest;
mod load;
mod logbook;
mod record;
mod reversal;
mod schema;
mod sqlite;
mod tables;
mod values;
mod verify;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

pub use crew::{Crew, Lane};
pub use digest::Digest;
pub use load::Target;
pub use logbook::Logbook;
pub use record::Record;
use schema::{Column, Key, Kind, Scope, Table};
use tables::TABLES;
use values::{Calendar, Vocabulary};

/// A region's number, from 1. Its text is the name of its scope.
pub type Region = u32;

/// Stands for the rows of the tables that every node holds.
pub const UNSCOPED: Region = 0;

/// How COPY prints NULL.
const NULL: &str = "\\N";

/// Names one starting row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    /// A position in [`TABLES`].
    table: usize,
    region: Region,
    /// From 0 for the oldest row that this table has in this region.
    index: u64,
}

/// The starting rows for one seed and size.
pub struct Dataset {
    seed: u64,
    regions: Region,
    /// For each table, its rows in one region, or all of them if it is unscoped.
    rows: Vec<u64>,
    vocabulary: Vocabulary,
    ages: bool,
}

impl Dataset {
    /// A data set in which a node that holds one region has about `tablet_rows` rows.
    pub fn new(seed: u64, regions: Region, tablet_rows: u64) -> Self {
        let weights: u64 = TABLES.iter().map(|table| table.weight).sum();
        let rows = |table: &Table| match table.name {
            "regions" => regions.into(),
            _ => (tablet_rows * table.weight / weights).max(2),
        };
        Self {
            seed,
            regions,
            rows: TABLES.iter().map(rows).collect(),
            vocabulary: Vocabulary::new(seed),
            ages: false,
        }
    }

    /// The same rows, with times that suit `target`.
    pub fn dated_for(mut self, target: Target) -> Self {
        self.ages = target == Target::AgeingSiding;
        self
    }

    fn calendar(&self) -> Calendar {
        if self.ages {
            Calendar::FOUR_WEEKS
        } else {
            Calendar::FIVE_YEARS
        }
    }

    /// Crews leave the time by which a row ages as it is.
    fn is_updated(&self, table: usize, column: usize) -> bool {
        let (table, column) = (&TABLES[table], &TABLES[table].columns[column]);
        column.is_updated() && !(self.ages && load::ages_by(table.name, column.name))
    }

    /// The numbers of all regions.
    pub fn regions(&self) -> Vec<Region> {
        (1..=self.regions).collect()
    }

    /// How many rows a node starts with if it holds these regions.
    pub fn size(&self, regions: &[Region]) -> u64 {
        (0..TABLES.len())
            .map(|table| self.rows[table] * parts(table, regions).len() as u64)
            .sum()
    }

    /// The key of one of the starting rows that `table` has in `region`. Each `draw` picks another.
    pub fn random_key(&self, table: &str, region: Region, draw: u64) -> String {
        self.pick_key(table, region, |rows| hash((self.seed, draw)) % rows)
    }

    /// Serial keys interleave the regions, as they would if all had been at work at once.
    fn key(&self, place: Place) -> String {
        match TABLES[place.table].key {
            Key::Uuid => values::uuid(&mut self.generator(place, "key")),
            _ if place.region == UNSCOPED => (place.index + 1).to_string(),
            _ => (place.index * u64::from(self.regions) + u64::from(place.region)).to_string(),
        }
    }

    /// The cells of a starting row, in the order of its table's [`Table::columns`].
    fn cells(&self, place: Place) -> Vec<String> {
        let random = &mut self.generator(place, "cells");
        let age = (place.index as f64 + random.random::<f64>()) / self.rows[place.table] as f64;
        let moment = self.calendar().moment(age);
        let cell = |column: &Column| match column.kind {
            Kind::Region => place.region.to_string(),
            Kind::Code(prefix) => format!("{prefix}-{:03}-{:06}", place.region, place.index),
            Kind::Parent(parent) => {
                // A row belongs to something of about its own age.
                let near = |rows: u64| {
                    ((age * rows as f64) as u64).saturating_sub(random.random_range(0..8))
                };
                self.pick_key(parent, place.region, near)
            }
            Kind::Reference(target) => {
                self.pick_key(target, place.region, |rows| random.random_range(0..rows))
            }
            _ => values::draw(column.kind, moment, &self.vocabulary, random),
        };
        TABLES[place.table].columns.iter().map(cell).collect()
    }

    fn starting_line(&self, place: Place) -> String {
        line(&self.key(place), &self.cells(place))
    }

    /// The key of the starting row of `table` that `choose` picks, given how many a row of `region` may refer to.
    fn pick_key(&self, table: &str, region: Region, choose: impl FnOnce(u64) -> u64) -> String {
        let table = schema::position(table);
        let region = if TABLES[table].is_scoped() {
            region
        } else {
            UNSCOPED
        };
        self.key(Place {
            table,
            region,
            index: choose(self.rows[table]).min(self.rows[table] - 1),
        })
    }

    fn generator(&self, place: Place, purpose: &str) -> SmallRng {
        SmallRng::seed_from_u64(hash((
            self.seed,
            place.table,
            place.region,
            place.index,
            purpose,
        )))
    }
}

/// The parts of a table that a node with these regions holds.
fn parts(table: usize, regions: &[Region]) -> &[Region] {
    if TABLES[table].scope() == Scope::Everywhere {
        &[UNSCOPED]
    } else {
        regions
    }
}

/// A row as COPY prints it, less the line's end.
fn line(key: &str, cells: &[String]) -> String {
    format!("{key}\t{}", cells.join("\t"))
}

fn hash(value: impl std::hash::Hash) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[cfg(test)]
mod tests {
    use siding_fleet::Postgres;

    use super::*;
    use crate::progress::Progress;

    /// PostgreSQL enforces the constraints and prints the values, so it judges the generator and the record. And the
    /// record must notice a single wrong cell, or it would judge nothing.
    #[test]
    fn the_record_agrees_with_postgresql_until_a_cell_is_changed() {
        let postgres = Postgres::start(&["fsync=off"]).unwrap();
        let (url, dataset) = (postgres.url(), Dataset::new(1, 2, 3000));
        let regions = dataset.regions();
        dataset.load(&url, Target::Postgres, &regions).unwrap();

        let (mut record, mut client) = (Record::default(), postgres.connect().unwrap());
        for (number, region) in [UNSCOPED, 1, 2].into_iter().enumerate() {
            let mut crew = Crew::new(&dataset, number as u64, region, Lane::ONLY);
            crew.work(&mut client, 1000, &Progress::start("working", 1000))
                .unwrap();
            record.add(crew.into_record());
        }
        assert_eq!(record.changed_rows(&regions), 3000);
        dataset.verify(&record, &url, &regions).unwrap();
        dataset
            .verify_digest(&dataset.digest(&record), &mut client, &[UNSCOPED, 1, 2])
            .unwrap();
        dataset
            .verify_changes(&record, &Record::default(), &mut client, &regions)
            .unwrap();

        client
            .batch_execute(
                "UPDATE readings SET value = value + 1 WHERE id = (SELECT max(id) FROM readings)",
            )
            .unwrap();
        assert!(dataset.verify(&record, &url, &regions).is_err());
        assert!(
            dataset
                .verify_digest(&dataset.digest(&record), &mut client, &regions)
                .is_err()
        );
        assert!(
            dataset
                .verify_changes(&record, &Record::default(), &mut client, &regions)
                .is_err()
        );
    }
}
