//! A [`Record`] boiled down to a few numbers, for checking nodes on machines that did not do the writing.
//!
//! A table's checksum is the sum of its rows' hashes. So what a record does to the checksum is itself a sum, and the
//! digests of records that share no row simply add up.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Result, ensure};
use postgres::Client;
use serde::{Deserialize, Serialize};

use super::record::holds;
use super::verify::row_query;
use super::{Dataset, Place, Record, Region, TABLES, UNSCOPED, hash};

/// What some work has done to each table's checksum.
#[derive(Default, Serialize, Deserialize)]
pub struct Digest {
    /// By table and region.
    changes: BTreeMap<(usize, Region), u64>,
    last_inserts: Vec<(Region, usize, String)>,
    /// As in [`Record`].
    pub transactions: u64,
    /// As in [`Record`].
    pub writes: u64,
}

impl Digest {
    /// For each crew in these regions, a query that counts 1 wherever its last insert has arrived.
    pub fn arrival_queries(&self, regions: &[Region]) -> Vec<String> {
        let held = self
            .last_inserts
            .iter()
            .filter(|(region, ..)| holds(regions, *region));
        held.map(|(_, table, key)| row_query(*table, key)).collect()
    }

    fn change(&mut self, part: (usize, Region), amount: u64) {
        let sum = self.changes.entry(part).or_default();
        *sum = sum.wrapping_add(amount);
    }
}

impl FromIterator<Digest> for Digest {
    fn from_iter<T: IntoIterator<Item = Digest>>(digests: T) -> Self {
        let mut all = Self::default();
        for digest in digests {
            digest
                .changes
                .into_iter()
                .for_each(|(part, amount)| all.change(part, amount));
            all.last_inserts.extend(digest.last_inserts);
            all.transactions += digest.transactions;
            all.writes += digest.writes;
        }
        all
    }
}

impl Dataset {
    /// Boils a record down.
    pub fn digest(&self, record: &Record) -> Digest {
        let Record {
            edits,
            inserts,
            last_inserts,
            transactions,
            writes,
        } = record;
        let (changes, last_inserts) = (BTreeMap::new(), last_inserts.clone());
        let mut digest = Digest {
            changes,
            last_inserts,
            transactions: *transactions,
            writes: *writes,
        };
        for &place in edits.keys() {
            let new = record.line(self, place).map_or(0, hash);
            digest.change(
                (place.table, place.region),
                new.wrapping_sub(hash(self.starting_line(place))),
            );
        }
        for (&part, lines) in inserts {
            lines
                .iter()
                .for_each(|line| digest.change(part, hash(line)));
        }
        digest
    }

    /// Checks every cell of the scoped tables if `parts` has regions, and of the others if it has [`UNSCOPED`].
    pub fn verify_digest(
        &self,
        digest: &Digest,
        client: &mut Client,
        parts: &[Region],
    ) -> Result<()> {
        for (position, table) in TABLES.iter().enumerate() {
            let own: Vec<_> = parts
                .iter()
                .copied()
                .filter(|&part| (part != UNSCOPED) == table.is_scoped())
                .collect();
            if own.is_empty() {
                continue;
            }
            // The node's rows are read while ours are being made.
            let (expected, found) = std::thread::scope(|scope| {
                let expected = scope.spawn(|| self.checksum(digest, position, &own));
                let found = read_checksum(client, table.name);
                (expected.join().expect("making rows does not panic"), found)
            });
            ensure!(
                found? == expected,
                "wrong answer: the rows of {} are not those that were written",
                table.name
            );
        }
        Ok(())
    }

    pub(super) fn checksum(&self, digest: &Digest, table: usize, regions: &[Region]) -> u64 {
        let part = |&region: &Region| {
            let starting = (0..self.rows[table]).map(move |index| {
                hash(self.starting_line(Place {
                    table,
                    region,
                    index,
                }))
            });
            starting.chain(digest.changes.get(&(table, region)).copied())
        };
        regions.iter().flat_map(part).fold(0, u64::wrapping_add)
    }
}

fn read_checksum(client: &mut Client, table: &str) -> Result<u64> {
    let mut lines = client.copy_out(&format!("COPY {table} TO STDOUT"))?.lines();
    lines.try_fold(0_u64, |sum, line| Ok(sum.wrapping_add(hash(line?))))
}
