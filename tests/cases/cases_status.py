"""What the status and the metrics warn of."""
import json
import subprocess

import fleet
from rig import case, until
from steps_store import READINGS, insert, small_disk, spoil_rows
from steps_sync import founder
from steps_upgrades import metrics, status


def watched_depot(f):
    http = fleet.free_port()
    return founder(f, *READINGS, insert(1, 30000), flags=["--http-listen", f"127.0.0.1:{http}"]), http


def expect_warning(f, depot, http):
    def is_told():
        return json.loads(subprocess.check_output([f.opts.bin, "status", "--json", "--data", depot.dir]))["warnings"]
    f.expect(until(is_told, 15, 1), f"warns: {status(f, depot)}")
    f.expect("siding_warnings 0" not in metrics(http), "warns: siding_warnings is 0")


@case("promise", "OPS-5")
def status_is_silent_on_a_damaged_database(f):
    """The only depot cannot mend itself, so it needs an operator."""
    depot, http = watched_depot(f)
    depot.stop()
    spoil_rows(depot, 20)
    f.require(depot.start().state("SELECT max(note) FROM readings") == "XX001", "set-up: no row is damaged")
    expect_warning(f, depot, http)
    depot.kill()


@case("promise", "OPS-5")
def status_is_silent_on_a_full_disk(f):
    """The depot refuses every write."""
    depot, http = watched_depot(f)
    depot.stop()
    with small_disk(f, depot, 64) as disk:
        depot.start()
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M", "count=64"], capture_output=True)
        f.require(depot.state(insert(50000, 60000)) == depot.state(insert(70000, 70000)) == "53100", "set-up: the disk is not full")
        expect_warning(f, depot, http)


@case("held")
def status_warns_of_a_mass_delete(f):
    depot, http = watched_depot(f)
    f.add("tablet", [depot], (1,)).rows("DELETE FROM readings WHERE id < 5000")
    f.settle()
    expect_warning(f, depot, http)


def last_seen_metric(f, is_revoked):
    depot, http = watched_depot(f)
    f.add("lost", [depot], (2,)).stop()
    if is_revoked:
        depot.rows("SELECT siding.revoke('lost')")
    depot.stop()
    depot.start()
    is_there = 'siding_peer_last_seen_timestamp_seconds{peer="lost"}' in metrics(http)
    f.expect(is_there != is_revoked, f"alert: the tablet's series is {'there' if is_there else 'missing'}")


@case("promise", "OPS-12")
def revoking_a_tablet_does_not_end_its_alert(f):
    """The guide's alert for a tablet that is not seen says to find it or revoke it."""
    last_seen_metric(f, True)


@case("held")
def absent_tablet_keeps_its_alert(f):
    last_seen_metric(f, False)
