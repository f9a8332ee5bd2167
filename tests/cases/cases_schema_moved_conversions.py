"""A row that moves keeps the values which a change of type has converted."""

from rig import case, listed
from steps_sync import DEFECTS, founder

ROUNDED, CAST = "round(qty)", "qty::int"


def move_stock(f, using, *moves):
    depot = founder(f, "CREATE TABLE stock (id int PRIMARY KEY, region int NOT NULL, store int NOT NULL, qty numeric NOT NULL)",
                    "SELECT siding.set_scope_column('stock', 'region')", "INSERT INTO stock VALUES (1, 1, 7, 100.2)",
                    f"ALTER TABLE stock ALTER qty TYPE int USING {using}", "SELECT siding.set_merge('stock', 'qty', 'sum')",
                    "UPDATE stock SET qty = qty - 30")
    assert depot.one("SELECT qty FROM stock") == 70
    for move in moves:
        depot.rows(move)
        f.expect((qty := depot.one("SELECT qty FROM stock")) == 70, f"kept: 70 became {qty} by {move}")


@case("loss", "CORE-40")
def moved_row_keeps_a_sum_that_was_once_rounded(f):
    move_stock(f, ROUNDED, "UPDATE stock SET region = 2")


@case("loss", "CORE-40")
def new_scope_rule_keeps_a_sum_that_was_once_rounded(f):
    move_stock(f, ROUNDED, "SELECT siding.set_scope_column('stock', 'store')")


@case("held")
def moves_keep_a_sum_that_was_once_cast(f):
    move_stock(f, CAST, "UPDATE stock SET region = 2", "SELECT siding.set_scope_column('stock', 'store')")


def convert_on_both_sides(f, update, using="trim(note)", note=" 7"):
    depot = founder(f, *DEFECTS, f"INSERT INTO defects VALUES (1, 1, '{note}')")
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    migration = "ALTER TABLE defects ALTER note TYPE {} USING " + using + "::{}"
    depot.run([migration.format("int", "int"), update])
    second.run(["SELECT siding.take_schema()", migration.format("bigint", "bigint")])
    second.heal()
    f.sync()
    f.expect((note := depot.one("SELECT note FROM defects")) == 7, f"kept: 7 became {note}, and the depot lists {listed(depot)}")


@case("wrong", "CORE-41")
def row_that_moved_during_a_fork_keeps_a_value_that_nobody_wrote_there(f):
    convert_on_both_sides(f, "UPDATE defects SET region = 2")


@case("held")
def row_that_was_renumbered_during_a_fork_keeps_its_other_values(f):
    convert_on_both_sides(f, "UPDATE defects SET id = 2")


@case("wrong", "CORE-41")
def row_that_moved_during_a_fork_keeps_a_value_that_may_have_been_masked(f):
    convert_on_both_sides(f, "UPDATE defects SET region = 2", "replace(note, 'mm', '')")


@case("wrong", "CORE-41")
def row_that_moved_during_a_fork_keeps_a_value_that_has_lost_a_part(f):
    convert_on_both_sides(f, "UPDATE defects SET region = 2", "replace(note, 'mm', '')", "7mm")


@case("held", "FIELD-4")
def cast_that_loses_a_fork_has_rounded_nothing(f):
    depot = founder(f, "CREATE TABLE gaps (mm numeric)", "INSERT INTO gaps VALUES (12.66)")
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    depot.run(["ALTER TABLE gaps ALTER mm TYPE numeric(9, 1)", "ALTER TABLE gaps ALTER mm TYPE int"])
    f.expect((got := (depot.one("TABLE gaps"), listed(depot))) == (13, []), f"converted: {got}")
    second.run(["SELECT siding.take_schema()", "ALTER TABLE gaps ALTER mm TYPE text"])
    second.heal()
    f.sync()
    f.expect((got := (depot.one("TABLE gaps"), listed(depot))) == ("12.66", []), f"kept: {got}")
