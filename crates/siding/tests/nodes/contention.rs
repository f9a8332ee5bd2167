//! Many sessions of one node fight over a few rows, and the invariants that locks and isolation promise must hold.

use rand::prelude::*;
use siding_fleet::Node;

use crate::support::*;

const SESSIONS: u64 = 6;
const ROUNDS: usize = 150;

/// Runs a transaction again and again in each session. It may fail only in the ways that are `allowed`.
fn contend(node: &Node, allowed: &[&str], transaction: impl Fn(&mut StdRng) -> String + Sync) {
    let run = |seed| {
        let (session, mut random, mut successes) = (session(node), StdRng::seed_from_u64(seed), 0);
        for _ in 0..ROUNDS {
            let sql = transaction(&mut random);
            let Err(error) = session.send(&sql) else {
                successes += 1;
                continue;
            };
            assert!(
                error
                    .code()
                    .is_some_and(|code| allowed.contains(&code.code())),
                "{sql}: {error:?}"
            );
            session.run("ROLLBACK");
        }
        successes
    };
    let successes: usize = std::thread::scope(|scope| {
        Vec::from_iter((0..SESSIONS).map(|seed| scope.spawn(move || run(seed))))
            .into_iter()
            .map(|it| it.join().unwrap())
            .sum()
    });
    assert!(successes > 0);
    assert_sound(node);
}

#[test]
fn transfers_that_deadlock_lose_no_money() {
    let fleet = fleet();
    let node = found(
        &fleet,
        "CREATE TABLE accounts AS SELECT id, 100 AS money FROM generate_series(0, 4) AS id",
    );
    contend(&node, &["40P01", "40001"], |random| {
        let level = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
            .choose(random)
            .unwrap();
        let [from, to, sum] = [(); 3].map(|()| random.random_range(0..5));
        format!(
            "BEGIN ISOLATION LEVEL {level};
             UPDATE accounts SET money = money - {sum} WHERE id = {from};
             UPDATE accounts SET money = money + {sum} WHERE id = {to};
             SELECT 1 / (sum(money) = 500)::int FROM accounts;
             COMMIT"
        )
    });
    node.expect("SELECT sum(money) FROM accounts", &["500"]);
}

#[test]
fn serializable_transactions_never_skew() {
    let fleet = fleet();
    let node = found(
        &fleet,
        "CREATE TABLE bookings (track int, crew int); CREATE INDEX ON bookings (track)",
    );
    contend(&node, &["40P01", "40001"], |random| {
        let (track, crew) = (random.random_range(0..3), random.random_range(0..1000));
        let change = match random.random() {
            true => format!(
                "INSERT INTO bookings SELECT {track}, {crew} WHERE NOT EXISTS (SELECT FROM bookings WHERE track = {track})"
            ),
            false => format!("DELETE FROM bookings WHERE track = {track}"),
        };
        format!(
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1 / (count(*) < 2)::int FROM bookings WHERE track = {track}; {change}; COMMIT"
        )
    });
}

#[test]
fn racing_writes_make_no_duplicate_and_no_orphan() {
    let fleet = fleet();
    let node = found(
        &fleet,
        "CREATE TABLE parents (id int PRIMARY KEY, n int);
         CREATE TABLE strict_children (parent int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
         CREATE TABLE cascading_children (parent int UNIQUE REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE)",
    );
    contend(&node, &["40P01", "23505", "23503"], |random| {
        let mut statement = || {
            let [key, other] = [(); 2].map(|()| random.random_range(0..6));
            match random.random_range(0..7) {
                0 => format!(
                    "INSERT INTO parents VALUES ({key}, 0) ON CONFLICT (id) DO UPDATE SET n = parents.n + 1"
                ),
                1 => format!("INSERT INTO parents VALUES ({key}, 0)"),
                2 => format!("UPDATE parents SET id = {other} WHERE id = {key}"),
                3 => format!("DELETE FROM parents WHERE id = {key}"),
                4 => format!("INSERT INTO strict_children VALUES ({key})"),
                5 => format!("INSERT INTO cascading_children VALUES ({key})"),
                _ => format!("DELETE FROM strict_children WHERE parent <> {key}"),
            }
        };
        format!(
            "SELECT 1 / (count(*) = count(DISTINCT id)
                AND NOT EXISTS (TABLE strict_children UNION TABLE cascading_children EXCEPT SELECT id FROM parents))::int
             FROM parents; {}; {}",
            statement(),
            statement()
        )
    });
}
