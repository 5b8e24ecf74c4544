import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade() -> None:
    op.create_table(
        "readings",
        sa.Column("turbine", sa.String(8), primary_key=True),
        sa.Column("time", sa.DateTime(timezone=True), primary_key=True),
        sa.Column("n", sa.BigInteger, nullable=False),
    )
    assets = op.create_table(
        "assets",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("turbine", sa.Text, nullable=False, unique=True),
        sa.Column("rated", sa.Integer, server_default="2050", comment="kW", index=True),
    )
    op.bulk_insert(assets, [{"turbine": "t1"}, {"turbine": "t2"}])
