"""PostgreSQL's ODBC driver: parameters, transactions, and the catalog calls."""

import datetime
import decimal
import os

import pyodbc

settings = "Server={PGHOST};Port={PGPORT};Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD}".format(**os.environ)
connection = pyodbc.connect("Driver={PostgreSQL Unicode};" + settings)
cursor = connection.cursor()

insert = "INSERT INTO routes (code, name, length, opened) VALUES (?, ?, ?, ?)"
cursor.executemany(insert, [("a", "é", decimal.Decimal("1.25"), datetime.date(2024, 2, 29)), ("b", None, 0, None)])
connection.commit()
try:
    cursor.execute(insert, "a", None, 1, None)
except pyodbc.IntegrityError as error:
    print(error.args[0])
print(cursor.execute("DELETE FROM routes WHERE id > ?", 2).rowcount)
connection.rollback()

for table in ("routes", "defects"):
    print(cursor.execute(f"SELECT * FROM {table} WHERE id > ? ORDER BY id", 0).fetchall(), cursor.description)

print([row[1:4] for row in cursor.tables(schema="public")])
# Later columns hold OIDs.
print([row[:18] for row in cursor.columns("defects", schema="public")])
print(cursor.primaryKeys("repairs", schema="depot").fetchall())
print(cursor.foreignKeys(foreignTable="defects", foreignSchema="public").fetchall())
print([row[:10] for row in cursor.statistics("defects", schema="public")])
print(sorted(row[1:3] for row in cursor.procedures(schema="depot")))
