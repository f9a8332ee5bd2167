"""Under `set_aside`, a write takes along only rows that were hidden, and only by a delete or a change of key."""
from rig import answer, case, connect, listed


def close_one_of_two_reports(f, policy):
    depot, tablet = f.pair("CREATE TABLE reports (id int PRIMARY KEY, asset int, is_open bool, note text)",
                           "CREATE UNIQUE INDEX one_open_report ON reports (asset) WHERE is_open")
    f.require(depot.state(f"SELECT siding.set_duplicates('one_open_report', '{policy}')") in (None, "0A000"), "set-up: no policy")
    f.settle()
    tablet.cut()
    depot.run(["INSERT INTO reports VALUES (1, 7, true, 'loose bolt')"])
    tablet.run(["INSERT INTO reports VALUES (2, 7, true, 'cracked rail')"])
    tablet.heal()
    f.settle()
    depot.run(["UPDATE reports SET is_open = false WHERE id = 1"])
    f.sync()
    for node in (depot, tablet):
        found = [answer(node, "TABLE reports"), listed(node)]
        f.expect("cracked rail" in str(found), f"kept-or-listed: {node.name} has {found}")


@case("loss", "CORE-2")
def row_that_leaves_a_partial_key_spares_its_hidden_duplicate(f):
    """The update changes no column of the key, and deletes nothing."""
    close_one_of_two_reports(f, "set_aside")


@case("held", "CORE-2")
def control_row_that_leaves_a_partial_key_spares_its_visible_duplicate(f):
    close_one_of_two_reports(f, "keep")


def take_back_an_insert(f, policy):
    depot, tablet = f.pair("CREATE TABLE settings (id int PRIMARY KEY, name text UNIQUE, value text)",
                           f"SELECT siding.set_duplicates('settings_name_key', '{policy}')")
    tablet.cut()
    tablet.run(["INSERT INTO settings VALUES (1, 'units', 'imperial')"])
    with connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute("INSERT INTO settings VALUES (2, 'units', 'draft')")
        tablet.heal()
        f.settle()
        f.require(depot.rows("SELECT value FROM settings") == [("imperial",)], "set-up: the tablet's row does not show")
        conn.execute("DELETE FROM settings WHERE id = 2")
        conn.execute("COMMIT")
    f.sync()
    for node in (depot, tablet):
        found = [answer(node, "TABLE settings"), listed(node)]
        f.expect("imperial" in str(found), f"kept-or-listed: {node.name} has {found}")


@case("loss", "CORE-7")
def delete_of_an_uncommitted_row_spares_a_peers_earlier_row(f):
    """The peer's row was inserted first, showed to every other session, and was never listed."""
    take_back_an_insert(f, "set_aside")


@case("held", "CORE-7")
def control_delete_of_an_uncommitted_row_spares_a_kept_duplicate(f):
    take_back_an_insert(f, "keep")
