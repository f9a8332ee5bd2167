"""Steps that the cases of fleets with regional depots share."""
from fleet import free_port
from rig import LAN, Link, answer

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')",
        "CREATE TABLE notices (note text)"]
PATHS = "SELECT name, transport FROM siding.peers WHERE connected ORDER BY 1"


def head_office(f, *statements, flags=()):
    office = f.add("office", flags=list(flags), start=False)
    office.flags += ["--advertise", f"127.0.0.1:{office.sync_port}"]
    office.enrol().run(statements)
    return office


def regional(f, name, office, scopes, through=None, flags=(), advertises=True, wait=True):
    """A regional depot. Its --peers are the head office, or the nodes that it joins `through`."""
    depot = f.add(name, through or [office], scopes, list(flags), start=False)
    depot.sync_port = free_port()
    depot.flags += ["--advertise", f"127.0.0.1:{depot.sync_port}"] * advertises
    depot.invite = office.one("SELECT siding.create_invite(%s::text[], may_invite => true)", [[*map(str, scopes)]])
    return depot.start(wait)


def tablet_of(f, name, office, peers, scopes, flags=(), wait=True):
    tablet = f.add(name, peers, scopes, list(flags), start=False)
    tablet.invite = office.one("SELECT siding.create_invite(%s::text[])", [[*map(str, scopes)]])
    return tablet.start(wait)


def calls(f, node, *peers):
    """From its next start the node has these --peers."""
    node.peers, node.links = peers, {peer.name: Link(f.emu, peer.sync_port, LAN) for peer in peers}
    return node


def holders(node, scope, state="complete"):
    return {depot for depot, in node.rows("SELECT depot FROM siding.placement WHERE scope = %s AND state = %s", [str(scope), state])}


def is_placed(node, scopes, copies):
    found = node.rows("SELECT scope, state FROM siding.placement WHERE state <> 'absent'")
    return sorted(found) == sorted((str(scope), "complete") for scope in scopes for _ in range(copies))


def jobs(node, region):
    return node.one("SELECT count(*) FROM jobs WHERE region = %s", [region])


def is_safe(node):
    return node.one("SELECT siding.reached_depot()")


def waits(node):
    return answer(node, "SELECT name, transport, in_sync, left(last_error, 130) FROM siding.peers WHERE connected ORDER BY 1")
