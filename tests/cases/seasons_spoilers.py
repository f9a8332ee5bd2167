"""Ways to spoil a record of seasons.py, each with a promise that the checker must then find broken."""
from seasons_load import KEEP_DAYS, OFFICE, SHARES


def snapshots(events, node, stage=None):
    return [it for it in events if it["e"] == "snapshot" and it["node"] == node and it["stage"] == stage]


def remove(snapshot, table, test):
    rows = snapshot["rows"][table]
    rows.remove(row := next(filter(test, rows)))
    return row


def is_young(row, snapshot):
    return row[2] > snapshot["date"] - 86400 * KEEP_DAYS


def a_young_row_leaves(events):
    born = {w["id"]: w["cells"]["at"] for t in events if t["e"] == "txn" for w in t["writes"] if w["op"] == "insert" and w["table"] == "visits"}
    snapshot = snapshots(events, "wide")[3]
    remove(snapshot, "visits", lambda row: is_young([0, 0, born[row[0]]], snapshot))


def open_work_leaves_for_a_moment(events):
    for snapshot in snapshots(events, "wide"):
        snapshot["rows"]["defects"] = [row for row in snapshot["rows"]["defects"] if is_young(row[1:], snapshot)]


def a_recalled_row_never_comes_back(events):
    snapshot = snapshots(events, "wide", "aged")[0]
    remove(snapshot, "defects", lambda row: row[4] or row[5])


def an_old_row_never_leaves(events):
    tablet, office = (snapshots(events, name, "aged")[0]["rows"]["visits"] for name in ("wide", OFFICE))
    tablet.append(next(row for row in office if row not in tablet))


def a_visit_leaves_before_its_reading(events):
    snapshot = snapshots(events, "wide")[3]
    remove(snapshot, "visits", lambda row: row[0] == snapshot["rows"]["readings"][0][1])


def the_head_office_lets_a_row_go(events):
    snapshots(events, OFFICE, "aged")[0]["rows"]["readings"].pop()


def a_late_edit_is_lost(events):
    row = next(row for row in snapshots(events, OFFICE, "settled")[0]["rows"]["visits"] if row[-1])
    row[-1] = None


def an_addition_counts_twice(events):
    next(row for row in snapshots(events, "wide", "settled")[0]["rows"]["visits"] if row[3])[3] *= 2


def a_batch_is_torn(events):
    next(it for it in snapshots(events, OFFICE) if it["rows"]["samples"])["rows"]["samples"][0][2] -= 1


def an_index_lags(events):
    next(it for it in snapshots(events, OFFICE) if it["by_index"])["by_index"][0][1] += 1


def a_power_cut_loses_a_commit(events):
    own = {t["id"] for t in events if t["e"] == "txn" and t["node"] == "near"}
    receipts = snapshots(events, "near", "settled")[0]["receipts"]
    receipts.remove(next(txn for txn in receipts if txn in own))


def a_young_row_is_read_only(events):
    t = next(t for t in events if t["e"] == "txn" and t["kind"] == "edit" and t["node"] == "wide" and t["picked"])
    t["state"] = "55000"


def a_lost_update_is_not_listed(events):
    for note in snapshots(events, OFFICE, "settled")[0]["notes"]:
        note[2].clear()


def a_revocation_is_ignored(events):
    read = next(it for it in events if it["e"] == "app" and it.get("is_refused") and it["first"] == it["last"])
    read.update(is_refused=False, seen=[], all=[])


def a_grant_is_ignored(events):
    next(it for it in events if it["e"] == "app" and it.get("seen") and it["first"] == it["last"])["is_refused"] = True


def a_hidden_row_is_shown(events):
    read = next(it for it in events if it["e"] == "app" and it.get("seen") and len(it["all"]) > len(it["seen"]))
    read["seen"] = read["all"]


def a_list_shows_a_hidden_row(events):
    read = next(it for it in events if it["e"] == "app" and it.get("seen") and it["first"] == it["last"])
    read["lost"] = [read["first"] + SHARES - 1]


def delivered_through_runs_ahead(events):
    snapshots(events, OFFICE)[0]["delivered"] = [["near", 1e12]]


def delivered_through_runs_ahead_by_hours(events):
    snapshot = snapshots(events, OFFICE)[0]
    snapshot["delivered"] = [["near", snapshot["date"] // 86400 * 86400 + 86399]]


def delivered_through_runs_ahead_by_a_day(events):
    snapshot = snapshots(events, OFFICE, "aged")[0]
    snapshot["delivered"] = [["office", snapshot["date"] + 86400]]


def reached_depot_is_true_too_soon(events):
    next(it for it in events if it["e"] == "reached_depot")["lacking"] = [1]


def a_retired_row_is_in_no_archive(events):
    """It also stands for a run that retired nothing."""
    key = snapshots(events, OFFICE, "settled")[0]["rows"]["readings"].pop()[0]
    for snapshot in events:
        if snapshot.get("stage") == "archived":
            snapshot["rows"]["readings"] = [row for row in snapshot["rows"]["readings"] if row[0] != key]


SPOILERS = {a_young_row_leaves: "B10", open_work_leaves_for_a_moment: "D132", a_recalled_row_never_comes_back: "D130", an_old_row_never_leaves: "D130",
            a_visit_leaves_before_its_reading: "D130", the_head_office_lets_a_row_go: "B8", a_late_edit_is_lost: "B10", an_addition_counts_twice: "D80",
            a_batch_is_torn: "B10", an_index_lags: "B7", a_power_cut_loses_a_commit: "B8", a_young_row_is_read_only: "D130",
            a_lost_update_is_not_listed: "D56", a_revocation_is_ignored: "D140", a_grant_is_ignored: "D140", a_hidden_row_is_shown: "D140",
            a_list_shows_a_hidden_row: "D142", delivered_through_runs_ahead: "D117", delivered_through_runs_ahead_by_hours: "D117",
            delivered_through_runs_ahead_by_a_day: "D117", reached_depot_is_true_too_soon: "D7",
            a_retired_row_is_in_no_archive: "D131"}
