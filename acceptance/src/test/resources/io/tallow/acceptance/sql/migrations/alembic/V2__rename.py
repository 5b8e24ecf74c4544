import sqlalchemy as sa
from alembic import op

revision, down_revision = "2", "1"


def upgrade() -> None:
    op.alter_column("assets", "rated", new_column_name="rated_kw")
    op.add_column("assets", sa.Column("rated_mw", sa.Numeric(5, 2)))
    op.execute("UPDATE assets SET rated_mw = rated_kw / 1000.0")
    op.alter_column("assets", "rated_mw", nullable=False)
    op.execute("CREATE TABLE clean (LIKE readings INCLUDING ALL)")
    op.add_column("clean", sa.Column("quality", sa.Integer, nullable=False, server_default="192"))
    op.execute("INSERT INTO clean (time, turbine, n) SELECT time, turbine, n FROM readings")
    op.rename_table("readings", "readings_old")
    op.rename_table("clean", "readings")
