"""`siding.invites` and `siding.cancel_invite`."""
from pathlib import Path

from rig import answer, case, until
from steps_region import head_office, regional
from steps_visits import VISITS

LIST = "SELECT scopes, used_by, (expires_at - created_at) BETWEEN '6 days' AND '8 days' FROM siding.invites ORDER BY created_at"
UNUSED = "SELECT id FROM siding.invites WHERE used_by IS NULL"
# It only bounds a failure.
PATIENCE = 60


def is_refused(f, name, peer, invite):
    node = f.add(name, [peer], (1,), start=False, previous=False)
    node.invite = invite
    node.start(wait=False)
    has_exited = until(lambda: node.proc.poll() is not None, PATIENCE)
    f.require(has_exited, f"refused: {peer.name} has let {name} in")
    f.nodes.remove(node)
    f.expect("revoked" in Path(f"{node.dir}.log").read_text(), "refused: for another reason")


@case("held")
def every_depot_lists_and_cancels_invites(f):
    office = head_office(f, *VISITS)
    hub = regional(f, "hub", office, [1])
    tablet = f.add("tablet", [hub], (1,))
    leaked = office.one("SELECT siding.create_invite(ARRAY['1'])")
    f.sync()
    for depot in (office, hub):
        found = depot.rows(LIST)
        f.expect(found == [(["1"], "hub", True), (["1"], "tablet", True), (["1"], None, True)], f"listed: {found}")
    cancel = "SELECT siding.cancel_invite({})".format
    for node, argument, state in [(tablet, f"({UNUSED})", "42501"), (hub, "(SELECT id FROM siding.invites WHERE used_by = 'tablet')", "55000"),
                                  (hub, "gen_random_uuid()", "42704"), (hub, "NULL::uuid", "22004"), (hub, "'siding1abc'", "22023"), (hub, "'x'", "22P02")]:
        f.expect(node.state(cancel(argument)) == state, f"refuses: {argument} gives {node.state(cancel(argument))}")
    hub.rows(cancel(f"'{hub.one(UNUSED)}'"))
    f.sync()
    f.expect(office.rows(UNUSED) == [], "listed: the cancelled invite")
    is_refused(f, "thief", office, leaked)

    other = office.one("SELECT siding.create_invite()")
    f.expect(office.rows(LIST)[-1] == (None, None, True), "listed: a full depot's invite")
    office.rows("SELECT siding.cancel_invite(%s)", [other])
    f.expect(office.rows(UNUSED) == [], "listed: the invite that was cancelled by its text")
    f.expect(other not in str(answer(office, "SELECT * FROM siding.events")), "secret: an event has the invite")


@case("held")
def cancellation_shuts_out_a_node_that_joined_before_its_depot_heard(f):
    office = head_office(f, *VISITS)
    hub = regional(f, "hub", office, [1])
    thief = f.add("thief", [hub], (1,), start=False)
    thief.invite = office.one("SELECT siding.create_invite(ARRAY['1'])")
    f.sync(hub)
    hub.cut()
    office.rows(f"SELECT siding.cancel_invite(({UNUSED}))")
    thief.start()
    hub.heal()
    for depot in (office, hub):
        is_out = until(lambda depot=depot: depot.rows("SELECT shut_out IS NOT NULL FROM siding.nodes WHERE name = 'thief'") == [(True,)], PATIENCE)
        f.expect(is_out, f"shut out: not on {depot.name}")


@case("held")
def depot_of_the_previous_release_heeds_a_cancellation(f):
    """It does so too once it is too old to be sent rows."""
    f.adds_previous = "0.6.0"
    office = head_office(f, *VISITS)
    old = f.add("old", [office])
    first, second = (office.one("SELECT siding.create_invite(ARRAY['1'])") for _ in range(2))
    office.upgrade()
    f.expect(office.rows(LIST)[1:] == [([None], None, True)] * 2, f"listed: {office.rows(LIST)}")
    office.rows("SELECT siding.cancel_invite(%s)", [first])
    f.sync()
    is_refused(f, "first", old, first)

    office.rows("SELECT siding.enable_feature(name) FROM siding.features")
    office.rows("SELECT siding.cancel_invite(%s)", [second])
    f.require(until(lambda: "upgraded" in str(answer(old, "SELECT last_error FROM siding.peers")), PATIENCE), "set-up: it is not too old")
    is_refused(f, "second", old, second)
