"""What the cases of backups and restores share."""

ROWS = 100_000
COUNT = "SELECT count(*) FROM readings"


def discard(f, depot, tablet):
    tablet.kill()
    f.nodes.remove(tablet)
    depot.rows("SELECT siding.revoke('tablet')")
