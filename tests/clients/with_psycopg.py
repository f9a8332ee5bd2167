"""psycopg 3: text and binary forms, pipelines, COPY, cursors, notifications and type look-ups."""

import datetime
import decimal
import enum
import ipaddress
import uuid

import psycopg
from psycopg.types import TypeInfo
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.json import Jsonb

VALUES = [
    True, 1, 2**40, 10**30, 1.5, decimal.Decimal("-0.010"), "é'\\", b"\x00\xff", uuid.UUID(int=7), None,
    datetime.date(2024, 2, 29), datetime.time(1, 2, 3, 4), datetime.datetime(2024, 1, 1, 12),
    datetime.datetime(2024, 1, 1, tzinfo=datetime.timezone.utc), datetime.timedelta(days=1, microseconds=1),
    [1, None], [[1.5], [2.5]], Jsonb({"a": [1]}), ipaddress.ip_interface("10.0.0.1/8"),
]  # fmt: skip

with psycopg.connect(autocommit=True) as connection:
    for placeholder in ("%s", "%t", "%b"):
        for value in VALUES:
            cursor = connection.execute(f"SELECT {placeholder}", [value], binary=placeholder == "%b")
            print(cursor.fetchone(), cursor.description[0].type_code)

    for binary in (False, True):
        cursor = connection.execute("SELECT * FROM defects WHERE route_id = %s", [1], binary=binary, prepare=True)
        print(cursor.fetchall(), [(column.name, column.precision, column.scale) for column in cursor.description])

    print(TypeInfo.fetch(connection, "int4"))
    Severity = enum.Enum("Severity", "low medium high")
    register_enum(EnumInfo.fetch(connection, "severity"), connection, Severity)
    print(connection.execute("SELECT %s, weight(%s)", [Severity.high, Severity.low]).fetchone())

    with connection.transaction():
        connection.cursor().executemany("INSERT INTO routes (code) VALUES (%s)", [["a"], ["b"]])
        try:
            with connection.transaction():
                connection.execute("INSERT INTO routes (code) VALUES ('a')")
        except psycopg.errors.UniqueViolation as error:
            print(error.diag.constraint_name, error.diag.table_name, error.diag.message_detail)
        with connection.cursor("named", scrollable=True) as cursor:
            cursor.execute("SELECT code FROM routes WHERE id > %s ORDER BY id", [0])
            print(cursor.fetchmany(3), cursor.scroll(-2), cursor.fetchall())

    try:
        with connection.pipeline():
            connection.execute("INSERT INTO routes (code) VALUES ('undone')")
            connection.execute("SELECT 1 / %s", [0])
    except psycopg.errors.DivisionByZero as error:
        print(error.sqlstate)

    with connection.cursor().copy("COPY routes (code, length) FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["text", "numeric"])
        copy.write_row(["copied", decimal.Decimal("1.25")])
    with connection.cursor().copy("COPY (SELECT code, length FROM routes ORDER BY code) TO STDOUT") as copy:
        print(list(copy.rows()))

    connection.add_notify_handler(lambda notification: print(notification.channel, notification.payload))
    connection.add_notice_handler(lambda notice: print(notice.severity, notice.message_primary))
    connection.execute("LISTEN news")
    connection.execute("SELECT pg_notify('news', %s)", ["hello"])
    connection.execute("DO $$ BEGIN RAISE NOTICE 'from %', 'a block'; END $$")
