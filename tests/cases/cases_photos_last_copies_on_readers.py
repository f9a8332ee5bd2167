"""A mate has read a photograph whose author is then destroyed. Its copy is the last, and the head office lists the file as lost."""
import time

from rig import case, listed, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, count, digest, go_offline, local, read, set_mode, take
from steps_sync import behind, comes_to, founder, listening

SIZE = 600_000


def reader_has_the_last_copy(f):
    """The mate sends only rows, and the tablet calls nobody else, so the office cannot get the file."""
    office = founder(f, TABLE, SCOPE, ATTACH, name="office", flags=PROMPT)
    mate = listening(f, "mate", [office], (1,))
    mate.stop()
    mate.flags = [*mate.flags, *PROMPT, "--attachments-mb", "1", "--history-days", "0"]
    mate.start()
    tablet = behind(f, "tablet", office, mate, (1,))
    f.settle()
    set_mode(tablet, "rows"), set_mode(mate, "rows")
    take(tablet, [1], SIZE)
    f.require(until(lambda: count(mate) and count(office), 30), "set-up: the row has not come")
    f.require(read(mate, 1) == digest(1, SIZE), "set-up: the mate cannot read it")
    tablet.kill()
    f.nodes.remove(tablet)
    office.rows("SELECT siding.revoke('tablet')")
    return office, mate


def is_listed(f, office, mate):
    f.require(until(lambda: listed(office), 60, 0.5), f"set-up: no loss is listed, and the office has {local(office)} files")
    f.sync(mate)


def is_kept(f, office, mate):
    time.sleep(4)
    set_mode(mate, "all")
    f.expect(until(lambda: read(office, 1) == digest(1, SIZE), 20, 1), f"kept: the photograph reads {read(office, 1)}")


def undelete(office):
    office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")


@case("loss", "TALLY-9")
def reader_does_not_evict_a_photograph_that_is_listed_as_lost(f):
    office, mate = reader_has_the_last_copy(f)
    is_listed(f, office, mate)
    take(office, [2, 3], SIZE)
    comes_to(f, "set-up", mate, "SELECT count(*) FROM photos", [("3",)])
    f.require(all(read(mate, it) == digest(it, SIZE) for it in (2, 3)), "set-up: the mate cannot read the others")
    is_kept(f, office, mate)


@case("loss", "TALLY-9")
def reader_keeps_a_photograph_that_is_listed_as_lost_after_its_row_is_deleted(f):
    office, mate = reader_has_the_last_copy(f)
    is_listed(f, office, mate)
    office.rows("DELETE FROM photos")
    comes_to(f, "set-up", mate, "SELECT count(*) FROM photos", [("0",)])
    time.sleep(4)
    undelete(office)
    is_kept(f, office, mate)


@case("loss", "TALLY-9")
def reader_keeps_a_photograph_that_is_listed_as_lost_under_the_new_name_of_an_undo(f):
    office, mate = reader_has_the_last_copy(f)
    go_offline(mate)
    office.rows("DELETE FROM photos")
    undelete(office)
    f.require(until(lambda: listed(office), 60, 0.5), f"set-up: no loss is listed, and the office has {local(office)} files")
    mate.heal()
    mate.rows("SELECT siding.sync_now()")
    f.sync(mate)
    is_kept(f, office, mate)
