"""The type that an export gives to an array of a domain."""
from rig import case
from steps_client import export_once
from steps_photos import postgres


def export_lists(f, element):
    depot = f.add("depot")
    depot.run(["CREATE DOMAIN depth AS int", f"CREATE TABLE cracks (mm {element}[])", "INSERT INTO cracks VALUES ('{9,10}')"])
    with postgres() as (url, theirs):
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr[:200]}")
        got = theirs.execute("SELECT max(it) FROM cracks, unnest(mm) it").fetchone()
        f.expect(got == (10,), f"equal: the deepest of 9 and 10 is {got} in PostgreSQL")


@case("wrong", "DRIVER-438")
def export_gives_an_array_of_a_domain_its_base_type(f):
    export_lists(f, "depth")


@case("held", "DRIVER-438")
def export_keeps_the_type_of_an_array_of_numbers(f):
    export_lists(f, "int")
