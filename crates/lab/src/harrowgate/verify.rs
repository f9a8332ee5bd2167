//! Checks what a database answers against the data set and the record.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Context, Result, bail};
use postgres::{Client, NoTls};

use super::record::Edit;
use super::{Dataset, Place, Record, Region, TABLES, hash, parts};
use crate::parallel;
use crate::progress::Progress;

const KEYS_IN_A_QUERY: usize = 1000;

pub(super) fn row_query(table: usize, key: &str) -> String {
    format!(
        "SELECT count(*) FROM {} WHERE id = '{key}'",
        TABLES[table].name
    )
}

impl Dataset {
    /// Checks that the database at `url` holds exactly the rows of these regions, with every cell right.
    pub fn verify(&self, record: &Record, url: &str, regions: &[Region]) -> Result<()> {
        let progress = Progress::start("checking every table", TABLES.len() as u64);
        let mut largest_first: Vec<_> = (0..TABLES.len()).collect();
        largest_first.sort_by_key(|&table| std::cmp::Reverse(self.rows[table]));
        parallel::map(largest_first, parallel::connections(), |table| {
            self.verify_table(record, &mut Client::connect(url, NoTls)?, table, regions)?;
            progress.advance(1);
            Ok(())
        })?;
        Ok(())
    }

    /// Looks up every changed row by its key, except the rows that `except` has changed too.
    pub fn verify_changes(
        &self,
        record: &Record,
        except: &Record,
        client: &mut Client,
        regions: &[Region],
    ) -> Result<()> {
        for (table, name) in TABLES.iter().map(|table| table.name).enumerate() {
            let mut expected: Vec<(String, Option<String>)> = Vec::new();
            for &region in parts(table, regions) {
                let [first, last] = [0, u64::MAX].map(|index| Place {
                    table,
                    region,
                    index,
                });
                let edited = record.edits.range(first..=last).map(|(&place, _)| place);
                let edited = edited.filter(|place| !except.edits.contains_key(place));
                expected.extend(edited.map(|place| (self.key(place), record.line(self, place))));
                let key = |line: &str| line.split('\t').next().unwrap_or_default().to_owned();
                expected.extend(
                    record
                        .inserted(table, region)
                        .iter()
                        .map(|line| (key(line), Some(line.clone()))),
                );
            }
            for chunk in expected.chunks(KEYS_IN_A_QUERY) {
                let keys: Vec<_> = chunk.iter().map(|(key, _)| key.as_str()).collect();
                let query = format!("SELECT * FROM {name} WHERE id IN ('{}')", keys.join("', '"));
                compare(client, &query, || {
                    chunk.iter().filter_map(|(_, line)| line.clone())
                })
                .context(name)?;
            }
        }
        Ok(())
    }

    /// A query for a few of the rows that `record` has updated. They are of a table that no crew deletes from.
    pub fn updated_rows_query(&self, record: &Record, count: usize) -> String {
        let updated = || {
            record
                .edits
                .iter()
                .filter(|(_, edit)| matches!(edit, Edit::Updated(_)))
                .map(|(place, _)| place)
        };
        let parents = (0..TABLES.len()).filter(|&table| !TABLES[table].is_leaf());
        let table =
            parents.max_by_key(|&table| updated().filter(|place| place.table == table).count());
        let table = table.expect("there are tables");
        let places = updated().filter(|place| place.table == table).take(count);
        let keys = Vec::from_iter(places.map(|&place| self.key(place)));
        format!(
            "SELECT * FROM {} WHERE id IN ('{}') ORDER BY id",
            TABLES[table].name,
            keys.join("', '")
        )
    }

    fn verify_table(
        &self,
        record: &Record,
        client: &mut Client,
        table: usize,
        regions: &[Region],
    ) -> Result<()> {
        let part = |&region: &Region| {
            let starting = (0..self.rows[table]).filter_map(move |index| {
                record.line(
                    self,
                    Place {
                        table,
                        region,
                        index,
                    },
                )
            });
            starting.chain(record.inserted(table, region).iter().cloned())
        };
        let name = TABLES[table].name;
        compare(client, &format!("SELECT * FROM {name}"), || {
            parts(table, regions).iter().flat_map(part)
        })
        .context(name)
    }
}

/// Compares sums of hashes, which takes no memory. Only if they differ does it go through again to say how.
fn compare<Lines: Iterator<Item = String>>(
    client: &mut Client,
    query: &str,
    expected: impl Fn() -> Lines,
) -> Result<()> {
    let copy = format!("COPY ({query}) TO STDOUT");
    let mut sum = expected().fold(0_u64, |sum, line| sum.wrapping_add(hash(line)));
    for line in client.copy_out(&copy)?.lines() {
        sum = sum.wrapping_sub(hash(line?));
    }
    if sum == 0 {
        return Ok(());
    }
    let mut surplus = BTreeMap::<String, i64>::new();
    expected().for_each(|line| *surplus.entry(line).or_default() -= 1);
    for line in client.copy_out(&copy)?.lines() {
        *surplus.entry(line?).or_default() += 1;
    }
    surplus.retain(|_, count| *count != 0);
    let describe = |(line, &count): (&String, &i64)| {
        format!(
            "{} {line}",
            if count > 0 {
                "unexpected:"
            } else {
                "missing:   "
            }
        )
    };
    let examples: Vec<_> = surplus.iter().take(6).map(describe).collect();
    bail!(
        "wrong answer: {} lines differ, among them\n{}",
        surplus.len(),
        examples.join("\n")
    )
}
