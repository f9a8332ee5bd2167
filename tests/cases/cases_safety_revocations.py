"""A depot is revoked only on its own word that all which it has is safe without it."""

import signal
from concurrent.futures import ThreadPoolExecutor

from rig import answer, case
from steps_photos import ATTACH, SCOPE, TABLE, local, take
from steps_holds import reaches
from steps_sync import back_up, founder

REVOKE = "SELECT siding.revoke('old')"
STANDING = "SELECT count(*) FROM siding.nodes WHERE shut_out IS NULL"


def depots(f, *names):
    """`old` has a row with a photograph, and so do all the others, which call it and each other."""
    nodes = [founder(f, TABLE, SCOPE, ATTACH, name="old")]
    take(nodes[0], [1])
    for name in names:
        nodes.append(f.add(name, nodes[:]))
    f.settle()
    for node in nodes:
        reaches(f, node, "SELECT count(*) FROM siding.attachments WHERE is_local", [("1",)])
    return nodes


def is_refused(f, node, words):
    said = answer(node, REVOKE)
    f.require("55000" in said and words in said, f"refused: {said}")


@case("held", "TOOLS-400")
def depot_with_one_successor_is_revoked_after_its_backup(f):
    old, new = depots(f, "new")
    back_up(f, old)
    is_refused(f, new, "siding backup")
    back_up(f, new)
    f.expect((said := answer(new, REVOKE)) == [("",)], f"revokes: {said}")


@case("held", "TOOLS-400")
def depot_with_two_successors_is_revoked_at_once(f):
    _, new, _ = depots(f, "new", "other")
    f.expect((said := answer(new, REVOKE)) == [("",)] and local(new) == 1, f"revokes: {said}")


@case("held", "TOOLS-400")
def depot_cannot_revoke_itself_even_if_all_is_safe(f):
    old, new = depots(f, "new")
    back_up(f, new)
    back_up(f, old)
    f.expect("cannot revoke itself" in (said := answer(new, "SELECT siding.revoke('new')")), f"refused: {said}")
    # With no regional depot, the founder is never told that the other's copy is in.
    is_refused(f, old, "the last node that holds everything")
    f.expect(old.one(STANDING) == new.one(STANDING) == 2, "refused: a depot has been revoked")


@case("held", "TOOLS-400")
def successor_with_the_same_name_counts_as_another_depot(f):
    old = founder(f, TABLE, "INSERT INTO photos VALUES (1, 1)", name="old")
    new = f.add("new", [old], start=False)
    new.name = "old"
    new.enrol()
    revoke = f"SELECT siding.revoke('{old.one('SELECT key FROM siding.nodes WHERE is_local')}')"
    f.require("siding backup" in (said := answer(new, revoke)), f"refused: {said}")
    back_up(f, new)
    f.expect((said := answer(new, revoke)) == [("",)], f"revokes: {said}")


@case("loss", "TOOLS-400")
def absent_depot_is_revoked_only_by_force(f):
    old, new, _ = depots(f, "new", "other")
    old.stop()
    is_refused(f, new, "force => true")
    new.rows("SELECT siding.revoke('old', force => true)")


@case("held", "TOOLS-400")
def revocation_heeds_the_statement_timeout(f):
    """The depot is frozen, so its link looks alive and its word never comes."""
    old, new, _ = depots(f, "new", "other")
    old.proc.send_signal(signal.SIGSTOP)
    state = new.state(f"SET statement_timeout = 200; {REVOKE}")
    old.proc.send_signal(signal.SIGCONT)
    f.expect(state == "57014" and new.one(STANDING) == 3, f"cancelled: {state}")


@case("held", "TOOLS-400")
def two_depots_that_are_revoked_at_once_do_not_count_on_each_other(f):
    old, new, _ = depots(f, "new", "other")
    with ThreadPoolExecutor() as pool:
        calls = [pool.submit(new.state, REVOKE), pool.submit(old.state, "SELECT siding.revoke('other')")]
    states = [call.result() for call in calls]
    # The old depot may also have heard of its own revocation before its call began.
    allowed = [["55000", "55000"], ["55000", None], [None, "55000"], [None, "42501"]]
    f.require(states in allowed, f"refused: the calls gave {states}")
    reaches(f, new, STANDING, [(str(3 - states.count(None)),)])
