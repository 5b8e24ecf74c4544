"""Throwaway servers and small clients for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT
[--control]."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = "--control" in sys.argv
_words = [word for word in sys.argv[1:] if word != "--control"]
TALLOW, PORT = _words[0], int(_words[1])


class Postgres:
    """One connection. query() gives the rows as texts, and the error as 'SQLSTATE message' or None."""

    def __init__(self, port, db="d", timeout=100):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")
        self.exchange(self.message(b"", struct.pack("!I", 196608) + f"user\0any\0database\0{db}\0\0".encode()))

    @staticmethod
    def message(kind, body=b""):
        return kind + struct.pack("!I", len(body) + 4) + body

    def query(self, text, copy=""):
        return self.exchange(self.message(b"Q", text.encode() + b"\0"), copy)

    def must(self, *texts):
        for text in texts:
            rows, error = self.query(text)
            assert error is None, f"{text[:80]}: {error}"
        return rows

    def attempt(self, *texts):
        """Runs statements until one fails. Gives that error, after rolling back, or None."""
        for text in texts:
            error = self.query(text)[1]
            if error:
                self.query("ROLLBACK")
                return error

    def exchange(self, request, copy=""):
        self.socket.sendall(request)
        rows, error, self.tags = [], None, []
        while True:
            head = self.replies.read(5)
            if len(head) < 5:
                raise ConnectionError("the gateway closed the connection")
            kind, length = struct.unpack("!cI", head)
            body = self.replies.read(length - 4)
            if kind == b"D":
                row, at = [], 2
                while at < len(body):
                    (size,) = struct.unpack_from("!i", body, at)
                    row.append(None if size < 0 else body[at + 4:at + 4 + size].decode())
                    at += 4 + max(size, 0)
                rows.append(row)
            elif kind == b"C":
                self.tags.append(body[:-1].decode())
            elif kind == b"G":
                self.socket.sendall(self.message(b"d", copy.encode()) + self.message(b"c"))
            elif kind == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                error = fields[b"C"] + " " + fields[b"M"]
            elif kind == b"Z":
                self.state = body.decode()
                return rows, error

    def close(self):
        self.replies.close()
        self.socket.close()


class Rig:
    others = ()

    def __init__(self, folder=None):
        self.dir, self.process, self.ports, self.paused = (
            folder or tempfile.mkdtemp(prefix="tallow-"),
            None,
            [PORT],
            set(),
        )

    def path(self, name):
        return os.path.join(self.dir, name)

    def start(self, *options):
        """Starts the whole database as one process, or starts it again on its data."""
        with open(self.path("server.log"), "a") as log:
            self.process = subprocess.Popen(
                [TALLOW, "server", "--role=all", "--dir", self.path("data"), f"--port={PORT}", *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx1g"),
            )

    def serve(self, *options):
        self.kill()
        self.start(*options)
        self.must("/sql", "SHOW DATABASES")
        time.sleep(1)  # A new cluster takes a moment to reach its newest version.
        if ["d"] not in [row[:1] for row in self.sql("SHOW DATABASES")]:
            self.sql("CREATE DATABASE IF NOT EXISTS d")

    def kill(self):
        for process in filter(None, [self.process, *self.others]):
            process.kill()
            process.wait()

    def send(self, path, body="", gateway=1, headers={}, timeout=70, method="POST"):
        """One try. Gives the status (0 for a lost reply) and the body."""
        try:
            with contextlib.closing(
                http.client.HTTPConnection("127.0.0.1", self.ports[gateway - 1], timeout=timeout)
            ) as link:
                link.request(method, path, body.encode(), headers)
                reply = link.getresponse()
                return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def must(self, path, body="", gateway=1, headers={}):
        end = time.time() + 90
        while (reply := self.send(path, body, gateway, headers))[0] in (0, 503) and time.time() < end:
            time.sleep(0.1)
        assert reply[0] in (200, 204), f"{path} {body[:60]}: {reply}"
        return reply[1]

    def sql(self, text, gateway=1, db="d"):
        return json.loads(self.must("/sql?db=" + db, text, gateway))["rows"]

    def keyed(self, text, key, gateway=1, db="d"):
        """One try under an idempotency key. Gives the status and the JSON."""
        status, body = self.send("/sql?db=" + db, text, gateway, {"Idempotency-Key": key})
        return status, json.loads(body) if status else body

    def write(self, lines, gateway=1, db="d"):
        self.must(f"/write?db={db}&precision=s", lines, gateway)

    def postgres(self, gateway=1, db="d", timeout=100):
        return Postgres(self.ports[gateway - 1] + 1, db, timeout)


def run(scenario):
    """The scenario gives whether the fault showed, and the closing line."""
    rig = Rig()
    try:
        faulty, line = scenario(rig)
        code = 1 if faulty else 0
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"could not run: {error}"
    finally:
        rig.kill()
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
