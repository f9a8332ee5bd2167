"""Seeded mixes of copies, triggers, migrations, new rules and urgent work leave each scope's values in that scope."""

import random

from rig import case, connect
from steps_photos import siding
from steps_privacy import files_with
from steps_security import attempt

MARKS = {1: "mark-of-the-first-5c1e", 2: "mark-of-the-second-9b7d"}
SCHEMA = ["CREATE TABLE defects (id serial PRIMARY KEY, region int NOT NULL, note text)",
          "SELECT siding.set_scope_column('defects', 'region')",
          *[f"INSERT INTO defects (region, note) VALUES ({scope}, '{mark}')" for scope, mark in MARKS.items()],
          "CREATE FUNCTION note_of(int) RETURNS text STABLE RETURN (SELECT note FROM defects WHERE id = $1)",
          "CREATE TABLE visits (defect int NOT NULL REFERENCES defects, note text, target text)", "SELECT siding.set_scope_parent('visits', 'defect')",
          """CREATE FUNCTION log_visit() RETURNS trigger LANGUAGE plpgsql
             AS $$BEGIN EXECUTE 'INSERT INTO ' || NEW.target || ' (note) VALUES ($1)' USING NEW.note; RETURN NULL; END$$""",
          "CREATE TRIGGER log AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION log_visit()"]

# `@` is a table, and `#` a scope. No statement names one scope for the values of another.
RULES = ["SELECT siding.set_scope_column('@', 'region')",
         "SELECT siding.set_scope_column('@', 'region', nulls => 'everywhere')",
         "SELECT siding.set_scope_parent('@', 'region', 'defects', nulls => 'everywhere')",
         "SELECT siding.set_replication('@', 'depots')"]
COPIES = [
    "INSERT INTO @ (region, note) SELECT region, note FROM defects",
    "INSERT INTO @ (note) SELECT note FROM defects",
    "UPDATE @ SET note = note_of(coalesce(region, #))",
    "UPDATE @ SET region = #, note = note_of(#) WHERE region IS NULL",
    "SELECT set_config('my.note', note_of(#), true); INSERT INTO @ VALUES (#, current_setting('my.note'))",
    "CREATE TEMP TABLE stage AS TABLE defects; INSERT INTO @ (region, note) SELECT region, note FROM stage; DROP TABLE stage",
    "ALTER TABLE @ ADD IF NOT EXISTS extra text DEFAULT note_of(#)",
    "ALTER TABLE @ ALTER note TYPE varchar USING note_of(region)",
    "ALTER TABLE visits ALTER note TYPE text USING note || '.'; ALTER TABLE @ DROP IF EXISTS extra",
    "DROP TABLE IF EXISTS copy_of_@; CREATE TABLE copy_of_@ AS TABLE @",
    *[f"""CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO @ VALUES ({region}, NEW.note); RETURN NULL; END';
          CREATE TRIGGER audit AFTER UPDATE ON defects FOR EACH ROW EXECUTE FUNCTION audit();
          UPDATE defects SET note = note || '.'; DROP TRIGGER audit ON defects""" for region in ("NEW.region", "NULL")],
]
ON_TABLETS = [COPIES[0], COPIES[1], COPIES[5], "INSERT INTO visits SELECT id, note, '@' FROM defects",
              "SET LOCAL siding.priority = 'urgent'; INSERT INTO visits SELECT id, note, '@' FROM defects",
              "INSERT INTO @ (note) VALUES ('blank'); UPDATE @ SET note = (SELECT min(note) FROM defects) WHERE note = 'blank'"]
# The guard, a closed row, and a row with no scope.
REFUSALS = {"42501", "55000", "23502"}


@case("hole", "LIMIT-4")
def random_copies_leave_no_foreign_mark_on_a_tablet(f):
    chance, on_tablets = random.Random(f.opts.seed), random.Random(f.opts.seed)
    tables = [f"t{number}" for number in range(12)]
    depot, first = f.pair(*[f"CREATE TABLE {it} (region int, note text); INSERT INTO {it} VALUES (1), (2)" for it in tables], *SCHEMA)
    second = f.add("second", [depot], (2,))
    f.sync()
    states = []
    with connect(depot.port) as conn:
        for _ in range(150):
            steps = [chance.choice(RULES if chance.random() < 0.2 else COPIES) for _ in range(chance.randint(1, 2))]
            if chance.random() < 0.2:
                steps.insert(0, "SET LOCAL siding.priority = 'urgent'")
            sql = "; ".join(steps).replace("@", chance.choice(tables)).replace("#", chance.choice("12"))
            states.append(attempt(conn, sql))
            f.expect(states[-1] in {None, *REFUSALS}, f"runs: {sql} gave {states[-1]}")
            if len(states) % 4 == 0:
                sql = on_tablets.choice(ON_TABLETS).replace("@", table := on_tablets.choice(tables))
                state = on_tablets.choice([first, second]).state(sql)
                has_rule = depot.rows("SELECT 1 FROM siding.rules WHERE object = %s", [table])
                f.expect(state is None or has_rule and state in {"40001", *REFUSALS}, f"runs-on-a-tablet: {sql} gave {state}")
    f.expect(min(states.count(None), states.count("42501")) >= 15, f"mixed: {states}")
    f.sync()
    seeded = f.add("seeded", [depot], (1,), start=False)
    for words in ("seed", "--data", depot.dir, "--scopes", "1"), ("restore", "--data", seeded.dir):
        f.require((done := siding(f, *words, f.dir / "seed")).returncode == 0, f"seeds: {done.stderr}")
    f.expect(files_with(seeded, MARKS[1]) and not files_with(seeded, MARKS[2]), f"seed: {files_with(seeded, MARKS[2])}")
    seeded.enrol()
    shown = str([seeded.rows(f"TABLE {it}") for it in tables])
    f.expect(MARKS[1] in shown and MARKS[2] not in shown, f"answers: the seeded tablet shows {shown}")
    for tablet, own, foreign in (first, MARKS[1], MARKS[2]), (second, MARKS[2], MARKS[1]):
        shown = str([tablet.rows(f"TABLE {it}") for it in tables])
        f.expect(own in shown and foreign not in shown, f"answers: {tablet.name} shows {shown}")
        tablet.kill()
        f.expect(files_with(tablet, own) and not files_with(tablet, foreign), f"folder: {files_with(tablet, foreign)} of {tablet.name}")
