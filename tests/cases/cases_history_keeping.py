"""The history under a wrong date and on a tight disk."""
import os
import shutil
import time

from rig import answer, case, connect, until
from steps_store import small_disk
from steps_expiry import days_later


def delete_and_start_once_with_the_clock_ahead(f, days):
    """The tablet is connected throughout, and its clock is right."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings SELECT generate_series(1, 500), 10")
    depot.rows("DELETE FROM readings")
    mistake = depot.one("SELECT max(transaction_id) FROM siding.history WHERE operation = 'delete'")
    days_later(days, depot)
    time.sleep(3)
    days_later(0, depot)
    f.expect((got := answer(depot, f"SELECT siding.undo('{mistake}')")) == [("500",)], f"kept-for-30-days: seconds after the delete, its undo gives {got}")


@case("loss", "LEFT-1")
def one_start_with_a_wrong_date_erases_the_history(f):
    delete_and_start_once_with_the_clock_ahead(f, 31)


@case("held", "LEFT-1")
def one_start_with_a_date_that_is_less_wrong_keeps_the_history(f):
    delete_and_start_once_with_the_clock_ahead(f, 29)


@case("loss", "LEFT-1")
def wrong_date_erases_the_history_of_a_node_with_no_peers(f):
    node = f.add("depot")
    node.run(["CREATE TABLE readings (mm int)", "INSERT INTO readings VALUES (7002)", "DELETE FROM readings"])
    days_later(31, node)
    is_gone = until(lambda: not node.rows("SELECT FROM siding.history WHERE operation = 'delete'"), 30)
    f.expect(not is_gone, "kept-for-30-days: seconds after the delete, it is not in the history")


def export_and_delete(f, is_tight):
    """A tablet's row arrives between a client's export and its DELETE."""
    depot, tablet = f.pair("CREATE TABLE readings (id int PRIMARY KEY, mm int)", "INSERT INTO readings SELECT generate_series(1, 9), 10")
    depot.stop()
    with small_disk(f, depot, 3000) as disk:
        if is_tight:
            with open(disk / "other", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (140 << 20))
        depot.start()
        depot.rows("TABLE readings")
        tablet.rows("INSERT INTO readings VALUES (10, 7002)")
        f.sync()
        f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 30), "set-up: the row was not delivered")
        with connect(depot.port) as conn:
            conn.add_notice_handler(lambda notice: f.note(notice.severity, notice.message_primary))
            conn.execute("DELETE FROM readings")
        f.sync()
        seen = [answer(node, sql) for node in f.nodes for sql in ("TABLE readings", "SELECT row_data FROM siding.conflicts", "SELECT old_data, new_data FROM siding.history")]
        f.expect("7002" in str(seen), f"kept-somewhere: the table, the conflicts and the history of both nodes have {seen}")


@case("loss", "LEFT-1")
def delete_on_a_tight_disk_leaves_no_trace_of_an_unseen_row(f):
    export_and_delete(f, True)


@case("held", "LEFT-1")
def delete_on_a_roomy_disk_leaves_an_unseen_row_in_the_history(f):
    export_and_delete(f, False)


@case("loss", "LEFT-1")
def removal_that_the_history_cannot_keep_fails_whole(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)", flags=["--history-mb", "1"])
    for rows, width in (900, 1000), (60000, 10):
        tablet.rows(f"DELETE FROM notes; INSERT INTO notes SELECT generate_series(1, {rows}), repeat('a', {width})")
        f.sync()
        for removal in "DELETE FROM notes", "UPDATE notes SET body = ''", "DROP TABLE notes":
            f.expect((state := depot.state(removal)) == "53100", f"fails: {removal} gave {state}")
        depot.rows("DELETE FROM notes WHERE id <= 100")
        f.expect((left := depot.one("SELECT count(*) FROM notes WHERE body <> ''")) == rows - 100, f"whole: {left} rows are left")
