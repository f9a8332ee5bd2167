"""The entries of rows whose primary key is generated."""
from rig import case, expected_failure
from steps_collisions import apart


def key_of_entry(f, key, on_depot, entries):
    depot, tablet = f.pair(f"CREATE TABLE reports (body jsonb, note text, id int {key} PRIMARY KEY)", """INSERT INTO reports VALUES ('{"id": 7}')""")
    apart(f, depot, tablet, [on_depot], ["UPDATE reports SET note = 'rail cracked'"])
    for node in f.nodes:
        found = node.rows(f"SELECT row_data->>'id' FROM siding.{entries}")
        f.expect(found == [("7",)], f"entry-has-key: {node.name} has {found}")


GENERATED = "GENERATED ALWAYS AS ((body->>'id')::int) STORED"


@case("wrong", "LEDGE-11")
def lost_update_has_its_rows_generated_key(f):
    key_of_entry(f, GENERATED, "UPDATE reports SET note = 'ok'", "lost_updates")


@expected_failure
@case("wrong", "LEDGE-11")
def late_update_of_a_deleted_row_has_its_generated_key(f):
    key_of_entry(f, GENERATED, "DELETE FROM reports", "conflicts")


@case("held")
def late_update_of_a_deleted_row_has_its_stored_key(f):
    key_of_entry(f, "DEFAULT 7", "DELETE FROM reports", "conflicts")
