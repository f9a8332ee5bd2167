"""The export copies a table's changes or fails, whatever rights its login has, and whenever it loses them."""
import subprocess

from rig import case, until
from steps_photos import postgres
from steps_roles import url_for, users


def depot_granting(f, privilege):
    depot = f.add("depot")
    depot.run([*users("reader"), "CREATE TABLE jobs (id int)", "INSERT INTO jobs VALUES (1)", f"GRANT {privilege} ON jobs TO reader"])
    return depot


def export(f, depot, url):
    return subprocess.Popen([f.opts.bin, "export", "--from", url_for(depot, "reader"), "--to", url, "--once"], stderr=subprocess.DEVNULL)


def expect_all_or_failure(f, run, theirs):
    if run.wait(60) == 0:
        got = theirs.execute("SELECT id FROM jobs ORDER BY id").fetchall()
        f.expect(got == [(1,), (2,)], f"export: it has succeeded, and PostgreSQL has {got}")


def follows_with(f, privilege):
    depot = depot_granting(f, privilege)
    with postgres() as (url, theirs):
        export(f, depot, url).wait(60)
        depot.run(["INSERT INTO jobs VALUES (2)"])
        expect_all_or_failure(f, export(f, depot, url), theirs)


@case("loss", "QUILL-3")
def export_whose_login_may_read_each_column_follows_the_table_or_fails(f):
    follows_with(f, "SELECT (id)")


@case("held")
def export_whose_login_may_read_the_table_follows_it(f):
    follows_with(f, "SELECT")


def round_that_waits(f, meanwhile):
    """A lock in PostgreSQL stands for anything that makes a round slow."""
    depot = depot_granting(f, "SELECT")
    with postgres() as (url, theirs):
        f.require(export(f, depot, url).wait(60) == 0, "set-up: the first export failed")
        depot.run(["INSERT INTO jobs VALUES (2)"])
        theirs.execute("BEGIN; SELECT FROM siding_export.progress FOR UPDATE")
        run = export(f, depot, url)
        waits = until(lambda: theirs.execute("SELECT count(*) FROM pg_locks WHERE NOT granted").fetchone()[0], 30)
        depot.run(meanwhile)
        theirs.execute("COMMIT")
        run.wait(60)
        f.require(waits, "set-up: the round did not wait")
        depot.run(["GRANT SELECT ON jobs TO reader"])
        expect_all_or_failure(f, export(f, depot, url), theirs)


@case("loss", "QUILL-4")
def export_makes_up_for_a_round_during_which_its_right_was_revoked(f):
    round_that_waits(f, ["REVOKE SELECT ON jobs FROM reader"])


@case("held")
def export_loses_nothing_by_a_round_that_only_waits(f):
    round_that_waits(f, [])
