"""The dump of an upgraded fleet restores."""
import subprocess

from cases_upgrades_saved import Saved
from rig import answer, case, listed
from steps_client import url_of
from steps_photos import POSTGRES


def found_anew(f, release):
    """Upgrades a saved fleet, lets it deliver, and founds a new one on its dump."""
    saved = Saved(f, release)
    saved.start()
    saved.sync()
    head, new = saved.nodes["head"], f.add("new")
    dump = subprocess.run([POSTGRES / "pg_dump", url_of(head)], capture_output=True)
    f.require(dump.returncode == 0, f"dumps: {dump.stderr[-300:]}")
    done = subprocess.run([POSTGRES / "psql", "-q", url_of(new)], input=dump.stdout, capture_output=True)
    (f.dir / "dump.sql").write_bytes(dump.stdout)
    errors = [it[:130] for it in done.stderr.decode().splitlines() if "ERROR" in it]
    f.expect(not errors, f"restores: {errors}")
    tables = [it for it, in head.rows("SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE schemaname IN ('public', 'depot')")]
    queries = [f"SELECT md5(t::text) FROM {it} t ORDER BY 1" for it in tables] + ["SELECT object, rule, value FROM siding.rules ORDER BY 1, 2, 3"]
    differing = [it for it in queries if answer(head, it) != answer(new, it)]
    f.note(len(tables), "tables; entries before and after:", *[sorted(it[0] for it in listed(node)) for node in (head, new)])
    f.expect(not differing, f"equal: {[(it, len(answer(head, it)), len(answer(new, it))) for it in differing]}")


@case("promise", "LOSSES-4")
def fleet_of_0_1_0_is_founded_anew(f):
    found_anew(f, "0.1.0")


@case("promise", "LOSSES-4")
def fleet_of_0_2_0_is_founded_anew(f):
    found_anew(f, "0.2.0")


@case("held")
def fleet_of_0_3_0_is_founded_anew(f):
    found_anew(f, "0.3.0")
