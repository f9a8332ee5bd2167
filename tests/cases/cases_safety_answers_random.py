"""Random runs of the answers that an operator wipes a tablet on. It is destroyed the moment that one is given, and nothing is lost.

A run has one fleet, and a new tablet for each trouble. The seed draws the order of the troubles, the tablet's depot, its writes, its link,
and when the trouble ends. The answer is asked for throughout.
"""
import itertools
import random
import shutil
import threading
import time

from rig import LAN, Profile, answer, case, errors, now, until
from steps_ageing import RULES, SCHEMA, Calendar, work
from steps_backlogs import BACKLOG, CRAWLING, FILLER
from steps_photos import ATTACH, SCOPE, TABLE, digest, read, set_mode, take
from steps_region import regional, tablet_of
from steps_store import overwrite, salvage, segments
from steps_sync import back_up, leave, listening

SIZE = 150_000
LINKS = [Profile(0.5, 200, 0), Profile(1, 60, 0)]
# It only bounds a failure.
PATIENCE = 90


class Run:
    def __init__(self, f, name):
        f.backup_job.stop()
        self.f, self.rng, self.keys = f, random.Random(f"{f.opts.seed} {name}"), itertools.count(1)
        self.office = f.add("office")
        self.office.run([TABLE, SCOPE, ATTACH])
        self.second = f.add("second", [self.office])
        # Each tablet has a region of its own, so that it downloads nothing.
        self.regions, self.region = itertools.count(1), 0
        self.rows, self.photos, self.deleted = set(), set(), False

    def add_tablet(self, peers):
        return tablet_of(self.f, f"tablet-{self.region}", self.office, peers, (self.region,))

    def add_depot(self, scopes):
        return regional(self.f, f"depot-{self.region}", self.office, scopes, advertises=False)

    def write(self, node, photos=None):
        for _ in range(self.rng.randint(1, 3)):
            key = next(self.keys)
            self.rows.add(key)
            if self.rng.random() < 0.5 if photos is None else photos:
                take(node, [key], SIZE, self.region)
                self.photos.add(key)
            else:
                node.rows("INSERT INTO photos (id, region) VALUES (%s, %s)", [key, self.region])
        self.written = time.time()

    def returns(self, node):
        node.heal(self.rng.choice(LINKS))
        node.rows("SELECT siding.sync_now()")

    def missing_on(self, depot):
        return sorted(self.rows - {key for key, in depot.rows("SELECT id FROM photos WHERE region = %s", [self.region])})

    def destroy(self, node):
        node.kill()
        shutil.rmtree(node.dir)
        self.f.nodes.remove(node)
        self.office.rows("SELECT siding.revoke(%s, force => true)", [node.name])

    def episode(self, trouble, says_so):
        """A trouble gives the tablet, and what ends the trouble."""
        f, self.region = self.f, next(self.regions)
        self.rows, self.photos, self.deleted = set(), set(), False
        tablet, end = trouble(self)
        began, is_early = now(), until(lambda: says_so(self, tablet), self.rng.uniform(3, 4), 0.02)
        if not is_early:
            end()
            tablet.heal(LAN)
            tablet.rows("SELECT siding.sync_now()")
            f.require(until(lambda: says_so(self, tablet), PATIENCE, 0.02), f"answers: not after {trouble.__name__}; {errors(tablet)}")
        self.destroy(tablet)
        f.note(trouble.__name__, f"{now() - began:.1f} s")
        for node in f.nodes:
            node.heal(LAN)
        if self.deleted:
            self.office.rows("SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation = 'delete'")

        def lost():
            return self.missing_on(self.office) or [key for key in sorted(self.photos) if read(self.office, key) != digest(key, SIZE)]
        until(lambda: not lost(), 15, 0.3)
        f.expect(not (found := lost()), f"no-loss: {len(found)} rows or photographs after {trouble.__name__}, such as {found[:3]}")
        for node in f.nodes[2:]:
            self.destroy(node)

    def go(self, says_so, *troubles):
        for trouble in self.rng.sample(troubles, len(troubles)):
            self.episode(trouble, says_so)


def reassignment_and_distrust(run):
    tablet = run.add_tablet([run.rng.choice([run.office, run.second])])
    run.f.settle()
    tablet.cut()
    run.write(tablet)
    move = f"SELECT siding.set_scopes('{tablet.name}', ARRAY['0'])"
    run.office.run([move, f"SELECT siding.distrust('{tablet.name}')"])
    run.f.sync(run.second)
    run.returns(tablet)
    return tablet, lambda: run.office.rows(move)


def narrowed_depot(run):
    depot = run.add_depot((0, run.region))
    tablet = run.add_tablet([depot, run.office])
    run.f.settle()
    tablet.cut()
    run.write(tablet)
    run.office.rows(f"SELECT siding.set_scopes('{depot.name}', ARRAY['0'])")
    tablet.links[depot.name].heal(run.rng.choice(LINKS))
    tablet.rows("SELECT siding.sync_now()")
    return tablet, lambda: None


def replaced_depot(run):
    """The old depot is revoked as soon as it agrees, and destroyed. The tablet may or may not have reached it."""
    old = run.add_depot((run.region,))
    tablet = run.add_tablet([old, run.second])
    run.f.settle()
    tablet.links["second"].cut()
    tablet.links[old.name].heal(run.rng.choice(LINKS))
    run.write(tablet)
    time.sleep(run.rng.uniform(0, 2))
    run.f.require(until(lambda: run.office.state(f"SELECT siding.revoke('{old.name}')") is None, PATIENCE), "set-up: the depot is not revoked")
    run.destroy(old)
    run.returns(tablet)
    # Until it has heard, it knows only what the depot once had.
    is_revoked = f"SELECT bool_or(shut_out IS NOT NULL) FROM siding.nodes WHERE name = '{old.name}'"
    run.f.require(until(lambda: tablet.one(is_revoked), PATIENCE), "set-up: the tablet has not heard")
    return tablet, lambda: None


def deleted_row_of_an_unsent_photograph(run):
    tablet = run.add_tablet([run.rng.choice([run.office, run.second])])
    set_mode(tablet, "rows")
    run.write(tablet, photos=True)
    run.f.sync()
    run.office.rows("DELETE FROM photos WHERE region = %s", [run.region])
    run.deleted = True
    tablet.rows("SELECT siding.sync_now()")
    return tablet, lambda: set_mode(tablet, "all")


def photograph_of_a_lost_mate(run):
    tablet = listening(run.f, f"carrier-{run.region}", [run.office], (run.region,))
    mate = run.add_tablet([tablet])
    run.f.settle()
    tablet.cut()
    run.write(mate, photos=True)
    for key in run.photos:
        run.f.require(until(lambda key=key: read(tablet, key) == digest(key, SIZE), PATIENCE), "set-up: the carrier has not shown it")
    run.destroy(mate)
    run.returns(tablet)
    return tablet, lambda: None


def damaged_depot(run):
    """The second depot is behind, and takes its heads from the one that is salvaged."""
    f, office = run.f, run.office
    tablet = run.add_tablet([office])
    f.settle()
    run.second.cut()
    keys = range(10**6, 10**6 + 60_000)
    tablet.rows(f"INSERT INTO photos SELECT i, {run.region}, md5(i::text) FROM generate_series({keys[0]}, {keys[-1]}) i")
    run.rows, run.written = set(keys), time.time()
    f.sync(tablet)
    tablet.cut()
    office.stop()
    office.start().stop()
    size = (path := segments(office)[-1]).stat().st_size
    overwrite(path, size // run.rng.randint(3, 6), bytes(size // 5))
    salvage(f, office)
    office.start()
    f.require(run.missing_on(office), "set-up: no row is lost")
    run.second.heal()
    f.sync(run.second)
    tablet.heal(CRAWLING)
    tablet.rows("SELECT siding.sync_now()")
    # Until it has heard, it knows only what the depot once had.
    losses = "SELECT count(*) FROM siding.conflicts WHERE kind = 'incomplete'"
    f.require(until(lambda: answer(tablet, losses) != [("0",)] or not run.missing_on(office), PATIENCE), "set-up: the tablet has not heard")
    return tablet, lambda: None


OWN_WORK = reassignment_and_distrust, narrowed_depot, replaced_depot, deleted_row_of_an_unsent_photograph, damaged_depot


@case("loss", "VAULT-1")
def tablets_are_destroyed_as_soon_as_they_are_safe(f):
    Run(f, "safe").go(lambda run, tablet: tablet.one("SELECT siding.is_safe()"), *OWN_WORK, photograph_of_a_lost_mate)


@case("loss", "VOUCH-1")
def tablets_are_destroyed_as_soon_as_their_work_has_reached_a_depot(f):
    Run(f, "reached").go(lambda run, tablet: tablet.one("SELECT siding.reached_depot()"), *OWN_WORK)


@case("loss", "GRANT-6")
def tablets_are_destroyed_as_soon_as_the_office_says_that_they_have_delivered(f):
    def has_delivered(run, tablet):
        return run.office.one("SELECT delivered_through > to_timestamp(%s) FROM siding.nodes WHERE name = %s", [run.written, tablet.name])
    Run(f, "delivered").go(has_delivered, *OWN_WORK)


def write_strictly(tablet, region, keys, confirmed, is_over):
    """Success and `08007` both say that the peer has stored the row. A refused row is written again."""
    key = next(keys)
    while not is_over.is_set():
        if tablet.state(f"INSERT INTO photos (id, region) VALUES ({key}, {region})") in (None, "08007"):
            confirmed.append(key)
            key = next(keys)


@case("loss", "CREW-1")
def strict_tablets_are_destroyed_while_their_depot_loses_the_scope(f):
    """A backlog keeps the news from the tablet. Each confirmed row must be on the office, or be a copy on the depot."""
    run = Run(f, "strict")
    run.office.run([FILLER])
    for has_backlog in run.rng.sample([True, True, False], 3):
        run.region = next(run.regions)
        run.office.rows("DELETE FROM filler")
        depot = run.add_depot((0, run.region))
        tablet = tablet_of(f, f"tablet-{run.region}", run.office, [depot], (run.region,), ["--strict", "--strict-timeout-ms", "2000"])
        f.settle()
        tablet.heal(CRAWLING)
        confirmed, is_over = [], threading.Event()
        writer = threading.Thread(target=write_strictly, args=(tablet, run.region, run.keys, confirmed, is_over))
        writer.start()
        try:
            f.require(until(lambda confirmed=confirmed: confirmed, PATIENCE), "set-up: no write is confirmed")
            run.office.run([BACKLOG] * has_backlog)
            time.sleep(run.rng.uniform(0.5, 1.5))
            run.office.rows(f"SELECT siding.set_scopes('{depot.name}', ARRAY['0'])")
            time.sleep(run.rng.uniform(4, 5))
        finally:
            is_over.set()
            run.destroy(tablet)
            writer.join()
        run.rows = set(confirmed)

        def uncovered(depot=depot):
            return len(run.missing_on(run.office)) - sum(depot.one(f"SELECT count(*) FROM siding.{it}") for it in ("in_doubt", "interrupted_commits"))
        f.expect(until(lambda: uncovered() <= 0, 15, 0.3), f"durable: {uncovered()} of {len(confirmed)} confirmed rows are nowhere")
        run.destroy(depot)


@case("loss", "GRANT-8")
def tablets_with_late_edits_are_destroyed_while_periods_are_dropped(f):
    """Each was given up for lost, and joins again at its regional depot while the head office is down. Each goes by another answer."""
    rng, clock = random.Random(f"{f.opts.seed} ageing"), Calendar(f)
    office = clock.office(*SCHEMA, *RULES, f"SELECT siding.set_depot_retention(interval '{rng.randint(0, 4)} weeks')")
    east = clock.add("east", [office], (3, 4), is_depot=True)
    answers = {
        "safe": lambda tablet: tablet.one("SELECT siding.is_safe()"),
        "reached": lambda tablet: tablet.one("SELECT siding.reached_depot()"),
        "delivered": lambda tablet: office.proc.poll() is None and office.one(
            "SELECT bool_or(delivered_through > %s) FROM siding.nodes WHERE name = 'delivered' AND shut_out IS NULL", [written]),
    }
    tablets = {key: clock.add(name, [east], (3,)) for key, name in enumerate(rng.sample(sorted(answers), 3))}
    office.run([work(key) for key in tablets])
    f.settle()
    for key, tablet in tablets.items():
        leave(tablet, east)
        tablet.rows("UPDATE visits SET note = 'late' WHERE id = %s", [key])
        written = tablet.one("SELECT now()")
        office.rows("SELECT siding.revoke(%s)", [tablet.name])
    for _ in range(2):
        clock.pass_days(rng.randint(35, 42))
        clock.age(office, east)
    office.stop()
    for tablet in tablets.values():
        tablet.invite = east.one("SELECT siding.create_invite(ARRAY['3'])")
        tablet.heal(), tablet.stop(), tablet.start()

    def destroy_those_that_may_be():
        for key, tablet in list(tablets.items()):
            if answers[tablet.name](tablet):
                tablets.pop(key).kill()
        return not tablets
    until(destroy_those_that_may_be, rng.uniform(5, 8), 0.05)
    # The office hears of them only through their depot at first.
    for tablet in tablets.values():
        tablet.cut()
    office.start()
    east.rows("SELECT siding.sync_now()")
    until(destroy_those_that_may_be, rng.uniform(6, 8), 0.05)
    for tablet in tablets.values():
        tablet.heal()
        tablet.rows("SELECT siding.sync_now()")
    f.require(until(lambda: back_up(f, office) or destroy_those_that_may_be(), PATIENCE, 1), f"answers: {[(it.name, errors(it)) for it in tablets.values()]}")
    until(lambda: office.one("SELECT count(note) FROM visits") == 3, 15)
    f.expect((kept := office.one("SELECT count(note) FROM visits")) == 3, f"no-loss: the office has {kept} of 3 late edits")
