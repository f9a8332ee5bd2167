"""What the cases of dumps share."""
import subprocess

from rig import answer, until
from steps_client import url_of

DEFECTS = ["CREATE TABLE defects (id int CONSTRAINT defects_key PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 3), (2, 4)"]


def restored(f, depot):
    """A new depot with a whole dump of this one, and what psql complained of."""
    dump = subprocess.run(["pg_dump", url_of(depot)], capture_output=True, text=True, timeout=60)
    f.require(dump.returncode == 0 and not dump.stderr, f"set-up: pg_dump says {dump.stderr[-300:]}")
    new = f.add("restored")
    return new, subprocess.run(["psql", "-qX", url_of(new)], input=dump.stdout, capture_output=True, text=True, timeout=60).stderr


def expect_same_tablets(f, depot, tablet, query):
    """A tablet of the restored fleet has what one of the first fleet has."""
    f.sync()
    wanted = answer(tablet, query)
    f.require(wanted == [("1",)], f"set-up: the first fleet's tablet has {wanted}")
    new, complaint = restored(f, depot)
    other = f.add("other", [new], (3,))
    f.sync(other)
    until(lambda: answer(other, query) == wanted, 15, 0.5)
    waits = answer(new, "SELECT * FROM siding.rules WHERE rule = 'awaits_key'")
    f.expect(answer(other, query) == wanted and not complaint, f"scopes: the tablet has {answer(other, query)} and not {wanted}; {waits} {complaint[:200]}")
