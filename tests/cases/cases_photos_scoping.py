"""Large values of tables that are given scopes."""
import time

from rig import Profile, answer, case, errors, fleet, listed, until
from steps_photos import ATTACH, MB, PROMPT, SCOPE, TABLE, back_up, count, delivered, digest, files, go_offline, local, mate_delivers_without_the_value, read, retake, set_mode, take, wipe_once_delivered

FREEZE = "SELECT siding.set_scope_column('photos', 'region', freeze => true)"


# Custody of attachments


def scope_while_away(f, region):
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    go_offline(tablet)
    take(tablet, range(20), MB // 2, region)
    depot.rows(SCOPE)
    tablet.heal(Profile(4, 100, 0))
    f.require(until(lambda: count(depot) == 20 and delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    lost = [i for i in range(20) if read(depot, i) != digest(i, MB // 2)]
    f.expect(not lost, f"kept: reached_depot() is true, and {len(lost)} of 20 photographs are on no node; the tablet has {len(files(tablet))} files")


@case("loss", "PHOTO-1")
def scoping_a_table_destroys_undelivered_attachments(f):
    """A table gets its scope while a tablet is away. The tablet deletes its photographs of other scopes before any depot has them."""
    scope_while_away(f, region=2)


@case("loss", "PHOTO-1")
def scoping_a_table_behind_a_regional_depot_keeps_attachments(f):
    """The same behind a regional depot that loses the rows too, with a restart of the tablet before it may send the bytes."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, ATTACH])
    regional = f.add("regional", [depot], (1,), PROMPT, start=False)
    regional.sync_port, regional.invite = fleet.free_port(), depot.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    tablet = f.add("tablet", [regional], (1,), PROMPT)
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, range(5), region=2)
    f.require(until(lambda: count(depot) == 5, 60), f"converges: {errors(tablet)}")
    depot.rows(SCOPE)
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(not delivered(tablet), "reached_depot: true before any photograph was sent")
    tablet.kill()
    tablet.start()
    time.sleep(3)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    f.expect((n := local(depot)) == 5, f"kept: the depot has {n} of 5 photographs")


@case("loss", "PHOTO-1")
def scoping_a_table_keeps_the_second_copy(f):
    """Only one keeper has a photograph when its row leaves the tablet. The tablet keeps it until that keeper has a backup, and no longer."""
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    take(tablet, [1], region=2)
    f.require(until(lambda: delivered(tablet), 60), f"converges: {errors(tablet)}")
    depot.rows(SCOPE)
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(not until(lambda: not files(tablet), 8), "kept: the tablet let go on one receipt")
    f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
    f.expect(until(lambda: not files(tablet), 60, 0.5), f"freed: {files(tablet)}")


@case("loss", "PHOTO-1")
def giving_a_table_a_scope_parent_keeps_attachments(f):
    """The same for set_scope_parent, with a new row, a retaken photograph, and one whose update lost to a delete."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int NOT NULL)", "INSERT INTO sites VALUES (2, 2)",
                           TABLE, "ALTER TABLE photos ADD FOREIGN KEY (region) REFERENCES sites", ATTACH,
                           "INSERT INTO photos VALUES (1, 2), (3, 2)", flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [2], region=2)
    retake(tablet, 1, 1)
    f.sync()
    go_offline(tablet)
    retake(tablet, 3, 3)
    depot.run(["DELETE FROM photos WHERE id = 3", "SELECT siding.set_scope_column('sites', 'region', freeze => true)",
               "SELECT siding.set_scope_parent('photos', 'region', freeze => true)"])
    tablet.heal()
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    time.sleep(3)
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    tablet.kill()
    f.expect([read(depot, 1), read(depot, 2)] == [digest(1), digest(2)], f"kept: {read(depot, 1)}, {read(depot, 2)}")
    found = answer(depot, "SELECT md5(siding.read_attachment(row_id, row_data -> 'jpeg' ->> 'blake3')) FROM siding.conflicts")
    f.expect(found == digest(3), f"listed: {found}")


@case("held")
def scoping_a_table_spares_attachments_of_own_scope(f):
    """The control: the same, with rows that land in the tablet's own scope."""
    scope_while_away(f, region=1)


@case("wrong", "PHOTO-21")
def scoping_a_table_lists_sound_attachments_as_lost(f):
    """After set_scope_column, a photograph that is safe on an offline tablet of good standing is listed as lost."""
    depot, tablet = f.pair(TABLE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    f.require(not until(lambda: listed(depot), 15), "control: it is listed even before the table has a scope")
    depot.rows(SCOPE)
    f.require(until(lambda: not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row has not moved")
    tablet.stop()
    f.expect(not (found := until(lambda: listed(depot), 25)), f"not-lost: {found}")


@case("loss", "PHOTO-29")
def scoping_a_table_spares_a_value_that_the_depot_lacks(f):
    """The same for a row that a new scope rule takes from its author."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    depot.rows(FREEZE)
    f.sync(mate)
    mate.stop()
    author.heal(Profile(1, 100, 0))
    author.start()
    wipe_once_delivered(f, depot, author)


@case("hole", "PHOTO-29")
def value_that_was_missing_at_scoping_goes_to_every_tablet(f):
    """A table gets its scope while the depot lacks one row's value. Once it has that, a new tablet of another region must not be sent it."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    depot.rows(FREEZE)
    f.sync(mate)
    mate.stop()
    author.start()
    f.require(until(lambda: delivered(author) and read(depot, 1) == digest(1, MB), 90), f"set-up: {errors(author)}")
    f.require(until(lambda: not count(author), 60), "set-up: the row has not moved")
    stranger = f.add("stranger", [depot], (3,), PROMPT)
    f.sync(stranger)
    f.expect(not files(stranger), "stays-in-scope: a tablet of region 3 has the value of region 2")


@case("hole", "PHOTO-29")
def tablet_that_joins_while_a_scoped_value_is_missing_gets_it(f):
    """A tablet that joins while the row is closed may have the value until the row moves. The depot is restarted meanwhile, and the value's own region does get it."""
    depot, mate, author = mate_delivers_without_the_value(f, schema=[TABLE], region=2)
    depot.rows(FREEZE)
    f.sync(mate)
    mate.stop()
    stranger, crew = f.add("stranger", [depot], (3,), PROMPT), f.add("crew", [depot], (2,), PROMPT)
    f.sync(stranger, crew)
    depot.kill()
    depot.start()
    author.start()
    f.require(until(lambda: delivered(author) and read(depot, 1) == digest(1, MB), 90), f"set-up: {errors(author)}")
    f.expect(until(lambda: not files(author), 90), "withdrawn: a tablet of region 1 keeps the value of region 2")
    f.sync(stranger, crew)
    f.expect(until(lambda: not files(stranger), 90), "stays-in-scope: a tablet of region 3 keeps the value of region 2")
    f.expect((found := read(crew, 1)) == digest(1, MB), f"kept: a tablet of region 2 gives {found}")


@case("hole", "PHOTO-202")
def part_of_a_missing_value_goes_with_its_row(f):
    """A tablet has a row without its value, and is fetching that over a slow link when the row goes."""
    depot, mate, author = mate_delivers_without_the_value(f)
    mate.stop()
    crew = f.add("crew", [depot], (1,), PROMPT)
    f.sync(crew)
    crew.heal(Profile(0.3, 100, 0))
    author.start()
    f.require(until(lambda: files(crew), 90), f"set-up: {errors(crew)}")
    depot.rows("DELETE FROM photos")
    f.require(until(lambda: not count(crew), 60), f"converges: {errors(crew)}")
    f.expect(until(lambda: not files(crew), 60), f"freed: the tablet keeps {files(crew)}")


@case("hole", "PHOTO-29")
def mates_pass_a_spared_value_to_another_region(f):
    """The depot lacks the value, and its author reaches only a mate. The row stays closed, and once it has moved no new tablet of region 1 gets the value."""
    depot, mate, author = mate_delivers_without_the_value(f, calls_depot=False, schema=[TABLE], region=2)
    depot.rows(FREEZE)
    f.sync(mate)
    f.expect(count(mate) == 1, "closed: the row has moved without its value")
    author.start()
    f.require(until(lambda: not count(author), 90), f"moves: {errors(author)}")
    f.expect((found := read(depot, 1)) == digest(1, MB), f"kept: the depot gives {found}")
    stranger = f.add("stranger", [depot, mate], (1,), PROMPT)
    f.sync(stranger)
    depot.stop()
    f.expect(not until(lambda: files(stranger), 60), "stays-in-scope: a tablet that joined after the move has the value of region 2")


@case("held")
def moved_attachments_keep_their_copies(f):
    """A second keeper and a crew's tablet give their files the new names. Neither may fetch, and both can read with the first depot gone."""
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    second = f.add("second", [depot], flags=PROMPT)
    take(depot, [1, 2])
    f.require(until(lambda: local(second) == 2 and read(tablet, 1) == digest(1), 60), f"converges: {errors(second)}")
    set_mode(second, "rows")
    depot.rows(SCOPE)
    f.sync()
    depot.kill()
    for node, kept in (second, 2), (tablet, 1):
        f.expect(until(lambda: read(node, 1) == digest(1) and len(files(node)) == kept, 60), f"kept: {node.name} has {files(node)}")


@case("held")
def revoked_tablet_delivers_an_attachment_of_a_row_that_has_moved(f):
    """The old row has been collected by the time that the tablet is let in again. It has the only copy, and the row is of another region."""
    depot, tablet = f.pair(TABLE, ATTACH, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1], region=2)
    f.sync()
    tablet.stop()
    depot.run([FREEZE, "SELECT siding.revoke('tablet')"])
    is_collected = "SELECT NOT EXISTS (SELECT FROM siding.rules WHERE rule = 'closed_rows') AND NOT EXISTS (TABLE siding.collection)"
    f.require(until(lambda: depot.one(is_collected), 60), "set-up: the old row was not collected")
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    f.require(until(lambda: not count(tablet), 60), f"converges: {errors(tablet)}")
    f.expect(not until(lambda: not files(tablet) or delivered(tablet), 6), "kept: the tablet has let go of the only copy")
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 90, 0.5), f"converges: {errors(tablet)}")
    tablet.kill()
    f.expect((found := read(depot, 1)) == digest(1), f"kept: the depot gives {found}")
