"""Two clients take a lock and leave a large result unread. One falls silent. Argument: a database's URL."""
import ctypes
import socket
import struct
import sys
import time

import psycopg2

SO_ATTACH_FILTER = 26
QUERY = b"SELECT g, g * 2, g * 3 FROM generate_series(1, 900000) g\0"


def stall(lock):
    session = psycopg2.connect(sys.argv[1], sslmode="disable", keepalives=0)
    session.autocommit = True
    session.cursor().execute("SELECT pg_advisory_lock(%s)", [lock])
    link = socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM)
    link.sendall(b"Q" + struct.pack("!I", len(QUERY) + 4) + QUERY)
    return session, link


def is_free(lock):
    cursor = watcher.cursor()
    cursor.execute("SELECT pg_try_advisory_lock(%s)", [lock])
    return cursor.fetchone()[0]


watcher = psycopg2.connect(sys.argv[1])
watcher.autocommit = True
alive = stall(1)
vanishing = stall(2)
time.sleep(4)
assert not is_free(2)

# A filter that drops all that reaches this one socket looks like a lost host, and needs no privileges.
drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
vanishing[1].setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
end = time.monotonic() + 60
while not is_free(2):
    assert time.monotonic() < end, "the silent client still holds its lock"
    time.sleep(0.5)
assert not is_free(1), "the live client lost its lock"
print("all checks passed")
