from alembic import op

revision, down_revision = "3", "2"


def upgrade() -> None:
    op.rename_table("readings", "lost")
    op.execute("DELETE FROM assets WHERE turbine = 't2'")
    op.execute("INSERT INTO assets (turbine, rated_mw) VALUES ('t1', 1)")
