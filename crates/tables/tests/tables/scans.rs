//! Random writes, savepoints, commits and new indexes, with every kind of scan compared to a map of rows.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use rand::prelude::*;
use siding_tables::catalog::{IndexKey, Oid, PUBLIC_SCHEMA, TEMPORARY_SCHEMA, Table};
use siding_tables::{
    Connection, Isolation, KeyRange, Locked, RowId, RowLock, Savepoint, Scan, Transaction, Wait,
};
use siding_values::{NoSession, Value};

use crate::fixture::*;

type Rows = BTreeMap<RowId, Vec<Value>>;
type OrderedRows = Vec<(RowId, Vec<Value>)>;

struct Run {
    random: StdRng,
    connection: Connection,
    transaction: Transaction,
    oid: Oid,
    rows: Rows,
    committed: Rows,
    savepoints: Vec<(Savepoint, Rows)>,
    /// Scans that were opened some writes ago, with what they must still return.
    cursors: Vec<(Scan, OrderedRows)>,
}

impl Run {
    fn table(&self) -> Arc<Table> {
        self.transaction.catalog().table(self.oid).cloned().unwrap()
    }

    fn value(&mut self) -> Value {
        if self.random.random_ratio(1, 7) {
            Value::Null
        } else {
            Value::Int(self.random.random_range(-2..4))
        }
    }

    fn step(&mut self, number: usize) {
        match self.random.random_range(0..100) {
            0..25 => {
                let mut values = vec![self.value(), self.value(), self.value()];
                self.rows.insert(
                    self.transaction
                        .insert(&self.table(), &mut values, &NoSession)
                        .unwrap(),
                    values,
                );
            }
            25..45 => self.change(false),
            45..55 => self.change(true),
            55..80 => self.open_cursor(),
            80..86 => self.close_cursors(),
            86..90 => self
                .savepoints
                .push((self.transaction.savepoint(), self.rows.clone())),
            90..93 => self.roll_back_to_savepoint(),
            93..98 => self.end(!number.is_multiple_of(4)),
            98 => self.create_index(number),
            _ => {
                self.transaction.truncate(self.oid).unwrap();
                self.rows.clear();
            }
        }
    }

    fn change(&mut self, deletes: bool) {
        let Some(id) = self.rows.keys().copied().choose(&mut self.random) else {
            return;
        };
        let (table, snapshot) = (self.table(), self.transaction.snapshot());
        let lock = || {
            self.transaction
                .lock_row(&snapshot, &table, id, RowLock::Update, Wait::Block)
                .unwrap()
        };
        let Locked::Same(row) = lock() else {
            panic!("nobody else writes")
        };
        assert_eq!(row.values, self.rows[&id]);
        if deletes {
            self.transaction.delete(&table, &row).unwrap();
            assert!(matches!(lock(), Locked::WrittenHere));
            self.rows.remove(&id);
        } else {
            let mut values = row.values.clone();
            values[self.random.random_range(0..3)] = self.value();
            self.transaction
                .update(&table, &row, &mut values, &NoSession)
                .unwrap();
            self.rows.insert(id, values);
        }
    }

    fn create_index(&mut self, number: usize) {
        let keys = COLUMNS
            .into_iter()
            .choose_multiple(&mut self.random, 2)
            .into_iter()
            .rev()
            .map(IndexKey::column);
        let keys = keys.map(|key| IndexKey {
            descending: self.random.random(),
            nulls_first: self.random.random(),
            ..key
        });
        create_index(
            &self.transaction,
            self.oid,
            &format!("i{number}"),
            keys.collect(),
        );
    }

    fn bound(&mut self) -> Bound<Value> {
        let value = Value::Int(self.random.random_range(-3..5));
        [
            Bound::Unbounded,
            Bound::Included(value.clone()),
            Bound::Excluded(value),
        ]
        .choose(&mut self.random)
        .unwrap()
        .clone()
    }

    fn open_cursor(&mut self) {
        let (table, snapshot) = (self.table(), self.transaction.snapshot());
        let mut expected: Vec<_> = self.rows.clone().into_iter().collect();
        let Some(index) = table
            .indexes
            .choose(&mut self.random)
            .filter(|_| self.random.random_ratio(4, 5))
        else {
            return self
                .cursors
                .push((snapshot.scan(&table, &COLUMNS).unwrap(), expected));
        };
        let equal: Vec<_> = (0..self.random.random_range(0..2))
            .map(|_| self.value())
            .collect();
        let (range, backwards) = (
            KeyRange {
                lower: self.bound(),
                upper: self.bound(),
                ..KeyRange::equal(equal)
            },
            self.random.random(),
        );
        let part = |row: &[Value], place: usize| row[index.keys[place].position().unwrap()].clone();
        let bounds = (range.lower.clone(), range.upper.clone());
        expected.retain(|(_, row)| {
            let next = part(row, range.equal.len());
            range
                .equal
                .iter()
                .enumerate()
                .all(|(place, value)| part(row, place) == *value)
                && (bounds == (Bound::Unbounded, Bound::Unbounded)
                    || !next.is_null() && bounds.contains(&next))
        });
        for (place, key) in index.keys.iter().enumerate().rev() {
            expected.sort_by(|(_, left), (_, right)| {
                key.order().compare(&part(left, place), &part(right, place))
            });
        }
        if backwards {
            expected.reverse();
        }
        self.cursors.push((
            snapshot
                .scan_index(&table, index.oid, &range, backwards, &COLUMNS)
                .unwrap(),
            expected,
        ));
    }

    fn close_cursors(&mut self) {
        self.cursors
            .drain(..)
            .for_each(|(scan, expected)| assert_eq!(drain(scan), expected));
    }

    fn roll_back_to_savepoint(&mut self) {
        self.close_cursors();
        self.savepoints
            .truncate(self.random.random_range(0..=self.savepoints.len()) + 1);
        if let Some((savepoint, rows)) = self.savepoints.last() {
            self.transaction.roll_back_to(savepoint);
            self.rows = rows.clone();
        }
    }

    fn end(&mut self, commits: bool) {
        self.close_cursors();
        self.savepoints.clear();
        if commits {
            self.transaction.commit().unwrap();
            self.committed = self.rows.clone();
        } else {
            self.transaction.roll_back();
            self.rows = self.committed.clone();
        }
        self.transaction = self.connection.begin(Isolation::ReadCommitted);
    }
}

fn run(schema: Oid, seed: u64) {
    let fixture = Fixture::new();
    let connection = fixture.database.connect();
    let transaction = connection.begin(Isolation::ReadCommitted);
    let oid = create_table(&transaction, schema);
    let (rows, committed, savepoints, cursors) = Default::default();
    let mut run = Run {
        random: StdRng::seed_from_u64(seed),
        connection,
        transaction,
        oid,
        rows,
        committed,
        savepoints,
        cursors,
    };
    run.create_index(0);
    run.end(true);
    (1..2000).for_each(|number| run.step(number));
    run.end(true);
    assert_eq!(run.transaction.snapshot().check().unwrap(), []);
}

#[test]
fn scans_show_the_rows_as_they_were_when_the_scan_began() {
    (0..3).for_each(|seed| run(PUBLIC_SCHEMA, seed));
}

#[test]
fn so_do_scans_of_a_temporary_table() {
    (0..3).for_each(|seed| run(TEMPORARY_SCHEMA, seed));
}
