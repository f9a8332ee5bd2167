"""Queries and views that must answer alike in two releases."""
import subprocess

import psycopg

from rig import answer, case, connect, expected_failure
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


@case("promise", "MEND-2")
def previous_releases_view_of_all_columns_of_the_nodes_works_after_the_upgrade(f):
    """`siding.nodes` has gained `delivered_through`. It needs no binary but the previous release's, so it need not be run by hand."""
    view_across_the_upgrade(f, "*")


def views_of_all_relations(f, previous):
    depot = f.add("depot", previous=previous)
    relations = depot.rows("SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace "
                           "WHERE nspname IN ('pg_catalog', 'information_schema', 'siding') AND relkind IN ('r', 'v')")
    names = [f"v{number}" for number, (schema, name) in enumerate(relations)
             if not depot.state(f'CREATE VIEW v{number} AS SELECT * FROM {schema}."{name}"')]
    f.require(len(names) > 130, f"set-up: only {len(names)} of {len(relations)} relations have views")

    def columns(name):
        with connect(depot.port) as conn:
            try:
                return [(it.name, it.type_code) for it in conn.execute(f"SELECT * FROM {name} LIMIT 0").description]
            except psycopg.Error as error:
                return str(error)
    before = {name: columns(name) for name in names}
    depot.upgrade()
    for name in names:
        f.expect((found := columns(name)) == before[name], f"same-answers: {relations[int(name[1:])]} had {before[name]}, and now has {found}")


@case("promise", "MEND-2")
def views_of_all_built_in_relations_outlast_the_upgrade(f):
    """A column that is added to a built-in relation must be named in crates/query/src/bind/later_names.rs."""
    views_of_all_relations(f, True)


@case("promise", "MEND-2")
def views_of_all_built_in_relations_outlast_the_upgrade_from_0_6_0(f):
    views_of_all_relations(f, "0.6.0")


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
