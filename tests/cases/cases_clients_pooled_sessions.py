"""After DISCARD ALL, what a pool's last client did makes no difference to the next."""
import psycopg
from rig import case, connect

SCHEMA = ["CREATE TABLE staff (region int NOT NULL, name text)", "SELECT siding.set_scope_column('staff', 'region')", "INSERT INTO staff VALUES (1, 'ann')",
          "CREATE TABLE notices (body text, author text DEFAULT current_setting('app.who', true))"]


def posts_after(f, earlier, is_on_tablet):
    depot, tablet = f.pair(*SCHEMA)
    other = f.add("other", [depot], (2,))
    with connect((tablet if is_on_tablet else depot).port) as conn:
        conn.execute(earlier)
        conn.execute("DISCARD ALL")
        conn.execute("SET app.who = 'bob'")
        try:
            conn.execute("INSERT INTO notices VALUES ('line closed', current_setting('app.who'))")
        except psycopg.Error as error:
            f.require(False, f"taken: {error.sqlstate} {error}")
    f.sync()
    found = other.rows("TABLE notices")
    f.expect(found == [("line closed", "bob")], f"everywhere: another region's tablet has {found}")


@case("wrong", "PLUG-8")
def notice_reaches_all_tablets_although_a_pooled_session_once_had_a_private_setting(f):
    posts_after(f, "SELECT set_config('app.who', name, true) FROM staff", is_on_tablet=True)


@case("promise", "PLUG-8")
def depot_takes_a_notice_although_a_pooled_session_once_had_a_private_setting(f):
    posts_after(f, "SELECT set_config('app.who', name, true) FROM staff", is_on_tablet=False)


@case("held")
def notice_reaches_all_tablets_if_a_pooled_session_once_had_a_plain_setting(f):
    posts_after(f, "SELECT set_config('app.who', 'ann', true)", is_on_tablet=True)
