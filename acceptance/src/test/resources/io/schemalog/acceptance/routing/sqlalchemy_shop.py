"""Usage: sqlalchemy_shop.py PORT PASSWORD DIRECTORY TRANSACTION_MODE

Generates and runs Alembic migrations for sharded models, uses them, and migrates back. Prints the
number of statements. Any failed statement ends the script.
"""

import pathlib
import sys

import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy import orm
from sqlalchemy.dialects.mysql import insert

ENVIRONMENT = """
from alembic import context

attributes = context.config.attributes
with attributes["engine"].connect() as connection:
    context.configure(
        connection=connection,
        target_metadata=attributes["metadata"],
        include_name=lambda name, kind, _: kind != "table" or name.startswith("sa_"),
    )
    with context.begin_transaction():
        context.run_migrations()
"""

Base = orm.declarative_base()


class Tenant(Base):
    __tablename__ = "sa_tenant"
    seller_id = sa.Column(sa.Integer, primary_key=True, autoincrement=False)
    name = sa.Column(sa.String(40), nullable=False)
    invoices = orm.relationship("Invoice", cascade="all, delete-orphan", backref="tenant")


class Invoice(Base):
    __tablename__ = "sa_invoice"
    seller_id = sa.Column(sa.ForeignKey(Tenant.seller_id), primary_key=True)
    number = sa.Column(sa.Integer, primary_key=True, autoincrement=False)
    total = sa.Column(sa.Numeric(8, 2), index=True)
    created = sa.Column(sa.DateTime, server_default=sa.func.now())


def count_statement(*_):
    global statement_count
    statement_count += 1


def migrate_to_models():
    command.revision(config, autogenerate=True)
    command.upgrade(config, "head")


def use_models(session):
    for id in range(1, 5):
        session.add(Tenant(seller_id=id, name="new", invoices=[Invoice(number=n, total=id) for n in (1, 2)]))
        if not is_multi_mode:
            session.commit()
    session.commit()
    tenant = session.get(Tenant, 3, with_for_update=True)
    tenant.name = "locked"
    savepoint = session.begin_nested()
    invoices = session.query(Invoice)
    (invoices if is_multi_mode else invoices.filter_by(seller_id=3)).update({"total": 0})
    savepoint.rollback()
    tenant.invoices[0].total += 10
    session.commit()
    for ids in [(1, 2)] if is_multi_mode else [(1,), (2,)]:
        upsert = insert(Invoice).values([dict(seller_id=id, number=1, total=5) for id in ids])
        session.execute(upsert.on_duplicate_key_update(total=upsert.inserted.total))
        if not is_multi_mode:
            session.commit()
    session.delete(session.get(Tenant, 4))
    session.commit()
    total = sa.func.sum(Invoice.total).label("total")
    totals = session.query(Tenant.seller_id, total).join(Invoice).group_by(Tenant.seller_id)
    assert totals.order_by(total.desc()).all() == [(3, 16), (2, 7), (1, 6)]
    loaded = session.query(Tenant).options(orm.joinedload(Tenant.invoices)).filter_by(seller_id=3).one()
    assert (loaded.name, len(loaded.invoices)) == ("locked", 2)


statement_count = 0
is_multi_mode = sys.argv[4] == "multi"
engine = sa.create_engine(
    sa.engine.URL.create("mysql+mysqldb", "owner", sys.argv[2], "127.0.0.1", int(sys.argv[1]), "orders")
)
sa.event.listen(engine, "before_cursor_execute", count_statement)
directory = pathlib.Path(sys.argv[3])
config = Config(str(directory / "alembic.ini"), attributes={"engine": engine, "metadata": Base.metadata})
command.init(config, str(directory / "migrations"))
(directory / "migrations" / "env.py").write_text(ENVIRONMENT)
config.set_main_option("script_location", str(directory / "migrations"))
migrate_to_models()
with orm.Session(engine) as session:
    use_models(session)
Invoice.note = sa.Column(sa.String(20), server_default="none", nullable=False)
migrate_to_models()
with orm.Session(engine) as session:
    assert [invoice.note for invoice in session.query(Invoice)] == ["none"] * 6
command.downgrade(config, "base")
assert not sa.inspect(engine).has_table("sa_invoice")
print(statement_count)
