"""A throwaway cluster made by `tallow cluster up`. Each script takes TALLOW_COMMAND FIRST_PORT [--control]."""

import contextlib
import glob
import http.client
import json
import os
import resource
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


class Cluster:
    def __init__(self):
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="tallow-"))
        self.mounts = []

    def command(self, *words):
        done = subprocess.run(
            [TALLOW, *words],
            capture_output=True,
            text=True,
            env=dict(os.environ, TALLOW_URL=f"http://127.0.0.1:{PORT}"),
        )
        return done.stdout + done.stderr

    def up(self, *options, memory="4g"):
        self.command("cluster", "up", "--dir", self.dir, f"--port={PORT}", f"--memory={memory}", *options)
        self.sql("CREATE DATABASE IF NOT EXISTS d")
        self.await_health()

    def start_missing(self, wait=40):
        """Starts the nodes that are not running. The command also waits for them to be ready, which they may never
        be."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(
                [TALLOW, "cluster", "up", "--dir", self.dir],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                timeout=wait,
            )

    def nodes(self):
        with open(os.path.join(self.dir, "cluster.json")) as file:
            return {node["name"]: node for node in json.load(file)["nodes"]}

    def pid(self, name):
        """None unless the recorded process is still this cluster's."""
        pid = self.nodes()[name].get("pid")
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
            return pid if self.dir in file.read() else None

    def folder(self, name):
        return next(path for path in glob.glob(f"{self.dir}/**/{name}", recursive=True) if os.path.isdir(path))

    def on(self, *hosts):
        return [name for name, node in self.nodes().items() if node["host"] in hosts]

    def signal(self, how, *names):
        for pid in filter(None, [self.pid(name) for name in names]):
            os.kill(pid, how)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        while any(map(self.pid, names)):
            time.sleep(0.05)

    def destroy(self, *names):
        self.kill(*names)
        time.sleep(0.3)
        for name in names:
            shutil.rmtree(self.folder(name))

    def fail_writes(self, name, failing=True):
        """Makes every write of that process to a file fail, as a full or faulty disk does, or ends that."""
        resource.prlimit(
            self.pid(name), resource.RLIMIT_FSIZE, (0 if failing else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        )

    def send(self, path, body="", method="POST", port=PORT, timeout=30):
        """One try. Gives the status (0 for no reply) and the body."""
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)) as link:
                link.request(method, path, body.encode())
                reply = link.getresponse()
                return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def retry(self, path, body="", wait=60):
        end = time.time() + wait
        while (reply := self.send(path, body))[0] in (0, 503) and time.time() < end:
            time.sleep(0.1)
        return reply

    def must(self, path, body="", wait=60):
        reply = self.retry(path, body, wait)
        assert reply[0] in (200, 204), f"{path} {body[:60]}: {reply}"
        return reply[1]

    def sql(self, text, wait=60):
        return json.loads(self.must("/sql?db=d", text, wait)).get("rows")

    def write(self, lines):
        self.must("/write?db=d&precision=s", lines)

    def status(self):
        return self.command("cluster", "status", "--dir", self.dir)

    def all_up(self):
        states = dict(self.sql("SELECT node, state FROM system.nodes"))
        return all(states.get(name) == "up" for name in self.nodes())

    def await_health(self, wait=90):
        """Waits for a healthy start: every node is up, and `tallow cluster status` names no risk. Gives that status."""
        end = time.time() + wait
        while time.time() < end:
            if self.all_up():
                status = self.status()
                if (
                    not any(word in status.lower() for word in ("two disks", "risk", "racks:", "catching", "short of"))
                    and self.all_up()
                ):
                    return status
            time.sleep(0.2)
        raise AssertionError("the cluster did not become healthy: " + self.status())


def own_namespaces():
    """Runs this script again in network and mount namespaces of its own, so that its firewall rules and mounts touch
    nothing else."""
    if "IN_OWN_NAMESPACES" not in os.environ:
        unshare = ["unshare", "-nm" if os.getuid() == 0 else "-rnm"]
        if not shutil.which("unshare") or not shutil.which("nft") or subprocess.run([*unshare, "true"]).returncode:
            print("could not run: it needs unshare and nft")
            sys.exit(2)
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], dict(os.environ, IN_OWN_NAMESPACES="1"))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets_to(cluster, host, condition):
    ports = ",".join(str(cluster.nodes()[name]["port"]) for name in cluster.on(host))
    subprocess.run(
        [
            "nft",
            "add table inet faults; add chain inet faults in {type filter hook input priority 0;}; "
            f"add rule inet faults in tcp dport {{{ports}}} {condition} drop",
        ],
        check=True,
    )


def longest_outage(cluster, lines, pause, seconds, enough=45):
    """Sends lines(n) for n = 1, 2, ... Gives the longest time without an acknowledgement, and the last error."""
    start = acknowledged = time.time()
    longest, error, n = 0, "", 0
    while time.time() - start < seconds and longest < enough:
        n, began = n + 1, time.time()
        code, body = cluster.send("/write?db=d&precision=s", lines(n))
        longest = max(longest, time.time() - acknowledged)
        acknowledged, error = (time.time(), error) if code == 204 else (acknowledged, body)
        time.sleep(max(0, began + pause - time.time()))
    return longest, error


def run(scenario):
    """The scenario gives whether the fault showed, and the closing line."""
    cluster = Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        faulty, line = scenario(cluster)
        code = 1 if faulty else 0
    except Exception as error:
        traceback.print_exc()
        code, line = 2, "could not run: " + " ".join(str(error).split())[:300]
    finally:
        with contextlib.suppress(OSError):
            cluster.kill(*cluster.nodes())
        for mount in cluster.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(cluster.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
