"""A late insert's listed value, once its row is deleted and its table gets a scope rule."""
import random

from rig import answer, case, listed, until
from steps_merges import pause, resume


def entry_outlives_the_rule(f, late_write):
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, region int NOT NULL, shelf text)", "INSERT INTO parts VALUES (1, 1)")
    pause(tablet)
    tablet.run([late_write])
    depot.run(["ALTER TABLE parts DROP shelf"])
    resume(tablet)
    f.sync()
    depot.run(["DELETE FROM parts"])
    f.sync()
    assert "top shelf" in str(listed(depot))
    depot.run(["SELECT siding.set_scope_column('parts', 'region')"])
    until(lambda: not answer(depot, "SELECT value FROM siding.rules WHERE rule IN ('closed_rows', 'awaits')"), 20)
    f.sync()
    is_gone = until(lambda: "top shelf" not in str(listed(depot)), 3)
    f.expect(not is_gone, f"stays-listed: nobody has dismissed the late value, and the depot lists {listed(depot)}")


@case("loss", "CORE-404")
def deleted_late_insert_stays_listed_through_a_scope_rule(f):
    entry_outlives_the_rule(f, "INSERT INTO parts VALUES (2, 1, 'top shelf')")


@case("held", "CORE-404")
def deleted_late_update_stays_listed_through_a_scope_rule(f):
    entry_outlives_the_rule(f, "UPDATE parts SET shelf = 'top shelf'")


@case("loss", "CORE-404")
def late_insert_stays_listed_when_its_row_is_moved_and_deleted(f):
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, region int NOT NULL, shelf text)", "SELECT siding.set_scope_column('parts', 'region')")
    pause(tablet)
    tablet.run(["INSERT INTO parts VALUES (2, 1, 'top shelf')"])
    depot.run(["ALTER TABLE parts DROP shelf"])
    resume(tablet)
    f.sync()
    depot.run(["UPDATE parts SET region = 2", "DELETE FROM parts"])
    f.expect("top shelf" in str(listed(depot)), f"stays-listed: the depot lists {listed(depot)}")


@case("loss", "CORE-404")
def random_moves_and_deletes_end_only_the_values_that_showed(f):
    draw, rows = random.Random(f.opts.seed), range(30)
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, region int NOT NULL, shelf text, note text)",
                           "SELECT siding.set_scope_column('parts', 'region')", scopes=(1, 2, 3))
    pause(tablet)
    tablet.run([f"INSERT INTO parts VALUES ({row}, 1, 'shelf {row}.', 'seen')" for row in rows])
    depot.run(["ALTER TABLE parts DROP shelf"])
    resume(tablet)
    f.sync()
    for _ in range(4):
        pause(tablet)
        for _ in range(30):
            change = draw.choice(["DELETE FROM parts", *[f"UPDATE parts SET region = {region}" for region in (1, 2, 3)]])
            draw.choice([depot, tablet]).run([f"{change} WHERE id = {draw.choice(rows)}"])
        resume(tablet)
        f.sync()
    draw.choice([depot, tablet]).run(["DELETE FROM parts"])
    f.sync()
    for node in [depot, tablet]:
        entries = str(node.rows("SELECT row_data FROM siding.conflicts"))
        f.expect(not (missing := [row for row in rows if f"shelf {row}." not in entries]), f"stays-listed: {node.name} lacks {missing}")
        f.expect("seen" not in entries, f"no-false-conflict: {node.name} lists {entries}")
