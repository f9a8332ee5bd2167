"""What 0.5.0 has stored, under the rules of SQL that 0.6.0 has changed."""
import os

from cases_dumps_restoring import restore
from cases_import_partition_views import READINGS
from cases_upgrades_names import old_depot
from rig import begins_on, case, connect
from steps_client import export_once, run_import, url_of
from steps_photos import postgres
from steps_queries import script


@begins_on("0.5.0")
@case("held", "LEFT-11")
def fleet_of_0_5_0_keeps_its_rules_and_gets_the_new_lexemes(f):
    new, depot = f.opts.bin, old_depot(f)
    with postgres() as (url, theirs):
        theirs.execute(f"{READINGS} INSERT INTO readings VALUES (1, 2020)")
        theirs.execute("CREATE DATABASE warehouse")
        warehouse = url.rpartition("/")[0] + "/warehouse"
        f.opts.bin = os.environ["OLD_BINARY"]
        f.require(run_import(f, url, depot).returncode == 0, "set-up: it does not import")
        depot.run(["CREATE TABLE notes (body text, words tsvector GENERATED ALWAYS AS (to_tsvector('french', body)) STORED)",
                   "CREATE INDEX ON notes USING gin (words)", "CREATE INDEX ON notes USING gin (to_tsvector('finnish', body))",
                   "INSERT INTO notes SELECT i FROM generate_series(1, 5000) i", "INSERT INTO notes VALUES ('mosaïque ketšua \u0663')",
                   "CREATE TABLE used (part text PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('used', 'qty', 'sum')",
                   "SELECT siding.set_duplicates('used_pkey', 'set_aside')", "INSERT INTO used VALUES ('bolt', 10)",
                   "CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "CREATE TABLE codes (code extensions.citext CHECK (code = 'a'))",
                   "INSERT INTO codes VALUES ('A')", "CREATE VIEW found AS SELECT count(*) FROM codes WHERE code = 'a'"])
        f.require(export_once(f, depot, warehouse).returncode == 0, "set-up: it does not export")
        depot.stop()
        f.opts.bin = new
        f.runs(depot, new).start()
        depot.run([depot.one("SELECT suggestion FROM siding.advice WHERE object = 'readings_2020'"), "ALTER TABLE readings ADD mm int DEFAULT 3"])
        f.expect((done := export_once(f, depot, warehouse)).returncode == 0, f"exports: {done.stderr}")
    restored = f.add("restored")
    f.expect(not (errors := restore(f, depot, url_of(restored))), f"restores: {errors}")
    for node in depot, restored:
        with connect(node.port) as conn:
            script(f, conn, ("SELECT count(*) FROM notes WHERE words @@ plainto_tsquery('french', 'mosaïque \u0663')", "1"),
                   ("SELECT words = to_tsvector('french', body) FROM notes WHERE body ~ 'mosa'", "t"),
                   ("SELECT count(*) FROM notes WHERE to_tsvector('finnish', body) @@ to_tsquery('finnish', 'ketšua')", "1"),
                   ("SELECT value FROM siding.rules ORDER BY 1", "set_aside;sum"), ("UPDATE used SET qty = qty + 1 RETURNING qty", "11"),
                   ("TABLE found", "1"), "INSERT INTO codes VALUES ('A')", ("TABLE readings_2020", "1|2020|3"))
