"""Usage: python3 invoices_sqlalchemy.py OPTION_FILE COLUMN

Writes and reads invoices through SQLAlchemy, with the customer in COLUMN, until standard input
closes. Prints one line for each invoice.
"""

import itertools
import os
import select
import sys

import sqlalchemy
from sqlalchemy import orm


class Invoice(orm.declarative_base()):
    __tablename__ = "invoice"
    id = sqlalchemy.Column(sqlalchemy.BigInteger, primary_key=True)
    customer = sqlalchemy.Column(sys.argv[2], sqlalchemy.String(40))


engine = sqlalchemy.create_engine(
    "mysql+mysqldb:///orders", connect_args={"read_default_file": sys.argv[1]}
)
autocommit_engine = engine.execution_options(isolation_level="AUTOCOMMIT")
for number in itertools.count():
    customer = f"sqlalchemy {os.getpid()} {number}"
    with orm.Session(engine) as session:
        invoice = Invoice(customer="draft")
        session.add(invoice)
        session.flush()
        session.refresh(invoice)
        invoice.customer = customer
        invoice_id = invoice.id
        session.commit()
    with orm.Session(autocommit_engine) as session:
        found = session.query(Invoice).filter_by(customer=customer).one()
        assert (found.id, found.customer) == (invoice_id, customer)
    print(customer, flush=True)
    if select.select([sys.stdin], [], [], 0.01)[0]:
        break
