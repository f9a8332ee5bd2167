"""A full depot that merges another's migration loses none of the values that the migration should have left."""
from rig import case, listed, until
from steps_schema import kept
from steps_sync import back_up, comes_to, founder, restore

# Enough that a kill after the merge comes before the depot has saved them.
MANY = 20000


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


def kill_after_the_merge_of(f, drop):
    """Only a tablet tells the second depot of the drop, since the first is lost."""
    depot = founder(f, "CREATE TABLE old (id int PRIMARY KEY, note text)")
    second = f.add("second", [depot])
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


@case("loss", "SLEEPER-2")
def depot_that_is_killed_after_it_merges_the_drop_of_a_table_keeps_the_rows(f):
    kill_after_the_merge_of(f, "DROP TABLE old")


@case("loss", "SLEEPER-2")
def depot_that_is_killed_after_it_merges_the_drop_of_a_column_keeps_the_values(f):
    kill_after_the_merge_of(f, "ALTER TABLE old DROP note")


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
