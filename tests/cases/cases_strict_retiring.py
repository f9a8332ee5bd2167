"""`siding.retire` on a strict head office."""
from rig import LAN, Link, answer, case
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, work


def deletes_alone(f, sql):
    """The head office needs the second depot for every write, and that is down."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    second, tablet = clock.add("second", [office]), clock.add("tablet", [office], (3,))
    tablet.rows(work(1))
    for days in 35, 7, 7:
        clock.pass_days(days)
        clock.age(office, second, tablet)
    f.require(answer(tablet, ROWS) == having(), "set-up: nothing has aged")
    office.stop()
    office.links["second"], office.flags = Link(f.emu, second.sync_port, LAN), ["--strict", "--strict-timeout-ms", "2000"]
    office.start().rows("UPDATE assets SET note = 'strict'")
    second.stop()
    state, rows = office.state(sql), answer(office, ROWS)
    f.expect(state == "58000" and rows == having(1), f"refused: the call gives {state}, and leaves {rows}")


@case("promise", "TALLY-4")
def strict_depot_refuses_to_retire_rows_without_its_peers(f):
    deletes_alone(f, f"SELECT siding.retire(before => current_date, archive => '{f.dir / 'archive'}')")


@case("held")
def strict_depot_refuses_to_delete_aged_rows_without_its_peers(f):
    deletes_alone(f, "DELETE FROM visits; DELETE FROM exams")
