"""The authors and history of rows that have moved."""
import threading
import time


from rig import by_hand, case, connect, until
from steps_merges import DEFECTS, pause, resume, two_transactions


def author_of_a_moved_row(f, scopes, afterwards=lambda: None):
    depot, finder = f.pair(*DEFECTS)
    mender = f.add("mender", [depot], scopes)
    finder.rows("INSERT INTO defects VALUES (1, 1, 'open')")
    f.settle()
    pause(finder)
    depot.rows("UPDATE defects SET region = 2")
    time.sleep(0.01)
    finder.rows("UPDATE defects SET note = 'safe to run'")
    resume(finder)
    f.sync()
    afterwards()
    f.agree([depot, mender], ["SELECT id, note, _written_by FROM defects WHERE region = 2"], 20)


@case("wrong", "LEDGER-6")
def nodes_agree_on_who_wrote_a_moved_row(f):
    author_of_a_moved_row(f, (2,))


@case("held")
def control_nodes_with_both_scopes_agree_on_who_wrote_a_moved_row(f):
    author_of_a_moved_row(f, (1, 2))


def history_of_rows_inserted_and_moved(f, is_offline):
    depot, tablet = f.pair(*DEFECTS, scopes=(1, 2))
    two_transactions(f, tablet, is_offline, "INSERT INTO defects VALUES (1, 1, 'open'), (2, 2, 'open'), (3, 1, 'stays')",
                     "UPDATE defects SET region = 3 - region WHERE id < 3")
    got = depot.rows("SELECT (new_data->>'id')::int, operation FROM siding.history WHERE table_name = 'defects' ORDER BY 1, 2")
    f.expect(got == [(1, "insert"), (1, "update"), (2, "insert"), (2, "update"), (3, "insert")], f"history: of three inserts and two moves, the depot has {got}")


@case("wrong", "LEDGER-7")
def history_has_a_row_that_was_inserted_and_moved_offline(f):
    history_of_rows_inserted_and_moved(f, is_offline=True)


@case("held")
def control_history_has_a_row_that_was_inserted_and_moved_online(f):
    history_of_rows_inserted_and_moved(f, is_offline=False)


# ---------------------------------------------------------------- a peer's write that is merged along with a client's commit

def authors_of_neighbouring_writes(f, region):
    depot, tablet = f.pair(*DEFECTS, "INSERT INTO defects SELECT i, 1, 'open' FROM generate_series(1, 6) i", scopes=(1, 2))
    is_over = threading.Event()

    def write(node, sql):
        with connect(node.port) as client:
            for n in range(100_000):
                client.execute(sql.format(n))
                if is_over.wait(0.003):
                    return
    jobs = [(depot, f"UPDATE defects SET note = 'office {{}}', region = {region} WHERE id = {i}") for i in range(1, 7)]
    writers = [threading.Thread(target=write, args=job) for job in [*jobs, (tablet, "UPDATE defects SET note = 'crew {}'")]]
    [it.start() for it in writers]
    query = "SELECT written_by, new_data FROM siding.history WHERE new_data->>'note' LIKE 'crew%' AND written_by <> 'tablet'"
    wrong = until(lambda: depot.rows(query), 20, 2)
    is_over.set()
    [it.join() for it in writers]
    f.expect(not wrong, f"history: only the tablet writes the crew's notes, and {len(wrong)} entries are like {wrong[:1]}")


@by_hand("it depends on a race, which a busy machine can miss")
@case("wrong", "LEDGER-11")
def history_does_not_give_a_forwarded_write_to_a_depots_client(f):
    authors_of_neighbouring_writes(f, "3 - region")


@case("held")
def control_history_does_not_give_an_ordinary_write_to_a_depots_client(f):
    authors_of_neighbouring_writes(f, "region")


@case("wrong", "LEDGER-20")
def history_has_a_write_once_although_a_losing_move_has_copied_it(f):
    """The depot has replaced the write for good when another node's copy of it arrives."""
    depot, mover = f.pair(*DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", scopes=(1, 2))
    mover.cut()
    depot.run(["UPDATE defects SET note = 'cracked'", "SELECT pg_sleep(0.01)"])
    mover.rows("UPDATE defects SET note = 'sound'")
    mover.heal()
    f.sync()
    mover.cut()
    mover.run(["UPDATE defects SET region = 2", "SELECT pg_sleep(0.01)"])
    depot.run(["SELECT siding.dismiss_update(row_id) FROM siding.lost_updates", "UPDATE defects SET region = 3"])
    mover.heal()
    f.sync()
    entries = depot.rows("SELECT has_won FROM siding.history WHERE new_data->>'note' = 'cracked'")
    f.expect(entries == [(True,)], f"once: {entries}")
