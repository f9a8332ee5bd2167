"""What an operator can still do on a full or damaged disk."""
from cases_security_full_disks import fill
from rig import answer, case, until
from steps_photos import set_mode
from steps_store import READINGS, insert, log, small_disk, spoil_rows
from steps_sync import DEFECTS, founder


@case("held")
def login_is_dropped_only_once_the_disk_has_room(f):
    depot = founder(f, *DEFECTS, "CREATE USER clerk PASSWORD 'secret'")
    depot.stop()
    clerks = "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'"
    with small_disk(f, depot, 60) as disk:
        fill(f, depot.start(), disk, 2)
        f.expect((state := depot.state("DROP USER clerk")) == "53100", f"refused: {state}")
        f.expect(depot.one(clerks) == 1, "refused: the login is gone")
        (disk / "filler").unlink()
        f.expect(until(lambda: not depot.state("DROP USER clerk"), 60), "recovers: the login cannot be dropped")
        depot.kill()
        f.expect(depot.start().one(clerks) == 0, "durable: the login is back")


@case("held")
def paused_tablet_with_a_bad_block_is_mended_once_it_syncs(f):
    _, tablet = f.pair(*READINGS, insert(1, 30000))
    set_mode(tablet, "paused")
    tablet.stop()
    spoil_rows(tablet, 20)
    total = "SELECT sum(length(note)) FROM readings"
    tablet.start()
    f.require(until(lambda: "is damaged" in log(tablet), 60), "set-up: the damage was not found")
    f.require(until(lambda: answer(tablet, "SELECT siding.set_sync_mode('all')") == [("",)], 60), "resumes: the mode cannot be set")
    f.expect(until(lambda: list(tablet.dir.glob("salvaged-*")), 60), "mended: it has fetched no new copy")
    f.expect(until(lambda: answer(tablet, total) == [("960000",)], 60), f"mended: {answer(tablet, total)}")
