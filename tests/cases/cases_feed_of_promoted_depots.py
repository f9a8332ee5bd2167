"""A regional depot keeps its feed and its history while it fetches the scopes that it has been given."""
from rig import Profile, answer, case, until
from steps_client import running, said, url_of
from steps_photos import postgres

PROMOTE = "SELECT siding.set_all_scopes('regional')"
ADD_SCOPE = "SELECT siding.set_scopes('regional', ARRAY['1', '2'])"
FILL = "INSERT INTO defects SELECT g, 2, md5(g::text) FROM generate_series(101, 20100) g"


def depots(f):
    office = f.add("office")
    office.run(["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')",
                "INSERT INTO defects SELECT g, 1, 'cracked' FROM generate_series(1, 100) g", FILL])
    regional = f.add("regional", [office], start=False)
    regional.dir.mkdir()
    regional.invite = office.one("SELECT siding.create_invite(ARRAY['1'], may_invite => true)")
    regional.start()
    f.settle()
    return office, regional


def exports_through(f, change):
    office, regional = depots(f)
    with postgres() as (url, theirs), running(f, "export", "--from", url_of(regional), "--to", url) as export:
        f.require(until(lambda: "up to date" in said(f), 20), f"set-up: {said(f)}")
        regional.heal(Profile(500, 200, 0))
        office.run([change])
        f.require(until(lambda: answer(regional, "SELECT count(*) FROM defects") == [("20100",)], 40, 0.5), "set-up: the other scope did not come")
        has_all = until(lambda: theirs.execute("SELECT count(*) FROM defects").fetchone() == (20100,), 10)
        f.expect(has_all, f"export: PostgreSQL stays behind, and the export's status is {export.poll()}: {said(f)}")


@case("stuck", "PLUG-2")
def export_goes_on_while_its_regional_depot_is_promoted(f):
    exports_through(f, PROMOTE)


@case("held")
def export_goes_on_while_its_regional_depot_gains_a_scope(f):
    exports_through(f, ADD_SCOPE)


def records_through(f, change):
    """The head office is cut off before the other scope has come. A tablet of the regional depot then overwrites a note."""
    office, regional = depots(f)
    tablet = f.add("tablet", [regional], (1,))
    f.settle()
    regional.heal(Profile(100, 200, 0))
    office.run([change])
    f.require(until(lambda: answer(regional, "SELECT scopes FROM siding.nodes WHERE name = 'regional'") != [("{1}",)], 20), "set-up: it has not heard")
    regional.cut()
    tablet.run(["UPDATE defects SET note = 'mended' WHERE id = 1"])
    f.require(until(lambda: answer(regional, "SELECT note FROM defects WHERE id = 1") == [("mended",)], 20), "set-up: the update did not come")
    found = answer(regional, "SELECT old_data ->> 'note' FROM siding.history WHERE operation = 'update'")
    f.expect(found == [("cracked",)], f"history: the depot has {found} for the tablet's update")
    found = answer(regional, "SELECT siding.feed_position() IS NOT NULL")
    f.expect(found == [("t",)], f"feed: {found}")


@case("promise", "PLUG-2")
def regional_depot_keeps_its_history_while_it_is_promoted(f):
    records_through(f, PROMOTE)


@case("held")
def regional_depot_keeps_its_history_while_it_gains_a_scope(f):
    records_through(f, ADD_SCOPE)
