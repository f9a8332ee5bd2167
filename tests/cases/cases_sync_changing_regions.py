"""A tablet that is moved to another region is never empty, and never stuck."""
import random
import threading
import time

from rig import Profile, answer, case, errors, until
from steps_region import JOBS, jobs, regional, tablet_of, waits
from steps_visits import status


DEFECTS = ["CREATE TABLE defects (id bigserial PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('defects', 'region')"]


def fill(region, rows):
    return f"INSERT INTO defects (region, note) SELECT {region}, md5(g::text) FROM generate_series(1, {rows}) g"


def change_region(f, is_cut):
    depot, tablet = f.pair(*DEFECTS, fill(1, 100), fill(2, 20000))
    tablet.heal(Profile(0.25, 400, 0))
    depot.run(["SELECT siding.set_scopes('tablet', ARRAY['2'])"])
    f.require(until(lambda: answer(tablet, "SELECT scopes FROM siding.nodes WHERE is_local") == [("{2}",)], 60), "set-up: the tablet has not heard")
    if is_cut:
        time.sleep(4)
        tablet.cut()
        time.sleep(3)
    else:
        f.sync(seconds=120)
    found = answer(tablet, "SELECT region, count(*) FROM defects GROUP BY 1 ORDER BY 1")
    f.note("the tablet says that it holds {2}, and has", found)
    f.expect(found != [], "wrong: the tablet answers that there are no defects at all, with no error or warning")


@case("wrong", "USER-1")
def a_moved_tablet_finds_no_defects(f):
    """A tablet that changes region and then loses its link has neither region, and answers all the same."""
    change_region(f, True)


@case("held")
def a_moved_tablet_gets_its_region(f):
    change_region(f, False)


def reassigned_three_times(f, is_batch_held):
    office = f.add("office")
    office.run([*JOBS, "INSERT INTO jobs SELECT i, i FROM generate_series(1, 3) i"])
    east = regional(f, "east", office, (1,), advertises=False)
    west = regional(f, "west", office, (2, 3), through=[office, east], advertises=False)
    tablet = tablet_of(f, "tablet", office, [west], (2,))
    f.settle()

    def assign(*scopes):
        office.rows("SELECT siding.set_scopes('tablet', %s::text[])", [[*map(str, scopes)]])

    # The tablet is given scope 1 while that scope's depot lags, so it holds the first copy back.
    tablet.stop()
    assign(1, 2)
    f.sync(east, west)
    if is_batch_held:
        east.cut()
    office.rows("BEGIN; INSERT INTO notices VALUES ('x'); INSERT INTO jobs VALUES (4, 1); COMMIT")
    f.require(until(lambda: west.one("SELECT count(*) FROM notices"), 30), "set-up: west lacks the notice")
    tablet.start()
    f.require(until(lambda: answer(tablet, "SELECT held_back FROM siding.peers WHERE name = 'east'") == [("t" if is_batch_held else "f",)], 30), f"set-up: {waits(tablet)}")
    time.sleep(3)

    # It is sent elsewhere while that depot is down for a moment, and later gets its first scope back.
    tablet.stop()
    east.stop()
    assign(3)
    tablet.start()
    time.sleep(8)
    east.start()
    east.heal()
    f.sync(east, west)
    assign(2)
    until(lambda: jobs(tablet, 2), 70, 1)
    if not f.expect(jobs(tablet, 2), f"B11 D9 D20: 70 s after the last change, with every node and link up, it shows no row of its scope. {waits(tablet)}"):
        f.note("wait_for_sync:", tablet.sync(3), "rows:", answer(tablet, "TABLE jobs"), "a write:", tablet.state("INSERT INTO jobs VALUES (9, 2)"))
        for node in f.nodes:
            node.stop()
            node.start()
        f.note("after a restart of all:", until(lambda: jobs(tablet, 2), 20, 1))
        assign(1, 2)
        f.note("once it is given scope 1 again:", until(lambda: jobs(tablet, 2), 30, 1))


@case("stuck", "P6-7")
def tablet_gets_a_scope_back_after_it_held_anothers_first_copy(f):
    reassigned_three_times(f, True)


@case("held")
def tablet_gets_a_scope_back_after_it_showed_another(f):
    reassigned_three_times(f, False)


TALLIES = ["CREATE TABLE tallies (region int PRIMARY KEY, defects bigint NOT NULL)", "INSERT INTO tallies SELECT generate_series(1, 3), 0"]
SHOWN = "SELECT region, count(*), (SELECT defects FROM tallies WHERE region = d.region) FROM defects d GROUP BY 1 ORDER BY 1"


def report(node, region, rows):
    """One transaction writes in the region and in a table that every node has."""
    node.rows(f"BEGIN; {fill(region, rows)}; UPDATE tallies SET defects = defects + {rows} WHERE region = {region}; COMMIT")


def assign(depot, *regions):
    depot.rows("SELECT siding.set_scopes('tablet', %s::text[])", [[*map(str, regions)]])


class Watch(threading.Thread):
    """Asks the tablet what it shows. It must always show some region, and each one whole."""

    def __init__(self, f, tablet):
        super().__init__(daemon=True)
        self.f, self.tablet, self.is_over, self.wrong, self.answers = f, tablet, False, [], 0

    def run(self):
        while not self.is_over:
            found = answer(self.tablet, SHOWN)
            if isinstance(found, list):
                self.answers += 1
                if not found or any(rows != tally for _, rows, tally in found):
                    self.wrong.append(found)
            time.sleep(0.01)

    def __enter__(self):
        self.start()

    def __exit__(self, *_):
        self.is_over = True
        self.join()
        self.f.expect(self.answers and not self.wrong, f"whole: {len(self.wrong)} of {self.answers} answers, such as {self.wrong[:2]}")


def shows(tablet, *regions):
    return answer(tablet, "SELECT DISTINCT region FROM defects ORDER BY 1") == [(str(region),) for region in regions]


def three_regions(f, rows):
    depot = f.add("depot")
    depot.run([*DEFECTS, *TALLIES])
    for region in 1, 2, 3:
        report(depot, region, rows)
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    return depot, tablet


@case("wrong", "USER-1")
def old_region_stays_although_the_new_one_depends_on_later_work_there(f):
    """The very batch that moves the tablet is held back, since the tablet is not sent the rest of a transaction."""
    depot, tablet = three_regions(f, 20000)
    tablet.cut()
    tablet.rows("UPDATE defects SET note = 'offline' WHERE id = 1")
    report(depot, 1, 5)
    assign(depot, 2)
    with Watch(f, tablet):
        tablet.heal(Profile(0.5, 100, 0))
        f.require(until(lambda: "yet to fetch scope 2" in status(f, tablet), 60), f"told: {status(f, tablet)}")
        f.require(until(lambda: depot.rows("SELECT FROM defects WHERE note = 'offline'"), 60), f"delivers: {errors(tablet)}")
        tablet.kill()
        tablet.start().heal()
        f.require(until(lambda: shows(tablet, 2), 90), f"moves: {answer(tablet, SHOWN)}, {errors(tablet)}")
    f.sync()
    f.expect("yet to fetch" not in status(f, tablet), "told: the warning stays")


def move_defect(depot, old, new):
    depot.rows(f"""BEGIN; UPDATE defects SET region = {new} WHERE id = (SELECT min(id) FROM defects WHERE region = {old});
        UPDATE tallies SET defects = (SELECT count(*) FROM defects d WHERE d.region = tallies.region) WHERE region IN ({old}, {new}); COMMIT""")


@case("wrong", "SIGNAL-1")
def old_region_stays_although_a_row_has_moved_to_the_new_one(f):
    """The tablet writes after the move, so only a depot can say that the moved row lacks nothing of that."""
    depot, tablet = three_regions(f, 200)
    tablet.cut()
    move_defect(depot, 1, 2)
    tablet.rows("UPDATE defects SET note = 'later' WHERE id = 100")
    tablet.stop(), tablet.start()
    report(depot, 1, 5), report(depot, 2, 5)
    assign(depot, 2)
    with Watch(f, tablet):
        tablet.heal(Profile(5, 600, 0))
        f.require(until(lambda: shows(tablet, 2), 90), f"moves: {answer(tablet, SHOWN)}, {errors(tablet)}")
    f.sync()


def move_at_random(f, other_steps):
    rng = random.Random(f.opts.seed)
    depot, tablet = three_regions(f, 2000)
    regions = [1]
    with Watch(f, tablet):
        for _ in range(25):
            step = rng.choice(["move", "move", "report", "report", "cut", "heal", "slow", "kill", *other_steps])
            if step == "move":
                assign(depot, *(regions := sorted(rng.sample([1, 2, 3], rng.choice([1, 1, 2])))))
            elif step == "report":
                report(depot, rng.choice([1, 2, 3]), rng.choice([1, 500]))
            elif step == "move a row":
                move_defect(depot, *rng.sample([1, 2, 3], 2))
            elif step == "edit":
                answer(tablet, f"UPDATE defects SET note = 'edited' WHERE id = (SELECT {rng.choice(['min', 'max'])}(id) FROM defects)")
            elif step == "cut":
                tablet.cut()
            elif step == "kill":
                tablet.kill()
                tablet.start()
            else:
                tablet.heal(Profile(0.5, 100, 0) if step == "slow" else Profile(100, 1, 0))
            time.sleep(rng.choice([0, 0.1, 1]))
        tablet.heal(Profile(100, 1, 0))
        f.require(until(lambda: shows(tablet, *regions), 90), f"moves: {answer(tablet, SHOWN)} for {regions}, {errors(tablet)}")
        f.sync()


@case("wrong", "USER-1")
def tablet_that_is_moved_at_random_always_shows_a_whole_region(f):
    move_at_random(f, [])


@case("wrong", "SIGNAL-1")
def tablet_that_is_moved_at_random_among_moving_rows_always_shows_a_whole_region(f):
    move_at_random(f, ["move", *["move a row", "edit"] * 3])
