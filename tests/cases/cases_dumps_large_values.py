"""A value that a node has taken must come back from its dump."""
import subprocess

from rig import by_hand, case
from steps_client import url_of
from steps_photos import POSTGRES


def restore_a_video(f, megabytes):
    old, new = f.add("old"), f.add("new")
    old.run(["CREATE TABLE videos (mpeg bytea)", f"INSERT INTO videos VALUES ('x'), (repeat('x', {megabytes << 20})::bytea)"])
    with subprocess.Popen([POSTGRES / "pg_dump", url_of(old)], stdout=subprocess.PIPE) as dump:
        done = subprocess.run([POSTGRES / "psql", "-X", url_of(new)], stdin=dump.stdout, capture_output=True, text=True)
    f.expect((count := new.one("SELECT count(*) FROM videos")) == 2, f"restores: {count} rows of 2: {done.stderr[:200]}")


@by_hand("It passes a line of a quarter of a gigabyte through four programs.")
@case("loss", "DRIVER-209")
def dump_restores_a_value_of_over_half_the_limit(f):
    """A value may have 256 MB, and so may a line of COPY, in which a bytea takes twice its size."""
    restore_a_video(f, 130)


@by_hand("It passes a line of a quarter of a gigabyte through four programs.")
@case("held", "DRIVER-209")
def dump_restores_a_value_of_under_half_the_limit(f):
    restore_a_video(f, 120)
