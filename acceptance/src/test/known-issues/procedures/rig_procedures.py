"""Throwaway servers and small clients for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT
[--control]."""

import atexit
import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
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

    def serve(self, *options):
        """Starts the whole database as one process, or starts it again on its data."""
        self.kill()
        with open(self.path("server.log"), "a") as log:
            self.process = subprocess.Popen(
                [TALLOW, "server", "--role=all", "--dir", self.path("data"), f"--port={PORT}", *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx1g"),
            )
        self.must("/sql", "SHOW DATABASES")
        if ["d"] not in [row[:1] for row in self.sql("SHOW DATABASES")]:
            self.sql("CREATE DATABASE IF NOT EXISTS d")

    def kill(self):
        for process in filter(None, [self.process, *self.others]):
            process.kill()
            process.wait()

    def cluster(self, *options):
        up = self.command("cluster", "up", "--dir", self.path("cluster"), f"--port={PORT}", "--memory=5g", *options)
        assert up.returncode == 0, up.stderr
        self.ports = [node["port"] for node in self.nodes().values() if node["role"] == "gateway"]
        self.sql("CREATE DATABASE IF NOT EXISTS d")

    def nodes(self):
        with open(self.path("cluster/cluster.json")) as file:
            return {node["name"]: node for node in json.load(file)["nodes"]}

    def signal(self, how, *names):
        for name in names:
            pid = self.nodes()[name]["pid"]
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
                if self.dir in file.read():
                    os.kill(pid, how)
            (self.paused.add if how == signal.SIGSTOP else self.paused.discard)(name)

    def command(self, *words):
        return subprocess.run(
            [TALLOW, *words],
            capture_output=True,
            text=True,
            env=dict(os.environ, TALLOW_URL=f"http://127.0.0.1:{PORT}"),
        )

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
        if os.path.exists(rig.path("cluster/cluster.json")):
            rig.signal(signal.SIGCONT, *list(rig.paused))
            rig.command("cluster", "down", "--dir", rig.path("cluster"))
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(line)
    sys.exit(code)


def own_network():
    """Starts the script again in a network namespace of its own, where it may use any loopback address."""
    if "TALLOW_RIG_NETWORK" not in os.environ:
        os.execvpe(
            "unshare", ["unshare", "-rn", sys.executable, *sys.orig_argv[1:]], dict(os.environ, TALLOW_RIG_NETWORK="1")
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Link:
    """Starts a small cluster whose coordinator is behind a proxy. `cut` and `delay` apply to the second gateway
    only. Needs own_network()."""

    def __init__(self, rig):
        self.cut, self.delay, self.processes, self.second = False, 0, [], None
        atexit.register(lambda: [process.kill() for process in self.processes])
        self.listener = socket.create_server(("127.0.0.2", PORT + 10))
        threading.Thread(target=self.accept, daemon=True).start()
        for role, port, *more in (
            ("coordinator", 10, "--address=127.0.0.2", "--listen=127.0.0.3"),
            ("disk", 20),
            ("storage", 30),
            ("gateway", 0),
            ("gateway", 5),
        ):
            with open(rig.path(f"{role}{port}.log"), "a") as log:
                self.processes.append(
                    subprocess.Popen(
                        [
                            TALLOW,
                            "server",
                            "--role=" + role,
                            "--dir",
                            rig.path(f"{role}{port}"),
                            f"--port={PORT + port}",
                            "--host=one",
                            "--copies=1",
                            f"--coordinators=127.0.0.2:{PORT + 10}",
                            *more,
                        ],
                        stdout=log,
                        stderr=log,
                        env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx500m"),
                    )
                )
        self.second, rig.ports, rig.others = self.processes[-1].pid, [PORT, PORT + 5], self.processes
        rig.sql("CREATE DATABASE IF NOT EXISTS d")
        rig.sql("SHOW TABLES", gateway=2)

    def is_second(self, port):
        with open("/proc/self/net/tcp") as four, open("/proc/self/net/tcp6") as six:
            sockets = {
                f"socket:[{line.split()[9]}]" for line in [*four, *six] if line.split()[1].endswith(f":{port:04X}")
            }
        for path in glob.glob(f"/proc/{self.second}/fd/*"):
            with contextlib.suppress(OSError):
                if os.readlink(path) in sockets:
                    return True

    def accept(self):
        while True:
            client, (_, port) = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.3", PORT + 10))
            except OSError:
                client.close()
                continue
            faulty = self.is_second(port)
            for ends in (client, server), (server, client):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(*ends, faulty, ends[0] is server), daemon=True).start()

    def carry(self, source, sink, faulty, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.delay if faulty and is_reply else 0)
                while faulty and self.cut:
                    time.sleep(0.02)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
