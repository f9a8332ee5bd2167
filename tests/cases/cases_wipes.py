"""A fault run for one promise: a crew may wipe its tablet at the moment when siding.reached_depot() is true (D7).

    near -----------.
      |              >-- shaky --- sound        `shaky` is the depot that is restored, lost or revoked.
    far -- regional '                           `near` and `regional` also call `sound`, when the run lets them.

Every node writes all the time. In each round only `shaky` gets a tablet's work, and then meets its fate. Once the tablet has
heard of that, it is destroyed as soon as it says true. Whoever else could still deliver its work is killed with it.
"""
import itertools
import random
import shutil
import threading
from collections import Counter
from contextlib import contextmanager

import psycopg

from cases_delivery import SCHEMA, add_hub, back_up, restore
from steps_photos import delivered, digest, jpeg, read
from rig import LAN, Profile, by_hand, case, connect, errors, until

FATES = ["unharmed", "restored", "lost", "revoked"]
PHOTO_BYTES = 100_000
# These only bound a failure.
PATIENCE = 90
# Word of a restore passes a regional depot apart from the rows, and no query shows that it has come.
WORD_OF_A_RESTORE_SECONDS = 1


class Writer:
    """Keeps committing on one node, each time in one region, and knows what was acknowledged."""

    def __init__(self, node, keys, seed):
        self.node, self.keys, self.rng = node, keys, random.Random(f"{seed} {node.name}")
        self.rows, self.photos, self.turn, self.is_over = set(), set(), threading.Lock(), threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        while not self.is_over.wait(self.rng.uniform(0, 0.3)):
            with self.turn:
                try:
                    self.commit(has_photo=False)
                except psycopg.Error:
                    pass  # Its node is down, or a merge has won a row.

    def commit(self, has_photo):
        keys = [next(self.keys) for _ in range(self.rng.choice([1, 5, 50]))]
        region = self.rng.choice(self.node.scopes or (1, 2))
        with connect(self.node.port) as conn, conn.transaction():
            conn.execute("INSERT INTO photos (id, region) SELECT unnest(%s::int[]), %s", [keys, region])
            if has_photo:
                conn.execute("UPDATE photos SET jpeg = %b WHERE id = %s", [jpeg(keys[0], PHOTO_BYTES), keys[0]])
            else:
                conn.execute("UPDATE photos SET note = %s WHERE id = %s", [str(keys[0]), -region])
        self.rows.update(keys)
        self.photos.update(keys[:has_photo])


class Wipes:
    def __init__(self, f):
        self.f, self.rng, self.keys, self.counts = f, random.Random(f.opts.seed), itertools.count(1), Counter()
        self.sound = f.add("sound")
        self.sound.run([*SCHEMA, "INSERT INTO photos (id, region) VALUES (-1, 1), (-2, 2)"])
        self.shaky = f.add("shaky", [self.sound])
        self.regional = add_hub(f, "regional", self.sound, [self.sound, self.shaky], (1, 2))
        self.near = f.add("near", [self.sound, self.shaky], (1,))
        self.far = add_hub(f, "far", self.sound, [self.regional], (1,))
        f.settle()
        self.writers = {node: Writer(node, self.keys, f.opts.seed) for node in f.nodes}

    def wait(self, what, is_true):
        if not until(is_true, PATIENCE, 0.005):
            self.f.require(False, f"{what}: not after {PATIENCE} s; {[(n.name, errors(n)) for n in self.f.nodes]}")

    @contextmanager
    def only_shaky_in_reach(self, caller):
        """`caller` is the tablet, or its regional depot."""
        bystander = self.near if caller is self.regional else self.regional
        for link in self.shaky.links["sound"], caller.links["sound"], bystander.links["shaky"]:
            link.cut()
        yield bystander
        for node in self.f.nodes:
            node.heal(LAN)

    def round(self, tablet, fate):
        writer, caller = self.writers[tablet], self.regional if tablet is self.far else tablet
        if fate == "restored":
            back_up(self.f, self.shaky)
        with self.only_shaky_in_reach(caller) as bystander, writer.turn:
            for _ in range(self.rng.randint(1, 4)):
                writer.commit(has_photo=True)
            self.wait("delivers", lambda: delivered(tablet))
            # On a slow link, an answer that comes too early is well ahead of the work.
            for link in caller.links["sound"], caller.links["shaky"]:
                link.heal(Profile(self.rng.choice([2, 5, 20]), self.rng.choice([5, 50, 150]), 0))
            caller.links["sound"].cut()
            getattr(self, f"have_it_{fate}")(tablet, caller)
            self.counts["false on hearing"] += not delivered(tablet)
            if self.rng.random() < 0.3:
                writer.commit(has_photo=True)
            self.wait("delivers again", lambda: delivered(tablet))
            for node in tablet, self.regional:
                node.kill()
            bystander.cut()
            shutil.rmtree(tablet.dir)
            depots = [self.sound] if fate == "revoked" else [self.sound, self.shaky]
            self.depots_have(depots, writer, f"{tablet.name} said true with its depot {fate}")
        self.counts[f"{tablet.name} {fate}"] += 1
        if fate == "revoked":
            self.shaky.enrol()
        self.regional.start()
        tablet.enrol()
        self.f.sync(seconds=PATIENCE)
        # The next round may take the shaky depot's copies.
        self.wait("copies", lambda: not self.photos_lacking(self.sound, writer))

    def have_it_unharmed(self, tablet, caller):
        pass

    def have_it_restored(self, tablet, caller):
        restore(self.f, self.shaky)
        key = next(self.keys)
        self.shaky.rows(f"INSERT INTO photos (id, region) VALUES ({key}, 1)")
        self.wait("hears", lambda: tablet.rows(f"SELECT 1 FROM photos WHERE id = {key}"))
        if tablet is self.far:
            until(lambda: not delivered(tablet), WORD_OF_A_RESTORE_SECONDS, 0.005)

    def have_it_lost(self, tablet, caller):
        """It joins again under its name, with an empty folder, and nobody revokes its old key."""
        key = self.shaky.one("SELECT key FROM siding.nodes WHERE is_local")
        self.shaky.kill()
        self.shaky.heal()
        self.shaky.enrol()
        successor = self.shaky.one("SELECT key FROM siding.nodes WHERE is_local")
        self.f.require(successor != key, "set-up: the depot has kept its key")
        self.wait("hears", lambda: tablet.rows("SELECT 1 FROM siding.nodes WHERE key = %s", [successor]))

    def have_it_revoked(self, tablet, caller):
        key = self.shaky.one("SELECT key FROM siding.nodes WHERE is_local")
        self.shaky.kill()
        self.sound.rows("SELECT siding.revoke(%s, force => true)", [key])
        caller.links["sound"].heal()
        self.wait("hears", lambda: tablet.one("SELECT shut_out IS NOT NULL FROM siding.nodes WHERE key = %s", [key]))

    def photos_lacking(self, depot, writer):
        local = depot.rows("SELECT id FROM photos JOIN siding.attachments a ON a.row_id::text = _row_id::text WHERE is_local")
        return writer.photos - {key for key, in local}

    def depots_have(self, depots, writer, when):
        rows, photos = set(writer.rows), set(writer.photos)
        for depot in depots:
            photos &= self.photos_lacking(depot, writer)
            rows -= {key for key, in depot.rows("SELECT id FROM photos")}
        self.f.require(not rows and not photos, f"reached_depot: {when}, and no depot had {len(rows)} rows and the photographs {photos}")

    def finish(self):
        for writer in self.writers.values():
            writer.is_over.set()
            writer.thread.join()
        self.f.agree(self.f.nodes, ["SELECT id, note FROM photos WHERE region = 1 ORDER BY id"])
        for writer in self.writers[self.near], self.writers[self.far]:
            self.depots_have([self.sound], writer, "the run has ended")
            spoilt = [key for key in writer.photos if read(self.sound, key) != digest(key, PHOTO_BYTES)]
            self.f.expect(not spoilt, f"photographs: {spoilt} cannot be read")
            self.counts.update(rows=len(writer.rows), photographs=len(writer.photos))
        self.f.note(dict(self.counts))


@by_hand("it is meant to be run with many seeds")
@case("held")
def tablets_are_wiped_under_load(f):
    """A tablet is destroyed when it says true, after each fate of its depot, with and without a regional depot in between."""
    run = Wipes(f)
    rounds = [*itertools.product([run.near, run.far], FATES)]
    run.rng.shuffle(rounds)
    for tablet, fate in rounds:
        run.round(tablet, fate)
    run.finish()
