"""Steps that the cases of policies share."""
import psycopg

from rig import answer, connect

STOCK = ["CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, note text)", "INSERT INTO stock VALUES (1, 100, 'old'), (2, 100, 'old')"]
SUM = "SELECT siding.set_merge('stock', 'qty', 'sum')"
SUM_OR_SET = "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')"


def entries(node):
    return str(answer(node, "SELECT kind, row_data FROM siding.conflicts UNION SELECT kind, row_data FROM siding.lost_updates"))


def comes_back(f, tablet):
    tablet.heal()
    tablet.rows("SELECT siding.sync_now()")
    f.require(f.sync(tablet), "syncs")


def last_id(node, condition="true"):
    return node.one(f"SELECT transaction_id FROM siding.history WHERE {condition} ORDER BY written_at DESC NULLS LAST LIMIT 1")


def undo(node, transaction):
    """Its warnings."""
    warnings = []
    with connect(node.port) as conn:
        conn.add_notice_handler(lambda it: warnings.append(it.message_primary))
        conn.execute("SELECT siding.undo(%s)", [transaction])
    return warnings


def undelete(node, transaction):
    """How many rows it has put back, and its warnings."""
    warnings = []
    with connect(node.port) as conn:
        conn.add_notice_handler(lambda it: warnings.append(it.message_primary))
        return conn.execute("SELECT siding.undelete(%s)", [transaction]).fetchone()[0], warnings


def is_refused(f, node, transaction, *tables):
    """Tries the undo, and rolls it back. If it is refused as inexact, the error must name a row of the first table."""
    before = [node.rows(f"SELECT _row_id::text, * FROM {table} ORDER BY 1") for table in tables]
    try:
        node.run([f"BEGIN; SELECT siding.undo('{transaction}'); ROLLBACK"])
        return False
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        f.expect(any(f"{tables[0]} {row[0]}" in error.diag.message_detail for row in before[0]), f"names-the-row: {error}")
    state = node.state(f"SELECT siding.undo('{transaction}')")
    after = [node.rows(f"SELECT _row_id::text, * FROM {table} ORDER BY 1") for table in tables]
    f.expect((state, after) == ("55000", before), f"changes-nothing: {state}, and {before} became {after}")
    return True
