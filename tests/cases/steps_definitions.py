"""What the cases of stored definitions share."""
import psycopg


def outcome(conn, sql):
    """The rows, or the tag, or the SQLSTATE."""
    try:
        result = conn.execute(sql)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as e:
        return e.sqlstate
