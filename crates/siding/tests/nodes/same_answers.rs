//! Nodes with the same data give the same answers, even to queries whose results SQL leaves open.

use crate::support::*;

const SCHEMA: &str = "
    CREATE TABLE trips (id int PRIMARY KEY, route int, km float8, name text, price numeric);
    CREATE TABLE routes (id int PRIMARY KEY, name text);
    CREATE INDEX ON trips (route); CREATE INDEX ON trips (km); CREATE INDEX ON trips (price)";

/// `$1` stands for a number, which is tried as a literal and as a parameter.
const QUERIES: [&str; 14] = [
    "SELECT id FROM trips LIMIT $1",
    "SELECT id FROM trips WHERE route < $1 LIMIT 7",
    "SELECT id FROM trips WHERE route < $1 AND km > 5 LIMIT 7",
    "SELECT id FROM trips WHERE route IN ($1, 2, 1) OR price = 3 LIMIT 7",
    "SELECT id FROM trips ORDER BY route LIMIT $1",
    "SELECT md5(string_agg(name, ',')), sum(km), avg(km), stddev(km) FROM trips WHERE id > $1",
    "SELECT route, sum(km), md5(string_agg(name, '')) FROM trips WHERE route < $1 GROUP BY route",
    "SELECT DISTINCT price FROM trips LIMIT $1",
    "SELECT DISTINCT ON (route) id FROM trips WHERE id > $1",
    "SELECT trips.id, routes.name FROM trips JOIN routes ON routes.id = route WHERE routes.id < $1 LIMIT 20",
    "SELECT sum(a.km * b.km) FROM trips a JOIN trips b ON a.id = b.route WHERE b.id < $1",
    "SELECT name FROM trips UNION SELECT name FROM routes LIMIT $1",
    "SELECT id, row_number() OVER (PARTITION BY route) FROM trips LIMIT $1",
    "SELECT min(price), max(price) FROM trips WHERE route < $1",
];

/// Keys are duplicated between nodes, floats differ widely in size, and equal prices have different scales.
fn load(seed: usize) -> String {
    format!(
        "INSERT INTO trips SELECT n, (n * 7 + {seed}) % 300, 1.1 ^ ((n * {seed}) % 400) / 3, md5(n || '-{seed}'), round(n % 9, {seed})
         FROM generate_series({seed} * 2500, {seed} * 2500 + 4000) n;
         INSERT INTO routes SELECT n, 'route {seed}' FROM generate_series(1, 100 * {seed}) n;
         UPDATE trips SET km = -km WHERE id % 3 = 0; DELETE FROM trips WHERE id % 17 = {seed}"
    )
}

#[test]
fn history_cache_size_and_cached_plans_change_no_result() {
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (mut other, link) = enrol(&fleet, "other", &depot, &[]);

    // These plans are made for empty tables, and again for each size that the tables go through.
    let warm = session(&depot);
    QUERIES
        .iter()
        .enumerate()
        .for_each(|(at, query)| warm.run(&format!("PREPARE q{at}(int) AS {query}")));
    let warm_up = |times| {
        (0..QUERIES.len() * times).for_each(|at| warm.run(&format!("EXECUTE q{}(1)", at / times)))
    };
    warm_up(8);
    link.cut();
    depot.run(&load(1));
    warm_up(1);
    other.run(&load(2));
    other.run("BEGIN; DELETE FROM trips; ROLLBACK; ANALYZE");
    other.reconfigure(|node| node.arguments(["--cache-mb", "8"]));
    other.restart().unwrap();
    link.heal();
    other.wait_for_sync().unwrap();
    warm_up(1);
    depot.run("DELETE FROM routes WHERE id % 5 = 0");
    other.wait_for_sync().unwrap();
    let (newcomer, _link) = enrol(&fleet, "newcomer", &other, &[]);

    assert_identical(&[&depot, &other, &newcomer], &[]);
    let cold = [session(&other), session(&newcomer)];
    for (at, query) in QUERIES.iter().enumerate() {
        cold.iter()
            .for_each(|session| session.run(&format!("PREPARE q{at}(int) AS {query}")));
        for number in [290, 3, 6000] {
            for sql in [
                format!("EXECUTE q{at}({number})"),
                query.replace("$1", &number.to_string()),
            ] {
                let answer = warm.rows(&sql);
                cold.iter().for_each(|session| {
                    assert!(session.rows(&sql) == answer, "{query} with {number}")
                });
            }
        }
    }
}
