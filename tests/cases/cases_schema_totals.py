"""Stored totals beside a peer's deletes."""

from rig import answer, case, connect, listed


def turn_stock_over(f, total):
    depot, tablet = f.pair("CREATE TABLE totals (total int8)", "CREATE TABLE stock (id int PRIMARY KEY, amount int)")
    tablet.rows("INSERT INTO stock SELECT n, n FROM generate_series(1, 4000) n")
    f.sync()
    with connect(depot.port) as session:
        session.execute(f"INSERT INTO stock SELECT n, n FROM generate_series(5001, 5400) n; {total}")
        tablet.rows("DELETE FROM stock WHERE id <= 1000")
        f.sync()
        session.execute(f"DELETE FROM stock WHERE id > 5000; INSERT INTO stock VALUES (9000, 1); {total}")
    f.sync()
    found = answer(depot, "SELECT kind, count(*) FROM siding.conflicts GROUP BY 1")
    f.expect(not found, f"lists only conflicts: {found}, such as {listed(depot)[:1]}")


@case("wrong", "RESYNC-12")
def stored_total_does_not_list_a_peers_plain_deletes(f):
    turn_stock_over(f, "INSERT INTO totals SELECT sum(amount) FROM stock")


@case("held")
def constant_total_does_not_list_a_peers_plain_deletes(f):
    turn_stock_over(f, "INSERT INTO totals VALUES (1)")
