"""A row has the scope of the parent that it names, also where no foreign key ties them."""
from rig import answer, case, listed, until
from steps_sync import DEFECTS, founder

SAMPLES = ["CREATE TABLE samples (id int PRIMARY KEY, defect int NOT NULL)",
           "SELECT siding.set_scope_parent('samples', 'defect', 'defects')"]
TIED_SAMPLES = ["CREATE TABLE samples (id int PRIMARY KEY, defect int NOT NULL REFERENCES defects INITIALLY DEFERRED)",
                "SELECT siding.set_scope_parent('samples', 'defect')"]
NOTES = ["CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('assets', 'region')",
         "CREATE TABLE notes (id int PRIMARY KEY, owner int NOT NULL, kind text NOT NULL)",
         "SELECT siding.set_scope_parent('notes', 'owner', 'defects', type_column => 'kind', type_value => 'Defect')",
         "SELECT siding.set_scope_parent('notes', 'owner', 'assets', type_column => 'kind', type_value => 'Asset')"]


def expect_in_second_scope(f, depot, table):
    """The table's one row is on the tablets of scope 2 alone, or else is listed."""
    tablets = [f.add(f"tablet-{scope}", [depot], (scope,)) for scope in (1, 2)]
    f.sync()

    def counts():
        return [tablet.one(f"SELECT count(*) FROM {table}") for tablet in tablets]
    f.expect(until(lambda: counts() == [0, 1] or listed(depot), 8),
             f"parents-scope: the parent of {answer(depot, f'TABLE {table}')} is in scope 2, "
             f"but scopes 1 and 2 have {counts()} rows, and nothing is listed")


def replace_and_move(f, samples):
    depot = founder(f, *DEFECTS, *samples, "INSERT INTO defects VALUES (1, 1, 'old')", "INSERT INTO samples VALUES (10, 1)")
    f.add("crew", [depot], (1,))
    f.settle()
    depot.run(["DELETE FROM defects; INSERT INTO defects VALUES (1, 1, 'new')", "UPDATE defects SET region = 2"])
    expect_in_second_scope(f, depot, "samples")


@case("wrong", "CORE-3")
def keyless_child_follows_a_parent_that_was_inserted_again(f):
    """A parent is deleted and inserted again in one transaction, and later moves."""
    replace_and_move(f, SAMPLES)


@case("held", "CORE-3")
def control_child_with_a_foreign_key_follows_a_parent_that_was_inserted_again(f):
    replace_and_move(f, TIED_SAMPLES)


def change_owner_and_kind(f, are_concurrent):
    depot, crew = f.pair(*DEFECTS, *NOTES, "INSERT INTO defects VALUES (1, 1), (2, 1)", "INSERT INTO assets VALUES (1, 1), (2, 2)",
                         "INSERT INTO notes VALUES (10, 1, 'Defect')")
    mate = f.add("mate", [depot], (1, 2))
    f.settle()
    if are_concurrent:
        mate.cut()
    crew.run(["UPDATE notes SET owner = 2"])
    f.sync(*([crew] if are_concurrent else f.nodes))
    mate.run(["UPDATE notes SET kind = 'Asset'"])
    mate.heal()
    f.sync()
    expect_in_second_scope(f, depot, "notes")


@case("wrong", "CORE-4")
def note_takes_the_scope_of_its_merged_owner_and_kind(f):
    """One node changes the parent's id, and another its type. Together they name a row of another scope."""
    change_owner_and_kind(f, are_concurrent=True)


@case("held", "CORE-4")
def control_note_takes_the_scope_of_an_owner_and_kind_changed_in_turn(f):
    change_owner_and_kind(f, are_concurrent=False)


def add_note_after_renaming(f, label):
    depot = founder(f, *DEFECTS, "CREATE TYPE kind AS ENUM ('Defect', 'Asset', 'Unused')",
                    *[sql.replace("kind text", "kind kind") for sql in NOTES],
                    "INSERT INTO defects VALUES (1, 1)", "INSERT INTO notes VALUES (10, 1, 'Defect')")
    depot.state(f"ALTER TYPE kind RENAME VALUE '{label}' TO 'Fault'")  # To refuse it would be right too.
    inserted = answer(depot, "INSERT INTO notes SELECT 11, owner, kind FROM notes")
    f.expect(inserted == [], f"has-parent: {inserted}")


@case("promise", "CORE-9")
def parent_rule_outlives_the_renaming_of_its_type_value(f):
    """Every new row of that type fails with 23503, although its parent exists."""
    add_note_after_renaming(f, "Defect")


@case("held", "CORE-9")
def control_parent_rule_outlives_the_renaming_of_another_value(f):
    add_note_after_renaming(f, "Unused")


@case("wrong", "CORE-3")
def keyless_child_follows_a_parent_that_comes_back_after_a_restart(f):
    depot, _ = f.pair(*DEFECTS, *SAMPLES, "INSERT INTO defects VALUES (1, 1)", "INSERT INTO samples VALUES (10, 1)", "DELETE FROM defects")
    depot.stop()
    depot.start().run(["INSERT INTO defects VALUES (1, 2)"])
    expect_in_second_scope(f, depot, "samples")
