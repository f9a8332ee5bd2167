"""Conversions that are taken to keep a late value whole, and do not."""
from rig import answer, case, listed
from steps_schema import migrated_while_offline


def expect_listed_whole(f, *conversions):
    """Each has the old type, the late value, the new type and the USING."""
    steps = [(f"CREATE TABLE t{n} (id int PRIMARY KEY, v {old})", f"INSERT INTO t{n} VALUES (1, '{value}')", f"ALTER TABLE t{n} ALTER v TYPE {new} USING {using}")
             for n, (old, value, new, using) in enumerate(conversions)]
    migrated_while_offline(f, *zip(*steps))
    depot = f.nodes[0]
    for n, (_, value, _, using) in enumerate(conversions):
        f.expect(value in str(listed(depot)), f"listed: {using} makes {answer(depot, f'SELECT v FROM t{n}')} of {value}, which is not listed")


@case("loss", "CORE-273")
def late_text_that_is_rounded_as_it_is_parsed_is_listed(f):
    expect_listed_whole(f, ("text", "89014103211118510720", "float8", "v::float8"), ("text", "0.0049", "money", "v::money"),
                        ("text", "1.23456", "numeric", "to_number(v, '999999.99')"), ("text", "May 1, 2026 9:30", "date", "to_date(v, 'FMMonth FMDD, YYYY')"),
                        ("text", "10:30+02", "time", "v::time"), ("text", "{2026-01-01 10:30}", "date[]", "v::date[]"),
                        ("text", "[2026-01-01 10:00,2026-01-01 12:00)", "daterange", "v::daterange"))


@case("loss", "CORE-273")
def late_value_that_arithmetic_rounds_or_wraps_is_listed(f):
    expect_listed_whole(f, ("money", "1.49", "money", "v / 100"), ("interval", "30:00:00", "time", "time '00:00' + v"),
                        ("date", "2026-01-31", "date", "v + interval '1 month'"))


@case("held", "CORE-273")
def late_value_that_a_cast_rounds_after_parsing_is_listed(f):
    expect_listed_whole(f, ("text", "89014103211118510720", "float8", "v::numeric"), ("text", "0.0049", "money", "v::numeric"),
                        ("interval", "30:00:00", "time", "v::time"))
