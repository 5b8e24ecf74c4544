#!/usr/bin/python3
"""SQLAlchemy's reflection does not see that a SERIAL column makes its own values.

Trigger: a table with a SERIAL key is reflected, and a row is added without its id.
Right: the client learns the new id, as on PostgreSQL for SERIAL and for identity columns (docs/clients.md lists
reflection).
Control: the table is declared in Python, and not reflected.
"""

import warnings

import sqlalchemy as sa
from rig_everyday import CONTROL, PORT, run


def scenario(rig):
    warnings.simplefilter("ignore")
    rig.sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)")
    engine = sa.create_engine(f"postgresql://any@127.0.0.1:{PORT + 1}/d", future=True)
    if CONTROL:
        farms = sa.Table(
            "farms", sa.MetaData(), sa.Column("id", sa.Integer, primary_key=True), sa.Column("name", sa.Text)
        )
    else:
        farms = sa.Table("farms", sa.MetaData(), autoload_with=engine)
    with engine.begin() as link:
        told = link.execute(farms.insert().values(name="marge")).inserted_primary_key[0]
    stored = rig.value("SELECT id FROM farms")
    return told != stored, f"the row has the id {stored}, and the client got {told}"


run(scenario)
