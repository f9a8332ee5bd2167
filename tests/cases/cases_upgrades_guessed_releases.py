"""A view must not be taken for one of another release than that which wrote its query."""
from cases_upgrades_names import old_depot
from rig import answer, begins_on, case


def answers_as_before(f, depot, queries, afterwards=()):
    before = [depot.rows(sql) for sql in queries]
    depot.stop()
    f.runs(depot, f.opts.bin).start().run(afterwards)
    f.expect((found := [answer(depot, sql) for sql in queries]) == before, f"same-answers: it gave {before}, and now gives {found}")


def alter_an_old_view(f, change):
    depot = old_depot(f)
    depot.run(["CREATE TABLE apps (version text)", "INSERT INTO apps VALUES ('7')",
               "CREATE VIEW due AS SELECT version FROM apps WHERE EXISTS (SELECT FROM siding.nodes WHERE version = '7')"])
    answers_as_before(f, depot, ["TABLE due"], [f"ALTER VIEW due {change}"])


@begins_on("0.3.0")
@case("wrong", "TOOLS-303")
def old_view_keeps_its_outer_column_when_its_own_is_renamed(f):
    alter_an_old_view(f, "RENAME version TO wanted")


@begins_on("0.3.0")
@case("held", "TOOLS-303")
def old_view_keeps_its_outer_column_when_it_gets_an_option(f):
    alter_an_old_view(f, "SET (security_barrier = true)")
