"""A forced wipe that is cancelled revokes nothing, and what was safe stays so."""
import time

import psycopg
from rig import case, connect, expected_failure, until
from steps_crews import says_safe
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, take
from steps_sync import founder

WIPE = "SELECT siding.revoke('old', force => true, wipe => true)"


def safety_after(f, is_called):
    """Both depots have a deleted photograph."""
    new = founder(f, TABLE, SCOPE, ATTACH, name="new", flags=PROMPT)
    old = f.add("old", [new], flags=PROMPT)
    take(old, [1])
    f.sync()
    time.sleep(1)
    old.rows("DELETE FROM photos")
    f.settle()
    f.require(until(lambda: says_safe(old), 10), "set-up: the depot is not safe")
    if is_called:
        with connect(new.port) as conn:
            conn.execute("SET statement_timeout = '2s'")
            try:
                conn.execute(WIPE)
            except psycopg.errors.QueryCanceled:
                pass
            else:
                f.nodes.remove(old)
                return old.proc.wait(30)
    time.sleep(5)
    f.expect(until(lambda: says_safe(old), 10), "safe: nothing was revoked or written, and the depot is no longer safe")


@expected_failure
@case("wrong", "HINGE-4")
def depot_is_still_safe_after_a_cancelled_wipe(f):
    safety_after(f, True)


@case("held")
def depot_with_a_deleted_photograph_stays_safe(f):
    safety_after(f, False)
