"""Cascades and renumbering where keys are repeated, or parents and children meet late.

Where a case has the argument `trigger`, `trigger=False` runs the same steps without the cause, and passes."""
import itertools

from rig import LAN, Link, answer, case, connect, fleet, listed, until
from steps_schema import apart, arrives, ask, in_background, lets_merge, migrated_while_offline


@case("wrong", "SCHEMA-1")
def renumbering_adopts_merged_child(f, trigger=True):
    """One transaction renumbers children and then parents. A child that arrives in between ends up under another parent, and is not listed."""
    depot, tablet = f.pair("CREATE TABLE bridges (id int PRIMARY KEY, name text)", "CREATE TABLE surveys (bridge int REFERENCES bridges, of text)",
                           "INSERT INTO bridges VALUES (2, 'Crimple'), (1, 'Nidd')")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; ALTER TABLE surveys DROP CONSTRAINT surveys_bridge_fkey; UPDATE surveys SET bridge = bridge + 1")
        trigger or tablet.cut()
        tablet.rows("INSERT INTO surveys VALUES (2, 'Crimple')")
        trigger and lets_merge(tablet)
        for sql in "UPDATE bridges SET id = id + 1", "ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges", "COMMIT":
            ask(admin, sql)
    tablet.heal()
    f.sync()
    wrong = depot.rows("SELECT of, name FROM surveys JOIN bridges ON id = bridge WHERE of <> name")
    f.expect(not wrong or listed(depot), f"right-parent-or-listed: (survey of, bridge) is {wrong}, and nothing is listed")


@case("loss", "SCHEMA-5")
def cascade_undoes_late_reparenting(f, trigger=True):
    """A tablet gives a child another parent offline. A depot renumbers the old parent, and its cascade takes the child back, unlisted."""
    depot = migrated_while_offline(f, ["CREATE TABLE bridges (id int PRIMARY KEY, name text)", "CREATE TABLE surveys (bridge int REFERENCES bridges ON UPDATE CASCADE)",
                                       "INSERT INTO bridges VALUES (1, 'Nidd'), (2, 'Crimple'), (3, 'Wharfe')", "INSERT INTO surveys VALUES (1)"],
                                   ["UPDATE surveys SET bridge = 2"], ["SELECT pg_sleep(0.1)", f"UPDATE bridges SET id = 101 WHERE id = {1 if trigger else 3}"])
    name = depot.one("SELECT name FROM surveys JOIN bridges ON id = bridge")
    f.expect(name == "Crimple" or listed(depot), f"kept-or-listed: the tablet moved the survey to Crimple, but it is under {name} and nothing is listed")


# Duplicated keys

@case("loss", "SCHEMA-7")
def cascade_deletes_children_of_twin(f, trigger=True):
    """Two regions make one key, and a depot renumbers one row. Deleting the other then deletes the renumbered row's children too."""
    depot, first = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                          "CREATE TABLE readings (defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE, note text)",
                          "SELECT siding.set_scope_parent('readings', 'defect')")
    second = f.add("second", [depot], (2,))
    f.settle()
    for tablet, region, key in (first, 1, 7), (second, 2, 7 if trigger else 6):
        tablet.run([f"INSERT INTO defects VALUES ({key}, {region})", f"INSERT INTO readings VALUES ({key}, 'of region {region}')"])
    f.sync()
    depot.rows("UPDATE defects SET id = 8 WHERE region = 2")
    depot.state("DELETE FROM defects WHERE region = 1")
    f.sync()
    seen = answer(depot, "SELECT note FROM readings"), listed(depot)
    f.expect("of region 2" in str(seen), f"kept-or-listed: region 2's defect is still there, but its reading is gone: {seen}")


@case("loss", "SCHEMA-7")
def tablet_cascade_deletes_children_of_unseen_twin(f, trigger=True):
    """Two regions make one key, with children in an unscoped table. A tablet deletes its own row, and the other region's children go too."""
    depot, first = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                          "CREATE TABLE orders (defect int REFERENCES defects ON DELETE CASCADE, note text)")
    second = f.add("second", [depot], (2,))
    f.settle()
    for tablet, region, key in (first, 1, 7), (second, 2, 7 if trigger else 6):
        tablet.run([f"INSERT INTO defects VALUES ({key}, {region})", f"INSERT INTO orders VALUES ({key}, 'of region {region}')"])
    f.sync()
    first.state("DELETE FROM defects")
    f.sync()
    seen = answer(depot, "SELECT note FROM orders"), listed(depot)
    f.expect("of region 2" in str(seen), f"kept-or-listed: region 2's defect is still there, but its order is gone: {seen}")


@case("wrong", "SCHEMA-7")
def renumbered_twin_leaves_children_unlisted(f):
    """The documented repair of a duplicate, within one scope. The renumbered row's children silently become the other row's."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, author text)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE readings (defect int REFERENCES defects ON UPDATE CASCADE, author text)", "SELECT siding.set_scope_parent('readings', 'defect')")
    tablet.cut()
    for node in depot, tablet:
        node.run([f"INSERT INTO defects VALUES (7, 1, '{node.name}')", f"INSERT INTO readings VALUES (7, '{node.name}')"])
    tablet.heal()
    f.sync()
    depot.rows("UPDATE defects SET id = 8 WHERE author = 'tablet'")
    f.sync()
    wrong = depot.rows("SELECT r.author, d.author FROM readings r JOIN defects d ON d.id = r.defect WHERE r.author <> d.author")
    f.expect(not wrong or listed(depot), f"right-parent-or-listed: (reading, defect) are now paired as {wrong}, and nothing is listed")


@case("wrong", "SCHEMA-13")
def cascade_ignores_constraint_it_waited_for(f, trigger=True):
    """A DELETE's referential action waits for a migration of the child, and then writes by the old definition, past a new NOT NULL."""
    node = f.add("alone")
    node.run(["CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE jobs (crew int REFERENCES crews ON DELETE SET NULL)",
              "INSERT INTO crews VALUES (1)", "INSERT INTO jobs VALUES (1)"])
    with connect(node.port) as admin, connect(node.port) as clerk:
        admin.execute("BEGIN; ALTER TABLE jobs ALTER crew SET NOT NULL")
        trigger or admin.execute("COMMIT")
        finish = in_background(clerk, "DELETE FROM crews")
        admin.execute("COMMIT")
        outcome = finish()
    f.expect(outcome in ("ERROR 23502", "ERROR 40001"), f"enforced: the DELETE gives {outcome}, and jobs has {answer(node, 'SELECT * FROM jobs')}")


@case("loss", "SCHEMA-7")
def unscoped_twins_keep_their_own_children(f):
    """Duplicates in tables with no scopes. One is renumbered, with or without a cascade, and the other is deleted."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, author text)",
                         "CREATE TABLE readings (defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE, author text)",
                         "CREATE TABLE orders (defect int REFERENCES defects ON DELETE CASCADE, author text)"],
                     *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in ("defects", "readings", "orders")] for name in ("north", "south")))
    f.sync()
    north.run(["UPDATE defects SET id = 8 WHERE author = 'south'", "DELETE FROM defects WHERE author = 'north'"])
    arrives(f, north, "SELECT * FROM readings", [("8", "south")], 5)
    arrives(f, north, "SELECT table_name, row_data->>'author' FROM siding.conflicts", [("orders", "south")], 5)


@case("wrong", "SCHEMA-27")
def cascade_spares_child_of_parent_that_moved_before_its_commit(f):
    """One transaction inserts a parent and a child, and then gives the parent another scope. Deleting the parent on the tablet must take the child."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE remarks (defect int REFERENCES defects ON DELETE CASCADE)", scopes=(1, 2))
    tablet.run(["BEGIN; INSERT INTO defects VALUES (7, 1); INSERT INTO remarks VALUES (7); UPDATE defects SET region = 2; COMMIT", "DELETE FROM defects"])
    f.expect(not (got := answer(tablet, "TABLE remarks")), f"cascades: {got} is left")


def renumber_one_twin_and_delete_the_other(f, north):
    north.run(["UPDATE defects SET id = 8 WHERE note = 'north'", "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") == [(8,)] or listed(north), f"kept-or-listed: the remarks are {north.rows('TABLE remarks')}")


TWINS = ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int)"]
CASCADE = "ALTER TABLE remarks ADD FOREIGN KEY (defect) REFERENCES defects ON UPDATE CASCADE ON DELETE CASCADE"
NORTHS_DEFECT = ["INSERT INTO defects VALUES (7, 'north')", "INSERT INTO remarks VALUES (7)", CASCADE]


@case("loss", "SCHEMA-7")
def cascade_deletes_child_that_is_older_than_the_twin(f):
    """A child has no note of its parent, since it is older than its foreign key. It is older than the twin too, so it cannot be the twin's."""
    north, _ = apart(f, TWINS, NORTHS_DEFECT, ["INSERT INTO defects VALUES (7, 'south')"])
    f.sync()
    renumber_one_twin_and_delete_the_other(f, north)


@case("loss", "SCHEMA-7")
def cascade_deletes_unnoted_child_that_is_newer_than_both_twins(f):
    """The same where the twin came first, so that nothing tells whose the child is. It goes with the wrong one, unlisted."""
    _, north = apart(f, TWINS, ["INSERT INTO defects VALUES (7, 'south')"], NORTHS_DEFECT)
    f.sync()
    renumber_one_twin_and_delete_the_other(f, north)


@case("loss", "SCHEMA-7")
def cascade_deletes_children_of_a_renumbered_twin_in_its_scope(f):
    """Two defects of one region share a key, and one is renumbered with no cascade. Deleting the other must not take the first one's remarks."""
    schema = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')",
              "CREATE TABLE remarks (defect int REFERENCES defects ON DELETE CASCADE)", "SELECT siding.set_scope_parent('remarks', 'defect')"]
    north, _ = apart(f, schema, ["INSERT INTO defects VALUES (7, 1, 'north')", "INSERT INTO remarks VALUES (7)"], ["INSERT INTO defects VALUES (7, 1, 'south')"])
    f.settle()
    north.run(["UPDATE defects SET id = 8 WHERE note = 'north'", "SELECT pg_sleep(5)", "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") or listed(north), "kept-or-listed: the remark is gone, and nothing is listed")


@case("loss", "SCHEMA-7")
def renumbered_twin_keeps_its_children_in_every_order(f):
    """One twin is renumbered with no cascade, and the other is deleted: in one transaction or two, with or without a note of the parent,
    and where the other had itself been renumbered. The first one's remark must stay, and be listed."""
    forms = list(itertools.product(("together", "apart"), ("noted", "unnoted"), ("inserted", "renumbered")))
    schema, on_south, on_north = [], [], []
    for n, (_, note, twin) in enumerate(forms):
        key = f"ALTER TABLE remarks{n} ADD FOREIGN KEY (defect) REFERENCES defects{n} ON DELETE CASCADE"
        schema += [f"CREATE TABLE defects{n} (id int PRIMARY KEY, note text)", f"CREATE TABLE remarks{n} (defect int)",
                   f"CREATE TABLE photos{n} (defect int REFERENCES defects{n})", *[key] * (note == "noted")]
        on_south += [f"INSERT INTO defects{n} VALUES ({7 if twin == 'inserted' else 6}, 'south')", f"UPDATE defects{n} SET id = 7"]
        on_north += [f"INSERT INTO defects{n} VALUES (7, 'north')", f"INSERT INTO remarks{n} VALUES (7)", *[key] * (note == "unnoted")]
    _, north = apart(f, schema, on_south, on_north)
    f.sync()
    for n, form in enumerate(forms):
        steps = [f"UPDATE defects{n} SET id = 8 WHERE note = 'north'", f"DELETE FROM defects{n} WHERE note = 'south'"]
        north.run([f"BEGIN; {'; '.join(steps)}; COMMIT"] if form[0] == "together" else steps)
        kept = north.rows(f"TABLE remarks{n}"), north.one(f"SELECT count(*) FROM siding.conflicts WHERE table_name::text = 'remarks{n}'")
        f.expect(kept == ([(7,)], 1), f"kept-and-listed: {form} gives {kept}")


@case("loss", "SCHEMA-7")
def child_in_doubt_follows_the_last_twin(f):
    """A remark is written in sight of two defects with its key. Both are renumbered, and the second is then deleted. The remark may be the first one's."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int)", CASCADE],
                     *([f"INSERT INTO defects VALUES (7, '{name}')"] for name in ("north", "south")))
    f.sync()
    north.run(["INSERT INTO remarks VALUES (7)", "UPDATE defects SET id = 8 WHERE note = 'north'", "UPDATE defects SET id = 9 WHERE note = 'south'",
               "DELETE FROM defects WHERE note = 'south'"])
    f.expect(north.rows("TABLE remarks") or listed(north), "kept-or-listed: the remark is gone, and nothing is listed")


@case("loss", "SCHEMA-7")
def child_stays_in_doubt_through_new_keys(f):
    """However the twins are renumbered, such a remark follows, and a delete spares it. Not so once it is given a parent, or the other twin is gone."""
    renumber = "UPDATE {{0}} SET id = {1} WHERE note = '{0}'".format
    first, last, delete = renumber("north", 8), renumber("south", 9), "DELETE FROM {0} WHERE id = 9"
    spared = [[first, renumber("south", 20), last, delete], [f"{first}; {renumber('south', 20)}; {last}; {delete}"], [first, f"{last}; {delete}"],
              ["UPDATE {0} SET id = CASE note WHEN 'north' THEN 8 ELSE 9 END", "UPDATE {0} SET id = 9 + 100 * (id - (SELECT defect FROM {0}_remarks))", delete],
              [first, last, f"{renumber('north', 30)}; {delete}"]]
    no_twin = "DELETE FROM {0} WHERE note = 'north'"
    taken = [[no_twin, last, delete], [f"{no_twin}; {last}", delete], [first, last, no_twin, delete], [first, last, f"{no_twin}; {delete}"],
             [last + "; UPDATE {0}_remarks SET defect = 9", first, delete], [first, renumber("south", 20), "UPDATE {0}_remarks SET defect = 8", renumber("north", 9), delete]]
    tables = {f"t{n}": steps for n, steps in enumerate(spared + taken)}
    schema = "CREATE TABLE {0} (id int PRIMARY KEY, note text); CREATE TABLE {0}_remarks (defect int REFERENCES {0} ON DELETE CASCADE ON UPDATE CASCADE)"
    nodes = apart(f, [schema.format(table) for table in tables], *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in tables] for name in ("north", "south")))
    f.settle()
    for table, steps in tables.items():
        nodes[0].run([sql.format(table) for sql in ["INSERT INTO {0}_remarks VALUES (7)", *steps]])
    f.settle()
    for node in nodes:
        got = [node.rows(f"TABLE {table}_remarks") for table in tables]
        f.expect(got == [[(9,)]] * len(spared) + [[]] * len(taken), f"spared-in-doubt: {node.name} has {got}")
        arrives(f, node, "SELECT table_name::text FROM siding.conflicts ORDER BY 1", [(f"t{n}_remarks",) for n in range(len(spared))])


@case("loss", "SCHEMA-7")
def child_stays_in_doubt_on_other_nodes(f):
    """The twins are in two regions. Another depot's upkeep must not settle the doubt, and neither may a tablet that sees only the last twin."""
    north, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", ORDERS_KEY)
    south = f.add("south", [north])
    f.settle()
    north.rows("INSERT INTO defects VALUES (1, 2), (2, 2), (3, 2)")
    tablet.rows("INSERT INTO defects VALUES (1, 1), (2, 1), (3, 1)")
    f.settle()
    north.run(["INSERT INTO orders VALUES (1), (2), (3)", "UPDATE defects SET id = id + 10 WHERE region = 2", "UPDATE defects SET id = id + 20 WHERE region = 1"])
    f.settle()
    south.rows("DELETE FROM defects WHERE id = 21")
    tablet.run(["DELETE FROM defects WHERE id = 22", "UPDATE defects SET id = 33 WHERE id = 23", "DELETE FROM defects WHERE id = 33"])
    f.settle()
    got = north.rows("TABLE orders ORDER BY 1")
    f.expect(got == [(21,), (22,), (33,)] and len(listed(north)) == 3, f"kept-and-listed: {got}, {listed(north)}")


@case("wrong", "SCHEMA-290")
def cascade_spares_a_child_whose_key_was_only_used_again(f):
    """Defects shift their keys, so that none ever has a twin. Their orders get a foreign key or a scoped parent afterwards, and a delete must take them."""
    shift = [f"UPDATE {{0}}_defects SET id = {n + 1} WHERE id = {n}" for n in (3, 2, 1)]
    plain_key = "ALTER TABLE {0} ADD CONSTRAINT key FOREIGN KEY (defect) REFERENCES {0}_defects"
    key, drop_key = plain_key + " ON DELETE CASCADE ON UPDATE CASCADE", "ALTER TABLE {0} DROP CONSTRAINT key"
    scope, fill = "SELECT siding.set_scope_column('{0}_defects', 'region')", "INSERT INTO {0} SELECT id FROM {0}_defects"
    # What the depot runs before it has a peer, and after.
    tables = {"scoped": ([key, fill, *shift], [scope]),
              "by_hand": ([scope], [key, fill, drop_key, *shift, "UPDATE {0} SET defect = defect + 1", key]),
              "reassigned": ([scope], [key, fill, drop_key, *shift, "UPDATE {0} SET defect = 5 - defect", key]),
              "given_action": ([scope], [plain_key, *shift, fill, drop_key, key])}
    create = ["CREATE TABLE {0}_defects (id int PRIMARY KEY, region int NOT NULL DEFAULT 1)", "CREATE TABLE {0} (defect int)",
              "SELECT siding.set_replication('{0}', 'both')", "INSERT INTO {0}_defects VALUES (1), (2), (3)"]
    depot, tablet = f.pair(*(sql.format(table) for table, (before, _) in tables.items() for sql in create + before))
    depot.run([sql.format(table) for table, (_, after) in tables.items() for sql in after])
    # An order that got another defect while its key was dropped is listed, and is spared until it is dismissed.
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE table_name = 'reassigned'")
    f.settle()
    tablet.run([f"DELETE FROM {table}_defects WHERE id = 2" for table in tables])
    f.settle()
    depot.run([f"DELETE FROM {table}_defects WHERE id = 3" for table in tables])
    got = [depot.rows(f"TABLE {table}") for table in tables]
    f.expect(got == [[(4,)]] * len(tables), f"cascades: the orders are {got}")


@case("loss", "OTHER-240")
def later_cascade_takes_a_child_that_a_plain_key_gave_to_a_twin(f):
    """A defect got its twin's key by an update. The twin is renumbered, and the remarks' key is then given a cascade. A delete must take only the defect's own remark."""
    schema = [*SCOPED_DEFECTS, "CREATE TABLE remarks (defect int CONSTRAINT key REFERENCES defects, note text)"]
    north, _ = apart(f, schema, ["INSERT INTO defects VALUES (7, 1)", "INSERT INTO remarks VALUES (7, 'north')"],
                     ["INSERT INTO defects VALUES (6, 2)", "UPDATE defects SET id = 7", "INSERT INTO remarks VALUES (7, 'south')"])
    f.settle()
    north.run(["UPDATE defects SET id = 8 WHERE region = 1",
               "ALTER TABLE remarks DROP CONSTRAINT key, ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE", "DELETE FROM defects WHERE region = 2"])
    got = north.rows("TABLE remarks")
    f.expect(got == [(7, "north")] and len(listed(north)) == 1, f"kept-and-listed: {got}, {listed(north)}")


@case("loss", "OTHER-241")
def cascade_takes_a_twins_child_that_was_shifted_by_hand(f):
    """While their foreign key is dropped, a twin is renumbered, and the other's key is shifted with the orders'. Its delete must spare the first one's order."""
    north, _ = apart(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", ORDERS_KEY], ["INSERT INTO defects VALUES (7, 1)", "INSERT INTO orders VALUES (7)"],
                     ["INSERT INTO defects VALUES (6, 2)", "UPDATE defects SET id = 7"])
    f.settle()
    north.run(["ALTER TABLE orders DROP CONSTRAINT orders_defect_fkey", "UPDATE defects SET id = 8 WHERE region = 1",
               "UPDATE defects SET id = 9 WHERE region = 1", "UPDATE defects SET id = 8 WHERE region = 2", "UPDATE orders SET defect = defect + 1", ORDERS_KEY])
    before = listed(north)
    north.rows("DELETE FROM defects WHERE region = 2")
    f.expect(north.rows("TABLE orders") or listed(north), f"kept-or-listed: the order is gone, and so is its entry {before}")


@case("held", "SCHEMA-7")
def twins_renumbered_at_once_take_their_own_children(f):
    """One statement renumbers both twins, with a cascade. Each must take its own remarks."""
    north, _ = apart(f, ["CREATE TABLE defects (id int PRIMARY KEY, note text)", "CREATE TABLE remarks (defect int, note text)", CASCADE],
                     *([f"INSERT INTO {table} VALUES (7, '{name}')" for table in ("defects", "remarks")] for name in ("north", "south")))
    f.sync()
    north.rows("UPDATE defects SET id = CASE note WHEN 'north' THEN 8 ELSE 9 END")
    remarks = north.rows("TABLE remarks ORDER BY note")
    f.expect(remarks == [(8, "north"), (9, "south")] and not listed(north), f"right-parent: {remarks}, {listed(north)}")


@case("loss", "SCHEMA-7")
def tablet_cascade_spares_old_children_of_an_unseen_twin(f):
    """A defect and its order are older than the fleet. A tablet of another region inserts and deletes a defect with that key. The order must stay,
    while that of the tablet's own old defect goes with it."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                           "CREATE TABLE orders (defect int)", "INSERT INTO orders VALUES (6), (7)", "INSERT INTO defects VALUES (6, 1), (7, 2)",
                           "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE")
    tablet.run(["INSERT INTO defects VALUES (7, 1)", "DELETE FROM defects"])
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], f"kept: the orders are {depot.rows('TABLE orders')}")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_newer_unnoted_child_of_an_unseen_twin(f):
    """The other region's order is newer than the tablet's defect, and older than its foreign key. Nothing on the tablet tells that it is not its own."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')", "CREATE TABLE orders (defect int)")
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    depot.run(["INSERT INTO defects VALUES (7, 2)", "INSERT INTO orders VALUES (7)", "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE"])
    tablet.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], "kept: the other region's order is gone")


FREEZE = "SELECT siding.set_scope_column('defects', 'region', freeze => true)"
SCOPED_DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')"]
ORDERS_KEY = "ALTER TABLE orders ADD FOREIGN KEY (defect) REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE"


@case("loss", "SCHEMA-7")
def tablet_cascade_spares_an_unseen_twins_child_after_a_rebuild(f):
    """The same where one transaction fills the table of orders and gives it its key."""
    depot, tablet = f.pair(*SCOPED_DEFECTS)
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    depot.run(["INSERT INTO defects VALUES (6, 1), (7, 2)", f"BEGIN; CREATE TABLE orders AS SELECT id AS defect FROM defects; SELECT siding.set_replication('orders', 'both'); {ORDERS_KEY}; COMMIT"])
    tablet.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], f"kept: the orders are {depot.rows('TABLE orders')}")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_an_unseen_twins_child_that_missed_its_key(f, is_key_first=False):
    """The same for an order that another tablet wrote offline while the foreign key was added."""
    depot, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)")
    other = f.add("other", [depot], (2,))
    f.settle()
    other.cut()
    depot.run([ORDERS_KEY] * is_key_first)
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    other.run(["INSERT INTO defects VALUES (7, 2)", "INSERT INTO orders VALUES (7)"])
    depot.run([ORDERS_KEY] * (not is_key_first))
    other.heal()
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    f.expect(depot.rows("TABLE orders") == [(7,)], "kept: the other region's order is gone")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_an_unseen_twins_child_that_is_newer_than_its_key(f):
    """The same where the order is written last, so that not even the depot can tell whose it is."""
    tablet_cascade_takes_an_unseen_twins_child_that_missed_its_key(f, is_key_first=True)


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_child_that_was_written_in_sight_of_both_twins(f):
    """A node of both regions made the tablet's defect, and has seen the other region's. Its orders may be either's, whenever their tables got their keys."""
    tables = ["orders_first", "orders_missed", "orders_last"]
    depot, tablet = f.pair(*SCOPED_DEFECTS, *(f"CREATE TABLE {table} (defect int)" for table in tables), ORDERS_KEY.replace("orders", tables[0]))
    other, both = f.add("other", [depot], (2,)), f.add("both", [depot], (1, 2))
    f.settle()
    other.cut()
    both.rows("INSERT INTO defects VALUES (7, 1)")
    other.rows("INSERT INTO defects VALUES (7, 2)")
    other.heal()
    f.sync()
    both.cut()
    depot.rows(ORDERS_KEY.replace("orders", tables[1]))
    both.run([f"INSERT INTO {table} VALUES (7)" for table in tables])
    both.heal()
    f.sync()
    depot.rows(ORDERS_KEY.replace("orders", tables[2]))
    f.sync()
    tablet.rows("DELETE FROM defects")
    f.sync()
    for table in tables:
        f.expect(depot.rows(f"TABLE {table}") == [(7,)], f"kept: the order in {table} is gone")


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, migration=("INSERT INTO defects SELECT defect, 1 FROM orders", FREEZE, ORDERS_KEY)):
    """A depot makes parents for a tablet's orders, and adds the foreign key. The tablet's cascades must reach those older orders."""
    depot, tablet = f.pair(SCOPED_DEFECTS[0], "CREATE TABLE orders (defect int)")
    tablet.rows("INSERT INTO orders VALUES (6), (7), (8)")
    f.sync()
    tablet.cut()
    tablet.rows("DELETE FROM orders WHERE defect = 6")
    depot.run(migration)
    tablet.heal()
    arrives(f, depot, "SELECT FROM siding.rules WHERE rule = 'closed_rows'", [])
    f.sync()
    tablet.run(["DELETE FROM defects WHERE id = 7", "UPDATE defects SET id = 9 WHERE id = 8"])
    f.sync()
    for node in depot, tablet:
        f.expect(node.rows("TABLE orders") == [(9,)] and not listed(node), f"cascades: {node.name} has {node.rows('TABLE orders')}, {listed(node)}")


@case("wrong", "SCHEMA-74")
def new_foreign_key_is_no_concurrent_update_of_its_children(f):
    """A key is added under an open REPEATABLE READ transaction. Only a child that was really updated may give it 40001."""
    depot, _ = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int, note text)", "INSERT INTO defects VALUES (6, 1), (7, 1), (8, 1)",
                      "INSERT INTO orders VALUES (6), (7), (8)")
    with connect(depot.port) as conn:
        conn.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        depot.run(["UPDATE orders SET note = 'other' WHERE defect = 8", ORDERS_KEY])
        steps = ["UPDATE orders SET note = 'own' WHERE defect = 6", "DELETE FROM orders WHERE defect = 7", "DELETE FROM orders WHERE defect = 8"]
        got = [ask(conn, sql) for sql in steps]
        f.expect(got == ["UPDATE 1", "DELETE 1", "ERROR 40001"], f"as-postgresql: {got}")


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_parents_that_were_scoped_last(f):
    """The same where the parents get their scopes after the foreign key."""
    tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, ["INSERT INTO defects SELECT defect, 1 FROM orders", ORDERS_KEY, FREEZE])


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_children_of_a_rebuilt_table(f):
    """The same where one transaction makes the parents' table anew."""
    steps = ["BEGIN", "DROP TABLE defects", *SCOPED_DEFECTS, "INSERT INTO defects SELECT defect, 1 FROM orders", ORDERS_KEY, "COMMIT"]
    tablet_cascade_reaches_children_of_parents_that_were_filled_in(f, steps)


@case("wrong", "SCHEMA-71")
def tablet_cascade_reaches_its_own_child_that_missed_its_key(f):
    """The tablet writes its order offline, and earlier than the depot writes the parent and the key, as it may seem to with a slow clock."""
    migrated_while_offline(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)"], ["INSERT INTO orders VALUES (7)"], ["INSERT INTO defects VALUES (7, 1)", ORDERS_KEY])
    tablet = f.nodes[-1]
    tablet.rows("DELETE FROM defects")
    f.expect(not tablet.rows("TABLE orders"), "cascades: the order is left")


@case("wrong", "SCHEMA-71")
def tablet_cascade_spares_anothers_child_that_missed_its_key(f):
    """The same where another tablet deletes the parent, once the depot has had the order."""
    depot = migrated_while_offline(f, [*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)"], ["INSERT INTO orders VALUES (7)"], ["INSERT INTO defects VALUES (7, 1)", ORDERS_KEY])
    other = f.add("other", [depot], (1,))
    f.settle()
    other.rows("DELETE FROM defects")
    f.expect(not other.rows("TABLE orders"), "cascades: the order is left")


def cascade_meets_a_mates_order(f, mates_scopes, on_mate, on_depot, at_first=(), on_tablet=()):
    """What is left of an order that comes straight from a mate which has missed the foreign key, once the tablet has deleted its defects."""
    depot, tablet = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", *at_first)
    mate = f.add("mate", [depot], mates_scopes, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    f.settle()
    mate.cut()
    mate.run([*on_mate, "INSERT INTO orders VALUES (7)"])
    depot.run([*on_depot, ORDERS_KEY])
    f.require(tablet.sync(), "set-up: the key did not arrive")
    tablet.run(on_tablet)
    tablet.stop()
    tablet.links = {mate.name: Link(f.emu, mate.sync_port, LAN)}
    tablet.start()
    f.require(until(lambda: tablet.rows("TABLE orders"), 60), "set-up: the order did not arrive")
    tablet.rows("DELETE FROM defects")
    return tablet.rows("TABLE orders")


@case("promise", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_that_no_depot_has_had(f):
    """The same where the order comes straight from its writer. The tablet cannot tell it from that of an unseen twin, so it keeps and lists it."""
    f.expect(cascade_meets_a_mates_order(f, (1,), [], ["INSERT INTO defects VALUES (7, 1)"]), "kept: the order is gone")
    tablet = next(node for node in f.nodes if node.name == "tablet")
    f.expect(until(lambda: listed(tablet) == [("foreign_key", "orders", '{"defect": 7}')], 30), f"listed: {listed(tablet)}")


@case("held", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_of_a_twin_that_has_moved(f):
    """The mate has only ever had the tablet's region. But its order is for an earlier defect 7, which has since moved away."""
    steps = {"at_first": ["INSERT INTO defects VALUES (7, 1)"], "on_tablet": ["INSERT INTO defects VALUES (7, 1)"]}
    f.expect(cascade_meets_a_mates_order(f, (1,), [], ["UPDATE defects SET region = 2"], **steps), "kept: the order is gone")


@case("held", "SCHEMA-71")
def tablet_cascade_spares_a_mates_child_of_another_regions_twin(f):
    """The same where the earlier defect was always another region's, so that the tablet has no trace of it."""
    steps = {"at_first": ["INSERT INTO defects VALUES (7, 2)"], "on_tablet": ["INSERT INTO defects VALUES (7, 1)"]}
    f.expect(cascade_meets_a_mates_order(f, (1,), [], [], **steps), "kept: the order is gone")


@case("loss", "SCHEMA-7")
def tablet_cascade_takes_a_mates_child_of_an_unseen_twin(f):
    """The mate made the tablet's defect. But it holds another region too, and may have meant a twin there, so the order must be spared."""
    f.expect(cascade_meets_a_mates_order(f, (1, 2), ["INSERT INTO defects VALUES (7, 1)"], []), "kept: the order is gone")


@case("held", "SCHEMA-7")
def tablet_cascade_reaches_children_that_were_written_before_their_parents(f):
    """The founder loads orders before their defects while it is alone, and another depot does under a deferred key. A tablet's cascade takes both."""
    load = "BEGIN; INSERT INTO orders VALUES ({0}); INSERT INTO defects VALUES ({0}, 1); COMMIT"
    founder, _ = f.pair(*SCOPED_DEFECTS, "CREATE TABLE orders (defect int)", f"{ORDERS_KEY} INITIALLY DEFERRED", load.format(6))
    depot = f.add("second", [founder])
    tablet = f.add("crew", [depot], (1,))
    f.settle()
    depot.cut()
    depot.rows(load.format(7))
    f.sync(tablet)
    f.require(tablet.rows("DELETE FROM defects") == 2, "set-up: the defects did not arrive")
    f.expect(not tablet.rows("TABLE orders"), f"cascades: {tablet.rows('TABLE orders')} are left")


@case("held", "SCHEMA-7")
def tablet_cascade_reaches_a_depots_children_after_migrations(f):
    """A depot's orders for a tablet's defects go with them, also after changes that leave the orders naming no parent."""
    depot, tablet = f.pair(*SCOPED_DEFECTS)
    migrations = {"widened": ["ALTER TABLE {} ALTER defect TYPE bigint"], "rewritten": ["ALTER TABLE {} ALTER defect TYPE bigint USING defect + 0"],
                  "rescoped": ["SELECT siding.set_scope_parent('{}', 'defect')", "SELECT siding.set_scope_column('{}', 'region')"]}
    tablet.rows("INSERT INTO defects VALUES (7, 1)")
    f.sync()
    for table, steps in migrations.items():
        depot.rows(f"CREATE TABLE {table} (defect int NOT NULL REFERENCES defects ON DELETE CASCADE, region int NOT NULL)")
        depot.run([step.format(table) for step in [*steps[:-1], "INSERT INTO {} VALUES (7, 1)", steps[-1]]])
    f.sync()
    tablet.rows("DELETE FROM defects")
    for table in migrations:
        f.expect(not tablet.rows(f"TABLE {table}"), f"cascades: the order in {table} is left")


@case("held", "SCHEMA-7")
def cascade_reaches_children_that_are_older_than_a_renumbered_twin(f):
    """A twin came and was renumbered. The first row's old remarks still go with it, also in a transaction that makes its keys anew."""
    depot, tablet = f.pair(*TWINS, *NORTHS_DEFECT, "INSERT INTO defects VALUES (1, 'other')", "INSERT INTO remarks VALUES (1)")
    tablet.cut()
    tablet.run(["INSERT INTO defects VALUES (9, 'south')"])
    depot.run(["UPDATE defects SET id = 9 WHERE id = 7"])
    tablet.heal()
    f.sync()
    depot.run(["UPDATE defects SET id = 8 WHERE note = 'south'", "DELETE FROM defects WHERE note = 'north'",
               f"BEGIN; ALTER TABLE defects DROP CONSTRAINT defects_pkey CASCADE; ALTER TABLE defects ADD PRIMARY KEY (id); {CASCADE};"
               "UPDATE defects SET id = 2 WHERE id = 1; COMMIT"])
    f.expect(depot.rows("TABLE remarks") == [(2,)] and not listed(depot), f"cascades: {depot.rows('TABLE remarks')}, {listed(depot)}")


@case("stuck", "SCHEMA-25")
def new_foreign_key_lists_the_children_of_parents_that_went_late(f):
    """A tablet deletes one parent and renumbers another during a migration. Their children are listed, but an older orphan still fails the new key."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE bridges (id int PRIMARY KEY)", "CREATE TABLE surveys (bridge int)",
                           "INSERT INTO bridges VALUES (1), (2), (3)", "INSERT INTO surveys VALUES (1), (2), (3), (4)")
    add = "ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges"
    with connect(depot.port) as admin:
        admin.execute("BEGIN; LOCK TABLE bridges, surveys; TABLE bridges; TABLE surveys; SAVEPOINT s")
        tablet.run(["DELETE FROM bridges WHERE id = 1", "UPDATE bridges SET id = 20 WHERE id = 2"])
        f.sync()
        depot.rows("INSERT INTO notes VALUES ('busy')")
        got = [ask(admin, sql) for sql in (add, "ROLLBACK TO s", "DELETE FROM surveys WHERE bridge = 4", add, "COMMIT")]
    f.expect((got[0], got[-1]) == ("ERROR 23503", "COMMIT"), f"finishes: {got}")
    arrives(f, depot, "SELECT row_data->>'bridge' FROM siding.conflicts ORDER BY 1", [("1",), ("2",)])


@case("stuck", "SCHEMA-25")
def merged_delete_of_a_parent_fails_a_new_foreign_key(f):
    """A tablet's delete of a parent arrives while a migration holds both tables, and another session commits. The new foreign key must not fail for it."""
    depot, tablet = f.pair("CREATE TABLE notes (body text)", "CREATE TABLE bridges (id int PRIMARY KEY)", "CREATE TABLE surveys (bridge int)",
                           "INSERT INTO bridges VALUES (1)", "INSERT INTO surveys VALUES (1)")
    with connect(depot.port) as admin:
        admin.execute("BEGIN; LOCK TABLE bridges, surveys; DELETE FROM surveys WHERE bridge NOT IN (TABLE bridges)")
        tablet.rows("DELETE FROM bridges")
        f.settle()
        depot.rows("INSERT INTO notes VALUES ('busy')")
        got = [ask(admin, sql) for sql in ("ALTER TABLE surveys ADD FOREIGN KEY (bridge) REFERENCES bridges", "COMMIT")]
    f.expect(got[-1] == "COMMIT", f"finishes: {got}")


@case("loss", "SCHEMA-7")
def child_that_takes_its_scope_from_twins_goes_with_one_of_them(f):
    """A remark is written in sight of two defects with its key and of one region. Both are renumbered, in either order, and the one that it has
    followed is deleted. On a depot and on a tablet, that takes only the remark from before the merge."""
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY, note text, region int NOT NULL DEFAULT 1)", "CREATE TABLE remarks (defect int, note text)",
                           CASCADE, "SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('remarks', 'defect')")
    ways = dict(zip(range(10, 50, 10), itertools.product([depot, tablet], itertools.permutations(["depot", "tablet"])), strict=True))
    tablet.cut()
    for node in depot, tablet:
        node.run([f"INSERT INTO {table} VALUES ({key}, '{node.name}')" for key in ways for table in ("defects", "remarks")])
    tablet.heal()
    f.sync()
    for key, (node, order) in ways.items():
        node.rows(f"INSERT INTO remarks VALUES ({key}, '{key}')")
        for step, name in enumerate(order, 1):
            node.rows(f"UPDATE defects SET id = id + {step} WHERE id = {key} AND note = '{name}'")
            f.sync()
        node.rows(f"DELETE FROM defects WHERE id = (SELECT defect FROM remarks WHERE note = '{key}')")
    f.sync()
    for node in depot, tablet:
        arrives(f, node, "SELECT kind, row_data->>'note' FROM siding.conflicts ORDER BY 2", [("foreign_key", str(key)) for key in ways])
        arrives(f, node, "SELECT count(*), count(d.id) FROM remarks r LEFT JOIN defects d ON (d.id, d.note) = (r.defect, r.note)", [("8", "4")])
