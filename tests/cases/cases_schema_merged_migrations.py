"""A full depot that merges another's migration loses none of the values that the migration should have left."""
from rig import case, errors, listed, until
from steps_photos import FORGETFUL, files
from steps_schema import kept
from steps_sync import back_up, comes_to, founder, restore

# Enough that a kill after the merge comes before the depot has saved them.
MANY = 20000
NO_HISTORY = ["--history-days", "0"]


@case("loss", "SLEEPER-1")
def restored_depot_keeps_the_rows_of_a_drop_whose_other_half_comes_after_a_release(f):
    depot, tablet = f.pair("CREATE TABLE old (id int, region int NOT NULL)", "SELECT siding.set_scope_column('old', 'region')")
    absent = f.add("absent", [depot], (2,))
    tablet.rows("INSERT INTO old VALUES (1, 1)")
    absent.rows("INSERT INTO old VALUES (2, 2)")
    f.sync()
    back_up(f, depot)
    depot.rows("DROP TABLE old")
    f.sync()
    absent.cut()
    restore(f, depot)
    f.require(until(lambda: depot.rows("SELECT FROM siding.peers WHERE last_error LIKE '%held back%'"), 60), "set-up: nothing is held back")
    depot.rows("SELECT siding.release('tablet')")
    f.require(until(lambda: kept(depot), 60), "set-up: the drop has not come")
    absent.heal()
    f.sync()
    comes_to(f, "kept", depot, "SELECT row_data->>'id' FROM siding.removed ORDER BY 1", [("1",), ("2",)], 30)


def kill_after_the_merge_of(f, drop, flags=()):
    """Only a tablet tells the second depot of the drop, since the first is lost."""
    depot = founder(f, "CREATE TABLE old (id int PRIMARY KEY, note text)")
    second = f.add("second", [depot], flags=flags)
    tablet = f.add("tablet", [depot, second], (1,))
    f.settle()
    tablet.rows(f"INSERT INTO old SELECT i, repeat(i::text, CASE i WHEN 1 THEN 100000 ELSE 1 END) FROM generate_series(1, {MANY}) i")
    f.sync()
    second.stop()
    depot.rows(drop)
    f.require(until(lambda: tablet.state("SELECT note FROM old LIMIT 1"), 60), "set-up: the tablet has not heard")
    depot.kill()
    second.start()
    f.require(until(lambda: second.state("SELECT note FROM old LIMIT 1"), 60, 0.002), "set-up: the second depot has not heard")
    second.kill()
    second.start()
    whole = "SELECT count(*) FROM siding.removed WHERE row_data->>'note' = repeat(row_data->>'id', CASE row_data->>'id' WHEN '1' THEN 100000 ELSE 1 END)"
    comes_to(f, "kept", second, whole, [(str(MANY),)])
    comes_to(f, "attributed", second, "SELECT DISTINCT written_by FROM siding.removed", [("tablet",)], 1)


@case("loss", "SLEEPER-2")
def depot_that_is_killed_after_it_merges_the_drop_of_a_table_keeps_the_rows(f):
    kill_after_the_merge_of(f, "DROP TABLE old")


@case("loss", "SLEEPER-2")
def depot_that_is_killed_after_it_merges_the_drop_of_a_column_keeps_the_values(f):
    kill_after_the_merge_of(f, "ALTER TABLE old DROP note")


@case("loss", "SLEEPER-2")
def depot_with_no_history_that_is_killed_after_it_merges_a_drop_keeps_the_rows(f):
    kill_after_the_merge_of(f, "DROP TABLE old", NO_HISTORY)


def fork(f, rows, on_loser, on_winner):
    """The depots have yet to meet. The later change of type wins."""
    winner = founder(f, "CREATE TABLE gaps (id int PRIMARY KEY, mm numeric)", f"INSERT INTO gaps SELECT i, 12.66 FROM generate_series(1, {rows}) i")
    loser = f.add("loser", [winner])
    f.settle()
    loser.cut()
    loser.run(["SELECT siding.take_schema()", *on_loser])
    winner.rows(f"ALTER TABLE gaps ALTER mm TYPE {on_winner}")
    return winner, loser


TO_INT = "ALTER TABLE gaps ALTER mm TYPE int"


def expect_after_the_fork(f, on_winner, wanted):
    on_loser = ["INSERT INTO gaps VALUES (0, 7.77)", "UPDATE gaps SET mm = 8.88 WHERE id = 1", "ALTER TABLE gaps ALTER mm TYPE numeric(9, 1)", TO_INT,
                "UPDATE gaps SET mm = 5 WHERE id = 2"]
    winner, loser = fork(f, 3, on_loser, on_winner)
    loser.heal()
    f.sync()
    for node in (winner, loser):
        comes_to(f, "kept", node, "SELECT mm FROM gaps ORDER BY id", [(it,) for it in wanted], 30)


@case("loss", "SLEEPER-3")
def cast_that_loses_a_fork_has_not_rounded_what_only_its_depot_had(f):
    expect_after_the_fork(f, "text", ["7.77", "8.88", "5", "12.66"])


@case("loss", "SLEEPER-3")
def values_that_only_the_loser_of_a_fork_had_get_the_winners_rounding(f):
    expect_after_the_fork(f, "numeric(8, 1)", ["7.8", "8.9", "5.0", "12.7"])


@case("loss", "SLEEPER-3")
def cast_that_loses_a_fork_has_rounded_nothing_although_the_depots_are_killed_as_they_meet(f):
    winner, loser = fork(f, MANY, [f"{TO_INT}; INSERT INTO gaps VALUES (0, 0)"], "numeric(9, 3)")
    loser.heal()
    f.require(until(lambda: winner.rows("SELECT FROM gaps WHERE id = 0"), 60, 0.002), "set-up: they have not met")
    for node in (winner, loser):
        node.kill()
    for node in (winner, loser):
        node.start(wait=False)
    f.settle()
    for node in (winner, loser):
        comes_to(f, "kept", node, "SELECT mm, count(*) FROM gaps WHERE id > 0 GROUP BY 1", [("12.660", str(MANY))])
        f.expect(not listed(node), f"nothing-listed: {listed(node)[:2]}")


def depots_and_a_tablet(f, rows, names=("winner", "loser")):
    """None has a history, and the depots meet only at the first."""
    first = founder(f, "CREATE TABLE gaps (id int PRIMARY KEY, mm numeric, doc text)", f"INSERT INTO gaps SELECT i, 12.66 FROM generate_series(1, {rows}) i",
                    name=names[0], flags=NO_HISTORY)
    depots = [first, *[f.add(name, [first], flags=NO_HISTORY) for name in names[1:]]]
    tablet = f.add("tablet", depots, (1,))
    f.settle()
    return *depots, tablet


def apart(f, on_loser, on_winner):
    winner = founder(f, "CREATE TABLE gaps (id int PRIMARY KEY, mm numeric, doc text)", name="winner", flags=FORGETFUL)
    loser = f.add("loser", [winner], flags=FORGETFUL)
    f.settle()
    loser.cut()
    loser.run(["SELECT siding.take_schema()", *on_loser])
    loser.kill()
    winner.rows(f"ALTER TABLE gaps {on_winner}")
    loser.heal()
    loser.start()
    f.sync()
    return winner, loser


@case("loss", "SLEEPER-3")
def loser_with_no_history_puts_back_what_it_had_before_and_between_its_casts(f):
    on_loser = ["INSERT INTO gaps VALUES (1, 7.77)", "ALTER TABLE gaps ALTER mm TYPE numeric(9, 1)", "INSERT INTO gaps VALUES (2, 8.8)", TO_INT]
    for node in apart(f, on_loser, "ALTER mm TYPE numeric(9, 3)"):
        comes_to(f, "kept", node, "SELECT mm FROM gaps ORDER BY id", [("7.770",), ("8.800",)], 30)
        f.expect(not listed(node), f"nothing-listed: {listed(node)}")


@case("loss", "SLEEPER-3")
def large_value_that_only_the_loser_of_a_fork_had_comes_back(f):
    doc = """'{"gap": 1, "gap": "' || repeat('x', 100000) || '"}'"""
    for node in apart(f, [f"INSERT INTO gaps VALUES (1, 0, {doc})", "ALTER TABLE gaps ALTER doc TYPE jsonb USING doc::jsonb"], "ALTER doc TYPE varchar"):
        comes_to(f, "kept", node, f"SELECT doc = {doc} FROM gaps", [("t",)], 30)


@case("loss", "SLEEPER-3")
def value_that_only_the_loser_had_is_listed_whole_if_the_winners_formula_cannot_be_repeated(f):
    for node in apart(f, ["INSERT INTO gaps VALUES (1, 7.77)", TO_INT], "ALTER mm TYPE text USING mm::text || id"):
        f.expect(until(lambda node=node: "7.77" in str(listed(node)), 30), f"listed: {listed(node)}")


def lose_the_depot_that_casts(f, loser, tablet):
    loser.run(["SET lock_timeout = 200", "SELECT siding.take_schema()", TO_INT])
    f.require(until(lambda: tablet.one("SELECT mm FROM gaps WHERE id = 1") == 13, 60), "set-up: the tablet has not heard")
    loser.kill()


@case("loss", "SLEEPER-3")
def winner_that_is_killed_as_it_merges_the_cast_of_a_lost_depot_keeps_its_values(f):
    winner, loser, tablet = depots_and_a_tablet(f, MANY)
    winner.stop()
    loser.rows("INSERT INTO gaps VALUES (0, 0)")
    lose_the_depot_that_casts(f, loser, tablet)
    tablet.cut()
    winner.start()
    winner.rows("ALTER TABLE gaps ALTER mm TYPE numeric(9, 3)")
    tablet.heal()
    f.require(until(lambda: winner.rows("SELECT FROM gaps WHERE id = 0"), 60, 0.002), "set-up: they have not met")
    winner.kill()
    winner.start()
    for node in (winner, tablet):
        comes_to(f, "kept", node, "SELECT mm, count(*) FROM gaps WHERE id > 0 GROUP BY 1", [("12.660", str(MANY))])


def value_after_the_loss_of_the_loser(f, *names):
    """The winner is away while the tablet writes it, and while it is rounded."""
    winner, loser, *others, tablet = depots_and_a_tablet(f, 1, ("winner", "loser", *names))
    winner.stop()
    tablet.rows("INSERT INTO gaps VALUES (2, 8.88)")
    for depot in (loser, *others):
        comes_to(f, "set-up", depot, "SELECT mm FROM gaps WHERE id = 2", [("8.88",)])
    for depot in others:
        depot.stop()
    lose_the_depot_that_casts(f, loser, tablet)
    for depot in others:
        depot.start()
        comes_to(f, "set-up", depot, "SELECT mm FROM gaps WHERE id = 2", [("9",)])
    for node in (*others, tablet):
        node.cut()
    winner.start()
    winner.rows("ALTER TABLE gaps ALTER mm TYPE numeric(9, 3)")
    for node in (*others, tablet):
        node.heal()
    return winner


@case("loss", "SLEEPER-3")
def third_depot_puts_back_what_the_cast_of_a_lost_depot_had_rounded(f):
    comes_to(f, "kept", value_after_the_loss_of_the_loser(f, "third"), "SELECT mm FROM gaps ORDER BY id", [("12.660",), ("8.880",)])


@case("held", "SLEEPER-3")
def value_stays_as_it_was_cast_if_the_only_full_depot_that_had_it_is_lost(f):
    """A limit: the tablet had to give up what the cast rounded off."""
    comes_to(f, "as-cast", value_after_the_loss_of_the_loser(f), "SELECT mm FROM gaps ORDER BY id", [("12.660",), ("9.000",)])


@case("loss", "EXCUSE-2")
def value_that_stays_as_a_losing_cast_rounded_it_is_listed(f):
    depot = value_after_the_loss_of_the_loser(f)
    comes_to(f, "listed", depot, "SELECT kind, row_data->>'mm' FROM siding.conflicts", [("schema", "9")])
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    comes_to(f, "dismissed", depot, "SELECT kind FROM siding.conflicts", [])


@case("hole", "SLEEPER-3")
def originals_go_once_every_full_depot_has_the_cast(f):
    """A large one shows that, by its file."""
    depot = founder(f, "CREATE TABLE docs (doc text)", flags=FORGETFUL)
    second = f.add("second", [depot], flags=FORGETFUL)
    depot.rows("""INSERT INTO docs VALUES ('{"gap": "' || repeat('x', 100000) || '", "gap": 1}')""")
    f.sync()
    second.stop()
    depot.rows("ALTER TABLE docs ALTER doc TYPE jsonb USING doc::jsonb")
    f.expect(not until(lambda: not files(depot), 6), "kept: the original went while a depot was away")
    second.start()
    f.expect(until(lambda: not files(depot) and second.sync(1) and not files(second), 90), f"freed: {files(depot)}, {files(second)}")


@case("loss", "SLEEPER-3")
def large_value_that_only_the_loser_had_gets_the_winners_mask(f):
    doc = """'{"gap": 1, "gap": "' || repeat('x', 100000) || '"}'"""
    on_loser = [f"INSERT INTO gaps VALUES (1, 0, {doc})", "ALTER TABLE gaps ALTER doc TYPE jsonb USING doc::jsonb"]
    for node in apart(f, on_loser, "ALTER doc TYPE text USING md5(doc)"):
        comes_to(f, "masked", node, f"SELECT doc = md5({doc}) FROM gaps", [("t",)], 30)
        f.expect(until(lambda node=node: not files(node), 90), f"freed: {node.name} has {files(node)}")


def lose_a_depot_that_casts_and_moves(f, hears_of_the_cast_first):
    """The rows stay closed until the last tablet has answered. By then the winner is away."""
    loser = founder(f, "CREATE TABLE gaps (id int PRIMARY KEY, region int NOT NULL, mm numeric)", "INSERT INTO gaps VALUES (1, 1, 12.66)", name="loser")
    winner = f.add("winner", [loser])
    early, last = [f.add(name, [loser, winner], (1,)) for name in ("early", "last")]
    f.settle()
    first_id = loser.rows("SELECT _row_id FROM gaps")
    last.cut()
    loser.rows("SELECT siding.set_scope_column('gaps', 'region', freeze => true)")
    f.sync(winner, early)
    winner.stop()
    loser.rows(TO_INT)
    comes_to(f, "set-up", early, "SELECT mm FROM gaps", [("13",)])
    early.cut()
    last.heal()
    f.require(until(lambda: last.rows("SELECT _row_id FROM gaps") not in (first_id, []), 60), "set-up: the row has not moved")
    loser.kill()
    last.cut()
    winner.start()
    winner.run(["SET lock_timeout = 200", "SELECT siding.take_schema()", "ALTER TABLE gaps ALTER mm TYPE numeric(9, 3)"])
    if hears_of_the_cast_first:
        early.heal()
        comes_to(f, "kept", early, "SELECT mm FROM gaps", [("12.660",)])
        early.cut()
    last.heal()
    f.require(until(lambda: winner.rows("SELECT _row_id FROM gaps") not in (first_id, []), 60), f"set-up: the move has not come: {errors(winner)}")
    for node in (winner, last):
        comes_to(f, "kept", node, "SELECT mm FROM gaps", [("12.660",)], 30)


@case("loss", "SLEEPER-3")
def winners_value_follows_a_row_that_the_lost_loser_gave_its_first_scope(f):
    lose_a_depot_that_casts_and_moves(f, False)


@case("loss", "SLEEPER-3")
def winners_value_follows_such_a_row_if_its_move_comes_after_the_cast(f):
    lose_a_depot_that_casts_and_moves(f, True)
