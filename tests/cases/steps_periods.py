"""What the cases of rows in periods share."""
from steps_ageing import Calendar

SCHEMA = ["CREATE TABLE assets (id int PRIMARY KEY, region int NOT NULL, note text)",
          "CREATE TABLE visits (id int PRIMARY KEY, region int NOT NULL, asset int REFERENCES assets, follows int REFERENCES visits, "
          "at timestamptz DEFAULT now(), is_open bool NOT NULL DEFAULT false, note text)",
          "CREATE TABLE readings (id int PRIMARY KEY, visit int NOT NULL REFERENCES visits ON DELETE CASCADE, compared_with int REFERENCES visits)",
          "SELECT siding.set_scope_column('assets', 'region')", "SELECT siding.set_scope_column('visits', 'region')",
          "SELECT siding.set_scope_parent('readings', 'visit')"]
RULE = "SELECT siding.set_retention('visits', keep => interval '21 days', time_column => 'at', unless => 'is_open')"


def ids(node, table):
    return [key for key, in node.rows(f"SELECT id FROM {table} ORDER BY id")]


def two_depots(f, *statements, clock=None):
    clock = clock or Calendar(f)
    office = clock.office(*statements)
    return clock, office, clock.add("second", [office])


def passes(clock, steps, office, *present):
    for days in steps:
        clock.pass_days(days)
        clock.age(office, *present, backs_up=False)


def comes_back(tablet):
    tablet.heal(), tablet.stop(), tablet.start()


def retire(f, office):
    office.rows(f"SELECT siding.retire(before => current_date, archive => '{f.dir / 'archive'}')")
