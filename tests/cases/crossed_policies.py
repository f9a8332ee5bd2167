"""The part of crossed.py that uses a sum, a `together` group, a local table and NULL scopes. Each snapshot can be judged by itself."""
from record import REGIONS

SCHEMA = [
    "CREATE TABLE bins (id int PRIMARY KEY, region int, stock bigint NOT NULL, x bigint, y bigint, seal bigint)",
    "CREATE TABLE additions (bin int NOT NULL, amount bigint)",
    "CREATE TABLE diary (node text)",
    "SELECT siding.set_scope_column('bins', 'region', nulls => 'everywhere'), siding.set_scope_parent('additions', 'bin', 'bins')",
    "SELECT siding.set_merge('bins', 'stock', 'sum'), siding.set_replication('diary', 'local')",
    "SELECT siding.set_merge('bins', name, 'together') FROM unnest(ARRAY['x', 'y', 'seal']) name",
    f"INSERT INTO bins SELECT i, i % {len(REGIONS)} + 1, 0, 0, 0, 0 FROM generate_series(1, 6) i",
]
BINS = "SELECT id, stock, (SELECT coalesce(sum(amount), 0)::bigint FROM additions WHERE bin = id), x + y = seal FROM bins ORDER BY id"


def any_bin(t):
    return t.rng.choice(t.sql("SELECT id FROM bins") or [(0,)])[0]


def add_to_a_sum(t):
    chosen, amount = any_bin(t), t.rng.choice([t.id, -t.id])
    if t.sql(f"UPDATE bins SET stock = stock + {amount} WHERE id = {chosen}"):
        t.sql(f"INSERT INTO additions VALUES ({chosen}, {amount})")
    t.sql(f"INSERT INTO diary VALUES ('{t.sql.node.name}')")


def write_half_a_group(t):
    own, other = t.rng.sample("xy", 2)
    t.sql(f"UPDATE bins SET {own} = {t.id}, seal = {t.id} + {other} WHERE id = {any_bin(t)}")


def move_a_bin(t):
    t.sql(f"UPDATE bins SET region = {t.rng.choice(t.regions)} WHERE id = {any_bin(t)} AND id > 3")


def share_a_bin_or_take_it_back(t):
    if not t.sql.node.scopes:
        t.sql(f"UPDATE bins SET region = CASE WHEN region IS NULL THEN {t.rng.choice(REGIONS)} END WHERE id = 1")


WRITES = {add_to_a_sum: 8, write_half_a_group: 4, move_a_bin: 1, share_a_bin_or_take_it_back: 0.7}


def is_explained(kind, state, text):
    """Bin 1 is closed while it leaves the global scope."""
    return state == "55000" and "closed" in text and any(kind == write.__name__ for write in WRITES)


def look(sql):
    return {"bins": sql(BINS), "diarists": [name for name, in sql("SELECT DISTINCT node FROM diary")]}


def check(checker):
    for s in checker.of["snapshot"]:
        node = s["node"]
        at = f"{node} at {s['t0']:.2f}"
        for number, stock, added, is_sealed in s.get("bins", ()):
            checker.figures["sums and groups"] += 1
            # A node with scopes can have a child that has yet to follow its parent.
            if stock != added and (s["final"] or not checker.scopes(s)):
                checker.broke("D80", f"{at}: bin {number} has {stock}, and {added} was added", (node, "sum", number))
            if not is_sealed:
                checker.broke("D81", f"{at}: the group of bin {number} is mixed", (node, "group", number))
        if set(s.get("diarists", ())) - {node}:
            checker.broke("D82", f"{at}: it has local rows of {s['diarists']}", (node, "local"))
