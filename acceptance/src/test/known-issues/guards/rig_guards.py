"""A throwaway cluster with tokens, and small clients, for the scripts in this folder. Each takes TALLOW_COMMAND
FIRST_PORT [--control]."""

import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = "root-token-for-a-test-0123456789"


class Cluster:
    def __init__(self, tallow, port, folder=None):
        self.tallow, self.port = os.path.abspath(shutil.which(tallow) or tallow), port
        self.folder = folder or tempfile.mkdtemp(prefix="tallow-")

    def up(self, *options):
        """Starts the cluster, or starts its stopped nodes again."""
        with open(self.folder + "/root.token", "w") as file:
            file.write(ROOT)
        return subprocess.run(
            [
                self.tallow,
                "cluster",
                "up",
                "--dir",
                self.folder + "/cluster",
                "--port",
                str(self.port),
                "--memory",
                "4g",
                "--root-token-file",
                self.folder + "/root.token",
                *options,
            ],
            capture_output=True,
            text=True,
            timeout=200,
        )

    def nodes(self):
        with open(self.folder + "/cluster/cluster.json") as listing:
            return json.load(listing)["nodes"]

    def runs(self, node):
        try:
            with open(f"/proc/{node['pid']}/cmdline") as words:
                return self.folder in words.read()
        except (OSError, KeyError):
            return False

    def dead(self):
        return [node["name"] for node in self.nodes() if not self.runs(node)]

    def kill(self, prefix=""):
        with contextlib.suppress(OSError):
            for node in self.nodes():
                if node["name"].startswith(prefix) and self.runs(node):
                    os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)

    def logged(self, *words):
        """The lines of all logs that have one of the words."""
        return [
            f"{os.path.relpath(path, self.folder + '/cluster')}: {line.strip()[:220]}"
            for path in sorted(glob.glob(self.folder + "/cluster/**/*.log", recursive=True))
            if os.path.isfile(path)
            for line in open(path, errors="replace")
            if any(word in line for word in words)
        ]

    def send(self, target, body="", token=ROOT, headers={}, method="POST", timeout=70):
        """One try. Gives the status (0 for a lost reply) and the body."""
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)) as link:
                link.request(
                    method,
                    target,
                    body.encode() if isinstance(body, str) else body,
                    {"Authorization": "Bearer " + token, **headers},
                )
                reply = link.getresponse()
                return reply.status, reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def must(self, target, body="", token=ROOT):
        end = time.time() + 40
        while (reply := self.send(target, body, token))[0] == 503 and time.time() < end:
            time.sleep(0.3)
        assert reply[0] in (200, 204), f"{target} {body[:80]}: {reply[0]} {reply[1][:300]}"
        return reply[1]

    def sql(self, text, db="north", token=ROOT):
        return json.loads(self.must("/sql?db=" + db, text, token)).get("rows")

    def attempt(self, text, db="north", token=ROOT, timeout=70):
        return self.send("/sql?db=" + db, text, token, timeout=timeout)

    def token(self, name, db, right):
        return json.loads(self.must(f"/admin/tokens/create?name={name}&db={db}&right={right}"))["token"]

    def tenant(self, db):
        """Makes a database, and gives an admin token for it alone."""
        self.sql("CREATE DATABASE IF NOT EXISTS " + db)
        return self.token(f"{db}-{time.time_ns()}", db, "admin")

    def connect(self, db, token):
        import psycopg

        return psycopg.connect(
            host="127.0.0.1",
            port=self.port + 1,
            dbname=db,
            user="any",
            password=token,
            autocommit=True,
            connect_timeout=20,
            prepare_threshold=None,
        )


def run(scenario, *options):
    """The scenario takes the cluster and whether this is the control. It gives whether the fault showed, and the
    closing line."""
    words = [word for word in sys.argv[1:] if word != "--control"]
    cluster = Cluster(words[0], int(words[1]))
    try:
        started = cluster.up(*options)
        assert started.returncode == 0, started.stderr
        faulty, line = scenario(cluster, "--control" in sys.argv)
        code = int(faulty)
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"could not run: {error}"
    finally:
        cluster.kill()
        shutil.rmtree(cluster.folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)
