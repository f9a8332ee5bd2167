"""A day's work of a tablet in `years.py`: new rows in the proportions of the lab's data set, corrections, closed defects, races and sums.

It also sets times later and earlier, and writes in many periods at once.
"""
import datetime
import itertools
import random
import uuid

import psycopg
from years_model import LONG_KEEPS, NULL, RULES, Model, Row, Table, time_of

# Of the defects, this share stays open for so many weeks. The others are closed as they are found.
OPEN_SHARE, OPEN_WEEKS = 0.25, (4, 20)
POPULAR_ROWS = 3
# So many rows of any age are written by one statement each day, in each of the tables that are kept long.
ROWS_ACROSS_PERIODS = 20
WEEK = datetime.timedelta(weeks=1)


def literal(text: str) -> str:
    return "NULL" if text == NULL else f"'{text}'"


def time_text(time: datetime.datetime, kind: str) -> str:
    return time.strftime("%Y-%m-%d" if kind == "date" else "%Y-%m-%d %H:%M:%S+00")


class Work:
    def __init__(self, model: Model, seed: int, backdates: bool) -> None:
        self.backdates = backdates
        self.model, self.random, self.codes = model, random.Random(seed), itertools.count()
        self.ageing = [table for table in model.tables.values() if table.leader]
        # New cells are drawn from those that the lab has loaded, column by column.
        self.samples = {table.name: [dict(row) for row in table.rows.values()] for table in self.ageing}
        self.lasting: dict[tuple[str, str | None], list[str]] = {}
        for (name, key), region in model.regions.items():
            if not model.tables[name].leader:
                self.lasting.setdefault((name, region), []).append(key)
        # By region and week: the rows to close then, and the rows that were inserted.
        self.to_close: dict[tuple[str, int], list[tuple[Table, str]]] = {}
        self.inserted: dict[tuple[str, int], list[tuple[Table, str]]] = {}
        # By table and region: the rows that are kept long, each with the week of its insert.
        self.long_kept: dict[tuple[str, str], dict[str, int]] = {}
        for table in self.ageing:
            for key, row in table.rows.items():
                if RULES.get(table.name, (None, None))[1] and row["status"] != "closed":
                    self.to_close.setdefault((row["region_id"], self.random.randint(1, 4)), []).append((table, key))

    def fill_the_past(self, conn: psycopg.Connection, region: str, now: datetime.datetime, rows: int, days: int) -> None:
        """Adds what so many `days` a week would have left in the tables that are kept long, so that the first year has as many periods as the last."""
        for name, keep in LONG_KEEPS.items():
            for age in range(1, keep // WEEK):
                with conn.transaction():
                    for _ in range(days):
                        self.insert(conn, region, 0, now - age * WEEK, rows, [self.model.tables[name]])
        self.model.needed(now)

    def day(self, conn: psycopg.Connection, region: str, week: int, now: datetime.datetime, rows: int) -> None:
        """Days run one after another, so the last write of a cell is the one that wins."""
        with conn.transaction():
            new = self.insert(conn, region, week, now, rows, self.ageing)
        with conn.transaction():
            for table, key in self.to_close.pop((region, week), ()):
                self.update(conn, table, key, "status", "closed")
        earlier = self.inserted.get((region, week - 1), [])
        for table, key in self.random.sample(earlier, min(len(earlier), rows // 5)):
            self.update(conn, table, key, "note", f"checked {next(self.codes):07}")
        self.change_times(conn, [it for it in earlier if it[0].name in RULES and it[0].name != "work_orders"], now)
        for name in LONG_KEEPS:
            self.write_across_periods(conn, self.model.tables[name], region, week, now)
        mistake = self.random.choice(new["readings"])
        conn.execute(f"DELETE FROM readings WHERE id = {mistake}")
        self.model.remove(self.model.tables["readings"], mistake)
        new["readings"].remove(mistake)
        self.inserted.pop((region, week - 2), None)
        self.inserted.setdefault((region, week), []).extend((self.model.tables[name], key) for name, keys in new.items() for key in keys)

        for key in self.lasting["assets", region][:POPULAR_ROWS]:
            self.update(conn, self.model.tables["assets"], key, "note", f"seen {next(self.codes):07}")
        for key in self.lasting["stock_levels", region][:POPULAR_ROWS]:
            conn.execute(f"UPDATE stock_levels SET on_hand = on_hand + 1 WHERE id = {key}")
            row = self.model.tables["stock_levels"].rows[key]
            row["on_hand"] = str(int(row["on_hand"]) + 1)

    def change_times(self, conn: psycopg.Connection, last_weeks: list[tuple[Table, str]], now: datetime.datetime) -> None:
        """One row's is set later, and one's earlier. That one stays young until the week's work is done."""
        for (table, key), time in zip(self.random.sample(last_weeks, min(len(last_weeks), 2)), [now, now - 2 * WEEK][:1 + self.backdates]):
            self.set_time(conn, table, key, time)

    def write_across_periods(self, conn: psycopg.Connection, table: Table, region: str, week: int, now: datetime.datetime) -> None:
        """One statement writes rows of every age, and the time of one of them is then corrected by some weeks, either way."""
        kept, column = self.long_kept[table.name, region], RULES[table.name][0]
        oldest = now - LONG_KEEPS[table.name] + WEEK
        for key in [it for it in kept if time_of(table.rows[it][column]) < oldest]:
            del kept[key]
        keys = self.random.sample([key for key, inserted in kept.items() if inserted < week], ROWS_ACROSS_PERIODS)
        note = f"audited {next(self.codes):07}"
        count = conn.execute(f"UPDATE {table.name} SET note = '{note}' WHERE id IN ({', '.join(keys)})").rowcount
        assert count == len(keys), f"the tablet lacks some of {table.name} {keys}"
        for key in keys:
            table.rows[key]["note"] = note
        time = time_of(table.rows[keys[0]][column]) + self.random.randint(-4 if self.backdates else 1, 4) * WEEK
        self.set_time(conn, table, keys[0], min(max(time, oldest), now))

    def set_time(self, conn: psycopg.Connection, table: Table, key: str, time: datetime.datetime) -> None:
        # To set the value that the tablet sees would write nothing, and so would not beat its mate's write.
        time -= datetime.timedelta(seconds=1 + next(self.codes) % 3600)
        self.update(conn, table, key, RULES[table.name][0], time_text(time, "timestamptz"))

    def update(self, conn: psycopg.Connection, table: Table, key: str, column: str, value: str) -> None:
        count = conn.execute(f"UPDATE {table.name} SET {column} = '{value}' WHERE id = '{key}'").rowcount
        assert count == 1, f"the tablet lacks {table.name} {table.rows[key]}"
        table.rows[key][column] = value

    def insert(self, conn: psycopg.Connection, region: str, week: int, now: datetime.datetime, total: int, tables: list[Table]) -> dict[str, list[str]]:
        new: dict[str, list[str]] = {}
        weights = sum(map(len, self.samples.values()))
        for table in tables:
            count = int(total * len(self.samples[table.name]) / weights + self.random.random())
            count = max(count, table.name in ("inspections", "readings", *LONG_KEEPS))
            if not count or any(self.model.tables[it].leader and it not in new for it in table.references.values()):
                continue
            rows = [self.draw(table, region, now, new) for _ in range(count)]
            values = ", ".join(f"({', '.join(map(literal, row.values()))})" for row in rows)
            keys = conn.execute(f"INSERT INTO {table.name} ({', '.join(rows[0])}) VALUES {values} RETURNING id::text")
            new[table.name] = [key for key, in keys]
            for row, key in zip(rows, new[table.name]):
                assert key not in table.rows, f"{table.name} has used the key {key} before"
                self.model.add(table, {**row, "id": key}, now)
                if table.name in LONG_KEEPS:
                    self.long_kept.setdefault((table.name, region), {})[key] = week
                if row.get("status") == "open":
                    self.to_close.setdefault((region, week + self.random.randint(*OPEN_WEEKS)), []).append((table, key))
        return new

    def draw(self, table: Table, region: str, now: datetime.datetime, new: dict[str, list[str]]) -> Row:
        row = {}
        for column, kind in table.types.items():
            target = table.references.get(column)
            if kind.endswith("serial"):
                continue
            elif column == "region_id":
                row[column] = region
            elif target:
                row[column] = self.random.choice(new.get(target) or self.lasting.get((target, region)) or self.lasting[target, None])
            elif kind == "uuid":
                row[column] = str(uuid.UUID(int=self.random.getrandbits(128), version=4))
            elif kind in ("timestamptz", "date"):
                row[column] = time_text(now, kind)
            elif column == "code":
                row[column] = f"N-{next(self.codes):08}"
            elif column == "status":
                row[column] = "open" if table.name == "defects" and self.random.random() < OPEN_SHARE else "closed"
            else:
                row[column] = self.random.choice(self.samples[table.name])[column]
        return row
