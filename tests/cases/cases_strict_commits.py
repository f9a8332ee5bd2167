"""Commits in strict mode."""
import threading
import time

from rig import LAN, Profile, Skip, case, connect, errors, until
from steps_strict import DEFECTS, back_up, commit_unconfirmed, restore, revert_disk, snapshot_disk


def strict_pair(f):
    depot = f.add("depot")
    depot.run(DEFECTS + ["INSERT INTO defects VALUES (1, 1, 'open')"])
    writer = f.add("writer", [depot], (1,), flags=["--strict"])
    f.settle()
    return depot, writer


# Strict mode


@case("promise", "STRICT-4")
def strict_retry_is_acknowledged_without_peers(f):
    """A strict UPDATE ends in doubt, and the client sends it again while the link is still down. Success must mean that the peer shows it."""
    depot, writer = strict_pair(f)
    update = "UPDATE defects SET status = 'closed' WHERE id = 1"
    commit_unconfirmed(f, writer, depot, update)
    state, shown = writer.state(update), depot.one("SELECT status FROM defects")
    f.expect(state or shown == "closed", f"strict: the commit succeeded, and the required peer shows '{shown}'")


@case("promise", "STRICT-4")
def strict_update_of_relayed_value_skips_peers(f):
    """A cut-off strict depot writes the value that a tablet has just brought it. Success must mean that its peer shows that value."""
    peer = f.add("peer")
    peer.run(DEFECTS + ["INSERT INTO defects VALUES (1, 1, 'open')"])
    writer = f.add("writer", [peer], flags=["--strict"])
    f.settle()
    tablet = f.add("tablet", [writer], (1,))
    f.settle()
    writer.cut()
    update = "UPDATE defects SET status = 'closed' WHERE id = 1"
    tablet.rows(update)
    f.sync(tablet)
    state, shown = writer.state(update), peer.one("SELECT status FROM defects")
    f.expect(state or shown == "closed", f"strict: the commit succeeded, and the required peer shows '{shown}'")


def load_behind_a_quorum(f, lag):
    near = f.add("near")
    near.run(["CREATE TABLE readings (id int, value text)", "CREATE TABLE ticks (n int)"])
    far = f.add("far", [near])
    writer = f.add("writer", [near, far], flags=["--strict", "--strict-quorum", "1", "--strict-timeout-ms", "60000"])
    f.settle()
    far.cut()  # From `near` only: it now hears of everything from the writer.
    writer.links["far"].heal(Profile(4, 20, 0))
    writer.rows("INSERT INTO readings SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 900000) i")
    done = threading.Event()

    def commit():
        with connect(writer.port) as conn:
            while not done.is_set():
                conn.execute("DO $$ BEGIN FOR i IN 1..20 LOOP INSERT INTO ticks VALUES (i); COMMIT; PERFORM pg_sleep(0.012); END LOOP; END $$")

    clients = [threading.Thread(target=commit) for _ in range(16)]
    for client in clients:
        client.start()
    try:
        has_lagged = until(lambda: writer.one("SELECT count(*) FROM ticks") > lag, 90, 0.5)
        has_lagged = has_lagged and not far.one("SELECT count(*) FROM readings")
        writer.links["far"].heal(Profile(100, 20, 0))
        arrived = until(lambda: far.one("SELECT count(*) FROM readings"), 60, 1)
        f.require(arrived, f"catches-up: {far.one('SELECT count(*) FROM siding.in_doubt')} copies in doubt; {errors(writer)}")
        if not has_lagged:
            raise Skip("the peer has caught up, but this machine commits too slowly for it to have lagged that far")
    finally:
        done.set()
        for client in clients:
            client.join()


@case("stuck", "STRICT-5")
def strict_peer_that_lags_is_cut_off(f):
    """A bulk load puts a peer outside the quorum 20,000 strict commits behind. Once its link is fast it must catch up, while commits go on."""
    load_behind_a_quorum(f, lag=20000)


@case("held")
def strict_peer_that_lags_less_catches_up(f):
    """The control: it is 5,000 commits behind."""
    load_behind_a_quorum(f, lag=5000)


@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_for_a_restored_writer(f):
    """A commit gets 08007, 'do not run it again', and its writer is restored. The peer must show it or keep it in doubt."""
    depot, writer = strict_pair(f)
    back_up(writer)
    commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (2, 1, 'new')")
    writer.kill()
    writer.heal(LAN)
    restore(writer)
    f.sync()
    time.sleep(3)
    is_kept = depot.rows("SELECT * FROM siding.in_doubt") or depot.rows("SELECT * FROM defects WHERE id = 2")
    f.expect(is_kept, "durable: the only copy of a committed transaction was thrown away")


@case("wrong", "STRICT-12")
def unconfirmed_commit_notifies_nobody(f):
    """A transaction that gets 08007 is committed and visible, so its NOTIFY must be delivered."""
    depot, writer = strict_pair(f)
    with connect(writer.port) as listener:
        listener.execute("LISTEN work")
        commit_unconfirmed(f, writer, depot, "UPDATE defects SET status = 'closed'; NOTIFY work")
        f.require(writer.one("SELECT status FROM defects") == "closed", "set-up: the transaction is not visible")
        f.expect(list(listener.notifies(timeout=3, stop_after=1)), "notify: the listener heard nothing")


@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_after_a_disk_snapshot(f):
    """A commit gets 08007, and its writer's disk goes back to a snapshot of the same run. The peer must show it or keep it in doubt."""
    depot, writer = strict_pair(f)
    f.require(not writer.state("INSERT INTO defects VALUES (2, 1, 'before')"), "set-up: the first commit was refused")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 30), "set-up: the first commit is still in doubt")
    snapshot_disk(writer)
    commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (3, 1, 'new')")
    revert_disk(writer)
    writer.heal(LAN)
    writer.start()
    def is_gone():
        return not depot.rows("TABLE siding.in_doubt") and not depot.rows("SELECT * FROM defects WHERE id = 3")
    settle = "SELECT siding.settle(id, true) FROM siding.in_doubt"
    # It is refused while the writer is connected and has yet to say that it has forgotten.
    until(lambda: not depot.state(settle), 60)
    f.expect(not is_gone(), "durable: the only copy of a committed transaction was thrown away")


@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_after_a_snapshot_in_its_midst(f):
    """The same with a snapshot that is taken while the writer waits for its peer to store the transaction. The id in the error brings it back."""
    depot, writer = strict_pair(f)
    name = commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (3, 1, 'new')", lambda: snapshot_disk(writer))
    revert_disk(writer)
    writer.heal(LAN)
    writer.start()
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 60), "settles: the copy waits for an operator")
    if writer.rows("SELECT * FROM defects WHERE id = 3"):
        raise Skip("the snapshot was taken after the commit")
    depot.kill(), depot.start()
    f.sync()
    kept = depot.rows("SELECT id FROM siding.interrupted_commits")
    f.require(kept == [(name,)], f"durable: the only copy of the committed {name} was thrown away, and {kept} is left")
    depot.rows(f"SELECT siding.settle('{name}', true)")
    f.agree([depot, writer], ["TABLE defects ORDER BY id"])
    f.expect(writer.rows("SELECT * FROM defects WHERE id = 3"), "durable: the settled row is missing")
    f.expect(not depot.rows("TABLE siding.interrupted_commits"), "settles: the copy is still listed")


@case("held", "STRICT-11")
def nothing_warns_of_an_unconfirmed_commit_after_a_snapshot_in_its_midst(f):
    """A limit: its copy is set aside as after a crash, so only an application that has logged its 08007 knows to settle it."""
    depot, writer = strict_pair(f)
    name = commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (3, 1, 'new')", lambda: snapshot_disk(writer))
    revert_disk(writer)
    writer.heal(LAN)
    if writer.start().rows("SELECT * FROM defects WHERE id = 3"):
        raise Skip("the snapshot was taken after the commit")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 120), "settles: the copy waits for an operator")
    f.sync()
    kept = depot.rows("SELECT id FROM siding.interrupted_commits")
    f.expect((name,) in kept, f"durable: the only copy of {name} was thrown away, and {kept} is left")
    f.expect(not any(it.rows("SELECT FROM defects WHERE id = 3") for it in f.nodes), "unsettled: a copy has become visible by itself")


@case("held", "STRICT-11")
def crash_in_the_midst_of_a_commit_leaves_nothing_in_doubt(f):
    """The writer is killed where the last case takes its snapshot. It comes back with the same disk as there, and nothing may wait for an operator."""
    depot, writer = strict_pair(f)
    writer.heal(Profile(1000, 800, 0))
    client = threading.Thread(target=writer.state, args=["INSERT INTO defects VALUES (3, 1, 'new')"])
    with connect(depot.port) as conn:
        client.start()
        until(lambda: conn.execute("TABLE siding.in_doubt").fetchall() or not client.is_alive(), 60, 0.005)
    writer.kill()
    client.join()
    writer.heal(LAN)
    writer.start()
    f.expect(until(lambda: not depot.rows("TABLE siding.in_doubt"), 60), "settles: the copy waits for an operator")
    f.agree([depot, writer], ["TABLE defects ORDER BY id"])
    again = "INSERT INTO defects VALUES (3, 1, 'new') ON CONFLICT DO NOTHING"
    f.require(until(lambda: not writer.state(again), 60), "blocks-nothing: the client cannot run it again")
    # It is refused for as long as the depot still has the copy of that second commit.
    f.require(until(lambda: not depot.state("SELECT siding.settle(id, true) FROM siding.in_doubt"), 60), "settles: a copy stays")
    f.expect(depot.one("SELECT count(*) FROM defects") == 2, "once: settling all that is in doubt has doubled a row")


@case("stuck", "SCHEMA-173")
def grant_that_can_change_nothing_needs_the_peers(f):
    """A cut-off strict node has an unconfirmed update. A GRANT to the owner changes nothing whatever became of that."""
    depot, writer = strict_pair(f)
    commit_unconfirmed(f, writer, depot, "UPDATE defects SET status = 'closed' WHERE id = 1")
    state = writer.state("GRANT ALL ON defects TO siding")
    f.expect(state is None, f"needless-error: it gave {state}")
