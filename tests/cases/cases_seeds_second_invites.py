"""A seeded node shows only its own scopes, whichever invite lets it in."""
import time

from rig import case
from steps_sync import comes_to, founder, siding


def join_with_a_narrower_invite(f, tries_an_expired_one):
    depot = founder(f, "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "SELECT siding.set_scope_column('defects', 'region')",
                    "INSERT INTO defects VALUES (1, 1), (2, 2)")
    tablet = f.add("tablet", [depot], (2,), start=False)
    siding(f, "seed", "--data", depot.dir, "--scopes", "1,2", f.dir / "seed")
    siding(f, "restore", "--data", tablet.dir, f.dir / "seed")
    if tries_an_expired_one:
        tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['1', '2'], valid_for => '1 second')")
        time.sleep(3)
        tablet.start(wait=False).proc.wait(60)
    tablet.invite = depot.one("SELECT siding.create_invite(ARRAY['2'])")
    try:
        tablet.start()
    except RuntimeError as error:
        f.expect("seed has scopes that the invite lacks" in str(error), f"refused: {error}")
        return
    depot.rows("DELETE FROM defects WHERE id = 1")
    # This is what siding.peers tells the operator to do.
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    comes_to(f, "own-scopes", tablet, "SELECT region FROM defects ORDER BY 1", [("2",)], 20)


@case("wrong", "TOOLS-2")
def seeded_tablet_keeps_foreign_scopes_after_an_expired_invite(f):
    join_with_a_narrower_invite(f, tries_an_expired_one=True)


@case("held")
def seeded_tablet_refuses_a_narrower_first_invite(f):
    join_with_a_narrower_invite(f, tries_an_expired_one=False)
