"""Steps that the cases of inspections share."""
from rig import answer

DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 1), (2, 2), (3, 1)"]
AUDIT = [*DEFECTS, "CREATE TABLE audit (id bigserial PRIMARY KEY, defect int NOT NULL)",
         "SELECT siding.set_scope_parent('audit', 'defect', 'defects')", "INSERT INTO audit (defect) SELECT id FROM defects"]


def succeeds(f, node, sql):
    found = answer(node, sql)
    return f.expect(not isinstance(found, str), f"succeeds: {node.name}: {sql}: {found}")


def beside_an_orphan(f, has_orphan, *statements):
    depot, _ = f.pair(*AUDIT, *["DELETE FROM defects WHERE id = 3"] * has_orphan)
    for sql in statements:
        succeeds(f, depot, sql)
