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
