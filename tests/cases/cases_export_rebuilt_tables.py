"""The export's first copy ends, although jobs keep dropping small tables and making them again."""
import threading

from rig import case, connect, until
from steps_client import running, said, url_of
from steps_photos import postgres

SUMMARIES = [f"summary_{it}" for it in range(8)]


def copies_beside(f, refresh):
    """Each summary has a job of its own. The first copy takes longer than a job's period."""
    depot = f.add("depot")
    depot.run([f"CREATE TABLE readings_{it} AS SELECT g AS id, md5(g::text) AS note FROM generate_series(1, 150000) g" for it in range(4)])
    depot.run([f"CREATE TABLE {it} AS SELECT 1 AS total" for it in SUMMARIES])
    is_over = threading.Event()

    def job(table):
        with connect(depot.port) as conn:
            while not is_over.wait(0.3):
                conn.execute(refresh.format(table))

    jobs = [threading.Thread(target=job, args=[it]) for it in SUMMARIES]
    for it in jobs:
        it.start()
    with postgres() as (url, _), running(f, "export", "--from", url_of(depot), "--to", url):
        has_ended = until(lambda: "up to date" in said(f), 30)
        is_over.set()
        f.expect(has_ended, f"export: PostgreSQL has no table after 30 s, and the export has said {said(f)!r}")
    for it in jobs:
        it.join()


@case("stuck", "PLUG-4")
def export_catches_up_beside_jobs_that_drop_their_tables_and_make_them_again(f):
    copies_beside(f, "DROP TABLE {0}; CREATE TABLE {0} AS SELECT 1 AS total")


@case("held")
def export_catches_up_beside_jobs_that_empty_their_tables_and_fill_them_again(f):
    copies_beside(f, "DELETE FROM {0}; INSERT INTO {0} VALUES (1)")
