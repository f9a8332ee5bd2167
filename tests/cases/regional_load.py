"""The clients of regional.py, beside those of crossed.py.

A *kit* has PIECES children, one with a photograph. They are inserted, moved, deleted and brought back together.
A *logbook* row counts one author's transactions in one region, so a snapshot says which of them it must show, and which it must not.
"""
import hashlib

import crossed_load as crossed
import psycopg
from record import Nothing, clock

PIECES = 6
SCHEMA = [
    "ALTER TABLE readings ADD pad text",
    "CREATE TABLE kits (kit bigint PRIMARY KEY, region int NOT NULL)",
    "CREATE TABLE pieces (kit bigint NOT NULL REFERENCES kits ON DELETE CASCADE, n int, jpeg bytea, PRIMARY KEY (kit, n))",
    "CREATE TABLE logbook (author text, region int, n int, PRIMARY KEY (author, region))",
    "SELECT siding.set_scope_column('kits', 'region'), siding.set_scope_column('logbook', 'region')",
    "SELECT siding.set_scope_parent('pieces', 'kit'), siding.set_attachment('pieces', 'jpeg')",
]
KITS = "SELECT kit, region, _row_id::text FROM kits"
# The columns by which each depot's follower of the feed is compared with the tables.
FOLLOWED = {"roving": ("uid", "region", "a", "b"), "fittings": ("uid", "parent", "a", "b"), "late1": ("uid", "region", "a", "b"),
            "kits": ("kit", "region"), "pieces": ("kit", "n"), "logbook": ("author", "region", "n")}


def enter_in_logbook(t):
    region = t.event["receipt"] = t.event["receipt"] or t.rng.choice(t.regions)
    author = f"{t.event['node']} {t.event['life']}"
    counted = t.sql(f"INSERT INTO logbook VALUES ('{author}', {region}, 1) ON CONFLICT (author, region) DO UPDATE SET n = logbook.n + 1 RETURNING n")
    t.event["entry"] = [author, region, counted[0][0]]


def survey(t):
    """A part of a backlog. Its rows do not compress."""
    region, count = t.rng.choice(t.regions), t.rng.choice([50, 400, 1200])
    t.sql(f"INSERT INTO readings SELECT {t.id}, i, {crossed.HOT_SITES[region]}, md5('{t.id} ' || i) FROM generate_series(1, {count}) i")
    t.event["batch"] = [region, count]
    crossed.edit(t)


def pack_kit(t):
    region, jpeg = t.rng.choice(t.regions), t.rng.randbytes(t.rng.choice([3000, 40_000]))
    t.sql(f"INSERT INTO kits VALUES ({t.id}, {region})")
    t.sql(f"INSERT INTO pieces SELECT {t.id}, i, CASE WHEN i = 1 THEN %b::bytea END FROM generate_series(1, {PIECES}) i", [jpeg])
    t.event |= {"made": t.sql(f"{KITS} WHERE kit = {t.id}"), "jpeg": hashlib.md5(jpeg).hexdigest()}


def some_kit(t):
    if not (kits := t.sql("SELECT kit FROM kits")):
        raise Nothing
    return t.rng.choice(kits)[0]


def move_kit(t):
    t.sql(f"UPDATE kits SET region = {t.rng.choice(t.regions)} WHERE kit = {some_kit(t)}")


def scrap_kit(t):
    t.event["scrapped"] = t.sql(f"DELETE FROM kits WHERE kit = {some_kit(t)} RETURNING kit, region, _row_id::text")


def undo(t):
    """Takes back the latest scrapping of a kit, twice. If that cannot be exact, it only puts the rows back."""
    scrapped = t.sql("""SELECT DISTINCT ON (row_id) transaction_id, (old_data ->> 'kit')::bigint, row_id::text FROM siding.history
                        WHERE table_name = 'kits' AND operation = 'delete' AND transaction_id IS NOT NULL ORDER BY row_id, written_at DESC""")
    if not (scrapped := [entry for entry in scrapped if entry[2] not in t.run.undone]):
        raise Nothing
    transaction, kit, row_id = t.rng.choice(scrapped)
    t.run.undone.add(row_id)
    t.event["of_row"] = row_id
    t.sql("SAVEPOINT exact")
    try:
        t.event["undone"] = [t.sql("SELECT siding.undo(%s)", [transaction])[0][0] for _ in range(2)]
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        if "cannot be undone exactly" not in str(error):
            raise
        t.sql("ROLLBACK TO exact")
        t.event["refusal"] = str(error)[:300]
        t.event["undone"] = [t.sql("SELECT siding.undelete(%s)", [transaction])[0][0] for _ in range(2)]
    t.event["made"] = t.sql(f"{KITS} WHERE kit = {kit}")
    if "refusal" in t.event:
        return
    # That has also deleted the scrapping's receipt, which is to stay.
    for table in "receipts", "global_receipts":
        t.sql(f"""INSERT INTO {table} SELECT old.* FROM siding.history, jsonb_populate_record(NULL::{table}, new_data) old
                  WHERE transaction_id = %s AND table_name = '{table}'""", [transaction])


def change_priority(t):
    t.sql(f"SELECT siding.set_priority({t.rng.choice(PRIORITIES)})")


PRIORITIES = ["'fittings', 'urgent'", "'fittings', 'normal'", "'roving', 'urgent', 'a % 5 = 0'", "'roving', 'normal'", "'kits', 'urgent'", "'kits', 'normal'"]
WRITES = {**crossed.WRITES, survey: 1, pack_kit: 2, move_kit: 2, scrap_kit: 1}
DDL = {crossed.take_turn: 2, crossed.change_rule: 1, change_priority: 1, undo: 4}


def request(run, kinds, sql, rng):
    kind = rng.choices([*kinds], [*kinds.values()])[0]
    level = "REPEATABLE READ" if kind in (crossed.delete, crossed.delete_late) else "READ COMMITTED"
    with crossed.Transaction(run, sql, rng, kind.__name__).recorded(level) as t:
        if kind not in DDL and rng.random() < 0.2:
            sql("SET LOCAL siding.priority = 'urgent'")
            t.event["is_urgent"] = True
        kind(t)
        # Undoing a scrapping must take back nothing else that is counted.
        if kind in WRITES and kind is not scrap_kit and rng.random() < (0.1 if "is_urgent" in t.event else 0.6):
            enter_in_logbook(t)
    if t.event["outcome"] == "yes":
        sql.node.undelivered.append((sql.life, sql("SELECT siding.last_commit()")[0][0], t.id))
    return t.id


def ask_what_has_reached_a_depot(run, sql, rng):
    undelivered, reached = sql.node.undelivered, []
    while undelivered and (undelivered[0][0] != sql.life or sql(f"SELECT siding.reached_depot({undelivered[0][1]})")[0][0]):
        life, _, txn = undelivered.popleft()
        reached += [txn] * (life == sql.life)
    if reached:
        run.log({"e": "reached", **sql.who(), "t": clock(), "txns": reached, "left": len(undelivered)})


def wait_for_sync(run, sql, rng):
    """A tablet that calls only depots has then delivered its rows, to whichever of them hold its scopes."""
    txns = [txn for life, _, txn in sql.node.undelivered.copy() if life == sql.life]
    if txns and all(peer.role != "tablet" for peer in sql.node.peers) and sql("SELECT siding.wait_for_sync('3 seconds')")[0][0]:
        run.log({"e": "synced", **sql.who(), "t": clock(), "txns": txns, "left": 0})


class Follower:
    """A copy of a depot's tables, kept by its feed."""

    def __init__(self):
        self.position, self.life, self.tables = None, None, {}

    def follow(self, sql):
        """Catches up with the open snapshot, and says how the copy then differs from it."""
        found = {table: {row[0]: row[1:] for row in sql(f"SELECT _row_id::text, {', '.join(columns)} FROM {table}")} for table, columns in FOLLOWED.items()}
        position, changes = sql("SELECT siding.feed_position()")[0][0], self.changes(sql)
        for table, row_id, data in changes or ():
            if not row_id:
                self.tables[table] = found[table].copy()
            elif data:
                self.tables[table][row_id] = tuple(data[column] for column in FOLLOWED[table])
            else:
                self.tables[table].pop(row_id, None)
        odd = [] if changes is None else [(table, *row) for table in FOLLOWED for row in found[table].items() ^ self.tables[table].items()]
        report = {"was_refused": changes is None and self.life == sql.life, "rows": len(changes or ()), "odd": odd[:6]}
        self.position, self.life, self.tables = position, sql.life, found
        return report

    def changes(self, sql):
        if not self.position:
            return None
        sql("SAVEPOINT before_the_feed")
        try:
            return sql("SELECT table_name, row_id::text, row_data FROM siding.changes(%s) WHERE table_name = ANY (%s)", [self.position, [*FOLLOWED]])
        except psycopg.errors.ObjectNotInPrerequisiteState:
            sql("ROLLBACK TO before_the_feed")
            return None


def look(sql, is_final):
    found = {"kits": sql(KITS), "pieces": sql("SELECT kit, count(*) FROM pieces GROUP BY kit"), "logbook": sql("SELECT author, region, n FROM logbook")}
    if is_final:
        found["jpegs"] = sql("SELECT kit, md5(jpeg) FROM pieces WHERE n = 1")
    if sql.node.role != "tablet":
        found["feed"] = sql.node.follower.follow(sql)
    return found
