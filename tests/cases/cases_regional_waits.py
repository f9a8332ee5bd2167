"""`wait_for_sync` while placement changes."""
import itertools


from rig import Profile, case, connect, now
from steps_sync import behind, founder, regional_depot
from steps_merges import DEFECTS


# ---------------------------------------------------------------- a tablet waits for a depot that is giving its scope up

def waits_while_copies_change(f, *copies):
    office = founder(f, *DEFECTS, "INSERT INTO defects VALUES (0, 2, 'open')", name="office")
    hub = regional_depot(f, "hub", office, [], (1,))
    home = regional_depot(f, "home", office, [hub], (2,))
    office.rows("SELECT siding.set_copies(2)")
    tablet = behind(f, "tablet", office, hub, (2,))
    f.settle()
    hub.heal(Profile(20, 400, 0))
    home.heal(Profile(20, 400, 0))
    numbers, early = itertools.count(1), []
    with connect(tablet.port) as client, connect(hub.port) as first, connect(home.port) as second, connect(office.port) as third:
        for count in copies:
            office.rows(f"SELECT siding.set_copies({count})")
            end = now() + 6
            while now() < end and not early:
                client.execute(f"INSERT INTO defects VALUES ({(n := next(numbers))}, 2, 'cracked')")
                if client.execute("SELECT siding.wait_for_sync(interval '2 seconds')").fetchone()[0]:
                    early += [n] * all(not depot.execute(f"SELECT id FROM defects WHERE id = {n}").fetchall() for depot in (first, second, third))
    f.expect(not early, f"wait: it was true after the insert of row {early}, which no other node then had")


@case("wrong", "LEDGER-14")
def wait_for_sync_does_not_count_a_depot_that_is_giving_the_scope_up(f):
    waits_while_copies_change(f, *[2, 1] * 7)


@case("held")
def control_wait_for_sync_counts_a_depot_that_keeps_the_scope(f):
    waits_while_copies_change(f, 2, 2, 2)
