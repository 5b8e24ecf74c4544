#!/usr/bin/python3
"""A large COPY has stored its first rows when another client adds UNIQUE to the table. The rest of the COPY is then
too large for a block.

Right result: the COPY stores all rows, or none, or its error says that rows were stored. The control leaves the
ALTER out.
"""

import struct
import time

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE parts (id BIGINT PRIMARY KEY, number BIGINT, note TEXT)")
    loader, other = rig.postgres(), rig.postgres()

    def data(numbers):
        return b"".join(loader.message(b"d", f"{n}\t{n}\t{'x' * 500}\n".encode()) for n in numbers)

    loader.socket.sendall(loader.message(b"Q", b"COPY parts FROM STDIN\0"))
    loader.replies.read(struct.unpack("!cI", loader.replies.read(5))[1] - 4)
    loader.socket.sendall(data(range(20_000)))
    time.sleep(3)
    if not CONTROL:
        other.attempt("ALTER TABLE parts ADD UNIQUE (number)")
    error = loader.exchange(data(range(20_000, 30_000)) + loader.message(b"c"))[1]
    count = rig.sql("SELECT count(*) FROM parts")[0][0]
    faulty = count > 0 and "stored" not in error and "effect" not in error if error else count != 30_000
    return faulty, f"the table has {count} of 30000 rows, and the COPY gave {error or 'success'}"


run(scenario)
