"""psycopg 2, which puts values into the text itself: literals, named cursors, COPY and errors."""

import datetime
import decimal
import io
import uuid

import psycopg2
import psycopg2.extras

psycopg2.extras.register_uuid()
connection = psycopg2.connect("")
connection.set_session(isolation_level="REPEATABLE READ")
cursor = connection.cursor()

for value in [
    -1, float("inf"), decimal.Decimal("NaN"), "é'\\", uuid.UUID(int=7), [1, None], [], datetime.date(2024, 2, 29),
    datetime.datetime(2024, 1, 1, tzinfo=datetime.timezone.utc), datetime.timedelta(days=-1, microseconds=1),
]:  # fmt: skip
    cursor.execute("SELECT %s", [value])
    print(cursor.fetchone(), cursor.description[0].name, cursor.description[0].type_code)

cursor.execute("SELECT photo FROM defects WHERE photo = %s AND id IN %s", [b"\x00\xff\\", (10, 11)])
print(bytes(cursor.fetchone()[0]))
print(psycopg2.extras.execute_values(cursor, "INSERT INTO routes (code) VALUES %s RETURNING id", [["a"], ["b"]], fetch=True))
cursor.execute("UPDATE defects SET details = %s", [psycopg2.extras.Json({"b": 1})])
print(cursor.rowcount, cursor.statusmessage)
cursor.callproc("depot.visits", [10])
print(sorted(cursor.fetchall()))

cursor.copy_from(io.StringIO("c\t\\N\n"), "routes", columns=["code", "name"])
output = io.StringIO()
cursor.copy_expert("COPY (SELECT code, name FROM routes ORDER BY id) TO STDOUT WITH CSV HEADER", output)
print(output.getvalue())

with connection.cursor("held", withhold=True) as held:
    held.itersize = 2
    held.execute("SELECT id FROM routes ORDER BY id")
    connection.commit()
    print(list(held))

for statement in ["SELECT nothing FROM routes", "INSERT INTO defects (route_id) VALUES (99)", "SELEC"]:
    try:
        cursor.execute(statement)
    except psycopg2.Error as error:
        print(error.pgcode, error.diag.statement_position, connection.get_transaction_status())
        connection.rollback()
