"""SERIALIZABLE beside DDL."""

from rig import case, connect
from steps_queries import outcome, script


def write_skew(f, before, between, late_reads_by_index):
    """A train may enter a section only if it is not closed, and it may be closed only if no train is in it.

    `early` does one of the two and commits, `between` runs, and `late`, whose snapshot is older, does the other.
    """
    node = f.add("node")
    node.run(["CREATE TABLE trains (id int PRIMARY KEY, section int)", "CREATE TABLE closures (section int)",
              "INSERT INTO trains SELECT n, n + 100 FROM generate_series(1, 3000) n", *before])
    closes = [("SELECT count(*) FROM trains WHERE section = 7", "0"), "INSERT INTO closures VALUES (7)"]
    enters = [("SELECT count(*) FROM closures WHERE section = 7", "0"), "UPDATE trains SET section = 7 WHERE id = 1"]
    first, (read, write) = (enters, closes) if late_reads_by_index else (closes, enters)
    with connect(node.port) as early, connect(node.port) as late:
        script(f, late, "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT count(*) FROM closures")
        script(f, early, "BEGIN ISOLATION LEVEL SERIALIZABLE", *first, ("COMMIT", "COMMIT"))
        node.run(between)
        found = [outcome(late, sql) for sql in (read[0], write, "COMMIT")]
    both = node.one("SELECT count(*) FROM trains JOIN closures USING (section)")
    f.expect("ERROR 40001" in found and not both, f"serializable: the later transaction got {found}, and {both} train is in a closed section")


BY_SECTION = "CREATE INDEX by_section ON trains (section)"


@case("wrong", "QUERY-2")
def serializable_refuses_a_write_skew_through_a_new_index(f):
    write_skew(f, [], [BY_SECTION], late_reads_by_index=True)


@case("wrong", "QUERY-2")
def serializable_refuses_a_write_skew_through_a_dropped_index(f):
    write_skew(f, [BY_SECTION], ["DROP INDEX by_section"], late_reads_by_index=False)


@case("held", "QUERY-2")
def serializable_refuses_the_later_reader_of_a_lasting_index(f):
    write_skew(f, [BY_SECTION], [], late_reads_by_index=True)


@case("held", "QUERY-2")
def serializable_refuses_the_later_writer_of_a_lasting_index(f):
    write_skew(f, [BY_SECTION], [], late_reads_by_index=False)
