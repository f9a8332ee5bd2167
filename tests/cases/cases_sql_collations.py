"""Collations in comparisons and set operations."""

from rig import case
from steps_queries import session

CASELESS = "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"


def opted_out(f, fence):
    session(f, "CREATE EXTENSION citext", "CREATE TABLE staff (email citext)", "CREATE TABLE opted_out (email citext)",
            "INSERT INTO staff VALUES ('ann@rail.example'), ('bob@rail.example')", "INSERT INTO opted_out VALUES ('Ann@Rail.Example')",
            f"CREATE VIEW to_mail AS TABLE staff EXCEPT TABLE opted_out {fence}", ("TABLE to_mail", "bob@rail.example"),
            ("SELECT * FROM to_mail WHERE right(email, 12) = 'rail.example'", "bob@rail.example"),
            (f"SELECT count(*) FROM (SELECT 1.5 AS n EXCEPT SELECT 1.50 {fence}) s WHERE n::text LIKE '%.5'", "0"))


@case("wrong", "QUERY-7")
def a_filter_brings_back_no_row_that_except_has_removed(f):
    opted_out(f, "")


@case("held", "QUERY-7")
def a_filter_above_an_offset_brings_back_no_row_that_except_has_removed(f):
    opted_out(f, "OFFSET 0")


LOGINS = [CASELESS, "CREATE TABLE logins (name text COLLATE caseless, depot int)", "INSERT INTO logins VALUES ('ann', 1), ('Ann', 1), ('Bob', 1)"]


@case("wrong", "QUERY-5")
def collate_holds_in_a_row_comparison_and_in_case(f):
    session(f, *LOGINS,
            ("SELECT name FROM logins WHERE (name COLLATE \"C\", depot) > ('Ann', 1) ORDER BY name COLLATE \"C\", depot", "Bob;ann"),
            ("SELECT name FROM logins WHERE (name, depot) > ('Ann' COLLATE \"C\", 1) ORDER BY name COLLATE \"C\", depot", "Bob;ann"),
            ("SELECT count(*) FROM logins a JOIN logins b ON (a.name COLLATE \"C\", a.depot) = (b.name, b.depot)", "3"),
            ("SELECT name FROM logins WHERE CASE name WHEN 'ann' COLLATE \"C\" THEN true END", "ann"),
            ("DELETE FROM logins WHERE (name, depot) = ('ann' COLLATE \"C\", 1)", "DELETE 1"))


@case("held", "QUERY-5")
def collate_holds_in_a_plain_comparison(f):
    session(f, *LOGINS,
            ("SELECT count(*) FROM logins a JOIN logins b ON a.name COLLATE \"C\" = b.name AND a.depot = b.depot", "3"),
            ("DELETE FROM logins WHERE name = 'ann' COLLATE \"C\" AND depot = 1", "DELETE 1"))


@case("wrong", "DRIVER-25")
def collate_in_one_row_of_a_list_stays_there(f):
    session(f, *LOGINS, ("SELECT count(*) FROM logins WHERE (name, 1) IN (('x' COLLATE \"C\", 1), ('bob', 1))", "1"))
