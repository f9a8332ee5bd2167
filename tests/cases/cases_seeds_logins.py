"""The fleet's logins on a tablet that began from a seed."""

import subprocess
import threading

import psycopg
from rig import Profile, case, connect, until
from steps_roles import JOBS, users
from steps_security import log_in

SLOW = Profile(100, 600, 0)


def gets_in(node):
    try:
        log_in(node, "app", "app").close()
        return True
    except psycopg.OperationalError:
        return False


def office_and_tablet(f, uses_seed):
    """The tablet is yet to be started."""
    office = f.add("office")
    office.run([*JOBS, *users("app"), "GRANT ALL ON jobs TO app", "SELECT siding.allow_on_tablets('app')"])
    tablet = f.add("tablet", [office], (1,), start=False)
    if uses_seed:
        subprocess.run(f.command("seed", "--data", office.dir, "--scopes", "1", f.dir / "seed"), check=True, capture_output=True)
        subprocess.run(f.command("restore", "--data", tablet.dir, f.dir / "seed"), check=True, capture_output=True)
    tablet.invite = office.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal(SLOW)
    return office, tablet


def join_beside_a_writer(f, uses_seed):
    """A client of the office inserts five rows a second in the tablet's scope."""
    office, tablet = office_and_tablet(f, uses_seed)
    stop = threading.Event()

    def write():
        with connect(office.port) as conn:
            while not stop.wait(0.2):
                conn.execute("INSERT INTO jobs SELECT count(*), 1 FROM jobs")

    client = threading.Thread(target=write)
    client.start()
    try:
        f.require(tablet.start().sync(), "set-up: the tablet has not synced")
        f.expect(until(lambda: gets_in(tablet), 30, 1), "logs in: the tablet refuses the right password 30 s after it has synced")
    finally:
        stop.set()
        client.join()


@case("stuck", "USHER-1")
def seeded_tablet_refuses_the_fleets_login_while_its_depot_is_written_to(f):
    join_beside_a_writer(f, uses_seed=True)


@case("held")
def tablet_without_a_seed_takes_the_fleets_login_while_its_depot_is_written_to(f):
    join_beside_a_writer(f, uses_seed=False)


def sync_and_leave(f, uses_seed):
    """The manual's steps, in an idle fleet."""
    _, tablet = office_and_tablet(f, uses_seed)
    f.require(tablet.start().sync(), "set-up: the tablet has not synced")
    tablet.cut()
    f.expect(until(lambda: gets_in(tablet), 5, 1), "logs in: the tablet refuses the right password after wait_for_sync()")


@case("stuck", "USHER-1")
def seeded_tablet_that_leaves_after_wait_for_sync_refuses_the_fleets_login(f):
    sync_and_leave(f, uses_seed=True)


@case("held")
def tablet_without_a_seed_that_leaves_after_wait_for_sync_takes_the_fleets_login(f):
    sync_and_leave(f, uses_seed=False)
