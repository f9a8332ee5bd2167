"""Steps that the cases of policies share."""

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
