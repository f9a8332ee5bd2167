"""A tablet that is short of processor time takes a backlog that fits its disk."""
import shutil
from contextlib import nullcontext

from fleet import until
from rig import Profile, answer, by_hand, case, errors
from steps_store import small_disk
from steps_weak_tablets import NEEDS_A_CORE, weak

COMMITS, ROWS = 10, 10000
ALL = [(str(COMMITS * ROWS),)]
COLUMNS = ", ".join(f"answer_{n} text" for n in range(8))
ANSWERS = ", ".join(" || ".join(f"md5(n * {7 + 2 * n} % {701 + 2 * n} || '-{n}-{k}')" for k in range(6)) for n in range(8))


def takes_wide_rows(f, share):
    """The forms have 1.5 kB each, and come to about 160 MB."""
    depot, tablet = f.pair(f"CREATE TABLE forms (id int PRIMARY KEY, {COLUMNS})")
    tablet.stop()
    tablet.cut()
    with small_disk(f, tablet, 210) as disk:
        tablet.start()
        depot.run([f"INSERT INTO forms SELECT n, {ANSWERS} FROM generate_series({n * ROWS + 1}, {(n + 1) * ROWS}) n" for n in range(COMMITS)])
        tablet.heal(Profile(20, 120, 0))

        def shown():
            """The tablet may restart for room."""
            return answer(tablet, "SELECT max(id) FROM forms")

        with weak(tablet, share) if share else nullcontext():
            until(lambda: shown() == ALL or "no room" in str(errors(tablet)), 120, 0.5)
        until(lambda: shown() == ALL, 8)
        free = shutil.disk_usage(disk).free >> 20
        f.expect(shown() == ALL, f"fits: it shows {shown()} forms, with {free} MB free; {errors(tablet)}")


@by_hand(NEEDS_A_CORE)
@case("stuck", "LULL-2")
def weak_tablet_takes_a_backlog_of_wide_rows_that_fits_its_disk(f):
    takes_wide_rows(f, share=0.15)


@case("held")
def tablet_takes_a_backlog_of_wide_rows_that_fits_its_disk(f):
    takes_wide_rows(f, share=None)
