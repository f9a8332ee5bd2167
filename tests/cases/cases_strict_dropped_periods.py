"""A strict head office writes an aged row, and its required peer is a regional depot."""
from rig import LAN, Link, answer, case, until
from steps_ageing import RULES, SCHEMA, Calendar, work

NOTE = "SELECT note FROM visits"


def edits_aged_row(f, kept_on_depots):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, f"SELECT siding.set_depot_retention({kept_on_depots})")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,), inviter=office)
    tablet.rows(work(1))
    for days in 35, 7, 7, 7:
        clock.pass_days(days)
        clock.age(office, east, tablet)
    office.stop()
    office.links["east"], office.flags = Link(f.emu, east.sync_port, LAN), ["--strict"]
    office.start().rows("UPDATE assets SET note = 'strict' WHERE id = 3")
    state = office.state("UPDATE visits SET note = 'corrected'")
    if state == "58000":
        f.expect(answer(office, NOTE) == [(None,)], "refused: it shows")
    else:
        is_stored = until(lambda: answer(east, NOTE) == [("corrected",)] or east.rows("SELECT * FROM siding.in_doubt"), 5)
        f.expect(is_stored, f"stored: the commit got {state} and shows {answer(office, NOTE)}, but its peer has neither the row nor a copy")


@case("promise", "TALLY-6")
def strict_commit_is_refused_if_its_peer_has_dropped_the_period(f):
    edits_aged_row(f, "interval '0 weeks'")


@case("held")
def strict_commit_of_an_aged_row_reaches_a_peer_that_keeps_the_period(f):
    edits_aged_row(f, "NULL")
