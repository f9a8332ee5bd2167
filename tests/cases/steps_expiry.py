"""Steps that the cases of expiry share."""

from rig import skewed, until

DAY = 86400
PROMPT = ["--collect-every-ms", "100"]
TOMBSTONES = "SELECT coalesce(max(tombstones), 0)::int FROM siding.collection"
LOST = "SELECT row_data FROM siding.lost_updates"


def collected(f, *nodes):
    f.require(until(lambda: not any(node.one(TOMBSTONES) for node in nodes), 90, 0.3), "set-up: nothing was collected")


def days_later(days, *nodes):
    for node in nodes:
        node.stop()
    for node in nodes:
        node.env = skewed(days * DAY) if days else {}
        node.start()
