"""A dump is restored whose generated column reaches the application's own `unaccent` through another function."""
import subprocess

from rig import Skip, answer, case
from steps_client import url_of
from steps_photos import POSTGRES


def restore_slugs(f, name):
    if not POSTGRES.exists():
        raise Skip("PostgreSQL 15 is not installed")
    depot, copy = f.add("depot"), f.add("copy")
    depot.run(["CREATE SCHEMA extensions", "CREATE EXTENSION unaccent SCHEMA extensions",
               "CREATE FUNCTION unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(extensions.unaccent($1))'",
               f"CREATE FUNCTION slug_of(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT {name}($1)'",
               "CREATE TABLE words (word text, slug text GENERATED ALWAYS AS (slug_of(word)) STORED)", "INSERT INTO words VALUES ('École')"])
    dump = subprocess.run([POSTGRES / "pg_dump", url_of(depot)], capture_output=True, check=True).stdout
    done = subprocess.run([POSTGRES / "psql", "-v", "ON_ERROR_STOP=1", url_of(copy)], input=dump, capture_output=True)
    found = answer(copy, "SELECT slug FROM words")
    f.expect(done.returncode != 0 or found == answer(depot, "SELECT slug FROM words"), f"equal: the restore succeeded, and has {found}")


@case("wrong", "TOOLS-436")
def restore_keeps_an_own_function_that_a_body_calls_by_its_bare_name(f):
    """The dump's search path is empty, so the name must not stand for the extension's function. PostgreSQL fails too."""
    restore_slugs(f, "unaccent")


@case("held", "TOOLS-436")
def restore_keeps_an_own_function_that_a_body_calls_with_its_schema(f):
    restore_slugs(f, "public.unaccent")
