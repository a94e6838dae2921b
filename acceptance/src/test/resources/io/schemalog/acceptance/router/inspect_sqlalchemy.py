"""Usage: python3 inspect_sqlalchemy.py OPTION_FILE

Prints what SQLAlchemy reflects of the table invoice.
"""

import sys

import sqlalchemy

engine = sqlalchemy.create_engine(
    "mysql+mysqldb:///orders", connect_args={"read_default_file": sys.argv[1]}
)
inspector = sqlalchemy.inspect(engine)
print(inspector.has_table("invoice"), inspector.has_table("missing"))
table = sqlalchemy.Table("invoice", sqlalchemy.MetaData(), autoload_with=engine)
print(*(f"{column.name}:{type(column.type).__name__}" for column in table.columns))
print(*(column.name for column in table.primary_key), *(index.name for index in table.indexes))
