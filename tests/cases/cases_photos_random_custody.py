"""Photographs are taken, moved, replaced, deleted and put back at random, while links fail and tablets are wiped.

Custody follows the file: whatever a depot's history could put back has its bytes on a keeper, although every tablet is wiped as
soon as it says that it is safe. The seed picks the keepers, of which there are up to three.
"""
import collections
import random
import time

import psycopg
from fleet import free_port
from rig import answer, case, listed, until
from steps_photos import ATTACH, PROMPT, SCOPE, TABLE, back_up, digest, files, jpeg, read, set_mode, take
from steps_region import regional, tablet_of, waits

SIZE, STEPS, REGIONS = 20_000, 250, (1, 2, 3)
WEIGHTS = {"take": 8, "move": 8, "retake": 4, "delete": 6, "undo": 4, "look": 2, "switch_mode": 2, "switch_link": 2, "pause": 3,
           "crash": 0.6, "reassign": 0.5, "back_up": 0.5, "wipe": 0.8}
DELETES = """SELECT DISTINCT ON (row_id) row_id::text, transaction_id FROM siding.history
             WHERE operation = 'delete' AND transaction_id IS NOT NULL ORDER BY row_id, written_at DESC"""
OLD_VALUES = "SELECT DISTINCT old_data -> 'jpeg' ->> 'blake3' FROM siding.history WHERE old_data -> 'jpeg' ->> 'blake3' IS NOT NULL"
# A merge has moved the row, the node has lost the scope, or the undo could not be exact.
REFUSALS = ("40001", "42501", "55000")


def is_safe(node):
    return node.one("SELECT siding.is_safe()")


class Run:
    def __init__(self, f):
        self.f, self.random, self.log = f, random.Random(f.opts.seed), []
        self.digests, self.undone, self.photos = collections.defaultdict(set), set(), 0
        self.cut, self.rows_only = set(), set()
        self.office = office = f.add("office", flags=PROMPT)
        office.run([TABLE, SCOPE, ATTACH])
        self.keepers = [office]
        for name, scopes in [("east", (1, 2)), ("west", self.random.choice([(1, 3), (2, 3), None]))][:f.opts.seed % 3]:
            depot = regional(f, name, office, scopes, [*self.keepers], PROMPT, advertises=False) if scopes else f.add(name, [office], flags=PROMPT)
            self.keepers.append(depot)
        self.flags = PROMPT + ["--attachments-mb", "0"] * self.random.randrange(2)
        self.carrier = self.add_tablet((1,), self.keepers[:2][-1])
        self.carrier.stop()
        self.carrier.sync_port = free_port()
        self.carrier.start()
        self.tablets = [self.carrier, self.add_tablet((1,), self.carrier), self.add_tablet((1, 2), self.keepers[:2][-1]), self.add_tablet((3,), self.keepers[-1])]
        f.settle()

    def add_tablet(self, scopes, peer):
        return tablet_of(self.f, f"tablet{len(self.f.nodes)}", self.office, [peer], scopes, self.flags)

    def say(self, *words):
        self.log.append(" ".join(map(str, [time.strftime("%T"), *words])))

    def new_photo(self, row=None):
        self.photos += 1
        self.digests[row or self.photos].update(digest(self.photos, SIZE))
        return self.photos

    def change(self, statement, *arguments):
        node = self.random.choice([*self.tablets, self.office])
        if rows := node.rows("SELECT id FROM photos ORDER BY id DESC LIMIT 6"):
            row, = self.random.choice(rows)
            self.say(node.name, statement, row)
            node.rows(f"{statement} WHERE id = {row}", [make(node, row) for make in arguments])

    def take(self, tablet):
        row, region = self.new_photo(), self.random.choice(tablet.scopes)
        self.say(tablet.name, "takes", row, "in", region)
        take(tablet, [row], SIZE, region)

    def move(self, _):
        self.change("UPDATE photos SET region = %s", lambda node, _: self.random.choice(node.scopes or REGIONS))

    def retake(self, _):
        self.change("UPDATE photos SET jpeg = %b", lambda _, row: jpeg(self.new_photo(row), SIZE))

    def delete(self, _):
        self.change("DELETE FROM photos")

    def deletes(self):
        return [it for it in self.office.rows(DELETES) if it[0] not in self.undone]

    def undo(self, _):
        if deletes := self.deletes():
            row, transaction = self.random.choice(deletes)
            self.undone.add(row)
            self.say("undo of", row)
            self.office.rows("SELECT siding.undo(%s)", [transaction])

    def look(self, tablet):
        if tablet not in self.cut and not self.cut & {*tablet.peers}:
            tablet.state("SET statement_timeout = 500; SELECT md5(jpeg) FROM photos ORDER BY id DESC LIMIT 2")

    def switch_mode(self, tablet):
        self.rows_only ^= {tablet}
        self.say(tablet.name, "rows only:", tablet in self.rows_only)
        set_mode(tablet, "rows" if tablet in self.rows_only else "all")

    def switch_link(self, tablet):
        self.cut ^= {tablet}
        self.say(tablet.name, "cut:", tablet in self.cut)
        (tablet.cut if tablet in self.cut else tablet.heal)()

    def pause(self, _):
        time.sleep(self.random.choice([0.1, 0.3, 0.6]))

    def crash(self, tablet):
        node = self.random.choice([tablet, tablet, *self.keepers])
        self.say(node.name, "crashes")
        node.kill()
        set_mode(node.start(), "rows" if node in self.rows_only else "all")

    def reassign(self, _):
        tablet = self.tablets[-1]
        tablet.scopes = tuple(self.random.sample(REGIONS, self.random.choice([1, 2])))
        self.say(tablet.name, "is given", tablet.scopes)
        self.office.rows("SELECT siding.set_scopes(%s, %s::text[])", [tablet.name, [*map(str, tablet.scopes)]])

    def back_up(self, _):
        self.say("backup", back_up(self.f, self.office).returncode)

    def wipe(self, tablet):
        if tablet is not self.carrier and not self.cut & {*tablet.peers} and is_safe(tablet):
            self.say(tablet.name, "is wiped")
            tablet.kill()
            self.office.rows("SELECT siding.revoke(%s)", [tablet.name])
            self.tablets[self.tablets.index(tablet)] = self.add_tablet(tablet.scopes, tablet.peers[0])

    def step(self, name):
        try:
            getattr(self, name)(self.random.choice(self.tablets))
        except psycopg.Error as error:
            self.say("refused:", error.sqlstate)
            self.f.expect(error.sqlstate in REFUSALS, f"answers: {name} gave {error}")

    def wipe_all(self):
        for tablet in self.tablets:
            tablet.heal()
            set_mode(tablet, "all")

        def are_wiped():
            back_up(self.f, self.office)
            for tablet in [it for it in reversed(self.tablets) if is_safe(it)]:
                # The carrier is its mate's only way to a depot.
                if tablet is not self.carrier or all(self.carrier not in it.peers for it in self.tablets):
                    self.say(tablet.name, "is wiped")
                    tablet.kill()
                    self.tablets.remove(tablet)
            return not self.tablets

        self.f.require(until(are_wiped, 120, 0.5), f"gets safe: {[(it.name, len(files(it)), waits(it)) for it in self.tablets]}")

    def check(self):
        f, office = self.f, self.office
        f.sync(*self.keepers)
        kept = " ".join(path.name for keeper in self.keepers for path in files(keeper))
        lost = [blake3 for blake3, in office.rows(OLD_VALUES) if blake3 not in kept]
        f.expect(not lost, f"kept: no keeper has these old values: {lost}")
        while self.deletes():
            self.undo_quietly()

        def unreadable():
            found = [(row, read(office, row)) for row, in office.rows("SELECT id FROM photos")]
            return [(row, got) for row, got in found if isinstance(got, str) or not set(got) <= self.digests[row]]

        f.expect(until(lambda: not unreadable(), 60, 1), f"readable: {unreadable()[:5]}")
        incomplete = "SELECT row_id::text FROM siding.conflicts WHERE kind = 'incomplete'"
        f.expect(until(lambda: answer(office, incomplete) == [], 60, 1), f"unlisted: {listed(office)[:5]}")
        f.note(len(self.keepers), "keepers,", self.photos, "photographs,", len(self.undone), "undos")

    def undo_quietly(self):
        try:
            self.undo(None)
        except psycopg.Error as error:
            self.f.expect(error.sqlstate in REFUSALS, f"answers: an undo gave {error}")


@case("loss")
def every_undone_row_has_its_photograph_after_safe_tablets_are_wiped(f):
    run = Run(f)
    try:
        for name in run.random.choices([*WEIGHTS], [*WEIGHTS.values()], k=STEPS):
            run.step(name)
        run.wipe_all()
        run.check()
    finally:
        (f.dir / "steps.log").write_text("\n".join(run.log))
