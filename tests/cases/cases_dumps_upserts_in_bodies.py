"""A dump restores a routine whose BEGIN ATOMIC body needs a table's key."""
from rig import answer, case
from steps_dumps import restored


def restores(f, clause):
    depot = f.add("depot")
    depot.run(["CREATE TABLE jobs (id int PRIMARY KEY)", f"CREATE PROCEDURE note(job int) BEGIN ATOMIC INSERT INTO jobs VALUES (job) {clause}; END"])
    new, complaint = restored(f, depot)
    got = answer(new, "SELECT count(*) FROM pg_proc WHERE proname = 'note'")
    f.expect(got == [("1",)] and not complaint, f"restores: {got} {complaint}")


@case("loss", "QUILL-6")
def body_that_names_the_columns_of_a_conflict_is_restored(f):
    restores(f, "ON CONFLICT (id) DO NOTHING")


@case("held")
def body_that_passes_over_any_conflict_is_restored(f):
    restores(f, "ON CONFLICT DO NOTHING")
