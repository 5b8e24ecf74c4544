#!/usr/bin/python3
"""Transactions that each insert one new row, and ask for its id, deadlock with each other.

Trigger: BEGIN; INSERT ... RETURNING id; COMMIT, in a table whose key is UUID DEFAULT gen_random_uuid(), as an ORM
sends it. Each such statement runs about 400 times, takes seconds, and then locks the whole table.
Right: all commit, and each locks only its own row (locks.md: only "over 200 rows" may lock the table).
The control lets the client choose the UUID.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE tickets (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), turbine TEXT)")

    def insert(number):
        connection = psycopg2.connect(server.dsn)
        try:
            cursor = connection.cursor()
            if control:
                cursor.execute("INSERT INTO tickets VALUES (%s, %s) RETURNING id", (str(uuid.uuid4()), f"t{number}"))
            else:
                cursor.execute("INSERT INTO tickets (turbine) VALUES (%s) RETURNING id", (f"t{number}",))
            locks = server.sql("SELECT count(*) FROM system.session_locks")[0][0]
            connection.commit()
            return locks
        except psycopg2.Error as error:
            return error.pgcode
        finally:
            connection.close()

    start = time.time()
    locks = insert(0)
    seconds = time.time() - start
    errors = [outcome for outcome in ThreadPoolExecutor(4).map(insert, range(1, 5)) if not isinstance(outcome, int)]
    return errors or locks > 20, (
        f"one insert alone took {seconds:.1f} s and held {locks} locks; of four at once, {len(errors)} failed {errors}"
    )


main(check)
