"""A throwaway one-process server for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT [--control]."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

import psycopg2

CONTROL = "--control" in sys.argv
_words = [word for word in sys.argv[1:] if word != "--control"]
TALLOW, PORT = _words[0], int(_words[1])
URL = f"http://127.0.0.1:{PORT}"
ADDRESS = f"host=127.0.0.1 port={PORT + 1} dbname=d user=any"
ENVIRONMENT = {
    name: value for name, value in os.environ.items() if name not in ("TALLOW_URL", "TALLOW_CA", "TALLOW_TOKEN")
}


class Rig:
    def __init__(self):
        self.dir, self.server = tempfile.mkdtemp(prefix="tallow-"), None

    def path(self, name):
        return os.path.join(self.dir, name)

    def start(self):
        with open(self.path("log"), "w") as log:
            self.server = subprocess.Popen(
                [TALLOW, "server", "--role=all", "--dir", self.path("data"), f"--port={PORT}"],
                stdout=log,
                stderr=log,
                env=dict(ENVIRONMENT, TALLOW_JAVA_OPTIONS="-Xmx1g"),
            )
        # The table has a default, so it can be made only once the newest features are on.
        self.post("/sql", "CREATE DATABASE IF NOT EXISTS d")
        self.post("/sql?db=d", "CREATE TABLE IF NOT EXISTS ready (id INTEGER PRIMARY KEY, n INTEGER DEFAULT 1)")
        self.link = self.connect()

    def connect(self):
        link = psycopg2.connect(ADDRESS)
        link.autocommit = True
        return link

    def post(self, path, body):
        end = time.time() + 60
        while True:
            try:
                return (
                    urllib.request.build_opener(urllib.request.ProxyHandler({}))
                    .open(URL + path, body.encode(), 30)
                    .read()
                )
            except OSError:
                if time.time() > end or self.server.poll() is not None:
                    raise
                time.sleep(0.2)

    def sql(self, text):
        """Gives the statement's rows, or else its count."""
        cursor = self.link.cursor()
        cursor.execute(text)
        return cursor.fetchall() if cursor.description else cursor.rowcount

    def value(self, text):
        return self.sql(text)[0][0]

    def load(self, name, content, *options):
        """Imports a file, and gives the exit code and the messages."""
        with open(self.path(name), "wb") as file:
            file.write(content)
        done = subprocess.run(
            [TALLOW, "import", self.path(name), "--url", URL, "--db", "d", *options],
            capture_output=True,
            text=True,
            env=ENVIRONMENT,
            timeout=120,
        )
        return done.returncode, " ".join((done.stdout + done.stderr).split())

    def stop(self):
        if self.server:
            self.server.kill()
            self.server.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def run(scenario):
    """The scenario gives whether the fault showed, and the closing line."""
    rig = Rig()
    try:
        rig.start()
        faulty, line = scenario(rig)
        code = 1 if faulty else 0
    except Exception as error:
        traceback.print_exc()
        code, line = 2, "could not run: " + " ".join(str(error).split())
    finally:
        rig.stop()
    print(line)
    sys.exit(code)
