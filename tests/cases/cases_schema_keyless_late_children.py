"""A late child that names no parent, when the parents' keys have been converted."""
from rig import case, listed
from steps_collisions import apart, rows_listed


def edit_a_report_that_names_no_defect(f, key):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (6), (7)",
                           f"CREATE TABLE reports (id int PRIMARY KEY, body jsonb, defect int {key} REFERENCES defects)", "INSERT INTO reports VALUES (1, '{}')")
    apart(f, depot, tablet, ["ALTER TABLE defects ALTER id TYPE bigint USING id + 1"],
          ["""UPDATE reports SET body = '{"note": "wet"}'""", "INSERT INTO reports VALUES (2, '{}')"])
    f.expect(not listed(depot), f"only-broken-rows: {listed(depot)}")


@case("wrong", "LEDGE-8")
def late_child_whose_generated_key_is_null_is_not_listed(f):
    edit_a_report_that_names_no_defect(f, "GENERATED ALWAYS AS ((body->>'defect')::int) STORED")


@case("held")
def late_child_whose_stored_key_is_null_is_not_listed(f):
    edit_a_report_that_names_no_defect(f, "")


@case("held", "LEDGE-8")
def late_child_whose_generated_key_names_a_parent_is_still_listed(f):
    depot, tablet = f.pair("CREATE TABLE defects (id int PRIMARY KEY)", "INSERT INTO defects VALUES (6), (7)",
                           "CREATE TABLE reports (id int PRIMARY KEY, body jsonb, defect int GENERATED ALWAYS AS ((body->>'defect')::int) STORED REFERENCES defects)")
    apart(f, depot, tablet, ["ALTER TABLE defects ALTER id TYPE bigint USING id + 1"], ["""INSERT INTO reports VALUES (1, '{}'), (2, '{"defect": 7}')"""])
    for node in f.nodes:
        f.expect(rows_listed(node) == [("2",)], f"only-broken-rows: {node.name} lists {rows_listed(node)}")
