"""Undoing one of several transactions on a row."""


from rig import case, connect
from steps_merges import two_transactions
from steps_policies import is_refused, last_id


# ---------------------------------------------------------------- undo of what a tablet did offline

def undo(depot, table, key):
    """Undoes the transaction that inserted that row. Gives the warnings."""
    warnings = []
    with connect(depot.port) as client:
        client.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        client.execute(f"SELECT siding.undo(transaction_id) FROM siding.history WHERE table_name = '{table}' AND operation = 'insert' AND new_data->>'id' = '{key}'")
    return warnings


def undo_second_update(f, is_offline):
    depot, tablet = f.pair("CREATE TABLE rails (id int PRIMARY KEY, state text)", "CREATE TABLE visits (id int PRIMARY KEY)", "INSERT INTO rails VALUES (1, 'sound')")
    two_transactions(f, tablet, is_offline, "INSERT INTO visits VALUES (1); UPDATE rails SET state = 'cracked' WHERE id = 1",
                     "INSERT INTO visits VALUES (2); UPDATE rails SET state = 'mistake'")
    if is_offline and is_refused(f, depot, last_id(depot), "rails", "visits"):
        return
    warnings = undo(depot, "visits", 2)
    f.sync()
    for node in f.nodes:
        got = node.rows("SELECT state, (SELECT array_agg(id) FROM visits), (SELECT count(*) FROM siding.lost_updates) FROM rails")
        f.expect(got == [("cracked", [1], 0)], f"undo: with the warnings {warnings}, {node.name} has {got} as (state, visits, lost updates), and the first visit found it cracked")


@case("loss", "LEDGER-3")
def undo_of_an_offline_update_keeps_the_update_before_it(f):
    undo_second_update(f, is_offline=True)


@case("held")
def control_undo_of_an_online_update_keeps_the_update_before_it(f):
    undo_second_update(f, is_offline=False)


def undo_first_addition(f, is_offline):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum')",
                           "CREATE TABLE issues (id int PRIMARY KEY, qty int)", "INSERT INTO stock VALUES (1, 100)")
    two_transactions(f, tablet, is_offline, *[f"INSERT INTO issues VALUES ({n}, {qty}); UPDATE stock SET qty = qty - {qty}" for n, qty in [(1, 30), (2, 5)]])
    if is_offline and is_refused(f, depot, last_id(depot, "table_name = 'issues' AND new_data->>'id' = '1'"), "stock", "issues"):
        return
    warnings = undo(depot, "issues", 1)
    f.sync()
    for node in f.nodes:
        got = node.rows("SELECT qty, (SELECT array_agg(qty) FROM issues) FROM stock")
        f.expect(got == [(95, [5])], f"undo: with the warnings {warnings}, {node.name} has {got} as (stock, issues), out of 100")


@case("wrong", "LEDGER-4")
def undo_takes_back_the_first_of_two_offline_additions(f):
    undo_first_addition(f, is_offline=True)


@case("held")
def control_undo_takes_back_the_first_of_two_online_additions(f):
    undo_first_addition(f, is_offline=False)


# ---------------------------------------------------------------- several undos, the latest first

def undo_two_transactions(f, second):
    depot = f.add("depot")
    depot.run(["CREATE TABLE rails (id int PRIMARY KEY, state text)", "CREATE TABLE visits (id int PRIMARY KEY)", "INSERT INTO rails VALUES (1, 'cracked'), (2, 'cracked')",
               "INSERT INTO visits VALUES (1); UPDATE rails SET state = 'mistake'", f"INSERT INTO visits VALUES (2); {second}"])
    warnings = undo(depot, "visits", 2) + undo(depot, "visits", 1)
    got = depot.rows("TABLE rails ORDER BY id")
    f.expect(got == [(1, "cracked"), (2, "cracked")], f"undo: both transactions were undone with the warnings {warnings}, and the depot has {got}")


@case("wrong", "LEDGER-9")
def undo_takes_back_an_update_after_the_undo_of_a_delete(f):
    undo_two_transactions(f, "DELETE FROM rails WHERE id = 2")


@case("held")
def control_undo_takes_back_an_update_after_the_undo_of_an_update(f):
    undo_two_transactions(f, "UPDATE rails SET state = 'worse' WHERE id = 2")


@case("wrong", "LEDGER-9")
def undos_in_one_transaction_follow_a_restored_row(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE rails (id int PRIMARY KEY, state text, note text)", "INSERT INTO rails VALUES (1, 'cracked', 'old')"])
    ids = [[depot.rows(sql), last_id(depot)][1] for sql in ("UPDATE rails SET state = 'mistake', note = 'new'", "UPDATE rails SET note = NULL", "DELETE FROM rails")]
    depot.run([f"SELECT siding.undo('{ids[2]}'), siding.undo('{ids[0]}')"])
    f.expect((got := depot.rows("TABLE rails")) == [(1, "cracked", None)], f"undo: {got}")


# ---------------------------------------------------------------- values that only a tablet has had

def undo_over_an_unsent_value(f, policy, has_restarted):
    depot, tablet = f.pair("CREATE TABLE rails (id int PRIMARY KEY, state text)", f"SELECT siding.set_merge('rails', 'state', '{policy}')", "INSERT INTO rails VALUES (1, 'sound')")
    depot.stop()
    tablet.rows("UPDATE rails SET state = 'cracked'")
    if has_restarted:
        tablet.stop()
        tablet.start()
    tablet.rows("UPDATE rails SET state = 'mistake'")
    depot.start()
    f.sync()
    if not is_refused(f, depot, last_id(depot), "rails"):
        depot.rows(f"SELECT siding.undo('{last_id(depot)}')")
        f.expect((got := depot.one("SELECT state FROM rails")) == "cracked", f"undo: {got}")


@case("loss", "LEDGER-3")
def undo_knows_of_an_unsent_value_of_another_writer(f):
    undo_over_an_unsent_value(f, "latest", has_restarted=True)


@case("wrong", "LEDGER-3")
def undo_gives_a_quiet_column_the_last_value_that_the_depot_had(f):
    undo_over_an_unsent_value(f, "quiet", has_restarted=False)
