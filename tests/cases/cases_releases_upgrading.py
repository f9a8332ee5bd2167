"""What becomes of a depot's scopes and of the schema while a fleet of the previous release is upgraded."""
import time

from cases_releases import ENABLE_ALL, PATIENCE, comes_to, siding
from rig import also_beside, answer, case, errors, until
from steps_region import JOBS, calls, head_office, is_placed, regional
from steps_store import log, preloaded

# While the file that HOLD names exists, the upgrade stays at its last step.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    while (strstr(to, "rows.upgraded") && !access(getenv("HOLD"), F_OK)) usleep(50000);
    return ((int (*)(const char *, const char *)) dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""
COPIES = "SELECT depot, state FROM siding.placement WHERE scope = '1'"
ABSENT_AFTER = 6


def slow_upgrade(f, arrange):
    """The depot takes three times absent_after over its folder. Its peers of the previous release wait for it."""
    f.adds_previous = True
    office = head_office(f, *JOBS, "INSERT INTO jobs VALUES (1, 1)")
    north = regional(f, "north", office, [1], advertises=False)
    regional(f, "south", office, [2])
    f.settle()
    arrange(office, north)
    office.rows(f"SELECT siding.set_copies(1, absent_after => '{ABSENT_AFTER} seconds')")
    f.require(until(lambda: is_placed(office, [1, 2], 1), PATIENCE), "placed: never")
    (hold := f.dir / "hold").touch()
    north.env = {"LD_PRELOAD": preloaded(f, SHIM), "HOLD": str(hold)}
    north.upgrade(wait=False)
    time.sleep(3 * ABSENT_AFTER)
    f.expect(answer(office, COPIES) == [("north", "complete")], f"kept: {answer(office, COPIES)}; {errors(office)}")
    f.expect("is being upgraded" in str(errors(office)), f"says so: {errors(office)}")
    f.expect("upgrading its folder" in (said := siding(f, "status", "--data", north.dir).stderr), f"says so: {said}")
    hold.unlink()
    north.ready().rows("INSERT INTO jobs VALUES (2, 1)")
    comes_to(f, office, "SELECT count(*) FROM jobs", [("2",)])
    f.expect(is_placed(office, [1, 2], 1), f"kept: {answer(office, 'TABLE siding.placement')}")
    f.expect("UDP only" not in log(north), "ports: the announcement has kept one")


@also_beside("0.6.0")
@case("held")
def upgrading_depot_that_nobody_calls_keeps_its_scopes(f):
    slow_upgrade(f, lambda office, north: None)


@also_beside("0.6.0")
@case("held")
def upgrading_depot_that_is_only_called_keeps_its_scopes(f):
    def turn_round(office, north):
        north.cut()
        # Without an address, the office cannot be called.
        office.flags.clear()
        office.stop()
        calls(f, office, north).start()
        for node in f.nodes[2:]:
            node.flags.clear()
            node.stop()
            node.start()
        f.require(office.sync(), f"set-up: {errors(office)}")
    slow_upgrade(f, turn_round)


def two_full_depots(f):
    """The owner of the schema stays on 0.6.0, which lacks the features."""
    old = f.add("old", previous="0.6.0")
    old.run(JOBS)
    new = f.add("new", [old], previous="0.6.0")
    f.settle()
    new.upgrade()
    f.settle()
    return old, new


@case("stuck")
def feature_takes_the_schema_from_an_owner_that_is_too_old(f):
    """The old depot can change it no more, and its attempts hold nobody up. Once upgraded, it borrows it as any other."""
    old, new = two_full_depots(f)
    new.rows(ENABLE_ALL)
    f.expect((state := new.state("ALTER TABLE jobs ADD first int")) is None, f"owns: {state}")
    f.expect((state := old.state("SET lock_timeout = '3s'; ALTER TABLE jobs ADD forked int")) == "55P03", f"no fork: {state}")
    f.expect((state := new.state("ALTER TABLE jobs ADD second int")) is None, f"not lent: {state}")
    old.upgrade()
    f.sync()
    old.rows("ALTER TABLE jobs ADD third int")
    comes_to(f, new, "SELECT first, second, third FROM jobs", [])


@case("stuck")
def schema_is_not_lent_to_a_depot_that_is_too_old(f):
    old, new = two_full_depots(f)
    new.rows("SELECT siding.take_schema()")
    f.settle()
    new.rows(ENABLE_ALL)
    f.expect((state := old.state("SET lock_timeout = '3s'; ALTER TABLE jobs ADD forked int")) == "55P03", f"no fork: {state}")
    f.expect((state := new.state("ALTER TABLE jobs ADD first int")) is None, f"not lent: {state}")


@case("held")
def feature_takes_the_schema_from_a_too_old_owner_that_is_away(f):
    old, new = two_full_depots(f)
    old.stop()
    new.rows(ENABLE_ALL)
    f.expect((state := new.state("ALTER TABLE jobs ADD first int")) is None, f"owns: {state}")
    old.upgrade()
    comes_to(f, old, "SELECT first FROM jobs", [])
