"""One statement that changes the type of a key and of the column that refers to it."""
from rig import case, expected_failure


def convert_a_tree(f, to):
    depot = f.add("depot")
    depot.run(["CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts)", "INSERT INTO parts VALUES (1, NULL), (2, 1)"])
    state = depot.state(f"ALTER TABLE parts ALTER id TYPE {to}, ALTER parent TYPE {to}")
    f.expect(state is None, f"as-postgresql: it fails with {state}")


@expected_failure
@case("stuck", "LEDGE-9")
def both_ends_of_a_tables_key_to_itself_become_text_in_one_statement(f):
    convert_a_tree(f, "text")


@case("held")
def both_ends_of_a_tables_key_to_itself_become_bigint_in_one_statement(f):
    convert_a_tree(f, "bigint")
