"""A regional depot has the only copy of a strict transaction, and drops a period that it wrote."""
from rig import answer, case
from steps_ageing import RULES, SCHEMA, Calendar, work
from steps_strict import commit_unconfirmed, restart
from steps_sync import comes_to


def settles_late(f, kept_on_depots):
    """The tablet is destroyed after `08007`, and revoked. Its transaction also wrote an asset, which never ages."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, f"SELECT siding.set_depot_retention({kept_on_depots})")
    east = clock.add("east", [office], (3,), is_depot=True)
    tablet = clock.add("tablet", [east], (3,), inviter=office)
    restart(tablet, flags=["--strict"])
    name = commit_unconfirmed(f, tablet, east, work(1))
    tablet.kill()
    office.rows("SELECT siding.revoke('tablet')")
    for days in 35, 7, 7:
        clock.pass_days(days)
        clock.age(office, east)
    f.require(east.rows("SELECT * FROM siding.in_doubt"), "set-up: the copy has gone")
    outcome = answer(east, f"SELECT siding.settle('{name}', true)")
    f.require(outcome == [("t",)], f"settled: the only copy cannot be committed: {outcome}")
    comes_to(f, "settled", office, "SELECT (SELECT note FROM assets WHERE id = 3), (SELECT count(*) FROM visits)", [("1", "1")], 20)


@case("loss", "TALLY-7")
def copy_in_doubt_can_be_settled_after_its_period_was_due_to_be_dropped(f):
    settles_late(f, "interval '0 weeks'")


@case("held")
def copy_in_doubt_can_be_settled_after_its_period_has_left_the_tablets(f):
    settles_late(f, "NULL")
