"""A tablet loses rights after the backup from which a depot is restored. Its mate brings the news back, in a batch that is held."""
from rig import answer, case, until
from steps_sync import DEFECTS, NOTES, TWO_DEFECTS, back_up, behind, comes_to, listening, restore

WHOLE = ["INSERT INTO notes VALUES (1, 'b')"]
HELD = ["BEGIN", "UPDATE defects SET note = 'b'", *WHOLE, "COMMIT"]


def restore_to_before(f, scopes, change, writes):
    depot, mate = f.pair(*DEFECTS, TWO_DEFECTS, NOTES)
    other = f.add("other", [depot], scopes)
    f.settle()
    back_up(f, depot)
    other.stop()
    for statements in [change], writes:
        depot.run(statements)
        f.sync(mate)
    return restore(f, depot, wait=False), other


def take_a_scope_away(f, writes):
    depot, other = restore_to_before(f, (1, 3), "SELECT siding.set_scopes('other', ARRAY['3'])", writes)
    depot.ready()
    f.require(until(lambda: depot.rows("TABLE notes") or "held back" in str(depot.rows("SELECT last_error FROM siding.peers")), 60),
              "set-up: the mate has brought nothing")
    depot.rows("INSERT INTO defects VALUES (3, 1, 'secret')")
    other.start().sync(15)
    f.expect(not (found := answer(other, "SELECT note FROM defects WHERE id = 3")), f"reads-nothing: it has {found} of its former scope")


@case("hole", "TOOLS-121")
def restored_depot_serves_a_scope_that_a_held_batch_takes_away(f):
    take_a_scope_away(f, HELD)


@case("held", "TOOLS-121")
def restored_depot_learns_from_a_tablet_that_a_scope_was_taken_away(f):
    take_a_scope_away(f, WHOLE)


def revoke_the_only_holder(f, writes):
    depot, other = restore_to_before(f, (2,), "SELECT siding.revoke('other')", writes)
    if not until(depot.usable, 20):
        other.start()
    if not f.expect(until(depot.usable, 40), "answers: not with every tablet in reach"):
        f.note(depot.refusal)
        depot.kill()


@case("stuck", "TOOLS-122")
def restored_depot_waits_for_a_tablet_that_it_refuses_as_revoked(f):
    revoke_the_only_holder(f, HELD)


@case("held", "TOOLS-122")
def restored_depot_does_not_wait_for_a_revoked_tablet(f):
    revoke_the_only_holder(f, WHOLE)


@case("hole", "TOOLS-121")
def restored_depot_passes_a_held_revocation_on(f):
    depot, mate = f.pair(*DEFECTS, TWO_DEFECTS, NOTES)
    hub = listening(f, "hub", [depot], (3,))
    lost = behind(f, "lost", depot, hub, (3,))
    f.settle()
    back_up(f, depot)
    hub.stop()
    for statements in ["SELECT siding.revoke('lost')"], HELD:
        depot.run(statements)
        f.sync(mate)
    restore(f, depot, wait=False)
    hub.start()
    comes_to(f, "shut-out", lost, "SELECT name FROM siding.nodes WHERE shut_out IS NOT NULL", [("lost",)])
    depot.ready()
