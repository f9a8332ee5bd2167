"""What `years.py` expects of Harrowgate's tables: every cell as text, and which rows the tablets must have."""
import datetime
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

import psycopg
from fleet import Node, connect

KEEP = datetime.timedelta(days=21)
LONG_KEEPS = {"vehicle_checks": datetime.timedelta(weeks=52), "calibrations": datetime.timedelta(weeks=104)}
# A row leaves within three weeks, or a quarter more if it was kept. The head office steps once a week here, and a lost tablet delays it by two.
LONGEST_STAY = datetime.timedelta(weeks=19)
OPEN = "status <> 'closed'"
RULES = {"shifts": ("started_at", None), "incidents": ("happened_at", None), "vehicle_checks": ("checked_at", None),
         "calibrations": ("calibrated_at", None), "possessions": ("taken_at", None), "speed_restrictions": ("imposed_at", None),
         "inspections": ("started_at", None), "asset_examinations": ("examined_at", None), "rail_temperatures": ("taken_at", None),
         "vegetation_surveys": ("surveyed_at", None), "stock_movements": ("moved_at", None), "purchase_orders": ("ordered_at", None),
         "defects": ("found_at", OPEN), "work_orders": ("due_on", OPEN)}
NULL = "\\N"

Row = dict[str, str]
Key = tuple[str, str]


@dataclass
class Table:
    name: str
    types: dict[str, str] = field(default_factory=dict)
    references: dict[str, str] = field(default_factory=dict)
    scope_parent: str | None = None
    # The table whose rule its rows leave by.
    leader: str | None = None
    rows: dict[str, Row] = field(default_factory=dict)


def lab(siding: str, *words: object) -> str:
    return subprocess.run([str(Path(siding).with_name("siding-lab")), *map(str, words)], check=True, capture_output=True, text=True).stdout


def read(conn: psycopg.Connection, table: Table) -> dict[str, Row]:
    with conn.cursor().copy(f"COPY {table.name} ({', '.join(table.types)}) TO STDOUT") as copy:
        lines = b"".join(copy).decode().splitlines()
    rows = [dict(zip(table.types, line.split("\t"))) for line in lines]
    keyed = {row["id"]: row for row in rows}
    assert len(keyed) == len(rows), f"{table.name} has a key twice"
    return keyed


def time_of(text: str) -> datetime.datetime:
    return datetime.datetime.fromisoformat(text).replace(tzinfo=datetime.timezone.utc)


class Model:
    def __init__(self, office: Node, now: datetime.datetime) -> None:
        """Starts from the rows that the lab has loaded into `office`."""
        self.tables: dict[str, Table] = {}
        schema = lab(office.binary, "schema")
        for name, columns in re.findall(r"CREATE TABLE (\w+) \((.*)\);", schema):
            table = self.tables[name] = Table(name)
            for column, kind, rest in (re.match(r"(\w+) (\w+)(.*)", it).groups() for it in re.split(r", (?=[a-z])", columns)):
                table.types[column] = kind
                if target := re.search(r"REFERENCES (\w+)", rest):
                    table.references[column] = target[1]
        for name, column in re.findall(r"set_scope_parent\('(\w+)', '(\w+)'\)", schema):
            self.tables[name].scope_parent = column
        self.regions: dict[Key, str | None] = {}
        # The rows that tablets may have, of the tables that age, each with when it was last needed.
        self.needed_at: dict[Key, datetime.datetime] = {}
        with connect(office.port) as conn:
            for table in self.tables.values():
                parent = table.scope_parent and self.tables[table.references[table.scope_parent]]
                table.leader = table.name if table.name in RULES else parent and parent.leader
                for row in read(conn, table).values():
                    self.add(table, row, now)

    def add(self, table: Table, row: Row, now: datetime.datetime) -> None:
        table.rows[row["id"]] = row
        parent = table.scope_parent
        self.regions[table.name, row["id"]] = self.regions[table.references[parent], row[parent]] if parent else row.get("region_id")
        if table.leader:
            self.needed_at[table.name, row["id"]] = now

    def remove(self, table: Table, key: str) -> None:
        del table.rows[key], self.needed_at[table.name, key]

    def leader_of(self, name: str, key: str) -> Key:
        while name not in RULES:
            table = self.tables[name]
            name, key = table.references[table.scope_parent], table.rows[key][table.scope_parent]
        return name, key

    def needed(self, now: datetime.datetime) -> set[Key]:
        """The rows of the tables that age which must be on their tablets. It forgets those that must have left."""
        families: dict[Key, list[Key]] = {}
        for key in self.needed_at:
            families.setdefault(self.leader_of(*key), []).append(key)

        def stays(name: str, key: str) -> bool:
            (column, unless), row = RULES[name], self.tables[name].rows[key]
            return bool(unless and row["status"] != "closed") or time_of(row[column]) > now - LONG_KEEPS.get(name, KEEP)
        queue, needed = [leader for leader in families if stays(*leader)], set()
        while queue:
            for name, key in families.pop(queue.pop(), ()):
                needed.add((name, key))
                table = self.tables[name]
                targets = [(target, table.rows[key][column]) for column, target in table.references.items() if self.tables[target].leader]
                queue += [self.leader_of(*target) for target in targets]
        self.needed_at.update(dict.fromkeys(needed, now))
        # What a kept row refers to can stay for a quarter after that has left, and the chains here have three rules.
        self.needed_at = {key: at for key, at in self.needed_at.items() if at > now - 2 * LONGEST_STAY}
        return needed

    def faults(self, node: Node, regions: set[str], needed: set[Key] | None, may_stay: bool) -> tuple[list[object], int]:
        """What is wrong on `node`, and how many rows it has. It must have the `needed` rows of its `regions`, or all. Long aged rows `may_stay`."""
        faults: list[object] = []
        count, held = 0, regions | {None}
        with connect(node.port) as conn, conn.transaction():
            conn.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            for name, table in self.tables.items():
                shown = read(conn, table)
                count += len(shown)
                for key, row in shown.items():
                    if table.rows.get(key) != row:
                        faults.append(("wrong", name, row, table.rows.get(key)))
                    elif self.regions[name, key] not in held or (table.leader and not may_stay and (name, key) not in self.needed_at):
                        faults.append(("left over", name, row))
                wanted = table.rows if needed is None or not table.leader else [key for of, key in needed if of == name]
                faults += [("missing", name, table.rows[key]) for key in wanted if key not in shown and self.regions[name, key] in held]
        return faults, count
