"""Random offline work beside chains of migrations and undos. `--seed` chooses other runs.

- Twins: two tables get the same migrations. One gets a write late, or has it undone after them. The other gets it in time, or never.
- Words: three nodes write words that occur once. Each must end in the table or in a list, unless a client removed it where it showed.
"""
import itertools
import random
import re

import psycopg

from rig import case, connect, until

TYPES = ["int", "bigint", "numeric", "numeric(9,1)", "text", "varchar(9)", "float8"]
# Each schema has its own `rates`, and the function takes the one that its caller's path finds.
FUNCTIONS = ["CREATE TABLE rates AS SELECT -1 AS n",
             "CREATE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM rates); END'",
             "CREATE FUNCTION twice(x numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN coalesce(x, 1) * 2; END'"]


def seeds(f, count):
    return range(f.opts.seed * 1000, f.opts.seed * 1000 + count)


def attempt(conn, sql):
    """The rows of a statement, or its SQLSTATE."""
    try:
        cursor = conn.execute(sql)
    except psycopg.Error as error:
        if error.sqlstate is None or error.sqlstate.startswith("XX"):
            raise
        return error.sqlstate
    return cursor.fetchall() if cursor.description else []


class Twins:
    """The tables `t` and `u` in a schema of their own. Statements call either one `$T`."""

    def __init__(self, depot, tablet, schema, rng):
        self.depot, self.tablet, self.schema, self.rng = depot, tablet, schema, rng
        self.log, self.numbers = [], itertools.count(1)
        depot.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.rates AS SELECT 6 AS n")
        for conn in depot, tablet:
            conn.execute(f"SET search_path = {schema}, public")
        self.on_both("CREATE TABLE $T (id int PRIMARY KEY, a int, b numeric, c text, k int NOT NULL DEFAULT 1)")
        self.on_both("INSERT INTO $T VALUES (1, 1, 1.25, '1'), (2, NULL, NULL, NULL), (3, 3, 3, '3')")

    def on_both(self, sql):
        is_done = isinstance(attempt(self.depot, f"{sql.replace('$T', 't')}; {sql.replace('$T', 'u')}"), list)
        self.log += [sql] * is_done
        return is_done

    def columns(self, condition="true"):
        query = f"SELECT attname::text FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1 AND NOT attisdropped AND {condition}"
        return [name for name, in self.depot.execute(query)]

    def migration(self):
        rng, columns = self.rng, self.columns()
        column, other, new, to = rng.choice(columns[-2:] + columns), rng.choice(columns), f"x{next(self.numbers)}", rng.choice(TYPES)
        value = f"{column}::numeric"
        added = [to, f"{to} DEFAULT 7", f"{to} NOT NULL DEFAULT 7", "int DEFAULT rate()", f"numeric GENERATED ALWAYS AS ({value} + 1) STORED"]
        formulas = [f"{column}::{to}", f"{value} * 2", f"coalesce({value}, 3)", f"coalesce({value}, 0) + coalesce({other}::numeric, 0)",
                    f"{other}::numeric", f"twice({value})", f"nullif({value}, 7)", "4"]
        changes = ["DROP EXPRESSION", f"TYPE {to}", "SET DEFAULT 9", "SET NOT NULL", *(f"TYPE {to} USING {it}" for it in formulas)]
        return rng.choice([
            *(f"ALTER TABLE $T ADD {new} {it}" for it in added * 2), *(f"ALTER TABLE $T ALTER {column} {it}" for it in changes),
            f"ALTER TABLE $T RENAME {column} TO {new}", *[f"ALTER TABLE $T DROP {column}"] * (len(columns) > 2),
            f"SELECT siding.set_merge('$T', '{column}', '{rng.choice(['sum', 'sum_or_set', 'together', 'review', 'latest'])}')",
            *[f"CREATE INDEX ON $T ((1 / ({value} - 5)))"] * 2,
            *[f"ALTER TABLE $T ADD {new} {to}; UPDATE $T SET {new} = {column}::{to}; ALTER TABLE $T DROP {column}; ALTER TABLE $T RENAME {new} TO {column}"] * 3])

    def migrate(self, count, has_late_write=False):
        """An `UPDATE` that fills a column does not reach late rows. So it copies no column that such a row has without writing it (CELL-6)."""
        unwritten = set(self.columns("attgenerated <> ''"))
        for _ in range(40):
            if count == 0:
                break
            sql = self.migration()
            copied = re.search(r"UPDATE \$T SET \w+ = (\w+)", sql)
            if not (has_late_write and copied and copied[1] in unwritten) and self.on_both(sql):
                count -= 1
                unwritten.update(re.findall(r" ADD (\w+) [^;]*(?:DEFAULT|GENERATED)", sql))
                unwritten.update(new for old, new in re.findall(r"RENAME (\w+) TO (\w+)", sql) if old in unwritten)

    def write(self):
        rng, columns = self.rng, self.columns("attgenerated = ''")
        column, row, new = rng.choice(columns), rng.randint(1, 3), rng.randint(4, 9)
        value = rng.choice(["NULL", "'5'", "'7'", "5.55", "DEFAULT", f"{column}::numeric + 1"])
        return rng.choice([f"UPDATE $T SET {column} = {value} WHERE id = {row}"] * 2 + [
            f"DELETE FROM $T WHERE id = {row}", f"INSERT INTO $T (id) VALUES ({new})", f"INSERT INTO $T (id, {column}) VALUES ({new}, {value})"])

    def faults(self):
        """The rows that differ between the twins and are not listed, and those that an index takes for NULL."""
        def rows(conn, table):
            return dict(conn.execute(f"SELECT id, to_jsonb({table})::text FROM {table}").fetchall())
        lists = "(TABLE siding.conflicts UNION ALL TABLE siding.lost_updates) l"
        listed = {int(it) for it, in self.depot.execute(f"SELECT row_data->>'id' FROM {lists} WHERE table_name = '{self.schema}.t'")}
        late, timely = rows(self.depot, "t"), rows(self.depot, "u")
        faults = [(late.get(it), timely.get(it)) for it in {*late, *timely} - listed if late.get(it) != timely.get(it)]
        faults += ["the nodes differ"] * (rows(self.tablet, "t") != late)
        for column in self.columns():
            found = attempt(self.depot, f"SELECT {column}::text FROM t WHERE 1 / ({column}::numeric - 5) IS NULL")
            faults += [f"{column} = {it} is taken for NULL" for it, in found if it is not None] if isinstance(found, list) else []
        return faults


def compare_twins(f, count, rest):
    """`rest` gives the twins their write and their later migrations. It tells whether they can be compared."""
    depot, tablet = f.pair(*FUNCTIONS)
    compared = 0
    for seed in seeds(f, count):
        with connect(depot.port) as on_depot, connect(tablet.port) as on_tablet:
            twins = Twins(on_depot, on_tablet, f"s{seed}", random.Random(seed))
            twins.migrate(twins.rng.randint(0, 4))
            f.sync()
            is_comparable = rest(twins, tablet)
            tablet.heal()
            f.sync()
            if is_comparable:
                compared += 1
                f.expect(until(lambda twins=twins: not twins.faults(), 3), f"alike-or-listed: seed {seed}, after {twins.log[2:]}: {twins.faults()}")
    f.expect(compared > count // 3, f"set-up: only {compared} runs could be compared")
    f.sound()


@case("wrong", "CLASH-14")
def late_write_ends_as_a_timely_one_or_is_listed_after_random_migrations(f):
    def write_late(twins, tablet):
        write = "; ".join(twins.write() for _ in range(twins.rng.randint(1, 3)))
        tablet.cut()
        if not isinstance(attempt(twins.tablet, write.replace("$T", "t")), list):
            return False
        twins.depot.execute(write.replace("$T", "u"))
        twins.log.append(f"late: {write}")
        twins.migrate(twins.rng.randint(1, 4), has_late_write=True)
        return True
    compare_twins(f, 30, write_late)


@case("loss", "CLASH-3")
def undo_of_a_delete_is_exact_or_refused_after_random_migrations(f):
    def delete_and_undo(twins, _):
        twins.tablet.execute(f"DELETE FROM t WHERE id = {twins.rng.randint(1, 3)}")
        f.sync()
        twins.log.append("delete")
        twins.migrate(twins.rng.randint(1, 4))
        undo = f"SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE table_name = '{twins.schema}.t' AND operation = 'delete'"
        return isinstance(attempt(twins.depot, undo), list)
    compare_twins(f, 30, delete_and_undo)


def steps_with_words(rng, count):
    """Each is a node's name and a statement."""
    words = (f"'W{n}x'" for n in itertools.count())
    for _ in range(count):
        column, row, roll = rng.choice("xy"), rng.choice([1, 1, 2]), rng.random()
        if roll < .45:
            yield rng.choice(["ann", "ann", "bob", "bob", "depot"]), rng.choice([
                *[f"UPDATE t SET {column} = {next(words)} WHERE id = {row}"] * 7, f"UPDATE t SET x = {next(words)}, y = {next(words)} WHERE id = {row}",
                f"UPDATE t SET {column} = NULL WHERE id = {row}", f"UPDATE t SET region = {rng.randint(1, 2)} WHERE id = {row}",
                f"INSERT INTO t (id, {column}) VALUES ({rng.randint(1, 3)}, {next(words)})", *[f"DELETE FROM t WHERE id = {row}"] * 2])
        elif roll < .7:
            yield "depot", rng.choice([
                *[f"ALTER TABLE t ALTER {column} TYPE text USING {column} || left(region::text, 0)"] * 5,
                f"ALTER TABLE t ALTER {column} TYPE varchar(500)", f"ALTER TABLE t ALTER {column} TYPE text USING {column} || '.'",
                *[f"ALTER TABLE t DROP {column}; ALTER TABLE t ADD {column} text"] * 2,
                f"ALTER TABLE t ADD z text; UPDATE t SET z = {column}; ALTER TABLE t DROP {column}; ALTER TABLE t RENAME z TO {column}",
                "ALTER TABLE t RENAME x TO z; ALTER TABLE t RENAME y TO x; ALTER TABLE t RENAME z TO y",
                "SELECT siding.set_merge('t', 'x', 'together'), siding.set_merge('t', 'y', 'together')",
                f"SELECT siding.set_merge('t', '{column}', 'latest')"])
        elif roll < .75:
            call = rng.choice(["undo", "undelete"])
            yield "depot", f"SELECT siding.{call}(max(transaction_id)) FROM siding.history WHERE table_name = '$S.t' AND operation = 'delete'"
        else:
            yield rng.choice(["ann", "bob"]), "sync"


def words_lost(nodes, conns, schema, steps):
    def sync(*names):
        for name in names:
            nodes[name].heal()
        for name in names * len(names):
            assert conns[name].execute("SELECT siding.wait_for_sync()").fetchone()[0], "the tablet could not sync"
        for name in names:
            nodes[name].cut()

    def words_on(name):
        lists = [f"SELECT row_data::text FROM siding.{it} WHERE table_name = '{schema}.t'" for it in ("conflicts", "lost_updates", "removed")]
        return set(re.findall(r"W\d+x", str([conns[name].execute(it).fetchall() for it in ["SELECT t::text FROM t", *lists]])))

    sync("ann", "bob")
    authors, removed = {}, set()
    for name, sql in steps:
        if sql == "sync":
            sync(name)
            continue
        before = words_on(name)
        attempt(conns[name], sql.replace("$S", schema))
        after = words_on(name)
        authors |= {word: name for word in after - before if word in sql}
        is_write = sql.startswith(("UPDATE", "INSERT", "DELETE"))
        removed |= {word for word in before - after if is_write or "DROP" in sql and authors[word] == "depot"}
    sync("ann", "bob")
    return set(authors) - removed - words_on("depot")


@case("loss", "CLASH-7")
def no_word_vanishes_among_random_migrations_and_undos(f):
    depot = f.add("depot")
    nodes = {"depot": depot, **{name: f.add(name, [depot], (1, 2)) for name in ("ann", "bob")}}
    f.settle()
    for seed in seeds(f, 20):
        rng, schema = random.Random(seed), f"s{seed}"
        with connect(depot.port) as on_depot, connect(nodes["ann"].port) as on_ann, connect(nodes["bob"].port) as on_bob:
            conns = {"depot": on_depot, "ann": on_ann, "bob": on_bob}
            for conn in conns.values():
                conn.execute(f"SET search_path = {schema}")
            rule = "SELECT siding.set_scope_column('t', 'region');" * (rng.random() < .4)
            on_depot.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, x text, y text); {rule}"
                             "INSERT INTO t (id, x) VALUES (1, 'o'), (2, 'o')")
            steps = list(steps_with_words(rng, 24))
            lost = words_lost(nodes, conns, schema, steps)
            f.expect(not lost, f"shown-or-listed: seed {seed} loses {lost}: {rule} {steps}")
    for node in nodes.values():
        node.heal()
    f.sound()
