"""Has Alembic rebuild the table `readings` three times, by copying it and dropping the old one. The argument is the database's URL."""
import sys
import time

import sqlalchemy
from alembic.migration import MigrationContext
from alembic.operations import Operations

engine = sqlalchemy.create_engine(sys.argv[1])
# The pause stands in for the time that a large table takes.
sqlalchemy.event.listen(engine, "after_cursor_execute", lambda *_: time.sleep(0.02))
for number in range(3):
    with engine.begin() as connection:
        with Operations(MigrationContext.configure(connection)).batch_alter_table("readings", recreate="always") as batch:
            batch.add_column(sqlalchemy.Column(f"extra{number}", sqlalchemy.Integer, server_default="0"))
