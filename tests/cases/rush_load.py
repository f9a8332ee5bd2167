"""The clients of rush.py, beside those of regional.py. They use nothing that an earlier release lacks.

A *sheet* is up to thousands of rows, which are inserted, rewritten and deleted together. Each row's `seal` follows from its number and
its writer. Each transaction leaves a *stub* in every region that it writes. The stub 0 tells which regions a node shows.
"""
import psycopg
from record import REGIONS, Nothing, clock

PRIME = 2_147_483_647
SCHEMA = [
    "CREATE TABLE sheets (sheet bigint, n int, region int NOT NULL, writer bigint, seal bigint, PRIMARY KEY (sheet, n))",
    "CREATE INDEX ON sheets (seal)",
    "CREATE TABLE stubs (txn bigint, region int NOT NULL)",
    "SELECT siding.set_scope_column('sheets', 'region'), siding.set_scope_column('stubs', 'region')",
    f"INSERT INTO stubs SELECT 0, unnest(ARRAY{[*REGIONS]})",
]
QUIET = "SELECT siding.set_merge('sheets', 'quiet')"
SHEETS = "SELECT sheet, min(region), count(*), min(writer), max(writer), sum(seal)::bigint FROM sheets GROUP BY sheet"
LOW_SEALS = f"SELECT count(*) FROM sheets WHERE seal < {PRIME // 100}"
ROWS_IN_A_REGION = 80_000  # Beyond about so many, no sheet is added.


def seal(writer, n):
    return (n * n * 7919 + writer) % PRIME * (writer * 104_729 % PRIME) % PRIME


def seal_sql(writer):
    return f"(n::bigint * n * 7919 + {writer}) % {PRIME} * {writer * 104_729 % PRIME} % {PRIME}"


class Transaction:
    def __init__(self, run, sql, rng):
        self.run, self.sql, self.rng, self.id, self.regions, self.writes = run, sql, rng, next(run.numbers), set(), []

    def region(self):
        return self.rng.choice(self.sql.node.invited_scopes or REGIONS)

    def insert(self, region, rows, count=1):
        """The rows of several sheets take turns, so that a later write of one is scattered."""
        sheets = [next(self.run.numbers) for _ in range(count)]
        self.sql(f"""INSERT INTO sheets SELECT sheet, n, {region}, {self.id}, {seal_sql(self.id)}
                     FROM generate_series(1, {rows // count}) n, unnest(ARRAY{sheets}) sheet ORDER BY n, sheet""")
        for sheet in sheets:
            self.wrote("insert", sheet, region, rows // count, None)

    def some_sheet(self):
        """Its number, its region and its writer."""
        region = self.region()
        sheet = self.rng.choice([row[0] for row in self.sql.node.sheets if row[1] == region] or [0])
        if not (found := self.sql(f"SELECT sheet, region, writer FROM sheets WHERE sheet = {sheet} AND n = 1")):
            raise Nothing
        return found[0]

    def wrote(self, op, sheet, region, rows, saw):
        self.writes.append({"op": op, "sheet": sheet, "region": region, "rows": rows, "saw": saw})
        self.regions.add(region)


def add_sheet(t):
    region = t.region()
    if sum(row[2] for row in t.sql.node.sheets if row[1] == region) > ROWS_IN_A_REGION:
        return scrap_sheet(t)
    t.insert(region, t.rng.choice([300, 3000, 12_000, 12_000]), t.rng.choice([1, 1, 2, 6]))


def add_two_halves(t):
    for region in t.rng.sample(regions := t.sql.node.invited_scopes or REGIONS, min(2, len(regions))):
        t.insert(region, t.rng.choice([1, 25, 1500]))


def rewrite_sheet(t):
    for sheet, region, saw in sorted({t.some_sheet() for _ in range(3)}):
        t.wrote("update", sheet, region, t.sql(f"UPDATE sheets SET writer = {t.id}, seal = {seal_sql(t.id)} WHERE sheet = {sheet}"), saw)


def scrap_sheet(t):
    sheet, region, saw = t.some_sheet()
    t.wrote("delete", sheet, region, t.sql(f"DELETE FROM sheets WHERE sheet = {sheet}"), saw)


def leave_a_stub(t):
    t.regions.add(t.region())


WRITES = {add_sheet: 5, rewrite_sheet: 4, scrap_sheet: 2, add_two_halves: 1}


def request(run, kinds, sql, rng):
    kind, t = rng.choices([*kinds], [*kinds.values()])[0], Transaction(run, sql, rng)
    event = {"e": "sheet_txn", "id": t.id, **sql.who(), "kind": kind.__name__, "t0": clock(), "outcome": "no", "is_old": sql.node.is_old}
    try:
        sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
        kind(t)
        sql(f"INSERT INTO stubs VALUES {', '.join(f'({t.id}, {region})' for region in t.regions)}")
        sql.node.committing.add(t.id)
        if not sql.node.may_commit:
            raise Nothing
        event["outcome"] = "maybe"
        sql("COMMIT")
        event["outcome"] = "yes"
    except Nothing:
        sql("ROLLBACK")
    except psycopg.Error as error:
        event.update(state=error.sqlstate, error=str(error)[:300])
        if error.sqlstate not in (None, "57P01"):
            event["outcome"] = "no"
        sql("ROLLBACK")
    finally:
        sql.node.committing.discard(t.id)
        run.log({**event, "regions": [*t.regions], "writes": t.writes, "t1": clock()})
    return t.id


def snapshot(run, sql, rng, is_final=False):
    node, event = sql.node, {"e": "sheets", **sql.who(), "t0": clock(), "final": is_final}
    sql("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    stubs = sql("SELECT txn, region FROM stubs")
    event |= {"sheets": sql(SHEETS), "low_seals": sql(LOW_SEALS)[0][0], "repeated_stubs": len(stubs) - len(stubs := set(stubs))}
    sql("ROLLBACK")
    run.log({**event, "t1": clock(), "stubs": [*stubs - node.stubs], "no_stubs": [*node.stubs - stubs]})
    node.stubs, node.sheets = stubs, event["sheets"]
