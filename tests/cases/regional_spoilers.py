"""Ways to spoil a passing record of regional.py, to show that its checker can fail."""
from crossed_spoilers import final, first


def skip_a_step(events):
    final(events, "home1")["logbook"][0][2] -= 1


def tear_a_cascade(events):
    final(events, "east")["pieces"][0][1] -= 1


def undo_twice(events):
    first(events, "txn", kind="undo", outcome="yes")["undone"][1] = 7


def miss_a_change(events):
    final(events, "west")["feed"]["odd"].append(["kits", "0", [0, 2]])


def show_another_scope(events):
    final(events, "visitor3")["logbook"].append(["home1 0", 1, 1])


def claim_delivery_early(events):
    last = [e for e in events if e["e"] == "reached"][-1]
    events[:] = [e for e in events if e["e"] != "folder"] + [{**last, "t": first(events, "reached")["t"] + 3}]


def lose_a_kit(events):
    snapshot = final(events, "depot1")
    kit = snapshot["kits"].pop()[0]
    snapshot["pieces"] = [row for row in snapshot["pieces"] if row[0] != kit]


def change_a_photograph(events):
    final(events, "north")["jpegs"][0][1] = "0"


SPOILERS = {skip_a_step: "D64", tear_a_cascade: "D24", undo_twice: "D68", miss_a_change: "D69", show_another_scope: "D70",
            claim_delivery_early: "D65", lose_a_kit: "B13", change_a_photograph: "D31"}
