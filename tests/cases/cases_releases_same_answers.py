"""Queries and views that must answer alike in two releases."""
import subprocess

from rig import answer, case, expected_failure
from steps_client import url_of
from steps_photos import POSTGRES


def view_across_the_upgrade(f, columns):
    depot = f.add("depot", previous="0.6.0")
    depot.run([f"CREATE VIEW watched AS SELECT {columns} FROM siding.nodes"])
    f.require((before := answer(depot, "SELECT name FROM watched")) == [("depot",)], f"set-up: {before}")
    depot.upgrade()
    f.expect((found := answer(depot, "SELECT name FROM watched")) == before, f"same-answers: the view gave {before}, and now gives {found}")
    dump = subprocess.run([POSTGRES / "pg_dump", url_of(depot)], capture_output=True, text=True, timeout=120)
    f.expect(dump.returncode == 0, f"dumps: {dump.stderr[-300:]}")
    done = subprocess.run([POSTGRES / "psql", "-qX", url_of(new := f.add("new"))], input=dump.stdout, capture_output=True, text=True, timeout=120)
    f.expect((found := answer(new, "SELECT name FROM watched")) == [("new",)], f"restores: {found}; {done.stderr[-300:]}")


@expected_failure
@case("promise", "MEND-2")
def previous_releases_view_of_all_columns_of_the_nodes_works_after_the_upgrade(f):
    """`siding.nodes` has gained `delivered_through`. It needs no binary but the previous release's, so it need not be run by hand."""
    view_across_the_upgrade(f, "*")


@case("held")
def previous_releases_view_of_named_columns_of_the_nodes_works_after_the_upgrade(f):
    view_across_the_upgrade(f, "name, last_seen_at")


def ask_both(f, is_mixed):
    old = f.add("old", previous="0.6.0")
    old.run(["CREATE TABLE gauges (id int PRIMARY KEY, km int, mm float8)", "CREATE INDEX ON gauges (km)",
             "INSERT INTO gauges SELECT i, i % 101, sqrt(i) FROM generate_series(1, 100000) i"])
    new = f.add("new", [old], previous=False)
    is_mixed or old.upgrade()
    f.sync()
    f.require(len({node.one("SELECT siding.fingerprint()") for node in (old, new)}) == 1, "set-up: the rows differ")
    for sql in ["SELECT sum(mm) FROM gauges WHERE km BETWEEN 5 AND 30", "SELECT id FROM gauges WHERE km BETWEEN 5 AND 30 LIMIT 3 OFFSET 2000",
                "SELECT md5(string_agg(id::text, ',')) FROM gauges WHERE km BETWEEN 5 AND 30"]:
        f.agree([old, new], [sql], seconds=2)


@expected_failure
@case("wrong", "VAULT-6")
def releases_in_one_fleet_give_different_sums_of_the_same_rows(f):
    ask_both(f, is_mixed=True)


@case("held")
def upgraded_and_new_nodes_give_the_same_sums(f):
    ask_both(f, is_mixed=False)
