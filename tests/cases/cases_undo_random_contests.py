"""Three nodes write each row at once, and one of those writes is undone at a random stage of their arrival.

Nobody has seen another's write, so each of the others must end up shown or listed, and each addition count once.
"""
import random

import psycopg

from rig import case, connect, skewed, until
from steps_merges import pause, resume

ROUNDS, ROWS = 3, 60
WRITES = ["note = 'cracked'", "note = 'cracked'", "note = 'worn'", "qty = qty + #", "qty = qty + #", "delete", "delete"]
SCHEMA = ["CREATE TABLE items (id int PRIMARY KEY, region int, note text, qty int NOT NULL)", "CREATE TABLE receipts (item int, node text)",
          "SELECT siding.set_scope_column('items', 'region', nulls => 'everywhere'), siding.set_merge('items', 'qty', 'sum_or_set')",
          f"INSERT INTO items SELECT i, nullif(i % 3, 0), 'sound', 1000 FROM generate_series(0, {ROUNDS * ROWS - 1}) i",
          "UPDATE items SET region = 1 WHERE region = 2"]
ENTRIES = """SELECT coalesce((row_data->>'id')::int, id), row_data FROM siding.conflicts LEFT JOIN items ON items._row_id = row_id
             UNION ALL SELECT (row_data->>'id')::int, row_data FROM siding.lost_updates WHERE NOT row_data ? '_added'"""


def faults(depot, standing):
    """`standing` has each row's writes that were not taken back, with their amounts."""
    rows, entries = {key: (note, qty) for key, note, qty in depot.rows("SELECT id, note, qty FROM items")}, depot.rows(ENTRIES)
    for key, writes in standing.items():
        (note, qty), own = rows.get(key, (None, 1000)), [data for item, data in entries if item == key]
        notes = {note, *(data.get("note") for data in own)}
        is_right = qty + sum(data["qty"] for data in own if "_added" in data) == 1000 + sum(amount for write, amount in writes if "#" in write)
        for write, _ in writes:
            if write == "delete":
                is_right &= key not in rows or any("_deleted" in data for data in own)
            elif "note" in write:
                is_right &= write.split("'")[1] in notes
        if not is_right:
            yield f"after {writes}, row {key} is {rows.get(key)} and has the entries {own}"


def takes_back(conn, key, node):
    """Whether the undo of that node's transaction changes the row, and not only deletes its receipt."""
    receipt = f"(SELECT _row_id FROM receipts WHERE item = {key} AND node = '{node.name}')"
    try:
        return conn.execute(f"SELECT siding.undo(min(transaction_id)) FROM siding.history WHERE row_id = {receipt}").fetchone()[0] == 2
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return False


@case("loss", "CORE-200")
def undo_keeps_or_lists_all_concurrent_writes(f):
    rng = random.Random(f.opts.seed)
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    slow = f.add("slow", [depot], (1,))
    slow.stop()
    slow.env = skewed(-120)
    slow.start()
    standing, undone = {}, 0
    for keys in (range(ROWS * it, ROWS * (it + 1)) for it in range(ROUNDS)):
        f.settle()
        nodes = [depot, *rng.sample([tablet, slow], 2)]
        writes = {key: {node: (rng.choice(WRITES), 1 << place) for place, node in enumerate(nodes)} for key in keys}
        pause(tablet)
        pause(slow)
        for node in rng.sample(nodes, 3):
            statements = []
            for key in keys:
                write, amount = writes[key][node]
                sql = "DELETE FROM items" if write == "delete" else "UPDATE items SET " + write.replace("#", str(amount))
                statements.append(f"{sql} WHERE id = {key}; INSERT INTO receipts VALUES ({key}, '{node.name}')")
            node.run(statements)
        stages = {key: rng.randrange(3) for key in keys}
        with connect(depot.port) as conn:
            for stage, node in enumerate(nodes):
                if node is not depot:
                    resume(node)
                    f.sync(node)
                for key in (it for it in keys if stages[it] == stage):
                    if takes_back(conn, key, author := rng.choice(nodes[:stage + 1])):
                        del writes[key][author]
                        undone += 1
        standing.update({key: list(it.values()) for key, it in writes.items()})
    f.settle()
    until(lambda: not list(faults(depot, standing)), 60)
    found = list(faults(depot, standing))
    f.expect(not found, f"kept-or-listed: {len(found)} rows are wrong, such as {found[:5]}")
    f.expect(undone >= 30, f"mixed: only {undone} writes were taken back")
