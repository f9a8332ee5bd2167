"""Following `siding.advice`."""
from rig import answer, case, listed
from steps_inspections import DEFECTS, succeeds


def follow_advice(depot):
    """A rule can bring further advice, so this asks again."""
    for _ in range(4):
        for (sql,) in depot.rows("SELECT suggestion FROM siding.advice WHERE suggestion IS NOT NULL"):
            answer(depot, sql)


def advised_work(f, table):
    depot, tablet = f.pair(f"CREATE TABLE {table} (id serial PRIMARY KEY, region int NOT NULL, note text)",
                           f"SELECT siding.set_scope_column('{table}', 'region')", f"INSERT INTO {table} (region, note) VALUES (1, 'monday')")
    follow_advice(depot)
    f.sync()
    tablet.run([f"INSERT INTO {table} (region, note) VALUES (1, 'tuesday')"])
    f.sync()
    f.note("reached_depot:", tablet.one("SELECT siding.reached_depot()"), "rules:", answer(depot, "TABLE siding.rules"))
    f.agree([depot, tablet], [f"SELECT note FROM {table} ORDER BY 1"], 5)


@case("loss", "FIELD-2")
def advice_leaves_a_scoped_table_replicated(f):
    """A table that was given scopes is meant to replicate, whatever it is called."""
    advised_work(f, "inspection_sessions")


@case("held")
def advice_leaves_a_scoped_table_of_another_name_replicated(f):
    advised_work(f, "inspection_shifts")


def advised_photos(f, unique):
    depot = f.add("depot")
    depot.run([*DEFECTS, "CREATE TABLE repairs (id serial PRIMARY KEY, defect int NOT NULL REFERENCES defects)",
               f"CREATE TABLE photos (id serial PRIMARY KEY, repair int NOT NULL REFERENCES repairs, file text {unique})"])
    follow_advice(depot)
    depot.run(["INSERT INTO repairs VALUES (2, 2)", "INSERT INTO photos VALUES (2, 2, 'of region 2')"])
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    found = answer(tablet, "SELECT file FROM photos")
    f.expect(not found, f"scope: region 1's tablet has {found}, and lists {listed(tablet)}")
    succeeds(f, depot, "SELECT siding.set_scope_parent('photos', 'repair')")


@case("promise", "FIELD-5")
def advice_does_not_bar_a_grandchild_from_its_scope(f):
    """The first round of advice sets a key's duplicates aside, which rules out the scope that the second would suggest."""
    advised_photos(f, "UNIQUE")


@case("held")
def advice_gives_a_grandchild_its_scope(f):
    advised_photos(f, "")
