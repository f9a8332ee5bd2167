"""The head office knows when each tablet was last seen, whichever depot it calls."""
from rig import answer, case, until
from steps_region import head_office, regional, tablet_of


DEFECTS = ["CREATE TABLE defects (id bigserial PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]


def fill(region, rows):
    return f"INSERT INTO defects (region, note) SELECT {region}, md5(g::text) FROM generate_series(1, {rows}) g"


def last_seen(f, is_regional):
    office = head_office(f, *DEFECTS)
    depot = regional(f, "east", office, [1]) if is_regional else f.add("east", [office])
    tablet = tablet_of(f, "tablet", office, [depot], [1])
    tablet.run([fill(1, 1)])
    f.sync()
    f.require(until(lambda: office.one("SELECT count(*) FROM defects") == 1, 60), "set-up: the row has not arrived")
    query = "SELECT version, last_seen_at IS NOT NULL FROM siding.nodes WHERE name = 'tablet'"
    f.expect(until(lambda: answer(office, query)[0][1] == "t", 45), f"wrong: the office has the tablet's row, but has never seen it: {answer(office, query)}")


@case("wrong", "USER-2")
def the_office_sees_a_regional_depots_tablet(f):
    """The head office gives no version or last_seen_at for a tablet that syncs with a regional depot."""
    last_seen(f, True)


@case("held")
def the_office_sees_a_full_depots_tablet(f):
    last_seen(f, False)


@case("wrong", "USER-2")
def the_office_sees_a_tablet_behind_two_regional_depots(f):
    office = head_office(f, *DEFECTS)
    east = regional(f, "east", office, [1], advertises=False)
    west = regional(f, "west", office, [1], through=[east], advertises=False)
    tablet_of(f, "tablet", office, [west], [1])
    query = "SELECT version IS NOT NULL, last_seen_at IS NOT NULL FROM siding.nodes WHERE name = 'tablet'"
    f.expect(until(lambda: answer(office, query) == [("t", "t")], 60), f"seen: {answer(office, query)}")
