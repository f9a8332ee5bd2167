"""An urgent row passes a backlog that has a new function in it, if its table has nothing to do with that."""
from rig import Profile, case, until
from steps_roles import users


def alarm_behind(f, statement):
    depot, tablet = f.pair(*users("ann"), "CREATE TABLE alarms (id int PRIMARY KEY)", "CREATE TABLE manuals (page text)", "SELECT siding.set_priority('alarms', 'urgent')")
    tablet.heal(Profile(1, 20, 0))
    depot.run(["INSERT INTO manuals SELECT md5(i::text) || md5((-i)::text) FROM generate_series(1, 150000) i", statement, "INSERT INTO alarms VALUES (1)"])
    until(lambda: tablet.one("SELECT count(*) FROM alarms"), 20)
    got = tablet.rows("SELECT (SELECT count(*) FROM alarms), (SELECT count(*) FROM manuals)")
    tablet.cut()
    f.expect(got == [(1, 0)], f"passes: the tablet has {got} alarms and pages")


@case("wrong", "QUILL-8")
def urgent_row_passes_a_backlog_with_an_unrelated_new_function(f):
    alarm_behind(f, "CREATE FUNCTION one() RETURNS int RETURN 1")


@case("held")
def urgent_row_passes_a_backlog_with_an_unrelated_new_view(f):
    alarm_behind(f, "CREATE VIEW one AS SELECT 1")
