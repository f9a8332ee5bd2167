"""Exports whose login loses a right, or whose target lacks a character."""
import subprocess

import psycopg

from rig import case
from steps_client import export_once
from steps_photos import postgres
from steps_roles import JOBS, as_role, url_for, users


# The export and the feed, when the follower's rights change.
def export_across(f, closes, opens):
    """Every run of the export ends with status 0 and "up to date"."""
    with postgres() as (url, warehouse):
        depot = f.add("depot")
        depot.run([*JOBS, "INSERT INTO jobs VALUES (1, 1, 'first'), (2, 1, 'wrong')", *users("copier"), "GRANT SELECT ON jobs TO copier"])

        def export():
            return subprocess.run([f.opts.bin, "export", "--once", "--from", url_for(depot, "copier"), "--to", url], capture_output=True, text=True, timeout=60)

        f.require(export().returncode == 0, "set-up: the first export has failed")
        depot.run([*closes, "INSERT INTO jobs VALUES (3, 1, 'new'); UPDATE jobs SET note = 'mended' WHERE id = 1; DELETE FROM jobs WHERE id = 2"])
        export()
        depot.run([*opens, "INSERT INTO jobs VALUES (4, 1, 'later')"])
        last, query = export(), "SELECT id, note FROM jobs ORDER BY id"
        got, wanted = warehouse.execute(query).fetchall(), as_role(depot, "copier", query)
        f.expect(last.returncode != 0 or got == wanted, f"export: {(last.stdout + last.stderr).strip()[-70:]!r}, with {got} for {wanted}")


@case("wrong", "GRANT-1")
def export_catches_up_once_a_revoked_select_is_granted_again(f):
    export_across(f, ["REVOKE SELECT ON jobs FROM copier"], ["GRANT SELECT ON jobs TO copier"])


@case("wrong", "GRANT-1")
def export_catches_up_once_its_login_passes_a_new_policy(f):
    export_across(f, ["ALTER TABLE jobs ENABLE ROW LEVEL SECURITY"], ["ALTER ROLE copier BYPASSRLS"])


@case("held")
def export_by_an_ordinary_login_follows_while_its_rights_stay(f):
    export_across(f, [], [])


@case("held", "PLUG-3")
def export_by_a_login_without_row_security_fails_if_a_policy_binds_it(f):
    with postgres() as (url, warehouse):
        depot = f.add("depot")
        depot.run([*JOBS, "INSERT INTO jobs VALUES (1, 1), (2, 2)", *users("copier"), "GRANT SELECT ON jobs TO copier", "ALTER ROLE copier SET row_security = off"])
        export = [f.opts.bin, "export", "--from", url_for(depot, "copier"), "--to", url]
        f.require(subprocess.run([*export, "--once"], capture_output=True, timeout=60).returncode == 0, "set-up: the first export has failed")
        depot.run(["ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY first ON jobs USING (region = 1)"])
        ended = subprocess.run(export, capture_output=True, text=True, timeout=60)
        f.expect(ended.returncode == 1 and "row-level security" in ended.stderr, f"fails: status {ended.returncode}, after {ended.stderr!r}")
        f.expect((got := warehouse.execute("SELECT count(*) FROM jobs").fetchone()) == (2,), f"keeps: PostgreSQL has {got} rows")


def export_to_an_old_warehouse(f, note):
    depot = f.add("depot")
    depot.run(["CREATE TABLE notes (id int PRIMARY KEY, note text)", f"INSERT INTO notes VALUES (1, 'sound'), (2, '{note}')"])
    with postgres() as (url, conn):
        conn.execute("CREATE DATABASE warehouse ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
        url = url.rpartition("/")[0] + "/warehouse"
        done = export_once(f, depot, url)
        with psycopg.connect(url) as warehouse:
            has_table = warehouse.execute("SELECT to_regclass('notes') IS NOT NULL").fetchone()[0]
            f.expect(has_table and warehouse.execute("SELECT FROM notes WHERE id = 1").rowcount, f"exports: not even the other row; {done.stderr[-250:]}")


@case("stuck", "OFFICE-10")
def export_outlives_a_character_that_the_warehouses_encoding_lacks(f):
    """The row is to be kept aside as JSON, which has the same character. So every round fails."""
    export_to_an_old_warehouse(f, "gap \u2265 3 mm")


@case("held")
def export_takes_a_character_that_the_warehouses_encoding_has(f):
    export_to_an_old_warehouse(f, "gap \u00b1 3 mm")
