"""An invite that `siding.invites` lists as unused and in date admits a node."""

from rig import answer, case, until
from steps_sync import DEFECTS, back_up, founder

OPEN = "SELECT count(*) FROM siding.invites WHERE used_by IS NULL AND expires_at > now()"


def join_after_a_retirement(f, issuer):
    old = founder(f, *DEFECTS, name="old")
    new = f.add("new", [old])
    f.settle()
    tablet = f.add("tablet", [new], (1,), start=False)
    tablet.invite = {"old": old, "new": new}[issuer].one("SELECT siding.create_invite(ARRAY['1'])")
    f.sync(new)
    back_up(f, new)
    new.rows("SELECT siding.revoke('old')")
    old.stop()
    is_listed = answer(new, OPEN) == [("1",)]
    tablet.start(wait=False)
    has_joined = until(tablet.usable, 15, 0.5)
    f.expect(bool(has_joined) == is_listed, f"admitted: the invite is listed as open, but {getattr(tablet, 'refusal', '')}")
    tablet.stop()


@case("promise", "YARD-7")
def invite_of_a_retired_depot_is_listed_as_open_and_admits_nobody(f):
    join_after_a_retirement(f, "old")


@case("held")
def invite_of_its_successor_admits_a_tablet_after_a_depot_is_retired(f):
    join_after_a_retirement(f, "new")
