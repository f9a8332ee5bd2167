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


@case("loss", "CORE-273")
def late_text_with_a_seventh_digit_of_a_second_is_listed(f):
    instant = "2026-01-01 10:30:00.1234567"
    expect_listed_whole(f, *[("text", instant, it, f"v::{it}") for it in ("timestamp", "timestamptz")], ("text", "10:30:00.1234567", "interval", "v::interval"),
                        ("text", f"{{{instant}}}", "timestamptz[]", "v::timestamptz[]"), ("text", "2026-01-01 00:00:00.0000001", "date", "v::date"),
                        ("float8", "17000.1234567", "timestamptz", "to_timestamp(v)"))


@case("loss", "CORE-273")
def late_json_with_a_repeated_key_is_listed(f):
    conversions = [("text", "v::jsonb"), ("json", "v"), ("json", "to_jsonb(v)"), ("text", "v::json::jsonb"), ("json", "jsonb_build_object('old', v)")]
    value = '{"at": {"mm": "first", "mm": "second"}}'
    steps = [(f"CREATE TABLE t{n} (id int PRIMARY KEY, v {old})", f"INSERT INTO t{n} VALUES (1, '{value}')", f"ALTER TABLE t{n} ALTER v TYPE jsonb USING {using}")
             for n, (old, using) in enumerate(conversions)]
    depot = migrated_while_offline(f, *zip(*steps))
    whole = depot.rows("SELECT table_name FROM siding.conflicts WHERE row_data::text LIKE '%first%second%' ORDER BY 1")
    f.expect(len(whole) == len(conversions), f"listed: {listed(depot)}")


@case("held", "CORE-273")
def times_and_json_are_listed_only_if_they_are_late_and_lose_a_part(f):
    insert = "INSERT INTO t VALUES ('2026-01-01 10:30:00.{}+02', '{}')".format
    depot = migrated_while_offline(f, ["CREATE TABLE t (at text, data text)", insert("1234567", '{"a": 1, "a": 2}')],
                                   [insert("123456000", '{"b":"x:y", "a":[{"a":1.50}, {"a":"\\u003a"}]}')],
                                   ["ALTER TABLE t ALTER at TYPE timestamptz USING at::timestamptz, ALTER data TYPE jsonb USING data::jsonb"])
    f.expect(not any(map(listed, f.nodes)) and len(depot.rows("TABLE t")) == 2, f"nothing-listed: {listed(depot)}")


@case("held", "CORE-273")
def late_value_that_a_cast_rounds_after_parsing_is_listed(f):
    expect_listed_whole(f, ("text", "89014103211118510720", "float8", "v::numeric"), ("text", "0.0049", "money", "v::numeric"),
                        ("interval", "30:00:00", "time", "v::time"))
