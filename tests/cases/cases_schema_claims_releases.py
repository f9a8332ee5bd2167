"""A claim of late writes is understood between this release and the one before it."""
from cases_schema_claims_twins import TABLE, TWINS, expect_alike, move_and_restore, on_both
from rig import also_beside, case
from steps_sync import back_up, comes_to


def claim_across_releases(f, old):
    f.adds_previous = True
    depot = f.add("depot")
    for sql in TABLE:
        on_both(depot, sql)
    tablet = f.add("tablet", [depot], (1,))
    on_both(depot, "UPDATE {0} SET note = 'early', n = n + 1")
    f.settle()
    (tablet if old == "depot" else depot).upgrade()
    f.settle()
    back_up(f, tablet)
    move_and_restore(f, depot, tablet)
    on_both(tablet, "UPDATE {0} SET note = 'late', n = n + 5 WHERE id IN (3, 6)")
    on_both(tablet, "DELETE FROM {0} WHERE id IN (6, 9)")
    on_both(depot, "UPDATE {0} SET note = 'later' WHERE id = 3")
    tablet.heal()
    for table in TWINS:
        comes_to(f, "applied", depot, f"SELECT id, n FROM {table} WHERE id IN (3, 6, 9)", [("3", "6")], 20)
    expect_alike(f, depot)


@also_beside("0.6.0")
@case("held", "LIMIT-12")
def previous_releases_depot_forwards_a_claim(f):
    claim_across_releases(f, "depot")


@also_beside("0.6.0")
@case("held", "LIMIT-12")
def previous_releases_claim_is_forwarded(f):
    claim_across_releases(f, "tablet")
