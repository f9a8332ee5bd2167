"""A BEFORE trigger's assignment to a `sum_or_set` adds if it reads its own row's total, and sets if it does not."""
import random

from rig import case
from steps_merges import pause, resume

ADD, SET, NOTE = "qty = qty - 10", "qty = 5", "note = 'seen'"
# The statement, the trigger, and what 100 comes to if two nodes both run that.
TRIGGERS = [
    (SET, "NEW.qty := OLD.qty - NEW.qty", 90),
    (NOTE, "NEW.qty := 60", 60),
    (ADD, "NEW.qty := 60", 60),
    (NOTE, "NEW.qty := NEW.qty - 5", 90),
    (SET, "NEW.qty := NEW.qty * 12", 60),
    (ADD, "NEW.note := 'stamped'", 80),
    (SET, "NEW.note := OLD.qty", 5),
    (SET, "n := OLD.qty; NEW.qty := n - 5", 90),
    (NOTE, "n := OLD.qty; n := 60; NEW.qty := n", 60),
    ("counted = 60", "NEW.qty := coalesce(NEW.counted, OLD.qty - 5)", 60),
    (NOTE, "NEW.qty := coalesce(NEW.counted, OLD.qty - 5)", 90),
    ("counted = 60", "NEW.qty := CASE WHEN NEW.counted IS NULL THEN OLD.qty - 5 ELSE NEW.counted END", 60),
    (SET, "NEW.qty := OLD.qty - coalesce(NEW.counted, 5)", 90),
    ("counted = 60", "IF NEW.counted <> OLD.qty THEN NEW.qty := NEW.counted; END IF", 60),
    (SET, "SELECT OLD.qty - coalesce(sum(i), 0) INTO NEW.qty FROM generate_series(2, 3) i", 90),
    (NOTE, "SELECT 60, 'counted' INTO NEW.qty, NEW.note", 60),
    (SET, "NEW.qty := less(OLD.qty)", 90),
    (SET, "NEW := OLD; NEW.qty := NEW.qty - 5", 90),
    (ADD, "r := NEW; r.qty := 60; RETURN r", 60),
    (SET, "OLD.qty := OLD.qty - 5; RETURN OLD", 90),
    (ADD, """NEW := jsonb_populate_record(NEW, '{"note": "x"}')""", 80),
    (SET, """NEW := jsonb_populate_record(NEW, '{"note": "x"}')""", 5),
    (NOTE, """NEW := jsonb_populate_record(NEW, '{"qty": 60}')""", "0A000"),
    (NOTE, "SELECT qty - 5 INTO NEW.qty FROM @", "0A000"),
    (NOTE, "NEW.qty := CASE WHEN random() < 2 THEN 60 ELSE OLD.qty - 5 END", "0A000"),
]


def expect_totals(f, trials, event="UPDATE", start="UPDATE @ SET "):
    """Each trial has a statement, the bodies of its table's triggers, and the outcome."""
    schema = ["CREATE FUNCTION less(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n - 5; END'"]
    for number, (_, bodies, _) in enumerate(trials):
        table = f"stock{number}"
        schema.append(f"""CREATE TABLE {table} (id int PRIMARY KEY, note text, counted int, qty int NOT NULL);
                          SELECT siding.set_merge('{table}', 'qty', 'sum_or_set'); INSERT INTO {table} (id, qty) VALUES (1, 100)""")
        for place, body in enumerate(bodies):
            schema.append(f"""CREATE FUNCTION {table}_{place}() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE n int; r record; BEGIN {body.replace("@", table)}; RETURN NEW; END$$;
                              CREATE TRIGGER t{place} BEFORE {event} ON {table} FOR EACH ROW EXECUTE FUNCTION {table}_{place}()""")
    depot, tablet = f.pair(*schema)
    pause(tablet)
    states = [[node.state((start + assignment).replace("@", f"stock{number}")) for node in (depot, tablet)] for number, (assignment, _, _) in enumerate(trials)]
    resume(tablet)
    f.sync()
    for number, (assignment, bodies, wanted) in enumerate(trials):
        found = states[number][0] or depot.one(f"SELECT qty FROM stock{number}")
        f.expect(found == wanted, f"merged: {start}{assignment} under {bodies} gives {found} and not {wanted}")


@case("wrong", "SUM-1")
def before_trigger_decides_whether_a_sum_is_added_to_or_set(f):
    expect_totals(f, [(assignment, [body], wanted) for assignment, body, wanted in TRIGGERS])


@case("wrong", "SUM-1")
def random_chains_of_triggers_add_only_what_comes_from_the_total(f):
    """The model follows each variable's value, and whether that is computed from the total."""
    dice, trials = random.Random(f.opts.seed), []
    for _ in range(40):
        assignment, new = dice.choice([(ADD, (90, True)), (SET, (5, False)), (NOTE, (100, True))])
        bodies = []
        for _ in range(dice.randint(1, 3)):
            known, steps = {"NEW.qty": new, "OLD.qty": (100, True), "40": (40, False)}, []
            for _ in range(dice.randint(1, 4)):
                target, source, amount = dice.choice(["NEW.qty", "n"]), dice.choice(list(known)), dice.randint(1, 3)
                form = dice.choice(["{0} := {1} - {2}", "SELECT {1} - {2} INTO {0}", "{0} := coalesce(NEW.counted, {1} - {2})",
                                    "{0} := CASE WHEN NEW.id = 1 THEN {1} - {2} ELSE OLD.qty END"])
                steps.append(form.format(target, source, amount))
                known[target] = (known[source][0] - amount, known[source][1])
            bodies.append("; ".join(steps))
            new = known["NEW.qty"]
        total, adds = new
        trials.append((assignment, bodies, 2 * total - 100 if adds else total))
    expect_totals(f, trials)


TOTAL = "(SELECT qty FROM @ WHERE id = NEW.id)"
# What is proposed, the BEFORE INSERT trigger, the assignment, and the outcome.
UPSERTS = [
    ("5", f"NEW.qty := {TOTAL} - NEW.qty", "excluded.qty", "0A000"),
    ("5", f"NEW.counted := {TOTAL}", "excluded.counted - 5", "0A000"),
    ("qty - 5", "NEW.qty := 60", "excluded.qty", "0A000"),
    ("5", "NEW.qty := NEW.qty * 12", "excluded.qty", 60),
    ("5", f"NEW.counted := {TOTAL}", "excluded.qty", 5),
    ("5", f"NEW.qty := {TOTAL} / 50", "@.qty - excluded.qty", 96),
    ("qty - 5", "NEW.counted := 1", "excluded.qty", 90),
]


@case("wrong", "SUM-1")
def upsert_is_refused_if_its_insert_trigger_hides_whether_it_adds(f):
    upsert = "INSERT INTO @ (id, qty) SELECT id, {} FROM @ ON CONFLICT (id) DO UPDATE SET qty = {}"
    expect_totals(f, [(upsert.format(proposed, assigned), [body], wanted) for proposed, body, assigned, wanted in UPSERTS], "INSERT", "")
