//! Exclusion constraints, through a merge, a dump and a restore.

use crate::merging::{apart, meet};
use crate::support::{Sql, assert_sound};
use crate::texts::expect_after_restores;

const LISTED: &str = "SELECT count(*) FROM siding.conflicts WHERE kind = 'exclusion' AND constraint_name = 'one_crew'";
const RULE: &str = "EXCLUDE USING gist (line WITH =, hours WITH &&)";
const TABLE: &str =
    "CREATE EXTENSION btree_gist; CREATE TABLE t (id int, line int, hours int4range);
    INSERT INTO t VALUES (1, 1, '[1,3)'), (2, 1, '[7,9)'), (3, 1, '[20,30)')";

#[test]
fn rows_that_a_merge_makes_overlap_are_listed_until_they_are_mended() {
    let (depot, other, link) = apart(&format!(
        "{TABLE}; ALTER TABLE t ADD CONSTRAINT one_crew {RULE}"
    ));
    depot.run("UPDATE t SET hours = '[1,6)' WHERE id = 1; INSERT INTO t VALUES (4, 2, '[1,5)')");
    other.run("UPDATE t SET hours = '[4,9)' WHERE id = 2; INSERT INTO t VALUES (5, 2, '[4,6)'), (6, 2, '[6,7)')");
    meet(&depot, &other, &link);
    for node in [&depot, &other] {
        node.expect(LISTED, &["4"]);
        node.expect("SELECT count(*) FROM t WHERE line = 2", &["3"]);
        node.fails("INSERT INTO t VALUES (7, 1, '[8,10)')", "23P01");
        assert_sound(node);
    }
    depot.run("UPDATE t SET id = -id; DELETE FROM t WHERE id = -5");
    depot.expect(LISTED, &["2"]);
    depot.run("UPDATE t SET hours = '[1,4)' WHERE id = -1");
    depot.expect(LISTED, &["0"]);
    let definition = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'x'";
    expect_after_restores(&depot, &[(definition, RULE)]);
}

#[test]
fn a_row_written_without_knowing_the_constraint_is_listed() {
    let (depot, other, link) = apart(TABLE);
    depot.run(&format!("ALTER TABLE t ADD CONSTRAINT one_crew {RULE}"));
    other.run("INSERT INTO t VALUES (4, 1, '[2,8)')");
    meet(&depot, &other, &link);
    for node in [&depot, &other] {
        node.expect(LISTED, &["3"]);
        assert_sound(node);
    }
}
