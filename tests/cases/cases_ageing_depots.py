"""Regional depots drop old periods too."""
import hashlib

from rig import answer, case, errors
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, states, work
from steps_sync import back_up, comes_to, leave, restore

PHOTO = ["ALTER TABLE visits ADD photo bytea", "SELECT siding.set_attachment('visits', 'photo')"]


def region(f, *names):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *PHOTO, *RULES, "SELECT siding.set_depot_retention(interval '4 weeks')")
    east = clock.add("east", [office], (3, 4), is_depot=True)
    west = clock.add("west", [office, east], (3,), is_depot=True)
    tablets = [clock.add(name, [east], (3,)) for name in names]
    tablets[0].rows(work(1))
    f.settle()
    return clock, office, east, west, *tablets


@case("held")
def regional_depots_drop_a_period_after_their_tablets_once_the_head_office_is_backed_up(f):
    clock, office, east, west, near, far = region(f, "near", "far")
    photo = bytes(range(256)) * 1000
    near.rows("UPDATE visits SET photo = %s", [photo])
    f.settle()
    leave(far, east)
    far.rows("UPDATE visits SET note = 'late'")
    for days in 35, 15, 35:
        clock.pass_days(days)
        clock.age(office, east, west, near, backs_up=False)
    near.rows(work(2))
    f.expect(states(office)[0] == ("aged", "far"), f"awaited: {states(office)}")
    far.heal(), far.stop(), far.start()
    clock.age(office, east, west, near, far, backs_up=False)
    f.expect(states(office)[0] == ("aged", "a second full depot or a backup"), f"unsafe: {states(office)}")
    f.expect(answer(east, ROWS) == having(1, 2), f"stays: {answer(east, ROWS)}")
    clock.age(office, east, west, near, far)
    for node in east, west:
        comes_to(f, "dropped", node, ROWS, having(2))
    f.expect(answer(clock.add("north", [office], (3,), is_depot=True), ROWS) == having(2), "first copy: it has the old period")
    restore(f, office)
    f.sync()
    kept = answer(office, "SELECT note, md5(photo) FROM visits WHERE id = 1")
    f.expect(kept == [("late", hashlib.md5(photo).hexdigest())], f"kept: {kept}")
    office.rows("UPDATE visits SET at = now() WHERE id = 1; UPDATE exams SET at = now() WHERE id = 1")
    comes_to(f, "back", near, ROWS, having(1, 2))
    comes_to(f, "photo", near, "SELECT md5(photo) FROM visits WHERE id = 1", [(hashlib.md5(photo).hexdigest(),)])


@case("held")
def a_revoked_tablet_with_late_work_in_a_dropped_period_stops_no_query(f):
    """It joins again while the head office is down. The row that it has edited has left that period since."""
    clock, office, east, west, near, far = region(f, "near", "far")
    leave(far, east)
    far.rows("UPDATE visits SET note = 'late'; UPDATE assets SET note = 'late'")
    office.rows("SELECT siding.revoke('far')")
    near.rows("UPDATE visits SET at = now() + interval '100 days'")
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
    f.expect(found == [("1",)], f"served: {found}, {errors(east)}")
    office.start()
    for node in office, near:
        comes_to(f, "delivered", node, "SELECT visits.note, assets.note FROM visits JOIN assets ON assets.id = asset", [("late", "late")], 120)
