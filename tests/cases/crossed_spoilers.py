"""Ways to spoil a passing record of crossed.py, to show that its checker can fail."""


def first(events, kind, /, **fields):
    return next(e for e in events if e["e"] == kind and all(e.get(name) == value for name, value in fields.items()))


def final(events, node):
    return first(events, "snapshot", node=node, final=True)


def tear_a_transaction(events):
    rows = {row[0]: row for row in final(events, "depot2")["rows"]["roving"]}
    for t in (e for e in events if e["e"] == "txn"):
        shown = [(rows[w["uid"]], 2 + (column == "b"), saw) for w in t["writes"] if w["op"] == "update" and w["uid"] in rows for column, saw in w["saw"].items()]
        if len(shown := [(row, at, saw) for row, at, saw in shown if row[at] == t["id"]]) > 1:
            row, at, saw = shown[0]
            row[at] = saw
            return


def unlist_lost_updates(events):
    snapshot = final(events, "depot1")
    snapshot["listed"] = [entry for entry in snapshot["listed"] if entry[0] != "update_update"]


def list_a_replaced_value(events):
    t = first(events, "txn", kind="fill")
    final(events, "depot1")["listed"].append(["update_update", "sites", f'{{"uid": -1, "a": {t["id"]}}}'])


def lose_a_closed_row(events):
    final(events, "depot2")["rows"]["late0"].pop()


def show_a_closed_row_twice(events):
    final(events, "depot2")["rows"]["late0"] *= 2


def give_a_tablet_the_salaries(events):
    final(events, "tablet1")["rows"]["salaries"] = final(events, "depot1")["rows"]["salaries"]


def let_a_tablet_write_orders(events):
    first(events, "txn", kind="fill")["node"] = "tablet1"


def leak_a_copy(events):
    events.append({"e": "copy", "node": "tablet1", "rows": 1})


def empty_a_history(events):
    final(events, "tablet1")["history"].clear()


def take_a_turn_twice(events):
    events.append({**first(events, "txn", kind="take_turn", outcome="yes"), "id": 10**8, "t1": 1e11})


def show_a_rollback(events):
    first(events, "txn", kind="edit", outcome="yes")["outcome"] = "no"


def agree_late(events):
    first(events, "agreed")["after"] = 61


def count_an_addition_twice(events):
    final(events, "depot1")["bins"][0][1] += 1


def mix_a_group(events):
    final(events, "depot1")["bins"][0][3] = False


def send_a_local_row(events):
    final(events, "depot1")["diarists"].append("tablet1")


# With the promise that must then be reported.
SPOILERS = {tear_a_transaction: "B10", unlist_lost_updates: "D56", list_a_replaced_value: "D56", lose_a_closed_row: "D58", show_a_closed_row_twice: "D58",
            give_a_tablet_the_salaries: "D59", let_a_tablet_write_orders: "D59", leak_a_copy: "D60", empty_a_history: "D57", take_a_turn_twice: "D27",
            show_a_rollback: "D1", agree_late: "B11", count_an_addition_twice: "D80", mix_a_group: "D81", send_a_local_row: "D82"}
