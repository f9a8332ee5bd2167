"""A photograph's row is deleted while its bytes or their receipt are crossing a mate."""
import threading
import time

from fleet import free_port
from rig import Profile, case, connect, until
from steps_photos import ATTACH, SCOPE, TABLE, count, delivered, digest, files, read, set_mode, take
from steps_region import regional, tablet_of


def deleted_while_it_crosses(f, is_behind_a_mate, is_deleted=True):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    mate = f.add("mate", [depot], (1,), start=False)
    mate.sync_port = free_port()
    mate.enrol()
    author = tablet_of(f, "author", depot, [mate if is_behind_a_mate else depot], (1,))
    f.settle()
    (mate if is_behind_a_mate else author).heal(Profile(5, 600, 0))
    is_over = threading.Event()

    def watch():
        """The application shows whether its work has arrived."""
        with connect(author.port) as conn:
            while not is_over.wait(0.05):
                conn.execute("SELECT siding.reached_depot()")

    threading.Thread(target=watch, daemon=True).start()
    for i in range(8):
        take(author, [i], 3000)
        f.require(until(lambda: count(depot, f"id = {i}"), 30, 0.02), "set-up: the row has not come")
        time.sleep(0.15 * i)
        if is_deleted:
            depot.rows(f"DELETE FROM photos WHERE id = {i}")
    f.sync()
    is_delivered = until(lambda: delivered(author), 70, 1)
    is_over.set()
    if not f.expect(is_delivered, "D7 D20: reached_depot() is false 70 s after the last write, with every link up"):
        author.stop()
        author.start()
        f.note("after a restart of the author:", until(lambda: delivered(author), 20))


@case("stuck", "P6-2")
def photograph_deleted_while_it_crosses_a_mate_is_settled(f):
    deleted_while_it_crosses(f, True)


@case("held", "P6-2")
def photograph_deleted_while_it_crosses_one_link_is_settled(f):
    deleted_while_it_crosses(f, False)


@case("held", "P6-2")
def photograph_that_crosses_a_mate_is_settled(f):
    deleted_while_it_crosses(f, True, False)


def deleted_after_a_look(f, has_looked):
    office = f.add("office")
    office.run([TABLE, SCOPE, ATTACH])
    east = regional(f, "east", office, (1,), advertises=False)
    mate = f.add("mate", [east], (1,), start=False)
    mate.sync_port, mate.invite = free_port(), office.one("SELECT siding.create_invite(ARRAY['1'])")
    mate.start()
    author = tablet_of(f, "author", office, [mate], (1,))
    f.settle()
    set_mode(mate, "rows")
    take(author, [1])
    f.sync()
    f.require(not has_looked or read(mate, 1) == digest(1), "set-up: the mate cannot read it")
    f.require(not files(east), "set-up: the depot has it")
    office.rows("DELETE FROM photos")
    f.sync()
    delivered(author)
    set_mode(mate, "all")
    f.expect(until(lambda: delivered(author), 70, 1), f"D7 D20: reached_depot() is false after 70 s, and the depot has {len(files(east))} files")


@case("stuck", "P6-8")
def mate_passes_on_a_deleted_photograph_that_it_has_looked_at(f):
    deleted_after_a_look(f, True)


@case("held", "P6-8")
def mate_passes_on_a_deleted_photograph_that_it_never_had(f):
    deleted_after_a_look(f, False)
