"""Undo on a full depot whose history has only a part of the transaction. It must be exact, or refuse."""
from rig import answer, case, until
from steps_photos import PROMPT
from steps_store import flip, tables
from steps_strict import restart
from steps_sync import DEFECTS, TWO_DEFECTS, back_up, bulk, comes_to, founder, regional_depot, restore

ROWS = "SELECT * FROM defects ORDER BY id"


def make_mistake(f, depot, author, sql):
    """Returns what takes it back on some node, and on the depot if that one refuses."""
    f.settle()
    before = answer(depot, ROWS)
    author.rows(sql)
    f.sync()
    undo = f"SELECT siding.undo('{depot.one('SELECT max(transaction_id) FROM siding.history')}')"

    def undo_on(node):
        f.agree([depot, node], [ROWS])
        if isinstance(said := answer(node, undo), str):
            said = answer(depot, undo)
        f.sync()
        wrong = {row[0] for row in set(before) ^ set(answer(depot, ROWS))}
        f.expect(not wrong, f"exact: the undo returned {said} and left {len(wrong)} rows wrong; on the other depot it then gave {answer(depot, undo)}")

    return undo_on


def promote(f, depot, node):
    depot.rows(f"SELECT siding.set_all_scopes('{node.name}')")
    f.sync()


@case("wrong", "TOOLS-205")
def promoted_regional_depot_undoes_only_its_former_scope(f):
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    regional = regional_depot(f, "regional", depot, [], (1,))
    undo_on = make_mistake(f, depot, depot, "UPDATE defects SET note = 'wrong'")
    promote(f, depot, regional)
    undo_on(regional)


@case("wrong", "TOOLS-205")
def promoted_tablet_undoes_a_transaction_without_its_inserts(f):
    depot, tablet = f.pair(*DEFECTS, TWO_DEFECTS)
    undo_on = make_mistake(f, depot, tablet, "UPDATE defects SET note = 'wrong'; INSERT INTO defects VALUES (3, 1, 'wrong')")
    promote(f, depot, tablet)
    undo_on(tablet)


@case("held")
def promoted_regional_depot_undoes_a_later_transaction_whole(f):
    depot = founder(f, *DEFECTS, TWO_DEFECTS)
    regional = regional_depot(f, "regional", depot, [], (1,))
    promote(f, depot, regional)
    comes_to(f, "set-up", regional, "SELECT count(*) FROM defects", [("2",)])
    make_mistake(f, depot, depot, "UPDATE defects SET note = 'wrong'")(regional)


def undo_after_a_backup(f, since, mistake, is_restored=True, flags=()):
    depot = founder(f, *DEFECTS, TWO_DEFECTS, bulk(1, 200), flags=flags)
    second = f.add("second", [depot], flags=flags)
    f.settle()
    back_up(f, second)
    depot.run(since)
    undo_on = make_mistake(f, depot, depot, mistake)
    if flags:
        f.require(until(lambda: not any(node.rows("TABLE siding.collection") for node in f.nodes), 60), "set-up: nothing was collected")
    if is_restored:
        restore(f, second)
    undo_on(second)


PURGE = "DELETE FROM defects WHERE id >= 100"
NOTED_PURGE = f"{PURGE}; UPDATE defects SET note = 'purged' WHERE id = 1"


@case("loss", "TOOLS-206")
def restored_depot_undoes_a_mass_delete_without_the_rows_since_its_backup(f):
    """The other depot has them in its history, but then takes the transaction for undone."""
    undo_after_a_backup(f, [bulk(1, 200, first=1000)], PURGE)


@case("loss", "TOOLS-206")
def restored_depot_undoes_a_transaction_without_its_collected_deletes(f):
    undo_after_a_backup(f, [], NOTED_PURGE, flags=PROMPT)


@case("held")
def depot_that_was_not_restored_undoes_a_collected_mass_delete(f):
    undo_after_a_backup(f, [bulk(1, 200, first=1000)], NOTED_PURGE, is_restored=False, flags=PROMPT)


def purge_behind_a_restored_depot(f):
    """The second depot has never had 150 of the 350 rows."""
    depot, tablet = f.pair(*DEFECTS, bulk(1, 200))
    second = f.add("second", [depot])
    f.settle()
    back_up(f, second)
    depot.rows(bulk(1, 150, first=1000))
    f.sync()
    tablet.rows(PURGE)
    f.sync()
    restore(f, second)
    return depot, tablet, second


@case("loss", "TOOLS-206")
def second_depot_brings_back_the_rest_of_a_tablets_mass_delete(f):
    depot, tablet, second = purge_behind_a_restored_depot(f)
    undo = f"SELECT siding.undelete('{depot.one('SELECT max(transaction_id) FROM siding.history')}')"
    counts = []
    for node in second, second, depot, depot, second:
        f.sync()
        counts.append(node.one(undo))
    f.expect(counts == [200, 0, 150, 0, 0], f"each-once: {counts}")
    comes_to(f, "all-back", tablet, "SELECT count(*) FROM defects", [("350",)])


@case("loss", "TOOLS-206")
def second_depot_takes_back_a_mass_deletes_update_that_the_first_lacked(f):
    """The restored depot never had the value that the update replaced."""
    undo_after_a_backup(f, ["INSERT INTO defects VALUES (3, 1, 'cracked')"], f"{PURGE}; UPDATE defects SET note = 'purged' WHERE id = 3")


@case("held", "TOOLS-206")
def depot_that_was_not_restored_takes_back_a_mass_deletes_update(f):
    undo_after_a_backup(f, ["INSERT INTO defects VALUES (3, 1, 'cracked')"], f"{PURGE}; UPDATE defects SET note = 'purged' WHERE id = 3", False)


def undo_after_a_restart(f, spoilt_percents):
    depot = founder(f, *DEFECTS)
    second = f.add("second", [depot])
    second.rows(bulk(1, 5000))
    undo_on = make_mistake(f, depot, second, "UPDATE defects SET note = 'wrong'")
    restart(second)
    second.stop()
    table = tables(second)[-1]
    for percent in spoilt_percents:
        flip(table, table.stat().st_size * percent // 100)
    second.start(wait=False)
    f.require(until(lambda: not spoilt_percents or list(second.dir.glob("salvaged-*")), 60), "set-up: it did not mend itself")
    undo_on(second.ready())


@case("wrong", "TOOLS-207")
def mended_depot_undoes_what_is_left_of_a_transactions_history(f):
    undo_after_a_restart(f, range(50, 71, 5))


@case("held")
def restarted_depot_undoes_a_large_update_whole(f):
    undo_after_a_restart(f, ())


@case("wrong", "TOOLS-206")
def restored_depot_leaves_no_inserted_row_of_a_mass_delete_that_it_knows_in_part(f):
    undo_after_a_backup(f, [bulk(1, 200, first=1000)], f"{PURGE}; INSERT INTO defects VALUES (3, 1, 'purged')")
