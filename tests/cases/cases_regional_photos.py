"""Photographs that only regional depots have."""

from rig import LAN, Profile, case, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, count, digest, files, local, read, take
from steps_region import JOBS, head_office, is_safe, regional, tablet_of, waits
from steps_sync import back_up, restore

SIZE = 500_000


# Attachments of rows that leave the global scope


def withdraw_photographs(f, schema, region, withdrawal, is_office_behind):
    """Two regional keepers have signed for 20 photographs, and their author has evicted them. The rows then go to a scope that neither holds."""
    office = f.add("office")
    office.run(schema)
    east = regional(f, "east", office, (1,), advertises=False)
    north = regional(f, "north", office, (1,), through=[office, east], advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,), ["--attachments-mb", "0"])
    f.settle()
    for depot in east, north:
        depot.links["office"].heal(Profile(0.5, 40, 0) if is_office_behind else LAN)
    take(tablet, range(20), SIZE, region)
    f.require(until(lambda: is_safe(tablet) and local(east) == local(north) == count(office) == 20 and not local(tablet), 60), f"set-up: {waits(tablet)}")
    f.require(is_office_behind or until(lambda: local(office) == 20, 60), "set-up: the head office lacks the photographs")
    office.rows(withdrawal)
    f.require(until(lambda: not count(east) and not count(north), 60), "set-up: the rows have not moved")
    until(lambda: not files(east) and not files(north), 45, 1)
    for depot in east, north:
        depot.heal(LAN)
    until(lambda: local(office) == 20, 20, 1)
    lost = [i for i in range(20) if read(office, i) != digest(i, SIZE)]
    f.expect(not lost, f"kept: {len(lost)} of 20 photographs cannot be read; files: {[(it.name, len(files(it))) for it in f.nodes]}")


@case("loss", "REGION-1")
def scoping_a_table_destroys_photographs_that_only_regional_depots_have(f):
    """The regional keepers delete their files while the head office is still fetching them."""
    withdraw_photographs(f, [TABLE, ATTACH], 2, SCOPE, is_office_behind=True)


@case("loss", "REGION-1")
def giving_rows_a_region_destroys_photographs_that_only_regional_depots_have(f):
    """The same by an UPDATE, in a table whose rows with no region are on every node."""
    schema = [TABLE.replace(" NOT NULL", ""), ATTACH, "SELECT siding.set_scope_column('photos', 'region', nulls => 'everywhere')"]
    withdraw_photographs(f, schema, None, "UPDATE photos SET region = 2", is_office_behind=True)


@case("loss", "REGION-1")
def backup_of_a_regional_depot_has_the_photographs_of_rows_that_have_just_left(f):
    office = f.add("office")
    office.run([TABLE, ATTACH])
    east = regional(f, "east", office, (1,), advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,))
    f.settle()
    east.heal(Profile(0.5, 40, 0))
    take(tablet, range(10), SIZE, 2)
    f.require(until(lambda: is_safe(tablet) and local(east) == count(office) == 10, 60), f"set-up: {waits(tablet)}")
    office.rows(SCOPE)
    tablet.kill()
    f.require(until(lambda: not count(east), 60, 0.01), "set-up: the rows have not moved")
    back_up(f, east)
    restore(f, east, wait=False).heal(LAN)
    east.ready()
    f.expect(until(lambda: local(office) == 10, 60), f"kept: the head office has {local(office)} of 10 photographs, and east {len(files(east))}")


@case("held")
def scoping_a_table_keeps_photographs_that_the_head_office_has(f):
    withdraw_photographs(f, [TABLE, ATTACH], 2, SCOPE, is_office_behind=False)


def deliver_beside_a_promoted_depot(f, is_copy_in):
    """The rows of five undelivered photographs have left the global scope for region 2. Their author returns to a depot that has been given all scopes."""
    office = f.add("office", flags=PROMPT)
    office.run([TABLE, ATTACH, *JOBS, "INSERT INTO jobs SELECT i, 2, md5(i::text) FROM generate_series(1, 100000) i"])
    east = regional(f, "east", office, (1,), flags=PROMPT, advertises=False)
    tablet = tablet_of(f, "tablet", office, [east], (1,), PROMPT)
    f.settle()
    tablet.heal(Profile(0.1, 40, 0))
    take(tablet, range(5), 2 * SIZE, region=2)
    f.require(until(lambda: count(office) == 5, 60), f"set-up: {waits(tablet)}")
    office.rows("SELECT siding.set_scope_column('photos', 'region', freeze => true)")
    f.require(until(lambda: not count(tablet), 60), "set-up: the rows have not moved")
    tablet.stop()
    east.heal(LAN if is_copy_in else Profile(0.2, 40, 0))
    office.rows("SELECT siding.set_all_scopes('east')")
    f.require(until(lambda: east.one("SELECT scopes IS NULL FROM siding.nodes WHERE is_local") and (count(east) or not is_copy_in), 60), "set-up: not promoted")
    tablet.heal(LAN)
    tablet.start()
    until(lambda: not files(tablet), 15)
    east.heal(LAN)
    f.require(until(lambda: count(east), 60), f"set-up: the promoted depot lacks its copy; {waits(east)}")
    until(lambda: local(office) == 5 and is_safe(tablet), 20, 1)
    lost = [i for i in range(5) if read(office, i) != digest(i, 2 * SIZE)]
    f.expect(not lost, f"kept: reached_depot() is {is_safe(tablet)}, and {len(lost)} of 5 photographs cannot be read; files: {[(it.name, len(files(it))) for it in f.nodes]}")


@case("loss", "REGION-12")
def promoted_depot_has_an_author_delete_undelivered_photographs(f):
    """It has yet to fetch their rows, and signs that they were overwritten."""
    deliver_beside_a_promoted_depot(f, is_copy_in=False)


@case("held")
def promoted_depot_takes_the_photographs_once_its_copy_is_in(f):
    deliver_beside_a_promoted_depot(f, is_copy_in=True)


# Without the head office


def move_a_photograph(f, is_office_down):
    office = head_office(f, TABLE, SCOPE, ATTACH)
    east, west = regional(f, "east", office, (1,)), regional(f, "west", office, (2,))
    author, mover = tablet_of(f, "author", office, [east], (1,)), tablet_of(f, "mover", office, [east, west], (1, 2))
    f.settle()
    if is_office_down:
        office.kill()
    mover.heal(Profile(0.5, 60, 0))
    take(author, [1], 6 * SIZE)
    f.require(until(lambda: is_safe(author) and count(mover), 60), f"set-up: {waits(mover)}")
    mover.rows("UPDATE photos SET region = 2")
    f.require(until(lambda: is_safe(mover) and count(west) and not count(east), 60), f"set-up: {waits(mover)}")
    mover.stop()
    f.expect(until(lambda: read(west, 1) == digest(1, 6 * SIZE), 60, 1), f"reads: {read(west, 1)}; east has {len(files(east))} file; {waits(west)}")


@case("stuck", "REGION-7")
def photograph_of_a_moved_row_waits_for_the_head_office(f):
    """The new scope's depot never asks the old scope's, although it is connected to it."""
    move_a_photograph(f, is_office_down=True)


@case("held")
def photograph_of_a_moved_row_comes_through_the_head_office(f):
    move_a_photograph(f, is_office_down=False)
