"""A row that moves keeps the values which a change of type has converted."""

from cases_upgrades_rolling import old_release
from rig import begins_on, case, listed
from steps_privacy import SHARED, files_with
from steps_strict import restart
from steps_sync import DEFECTS, comes_to, founder

ROUNDED, CAST = "round(qty)", "qty::int"
SUM = "SELECT siding.set_merge('pay', 'total', 'sum')"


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


def move_a_masked_number(f, *policy, using="round(total, -4)", upgrade_to=None):
    exact = "48213.739182645509172836451927"
    depot, tablet = f.pair("CREATE TABLE pay (id int PRIMARY KEY, region int NOT NULL, note text, total numeric NOT NULL)",
                           "SELECT siding.set_scope_column('pay', 'region')", f"INSERT INTO pay VALUES (1, 2, '{SHARED}', {exact})")
    depot.rows(f"ALTER TABLE pay ALTER total TYPE int USING {using}")
    if upgrade_to:
        f.opts.bin = upgrade_to
        restart(depot)
        restart(tablet)
    depot.run([*policy, "UPDATE pay SET region = 1"])
    f.sync()
    assert tablet.one("SELECT total FROM pay") == depot.one(f"SELECT {using} FROM (VALUES ({exact})) pay (total)")
    tablet.kill()
    assert files_with(tablet, SHARED), "the folder cannot be searched"
    f.expect(not files_with(tablet, exact), f"private: the tablet has the original, in {files_with(tablet, exact)}")


@case("hole", "CORE-40")
def row_moves_without_the_original_of_a_masked_sum(f):
    move_a_masked_number(f, SUM)


@case("hole", "CORE-40")
def row_moves_without_what_a_cast_has_rounded_off_a_sum(f):
    move_a_masked_number(f, SUM, using="total::int")


@begins_on("0.4.0")
@case("hole", "CORE-40")
def row_moves_without_the_original_of_a_sum_that_an_earlier_release_masked(f):
    new, f.opts.bin = f.opts.bin, old_release()[1]
    move_a_masked_number(f, SUM, upgrade_to=new)


@case("held", "CORE-40")
def row_moves_without_the_original_of_a_masked_number(f):
    move_a_masked_number(f)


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


@case("held", "ACCESS-3")
def cast_that_loses_a_fork_gives_way_to_the_winners_own_rounding(f):
    depot = founder(f, "CREATE TABLE gaps (id int, mm numeric)", "INSERT INTO gaps VALUES (1, 12.66), (2, 0.24), (3, 5.55)")
    second, tablet = f.add("second", [depot]), f.add("tablet", [depot], (1,))
    f.settle()
    second.cut()
    depot.run(["ALTER TABLE gaps ALTER mm TYPE int", "UPDATE gaps SET mm = 9 WHERE id = 3"])
    second.run(["SELECT siding.take_schema()", "ALTER TABLE gaps ALTER mm TYPE numeric(9, 1)"])
    second.heal()
    f.sync()
    for node in (depot, second, tablet):
        comes_to(f, "converted", node, "SELECT mm FROM gaps ORDER BY id", [("12.7",), ("0.2",), ("9.0",)])
        f.expect(not listed(node), f"nothing-listed: {listed(node)}")


@case("held", "CORE-41")
def value_that_the_loser_of_a_fork_has_masked_is_listed_as_it_was_masked(f):
    """A limit: to put the original back would send it to the scope from which the mask may have been meant to keep it."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, '7mm')")
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    depot.run(["ALTER TABLE defects ALTER note TYPE int USING replace(note, 'mm', '')::int", "UPDATE defects SET region = 2"])
    second.run(["SELECT siding.take_schema()", "ALTER TABLE defects ALTER note TYPE text USING note || ' deep'"])
    second.heal()
    f.sync()
    for node in (depot, second):
        got = node.rows("SELECT note, row_data->>'note' FROM defects, siding.conflicts")
        f.expect(got == [(None, "7")], f"listed: {node.name} has {got}")
        f.expect("7mm" in str(node.rows("SELECT old_data FROM siding.history")), f"kept: the history of {node.name} lacks the original")
