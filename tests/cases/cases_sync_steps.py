"""What a node keeps of earlier snapshots for its peers: the cuts for steps, and cached chunks."""
from pathlib import Path

from link import Profile, skewed
from rig import case, until
from steps_sync import siding

DAY = 24 * 3600
COMMITS, ROWS = 10, 3000
NOTES = "CREATE TABLE notes (id int PRIMARY KEY, note text, region int NOT NULL DEFAULT 2)"
SLOW = Profile(2, 20, 0)


def write_old_notes(depot):
    for first in range(0, COMMITS * ROWS, ROWS):
        depot.rows(f"INSERT INTO notes SELECT n, 'old ' || md5(n::text) FROM generate_series({first}, {first + ROWS - 1}) n")


@case("promise", "SYNC-700")
def overwritten_values_are_kept_for_steps_for_14_days(f):
    """The second depot is away while notes are written and overwritten. Its history shows whether it is then sent the old ones."""
    depot = f.add("depot", flags=["--log", "info,siding_store=debug"])
    depot.rows(NOTES)
    early, late = f.add("early", [depot]), f.add("late", [depot])
    f.settle()
    early.stop()
    late.stop()
    write_old_notes(depot)
    depot.rows("UPDATE notes SET note = 'new'")

    def old_notes_sent_to(node):
        node.heal(SLOW)
        f.sync(node.start())
        f.agree([depot, node], ["SELECT note, count(*) FROM notes GROUP BY 1"])
        return node.one("SELECT count(*) FROM siding.history WHERE new_data->>'note' LIKE 'old %'")

    f.require(old_notes_sent_to(early) > 0, "set-up: the backlog must come in steps")
    early.stop()
    depot.stop()
    depot.env = late.env = skewed(15 * DAY)
    depot.start()
    f.expect(until(lambda: "cuts have expired" in Path(f"{depot.dir}.log").read_text(), 30), "freed: no cut has expired")
    f.expect((sent := old_notes_sent_to(late)) == 0, f"forgotten: {sent} old notes were sent after 15 days")
    f.sound()


def give_notes_scopes(f, depot):
    depot.rows("SELECT siding.set_scope_column('notes', 'region')")
    f.require(until(lambda: not depot.rows("SELECT 1 FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the rows must move")


def expect_no_notes_sent(f, tablet):
    """Each takes 16 bytes however it is compressed, and its delete about one."""
    sent = tablet.one("SELECT sum(bytes_received)::int FROM siding.peers")
    f.expect(sent < 3 * COMMITS * ROWS, f"private: {sent} bytes were sent, so the notes were among them")
    f.sound()


def join_from_an_older_seed(f, hide_notes):
    """A tablet of another region joins after the notes were hidden, from a seed that is older than they are."""
    depot = f.add("depot", flags=["--collect-every-ms", 3_600_000])
    depot.rows(NOTES)
    f.add("second", [depot])
    f.settle()
    siding(f, "seed", "--data", depot.dir, "--scopes", "1", f.dir / "seed")
    write_old_notes(depot)
    hide_notes(depot)

    tablet = f.add("tablet", [depot], (1,), start=False)
    siding(f, "restore", "--data", tablet.dir, f.dir / "seed")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.heal(SLOW)
    f.sync(tablet.start())
    expect_no_notes_sent(f, tablet)


@case("hole", "SYNC-701")
def no_step_has_rows_that_have_since_left_the_global_scope(f):
    join_from_an_older_seed(f, lambda depot: give_notes_scopes(f, depot))


@case("hole", "LIMIT-14")
def no_step_has_rows_that_were_deleted_before_the_tablet_joined(f):
    join_from_an_older_seed(f, lambda depot: depot.rows("DELETE FROM notes"))


@case("hole", "SYNC-702")
def no_first_copy_has_rows_that_have_since_left_the_global_scope(f):
    """One tablet's copy leaves the rows among the depot's cached chunks. Another joins after the rule."""
    depot = f.add("depot", flags=["--collect-every-ms", 3_600_000])
    depot.rows(NOTES)
    write_old_notes(depot)
    f.add("earlier", [depot], (1,))
    f.settle()
    give_notes_scopes(f, depot)
    f.sync(tablet := f.add("tablet", [depot], (1,)))
    expect_no_notes_sent(f, tablet)
