"""A full depot is not revoked while it has the only copy of an archived lost update."""

from rig import answer, case
from steps_expiry import LOST, days_later
from steps_sync import DEFECTS, comes_to, founder, regional_depot

CRACKED = [('{"id": 1, "note": "cracked"}',)]


def retire_the_office(f, second_is_away):
    office = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", name="office")
    second = f.add("second", [office])
    east = regional_depot(f, "east", office, [second], (1,))
    west = regional_depot(f, "west", office, [second, east], (1,))
    tablet = f.add("tablet", [office, east], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'cracked'")
    office.rows("UPDATE defects SET note = 'ok'")
    if second_is_away:
        second.stop()
    tablet.heal()
    running = [node for node in f.nodes if node.proc.poll() is None]
    for node in running:
        comes_to(f, "set-up", node, LOST, CRACKED)
    days_later(31, *running)
    for node in tablet, east, west:
        comes_to(f, "set-up", node, LOST, [])
    comes_to(f, "set-up", office, LOST, CRACKED, 0)
    if not second_is_away:
        f.sync()

    said = answer(east, "SELECT siding.revoke('office')")
    if said == [("",)]:
        office.stop()
    f.require(said == [("",)] or (second_is_away and "55000" in said), f"set-up: {said}")
    if second_is_away:
        second.env = tablet.env
        second.start()
    comes_to(f, "listed", second, LOST, CRACKED, 20)


@case("loss", "YARD-3")
def depot_is_revoked_with_the_only_copy_of_an_archived_lost_update(f):
    retire_the_office(f, second_is_away=True)


@case("held")
def archived_lost_update_outlasts_its_depot_on_a_connected_one(f):
    retire_the_office(f, second_is_away=False)
