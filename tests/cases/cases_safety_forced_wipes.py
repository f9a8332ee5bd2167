"""A connected depot that is wiped by force "gets up to 7 s to deliver what it has"."""
import time

import psycopg
from rig import Profile, case, connect, until
from steps_photos import ATTACH, SCOPE, TABLE, count, digest, read, take
from steps_sync import comes_to, founder

WIPE, SIZE = "SELECT siding.revoke('old', force => true, wipe => true)", 2_000_000


def depot_with_a_photograph_under_way(f, is_attachment, flags=()):
    """The link needs about 4 s for it."""
    new = founder(f, TABLE, SCOPE, *[ATTACH] * is_attachment, name="new")
    old = f.add("old", [new], flags=flags)
    f.settle()
    old.heal(Profile(4, 20, 0))
    take(old, [1], SIZE)
    return new, old


def wipe_beside_a_photograph(f, is_attachment, flags=(), is_deleted=False):
    new, old = depot_with_a_photograph_under_way(f, is_attachment, flags)
    if is_deleted:
        comes_to(f, "set-up", new, "SELECT id FROM photos", [("1",)])
        old.rows("DELETE FROM photos")
    began = time.monotonic()
    new.rows(WIPE)
    took = time.monotonic() - began
    old.proc.wait(30)
    if is_deleted:
        new.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")
    found = read(new, 1)
    f.expect(found == digest(1, SIZE) or took > 6, f"delivers: the call waited {took:.1f} s, and the photograph reads {found}")


@case("loss", "TOKEN-1")
def depot_with_a_limit_that_is_wiped_by_force_gets_time_to_deliver_an_attachment(f):
    wipe_beside_a_photograph(f, True, ["--attachments-mb", "100"])


@case("loss", "TOKEN-1")
def depot_that_is_wiped_by_force_gets_time_to_deliver_a_deleted_attachment(f):
    wipe_beside_a_photograph(f, True, is_deleted=True)


@case("held")
def depot_that_is_wiped_by_force_gets_time_to_deliver_an_attachment(f):
    wipe_beside_a_photograph(f, True)


@case("held")
def depot_that_is_wiped_by_force_gets_time_to_deliver_an_ordinary_large_value(f):
    wipe_beside_a_photograph(f, False)


@case("loss", "TOKEN-2")
def forced_wipe_that_is_cancelled_while_the_depot_delivers_erases_nothing(f):
    """The control is the case above."""
    new, old = depot_with_a_photograph_under_way(f, False)
    with connect(new.port) as conn:
        conn.execute("SET statement_timeout = '300ms'")
        try:
            said = conn.execute(WIPE).fetchall()
        except psycopg.Error as error:
            said = error.sqlstate
    until(lambda: count(new) or old.proc.poll() is not None, 20)
    f.expect(until(lambda: count(new), 3), f"kept: the call answered {said}, the depot is wiped, and its commit is nowhere")
