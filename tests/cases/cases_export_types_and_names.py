"""The types and names that an export gives to what it creates in PostgreSQL."""
from rig import case
from steps_client import export_once
from steps_photos import postgres


def export_depths(f, column_type):
    depot = f.add("depot")
    depot.run(["CREATE DOMAIN millimetres AS int", "CREATE DOMAIN depth AS millimetres CHECK (VALUE > 0)",
               f"CREATE TABLE cracks (mm {column_type})", "INSERT INTO cracks VALUES (9), (10)"])
    with postgres() as (url, theirs):
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:200]}")
        got = theirs.execute("SELECT max(mm) FROM cracks").fetchone()
        f.expect(got == (10,), f"equal: the deepest of 9 and 10 is {got} in PostgreSQL")


@case("wrong", "DRIVER-402")
def export_gives_a_domain_over_a_domain_its_base_type(f):
    """The column becomes text, so PostgreSQL orders its numbers as words."""
    export_depths(f, "depth")


@case("held", "DRIVER-402")
def export_gives_a_plain_domain_its_base_type(f):
    export_depths(f, "millimetres")


def export_beside(f, name):
    depot = f.add("depot")
    depot.run(["CREATE TABLE device (id int CONSTRAINT pk_device PRIMARY KEY)", f"CREATE TABLE {name} (pem text)"])
    with postgres() as (url, _):
        f.expect((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:200]}")


@case("stuck", "DRIVER-403")
def export_takes_a_table_that_is_named_like_its_own_index(f):
    """The export's key on `_row_id` has taken the name, and no table is copied."""
    export_beside(f, "device_pkey")


@case("held", "DRIVER-403")
def export_takes_a_table_that_is_named_unlike_its_own_index(f):
    export_beside(f, "device_key")
