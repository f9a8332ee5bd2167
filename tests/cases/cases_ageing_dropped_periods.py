"""Periods that a node has dropped, and regions that come back."""

from cases_ageing_depots import region
from rig import Profile, answer, case, connect, errors, expected_failure, now, until
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, work
from steps_sync import back_up, comes_to, leave


def tablet_is_given_back_a_region_that_it_still_hides(f, days):
    calendar, slow = Calendar(f), Profile(0.5, 300, 0)
    office = calendar.office("CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL, note text)", "CREATE TABLE notices (n int)",
                             "CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, at timestamptz DEFAULT now())",
                             "SELECT siding.set_scope_column('assets', 'region'), siding.set_scope_column('visits', 'region')",
                             "SELECT siding.set_retention('visits', '21 days', 'at')",
                             "INSERT INTO assets SELECT i, 2 - i % 2, md5(i::text) FROM generate_series(1, 20000) i", "INSERT INTO visits VALUES (1, 1), (2, 2)")
    tablet = calendar.add("tablet", [office], (1,))
    f.settle()
    tablet.rows("UPDATE assets SET note = 'seen' WHERE id = 1")
    f.sync()
    tablet.cut()
    office.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])", "UPDATE assets SET note = 'both' WHERE id IN (1, 2)"])
    tablet.heal(slow)
    with connect(tablet.port) as conn:
        # The crew leaves as soon as it sees its new region, so the old one is hidden and not yet handed over.
        f.require(until(lambda: conn.execute("SELECT 1 FROM assets WHERE id = 2").fetchall(), 60, 0.01), "set-up: the new region never came")
        tablet.cut()
        calendar.pass_days(days)
        back_up(f, office)
        office.run(["SELECT siding.age_now()", "SELECT siding.set_scopes('tablet', ARRAY['1'])", "UPDATE assets SET note = 'later' WHERE id = 2; INSERT INTO notices VALUES (1)",
                    "INSERT INTO visits VALUES (3, 1); INSERT INTO assets VALUES (0, 1, 'with visit 3')"])
        tablet.heal(slow)
        empty, torn = [], []

        def is_back():
            regions = [region for region, in conn.execute("SELECT DISTINCT region FROM assets")]
            empty.extend([now()] * (not regions))
            torn.extend(conn.execute("SELECT 1 FROM visits WHERE id = 3 AND NOT EXISTS (SELECT FROM assets WHERE id = 0)").fetchall())
            return regions == [1]

        f.require(until(is_back, 90, 0.05), "moves: the first region never came back")
    f.expect(not empty, f"never-empty: the tablet showed no asset of either region for {empty and empty[-1] - empty[0] or 0:.0f} s")
    f.expect(not torn, f"whole: {len(torn)} queries showed a visit without the asset of its transaction and region")


@case("wrong", "RECORD-5")
def tablet_shows_its_old_region_until_it_has_back_one_whose_next_quarter_has_opened(f):
    tablet_is_given_back_a_region_that_it_still_hides(f, days=91)


@case("wrong", "RECORD-5")
def tablet_shows_no_half_of_a_region_that_it_gets_back_after_ten_months(f):
    tablet_is_given_back_a_region_that_it_still_hides(f, days=300)


@case("held")
def tablet_shows_its_old_region_until_it_has_back_one_within_the_same_quarter(f):
    tablet_is_given_back_a_region_that_it_still_hides(f, days=14)


def depot_holds_half_that_a_mate_has_carried(f, is_in_a_period):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, work(2))
    author = clock.add("author", [office], (3,) if is_in_a_period else (3, 4), listens=True)
    mate = clock.add("mate", [office, author], (3,))
    f.settle()
    author.cut(), mate.links["author"].cut()
    author.rows(work(1) if is_in_a_period else "UPDATE assets SET note = '1'")
    for days in 35, 14:
        clock.pass_days(days)
        for _ in range(2):
            clock.age(office)
            mate.sync(2), mate.rows("SELECT siding.age_now()")
    mate.links["author"].heal(), mate.rows("SELECT siding.sync_now()")
    hold = "SELECT last_error FROM siding.peers WHERE name = 'mate' AND held_back AND last_error LIKE '%which is in scope%'"
    f.require(until(lambda: office.rows(hold), 30), f"set-up: {errors(office)}, {errors(mate)}, {errors(author)}")
    advice = office.one(hold)
    f.expect("author" in advice, f"names: only the tablet `author` has the rest, and the depot says: {advice}")
    author.heal(), author.rows("SELECT siding.sync_now()")
    f.expect(until(lambda: office.one("SELECT note FROM assets WHERE id = 3") == "1", 60), f"delivered: {errors(office)}")


@case("promise", "TRACE-6")
def depot_names_the_tablet_that_has_the_rest_of_a_transaction_in_an_aged_period(f):
    """The manual says to release a half once the nodes that are named have synced."""
    depot_holds_half_that_a_mate_has_carried(f, True)


@case("held")
def depot_names_the_tablet_that_has_the_rest_of_a_transaction_in_another_region(f):
    depot_holds_half_that_a_mate_has_carried(f, False)


def rejoins_with_an_edit_in_a_dropped_period(f, keep_it):
    clock, office, east, west, near, far = region(f, "near", "far")
    leave(far, east)
    far.rows("UPDATE visits SET note = 'late'; UPDATE assets SET note = 'late'")
    office.rows("SELECT siding.revoke('far')")
    keep_it(office, near)
    for days in 35, 35:
        clock.pass_days(days)
        clock.age(office, east, west, near)
    comes_to(f, "dropped", east, ROWS, [("{1}", "{1}", None)])
    back_up(f, office)
    office.stop()
    far.invite = east.one("SELECT siding.create_invite(ARRAY['3'])")
    far.heal(), far.stop(), far.start()
    far.sync(10)
    found = answer(east, "SELECT count(*) FROM visits")
    f.expect(found == [("1",)], f"served: {found}")


@case("stuck", "WEEKS-2")
def a_revoked_tablets_late_edit_of_a_row_that_a_mate_reopened_stops_no_query(f):
    def keep_it(office, near):
        office.rows("SELECT siding.set_retention('visits', interval '21 days', 'at', unless => $$note = 'open'$$)")
        f.sync(near)
        near.rows("UPDATE visits SET note = 'open'")
    rejoins_with_an_edit_in_a_dropped_period(f, keep_it)


@case("held")
def a_revoked_tablets_late_edit_of_a_row_that_was_always_open_stops_no_query(f):
    rejoins_with_an_edit_in_a_dropped_period(f, lambda office, near: office.rows("SELECT siding.set_retention('visits', interval '21 days', 'at', unless => 'id = 1')"))


@expected_failure
@case("stuck", "REST-10")
def a_tablet_that_has_met_an_overdue_mate_goes_on_receiving_from_its_depot(f):
    """It has dropped the period in which the mate has half of a transaction. A row then comes back from that period."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, work(2))
    overdue = clock.add("overdue", [office], (3,), listens=True)
    tablet = clock.add("tablet", [office, overdue], (3,))
    f.settle()
    overdue.cut(), tablet.links["overdue"].cut()
    overdue.rows(work(1))
    for days in 35, 14:
        clock.pass_days(days)
        for _ in range(2):
            clock.age(office)
            tablet.sync(2), tablet.rows("SELECT siding.age_now()")
    tablet.links["overdue"].heal(), tablet.rows("SELECT siding.sync_now()")
    comes_to(f, "set-up", tablet, "SELECT note FROM assets", [("1",)])
    office.rows("UPDATE visits SET at = now(); UPDATE assets SET note = 'reopened' WHERE id = 4")
    comes_to(f, "receives", tablet, "SELECT id FROM visits", [("2",)], 20)
