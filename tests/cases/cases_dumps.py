"""Fleets that are founded on a dump."""
import os
import subprocess

import fleet
from rig import answer, case, listed
from steps_sync import comes_to, founder


def founded_on_a_dump(f, depot):
    def client(node, *command, text=None):
        address = ["-h", "127.0.0.1", "-p", str(node.port), "-U", "siding", "-d", "siding"]
        return subprocess.check_output([*command, *address], env={**os.environ, "PGPASSWORD": fleet.PASSWORD}, input=text, text=True)
    restored = f.add("restored")
    client(restored, "psql", "-X", "-v", "ON_ERROR_STOP=1", text=client(depot, "pg_dump"))
    return restored


def dump_of_rows_with_no_scope(f, grandchild):
    depot, tablet = f.pair(
        "CREATE TABLE defects (id int PRIMARY KEY, region int)", "SELECT siding.set_scope_column('defects', 'region', nulls => 'everywhere')",
        "CREATE TABLE visits (id int PRIMARY KEY, defect int REFERENCES defects)", "SELECT siding.set_scope_parent('visits', 'defect')",
        f"CREATE TABLE {grandchild} (id int PRIMARY KEY, visit int REFERENCES visits)", f"SELECT siding.set_scope_parent('{grandchild}', 'visit')",
        "INSERT INTO defects VALUES (1, 1), (2, NULL)", "INSERT INTO visits VALUES (1, 1), (2, 2)",
        f"INSERT INTO {grandchild} VALUES (1, 1), (2, 2)")
    ids, both = f"SELECT id FROM {grandchild} ORDER BY id", [("1",), ("2",)]
    f.require(answer(tablet, ids) == both, "set-up: the first fleet's tablet lacks a row")
    restored = founded_on_a_dump(f, depot)
    comes_to(f, "everywhere", f.add("newcomer", [restored], (1,)), ids, both, 30)
    f.expect(not listed(restored), f"exact: a row that has its parent is listed: {listed(restored)}")


@case("wrong", "OPS-10")
def restored_dump_keeps_grandchildren_of_a_row_with_no_scope_on_depots(f):
    """A dump goes by name, so it adds the key of `checks` before that of `visits`."""
    dump_of_rows_with_no_scope(f, "checks")


@case("held")
def restored_dump_sends_grandchildren_out_if_their_key_comes_last(f):
    dump_of_rows_with_no_scope(f, "welds")


def keys_after_a_dump(f, column):
    def crews_insert(depot, region):
        for number in range(11):
            tablet = f.add(f"tablet-{region}-{number}", [depot], (region,))
            tablet.rows(f"INSERT INTO tickets (region) VALUES ({region})")
            f.require(tablet.sync(), "set-up: a tablet did not sync")
            tablet.stop()
    depot = founder(f, "CREATE SEQUENCE numbers", f"CREATE TABLE tickets (code {column} PRIMARY KEY, region int NOT NULL)",
                    "ALTER SEQUENCE numbers OWNED BY tickets.code", "SELECT siding.set_scope_column('tickets', 'region')")
    crews_insert(depot, 1)
    crews_insert(restored := founded_on_a_dump(f, depot), 2)
    f.expect(not listed(restored), f"fresh-values: {len(listed(restored))} of 22 rows are listed: {listed(restored)[:2]}")


@case("wrong", "OPS-11")
def fleet_from_a_dump_repeats_the_values_of_a_sequence(f):
    """The values are part of a text. The dump's `setval` tells of none that tablets have taken."""
    keys_after_a_dump(f, "text DEFAULT ('D-' || nextval('numbers'))")


@case("held")
def fleet_from_a_dump_repeats_no_integer_key(f):
    keys_after_a_dump(f, "int DEFAULT nextval('numbers')")


@case("wrong", "OPS-11")
def fleet_from_a_dump_repeats_negated_values_of_a_sequence(f):
    keys_after_a_dump(f, "int DEFAULT -nextval('numbers')")
