"""Steps that the cases of ageing share. All nodes of a case read one clock, which it moves on by days."""
import datetime
import glob
import os

import fleet
from rig import Skip, answer, until
from steps_sync import back_up

SCHEMA = ["CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL, note text)",
          "CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, asset int REFERENCES assets, at timestamptz DEFAULT now(), note text)",
          "CREATE TABLE readings (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits ON DELETE CASCADE, note text)",
          "CREATE TABLE exams (id int PRIMARY KEY, asset int NOT NULL REFERENCES assets ON DELETE CASCADE, at timestamptz DEFAULT now(), note text)",
          "SELECT siding.set_scope_column('assets', 'region')", "SELECT siding.set_scope_column('visits', 'region')",
          "SELECT siding.set_scope_parent('readings', 'visit')", "SELECT siding.set_scope_parent('exams', 'asset')",
          "INSERT INTO assets VALUES (3, 3), (4, 4)"]
RULES = [f"SELECT siding.set_retention('{table}', keep => interval '21 days', time_column => 'at')" for table in ("visits", "exams")]
ROWS = "SELECT (SELECT array_agg(id ORDER BY id) FROM visits), (SELECT array_agg(id ORDER BY id) FROM readings), (SELECT array_agg(id ORDER BY id) FROM exams)"


def work(key, region=3):
    """One transaction in a region and in its period."""
    return (f"INSERT INTO visits (id, region, asset) VALUES ({key}, {region}, {region}); INSERT INTO readings VALUES ({key}, {key}); "
            f"INSERT INTO exams (id, asset) VALUES ({key}, {region}); UPDATE assets SET note = '{key}' WHERE id = {region}")


def having(*keys):
    """What ROWS gives on a node that has the work with these keys."""
    return [("{" + ",".join(map(str, keys)) + "}" if keys else None,) * 3]


class Calendar:
    """The clock of the nodes that it adds. It starts on a Wednesday at noon."""

    def __init__(self, f):
        library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not library:
            raise Skip("libfaketime is not installed")
        self.f, self.file = f, f.dir / "faketime"
        self.env = {"LD_PRELOAD": library[0], "FAKETIME_TIMESTAMP_FILE": str(self.file), "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        today = datetime.datetime.now(datetime.timezone.utc)
        wednesday = today.replace(hour=12, minute=0) + datetime.timedelta(days=9 - today.weekday())
        self.ahead = int((wednesday - today).total_seconds())
        self.pass_days(0)

    def now(self):
        return datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=self.ahead)

    def running(self):
        return [node for node in self.f.nodes if node.proc and node.proc.poll() is None]

    def set_ahead(self, days):
        """A running node sees it within a second."""
        self.ahead += days * 86400
        self.file.with_suffix(".new").write_text(f"+{self.ahead}\n")
        os.replace(self.file.with_suffix(".new"), self.file)

    def pass_days(self, days):
        self.set_ahead(days)
        then = self.now() - datetime.timedelta(hours=1)
        for node in self.running():
            self.f.require(until(lambda node=node: node.one("SELECT now()") > then, 30, 0.05), f"set-up: the clock of {node.name} stands")

    def add(self, name, peers=(), scopes=None, inviter=None, is_depot=False, listens=False, previous=False):
        node = self.f.add(name, peers, scopes, start=False, previous=previous)
        node.env = self.env
        if is_depot or listens:
            node.sync_port = fleet.free_port()
        if peers:
            terms = f"ARRAY{[str(scope) for scope in scopes]}, may_invite => {is_depot}" if scopes else ""
            node.invite = (inviter or peers[0]).one(f"SELECT siding.create_invite({terms})")
        return node.start()

    def office(self, *statements):
        office = self.add("office")
        office.run(statements)
        return office

    def age(self, office, *others, backs_up=True):
        """The head office takes every step that is due, and the others are in touch throughout."""
        for _ in range(2):
            others and self.f.sync(*others)
            backs_up and back_up(self.f, office)
            office.rows("SELECT siding.age_now()")
            others and self.f.sync(*others)
            for node in others:
                node.rows("SELECT siding.age_now()")


def states(node, region=3):
    """Those of its periods, the oldest first, each with what it waits for."""
    return answer(node, f"SELECT state, waiting_for FROM siding.periods WHERE region = '{region}' ORDER BY leaves_on")
