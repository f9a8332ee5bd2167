"""Steps that the cases of security share."""

import re
import subprocess
from pathlib import Path

import psycopg

import fleet

# A login that may write, and is no administrator. Before roles, it also read and owned everything.
WRITER = ["CREATE USER app PASSWORD 'app'", "GRANT pg_write_all_data TO app"]
# The same with roles. It gets what has been created so far.
APP = [*WRITER, "GRANT pg_read_all_data TO app", "GRANT CREATE ON SCHEMA public TO app", "GRANT CREATE ON DATABASE siding TO app",
       "REASSIGN OWNED BY siding TO app"]


def log_in(node, user, password):
    return psycopg.connect(host="127.0.0.1", port=node.port, user=user, password=password, dbname="siding", autocommit=True)


def attempt(conn, *statements):
    """Runs each statement, and gives the SQLSTATE of the last. A node is free to refuse any of them."""
    for sql in statements:
        try:
            conn.execute(sql)
            state = None
        except psycopg.Error as e:
            state = e.sqlstate
    return state


def make_code_anew(depot):
    """Runs the changelog's upgrade step for the functions and triggers of nodes with scopes."""
    page = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    script = re.search(r"## Definitions by a node with scopes.*?```text\n(.*?)```", page, re.DOTALL)[1]
    url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{depot.port}/siding"
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url], input=script, text=True, check=True)
