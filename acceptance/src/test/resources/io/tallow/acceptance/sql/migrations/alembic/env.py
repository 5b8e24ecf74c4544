import sqlalchemy
from alembic import context

with sqlalchemy.create_engine("postgresql+psycopg2://").connect() as connection:
    context.configure(connection=connection)
    with context.begin_transaction():
        # Alembic takes no lock by itself.
        context.execute("SELECT pg_advisory_xact_lock(1)")
        context.run_migrations()
