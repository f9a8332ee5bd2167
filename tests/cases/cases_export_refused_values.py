"""One value that the export cannot carry must not stop the rows of other tables."""
from rig import case, listed, until
from steps_client import export_once
from steps_photos import files, go_offline, postgres


def expect_other_table(f, depot):
    with postgres() as (url, theirs):
        done = export_once(f, depot, url)
        f.expect(theirs.execute("SELECT to_regclass('defects')").fetchone()[0], f"exports: nothing was copied: {done.stderr[:200]}")
        copied, aside = (theirs.execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in ("reports", "siding_export.oversized_rows"))
        f.expect(copied + aside == depot.one("SELECT count(*) FROM reports") and done.returncode == aside, f"listed: {copied} and {aside} rows: {done.stderr}")
        depot.rows("UPDATE reports SET body = NULL")
        f.expect((done := export_once(f, depot, url)).returncode == 0, f"repaired: {done.stderr}")


def export_a_report(f, document):
    depot, tablet = f.pair("CREATE TABLE reports (body xml)", "CREATE TABLE defects (id int)")
    tablet.state(f"INSERT INTO reports VALUES (({document})::xml)")  # It may be refused, as it is by PostgreSQL.
    tablet.rows("INSERT INTO defects VALUES (1)")
    f.sync()
    expect_other_table(f, depot)


@case("stuck", "DRIVER-207")
def export_outlives_xml_that_is_standalone_true(f):
    export_a_report(f, """'<?xml version="1.0" standalone="true"?><report/>'""")


@case("stuck", "DRIVER-207")
def export_outlives_xml_with_a_section_of_over_ten_megabytes(f):
    export_a_report(f, "'<photo><![CDATA[' || repeat('x', 10500000) || ']]></photo>'")


@case("held", "DRIVER-207")
def export_takes_xml_that_is_standalone_yes(f):
    export_a_report(f, """'<?xml version="1.0" standalone="yes"?><photo><![CDATA[x]]></photo>'""")


def export_beside_a_large_value(f, is_lost):
    depot, tablet = f.pair("CREATE TABLE reports (body text)", "CREATE TABLE defects (id int)")
    go_offline(tablet)
    tablet.run(["INSERT INTO reports VALUES (repeat('x', 50000))", "INSERT INTO defects VALUES (1)"])
    for path in files(tablet) if is_lost else ():
        path.unlink()
    tablet.heal()
    f.sync()
    f.require(not is_lost or until(lambda: listed(depot), 60), "set-up: the loss is not listed")
    expect_other_table(f, depot)
    depot.rows("DELETE FROM reports")  # Or else siding.check names the row.
    f.sync()


@case("stuck", "DRIVER-210")
def export_outlives_a_large_value_that_a_tablet_has_lost(f):
    """Sync goes on without the value, and lists its row. The export tries that row again for ever."""
    export_beside_a_large_value(f, is_lost=True)


@case("held", "DRIVER-210")
def export_takes_a_tablets_large_value(f):
    export_beside_a_large_value(f, is_lost=False)
