"""Urgent work whose cause is in the backlog."""


from rig import LAN, Profile, case, until
from steps_merges import pause, resume


# ---------------------------------------------------------------- an urgent transaction takes a key that was freed

def urgent_insert_of_a_freed_key(f, freeing):
    depot, tablet = f.pair("CREATE TABLE possessions (id int PRIMARY KEY, line text UNIQUE, crew text)", "CREATE TABLE readings (note text)",
                           "INSERT INTO possessions VALUES (1, 'up main', 'north')")
    pause(tablet)
    depot.run([f"INSERT INTO readings SELECT md5((i + {n})::text) FROM generate_series(1, 3000) i" for n in range(0, 60_000, 3000)])
    depot.run([freeing, "BEGIN; SET LOCAL siding.priority = 'urgent'; INSERT INTO possessions VALUES (2, 'up main', 'south'); COMMIT"])
    tablet.heal(Profile(0.5, 100, 0, 400))
    resume(tablet)
    query = "SELECT array_agg(crew ORDER BY id), (SELECT count(*) FROM siding.conflicts), (SELECT count(*) FROM readings) FROM possessions WHERE line = 'up main'"
    got = until(lambda: [row for row in tablet.rows(query) if "south" in (row[0] or ())], 90)
    f.require(got, "set-up: the urgent row has not arrived")
    f.expect(got[0][:2] == (["south"], 0), f"urgent: the tablet has {got[0]} as (crews on the line, conflicts, readings of 60,000)")
    tablet.heal(LAN)
    f.sync()


@case("wrong", "LEDGER-5")
def urgent_insert_waits_for_the_update_that_freed_its_key(f):
    urgent_insert_of_a_freed_key(f, "UPDATE possessions SET line = 'down main' WHERE id = 1")


@case("held")
def control_urgent_insert_waits_for_the_delete_that_freed_its_key(f):
    urgent_insert_of_a_freed_key(f, "DELETE FROM possessions WHERE id = 1")


# ---------------------------------------------------------------- an urgent dismissal of additions to a deleted row

def dismissal_of_late_additions(f, priority):
    depot, reader = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')", "CREATE TABLE readings (note text)",
                           "INSERT INTO stock VALUES (1, 100)")
    adders = [f.add(name, [depot], (1,)) for name in ("first", "second")]
    adders[0].rows("UPDATE stock SET qty = qty - 30")
    f.settle()
    for node in reader, *adders:
        pause(node)
    depot.run([*[f"INSERT INTO readings SELECT md5((i + {n})::text) FROM generate_series(1, 3000) i" for n in range(0, 18_000, 3000)], "DELETE FROM stock"])
    for node in adders:
        node.rows("UPDATE stock SET qty = qty - 1")
        resume(node)
    f.sync(*adders)
    depot.rows(f"BEGIN; SET LOCAL siding.priority = '{priority}'; SELECT siding.dismiss_update(row_id) FROM siding.lost_updates; COMMIT")
    reader.heal(Profile(0.5, 100, 0, 400))
    resume(reader)
    shown = set()
    f.require(until(lambda: shown.update(rows := reader.rows("SELECT qty FROM stock")) or not rows, 60), "set-up: the delete has not arrived")
    f.expect(shown <= {(70,)}, f"sum: the tablet had 70, and showed {sorted(shown)} before the delete arrived")


@case("wrong", "LEDGER-15")
def urgent_dismissal_takes_no_addition_from_a_row_that_still_shows(f):
    dismissal_of_late_additions(f, "urgent")


@case("held")
def control_ordinary_dismissal_takes_no_addition_from_a_row_that_still_shows(f):
    dismissal_of_late_additions(f, "normal")
