"""Migrations that derive only some rows again. They must leave the same conflicts and entries as going through all rows would."""
from rig import case
from steps_schema import arrives

CONFLICTS = "SELECT kind, row_data ->> 'id' FROM siding.conflicts ORDER BY 1, 2"


@case("promise")
def light_migrations_list_and_clear_late_rows(f):
    """A tablet's own rows break rules that come later. They are listed until each rule is dropped or widened."""
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY)", "INSERT INTO sites VALUES (1)",
                           "CREATE TABLE readings (id int PRIMARY KEY, mm int, depth int, code varchar(9), site int REFERENCES sites)",
                           "CREATE INDEX by_code ON readings (code)", "CREATE INDEX by_depth ON readings (depth)",
                           "INSERT INTO readings SELECT g, g, g, 'c' || g % 10, 1 FROM generate_series(10, 5000) g")
    tablet.rows("SELECT siding.set_sync_mode('paused')")
    tablet.run(["INSERT INTO readings VALUES (1, -1, 1, 'a'), (2, 1, NULL, 'b'), (3, 1, 1, 'too long')",
                "UPDATE readings SET code = 'ours' WHERE id = 10"])
    depot.run(["UPDATE readings SET code = 'it' WHERE id = 10", "ALTER TABLE readings ADD CONSTRAINT positive CHECK (mm > 0)",
               "ALTER TABLE readings ALTER depth SET NOT NULL"])
    tablet.rows("SELECT siding.set_sync_mode('all')")
    steps = [("SELECT", ["check", "not_null"]),
             ("ALTER TABLE readings ALTER code TYPE varchar(20), ALTER mm TYPE bigint", ["check", "not_null"]),
             ("DROP INDEX by_depth", ["check", "not_null"]),
             ("ALTER TABLE readings DROP CONSTRAINT positive, DROP CONSTRAINT readings_site_fkey", ["not_null"]),
             ("ALTER TABLE readings ALTER depth DROP NOT NULL", [])]
    for sql, kinds in steps:
        depot.run([sql])
        f.sync()
        for node in depot, tablet:
            arrives(f, node, CONFLICTS, [(kind, {"check": "1", "not_null": "2"}[kind]) for kind in kinds])
            arrives(f, node, "SELECT id FROM readings WHERE code = 'too long'", [("3",)])
        f.agree([depot, tablet], ["SELECT count(*) FROM siding.lost_updates"])
        f.sound()


@case("promise")
def new_foreign_key_finds_the_one_orphan_among_many(f):
    depot = f.add("depot")
    depot.run(["CREATE TABLE sites (a int, b text, PRIMARY KEY (b, a))", "CREATE TABLE visits (id int, a bigint, b varchar(5))",
               "INSERT INTO sites SELECT g, 's' || g % 7 FROM generate_series(1, 500) g",
               "INSERT INTO visits SELECT g, g % 500 + 1, 's' || (g % 500 + 1) % 7 FROM generate_series(1, 3000) g"])
    add = "ALTER TABLE visits ADD FOREIGN KEY (a, b) REFERENCES sites (a, b)"
    for change in "DELETE FROM sites WHERE a = 9", "UPDATE sites SET b = 'x' WHERE a = 9", "UPDATE visits SET a = 8 WHERE id = 2999":
        f.expect((state := depot.state(f"BEGIN; {change}; {add}; COMMIT")) == "23503", f"refused: {change}: {state}")
    f.expect(not (state := depot.state(add)), f"accepted: {state}")
