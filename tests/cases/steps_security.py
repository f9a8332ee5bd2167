"""Steps that the cases of security share."""

import psycopg

# Logins that may write, and are not administrators.

APP = ["CREATE USER app PASSWORD 'app'", "GRANT pg_write_all_data TO app"]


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
