//! A statement whose rows outgrow a node's memory puts them on disk, and answers as a larger node does.

use crate::support::{Sql, fleet};

#[test]
fn a_small_node_gives_the_same_rows_in_the_same_order() {
    let fleet = fleet();
    let large = fleet.node("large").start().unwrap();
    // Its sessions have 20 MB, and the table has twice that.
    let small = fleet
        .node("small")
        .arguments(["--cache-mb", "8", "--memory-mb", "128"])
        .start()
        .unwrap();
    let mut clients = [&large, &small].map(|node| {
        node.run(
            "CREATE VIEW t AS SELECT id, id * 7919 % 1000 AS n, 1 / id::float8 AS share,
                 CASE WHEN id % 97 > 0 THEN repeat(md5((id * 31 % 50021)::text), 20) END AS code
             FROM generate_series(1, 60000) id OFFSET 0",
        );
        node.connect().unwrap()
    });
    for query in [
        "SELECT code, sum(share), count(*) FILTER (WHERE n > 500), array_agg(id), max(code) FROM t GROUP BY code",
        "SELECT id, n, sum(share), min(code), count(DISTINCT code) FROM t GROUP BY GROUPING SETS (id, (), n)",
        "SELECT count(DISTINCT code), sum(DISTINCT share), sum(share ORDER BY code DESC) FROM t",
        "SELECT n, array_agg(id ORDER BY code), string_agg(DISTINCT code, '' ORDER BY code DESC) FROM t GROUP BY n",
        "SELECT DISTINCT code FROM t",
        "SELECT code FROM t EXCEPT ALL SELECT code FROM t WHERE n > 9",
        "SELECT a.id, b.id, b.code FROM t a JOIN t b USING (code)",
        "SELECT a.id, b.id FROM t a FULL JOIN t b ON a.code = b.code AND a.id < b.id",
        "SELECT id, code IN (SELECT code FROM t WHERE n > 9) FROM t",
        "WITH w AS MATERIALIZED (TABLE t) TABLE w UNION ALL TABLE w",
        "SELECT rank() OVER w, sum(share) OVER w, lag(code, 5000) OVER w,
             sum(id) OVER (w RANGE 1 PRECEDING), max(code) OVER (w ROWS 2 PRECEDING)
         FROM t WINDOW w AS (ORDER BY n)",
    ] {
        let digest = format!("SELECT md5(string_agg(left(md5(q::text), 8), '')) FROM ({query}) q");
        let [large, small] = clients.each_mut().map(|client| {
            client
                .query_one(&digest, &[])
                .expect(query)
                .get::<_, String>(0)
        });
        assert_eq!(large, small, "{query}");
    }
}

#[test]
fn a_transaction_reads_and_rolls_back_the_updates_that_it_has_put_on_disk() {
    let fleet = fleet();
    let node = fleet.node("node").start().unwrap();
    node.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, filling text); CREATE INDEX ON t (n);
         INSERT INTO t SELECT id, id, repeat(md5(id::text), 100) FROM generate_series(1, 25000) id",
    );
    let mut client = node.connect().unwrap();
    // The first statement alone leaves 80 MB of versions.
    let statements = "BEGIN; UPDATE t SET n = n + 1; SAVEPOINT s; UPDATE t SET n = 0; INSERT INTO t VALUES (0, 0, '');
        ROLLBACK TO s; DELETE FROM t WHERE id % 2 = 0; UPDATE t SET n = n + 1";
    client.batch_execute(statements).unwrap();
    let counts = "SELECT ARRAY[count(*), count(*) FILTER (WHERE n = id + 2 AND filling = repeat(md5(id::text), 100)),
        (SELECT id FROM t WHERE n = 25001)] FROM t";
    for statement in ["SELECT", "COMMIT"] {
        client.batch_execute(statement).unwrap();
        let counts: Vec<i64> = client.query_one(counts, &[]).unwrap().get(0);
        assert_eq!(counts, [12500, 12500, 24999], "after {statement}");
    }
}
