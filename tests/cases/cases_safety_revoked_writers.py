"""A depot that is retired by the manual's steps loses no commit."""

import threading
import time
from contextlib import suppress

import psycopg
from rig import LAN, Profile, answer, case, connect, until
from steps_sync import DEFECTS, comes_to, founder


def retire_beside_a_client(f, stops_first, force=False):
    old = founder(f, *DEFECTS, name="old")
    new = f.add("new", [old])
    f.add("other", [old, new])
    f.settle()
    if force:
        old.heal(Profile(100, 600, 0))
    confirmed, stop = [], threading.Event()

    def write():
        with suppress(psycopg.OperationalError), connect(old.port) as conn:
            while not stop.wait(0.02):
                conn.execute("INSERT INTO defects VALUES (%s, 1)", [len(confirmed)])
                confirmed.append(len(confirmed))

    client = threading.Thread(target=write)
    client.start()
    time.sleep(1)
    if stops_first:
        stop.set()
        client.join()
    said = answer(new, f"SELECT siding.revoke('old', force => {force}, wipe => true)")
    is_revoked = said == [("",)]
    if is_revoked:
        old.proc.wait(30)
    stop.set()
    client.join()
    f.require(is_revoked or not (stops_first or force), f"set-up: {said}")

    def missing():
        return set(confirmed) - {row[0] for row in new.rows("SELECT id FROM defects")}
    until(lambda: not missing(), 5)
    f.expect(not missing(), f"kept: {len(missing())} of {len(confirmed)} confirmed commits are on no node")


@case("loss", "YARD-2")
def depot_confirms_commits_after_its_word_and_is_wiped_with_them(f):
    retire_beside_a_client(f, stops_first=False)


@case("loss", "YARD-2")
def depot_that_is_wiped_by_force_first_delivers_what_it_has_confirmed(f):
    retire_beside_a_client(f, stops_first=False, force=True)


@case("loss", "YARD-2")
def depot_that_is_revoked_by_force_takes_no_work_until_it_joins_again(f):
    new = founder(f, *DEFECTS, name="new")
    old = f.add("old", [new])
    f.settle()
    new.rows("SELECT siding.revoke('old', force => true)")
    insert = "INSERT INTO defects SELECT count(*), 1 FROM defects"
    f.require(until(lambda: old.state(insert) == "58000", 20, 0.2), "refused: it goes on confirming commits")
    confirmed = old.one("SELECT count(*) FROM defects")
    old.cut()
    old.kill()
    f.expect((state := old.start().state(insert)) == "58000", f"refused: after a restart the write got {state}")
    old.stop()
    old.heal()
    old.invite = new.one("SELECT siding.create_invite()")
    old.start()
    f.expect(until(lambda: old.state(insert) is None, 20, 0.2), "resumes: it still refuses writes")
    comes_to(f, "kept", new, "SELECT count(*) FROM defects", [(str(confirmed + 1),)], 20)


@case("held")
def depot_whose_clients_have_stopped_is_wiped_with_no_loss(f):
    retire_beside_a_client(f, stops_first=True)


def hand_over_to_a_retired_depot(f, has_heard):
    """No client writes meanwhile. A tablet that was reassigned while it was away returns to the old depot."""
    new = founder(f, *DEFECTS, name="new")
    other = f.add("other", [new])
    old = f.add("old", [new, other])
    tablet = f.add("tablet", [new, old], (1,))
    f.settle()
    tablet.cut()
    tablet.rows("INSERT INTO defects VALUES (1, 1, 'cracked')")
    new.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    f.sync(other, old)
    old.heal(Profile(100, 600, 0))
    new.rows("SELECT siding.revoke('old')")
    if has_heard:
        f.require(until(lambda: "revoked" in str(answer(old, "SELECT last_error FROM siding.peers")), 30), "set-up: it has not heard")
    old.cut()
    tablet.links["old"].heal(LAN)
    comes_to(f, "set-up", old, "SELECT note FROM defects", [("cracked",)], 30)
    time.sleep(6)
    old.stop()
    tablet.heal()
    comes_to(f, "kept", new, "SELECT note FROM defects", [("cracked",)], 20)


@case("loss", "YARD-2")
def tablet_hands_its_only_copy_to_a_depot_that_has_given_its_word(f):
    hand_over_to_a_retired_depot(f, has_heard=False)


@case("held")
def tablet_keeps_its_only_copy_from_a_depot_that_knows_of_its_revocation(f):
    hand_over_to_a_retired_depot(f, has_heard=True)


@case("loss", "YARD-2")
def depot_that_has_given_its_word_takes_no_work_after_a_restart(f):
    """It is cut off before it hears of its revocation."""
    new = founder(f, *DEFECTS, name="new")
    other = f.add("other", [new])
    old = f.add("old", [new, other])
    f.settle()
    old.heal(Profile(100, 600, 0))
    new.rows("SELECT siding.revoke('old')")
    old.cut()
    old.kill()
    old.start()
    f.expect((state := old.state("INSERT INTO defects VALUES (1, 1)")) == "58000", f"refused: the write got {state}")


@case("held", "YARD-2")
def depot_takes_work_again_if_it_is_not_revoked_after_its_word(f):
    """The asker is killed while the word is on its way. Two other depots vouch at once."""
    new = founder(f, *DEFECTS, name="new")
    old = f.add("old", [new, f.add("other", [new]), f.add("third", [new])])
    f.settle()
    old.links["new"].heal(Profile(100, 3000, 0))
    call = threading.Thread(target=new.state, args=["SELECT siding.revoke('old')"])
    call.start()
    has_stopped = until(lambda: old.state("INSERT INTO defects SELECT 10 + count(*), 1 FROM defects") == "58000", 30, 0.2)
    new.kill()
    call.join()
    f.require(has_stopped, "set-up: it has given no word")
    old.heal(LAN)
    new.start()
    f.require(answer(new, "SELECT shut_out FROM siding.nodes WHERE name = 'old'") == [(None,)], "set-up: it is revoked")
    f.expect(until(lambda: old.state("INSERT INTO defects VALUES (2, 1)") is None, 150, 1), "resumes: it still refuses writes")
