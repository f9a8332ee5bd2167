//! `xml`, `point`, `macaddr8`, `money` and users' aggregates, through a merge, a dump and a restore.

use crate::merging::{apart, meet};
use crate::support::Sql;
use crate::texts::expect_after_restores;

#[test]
fn they_reach_a_peer_and_survive_its_dump() {
    let (depot, other, link) =
        apart("CREATE TABLE t (survey xml, place point, radio macaddr8 UNIQUE, cost money)");
    other.run("INSERT INTO t VALUES ('<a>b</a>', '(1.5,-2)', '08:00:2b:01:02:03', 1234.5)");
    depot.run(
        "INSERT INTO t (survey) VALUES ('<a>c</a>');
         CREATE FUNCTION joined(text, text) RETURNS text STRICT LANGUAGE sql AS 'SELECT $1 || $2';
         CREATE AGGREGATE glue(text) (sfunc = joined, stype = text, finalfunc = reverse, initcond = 'a');
         CREATE VIEW v AS SELECT glue((xpath('/a/text()', survey))[1]::text ORDER BY cost) FROM t",
    );
    meet(&depot, &other, &link);
    let row = "<a>b</a>|(1.5,-2)|08:00:2b:ff:fe:01:02:03|$1,234.50";
    let answers = [
        ("SELECT * FROM t WHERE cost IS NOT NULL", row),
        ("TABLE v", "cba"),
    ];
    expect_after_restores(&depot, &answers);
    expect_after_restores(&other, &answers);
}
