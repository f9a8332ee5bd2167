"""`money` through the import and the export, in other locales."""

from rig import answer, case
from steps_client import export_once, postgres_with_money_of, run_import


def import_keeps_money(f, locale):
    depot = f.add("depot")
    with postgres_with_money_of(f, locale) as (url, source):
        source.execute("CREATE TABLE parts (price money); INSERT INTO parts VALUES (1234.56), (19.99)")
        dry_run, done = run_import(f, url, depot, "--dry-run"), run_import(f, url, depot)
    if dry_run.returncode == 0 and f.expect(done.returncode == 0, f"imports: the dry run passed, and then {done.stderr[-300:]}"):
        got = answer(depot, "SELECT price::numeric FROM parts ORDER BY 1")
        f.expect(got == [("19.99",), ("1234.56",)], f"same-values: 19.99 and 1234.56 have become {got}")


@case("wrong", "CLIENT-3")
def import_keeps_money_with_a_decimal_comma(f):
    """PostgreSQL writes `$ 1.234,56`, which the node reads as 1.23. The import succeeds."""
    import_keeps_money(f, "es_AR")


@case("promise", "CLIENT-3")
def import_keeps_pounds(f):
    """A British server writes `£19.99`. The dry run passes, and the import fails half way."""
    import_keeps_money(f, "en_GB")


@case("held")
def import_keeps_dollars(f):
    import_keeps_money(f, "en_US")


@case("wrong", "DRIVER-29")
def import_keeps_money_in_the_default_of_a_composite(f):
    depot = f.add("depot")
    with postgres_with_money_of(f, "es_AR") as (url, source):
        source.execute("""CREATE TYPE offer AS (price money); CREATE TABLE parts (best offer DEFAULT '("1234,56")')""")
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr[-300:]}")
    got = answer(depot, "INSERT INTO parts DEFAULT VALUES RETURNING (best).price::numeric")
    f.expect(got == [("1234.56",)], f"same-values: 1234.56 has become {got}")


def export_keeps_money(f, locale):
    depot = f.add("depot")
    depot.run(["CREATE TABLE parts (price money)", "INSERT INTO parts VALUES (19.99)"])
    with postgres_with_money_of(f, locale) as (url, theirs):
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr}")
        got = theirs.execute("SELECT price::numeric::text FROM parts").fetchall()
    f.expect(got == [("19.99",)], f"equal: 19.99 has become {got}")


@case("wrong", "CLIENT-3")
def export_keeps_money_with_a_decimal_comma(f):
    """The depot writes `$19.99`, which PostgreSQL reads as 1999."""
    export_keeps_money(f, "es_AR")


@case("stuck", "CLIENT-3")
def export_keeps_pounds(f):
    """A British server refuses `$19.99`, so one such value ends the export of all tables."""
    export_keeps_money(f, "en_GB")


@case("held")
def export_keeps_dollars(f):
    export_keeps_money(f, "en_US")


@case("wrong", "CLIENT-3")
def import_keeps_a_default_amount_with_a_decimal_comma(f):
    depot = f.add("depot")
    with postgres_with_money_of(f, "es_AR") as (url, source):
        source.execute("CREATE TABLE parts (price money DEFAULT '19,99')")
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
    got = answer(depot, "INSERT INTO parts DEFAULT VALUES RETURNING price::numeric")
    f.expect(got == [("19.99",)], f"same-default: 19.99 has become {got}")


@case("wrong", "CLIENT-3")
def export_mends_the_copy_of_an_earlier_release(f):
    """An earlier export has left a wrong amount, and no `siding_export.format`."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE parts (price money)", "INSERT INTO parts VALUES (19.99)"])
    with postgres_with_money_of(f, "es_AR") as (url, theirs):
        f.require(export_once(f, depot, url).returncode == 0, "set-up: the first copy failed")
        theirs.execute("UPDATE parts SET price = 1999; DROP TABLE siding_export.format; ALTER TABLE siding_export.tables DROP numbers")
        f.require((done := export_once(f, depot, url)).returncode == 0, f"exports: {done.stderr}")
        got = theirs.execute("SELECT price::numeric::text FROM parts").fetchall()
    f.expect(got == [("19.99",)], f"mended: PostgreSQL has {got}")


@case("wrong", "DRIVER-26")
def import_and_export_refuse_a_currency_without_cents(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE parts (price money)", "INSERT INTO parts VALUES (500)"])
    with postgres_with_money_of(f, "ja_JP") as (url, theirs):
        theirs.execute("CREATE TABLE fares (price money)")
        for done in (export_once(f, depot, url), run_import(f, url, depot)):
            f.expect(done.returncode != 0 and "lc_monetary" in done.stderr, f"refuses: {done.returncode}, {done.stderr}")
