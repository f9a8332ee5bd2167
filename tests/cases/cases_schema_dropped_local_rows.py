"""What the drop of a table that was made local keeps, and what it must not send to other depots."""
from rig import case, expected_failure

MAKE_LOCAL = "SELECT siding.set_replication('verdicts', 'local')"
SECRET = "INSERT INTO verdicts VALUES (2, 'secret')"


def kept_after(f, statements):
    """What each of two depots has kept, once one has dropped a table to which a tablet had written."""
    depot, tablet = f.pair("CREATE TABLE verdicts (id int PRIMARY KEY, reason text)")
    second = f.add("second", [depot])
    tablet.run(["INSERT INTO verdicts VALUES (1, 'rail cracked')"])
    f.sync()
    depot.run(statements)
    f.sync()
    depot.run(["DROP TABLE verdicts"])
    f.sync()
    return [[reason for (reason,) in node.rows("SELECT row_data->>'reason' FROM siding.removed")] for node in (depot, second)]


@expected_failure
@case("hole", "TARE-1")
def local_row_of_the_transaction_that_made_its_table_local_stays_on_its_node(f):
    _, second = kept_after(f, [f"BEGIN; {MAKE_LOCAL}; {SECRET}; COMMIT"])
    f.expect("secret" not in second, f"never-leaves: the second depot has {second}")


@case("held")
def local_row_of_a_later_transaction_stays_on_its_node_and_the_tablets_is_kept(f):
    f.expect((kept := kept_after(f, [MAKE_LOCAL, SECRET])) == [["rail cracked"]] * 2, f"never-leaves: the depots have {kept}")


@case("hole", "TARE-1")
def local_row_that_the_previous_release_wrote_as_it_made_an_empty_table_local_stays_on_its_node(f):
    depot = f.add("depot", previous=True)
    depot.run(["CREATE TABLE verdicts (id int PRIMARY KEY, reason text)", f"BEGIN; {MAKE_LOCAL}; {SECRET}; COMMIT"])
    second = f.add("second", [depot.upgrade()], previous=False)
    depot.run(["DROP TABLE verdicts"])
    f.sync()
    f.expect(not (kept := second.rows("SELECT row_data FROM siding.removed")), f"never-leaves: the second depot has {kept}")
