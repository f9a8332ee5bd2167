"""Late deletes of rows that were copied or inserted again.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import shutil

from rig import Profile, case, connect, listed, until
from steps_schema import LIMITS, arrives, migrated_while_offline


@case("loss", "SCHEMA-5")
def late_delete_undone_by_table_rebuild(f, trigger=True):
    """A tablet deletes a row offline while a depot copies the table and drops the old one. The row is back everywhere, and nothing is listed."""
    depot = migrated_while_offline(f, LIMITS, ["DELETE FROM limits WHERE id = 1" if trigger else "UPDATE limits SET mph = 5 WHERE id = 1"],
                                   ["""BEGIN; CREATE TABLE rebuilt (LIKE limits INCLUDING ALL); INSERT INTO rebuilt SELECT * FROM limits;
                                       DROP TABLE limits; ALTER TABLE rebuilt RENAME TO limits; COMMIT"""])
    rows = depot.rows("SELECT * FROM limits WHERE id = 1")
    f.expect(not rows or listed(depot), f"kept-or-listed: the tablet deleted it, but there is {rows} and nothing is listed")


@case("loss", "SCHEMA-5")
def undone_offline_work_is_listed_until_dismissed(f):
    """A delete, a NULL and two new parents that a depot's migration undoes are listed alike everywhere, and nothing else is."""
    depot, tablet = f.pair(*LIMITS, "CREATE TABLE signs (id int PRIMARY KEY, mph int)", "INSERT INTO signs VALUES (1, 20), (2, 40)",
                           "CREATE TABLE bridges (id int PRIMARY KEY)", "INSERT INTO bridges VALUES (1), (2), (3)",
                           "CREATE TABLE surveys (id int PRIMARY KEY, bridge int REFERENCES bridges ON UPDATE CASCADE ON DELETE SET NULL)",
                           "INSERT INTO surveys VALUES (1, 1), (2, 3), (3, 2)", "UPDATE surveys SET bridge = 1 WHERE id = 3")
    tablet.cut()
    tablet.run(["DELETE FROM limits WHERE id = 1", "UPDATE signs SET mph = NULL WHERE id = 1", "INSERT INTO signs VALUES (3, NULL)",
                "UPDATE surveys SET bridge = 2 WHERE id < 3"])
    depot.run(["SELECT pg_sleep(0.1)", "BEGIN; CREATE TEMP TABLE kept AS TABLE limits; TRUNCATE limits; INSERT INTO limits TABLE kept; COMMIT",
               "ALTER TABLE signs DROP mph", "UPDATE bridges SET id = 101 WHERE id = 1", "DELETE FROM bridges WHERE id = 3"])
    tablet.heal()
    f.sync()
    entries = "SELECT table_name, row_data::text, written_by FROM siding.conflicts ORDER BY 1, 2"
    wanted = [("limits", '{"id": 1, "_deleted": true}', "tablet"), ("signs", '{"id": 1, "mph": null}', "tablet"),
              ("surveys", '{"id": 1, "bridge": 2}', "tablet"), ("surveys", '{"id": 2, "bridge": 2}', "tablet")]
    for node in depot, tablet, f.add("newcomer", [depot]):
        arrives(f, node, entries, wanted)
    tablet.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    arrives(f, depot, entries, [])
    f.expect(not (found := depot.rows("SELECT * FROM siding.check()")), f"check: {found}")


@case("loss", "SCHEMA-20")
def deleted_row_is_listed_with_its_last_write(f):
    """A tablet updates a column before and after a depot replaces it, and the row is deleted meanwhile. The entry has the second value."""
    tables = [f"limits{n}" for n in range(8)]  # The order of two columns' cells depends on their table's name.
    depot, tablet = f.pair(*(f"CREATE TABLE {t} (id int PRIMARY KEY, mph int); INSERT INTO {t} VALUES (1, 20)" for t in tables))
    tablet.cut()
    for t in tables:
        tablet.rows(f"UPDATE {t} SET mph = 7001")
        depot.run([f"ALTER TABLE {t} DROP mph, ADD mph int"])
    tablet.heal()
    f.sync()
    tablet.cut()
    for t in tables:
        tablet.rows(f"UPDATE {t} SET mph = 7002")
        depot.run([f"BEGIN; TABLE {t}; TRUNCATE {t}; COMMIT"])
    tablet.heal()
    f.sync()
    arrives(f, depot, "SELECT DISTINCT row_data->>'mph' FROM siding.conflicts", [("7002",)], 5)


@case("loss", "SCHEMA-5")
def late_delete_undone_by_delete_and_reinsert(f):
    """A depot copies a table, deletes its rows and inserts them anew. A tablet's deletes, during and after that, must be listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10), (2, 20), (3, 30)")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; CREATE TEMP TABLE copy AS TABLE readings")
        tablet.rows("DELETE FROM readings WHERE id = 1")
        f.sync()
        tablet.cut()
        tablet.rows("DELETE FROM readings WHERE id = 2")
        admin.execute("DELETE FROM readings; INSERT INTO readings TABLE copy; COMMIT")
    tablet.heal()
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts ORDER BY 1", [("1", "true"), ("2", "true")])


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_rebuild(f, rebuild="CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; ALTER TABLE rebuilt RENAME TO readings",
                                                             on_tablet=False):
    """A table is rebuilt and its old rows are collected. A tablet is then restored to before that, and deletes a row. It must go, or be listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1)", flags=("--collect-every-ms", "200"))
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    (tablet if on_tablet else depot).run([f"BEGIN; {rebuild}; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    tablet.rows("DELETE FROM readings")
    tablet.heal()
    f.sync()
    f.expect(not depot.rows("TABLE readings") or listed(depot), "kept-or-listed: the row is back, and nothing is listed")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_if_it_never_catches_up(f):
    """The same where the tablet delivers its delete, and is lost while a large batch is still on its way to it."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1)", "CREATE TABLE notes (body text)", flags=("--collect-every-ms", "200"))
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    depot.rows("CREATE TABLE bulk AS SELECT gen_random_uuid() FROM generate_series(1, 400000)")
    tablet.run(["BEGIN; DELETE FROM readings; INSERT INTO notes VALUES ('deleted'); COMMIT"])
    tablet.heal(Profile(0.256, 20, 0))
    f.require(until(lambda: depot.rows("TABLE notes"), 120), "set-up: the delete did not arrive")
    tablet.stop()
    arrives(f, depot, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts", [("1", "true")])


@case("wrong", "SCHEMA-263")
def dismissed_update_of_a_collected_row_comes_back_as_a_delete(f):
    """A tablet that is then lost delivers a late update, which is dismissed. Another tablet gets the update and its dismissal at once."""
    flags = ("--collect-every-ms", "200")
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings VALUES (1, 10)", flags=flags)
    other = f.add("other", [depot], (1,), flags=flags)
    f.settle()
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy; COMMIT"])
    f.sync()
    f.require(until(lambda: not any(node.rows("TABLE siding.collection") for node in (depot, other)), 60), "set-up: nothing was collected")
    other.cut()
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    depot.rows("CREATE TABLE bulk AS SELECT gen_random_uuid() FROM generate_series(1, 400000)")
    tablet.rows("UPDATE readings SET mm = 7002")
    tablet.heal(Profile(0.256, 20, 0))
    f.require(until(lambda: depot.rows("TABLE siding.conflicts"), 120), "set-up: the update did not arrive")
    tablet.stop()
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    other.heal()
    f.sync(other, seconds=240)
    for node in depot, other:
        f.expect(not listed(node), f"stays-dismissed: {node.name} lists {listed(node)}")


@case("loss", "SCHEMA-5")
def late_delete_of_a_collected_row_is_listed_everywhere_until_dismissed(f):
    """The same in a scoped table, for a row that has moved and one that has not. Rows that the tablet leaves alone are not listed."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('readings', 'region')",
                           "INSERT INTO readings VALUES (1, 1), (2, 2), (3, 1), (4, 1)", flags=("--collect-every-ms", "200"))
    depot.run(["UPDATE readings SET region = 1", "DELETE FROM readings WHERE id = 4"])
    f.sync()
    tablet.stop(), shutil.copytree(tablet.dir, f.dir / "copy"), tablet.start()
    depot.run(["BEGIN; CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings; COMMIT"])
    f.sync()
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: nothing was collected")
    tablet.stop(), tablet.cut(), shutil.rmtree(tablet.dir), shutil.copytree(f.dir / "copy", tablet.dir), tablet.start()
    tablet.rows("DELETE FROM readings WHERE id < 3")
    tablet.heal()
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT row_data ->> 'id', row_data ->> '_deleted' FROM siding.conflicts ORDER BY 1", [("1", "true"), ("2", "true")])
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT count(*) FROM siding.conflicts", [("0",)])


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_refill(f):
    """The same where the table is emptied and filled again."""
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, "CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_collected_reinsert(f):
    """The same with DELETE in the place of TRUNCATE."""
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, "CREATE TEMP TABLE copy AS TABLE readings; DELETE FROM readings; INSERT INTO readings TABLE copy")


@case("loss", "SCHEMA-5")
def restored_tablets_delete_is_undone_by_a_tablets_collected_refill(f):
    """The same where a tablet empties and fills the table."""
    refill = "CREATE TEMP TABLE copy AS TABLE readings; TRUNCATE readings; INSERT INTO readings TABLE copy"
    restored_tablets_delete_is_undone_by_a_collected_rebuild(f, refill, on_tablet=True)


@case("loss", "SCHEMA-5")
def offline_delete_is_undone_by_a_tablets_reinsert(f):
    """A tablet copies a table, deletes its rows and inserts them again. A row that a depot has deleted meanwhile must go, or be listed."""
    depot = migrated_while_offline(f, ["CREATE TABLE readings (id int PRIMARY KEY)", "INSERT INTO readings VALUES (1), (2)"],
                                   ["BEGIN; CREATE TEMP TABLE copy AS TABLE readings; DELETE FROM readings; INSERT INTO readings TABLE copy; COMMIT"],
                                   ["DELETE FROM readings WHERE id = 1"])
    f.expect(depot.rows("TABLE readings") == [(2,)] or len(listed(depot)) == 1, f"kept-or-listed: the row is back, and {listed(depot)} is listed")


@case("wrong", "SCHEMA-204")
def late_delete_of_a_row_that_only_a_second_copy_has(f):
    """A tablet's insert arrives between a backup and a rebuild. The tablet deletes it offline, and it lives on in the new table."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)")
    depot.rows("CREATE TABLE spare AS TABLE readings")
    tablet.rows("INSERT INTO readings VALUES (1, 7001)")
    f.sync()
    tablet.cut()
    tablet.rows("DELETE FROM readings")
    depot.rows("CREATE TABLE rebuilt AS TABLE readings; DROP TABLE readings")
    entries = "SELECT kind, row_data->>'id', row_data->>'mm', row_data->>'_deleted' FROM siding.conflicts"
    f.expect((got := depot.rows(entries)) == [("schema", "1", "7001", None)], f"listed: {got}")
    tablet.heal()
    f.sync()
    f.expect((got := depot.rows(entries)) == [("schema", "1", None, "true")], f"listed: {got}")
