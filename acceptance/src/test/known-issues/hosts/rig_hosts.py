"""A throwaway cluster of `tallow server` processes, each with its own host label, rack, clock and disk.

Each script takes TALLOW_COMMAND FIRST_PORT [--control].
"""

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

CONTROL = "--control" in sys.argv
_words = [word for word in sys.argv[1:] if word != "--control"]
TALLOW, PORT = _words[0], int(_words[1])
MB = 1 << 20


def faked_clock(**settings):
    """The variables that give a process another wall clock. Its monotonic clock stays true."""
    found = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert found, "it needs libfaketime"
    return dict(
        LD_PRELOAD=found[0],
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
        **settings,
    )


def until(test, wait, what=None):
    """Gives the test's first true result. After `wait` seconds it fails if `what` is given, and else gives None."""
    end = time.time() + wait
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.3)
    assert not what, "waited in vain for " + what


class Cluster:
    def __init__(self):
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="tallow-"))
        self.nodes, self.processes, self.mounts, self.clocks, self.options = {}, {}, [], {}, []
        self.coordinators = ",".join(f"127.0.0.1:{PORT + 4 * n}" for n in (1, 2, 3))
        self.port, self.next_port = PORT, PORT + 16

    def add(self, name, host, rack=None, heap="256m"):
        """The name gives the role. gateway-1 has the first port."""
        role = name.split("-")[0]
        if role == "coordinator":
            port = PORT + 4 * int(name[-1])
        elif name in ("gateway-1", "all"):
            port = PORT
        else:
            port, self.next_port = self.next_port, self.next_port + (3 if role in ("gateway", "arbiter") else 1)
        self.nodes[name] = dict(role=role, host=host, rack=rack, port=port, heap=heap)
        return name

    def add_hosts(self, count, arbiter=True):
        """Each has a disk node and a storage node. The first three have a coordinator, and the fourth has the
        arbiter."""
        self.add("gateway-1", "host-1", heap="400m")
        for n in range(1, count + 1):
            self.add(f"disk-{n}", f"host-{n}")
            self.add(f"storage-{n}", f"host-{n}", heap="400m")
            if n <= 3:
                self.add(f"coordinator-{n}", f"host-{n}")
            if n == 4 and arbiter:
                self.add("arbiter", "host-4")

    def folder(self, name):
        return f"{self.dir}/{name}"

    def start(self, *names):
        for name in names:
            node = self.nodes[name]
            words = [
                TALLOW,
                "server",
                "--role",
                node["role"],
                "--dir",
                self.folder(name),
                f"--port={node['port']}",
                "--host",
                node["host"],
                *self.options,
            ]
            words += ["--coordinators", self.coordinators] * (node["role"] != "all") + ["--rack", node["rack"]] * bool(
                node["rack"]
            )
            words += ["--name", name] * (node["role"] in ("disk", "storage", "gateway"))
            variables = dict(os.environ, TALLOW_JAVA_OPTIONS=f"-Xmx{node['heap']} -XX:ActiveProcessorCount=2")
            if node["host"] in self.clocks:
                variables.update(
                    faked_clock(FAKETIME_TIMESTAMP_FILE=self.clocks[node["host"]], FAKETIME_CACHE_DURATION="1")
                )
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=variables
                )

    def up(self):
        self.start(*self.nodes)
        self.sql("CREATE DATABASE IF NOT EXISTS d", wait=120)
        self.await_all_up()

    def on(self, *hosts):
        return [name for name, node in self.nodes.items() if node["host"] in hosts]

    def signal(self, how, *names):
        for name in names:
            self.processes[name].send_signal(how)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as file:
            return file.read()

    def set_clock(self, host, seconds):
        """Puts a host's wall clock so far ahead. Call it once before the host starts."""
        path = self.clocks[host] = f"{self.dir}/clock-of-{host}"
        with open(path + ".new", "w") as file:
            file.write(f"{seconds:+d}\n")
        os.replace(path + ".new", path)

    def mount(self, name, megabytes):
        """Gives a node a small disk. It needs own_mounts()."""
        os.makedirs(self.folder(name), exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "disk", self.folder(name)], check=True)
        self.mounts.append(self.folder(name))

    def used(self, name):
        return shutil.disk_usage(self.folder(name)).used

    def free(self, name):
        return shutil.disk_usage(self.folder(name)).free

    def leave_free(self, megabytes, *names):
        """Has the same effect as another program that fills the disk, or frees it, until so much is left."""
        for name in names:
            subprocess.run(
                ["mount", "-o", f"remount,size={self.used(name) + int(megabytes * MB)}", self.folder(name)], check=True
            )

    def command(self, *words, timeout=120):
        try:
            done = subprocess.run(
                [TALLOW, *words],
                capture_output=True,
                text=True,
                timeout=timeout,
                env=dict(os.environ, TALLOW_URL=f"http://127.0.0.1:{self.port}"),
            )
        except subprocess.TimeoutExpired:
            return None, f"no end within {timeout} s"
        return done.returncode, (done.stdout + done.stderr).strip()

    def send(self, path, body="", method="POST", port=None, timeout=70, headers={}):
        """One try. Gives the status (0 for no reply) and the body."""
        try:
            with contextlib.closing(
                http.client.HTTPConnection("127.0.0.1", port or self.port, timeout=timeout)
            ) as link:
                link.request(method, path, body.encode(), headers)
                reply = link.getresponse()
                return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def retry(self, path, body="", wait=60, port=None):
        end = time.time() + wait
        while (reply := self.send(path, body, port=port))[0] in (0, 503) and time.time() < end:
            time.sleep(0.2)
        return reply

    def must(self, path, body="", wait=60, port=None):
        reply = self.retry(path, body, wait, port)
        assert reply[0] in (200, 204), f"{path} {body[:60]}: {reply}"
        return reply[1]

    def sql(self, text, wait=60, port=None):
        return json.loads(self.must("/sql?db=d", text, wait, port)).get("rows")

    def write(self, lines):
        self.must("/write?db=d&precision=s", lines)

    def states(self):
        return dict(self.sql("SELECT node, state FROM system.nodes"))

    def await_all_up(self, wait=90):
        until(
            lambda: [self.states().get(name) for name in self.nodes] == ["up"] * len(self.nodes),
            wait,
            "all nodes to be up",
        )

    def metric(self, node, name):
        port = self.nodes[node]["port"] + 2 * (self.nodes[node]["role"] in ("gateway", "all"))
        lines = self.send("/metrics", method="GET", port=port, timeout=3)[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))

    def leader(self):
        return until(
            lambda: next(
                (f"coordinator-{n}" for n in (1, 2, 3) if self.metric(f"coordinator-{n}", "tallow_is_leader")), None
            ),
            60,
            "a leader",
        )

    def waits(self):
        return self.sql("SELECT type, target, state, waiting_for FROM system.procedures WHERE waiting_for IS NOT NULL")


def own_mounts():
    """Runs this script again in a mount namespace of its own, so that its mounts touch nothing else."""
    if "IN_OWN_NAMESPACE" not in os.environ:
        unshare = ["unshare", "-m" if os.getuid() == 0 else "-rm"]
        if not shutil.which("unshare") or subprocess.run([*unshare, "true"]).returncode:
            print("could not run: it needs unshare")
            sys.exit(2)
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], dict(os.environ, IN_OWN_NAMESPACE="1"))


def run(scenario):
    """The scenario gives whether the fault showed, and the closing line."""
    sys.stdout.reconfigure(line_buffering=True)
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        faulty, line = scenario(cluster)
        code = 1 if faulty else 0
    except Exception as error:
        traceback.print_exc()
        code, line = 2, "could not run: " + " ".join(str(error).split())[:300]
    finally:
        cluster.kill(*cluster.processes)
        if kept := os.environ.get("KEEP_LOGS_IN"):
            os.makedirs(kept, exist_ok=True)
            for log in glob.glob(f"{cluster.dir}/*.log"):
                shutil.copy(log, kept)
        for mount in cluster.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(cluster.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
