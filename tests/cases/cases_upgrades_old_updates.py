"""The updates that the saved fleet of 0.3.0 holds meet later ones. `work_offline` in steps_upgrades.py has written them."""
from cases_upgrades_saved import Saved
from rig import case, until

LOST = "SELECT table_name, row_data->>'id', coalesce(row_data->>'note', row_data->>'mm'), written_by FROM siding.lost_updates ORDER BY 1, 2"
CRASHED, LATE = ("defects", "13", "before the crash", "crashed"), ("defects", "21", "a week late", "late")
GAUGE = ("gauges", "1", "1440", "north")


def saved_under_0_6_0(f):
    saved = Saved(f, "0.3.0")
    for node in saved.nodes.values():
        node.is_previous = True
    saved.start()
    return saved


def write_over_old_updates(head, late, **_):
    """The head office has not seen two tablets' updates, and the late tablet has not seen north's. Everybody had the last."""
    head.rows("UPDATE defects SET note = 'later' WHERE id IN (13, 21, 4)")
    late.rows("UPDATE gauges SET mm = 1445 WHERE id = 1")


def expect_lost(saved, wanted):
    f = saved.f
    for _ in range(2):
        saved.bring_back()
    for node in saved.nodes["head"], saved.nodes["second"]:
        f.expect(until(lambda node=node: node.rows(LOST) == wanted, 60), f"kept-or-listed: {node.name} has {node.rows(LOST)}")


@case("loss", "LEFT-4")
def unseen_updates_of_0_3_0_are_listed_and_no_others(f):
    saved = Saved(f, "0.3.0")
    saved.start()
    f.expect(not (changes := saved.nodes["head"].rows("TABLE siding.history")), f"history: the upgrade has left {changes[:3]}")
    write_over_old_updates(**saved.nodes)
    expect_lost(saved, [CRASHED, LATE, GAUGE])
    saved.nodes["north"].rows("UPDATE bridges SET state = 'repainted' WHERE id = 3")
    saved.nodes["head"].run(["UPDATE defects SET note = 'mended' WHERE id < 1010", "SELECT siding.dismiss_update(row_id) FROM siding.lost_updates WHERE table_name = 'defects'"])
    expect_lost(saved, [GAUGE])


@case("loss", "LEFT-4")
def unseen_updates_of_0_3_0_are_listed_after_a_spell_under_0_6_0(f):
    """The winners are that release's. Two tablets stay on it, and send their old updates as they were."""
    saved = saved_under_0_6_0(f)
    write_over_old_updates(**saved.nodes)
    for name, node in saved.nodes.items():
        if name not in ("crashed", "late"):
            node.upgrade()
    expect_lost(saved, [CRASHED, LATE, GAUGE])


@case("held", "LEFT-4")
def old_update_that_0_6_0_overwrites_in_sync_is_not_listed(f):
    saved = saved_under_0_6_0(f)
    saved.nodes["head"].upgrade()
    expect_lost(saved, [])
    saved.nodes["second"].rows("UPDATE defects SET note = 'mended' WHERE id < 1010")
    expect_lost(saved, [])


@case("held", "LEFT-4")
def update_of_0_3_0_that_has_lost_under_0_6_0_is_not_listed(f):
    """A limit: that release has dropped it, and left the same row as if it had been replaced on purpose."""
    saved = saved_under_0_6_0(f)
    write_over_old_updates(**saved.nodes)
    expect_lost(saved, [])
    for node in saved.nodes.values():
        node.upgrade()
    expect_lost(saved, [])


@case("held", "LEFT-4")
def old_update_that_0_6_0_overwrites_apart_is_listed_all_the_same(f):
    """A limit: that release does not say that it had seen the value, and does not answer when the value is announced again."""
    saved = saved_under_0_6_0(f)
    saved.nodes["head"].upgrade()
    saved.nodes["second"].rows("UPDATE gauges SET mm = 1445 WHERE id = 1")
    expect_lost(saved, [GAUGE])
