"""The writer of a lost update after a move."""

from rig import case
from steps_sync import DEFECTS, comes_to, founder


def late_update_loses(f, region):
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')")
    author, reader = f.add("author", [depot], (1,)), f.add("reader", [depot], (region,))
    f.settle()
    author.cut()
    author.rows("UPDATE defects SET note = 'rail cracked'")
    depot.rows(f"UPDATE defects SET region = {region}, note = 'ok'")
    author.heal()
    f.sync()
    for node in depot, reader:
        comes_to(f, "names-the-loser", node, "SELECT row_data->>'note', written_by FROM siding.lost_updates", [("rail cracked", "author")], 20)


@case("wrong", "OPS-9")
def lost_update_of_a_moved_row_names_the_depot_as_its_writer(f):
    """The depot and a tablet of the row's new scope answer differently."""
    late_update_loses(f, 2)


@case("held")
def lost_update_of_a_row_that_stays_names_its_writer(f):
    late_update_loses(f, 1)
