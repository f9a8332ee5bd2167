"""A migration that cuts texts short on purpose leaves NULL only where a late text is new."""
from rig import answer, case
from steps_policies import comes_back, last_id

NOTES = ["CREATE TABLE notes (id int PRIMARY KEY, day text NOT NULL, crew int)", "INSERT INTO notes VALUES (1, '2020-01-01 10:00'), (2, '2020-01-02')"]
CUT = "ALTER TABLE notes ALTER day TYPE varchar(10) USING day::varchar(10)"
LEFT = "ALTER TABLE notes ALTER day TYPE varchar(10) USING left(day, 10)"


def expect_days(f, node):
    days = answer(node, "SELECT day FROM notes ORDER BY id")
    f.expect(days == [("2020-01-01",), ("2020-01-02",)], f"cut-as-asked: {days}")


def edit_the_other_column_offline(f, migration):
    depot, tablet = f.pair(*NOTES, "SELECT siding.set_merge('notes', 'together')")
    tablet.cut()
    tablet.run(["UPDATE notes SET crew = 2"])
    depot.run([migration])
    comes_back(f, tablet)
    expect_days(f, depot)


@case("wrong", "CORE-24")
def cut_text_survives_a_late_edit_of_a_column_that_belongs_with_it(f):
    edit_the_other_column_offline(f, CUT)


@case("held", "CORE-24")
def text_cut_by_a_function_survives_a_late_edit_of_a_column_that_belongs_with_it(f):
    edit_the_other_column_offline(f, LEFT)


def undo_after(f, mistake, migration):
    depot, _ = f.pair(*NOTES)
    depot.run([mistake])
    transaction = last_id(depot)
    depot.run([migration])
    f.note(*[answer(depot, f"SELECT siding.{call}('{transaction}')") for call in ("undo", "undelete")])
    expect_days(f, depot)


@case("wrong", "CORE-24")
def undo_of_a_delete_brings_texts_back_as_the_migration_would_have_cut_them(f):
    undo_after(f, "DELETE FROM notes", CUT)


@case("wrong", "CORE-24")
def undo_of_an_update_brings_texts_back_as_the_migration_would_have_cut_them(f):
    undo_after(f, "UPDATE notes SET day = 'wrong'", CUT)


def migrate_while_offline(f, schema, write, migration):
    depot, tablet = f.pair(*schema)
    tablet.cut()
    tablet.run([write])
    depot.run(migration)
    comes_back(f, tablet)
    return depot, tablet


@case("wrong", "CORE-24")
def texts_of_a_local_table_are_cut_on_every_node(f):
    _, tablet = migrate_while_offline(f, [NOTES[0], "SELECT siding.set_replication('notes', 'local')"], NOTES[1], [CUT])
    expect_days(f, tablet)


@case("wrong", "CORE-24")
def late_row_gets_its_old_default_cut(f):
    add = "ALTER TABLE notes ADD day text NOT NULL DEFAULT '2020-01-01 10:00'"
    for node in migrate_while_offline(f, ["CREATE TABLE notes (id int PRIMARY KEY)"], "INSERT INTO notes VALUES (1)", [add, CUT]):
        f.expect((day := node.one("SELECT day FROM notes")) == "2020-01-01", f"cut-as-asked: {day}")


@case("wrong", "CORE-24")
def late_text_is_cut_on_its_way_to_a_date(f):
    depot, _ = migrate_while_offline(f, NOTES[:1], NOTES[1], ["ALTER TABLE notes ALTER day TYPE date USING day::char(10)::date"])
    f.expect((day := depot.one("SELECT day::text FROM notes WHERE id = 1")) == "2020-01-01", f"cut-as-asked: {day}")


@case("held", "CORE-24")
def undo_of_a_later_delete_does_not_pass_a_listed_text_off_as_its_beginning(f):
    depot, _ = migrate_while_offline(f, [NOTES[0].replace(" NOT NULL", "")], NOTES[1], [CUT])
    depot.run(["DELETE FROM notes"])
    depot.run([f"SELECT siding.undelete('{last_id(depot)}')"])
    days = depot.rows("SELECT day FROM notes ORDER BY id")
    f.expect(days == [(None,), ("2020-01-02",)], f"never-cut-unseen: {days}")


@case("wrong", "CORE-24")
def undo_of_a_delete_cuts_a_large_text(f):
    depot, _ = f.pair(*NOTES, "UPDATE notes SET day = day || repeat('x', 200000) WHERE id = 1")
    depot.run(["DELETE FROM notes"])
    depot.run([CUT, f"SELECT siding.undo('{last_id(depot)}')"])
    expect_days(f, depot)
