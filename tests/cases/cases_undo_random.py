"""Random offline work under every policy and mode, with moves, migrations and undos, against a model.

In each round every row has one writer, so the model knows each value. Besides, all nodes write one contested row and
insert one key of a table that sets duplicates aside, and none of those values may vanish.
"""
import copy
import itertools
import random

import psycopg

from rig import case, connect, until
from steps_merges import pause, resume

SCHEMA = ["CREATE TABLE items (id int PRIMARY KEY, region int, note text, a text, b text, mark text, hint text, qty int NOT NULL, stock int NOT NULL)",
          "SELECT siding.set_scope_column('items', 'region', nulls => 'everywhere')",
          *[f"SELECT siding.set_merge('items', '{column}', '{policy}')" for column, policy in
            {"a": "together", "b": "together", "mark": "review", "hint": "quiet", "qty": "sum", "stock": "sum_or_set"}.items()],
          "CREATE TABLE receipts (n int)", "CREATE TABLE contested (note text, seen text)", "INSERT INTO contested DEFAULT VALUES",
          "SELECT siding.set_merge('contested', 'seen', 'quiet')",
          "CREATE TABLE settings (name varchar(5) PRIMARY KEY, value text)", "SELECT siding.set_duplicates('settings_pkey', 'set_aside')",
          *[sql for mode in ("local", "down", "depots") for sql in (f"CREATE TABLE {mode}_notes (n int)", f"SELECT siding.set_replication('{mode}_notes', '{mode}')")]]
COLUMNS, SUMS = ["region", "note", "a", "b", "mark", "hint", "qty", "stock"], ["qty", "stock"]
MIGRATIONS = ["ALTER TABLE items ADD extra{n} int DEFAULT 1", "ALTER TABLE items ALTER qty TYPE bigint", "ALTER TABLE items ALTER note TYPE varchar",
              "CREATE INDEX ON items (mark)", "ALTER TABLE settings ALTER name TYPE varchar(1{n})", "ALTER TABLE settings ADD CHECK (value <> '')"]
UNDO = "undo"


class Model:
    """A cell is a value and its writer, which for a sum is whoever last set it."""

    def __init__(self, rng):
        self.rng, self.numbers = rng, itertools.count(1)
        self.rows, self.effects, self.receipts = {}, {}, set()

    def transaction(self, owned, is_depot):
        """Its number and its statements."""
        n, rng = next(self.numbers), self.rng
        before, statements = copy.deepcopy(self.rows), [f"INSERT INTO receipts VALUES ({n})", f"INSERT INTO local_notes VALUES ({n})"]
        statements += [f"INSERT INTO {mode}_notes VALUES ({n})" for mode in ("down", "depots") if is_depot]
        live, has_deleted = [key for key in owned if key in self.rows], False
        for key in rng.sample(live, min(len(live), rng.randint(1, 2))):
            row, where = self.rows[key], f"WHERE id = {key}"
            kind = rng.choice(["note", "mark", "group", "qty", "qty", "stock", "count", "move", "delete"])
            if kind == "delete" and not has_deleted:
                statements.append(f"DELETE FROM items {where}")
                has_deleted = self.rows.pop(key)
            elif kind in SUMS:
                statements.append(f"UPDATE items SET {kind} = {kind} + {n} {where}")
                row[kind] = (row[kind][0] + n, row[kind][1])
            else:
                region = row["region"][0]
                new = {"group": {"a": f"a{n}", "b": f"b{n}"}, "count": {"stock": 10_000 * n}, "mark": {"mark" if n % 2 else "hint": f"m{n}"},
                       "move": region and {"region": 3 - region}}.get(kind) or {"note": f"n{n}"}
                statements.append(f"UPDATE items SET {', '.join(f'{column} = {value!r}' for column, value in new.items())} {where}")
                row.update({column: (value, n) for column, value in new.items()})
        if len(live) < 2 or rng.random() < 0.2:
            region = rng.choice([1, 2, None])
            statements.append(f"INSERT INTO items (id, region, note, qty, stock) VALUES ({n}, {region or 'NULL'}, 'new', 100, 100)")
            self.rows[n] = {column: (value, n) for column, value in zip(COLUMNS, [region, "new", None, None, None, None, 100, 100])}
            owned.append(n)
        self.effects[n] = (before, copy.deepcopy(self.rows))
        self.receipts.add(n)
        return n, statements

    def undone(self, n):
        """The rows after an undo, or None if a sum that has been put back with later changes forbids it."""
        (before, after), rows = self.effects[n], copy.deepcopy(self.rows)

        def is_as_left(key, column):
            later = [self.effects[m] for m in self.receipts if m > n and column not in SUMS]
            if any(key in old and key in new and old[key][column][0] != new[key][column][0] for old, new in later):
                return False
            return rows[key][column][1] in (n, UNDO) and rows[key][column][0] == after[key][column][0]
        for key in before.keys() - after.keys():
            rows[key] = {column: (value, UNDO) for column, (value, _) in before[key].items()}
        for key in after.keys() & rows.keys():
            if key not in before:
                if all(is_as_left(key, column) for column in COLUMNS):
                    del rows[key]
                continue
            for column in (it for it in COLUMNS if before[key][it][0] != after[key][it][0]):
                old, new, (now, writer) = before[key][column][0], after[key][column][0], rows[key][column]
                if column in SUMS and writer != UNDO and writer <= n:
                    rows[key][column] = (now + old - new, UNDO if writer == n else writer)
                elif is_as_left(key, column):
                    rows[key][column] = (old, UNDO)
                elif column in SUMS and writer == UNDO:
                    return None
        return rows

    def shown(self):
        return [(key, *[row[column][0] for column in COLUMNS]) for key, row in sorted(self.rows.items())], [(n,) for n in sorted(self.receipts)]


def shown(node):
    return node.rows(f"SELECT id, {', '.join(COLUMNS)} FROM items ORDER BY id"), node.rows("TABLE receipts ORDER BY n")


def try_undo(f, model, depot, n, may_be_unknown):
    """Tells whether it was undone."""
    ids = depot.rows(f"SELECT transaction_id FROM siding.history WHERE table_name = 'receipts' AND new_data->>'n' = '{n}'")
    expected = model.undone(n)
    try:
        outcome = depot.one(f"SELECT siding.undo('{ids[0][0]}')")
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        outcome = error.diag.message_detail
    if is_refused := isinstance(outcome, str):
        f.require(expected is None or may_be_unknown, f"needless: the undo of {n} on {depot.name} gave {outcome}")
    else:
        f.require(expected is not None, f"refuses: the undo of {n} has guessed")
        model.rows = expected
        model.receipts.remove(n)
    got, wanted = shown(depot), model.shown()
    f.require(got == wanted, f"exact: after the undo of {n} gave {outcome}, {depot.name} has {set(got[0]) - set(wanted[0])} for {set(wanted[0]) - set(got[0])}")
    return not is_refused


def run_seed(f, seed):
    rng = random.Random(seed)
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    depots, tablets = [depot, f.add("second", [depot])], [tablet, f.add("mate", [depot], (1, 2))]
    f.settle()
    model, folded, local, kept, undos = Model(rng), set(), {node: [] for node in f.nodes}, set(), 0
    for round_ in range(8):
        owners = {key: rng.choice(f.nodes) for key in sorted(model.rows)}
        kept.discard(depot.one("SELECT note FROM contested"))
        for node in tablets:
            pause(node)
        for node in f.nodes:
            owned, count = [key for key, owner in owners.items() if owner is node], rng.choice([1, 1, 2, 4])
            with connect(node.port) as client:
                for _ in range(count):
                    n, statements = model.transaction(owned, node in depots)
                    # The model orders transactions by their numbers, and the nodes by milliseconds.
                    client.execute("; ".join(["SELECT pg_sleep(0.002)", *statements]))
                    local[node].append((n,))
                    folded.update([n] if count > 1 and node is not depot else [])
        for node in depot, *tablets:
            value = f"{node.name} {round_}"
            node.rows(f"UPDATE contested SET note = 'by {value}', seen = '{value}'; INSERT INTO settings VALUES ('{round_}', '{value}')")
            kept |= {value, f"by {value}"}
        depot.rows(rng.choice(MIGRATIONS).format(n=round_))
        for node in tablets:
            resume(node)
        values = "SELECT note FROM contested UNION SELECT row_data->>'note' FROM siding.lost_updates UNION SELECT value FROM settings UNION SELECT row_data->>'value' FROM siding.conflicts"

        def agree():
            for it in f.nodes:
                f.require(until(lambda it=it: shown(it) == model.shown(), 60), f"model: {it.name} has {shown(it)}, not {model.shown()}")
                f.require(until(lambda it=it: kept <= {row[0] for row in it.rows(values)}, 60), f"kept: {it.name} lacks some of {kept}")
        agree()
        undoer = rng.choice(depots)
        for n in rng.sample(sorted(model.receipts)[-12:], 3):
            # One depot's commits can reach the other together too.
            undos += try_undo(f, model, undoer, n, (n,) not in local[undoer] and (n in folded or (n,) in local[depot]))
        agree()
    f.expect(undos >= 8, f"set-up: only {undos} undos went through")
    of_depots = sorted(it for node in depots for it in local[node] if it[0] in model.receipts)
    for node in f.nodes:
        notes = [node.rows(f"TABLE {mode}_notes ORDER BY n") for mode in ("local", "down", "depots")]
        f.expect(notes == [local[node], of_depots, of_depots if node in depots else []], f"modes: {node.name} has {notes}")


def add_case(seed):
    def undos_match_a_model(f):
        run_seed(f, seed)
    undos_match_a_model.__name__ += f"_with_seed_{seed}"
    case("held")(undos_match_a_model)


for number in 1, 2, 3, 4, 5, 15:
    add_case(number)
