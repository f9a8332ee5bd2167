"""Links, limits, enrolment and catching up."""
import contextlib
import itertools
import os
import socket
import threading
import time

import fleet
from rig import LAN, Link, Profile, Skip, answer, by_hand, case, connect, errors, until
from steps_sync import CONTROL, DEFECTS, NOTES, TWO_DEFECTS, back_up, behind, bulk, comes_to, first_answer, founder, leave, listening, restore


def joins(f, node, depot, seconds):
    if not f.expect(until(node.usable, seconds, 1), f"joins: {errors(depot)}"):
        node.kill()


@case("loss", "SYNC-2")
def strict_peer_is_never_dialled_again(f):
    """A depot's address leads to the other depot for a while. A strict node never dials it again, and acknowledges commits that it lacks."""
    a = founder(f, NOTES, name="a")
    b = f.add("b", [a])
    writer = f.add("writer", [a, b], (1,), ["--strict"], start=False)
    address = f.proxied(writer, a)
    writer.enrol()
    f.settle()
    def names():
        return answer(writer, "SELECT name FROM siding.peers WHERE connected")
    b.cut()
    a.stop()
    if not CONTROL:
        own, address.target = address.target, ("127.0.0.1", b.sync_port)
        until(lambda: names() == [("b",), ("b",)], 20)
        address.target = own
        time.sleep(10)
    a.start()
    until(lambda: ("a",) in names(), 30)
    state = writer.state("INSERT INTO notes VALUES (1, 'acknowledged')")
    f.expect(state is None, f"strict-commits: both peers are up, and COMMIT gave {state}")
    f.expect(state or answer(a, "SELECT id FROM notes") == [("1",)], f"strict-copies: acknowledged, but not on a; the writer's peers are {names()}")
    f.expect(state or not writer.sync(10) or answer(a, "SELECT id FROM notes") == [("1",)], "wait_for_sync: true, but a lacks the row")


@case("stuck", "SYNC-3")
def new_invite_is_ignored_after_issuer_is_lost(f):
    """A depot enrols a tablet, dies before it tells anybody, and is revoked. The tablet is refused for good, even with a new invite."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    f.settle()
    leave(b, a)
    tablet = f.add("tablet", [b, a], (1,), start=False)
    tablet.links["a"].cut()
    tablet.enrol()
    tablet.stop()
    b.kill()
    tablet.start()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a week of work')")
    if not CONTROL:
        a.rows("SELECT siding.revoke('b', force => true)")
    tablet.stop()
    tablet.heal()
    tablet.invite = a.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    arrived = until(lambda: answer(a, "SELECT id FROM defects") == [("1",)], 60, 0.5)
    f.expect(arrived, f"delivers: {errors(tablet)}")


@case("wrong", "SYNC-7")
def emptied_depot_answers_after_one_tablet(f):
    """A depot that has no --peer is replaced. It answers as soon as one tablet has called, while the other depot's copy is still arriving."""
    a = founder(f, *DEFECTS, TWO_DEFECTS, bulk(2, 100_000), name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    f.settle()
    a.kill()
    if CONTROL:
        tablet.stop()
    b.heal(Profile(1, 20, 0))
    a.invite = b.one("SELECT siding.create_invite()")
    a.enrol(wait=False)
    got = first_answer(a, "SELECT count(*) FROM defects", 40)
    f.expect(got == [("100002",)], f"catches-up-first: its first answer is {got}, and b has 100002")


@case("wrong", "SYNC-8")
def old_folder_gives_up_on_a_working_link(f):
    """A restored node answers from its old rows after 30 s, although its peer is connected and is sending at the link's full speed."""
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, image bytea)")
    back_up(f, tablet)
    with connect(tablet.port) as conn:
        for key in range(3):
            conn.execute("INSERT INTO photos VALUES (%s, %s)", (key, os.urandom(3_000_000)))
    f.settle()
    tablet.heal(Profile(10 if CONTROL else 1, 60, 0))
    restore(f, tablet, wait=False)
    got = first_answer(tablet, "SELECT count(*) FROM photos", 50)
    f.expect(got == [("3",)], f"catches-up-first: its first answer is {got}, and it had committed 3")


@case("wrong", "SYNC-14")
def reached_depot_is_false_for_ever(f):
    """A crew is moved to another region, and hands its last work to its old regional depot. reached_depot() never becomes true again."""
    depot = founder(f, *DEFECTS)
    hub = listening(f, "hub", [depot], (1, 2))
    tablet = behind(f, "tablet", depot, hub, (1,))
    f.settle()
    leave(tablet, hub)
    tablet.rows(bulk(1, 20_000))
    depot.rows(f"SELECT siding.set_scopes('tablet', ARRAY['{2 if CONTROL else 3}'])")
    f.sync(hub)
    tablet.heal(Profile(1, 20, 0))
    f.require(until(lambda: hub.one("SELECT count(*) FROM defects") == 20_000, 60), "set-up: the tablet did not hand its work over")
    tablet.stop()
    tablet.links = {"depot": fleet.Link(f.emu, depot.sync_port, LAN)}
    tablet.start()
    f.sync()
    f.require(depot.one("SELECT count(*) FROM defects") == 20_000, "set-up: the depot lacks the rows")
    f.require(until(lambda: answer(tablet, "SELECT count(*) FROM defects") == [("0",)], 60), "set-up: the tablet has kept its old scope")
    comes_to(f, "reached_depot", tablet, "SELECT siding.reached_depot()", [("t",)], 20)


@case("stuck", "SYNC-15")
def quota_stops_downloads_too(f):
    """A tablet is over its --peer-quota-mb. The depot hangs up at each of its calls, so what the depot has for it only trickles in."""
    depot, tablet = f.pair(*DEFECTS, flags=["--peer-quota-mb", "100" if CONTROL else "1"])
    tablet.rows(bulk(1, 30_000))
    f.require(until(lambda: depot.one("SELECT count(*) FROM defects") == 30_000, 60), "set-up: the first batch did not arrive")
    tablet.heal(Profile(5, 60, 0))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'over the quota')")
    time.sleep(5)
    depot.rows(bulk(1, 200_000, first=100_000))
    comes_to(f, "receives", tablet, "SELECT count(*) FROM defects WHERE id >= 100000", [("200000",)])


@case("stuck", "SYNC-15")
def quota_outlasts_rows_that_came_through_another_depot(f):
    """A tablet is over its quota at one depot and delivers through the other. `wait_for_sync` waits until the debt is paid."""
    frugal = f.add("frugal", flags=["--peer-quota-mb", "100" if CONTROL else "1"])
    frugal.run(DEFECTS)
    other = f.add("other", [frugal])
    tablet = f.add("tablet", [frugal, other], (1,))
    f.settle()
    tablet.links["other"].cut()
    tablet.rows(bulk(1, 30_000))
    f.require(until(lambda: frugal.one("SELECT count(*) FROM defects") == 30_000, 60), "set-up: the first batch did not arrive")
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'over the quota')")
    f.require(CONTROL or until(lambda: "quota" in str(errors(tablet)), 60), "set-up: the tablet is within its quota")
    tablet.heal()
    comes_to(f, "synced", tablet, "SELECT siding.wait_for_sync('20 s')", [("t",)])


def with_tcp(f, tablet, depot):
    """From now on the tablet's --peer address passes TCP too, at full speed."""
    def pump(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept(server):
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", depot.sync_port))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pump, args=pair, daemon=True).start()
    for _ in range(20):
        link = fleet.Link(f.emu, depot.sync_port, LAN)
        with contextlib.suppress(OSError):
            threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", link.port)),), daemon=True).start()
            break
    tablet.stop()
    tablet.links[depot.name] = link
    tablet.start()
    f.settle()


@case("promise", "SYNC-13")
def throttled_udp_is_kept_beside_open_tcp(f):
    """A network polices UDP to 32 kbit/s and leaves TCP alone. A backlog that TCP carries in a second takes over seven minutes."""
    depot, tablet = f.pair(*DEFECTS)
    with_tcp(f, tablet, depot)
    tablet.cut() if CONTROL else tablet.heal(Profile(0.032, 20, 0, 400))
    tablet.rows(bulk(1, 100_000))
    comes_to(f, "converges", depot, "SELECT count(*) FROM defects", [("100000",)])


@by_hand("it takes 3 minutes")
@case("stuck", "SYNC-9")
def first_copy_outgrows_memory_for_heads(f):
    """A depot's transactions have crossed 512 regions, in 45 runs. It has 2,560 rows, and no new depot can ever join."""
    depot = founder(f, *DEFECTS, "INSERT INTO defects SELECT i, i / 5, 'a' FROM generate_series(0, 2559) i")
    for run in range(5 if CONTROL else 45):
        with connect(depot.port) as conn:
            for blocks in itertools.combinations(range(8), 2):
                for rows_of_a_region in 1, 5:  # Small and medium commits have different writers.
                    conn.execute(f"UPDATE defects SET note = random() WHERE region / 64 IN {blocks} AND id % 5 < {rows_of_a_region}")
        depot.stop()
        depot.start()
    new = f.add("new", [depot], wait=False)
    joins(f, new, depot, 90)


@by_hand("it takes 15 minutes and over 7 GB")
@case("stuck", "SYNC-10")
def first_copy_outgrows_its_frame(f):
    """13.6M rows that had changed their scope were deleted and collected. No new tablet can ever join. It takes 15 minutes and over 7 GB, so set SLOW=1."""
    if not os.environ.get("SLOW"):
        raise Skip("set SLOW=1 to run it")
    depot = founder(f, "CREATE TABLE readings (region int NOT NULL)", flags=["--collect-every-ms", "100"])
    # A node that has never had a peer gives its rows scopes in another way.
    f.add("retired", [depot], (1,)).stop()
    depot.rows("SELECT siding.revoke('retired')")
    for _ in range(3 if CONTROL else 136):
        depot.rows("INSERT INTO readings SELECT 1 FROM generate_series(1, 100000)")
    depot.run(["SELECT siding.set_scope_column('readings', 'region')", "TRUNCATE readings"])
    f.require(until(lambda: not depot.rows("SELECT * FROM siding.collection"), 3000, 1), "set-up: the rows were not collected")
    new = f.add("new", [depot], (1,), wait=False)
    joins(f, new, depot, 180)


@case("stuck", "SYNC-15")
def rows_beyond_the_staging_limit_never_arrive(f):
    """A tablet returns with more rows than its depot's --staging-mb, in small commits. Its work must be delivered."""
    depot = founder(f, *DEFECTS, flags=["--staging-mb", "100" if CONTROL else "1"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    leave(tablet, depot)
    tablet.run([bulk(1, 5000, first) for first in range(0, 100_000, 5000)])
    tablet.heal()
    comes_to(f, "delivers", depot, "SELECT count(*) FROM defects", [("100000",)], 15)


@case("stuck", "SYNC-7")
def emptied_depot_answers_once_it_is_told_to_make_do_with_a_tablet(f):
    """Both depots are lost, and one is replaced. It does what its refusal says, and names a tablet in --peer."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a')")
    a.invite = b.one("SELECT siding.create_invite()")
    f.settle()
    a.kill()
    b.kill()
    tablet.stop()
    tablet.sync_port = fleet.free_port()
    tablet.start()
    a.enrol(wait=False)
    f.require(until(lambda: not a.usable() and "--peer" in str(getattr(a, "refusal", "")), 60, 0.2), "explained: its refusal names no way out")
    a.stop()
    a.peers, a.links = [tablet], {tablet.name: Link(f.emu, tablet.sync_port, LAN)}
    a.start(wait=False)
    f.require(until(lambda: not a.usable() and "skip-absent-peers" in str(a.refusal), 60, 0.2), "explained: its refusal names no way out")
    a.skip_absent_peers()
    f.require(until(a.usable, 60, 0.2), f"answers: {getattr(a, 'refusal', None)}")
    f.expect(a.one("SELECT count(*) FROM defects") == 1, "catches-up-first: it lacks the tablet's row")
    a.rows("SELECT siding.revoke('b', force => true)")
    state = a.state("INSERT INTO defects VALUES (2, 2, 'a')")
    f.expect(not state, f"writes: an insert in a scope that nobody has left gets {state}")


@case("held", "SYNC-7")
def emptied_depot_waits_for_a_dead_one(f):
    """Both depots are lost, and one is replaced, with no --peer. The other may only be cut off, so it must take no login, and name the last case's way out."""
    a = founder(f, *DEFECTS, name="a")
    b = f.add("b", [a])
    tablet = f.add("tablet", [a], (1,))
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'a')")
    a.invite = b.one("SELECT siding.create_invite()")
    f.settle()
    a.kill()
    b.kill()
    a.enrol(wait=False)
    f.expect(not until(a.usable, 20, 0.5), "catches-up-first: it answers with one tablet's rows")
    f.expect(until(lambda: not a.usable() and "--peer" in str(getattr(a, "refusal", "")), 60, 0.2), "explained: its refusal names no way out")
    a.kill()


@case("promise", "SYNC-13")
def throttled_udp_is_kept_for_attachments(f):
    """A network polices UDP to 32 kbit/s and leaves TCP alone. A photograph that TCP carries in a second must not take twelve minutes."""
    depot, tablet = f.pair("CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    with_tcp(f, tablet, depot)
    tablet.cut() if CONTROL else tablet.heal(Profile(0.032, 20, 0, 400))
    tablet.rows("INSERT INTO photos VALUES (1, %s)", [os.urandom(3_000_000)])
    comes_to(f, "delivers", tablet, "SELECT siding.reached_depot()", [("t",)])


@case("promise", "SYNC-13")
def throttled_udp_is_kept_for_values_that_come_down(f):
    """The same network as for the photograph that goes up. A second depot, which is the caller, fetches attachments."""
    depot = founder(f, "CREATE TABLE photos (id int PRIMARY KEY, jpeg bytea)", "SELECT siding.set_attachment('photos', 'jpeg')")
    second = f.add("second", [depot])
    f.settle()
    with_tcp(f, second, depot)
    second.heal(Profile(0.032, 20, 0, 400))
    depot.rows("INSERT INTO photos VALUES (1, %s), (2, %s)", [os.urandom(1_500_000), os.urandom(1_500_000)])
    comes_to(f, "delivers", second, "SELECT count(*) FROM siding.attachments WHERE is_local", [("2",)])


@case("stuck", "SYNC-15")
def depots_rows_beyond_the_staging_limit_never_arrive(f):
    """A fleet has more rows than a new depot's --staging-mb. It must get its first copy, and a backlog of the same size."""
    depot = founder(f, *DEFECTS, bulk(1, 100_000))
    second = f.add("second", [depot], flags=["--staging-mb", "1"])
    comes_to(f, "joins", second, "SELECT count(*) FROM defects", [("100000",)])
    depot.rows("UPDATE defects SET note = md5(id::text)")
    comes_to(f, "converges", second, "SELECT count(*) FROM defects WHERE note = md5(id::text)", [("100000",)])
