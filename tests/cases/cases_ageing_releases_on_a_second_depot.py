"""The head office is restored to before it gave rows new ids, and the tablet is released on another full depot."""
import time

from cases_ageing_earlier_rows import DIGEST, ONLY_OPEN_WORK, RULES, SHOWN, crew, step
from rig import LAN, Link, answer, case, until
from steps_sync import comes_to, restore


def release(f, is_on_second):
    clock, office, tablet = crew(f, "tablet")
    office.run(RULES)
    step(f, office, tablet)
    whole = answer(office, DIGEST)
    step(f, office, tablet)
    comes_to(f, "set-up", tablet, SHOWN, ONLY_OPEN_WORK)
    f.require(until(lambda: tablet.sync() and not tablet.one("SELECT sum(tombstones) FROM siding.collection"), 90, 1), "set-up: the deletes were not collected")
    tablet.rows("UPDATE visits SET total = total + 1")
    restore(f, office)
    second = clock.add("second", [office])
    comes_to(f, "set-up", second, DIGEST, whole)
    tablet.stop()
    tablet.links["second"] = Link(f.emu, second.sync_port, LAN)
    tablet.start()
    time.sleep(3)
    releaser = second if is_on_second else office
    f.require(until(lambda: answer(releaser, "SELECT siding.release('tablet')") == [("t",)], 30, 0.5), "set-up: the deletes were not held back")
    f.sync()
    f.expect(office.rows("UPDATE visits SET total = total - 1 WHERE id = 1 AND total = 1"), "delivered: the tablet's work has not come")
    for depot in office, second:
        comes_to(f, "kept", depot, DIGEST, whole, 15)


@case("held")
def release_on_a_second_depot_loses_no_earlier_row(f):
    release(f, True)


@case("held")
def release_on_the_restored_depot_beside_a_second_loses_no_earlier_row(f):
    release(f, False)
