//! The same kind of test for scoped tables: rows move, change parents and are deleted while tablets are away.
//!
//! A node knows a set of writes, as in `rules.rs`. A tablet is given all that the depot knows, and shows the rows that
//! by those writes are in its scopes.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::prelude::*;

use crate::support::*;
use crate::transcript::Yard;

const NODES: [(&str, &[usize]); 5] = [
    ("depot", &[3, 4, 5]),
    ("depot2", &[3, 4, 5]),
    ("tablet", &[3]),
    ("tablet4", &[4]),
    ("tablet34", &[3, 4]),
];
const STEPS: usize = 250;

/// In `t0`, `up` is the scope. In the others it is the parent, one level up.
const LEVELS: usize = 3;
const SCHEMA: &str = "
    CREATE TABLE t0 (id int PRIMARY KEY, up int, code int UNIQUE);
    CREATE TABLE t1 (id int PRIMARY KEY, up int REFERENCES t0 ON DELETE CASCADE, code int UNIQUE);
    CREATE TABLE t2 (id int PRIMARY KEY, up int REFERENCES t1 ON DELETE CASCADE, code int UNIQUE);
    CREATE INDEX ON t1 (up);
    SELECT siding.set_scope_column('t0', 'up'), siding.set_scope_parent('t1', 'up'), siding.set_scope_parent('t2', 'up')";

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Level,
    Up,
    Code,
    Deleted,
    /// A delete has seen the write at this place.
    Seen,
}

/// A row's id, one of its fields, and the value.
type Write = (usize, Field, usize);

/// One node's view of the list of all writes.
struct View<'a> {
    writes: &'a [Write],
    known: &'a BTreeSet<usize>,
    scopes: &'a [usize],
}

impl View<'_> {
    fn latest(&self, row: usize, field: Field) -> Option<usize> {
        self.known
            .iter()
            .copied()
            .rfind(|place| (self.writes[*place].0, self.writes[*place].1) == (row, field))
    }

    fn value(&self, row: usize, field: Field) -> usize {
        self.writes[self.latest(row, field).unwrap()].2
    }

    fn scope(&self, row: usize) -> usize {
        let up = self.value(row, Field::Up);
        if self.value(row, Field::Level) == 0 {
            up
        } else {
            self.scope(up)
        }
    }

    fn inserted(&self, level: usize) -> impl Iterator<Item = usize> {
        self.known
            .iter()
            .copied()
            .filter(move |place| self.writes[*place] == (*place, Field::Level, level))
    }

    fn rows(&self, level: usize) -> Vec<usize> {
        let is_shown = |row: &usize| {
            self.latest(*row, Field::Deleted).is_none() && self.scopes.contains(&self.scope(*row))
        };
        self.inserted(level).filter(is_shown).collect()
    }

    fn with_code(&self, level: usize, code: usize) -> usize {
        self.rows(level)
            .into_iter()
            .filter(|row| self.value(*row, Field::Code) == code)
            .count()
    }

    fn unseen(&self, row: usize) -> impl Iterator<Item = Write> {
        let latest = [Field::Up, Field::Code]
            .into_iter()
            .filter_map(move |field| self.latest(row, field));
        let receipts = latest.map(move |place| (row, Field::Seen, place));
        receipts.filter(|receipt| {
            self.known
                .iter()
                .all(|place| self.writes[*place] != *receipt)
        })
    }

    fn delete(&self, level: usize, row: usize) -> Vec<Write> {
        let children = self
            .rows(level + 1)
            .into_iter()
            .filter(|child| self.value(*child, Field::Up) == row);
        let cascade = children.flat_map(|child| self.delete(level + 1, child));
        self.unseen(row)
            .chain([(row, Field::Deleted, 0)])
            .chain(cascade)
            .collect()
    }

    /// A deleted row does not follow its parent, so the scope of its orphans depends on the order of the syncs.
    fn stranded(&self) -> Vec<usize> {
        let parents = self.rows(1);
        self.rows(2)
            .into_iter()
            .filter(|row| !parents.contains(&self.value(*row, Field::Up)))
            .collect()
    }

    /// A statement, and its writes or its SQLSTATE.
    fn statement(&self, random: &mut StdRng) -> Option<(String, Result<Vec<Write>, &'static str>)> {
        let (level, code, new) = (
            random.random_range(0..LEVELS),
            random.random_range(0..25),
            self.writes.len(),
        );
        let up = if level == 0 {
            random.random_range(3..6)
        } else {
            *self.rows(level - 1).choose(random)?
        };
        let (is_outside, is_taken) = (
            level == 0 && !self.scopes.contains(&up),
            self.with_code(level, code) > 0,
        );
        let row = self.rows(level).choose(random).copied();
        let update = |field, name, value, error: Option<_>| {
            let sql = format!("UPDATE t{level} SET {name} = {value} WHERE id = {}", row?);
            let write = (row?, field, value);
            (self.value(row?, field) != value).then(|| (sql, error.map_or(Ok(vec![write]), Err)))
        };
        match random.random_range(0..20) {
            0..8 => {
                let writes = vec![
                    (new, Field::Level, level),
                    (new, Field::Up, up),
                    (new, Field::Code, code),
                ];
                let error = is_outside
                    .then_some("42501")
                    .or(is_taken.then_some("23505"));
                Some((
                    format!("INSERT INTO t{level} VALUES ({new}, {up}, {code})"),
                    error.map_or(Ok(writes), Err),
                ))
            }
            8..14 => update(Field::Up, "up", up, is_outside.then_some("42501")),
            14..18 => update(Field::Code, "code", code, is_taken.then_some("23505")),
            _ => Some((
                format!("DELETE FROM t{level} WHERE id = {}", row?),
                Ok(self.delete(level, row?)),
            )),
        }
    }

    /// The scope of a deleted row depends on when it was deleted, so only depots are asked for `update_delete`.
    fn compare(&self, session: &Session) {
        let (is_depot, mut conflicts) = (self.scopes.len() == 3, BTreeSet::new());
        for level in 0..LEVELS {
            let (rows, parents) = (self.rows(level), self.rows(level.saturating_sub(1)));
            let line = |row: &usize| {
                format!(
                    "{row}|{}|{}",
                    self.value(*row, Field::Up),
                    self.value(*row, Field::Code)
                )
            };
            assert_eq!(
                session.rows(&format!("TABLE t{level} ORDER BY id")),
                Vec::from_iter(rows.iter().map(line))
            );
            for row in self.inserted(level) {
                let is_shown = rows.contains(&row);
                let kinds = [
                    (
                        "unique",
                        is_shown && self.with_code(level, self.value(row, Field::Code)) > 1,
                    ),
                    (
                        "foreign_key",
                        is_shown && level > 0 && !parents.contains(&self.value(row, Field::Up)),
                    ),
                    (
                        "update_delete",
                        is_depot && !is_shown && self.unseen(row).next().is_some(),
                    ),
                ];
                conflicts.extend(
                    kinds
                        .into_iter()
                        .filter(|(_, holds)| *holds)
                        .map(|(kind, _)| format!("{kind}|{row}")),
                );
            }
        }
        let listed = format!(
            "SELECT kind || '|' || (row_data->>'id') FROM siding.conflicts WHERE {is_depot} OR kind <> 'update_delete' ORDER BY 1"
        );
        assert_eq!(session.rows(&listed), Vec::from_iter(conflicts));
    }
}

/// Prints what happened, which a failed test shows.
pub fn run(seed: u64) {
    let yard = Yard::new(NODES[1..].iter().map(|(name, _)| *name));
    yard.nodes["depot"].run(SCHEMA);
    yard.sync_all();
    let sessions = NODES.map(|(name, _)| session(&yard.nodes[name]));
    let (mut random, mut writes, mut known) = (
        StdRng::seed_from_u64(seed),
        Vec::new(),
        NODES.map(|_| BTreeSet::new()),
    );
    let last_rounds = (1..NODES.len())
        .chain(1..NODES.len())
        .map(|node| (node, true));
    let steps = Vec::from_iter((0..STEPS).map(|_| {
        (
            random.random_range(0..NODES.len()),
            random.random_ratio(1, 8),
        )
    }));
    for (node, syncs) in steps.into_iter().chain(last_rounds) {
        let (name, scopes) = NODES[node];
        if syncs && node > 0 {
            println!("seed {seed}, {name}: sync");
            yard.sync(&[name]);
            known[0] = &known[0] | &known[node];
            let depot = View {
                writes: &writes,
                known: &known[0],
                scopes: NODES[0].1,
            };
            depot.compare(&sessions[0]);
            for row in depot.stranded() {
                sessions[0].run(&format!("DELETE FROM t2 WHERE id = {row}"));
                yard.sync(&[name]);
                let delete = View {
                    writes: &writes,
                    known: &known[0],
                    scopes: NODES[0].1,
                }
                .delete(2, row);
                known[0].extend(writes.len()..writes.len() + delete.len());
                writes.extend(delete);
            }
            known[node] = known[0].clone();
            for node in [0, node] {
                View {
                    writes: &writes,
                    known: &known[node],
                    scopes: NODES[node].1,
                }
                .compare(&sessions[node]);
            }
        } else if let Some((sql, effect)) = (View {
            writes: &writes,
            known: &known[node],
            scopes,
        })
        .statement(&mut random)
        {
            println!("seed {seed}, {name}: {sql}");
            // Between nodes, "later" is by the clock, in milliseconds.
            std::thread::sleep(Duration::from_millis(3));
            match &effect {
                Ok(_) => sessions[node].run(&sql),
                Err(sqlstate) => sessions[node].fails(&sql, sqlstate),
            }
            let first = writes.len();
            writes.extend(effect.unwrap_or_default());
            known[node].extend(first..writes.len());
        }
    }
    assert_identical(
        &[&yard.nodes["depot"], &yard.nodes["depot2"]],
        &["TABLE t0", "TABLE t1", "TABLE t2"],
    );
    for ((name, scopes), session) in NODES.iter().zip(&sessions) {
        assert_sound(&yard.nodes[name]);
        for query in scopes
            .iter()
            .map(|scope| format!("SELECT siding.fingerprint('{scope}')"))
        {
            assert_eq!(
                session.value(&query),
                sessions[0].value(&query),
                "seed {seed}, {name}: {query}"
            );
        }
    }
}
