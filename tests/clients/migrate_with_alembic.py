"""Has Alembic upgrade a database by some revisions. The argument is its URL. It ends with 3 if it has lost a race to another run."""
import sys
import tempfile
from pathlib import Path

from alembic import command
from alembic.config import Config
from alembic.util import CommandError
from sqlalchemy.exc import DBAPIError

ENVIRONMENT = f"""
import sqlalchemy
from alembic import context
with sqlalchemy.create_engine({sys.argv[1]!r}).connect() as connection:
    context.configure(connection=connection, transaction_per_migration=True)
    context.run_migrations()
"""
REVISIONS = [
    "op.create_table('limits', sa.Column('id', sa.Integer, primary_key=True), sa.Column('speed', sa.Integer)); op.execute('INSERT INTO limits VALUES (1, 100)')",
    "op.add_column('limits', sa.Column('unit', sa.Text, server_default='mph'))",
    "op.alter_column('limits', 'speed', type_=sa.Numeric, postgresql_using='speed * 1.609')",
    "op.create_index('by_speed', 'limits', ['speed'])",
    "op.create_table('signs', sa.Column('id', sa.Integer, primary_key=True), sa.Column('limit_id', sa.Integer, sa.ForeignKey('limits.id')))",
    "op.create_check_constraint('is_positive', 'limits', 'speed > 0')",
    "op.alter_column('limits', 'speed', new_column_name='kmh')",
    "op.drop_column('limits', 'unit')",
]

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "env.py").write_text(ENVIRONMENT)
    Path(folder, "versions").mkdir()
    for number, step in enumerate(REVISIONS):
        earlier = f"r{number - 1}" if number else None
        # The pause stands in for the time that a large table takes.
        Path(folder, "versions", f"r{number}.py").write_text(
            f"import time\nimport sqlalchemy as sa\nfrom alembic import op\nrevision, down_revision = 'r{number}', {earlier!r}\n"
            f"def upgrade(): {step}; time.sleep(0.3)\n")
    config = Config()
    config.set_main_option("script_location", folder)
    try:
        command.upgrade(config, "head")
    except DBAPIError as error:
        print(error.orig.pgcode, error.orig)
        sys.exit(3 if error.orig.pgcode[:2] in ("23", "40", "42") else 1)
    except CommandError as error:
        print(error)
        sys.exit(3 if "expected to match one row" in str(error) else 1)
