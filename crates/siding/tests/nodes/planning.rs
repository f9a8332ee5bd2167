//! What the planner and the executor promise besides right answers: to read few rows when few are needed, to plan alike
//! on all nodes, and to cost a runaway statement an error at most. Rows are counted by EXPLAIN ANALYZE, never timed.

use siding_fleet::Node;

use crate::support::*;

const TABLES: &str = "
    CREATE TABLE routes (id int PRIMARY KEY, name text);
    CREATE TABLE segments (id int PRIMARY KEY, route int REFERENCES routes, code text UNIQUE);
    CREATE TABLE readings (id int PRIMARY KEY, segment int REFERENCES segments, day date, value float8, open bool);
    CREATE INDEX ON segments (route);
    CREATE INDEX ON segments (lower(code));
    CREATE INDEX ON readings (segment, value DESC);
    CREATE INDEX ON readings (day, id);
    CREATE INDEX ON readings (value) WHERE open;
    CREATE VIEW totals AS SELECT segment, count(*) * 2 AS twice FROM readings GROUP BY segment;";

const ROWS: &str = "
    INSERT INTO routes SELECT g, 'route ' || g FROM generate_series(0, 999) g;
    INSERT INTO segments SELECT g, g / 4, 'S' || g FROM generate_series(0, 3999) g;
    INSERT INTO readings SELECT g, g / 5, date '2020-01-01' + g / 10, g * 7919 % 1000 / 7::float8, g % 1000 = 0
    FROM generate_series(0, 19999) g;";

/// The rows that a statement's scans yield or filter out, over all of their loops.
fn rows_read(node: &Node, sql: &str) -> (u64, String) {
    let plan = node.rows(&format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {sql}"));
    let after = |line: &str, label: &str| {
        line.split_once(label)?
            .1
            .split([' ', ')'])
            .next()?
            .parse::<u64>()
            .ok()
    };
    let (mut read, mut scan_loops) = (0, 0);
    for line in &plan {
        if let Some(loops) = after(line, "loops=") {
            scan_loops = if line.contains(" Scan ") { loops } else { 0 };
        }
        read += scan_loops
            * after(line, "rows=")
                .or(after(line, "Rows Removed by Filter: "))
                .unwrap_or(0);
    }
    (read, plan.join("\n"))
}

#[test]
fn a_query_that_needs_few_rows_reads_few() {
    let node = found(&fleet(), TABLES);
    node.run(ROWS);
    for (most, sql) in [
        (1, "SELECT * FROM readings WHERE id = 77"),
        (3, "SELECT * FROM readings WHERE id IN (5, 50, 500)"),
        (6, "SELECT * FROM readings WHERE id = 5 OR segment = 900"),
        (1, "SELECT * FROM segments WHERE lower(code) = 's12'"),
        (11, "SELECT * FROM segments WHERE code LIKE 'S123%'"),
        (20, "SELECT * FROM readings WHERE open"),
        (
            40,
            "SELECT * FROM readings WHERE day > '2025-06-20'::timestamptz",
        ),
        (2, "SELECT min(day), max(id) FROM readings"),
        (
            10,
            "SELECT * FROM readings ORDER BY day DESC, id DESC LIMIT 10",
        ),
        (11, "SELECT * FROM readings ORDER BY day, value LIMIT 10"),
        (
            10,
            "SELECT * FROM readings WHERE (day, id) > ('2022-01-01', 7315) ORDER BY day, id LIMIT 10",
        ),
        (
            16,
            "SELECT segment, max(day) FROM readings GROUP BY segment ORDER BY segment LIMIT 3",
        ),
        (
            25,
            "SELECT * FROM readings r JOIN segments s ON s.id = segment JOIN routes o ON o.id = route WHERE o.id = 7",
        ),
        (
            20,
            "SELECT * FROM readings r LEFT JOIN segments s ON s.id = segment ORDER BY r.id LIMIT 10",
        ),
        (
            24,
            "SELECT * FROM readings WHERE segment IN (SELECT id FROM segments WHERE route = 7)",
        ),
        (
            24,
            "SELECT * FROM segments s WHERE route = 7 AND NOT EXISTS (SELECT FROM readings WHERE segment = s.id AND open)",
        ),
        (
            24,
            "SELECT * FROM segments JOIN totals ON segment = id WHERE route = 7",
        ),
        (
            6,
            "WITH w AS (SELECT id FROM routes UNION ALL SELECT segment FROM readings) SELECT * FROM w WHERE id = 7",
        ),
        (
            12,
            "SELECT * FROM segments s, LATERAL (SELECT * FROM readings WHERE segment = s.id ORDER BY value DESC LIMIT 2) r WHERE route = 7",
        ),
        (
            24,
            "UPDATE readings SET value = 0 FROM segments s WHERE s.id = segment AND route = 7",
        ),
        (0, "SELECT * FROM readings WHERE 1 = 2"),
        // With no index to use, a correlated subquery still reads its table only once.
        (
            5000,
            "SELECT (SELECT count(*) FROM routes WHERE name = s.code) FROM segments s",
        ),
    ] {
        let (read, plan) = rows_read(&node, sql);
        assert!(
            read <= most && (read > 0 || most == 0),
            "{sql} read {read} rows, and may read {most}\n{plan}"
        );
    }
}

#[test]
fn a_plan_made_for_empty_tables_gives_way_to_the_one_that_a_new_node_makes() {
    let query = "SELECT string_agg(r.id::text, ','), sum(value) FROM routes o JOIN segments s ON s.route = o.id
                 JOIN readings r ON r.segment = s.id WHERE o.name LIKE '%7' AND r.id % 3 = 0";
    let fleet = fleet();
    let depot = found(&fleet, TABLES);
    let old = session(&depot);
    old.run(&format!("PREPARE q AS {query}; EXECUTE q"));
    let plan_when_empty = old.rows("EXPLAIN EXECUTE q");
    depot.run(ROWS);
    let (new, _link) = enrol(&fleet, "new", &depot, &[]);
    assert_ne!(old.rows("EXPLAIN EXECUTE q"), plan_when_empty);
    assert_eq!(
        old.rows("EXPLAIN EXECUTE q"),
        new.rows(&format!("EXPLAIN {query}"))
    );
    assert_eq!(old.rows("EXECUTE q"), new.rows(query));
}

#[test]
fn plans_follow_the_spread_of_values_with_no_analyze_and_alike_on_all_nodes() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE jobs (id int, state text); CREATE INDEX ON jobs (state); CREATE INDEX ON jobs (id)",
    );
    depot.run(
        "INSERT INTO jobs SELECT g, CASE WHEN g % 500 = 0 THEN 'due' ELSE 'done' END FROM generate_series(1, 10000) g",
    );
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &[]);
    let client = session(&depot);
    client.run("PREPARE q AS SELECT * FROM jobs WHERE state = $1 AND id > $2");
    let require = |state: &str, after: i32, scan: &str| {
        let plan = client.rows(&format!(
            "EXPLAIN (COSTS OFF) EXECUTE q('{state}', {after})"
        ));
        assert!(
            plan[0].starts_with(scan),
            "for {state} after {after}: {plan:?}"
        );
        let explain =
            format!("EXPLAIN SELECT * FROM jobs WHERE state = '{state}' AND id > {after}");
        assert_eq!(tablet.rows(&explain), depot.rows(&explain));
    };
    require("done", 0, "Seq Scan");
    require("due", 0, "Index Scan using jobs_state_idx");
    require("done", 9900, "Index Scan using jobs_id_idx");
    depot.run("UPDATE jobs SET state = CASE state WHEN 'due' THEN 'done' ELSE 'due' END");
    tablet.wait_for_sync().unwrap();
    require("due", 0, "Seq Scan");
    require("done", 0, "Index Scan using jobs_state_idx");
}

#[test]
fn tables_that_are_wanted_in_the_order_of_their_join_are_merged() {
    let node = found(
        &fleet(),
        "CREATE TABLE a (k int, n int); CREATE INDEX ON a (k); CREATE TABLE b (LIKE a INCLUDING ALL)",
    );
    node.run("INSERT INTO a SELECT nullif(g / 2, 7), g FROM generate_series(0, 3999) g");
    node.run("INSERT INTO b SELECT nullif(g / 3 * 2, 8), g FROM generate_series(0, 3999) g");
    for join in ["JOIN", "LEFT JOIN"] {
        let query = |key| {
            format!("SELECT * FROM a {join} b ON {key} = b.k AND a.n % 5 <> b.n % 5 ORDER BY a.k")
        };
        let plan = node.rows(&format!("EXPLAIN {}", query("a.k")));
        assert!(plan[0].starts_with("Merge "), "{plan:?}");
        let [merged, other] = ["a.k", "a.k + 0"].map(|key| {
            node.rows(&format!(
                "SELECT * FROM ({}) j ORDER BY 1, 2, 3, 4",
                query(key)
            ))
        });
        assert_eq!(merged, other);
    }
}

#[test]
fn a_sort_that_outgrows_its_memory_goes_to_disk_and_stays_stable() {
    let node = found(&fleet(), "SELECT");
    let sorted =
        "SELECT g, repeat('x', 10000) || g AS filler FROM generate_series(0, 19999) g OFFSET 0";
    let checked = format!(
        "SELECT count(*) FROM (SELECT row_number() OVER () - 1 AS n, * FROM (SELECT * FROM ({sorted}) s ORDER BY g % 100) s) s
         WHERE g = n % 200 * 100 + n / 200 AND filler LIKE '%x' || g"
    );
    node.expect(&checked, &["20000"]);
}

#[test]
fn runaway_statements_cost_an_error_and_no_more() {
    let node = found(
        &fleet(),
        "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2)",
    );
    let client = session(&node);
    // Each row shares one string, so the budget runs out without the test using that much memory.
    let endless =
        "WITH RECURSIVE r AS (SELECT repeat('x', 1000000) AS s UNION ALL SELECT s FROM r)";
    client.fails(
        &format!("{endless} SELECT count(a.s) FROM r a, r b"),
        "53200",
    );
    let tables = |count: usize| {
        (0..count)
            .map(|number| format!("t t{number}"))
            .collect::<Vec<_>>()
            .join(", ")
    };
    client.fails(&format!("SELECT FROM {}", tables(5000)), "54001");

    let nested = |wrap: fn(String) -> String| {
        (0..40).fold("SELECT a FROM t".to_owned(), |inner, _| wrap(inner))
    };
    client.expect(
        &nested(|inner| format!("SELECT id FROM t WHERE id IN ({inner})")),
        &["1", "2"],
    );
    client.expect(
        &nested(|inner| format!("SELECT a + a - a AS a FROM ({inner}) s WHERE a > 1")),
        &["2"],
    );
    client.expect(
        &nested(|inner| format!("SELECT max(a) AS a, min(a) FROM ({inner}) s")),
        &["2|2"],
    );

    client.run("SET statement_timeout = '100ms'");
    client.fails(&format!("SELECT count(*) FROM {}", tables(50)), "57014");
    client.run("RESET statement_timeout");
    client.expect("SELECT count(*) FROM t", &["2"]);
}
