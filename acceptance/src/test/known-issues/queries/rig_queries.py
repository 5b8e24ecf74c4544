"""A throwaway server and two small clients for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT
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
TALLOW, PORT = [word for word in sys.argv[1:] if word != "--control"]
PORT = int(PORT)


class Refused(Exception):
    """The server answered with a 400."""


class Rig:
    def __init__(self):
        self.dir, self.process, self.has_cluster = tempfile.mkdtemp(prefix="tallow-"), None, False

    def serve(self, heap="700m"):
        """Starts the whole database as one process, with a database d."""
        with open(self.dir + "/server.log", "a") as log:
            self.process = subprocess.Popen(
                [TALLOW, "server", "--role=all", "--dir", self.dir + "/data", f"--port={PORT}"],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx" + heap),
            )
        self.sql("CREATE DATABASE IF NOT EXISTS d")

    def send(self, path, body):
        """Repeats a request while the server is not ready. Gives the status and the body."""
        end = time.time() + 90
        while True:
            try:
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT, timeout=90)) as link:
                    link.request("POST", path, body.encode())
                    reply = link.getresponse()
                    status, text = reply.status, reply.read().decode()
            except (OSError, http.client.HTTPException) as error:
                status, text = 0, repr(error)
            if status not in (0, 503) or time.time() > end:
                return status, text
            time.sleep(0.1)

    def sql(self, text, db="d"):
        status, body = self.send("/sql?db=" + db, text)
        if status == 400:
            raise Refused(body.strip())
        assert status == 200, f"{text[:60]}: {status} {body}"
        return json.loads(body)["rows"]

    def sql_or_none(self, text):
        """For a query that the server may refuse."""
        try:
            return self.sql(text)
        except Refused as refusal:
            print("refused:", refusal)
            return None

    def postgres(self, text):
        """Runs a query over the PostgreSQL protocol, and gives its rows as texts."""
        with socket.create_connection(("127.0.0.1", PORT + 1), 90) as link:
            replies, rows = link.makefile("rb"), []
            for kind, body in (
                (b"", struct.pack("!I", 196608) + b"user\0any\0database\0d\0\0"),
                (b"Q", text.encode() + b"\0"),
            ):
                link.sendall(kind + struct.pack("!I", len(body) + 4) + body)
                while kind != b"Z":
                    kind, length = struct.unpack("!cI", replies.read(5))
                    body = replies.read(length - 4)
                    assert kind != b"E", body
                    if kind == b"D":
                        row, at = [], 2
                        while at < len(body):
                            (size,) = struct.unpack_from("!i", body, at)
                            row.append(None if size < 0 else body[at + 4:at + 4 + size].decode())
                            at += 4 + max(size, 0)
                        rows.append(row)
            return rows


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
        if rig.process:
            rig.process.kill()
            rig.process.wait()
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
