"""One statement that changes the type of a key and of the column that refers to it."""
from rig import case, listed


def convert_a_tree(f, to):
    depot = f.add("depot")
    depot.run(["CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts)", "INSERT INTO parts VALUES (1, NULL), (2, 1)"])
    state = depot.state(f"ALTER TABLE parts ALTER id TYPE {to}, ALTER parent TYPE {to}")
    f.expect(state is None, f"as-postgresql: it fails with {state}")


@case("stuck", "LEDGE-9")
def both_ends_of_a_tables_key_to_itself_become_text_in_one_statement(f):
    convert_a_tree(f, "text")


@case("held")
def both_ends_of_a_tables_key_to_itself_become_bigint_in_one_statement(f):
    convert_a_tree(f, "bigint")


@case("stuck", "LEDGE-9")
def key_to_its_own_table_is_checked_after_the_last_change_of_type(f):
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts)", "INSERT INTO parts VALUES (1, NULL), (2, 1)")
    tablet.cut()
    for to_id, to_parent, wanted in [("text", "bigint", "42804"), ("int USING id + 10", "int USING parent + 20", "23503"),
                                     ("int USING id + 10", "int USING parent + 10", None)]:
        state = depot.state(f"ALTER TABLE parts ALTER id TYPE {to_id}, ALTER parent TYPE {to_parent}")
        f.expect(state == wanted, f"as-postgresql: {to_id} and {to_parent} give {state}")
    tablet.run(["INSERT INTO parts VALUES (3, 2)"])
    tablet.heal()
    f.sync()
    for node in f.nodes:
        rows = node.rows("SELECT * FROM parts ORDER BY id")
        f.expect(rows == [(11, None), (12, 11), (13, 12)] and not listed(node), f"as-if-before: {node.name} has {rows}, and lists {listed(node)}")
