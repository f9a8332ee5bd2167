"""A depot is restored from a backup that was made before anybody joined it."""
import shutil

from rig import case, until
from steps_photos import SCOPE, TABLE, back_up, count, siding


@case("wrong", "OPS-30")
def depot_whose_backup_knows_no_member_answers_at_once(f):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    assert back_up(f, depot).returncode == 0
    tablet = f.add("tablet", [depot], (1,))
    tablet.rows("INSERT INTO photos (id, region) VALUES (1, 1)")
    f.sync()
    tablet.stop()
    depot.kill()
    shutil.rmtree(depot.dir)
    assert siding(f, "restore", "--data", depot.dir, f.dir / "nightly.backup").returncode == 0
    f.expect(not until(depot.start(wait=False).usable, 60), "caught-up: it answers without the tablet's row")
    tablet.start()
    f.expect(count(depot.ready()) == 1, "caught-up: the row is missing")
