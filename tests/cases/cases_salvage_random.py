"""Random damage on a node that has collected deletes. It is salvaged alone, and then meets the fleet again."""
import random
import time

from rig import also_beside, answer, case, listed, until
from steps_store import READINGS, flip, insert, salvage
from steps_sync import listening

FLAGS = ["--collect-every-ms", "100"]
IDS = "SELECT id FROM readings"


def harm(rng, node):
    """Up to three files are spoilt, cut short or lost."""
    done = []
    for kind in rng.sample(["log", "log", "sst", "sst", "seg", "seg"], rng.choice([1, 2, 3])):
        if files := [path for path in sorted((node.dir / "rows").glob(f"*.{kind}")) if path.stat().st_size]:
            path, how = rng.choice(files), rng.choice(["flip", "cut", "lose"])
            data = path.read_bytes()
            at = rng.randrange(max(1, len(data.rstrip(b"\0"))))
            flip(path, at) if how == "flip" else path.write_bytes(data[:at]) if how == "cut" else path.unlink()
            done.append(f"{how} {path.name}")
    return done


def collects(f):
    def is_done():
        return not any(node.one("SELECT sum(tombstones) FROM siding.collection") for node in f.nodes)
    return until(is_done, 60, 0.3)


def salvage_after_collections(f, has_previous):
    rng = random.Random(f.opts.seed)
    office = f.add("office", flags=FLAGS, previous=has_previous)
    office.run([*READINGS, insert(1, 3000)])
    author = listening(f, "author", [office], (1,))
    author.stop()
    author.flags = FLAGS
    author.start()
    mate = f.add("mate", [office, author], (1,), FLAGS, previous=has_previous)
    depot = f.add("depot", [office], flags=FLAGS)
    for number in range(1, 4):
        victim, first = rng.choice([author, author, depot]), number * 10_000
        for part in range(4):
            rng.choice(f.nodes).rows(insert(first + 1000 * part, first + 1000 * part + rng.choice([20, 900])))
            f.settle()
            rng.choice(f.nodes).rows(f"DELETE FROM readings WHERE id % {rng.choice([7, 97])} = {rng.randrange(7)}")
            if rng.random() < 0.3:
                victim.stop()
                victim.start()
        f.settle()
        f.require(collects(f), f"collects: not in round {number}")
        delivered, entries = {row[0] for row in office.rows(IDS)}, listed(office)
        victim.cut(), mate.links["office"].cut()
        if victim is author and rng.random() < 0.6:
            # The crew shares work that no depot has.
            rng.choice([author, mate]).rows(insert(first + 6000, first + 7999))
            f.require(f.agree([author, mate], ["SELECT count(*) FROM readings"]), "set-up: the crew does not sync")
            delivered |= set(range(first + 6000, first + 8000))
        mate.cut()
        victim.run([insert(first + 5000, first + 5009)] * rng.randrange(2))
        unsent = {row[0] for row in victim.rows(IDS)} - delivered
        victim.kill()
        done = harm(rng, victim)
        salvage(f, victim)
        # If it has lost its own enrolment, it answers only once it has met a peer.
        victim.start(wait=False)
        if not until(victim.usable, 3):
            f.note(victim.name, "waits after", done, str(victim.refusal).splitlines()[-1])
        for node in rng.sample([victim, mate], 2):
            node.heal()
            node.state("SELECT siding.sync_now()")
            time.sleep(rng.random())
        victim.ready().rows(insert(-number, -number))
        f.require(f.sync(), f"syncs: not after {done} on {victim.name}")
        f.require(f.agree(f.nodes, ["SELECT count(*), sum(id) FROM readings", "SELECT siding.fingerprint('1')"]), f"identical: not after {done}")
        found = {row[0] for row in office.rows(IDS)} - {-number}
        f.note(victim.name, done, len(unsent - found), "unsent rows are lost, and", len(listed(office)), "entries listed")
        f.expect(delivered <= found, f"kept: {len(delivered - found)} rows that a peer had are gone after {done}")
        f.expect(found <= delivered | unsent, f"stay-deleted: {len(found - delivered - unsent)} rows are back after {done}")
        f.expect(unsent <= found or listed(office) != entries, f"kept-or-listed: not after {done}")
        f.expect(until(lambda: author.one("SELECT siding.reached_depot()"), 20), f"delivered: {answer(author, 'TABLE siding.unsynced')}")
    f.add("new", [office], (1,), FLAGS)
    f.agree(f.nodes, ["SELECT count(*), sum(id) FROM readings", "SELECT siding.fingerprint('1')"])
    f.expect(until(lambda: author.one("SELECT siding.is_safe()"), 20), "safe: the author's rows never are")


@case("held")
def salvage_after_collections_loses_and_revives_nothing(f):
    salvage_after_collections(f, has_previous=False)


@also_beside("0.6.0")
@case("held")
def salvage_after_collections_loses_and_revives_nothing_beside_the_previous_release(f):
    salvage_after_collections(f, has_previous=True)
