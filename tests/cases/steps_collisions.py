"""What the cases of offline work beside migrations share."""
from rig import answer


def apart(f, depot, tablet, on_depot, on_tablet):
    """Each runs its statements unknown to the other, and then they sync."""
    tablet.cut()
    depot.run(on_depot)
    tablet.run(on_tablet)
    tablet.heal()
    f.sync()


def rows_listed(node):
    return answer(node, "SELECT DISTINCT row_data->>'id' FROM siding.conflicts ORDER BY 1")
