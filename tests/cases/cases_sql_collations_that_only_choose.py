"""A column with `COLLATE "C"` that only chooses an argument's value has no say in the call's collation."""
from cases_sql_collated_parameters import CASELESS
from rig import case
from steps_queries import same_as_postgresql


def compare_mails(f, collation):
    same_as_postgresql(
        f, CASELESS, f"CREATE TABLE t (code text {collation}, plain text, mail text COLLATE caseless)", "INSERT INTO t VALUES ('k', 'ann', 'ANN')",
        "CREATE FUNCTION is_same(text, text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $1 = $2; END$$",
        "SELECT is_same((SELECT plain FROM t u WHERE u.code = t.code), mail) FROM t", "SELECT is_same(CASE code WHEN 'k' THEN plain END, mail) FROM t")


@case("wrong", "DRIVER-436")
def bytewise_key_of_a_subquery_or_case_leaves_a_calls_collation(f):
    compare_mails(f, 'COLLATE "C"')


@case("held", "DRIVER-436")
def plain_key_of_a_subquery_or_case_leaves_a_calls_collation(f):
    compare_mails(f, "")
