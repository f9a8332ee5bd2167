"""What each earlier release has stored opens whole. tests/releases/README.md tells of the saved fleets."""
import json
import os
import shutil
import subprocess
import tarfile
import time
import uuid
from pathlib import Path

from rig import LAN, Skip, answer, by_hand, case, errors, now, skewed, until
from steps_security import attempt, log_in, make_code_anew
from steps_store import log
from steps_upgrades import answers, build, has_attachments, join, lay_out, summary

RELEASES = Path(__file__).parent.parent / "releases"
HOUR, YEAR = 3600, 366 * 86400


def converted_id(old):
    """Today's `_row_id` of a defect that 0.1.0 inserted, but for the last six digits."""
    digits = old.replace("-", "")
    return str(uuid.UUID(f"{digits[:18]}{int(digits[24:], 16) | 1 << 31:08x}000000"))[:-6]


def as_of_today(release, stage, name, sql, lines):
    """What a node must answer now, if it answered `lines` in that release. The stage is `apart` or `synced`.

    Every difference belongs here, with its reason, and under "Upgrade steps" in CHANGELOG.md.
    """
    if release == "0.2.0" and "siding.conflicts" in sql:
        # Since 0.3.0, a value is listed if its column's type lost to another node's.
        return sorted([*lines, 'schema|crews|NULL|{"id": 1, "van": null, "name": "north", "size": 4}|head'])
    if release in ("0.1.0", "0.2.0") and "column_default" in sql:
        # Since 0.6.0, a function that one of these dropped in a fork is kept for the other branch's default.
        return sorted(line.replace("public.three()", "three()") for line in lines)
    if release == "0.1.0" and "_row_id" in sql:
        # Since 0.2.0, an id names the scope of its insert.
        return sorted(f"{key}|{converted_id(row_id)}" for key, row_id in (line.split("|") for line in lines))
    if name == "regional" and "reached_depot" in sql:
        # Since 0.4.0, a regional depot's own disk counts, as a full depot's does.
        return [line.replace("|f", "|t") for line in lines]
    return lines


class Upgraded:
    """The fleet that a release has built, and a record of what its nodes answered in that release."""

    def __init__(self, f, release, nodes, record):
        self.f, self.release, self.nodes, self.record = f, release, nodes, record

    def summary(self, node, sql):
        lines = summary(node, sql)
        return [line[:-6] for line in lines] if self.release == "0.1.0" and "_row_id" in sql else lines

    def expect(self, stage, nodes=None, only=("",)):
        """Compares the answers to the queries that have one of the words in `only`."""
        end = now() + 60
        for node in nodes or self.nodes.values():
            name = node.name
            for sql, lines in self.record[stage][name].items():
                # 0.1.0 had no `siding.rules`.
                if not any(words in sql for words in only) or (self.release == "0.1.0" and "siding.rules" in sql):
                    continue
                wanted = as_of_today(self.release, stage, name, sql, lines)
                if not until(lambda: self.summary(node, sql) == wanted, end - now() if stage == "synced" else 0, 0.5):
                    got = self.summary(node, sql)
                    lacks, extra = [it for it in wanted if it not in got], [it for it in got if it not in wanted]
                    self.f.expect(False, f"{stage}-{name}: {sql[:70]} lacks {lacks[:3]} and has {extra[:3]}")

    def bring_back(self):
        for node in self.nodes.values():
            node.heal(LAN)
            node.rows("SELECT siding.sync_now()")
        self.f.require(self.f.sync(), f"delivers: the head office says {errors(self.nodes['head'])}")

    def sync(self):
        self.bring_back()
        self.end_the_roll_call()
        self.expect("synced")

    def end_the_roll_call(self):
        """Late inserts into a table that has been given scopes wait for every member, and one was destroyed. Nothing else may wait for it."""
        f, head = self.f, self.nodes["head"]
        queries = {sql for answered in self.record["synced"].values() for sql in answered if "siding.rules" not in sql}
        self.expect("synced", [head, self.nodes["second"]], queries)
        # Every tablet has those rows meanwhile, and lists the late survey if it lacks its bridge.
        self.expect("synced", only=[sql for sql in queries if not any(it in sql for it in ("bridges", "surveys", "siding.conflicts"))])
        awaited = "SELECT DISTINCT value FROM siding.rules WHERE rule = 'awaits' AND value <> 'gone'"
        f.expect(until(lambda: not head.rows(awaited), 60), f"roll-call: the head office awaits {head.rows(awaited)}")
        state = head.state("BEGIN; UPDATE bridges SET state = 'closed?' WHERE id < 20; ROLLBACK")
        f.expect(state is None, f"not-frozen: an update of rows that the old release had scoped gives {state}")
        head.rows("SELECT siding.revoke('gone')")

    def goes_on(self):
        """What the old release has set up still does its work."""
        f, head, north = self.f, self.nodes["head"], self.nodes["north"]
        for node in (head, north):
            f.expect((lost := answer(node, "SELECT row_data FROM siding.lost_updates")) == [], f"goes-on: old writes are listed as lost: {lost}")
            with log_in(node, "report", "report") as report:
                f.expect(attempt(report, "CALL note(30)") == "42501", f"logins: a reader writes on {node.name}")
                f.expect(report.execute("SHOW statement_timeout").fetchone() == ("88s",), f"logins: a setting is lost on {node.name}")
        with log_in(north, "app", "app") as app:
            app.execute("INSERT INTO defects (id, region, severity) VALUES (70, 1, 'high'); INSERT INTO readings (defect) VALUES (70)")
            app.execute("INSERT INTO checks VALUES (3); UPDATE bridges SET state = 'upgraded' WHERE id = 6")
        self.nodes["borrower"].rows("INSERT INTO kinds (name) VALUES ('upgraded')")
        make_code_anew(head)
        head.run(["SELECT siding.settle(id, true) FROM siding.in_doubt", "INSERT INTO checks VALUES (4)",
                  "INSERT INTO depot.samples DEFAULT VALUES", "INSERT INTO readings (defect) VALUES (9)",
                  "UPDATE defects SET region = 1 WHERE id = 7", "UPDATE bridges SET region = 1 WHERE id = 7"])
        f.expect(head.state("INSERT INTO depot.samples (urgency) VALUES ('low')") == "23514", "goes-on: a domain's check is lost")
        f.sync()
        head.rows("ALTER TABLE notes ADD seen bool")
        self.nodes["second"].rows("CREATE TABLE borrowed ()")
        f.sync()
        for sql, wanted in [
            ("SELECT count(*) FROM audit WHERE what = 'grave 70'", "1"),
            ("SELECT count(*) FROM checks WHERE crew = 'north crew' AND stamp = 'checked ' || id", "4"),
            ("SELECT count(*) FROM defects WHERE id IN (7, 90, 91)", "3"),
            ("SELECT count(*) FROM bridges WHERE id = 7 OR state = 'upgraded'", "2"),
            ("SELECT count(DISTINCT id) + count(DISTINCT ticket) FROM depot.samples WHERE verdict = 'very high' AND mph = 60", "4"),
            ("SELECT count(DISTINCT id) FROM kinds", "3"),
            ("SELECT count(*) - count(DISTINCT id) FROM readings", "0"),
            ("SELECT count(seen) FROM notes", "0"),
        ]:
            for node in (head, north):
                f.expect((got := answer(node, sql)) == [(wanted,)], f"goes-on: {sql} gives {got} on {node.name}")
        north.cut()
        for node in (north, head):
            node.rows(f"UPDATE bridges SET state = '{node.name}' WHERE id = 7")
        north.heal(LAN)
        f.sync()
        got = answer(north, "SELECT row_data->>'state' FROM siding.lost_updates")
        f.expect(got == [("north",)], f"old-cells: a race over an old value lists {got}")


class Saved(Upgraded):
    """A release's saved fleet, unpacked and cut off. Its nodes' clocks show `age` seconds after the saving, whatever the date is."""

    def __init__(self, f, release, age=HOUR, lay_out=lay_out, file=None):
        with tarfile.open(file or RELEASES / f"{release}.tar.xz") as archive:
            archive.extractall(f.dir)
        super().__init__(f, release, lay_out(f), json.loads((f.dir / "answers.json").read_text()))
        self.env = skewed(round(self.record["saved_at"] + age - time.time()))
        for node in self.nodes.values():
            node.env = self.env
            node.cut()

    def restore(self, node, file):
        shutil.rmtree(node.dir, ignore_errors=True)
        done = subprocess.run([self.f.opts.bin, "restore", "--data", node.dir, self.f.dir / file],
                              env={**os.environ, **self.env}, capture_output=True, text=True)
        self.f.require(done.returncode == 0, f"restores: {file}: {done.stderr}")

    def restore_backups(self):
        for name in ("head", "north"):
            self.restore(self.nodes[name], f"{name}.backup")

    def start(self):
        for node in [node.start(wait=False) for node in self.nodes.values()]:
            node.ready()

    def check(self):
        self.start()
        self.expect("apart")
        self.sync()
        self.goes_on()


def backups_and_seeds(f, release):
    saved = Saved(f, release)
    saved.restore_backups()
    saved.check()
    start_from_seeds(f, saved)


def start_from_seeds(f, saved):
    head, north = saved.nodes["head"], saved.nodes["north"]
    for name, scopes, like in [("all", None, head), ("one", (1,), north)]:
        node = f.add(name, [head], scopes, start=False)
        node.env = saved.env
        saved.restore(node, f"{name}.seed")
        join(node)
        f.agree([like, node], [f"SELECT * FROM {table} t ORDER BY t::text" for table in ("defects", "notes", "bridges", "parts", "worst")])


@case("held")
def folders_of_0_3_0(f):
    """Every node of a fleet of 0.3.0 answers as it did, and the fleet then syncs to what 0.3.0 would have come to."""
    Saved(f, "0.3.0").check()


@case("held")
def folders_of_0_3_0_a_year_on(f):
    """The same, if they have lain for a year."""
    Saved(f, "0.3.0", YEAR).check()


@case("held")
def backups_and_seeds_of_0_3_0(f):
    """The same with a depot and a tablet that come from backups. New nodes then start from seeds."""
    backups_and_seeds(f, "0.3.0")


@case("held")
def folders_of_0_2_0(f):
    """Every node of a fleet of 0.2.0 answers as it did, and the fleet then syncs to what 0.2.0 would have come to."""
    Saved(f, "0.2.0").check()


@case("held")
def backups_and_seeds_of_0_2_0(f):
    """The same with a depot and a tablet that come from backups. New nodes then start from seeds."""
    backups_and_seeds(f, "0.2.0")


@case("promise", "UPGRADE-1")
def folders_of_0_1_0(f):
    """Every node of a fleet of 0.1.0 converts its folder alone and answers as it did, and the fleet then syncs."""
    Saved(f, "0.1.0").check()
    for node in f.nodes:
        f.expect("repairing" not in log(node), f"agree: {node.name} has converted a row otherwise than its peer")


@case("promise", "UPGRADE-1")
def backups_and_seeds_of_0_1_0(f):
    """The same with a depot and a tablet that come from backups. New nodes then start from seeds."""
    backups_and_seeds(f, "0.1.0")


@by_hand("it writes a saved fleet, and scripts/releases runs it")
@case("held")
def save_release(f):
    """Builds a fleet with --bin, and writes its folders, backups, seeds and answers to the file that SAVE_TO names."""
    if "SAVE_TO" not in os.environ:
        raise Skip("SAVE_TO is not set")
    nodes = build(f)
    save(f, nodes, answers, back_up_and_seed(f, nodes), os.environ["SAVE_TO"])


def back_up_and_seed(f, nodes):
    """Gives a new directory with two backups and two seeds."""
    out = f.dir / "out"
    out.mkdir()
    one_file = ["--one-file"] * has_attachments(nodes["north"])
    for command, name, file, *flags in [("backup", "head", "head.backup"), ("backup", "north", "north.backup", *one_file),
                                        ("seed", "head", "all.seed"), ("seed", "head", "one.seed", "--scopes", "1")]:
        subprocess.run([f.opts.bin, command, "--data", nodes[name].dir, out / file, *flags], check=True, capture_output=True)
    return out


def save(f, nodes, answers, out, file):
    """Adds the folders of these nodes, which are cut off, and their `answers` to the directory `out`, and packs that into `file`."""
    record = {"apart": answers(nodes), "saved_at": time.time()}
    for name, node in nodes.items():
        node.kill() if name == "crashed" else node.stop()
        shutil.copytree(node.dir, out / name, ignore=shutil.ignore_patterns("*.sock", "LOG", "LOG.old.*"))

    # The release itself shows what the fleet must come to.
    for node in nodes.values():
        node.heal(LAN)
        node.start()
    while f.sync() and record.get("synced") != (latest := answers(nodes)):
        record["synced"] = latest
        time.sleep(6)
    (out / "answers.json").write_text(json.dumps(record, indent=1))
    with tarfile.open(file, "w:xz") as archive:
        for path in sorted(out.iterdir()):
            archive.add(path, path.name)
