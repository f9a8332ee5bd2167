"""Steps that the cases of sync share."""
import os
import shutil
import subprocess

import fleet
from rig import LAN, answer, errors, until

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)",
           "SELECT siding.set_scope_column('defects', 'region')"]
TWO_DEFECTS = "INSERT INTO defects VALUES (1, 1, 'a'), (2, 2, 'a')"
NOTES = "CREATE TABLE notes (id int PRIMARY KEY, note text)"

# With CONTROL=1 in the environment, the cases that say so leave out their trigger, and then pass.
CONTROL = bool(os.environ.get("CONTROL"))


def siding(f, *words):
    subprocess.run(f.command(*words), check=True, capture_output=True)


def founder(f, *statements, name="depot", flags=()):
    depot = f.add(name, flags=flags)
    depot.run(statements)
    return depot


def listening(f, name, peers, scopes):
    """A regional depot, or a tablet that its mates can call."""
    node = f.add(name, peers, scopes, start=False)
    node.sync_port = fleet.free_port()
    return node.enrol()


def regional_depot(f, name, office, peers, scopes, flags=()):
    depot = f.add(name, [office, *peers], scopes, flags, start=False)
    names = ", ".join(f"'{scope}'" for scope in scopes)
    depot.sync_port, depot.invite = fleet.free_port(), office.one(f"SELECT siding.create_invite(ARRAY[{names}], may_invite => true)")
    depot.start()
    return depot


def behind(f, name, depot, hub, scopes):
    """A tablet that the depot has invited, and whose only --peer is the regional depot."""
    node = f.add(name, [depot, hub], scopes, start=False)
    del node.links[depot.name]
    return node.enrol()


def leave(node, *depots):
    """The node loses its links to these depots. The restart makes sure that nothing stays queued on them."""
    for depot in depots:
        node.links[depot.name].cut()
    node.stop()
    node.start()


def back_up(f, node):
    siding(f, "backup", "--data", node.dir, f"{node.dir}.backup")


def restore(f, node, wait=True):
    node.kill()
    shutil.rmtree(node.dir)
    siding(f, "restore", "--data", node.dir, f"{node.dir}.backup")
    return node.start(wait)


def restore_latest(f, node):
    """From the backup that the depot has asked for before a move, if it has. It gets no further one."""
    f.backup_job.catch_up()
    f.backup_job.stop()
    if os.path.exists(f"{node.dir}.latest"):
        os.replace(f"{node.dir}.latest", f"{node.dir}.backup")
    return restore(f, node)


def comes_to(f, what, node, sql, wanted, seconds=60):
    until(lambda: answer(node, sql) == wanted, seconds, 0.5)
    got = answer(node, sql)
    return f.expect(got == wanted, f"{what}: after {seconds} s, {node.name} has {got} and not {wanted}; {errors(node)}")


def first_answer(node, sql, seconds):
    """What the node says as soon as it takes a login. Its links are made fast after `seconds`, so that one that waits gets there."""
    if not until(node.usable, seconds, 0.05):
        for other in node.fleet.nodes:
            other.heal(LAN)
        node.ready()
    return answer(node, sql)


def bulk(region, count, first=100):
    """About 17 bytes a row on the link."""
    return f"INSERT INTO defects SELECT i, {region}, md5(i::text) FROM generate_series({first}, {first + count - 1}) i"
