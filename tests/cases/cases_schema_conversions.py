"""Late values under a change of type."""
from rig import answer, case, until


def shortened(f, using, to="varchar(11)"):
    note = "safe to run: NO, the rail is broken"
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    tablet.cut()
    tablet.run([f"INSERT INTO notes VALUES (1, '{note}')"])
    depot.run([f"ALTER TABLE notes ALTER body TYPE {to} {using}"])
    tablet.heal()
    f.sync()
    found = [answer(n, f"TABLE {t}") for n in (depot, tablet) for t in ("notes", "siding.conflicts", "siding.lost_updates", "siding.history")]
    f.expect(note in str(found), f"kept: the note reads {found[0]}, and no list or history has the rest")


@case("loss", "FIELD-4")
def late_text_that_a_cast_cuts_short_can_still_be_read(f):
    """Django writes this USING when a TextField becomes a CharField. Every value that the depot could see fitted."""
    shortened(f, "USING body::varchar(11)")


@case("held")
def late_text_that_is_too_long_is_listed(f):
    shortened(f, "")


@case("loss", "FIELD-4")
def cast_cuts_the_texts_that_its_migration_sees(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes VALUES (1, 'seen and long')")
    tablet.cut()
    tablet.run(["INSERT INTO notes VALUES (2, 'late and long'), (3, 'fits')"])
    depot.run(["ALTER TABLE notes ALTER body TYPE varchar(4) USING body::varchar(4)"])
    tablet.heal()
    f.sync()
    for node in f.nodes:
        got = node.rows("TABLE notes ORDER BY id"), node.rows("SELECT row_data->>'body' FROM siding.conflicts")
        f.expect(got == ([(1, "seen"), (2, None), (3, "fits")], [("late and long",)]), f"converted: {node.name} has {got}")


@case("loss", "FIELD-4")
def late_text_that_a_function_cuts_short_can_still_be_read(f):
    shortened(f, "USING left(body, 11)")


@case("loss", "FIELD-4")
def late_text_that_a_function_cuts_stays_listed_until_it_is_dismissed(f):
    depot, tablet = f.pair("CREATE TABLE notes (id int PRIMARY KEY, region int, body text, size int)", "SELECT siding.set_scope_column('notes', 'region')",
                           "INSERT INTO notes VALUES (1, 1, 'seen and long'), (2, 1, repeat('seen', 50000))", scopes=(1, 2))
    tablet.cut()
    tablet.run(["INSERT INTO notes VALUES (3, 1, 'late and long'), (4, 1, ' Fits'), (5, 1, repeat('late', 50000)), (6, 1, NULL)"])
    depot.run(["ALTER TABLE notes ALTER body TYPE text USING left(lower(trim(body)), 4)"])
    tablet.heal()
    f.sync()
    for later in ["SELECT", "UPDATE notes SET region = 2", "ALTER TABLE notes ALTER body TYPE text USING left(body, 9)",
                  "SELECT siding.dismiss(row_id) FROM siding.conflicts"]:
        depot.run([later])
        f.sync()
        for node in f.nodes:
            bodies = node.one("SELECT array_agg(body ORDER BY id) FROM notes")
            f.expect(bodies == ["seen", "seen", "late", "fits", "late", None], f"converted: after {later}, {node.name} has {bodies}")
            entries = node.rows("SELECT row_data->'id', row_data->>'body' = 'late and long' FROM siding.conflicts ORDER BY 1")
            f.expect(entries == [(3, True), (5, False)] * ("dismiss" not in later), f"listed: after {later}, {node.name} has {entries}")


@case("loss", "FIELD-4")
def late_text_that_a_function_turns_into_a_number_can_still_be_read(f):
    shortened(f, "USING length(body)", "int")


# A type and its change, in which $ is the column. Then a value that survives it and one that does not, where there are such.
CONVERSIONS = [
    ("numeric", "int", "12.0", "12.6"), ("numeric", "numeric(5, 1)", "1.50", "1.55"), ("float8", "real", "0.5", "0.123456789"),
    ("bigint", "float8", "7", "9007199254740993"), ("timestamp", "date", "2027-01-02", "2027-01-02 10:00"),
    ("timestamp", "timestamp(0)", "2027-01-02 10:00", "2027-01-02 10:00:00.7"), ("timestamp", "time", None, "2027-01-02 10:00"),
    ("text", "date USING $::date", "Jan 2 2027", "2027-01-02 10:00"), ("text", "numeric(4, 1) USING $::numeric(4, 1)", "01.5", "1.26"),
    ("text", "time USING $::time", "10:00", "2027-01-02 10:00"),
    ("text", "date USING to_date($, 'DD/MM/YYYY')", "2/1/2027", "02/01/2027 or later"), ("int", "bool USING $::bool", "1", "5"),
    ("int", "int USING $ / 100", "500", "512"), ("int", "int USING $ * 0", "0", "3"), ("int", "int USING least($, 9)", "3", "12"),
    ("int", "int USING NULL", None, "3"), ("int", "int USING $ - $", None, "3"), ("int", "int USING $ + NULL", None, "3"),
    ("text", "bool USING $ = 'yes'", "yes", "yes, but"), ("text", "int USING CASE $ WHEN 'low' THEN 1 ELSE 0 END", "low", "urgent"),
    ("text", "int USING CASE WHEN $ ~ '^[0-9]+\\Z' THEN $::int END", "40", "a few"), ("int[]", "int USING $[1]", None, "{1,2}"),
    ("jsonb", "text USING $->>'a'", None, '{"a": 1, "b": 2}'), ("jsonb", "jsonb USING $ - 'b'", '{"a": 1}', '{"a": 1, "b": 2}'),
    ("text", '"char"', "a", "abc"), ("text", "name", "a", "a" * 70), ("text[]", "int[] USING $::int[]", "{1,2}", None),
    ("bool", "int USING CASE WHEN $ THEN 1 ELSE 0 END", "f", None), ("text", "int USING nullif(trim($), '')::int", " 007", None),
    ("int", "numeric USING $ / 100.0", "512", None), ("timestamp", "timestamptz USING $ AT TIME ZONE 'Asia/Tokyo'", "2027-01-02 10:00", None),
    ("bigint", "timestamptz USING to_timestamp($)", "1800000000", None), ("text", "jsonb USING $::jsonb", '{"b":1,"a":2}', None),
    ("text", "text[] USING string_to_array($, ',')", "a,b", None), ("int", "interval USING $ * interval '1 s'", "90", None),
    ("int", "numeric", "5", None), ("float8", "numeric", "0.1", None), ("real", "float8", "0.1", None), ("date", "timestamptz", "2027-01-02", None),
]


@case("loss", "FIELD-4")
def late_value_of_any_type_is_listed_whole_unless_it_survives(f):
    depot, tablet = f.pair(*(f"CREATE TABLE t{n} (id int PRIMARY KEY, v {it[0]})" for n, it in enumerate(CONVERSIONS)))
    tablet.cut()
    whole = []
    for n, (_, change, *values) in enumerate(CONVERSIONS):
        kept, lost = ("NULL" if it is None else f"'{it}'" for it in values)
        tablet.run([f"INSERT INTO t{n} VALUES (3, {kept}), (4, {lost})"])
        whole.append(tablet.rows(f"SELECT to_jsonb(t) FROM t{n} t WHERE id = 4 AND v IS NOT NULL"))
        depot.run([f"INSERT INTO t{n} VALUES (1, {kept}), (2, {lost})", f"ALTER TABLE t{n} ALTER v TYPE {change.replace('$', 'v')}"])
    tablet.heal()
    f.sync()
    for node in f.nodes:
        for n, conversion in enumerate(CONVERSIONS):
            values = node.rows(f"SELECT v::text FROM t{n} ORDER BY id")
            f.expect(values[:2] == values[2:], f"converted: {conversion} gives {values}")
            entries = node.rows(f"SELECT row_data FROM siding.conflicts WHERE table_name = 't{n}'")
            f.expect(entries == whole[n], f"listed: {conversion} lists {entries}")


@case("held", "FIELD-4")
def value_that_a_migration_has_rounded_is_never_listed_later(f):
    depot, tablet = f.pair("CREATE TABLE gaps (id int PRIMARY KEY, region int, mm numeric NOT NULL, cm int)", "CREATE INDEX ON gaps (mm)", scopes=(1, 2))
    tablet.run(["INSERT INTO gaps VALUES (1, 1, 12.6)"])
    f.sync()
    undo = "SELECT siding.undo((SELECT transaction_id FROM siding.history WHERE operation = 'delete' ORDER BY written_at DESC LIMIT 1))"
    for step in [["ALTER TABLE gaps ALTER mm TYPE int"], ["ALTER TABLE gaps ALTER mm TYPE bigint"], ["SELECT siding.set_scope_column('gaps', 'region', freeze => true)"],
                 ["UPDATE gaps SET region = 2"], ["ALTER TABLE gaps ALTER cm TYPE int USING mm / 10"], ["DELETE FROM gaps", undo],
                 ["SELECT siding.set_merge('gaps', 'mm', 'sum')", "UPDATE gaps SET mm = mm + 1", "UPDATE gaps SET mm = mm - 1"]]:
        depot.run(step)
        f.require(until(lambda: not depot.rows("SELECT FROM siding.rules WHERE rule = 'closed_rows'"), 60), "set-up: the row is still closed")
        f.sync()
        for node in f.nodes:
            got = node.rows("SELECT mm FROM gaps WHERE mm = 13"), node.rows("TABLE siding.conflicts"), node.rows("SELECT * FROM siding.check()")
            f.expect(got == ([(13,)], [], []), f"converted: after {step}, {node.name} has {got}")
