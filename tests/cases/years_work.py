"""A day's work of a tablet in `years.py`: new rows in the proportions of the lab's data set, corrections, closed defects, races and sums."""
import datetime
import itertools
import random
import uuid

import psycopg
from years_model import NULL, RULES, Model, Row, Table

# Of the defects, this share stays open for so many weeks. The others are closed as they are found.
OPEN_SHARE, OPEN_WEEKS = 0.25, (4, 20)
POPULAR_ROWS = 3


def literal(text: str) -> str:
    return "NULL" if text == NULL else f"'{text}'"


class Work:
    def __init__(self, model: Model, seed: int) -> None:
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
        for table in self.ageing:
            for key, row in table.rows.items():
                if RULES.get(table.name, (None, None))[1] and row["status"] != "closed":
                    self.to_close.setdefault((row["region_id"], self.random.randint(1, 4)), []).append((table, key))

    def day(self, conn: psycopg.Connection, region: str, week: int, now: datetime.datetime, rows: int) -> None:
        """Days run one after another, so the last write of a cell is the one that wins."""
        with conn.transaction():
            new = self.insert(conn, region, week, now, rows)
        with conn.transaction():
            for table, key in self.to_close.pop((region, week), ()):
                self.update(conn, table, key, "status", "closed")
        earlier = self.inserted.get((region, week - 1), [])
        for table, key in self.random.sample(earlier, min(len(earlier), rows // 5)):
            self.update(conn, table, key, "note", f"checked in week {week}")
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

    def update(self, conn: psycopg.Connection, table: Table, key: str, column: str, value: str) -> None:
        count = conn.execute(f"UPDATE {table.name} SET {column} = '{value}' WHERE id = '{key}'").rowcount
        assert count == 1, f"the tablet lacks {table.name} {table.rows[key]}"
        table.rows[key][column] = value

    def insert(self, conn: psycopg.Connection, region: str, week: int, now: datetime.datetime, total: int) -> dict[str, list[str]]:
        new: dict[str, list[str]] = {}
        weights = sum(map(len, self.samples.values()))
        for table in self.ageing:
            count = int(total * len(self.samples[table.name]) / weights + self.random.random())
            count = max(count, table.name in ("inspections", "readings"))
            if not count or any(self.model.tables[it].leader and it not in new for it in table.references.values()):
                continue
            rows = [self.draw(table, region, now, new) for _ in range(count)]
            values = ", ".join(f"({', '.join(map(literal, row.values()))})" for row in rows)
            keys = conn.execute(f"INSERT INTO {table.name} ({', '.join(rows[0])}) VALUES {values} RETURNING id::text")
            new[table.name] = [key for key, in keys]
            for row, key in zip(rows, new[table.name]):
                assert key not in table.rows, f"{table.name} has used the key {key} before"
                self.model.add(table, {**row, "id": key}, now)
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
                row[column] = now.strftime("%Y-%m-%d" if kind == "date" else "%Y-%m-%d %H:%M:%S+00")
            elif column == "code":
                row[column] = f"N-{next(self.codes):08}"
            elif column == "status":
                row[column] = "open" if table.name == "defects" and self.random.random() < OPEN_SHARE else "closed"
            else:
                row[column] = self.random.choice(self.samples[table.name])[column]
        return row
