"""The entry of a late write that a USING has missed names its writer, and ends when the value is overwritten."""
from rig import case, listed
from steps_merges import pause, resume


def miss_a_write(f, policy):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, worth int)",
                           f"SELECT siding.set_merge('stock', 'qty', '{policy}')", "INSERT INTO stock VALUES (1, 100, 2)")
    pause(tablet)
    tablet.run(["UPDATE stock SET qty = qty + 5"])
    depot.run(["ALTER TABLE stock ALTER worth TYPE bigint USING worth * qty"])
    resume(tablet)
    f.settle()
    f.expect((writers := depot.rows("SELECT written_by FROM siding.conflicts")) == [("tablet",)], f"writer: {writers}")
    depot.run(["UPDATE stock SET qty = 9, worth = 18"])
    f.expect(not listed(depot), f"ended: {listed(depot)}")


@case("wrong", "CORE-125")
def entry_of_a_missed_addition_names_its_writer_and_ends_with_a_set(f):
    miss_a_write(f, "sum_or_set")


@case("held", "CORE-125")
def entry_of_a_missed_value_names_its_writer_and_ends_with_a_set(f):
    miss_a_write(f, "latest")
