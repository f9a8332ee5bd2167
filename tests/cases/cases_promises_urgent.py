"""An urgent transaction of a row that has left a node's scopes, while that node has yet to hear that it has."""
from rig import Profile, answer, case, errors, until
from steps_sync import DEFECTS, bulk, founder

SIGNED_OFF = "CREATE TABLE signatures (region int NOT NULL); SELECT siding.set_scope_column('signatures', 'region')"


def fall_behind(depot, tablet):
    tablet.heal(Profile(0.5, 50, 0))
    for part in range(10):
        depot.rows(bulk(1, 3000, first=100 + 3000 * part))


def never_shows_the_signature_beside_the_old_row(f, depot, tablet, table):
    depot.rows(f"""BEGIN; SET LOCAL siding.priority = 'urgent';
                   UPDATE {table} SET note = 'mended' WHERE id = 1; INSERT INTO signatures VALUES (1); COMMIT""")
    shown = until(lambda: tablet.rows(f"SELECT (SELECT note FROM {table} WHERE id = 1) FROM signatures"), 90, 0.02)
    f.expect(shown == [(None,)], f"whole: the signature is shown beside {shown}; {errors(tablet)}")


@case("held")
def urgent_write_of_a_moved_row_waits_for_the_move(f):
    depot, tablet = f.pair(*DEFECTS, SIGNED_OFF, "INSERT INTO defects VALUES (1, 1, 'cracked')")
    fall_behind(depot, tablet)
    depot.rows("UPDATE defects SET region = 2 WHERE id = 1")
    never_shows_the_signature_beside_the_old_row(f, depot, tablet, "defects")


@case("wrong", "PROM-402")
def urgent_write_of_a_newly_scoped_row_waits_for_its_move(f):
    depot = founder(f, *DEFECTS, SIGNED_OFF, "CREATE TABLE sites AS SELECT 1 AS id, 2 AS region, 'cracked' AS note")
    tablet, away = f.add("tablet", [depot], (1,)), f.add("away", [depot], (2,))
    f.settle()
    away.stop()
    row_id = depot.one("SELECT _row_id FROM sites")
    depot.rows("SELECT siding.set_scope_column('sites', 'region', freeze => true)")
    f.require(until(lambda: depot.rows("SELECT value FROM siding.rules WHERE rule = 'awaits'") == [("away",)], 60), "set-up: the tablet has not answered")
    fall_behind(depot, tablet)
    away.start()
    f.require(until(lambda: depot.one("SELECT _row_id FROM sites") != row_id, 60), "set-up: the row has not moved")
    never_shows_the_signature_beside_the_old_row(f, depot, tablet, "sites")


@case("wrong", "PROM-802")
def urgent_delete_lists_no_value_of_a_dropped_column(f):
    """The drop is behind a backlog on a slow link, and the delete was made after it."""
    depot, far = f.pair("CREATE TABLE sites (id int PRIMARY KEY, old int)", "CREATE TABLE ballast (pad text)", "INSERT INTO sites VALUES (1, 7)")
    near = f.add("near", [depot], (1,))
    far.cut()
    depot.run(["INSERT INTO ballast SELECT md5(random()::text) FROM generate_series(1, 12000)"] * 2 + ["ALTER TABLE sites DROP old"])
    f.sync(near)
    near.rows("BEGIN; SET LOCAL siding.priority = 'urgent'; DELETE FROM sites; COMMIT")
    f.sync(near)
    far.heal(Profile(1, 50, 0))
    until(lambda: answer(far, "SELECT id FROM sites") == [], 60, 0.02)
    f.expect(not (found := far.rows("SELECT kind, row_data FROM siding.conflicts")), f"D17: it lists {found}")
    f.sync()
    f.expect(not far.rows("TABLE sites"), "delivers: the site is still there")
