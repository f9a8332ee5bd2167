"""A revocation that is refused leaves the depots at work."""

from rig import answer, case, until
from steps_sync import DEFECTS, founder


def revoke_a_shared_name(f, is_live_one_first):
    """The depot has had its disk replaced, and joined again under its name. Keys are random, so that is repeated until they are in order."""
    office = founder(f, *DEFECTS, name="office")
    live = f.add("north", [office, f.add("other", [office])])
    own_key = "SELECT key FROM siding.nodes WHERE is_local"
    while True:
        f.settle()
        dead_key = live.one(own_key)
        live.kill()
        live.enrol()
        if (live.one(own_key) < dead_key) == is_live_one_first:
            break
        office.rows(f"SELECT siding.revoke('{dead_key}', force => true)")
    f.settle()
    said = answer(office, "SELECT siding.revoke('north')")
    f.require(str(said).startswith("ERROR 55000"), f"set-up: {said}")
    insert = "INSERT INTO defects VALUES (1, 1)"
    if not until(lambda: live.state(insert) is None, 15, 1):
        f.expect(False, f"takes writes: 15 s after the refusal the live depot says {answer(live, insert)}")


@case("stuck", "USHER-5")
def refused_revocation_stops_a_depot_with_a_dead_predecessor(f):
    revoke_a_shared_name(f, is_live_one_first=True)


@case("held")
def refused_revocation_spares_a_depot_whose_dead_predecessor_is_asked_first(f):
    revoke_a_shared_name(f, is_live_one_first=False)
