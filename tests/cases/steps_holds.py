"""Steps that the cases of holds share."""

from rig import answer, errors, until

ALL = "SELECT id, note FROM defects ORDER BY id"
VISITS = ["CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('visits', 'region')"]


def reaches(f, node, sql, wanted, seconds=60):
    f.require(until(lambda: answer(node, sql) == wanted, seconds, 0.3), f"set-up: {node.name} has {answer(node, sql)} and not {wanted}; {errors(node)}")


def asks_for_a_release(f, node):
    f.require(until(lambda: "siding.release" in str(errors(node)), 90, 0.3), f"set-up: {node.name} says {errors(node)}")
