"""Sums, set-aside rows and local rows in conversions, dumps and salvage."""
import os
import subprocess

from rig import Skip, answer, case, fleet, listed, until
from steps_photos import POSTGRES
from steps_store import salvage, spoil_rows
from steps_strict import restart
from steps_expiry import LOST


def convert_from_another_column(f, *policy):
    depot, tablet = f.pair("CREATE TABLE stock (part text PRIMARY KEY, qty int NOT NULL, price int)", *policy, "INSERT INTO stock VALUES ('bolt', 100, 2)")
    tablet.cut()
    tablet.rows("UPDATE stock SET qty = qty - 30")
    depot.rows("ALTER TABLE stock ALTER price TYPE bigint USING price * qty")
    tablet.heal()
    f.sync()
    row = answer(depot, "SELECT qty, price FROM stock")
    f.expect(row == [("70", "140")] or until(lambda: listed(depot), 5), f"converted-or-listed: the row is {row}, and the lost updates {answer(depot, LOST)}")


@case("wrong", "LIMIT-22")
def addition_that_a_conversion_missed_is_not_listed(f):
    convert_from_another_column(f, "SELECT siding.set_merge('stock', 'qty', 'sum')")


@case("held", "LIMIT-22")
def update_that_a_conversion_missed_is_listed(f):
    convert_from_another_column(f)


@case("wrong", "LIMIT-22")
def only_additions_that_a_conversion_missed_are_listed(f):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, price int)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
                           "INSERT INTO stock SELECT g, 100, 2 FROM generate_series(1, 6) g")
    straggler = f.add("straggler", [depot], (1,))
    take = "UPDATE stock SET qty = qty - 1"
    tablet.rows(take)
    f.sync()
    tablet.cut()
    straggler.cut()
    tablet.run([f"{take} WHERE id IN (1, 2)", "UPDATE stock SET qty = 50 WHERE id = 3"])
    straggler.rows(f"{take} WHERE id = 1")
    depot.run(["BEGIN", f"{take} WHERE id IN (2, 4)", "UPDATE stock SET qty = 70 WHERE id = 5", "INSERT INTO stock VALUES (7, 10, 2)",
               "ALTER TABLE stock ALTER price TYPE bigint USING price * qty", take, "COMMIT", "INSERT INTO stock VALUES (8, 10, 2)"])
    tablet.heal()
    f.sync(tablet)
    tablet.rows(take)
    depot.run(["ALTER TABLE stock ALTER qty TYPE numeric", take])
    f.sync(tablet)
    late = "SELECT (row_data ->> 'id')::int FROM siding.conflicts WHERE kind = 'schema' ORDER BY 1"
    for node in depot, tablet:
        f.expect(node.rows(late) == [(1,), (2,), (3,)], f"listed: {listed(node)}")
        totals = node.one("SELECT array_agg(qty::int ORDER BY id) FROM stock")
        f.expect(totals == [95, 94, 47, 95, 67, 96, 7, 8], f"each-addition-counts: {totals}")
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.expect(not listed(depot), f"dismissed: {listed(depot)}")
    straggler.heal()
    f.sync()
    f.expect(depot.rows(late) == [(1,)], f"listed-again: {listed(depot)}")


def dump_duplicates(f, rule, *options):
    depot, tablet = f.pair("CREATE TABLE settings (name text PRIMARY KEY, value text)", f"SELECT siding.set_duplicates('settings_pkey', '{rule}')")
    tablet.cut()
    depot.rows("INSERT INTO settings VALUES ('units', 'metric')")
    tablet.rows("INSERT INTO settings VALUES ('units', 'imperial')")
    tablet.heal()
    f.sync()
    dump = subprocess.run([POSTGRES / "pg_dump", "-h", "127.0.0.1", "-p", str(depot.port), "-U", "siding", *options],
                          env={**os.environ, "PGPASSWORD": fleet.PASSWORD}, capture_output=True, text=True)
    f.require("metric" in dump.stdout, f"set-up: {dump.stderr}")
    f.expect("imperial" in dump.stdout or dump.stderr, "dumped-or-warned: the dump lacks the tablet's row, and says nothing")


@case("loss", "LIMIT-22")
def dump_silently_leaves_out_a_row_that_is_set_aside(f):
    dump_duplicates(f, "set_aside")


@case("loss", "LIMIT-22")
def dump_with_no_labels_silently_leaves_out_a_row_that_is_set_aside(f):
    dump_duplicates(f, "set_aside", "--no-security-labels")


@case("held", "LIMIT-22")
def dump_has_a_duplicate_that_is_kept(f):
    dump_duplicates(f, "keep")


def add_to_a_duplicate(f, rule):
    depot, tablet = f.pair("CREATE TABLE used (part text PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('used', 'qty', 'sum')",
                           f"SELECT siding.set_duplicates('used_pkey', '{rule}')")
    tablet.cut()
    for node in depot, tablet, tablet:
        node.rows("INSERT INTO used VALUES ('bolt', 10) ON CONFLICT (part) DO UPDATE SET qty = used.qty + 10")
    tablet.heal()
    f.sync()
    f.expect((total := depot.one("SELECT sum(qty) FROM used")) == 30, f"each-addition-counts: the total is {total}, and {listed(depot)} is listed")


@case("wrong", "LIMIT-22")
def additions_to_a_row_that_is_set_aside_do_not_count(f):
    """So a table cannot be given both, in any order."""
    depot = f.add("depot")
    total, aside = "SELECT siding.set_merge('used', 'qty', '{}')", "SELECT siding.set_duplicates('used_pkey', 'set_aside')"
    create = "DROP TABLE IF EXISTS used; CREATE TABLE used (part text PRIMARY KEY, qty int NOT NULL)"
    for policy in "sum", "sum_or_set":
        for first, second in (total.format(policy), aside), (aside, total.format(policy)):
            depot.run([create, first])
            f.expect((state := depot.state(second)) == "0A000", f"refused: {second} gets {state}")
    depot.run([create, aside, "ALTER TABLE used DROP CONSTRAINT used_pkey", total.format("sum"), "ALTER TABLE used ADD PRIMARY KEY (part)"])
    f.expect((rules := answer(depot, "SELECT value FROM siding.rules")) == [("sum",)], f"never-both: the rules are {rules}")


@case("held", "LIMIT-22")
def table_with_a_sum_and_hidden_rows_keeps_both_until_the_advice_is_taken(f):
    """A dump's label makes what an earlier release could."""
    depot, tablet = f.pair("CREATE TABLE used (part text, qty int NOT NULL)",
                           """SECURITY LABEL FOR siding ON TABLE used IS '[["merge", "qty", "sum"], ["duplicates", "used_pkey", "set_aside"]]'""",
                           "ALTER TABLE used ADD PRIMARY KEY (part)")
    tablet.cut()
    for node in depot, tablet, tablet:
        node.rows("INSERT INTO used VALUES ('bolt', 10) ON CONFLICT (part) DO UPDATE SET qty = used.qty + 10")
    tablet.heal()
    f.sync()
    f.expect(depot.one("SELECT sum(qty) FROM used") == 10 and "20" in str(listed(depot)), f"listed: {listed(depot)}")
    depot.rows(depot.one("SELECT suggestion FROM siding.advice WHERE object = 'used.qty'"))
    f.expect((total := depot.one("SELECT sum(qty) FROM used")) == 30, f"each-addition-counts: the total is {total}")


@case("held", "LIMIT-22")
def additions_to_a_duplicate_that_is_kept_count(f):
    add_to_a_duplicate(f, "keep")


def salvage_drafts(f, *mode):
    """The tablet is offline, so it has the only copy of its rows either way."""
    depot, tablet = f.pair("CREATE TABLE drafts (id int, body text)", *mode)
    tablet.cut()
    tablet.rows("INSERT INTO drafts SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 40000) i")
    restart(tablet)
    tablet.stop()
    spoil_rows(tablet, 33)
    said = salvage(f, tablet)
    tablet.start()
    count = tablet.one("SELECT count(*) FROM drafts")
    if count == 40000:
        raise Skip("the damage hit no row")
    f.expect("At least 0 " not in said.stdout, f"counted: {40000 - count} rows are gone and {count} kept, the salvage said {said.stdout.splitlines()[0]}, and {listed(tablet)} is listed")


@case("wrong", "LIMIT-22")
def salvage_does_not_count_lost_local_rows(f):
    salvage_drafts(f, "SELECT siding.set_replication('drafts', 'local')")


@case("held", "LIMIT-22")
def salvage_counts_lost_replicated_rows(f):
    salvage_drafts(f)
