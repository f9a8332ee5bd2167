"""Rows and verifiers that a login or a file must not show."""
import base64
import subprocess

from rig import Profile, case, expected_failure, until
from steps_roles import JOBS, as_role, users
from steps_security import log_in


# A materialized view on a tablet.
def read_through_a_materialized_view(f, on_tablet):
    depot, tablet = f.pair(*JOBS, "ALTER TABLE jobs ADD who text", "CREATE TABLE published (job int PRIMARY KEY)", "INSERT INTO published VALUES (1)",
                           "INSERT INTO jobs VALUES (1, 1, '1', 'ann'), (2, 1, 'secret', 'bob')", *users("ann"), "SELECT siding.allow_on_tablets('ann')",
                           "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON jobs USING (who = current_user)",
                           "CREATE MATERIALIZED VIEW board AS SELECT id, note FROM jobs JOIN published ON job = id", "GRANT SELECT ON jobs, board TO ann")
    node = tablet if on_tablet else depot
    f.require(as_role(node, "ann", "TABLE board") == as_role(node, "ann", "SELECT id, note FROM jobs") == [(1, "1")], "set-up: the row is not hidden")
    for condition in "note::int = 1", "note::int = 1 AND id > 0", "(note || id)::int = 11":
        got = as_role(node, "ann", f"SELECT * FROM board WHERE {condition}")
        f.expect(got == [(1, "1")], f"hidden: WHERE {condition} gave {got}")
    with log_in(node, "ann", "ann") as ann:
        told = []
        ann.add_notice_handler(lambda notice: told.append(notice.message_primary))
        ann.execute("CREATE FUNCTION pg_temp.tell(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', $1; RETURN true; END$$")
        ann.execute("SELECT * FROM board WHERE pg_temp.tell(note)")
        f.expect("secret" not in told, f"hidden: a function was given {told}")


@case("hole", "GRANT-4")
def materialized_view_on_a_tablet_shows_no_row_that_it_leaves_out(f):
    read_through_a_materialized_view(f, True)


@case("held")
def materialized_view_on_a_depot_shows_no_row_that_it_leaves_out(f):
    read_through_a_materialized_view(f, False)


# Seeds and events.
def make_seed(f, *statements):
    depot = f.add("depot")
    depot.run([*JOBS, *users("app"), "GRANT pg_read_all_data, pg_write_all_data TO app", *statements])
    subprocess.run([f.opts.bin, "seed", "--data", depot.dir, "--scopes", "3", f.dir / "seed"], check=True, capture_output=True)
    return depot


def seed_of(f, *statements):
    depot = make_seed(f, *statements)
    stored_key = base64.b64decode(depot.one("SELECT rolpassword FROM pg_authid WHERE rolname = 'app'").split("$")[2].split(":")[0])
    f.expect(stored_key not in (f.dir / "seed").read_bytes(), "no logins: the seed has the verifier of a login that works on every depot")


@expected_failure
@case("hole", "GRANT-13")
def seed_has_no_verifier_of_a_login_that_is_allowed_on_tablets(f):
    seed_of(f, "SELECT siding.allow_on_tablets('app')")


@case("held")
def seed_has_no_verifier_of_a_login_that_is_not_allowed_on_tablets(f):
    seed_of(f)


@case("held")
def seeded_tablet_that_goes_offline_at_once_takes_the_fleets_login(f):
    depot = make_seed(f, "SELECT siding.allow_on_tablets('app')")
    tablet = f.add("tablet", [depot], (3,), start=False)
    subprocess.run([f.opts.bin, "restore", "--data", tablet.dir, f.dir / "seed"], check=True, capture_output=True)
    tablet.enrol()
    tablet.cut()
    f.expect((got := as_role(tablet, "app", "TABLE jobs")) == [], f"logs in: it gave {got}")
    f.expect(not (listed := tablet.rows("TABLE siding.conflicts")), f"no loss: the tablet lists {listed}")
    f.own_opinion()


# An urgent row and the policy that was made before it.
def row_behind_a_new_policy(f, priority):
    """On the depot the login could never see the row. The link fails during a backlog, and the tablet goes on offline."""
    depot, tablet = f.pair(*JOBS, "CREATE TABLE manuals (page text)", *users("ann"), "GRANT SELECT ON jobs TO ann", "SELECT siding.allow_on_tablets('ann')",
                           f"SELECT siding.set_priority('jobs', '{priority}')")
    tablet.heal(Profile(1, 20, 0))
    depot.run(["INSERT INTO manuals SELECT md5(i::text) || md5((-i)::text) FROM generate_series(1, 60000) i",
               "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY open_jobs ON jobs USING (note <> 'secret')", "INSERT INTO jobs VALUES (1, 1, 'secret')"])
    until(lambda: tablet.one("SELECT count(*) FROM jobs"), 4)
    tablet.cut()
    f.expect((got := as_role(tablet, "ann", "SELECT note FROM jobs")) == [], f"hidden: the row has come without its table's policy, and the login reads {got}")


@case("hole", "GRANT-15")
def urgent_row_does_not_show_before_the_policy_that_hides_it(f):
    row_behind_a_new_policy(f, "urgent")


@case("held")
def ordinary_row_does_not_show_before_the_policy_that_hides_it(f):
    row_behind_a_new_policy(f, "normal")
