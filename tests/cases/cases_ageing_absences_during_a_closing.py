"""A tablet that goes away for over a year while rows from before the rule are closed."""
from rig import case, errors, until
from steps_ageing import states
from steps_periods import RULE, SCHEMA, comes_back, ids, passes, two_depots
from steps_sync import leave


def returns_after_a_year(f, padding):
    """With the padding, the table is too large for its rule to move visit 1. The head office closes that, and waits for the other tablet."""
    clock, office, second = two_depots(f, *SCHEMA, "CREATE TABLE notices (id int)", f"INSERT INTO visits (id, region) SELECT -n, 9 FROM generate_series(1, {padding}) n",
                                       "INSERT INTO visits (id, region, at) VALUES (1, 3, now() - interval '100 days')")
    tablet, other = (clock.add(name, [office], (3,)) for name in ("tablet", "other"))
    f.settle()
    other.stop()
    office.rows(RULE)
    passes(clock, (0,), office, second, tablet)
    f.require(not padding or ("closed", "other") in states(tablet), f"set-up: {states(tablet)}")
    leave(tablet, office)
    other.start()
    tablet.rows("INSERT INTO visits (id, region, is_open) VALUES (2, 3, true)")
    # From now on, the calendar reaches the tablet only with a write in a period.
    office.rows("INSERT INTO visits (id, region) VALUES (3, 3); INSERT INTO notices VALUES (1)")
    passes(clock, (400, 21), office, second, other)
    office.rows("INSERT INTO visits (id, region) VALUES (4, 3)")
    for _ in range(2):
        comes_back(tablet)
        if until(lambda: ids(tablet, "visits") == [2, 4], 15):
            return
    f.expect(False, f"converges: even after a restart, the tablet has the visits {ids(tablet, 'visits')}, and says {errors(tablet)}")


@case("stuck", "TITHE-2")
def a_tablet_that_left_while_earlier_rows_were_closed_catches_up_after_a_year(f):
    returns_after_a_year(f, 20001)


@case("held")
def a_tablet_that_left_while_no_earlier_rows_were_closed_catches_up_after_a_year(f):
    returns_after_a_year(f, 0)
