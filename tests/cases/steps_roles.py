"""What the cases of roles and rights share."""
import psycopg

import fleet
from steps_security import log_in

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')"]


def url_for(node, user="siding"):
    return f"postgresql://{user}:{fleet.PASSWORD if user == 'siding' else user}@127.0.0.1:{node.port}/siding"


def result(conn, sql):
    """The sorted rows, or the error."""
    try:
        cursor = conn.execute(sql)
        return sorted(cursor.fetchall()) if cursor.description else cursor.rowcount
    except psycopg.Error as e:
        return f"ERROR {e.sqlstate} {str(e).splitlines()[0]}"


def as_role(node, user, sql):
    with log_in(node, user, user) as conn:
        return result(conn, sql)


def is_refused(outcome):
    return isinstance(outcome, str) and outcome.startswith("ERROR 42501")


def users(*names):
    return [f"CREATE USER {name} PASSWORD '{name}'" for name in names]
