"""A throwaway server and a small client for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT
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
from concurrent.futures import ThreadPoolExecutor

CONTROL = "--control" in sys.argv
_words = [word for word in sys.argv[1:] if word != "--control"]
TALLOW, PORT = _words[0], int(_words[1])


class Rig:
    def __init__(self):
        self.dir, self.process = tempfile.mkdtemp(prefix="tallow-"), None

    def path(self, name):
        return os.path.join(self.dir, name)

    def serve(self, *options):
        """Starts the whole database as one process, or stops it and starts it again on its data."""
        self.stop()
        with open(self.path("server.log"), "a") as log:
            self.process = subprocess.Popen(
                [TALLOW, "server", "--role=all", "--dir", self.path("data"), f"--port={PORT}", *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx1g"),
            )
        self.sql("CREATE DATABASE IF NOT EXISTS d")

    def cluster(self, action, *words):
        return subprocess.run(
            [TALLOW, "cluster", action, "--dir", self.path("cluster"), *words], capture_output=True, text=True
        )

    def start_cluster(self, memory):
        up = self.cluster("up", f"--port={PORT}", "--memory=" + memory)
        assert up.returncode == 0, up.stderr
        self.sql("CREATE DATABASE IF NOT EXISTS d")

    def stopped_nodes(self):
        return [line.split()[0] for line in self.cluster("status").stdout.splitlines() if "stopped" in line.split()[1:]]

    def stop(self):
        if os.path.exists(self.path("cluster/cluster.json")):
            self.cluster("down")
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()

    def send(self, path, body=""):
        """One try. Gives the status (0 for a lost reply) and the body."""
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT, timeout=70)) as link:
                link.request("POST", path, body.encode())
                reply = link.getresponse()
                return reply.status, reply.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def patiently(self, path, body="", seconds=90):
        """Tries again after a 503, as a client should."""
        end = time.time() + seconds
        while (reply := self.send(path, body))[0] in (0, 503) and time.time() < end:
            time.sleep(0.1)
        return reply

    def must(self, path, body=""):
        reply = self.patiently(path, body)
        assert reply[0] in (200, 204), f"{path} {body[:80]}: {reply}"
        return reply[1]

    def sql(self, *texts, db="d"):
        """Runs statements that must succeed, and gives the rows of the last."""
        return [json.loads(self.must("/sql?db=" + db, text))["rows"] for text in texts][-1]

    def refusal(self, text, db="d"):
        """Runs a statement that may be refused. Gives the refusal, or None if it ran."""
        status, body = self.patiently("/sql?db=" + db, text)
        assert status == 200 or 400 <= status < 500 or status == 501, f"{text[:80]}: {status} {body}"
        return None if status == 200 else body

    def compact(self, db="d"):
        self.must("/admin/compact?db=" + db)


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
        rig.stop()
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(line)
    sys.exit(code)


def together(rig, first, second):
    """Sends the second statement while the first waits before its commit; in the control, after its reply. Says
    whether both ran."""
    if CONTROL:
        return [rig.refusal(first), rig.refusal(second)] == [None, None]
    rig.must("/admin/steps/hold?step=commit&db=d")
    with ThreadPoolExecutor() as pool:
        replies = []
        for text in first, second:
            replies.append(pool.submit(rig.refusal, text))
            time.sleep(0.7)
        rig.must("/admin/steps/release?step=commit&db=d")
        return [reply.result() for reply in replies] == [None, None]


class Session:
    """A PostgreSQL connection. Each query gives its error, or None."""

    def __init__(self):
        self.socket = socket.create_connection(("127.0.0.1", PORT + 1), 90)
        self.replies = self.socket.makefile("rb")
        self.exchange(b"", struct.pack("!I", 196608) + b"user\0any\0database\0d\0\0")

    def query(self, text):
        return self.exchange(b"Q", text.encode() + b"\0")

    def exchange(self, kind, body):
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)
        error = None
        while True:
            kind, length = struct.unpack("!cI", self.replies.read(5))
            body = self.replies.read(length - 4)
            if kind == b"E":
                error = next(field[1:].decode() for field in body.split(b"\0") if field[:1] == b"M")
            elif kind == b"Z":
                return error
