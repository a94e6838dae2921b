"""Usage: python3 migrate_alembic.py OPTION_FILE

Runs eight Alembic revisions up and down, set up as in docs/connecting.md. Prints the current
revision and the table's column count after each direction.
"""

import sys
import tempfile
from pathlib import Path

import sqlalchemy
from alembic import command
from alembic.config import Config
from alembic.migration import MigrationContext

ENVIRONMENT = """
from alembic import context

with context.config.attributes["engine"].connect() as connection:
    context.configure(connection=connection)
    with context.begin_transaction():
        context.run_migrations()
"""
REVISION = """
import sqlalchemy
from alembic import op

revision, down_revision = {revision!r}, {previous!r}

def upgrade():
    op.add_column("migrated", sqlalchemy.Column(revision, sqlalchemy.Integer))

def downgrade():
    op.drop_column("migrated", revision)
"""

engine = sqlalchemy.create_engine(
    "mysql+mysqldb:///orders",
    connect_args={"read_default_file": sys.argv[1]},
    isolation_level="AUTOCOMMIT",
)


@sqlalchemy.event.listens_for(engine, "before_cursor_execute", retval=True)
def add_shard_key(connection, cursor, statement, parameters, context, executemany):
    if statement.startswith(("UPDATE alembic_version", "DELETE FROM alembic_version")):
        statement += " AND shard_key = 0"
    return statement, parameters


with engine.connect() as setup:
    setup.exec_driver_sql("CREATE TABLE migrated (id INT PRIMARY KEY)")
    setup.exec_driver_sql(
        "CREATE TABLE alembic_version (shard_key INT DEFAULT 0, version_num VARCHAR(32),"
        " PRIMARY KEY (shard_key, version_num))"
    )

with tempfile.TemporaryDirectory() as directory:
    Path(directory, "env.py").write_text(ENVIRONMENT)
    Path(directory, "versions").mkdir()
    for number in range(1, 9):
        Path(directory, "versions", f"r{number}.py").write_text(
            REVISION.format(revision=f"r{number}", previous=f"r{number - 1}" if number > 1 else None)
        )
    config = Config(attributes={"engine": engine})
    config.set_main_option("script_location", directory)
    for migrate, target in ((command.upgrade, "head"), (command.downgrade, "base")):
        migrate(config, target)
        with engine.connect() as check:
            revision = MigrationContext.configure(check).get_current_revision()
            print(revision, len(sqlalchemy.inspect(check).get_columns("migrated")))
