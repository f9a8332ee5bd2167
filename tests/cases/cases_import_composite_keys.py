"""`--scope-children` where every key begins with the firm's id, as is usual if several firms share a database."""
from rig import case
from steps_client import run_import
from steps_photos import postgres


def import_readings(f, firm):
    depot = f.add("depot")
    with postgres() as (url, source):
        source.execute(f"""
            CREATE TABLE firms (id int PRIMARY KEY);
            CREATE TABLE jobs (firm int, id int, region int NOT NULL, PRIMARY KEY (firm, id));
            CREATE TABLE readings (firm int NOT NULL {firm}, job int NOT NULL, FOREIGN KEY (firm, job) REFERENCES jobs);
            INSERT INTO firms VALUES (1); INSERT INTO jobs VALUES (1, 1, 1), (1, 2, 2); INSERT INTO readings VALUES (1, 1), (1, 2)""")
        done = run_import(f, url, depot, "--scope", "region", "--scope-children")
    f.require(done.returncode == 0, f"imports: {done.stderr}")
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    f.expect((got := tablet.rows("SELECT job FROM readings ORDER BY 1")) == [(1,)], f"scoped: a tablet of region 1 has the readings {got}")


@case("hole", "DRIVER-211")
def imported_child_follows_its_scoped_parent_and_not_its_firm(f):
    """The rule names only the key's first column, and so takes that column's other foreign key. Its table is unscoped."""
    import_readings(f, "REFERENCES firms")


@case("held", "DRIVER-211")
def imported_child_follows_its_only_parent(f):
    import_readings(f, "")


@case("hole", "DRIVER-211")
def dumped_rule_keeps_its_key_beside_another_of_its_column(f):
    tables = ["CREATE TABLE drafts (id int PRIMARY KEY)", "CREATE TABLE jobs (id int PRIMARY KEY, region int)", "CREATE TABLE readings (job int)"]
    keys = [f"ALTER TABLE readings ADD CONSTRAINT to_{parent} FOREIGN KEY (job) REFERENCES {parent}" for parent in ("drafts", "jobs")]
    old, new = f.add("old"), f.add("new")
    old.run([*tables, keys[1], "SELECT siding.set_scope_column('jobs', 'region')", "SELECT siding.set_scope_parent('readings', 'job')", keys[0]])
    new.run([*tables, *keys, old.one("SELECT siding.dump_rules()")])
    f.agree([old, new], ["SELECT label FROM pg_seclabel ORDER BY 1"], 1)
