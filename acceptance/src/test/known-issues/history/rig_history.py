"""Throwaway servers and a small client for the scripts in this folder. Each takes TALLOW_COMMAND FIRST_PORT
[--control]."""

import contextlib
import ctypes
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

CONTROL = "--control" in sys.argv
TALLOW, PORT = [word for word in sys.argv[1:] if word != "--control"]
PORT = int(PORT)


def shell(text, given=""):
    subprocess.run(text, shell=True, check=True, text=True, input=given)


class Rig:
    def __init__(self):
        self.dir, self.processes, self.namespaces = tempfile.mkdtemp(prefix="tallow-"), {}, []
        self.headers = {}

    def start(self, name, *options, inside=()):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [*inside, TALLOW, "server", f"--dir={self.dir}/{name}", *options],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx500m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"),
            )

    def serve(self):
        """The whole database as one process."""
        self.start("all", "--role=all", f"--port={PORT}")
        self.sql("CREATE DATABASE IF NOT EXISTS d")

    def cluster(self, *options):
        """Three hosts, each with a coordinator, a disk node and a storage node, and two gateways."""
        coordinators = "--coordinators=" + ",".join(f"127.0.0.1:{PORT + 10 + 3 * i}" for i in range(3))
        for role, first, count in ("coordinator", 10, 3), ("disk", 20, 3), ("storage", 30, 3), ("gateway", 0, 2):
            for i in range(count):
                name = f"{role}-{i + 1}"
                self.start(
                    name,
                    f"--role={role}",
                    f"--name={name}",
                    f"--host=host-{i + 1}",
                    f"--port={PORT + first + 3 * i}",
                    coordinators,
                    *options,
                )
        self.await_nodes()

    def hosts(self, count, *options):
        """Hosts in network namespaces of their own, which needs root, `ip` and `nft`. Each has a gateway, a disk
        node and a storage node.
        Hosts 1 to 3 have the coordinators, and host 4 the arbiter. This program moves to a namespace that reaches
        only those hosts."""
        for host in range(count + 1):
            shell(f"ip netns add history-{os.getpid()}-{host}")
            self.namespaces.append(f"history-{os.getpid()}-{host}")
        with open("/run/netns/" + self.namespaces[0]) as hub:
            assert ctypes.CDLL(None).setns(hub.fileno(), 0) == 0
        shell(
            "ip link add br0 address 02:00:00:00:00:fe type bridge && ip addr add 10.77.0.254/24 dev br0 && ip "
            "link set br0 up"
        )
        coordinators = "--coordinators=" + ",".join(f"10.77.0.{host}:{PORT + 10}" for host in (1, 2, 3))
        for host, space in list(enumerate(self.namespaces))[1:]:
            shell(
                f"ip link add name v{host} type veth peer name eth0 netns {space} && ip link set v{host} master "
                "br0 up && "
                f"ip -n {space} addr add 10.77.0.{host}/24 dev eth0 && ip -n {space} link set eth0 up && ip -n "
                f"{space} link set lo up"
            )
            for role, offset in (
                [("gateway", 0), ("disk", 20), ("storage", 30)]
                + [("coordinator", 10)] * (host < 4)
                + [("arbiter", 10)] * (host == 4)
            ):
                name = role if role == "arbiter" else f"{role}-{host}"
                self.start(
                    name,
                    f"--role={role}",
                    f"--name={name}",
                    f"--host=host-{host}",
                    f"--address=10.77.0.{host}",
                    f"--port={PORT + offset}",
                    "--insecure",
                    coordinators,
                    *options,
                    inside=["nsenter", "--net=/run/netns/" + space],
                )
        self.await_nodes()

    def cut(self, host, others=(), action="drop", hooks=("input", "output")):
        """From one instant on, the host loses its packets to and from these hosts. Without hosts, the cut ends."""
        chains = "".join(
            f"chain {hook}s {{ type filter hook {hook} priority 0; "
            + "".join(f"ip {side} 10.77.0.{other} {action}; " for other in others)
            + "}; "
            for hook, side in (("input", "saddr"), ("output", "daddr"))
            if hook in hooks
        )
        shell(
            f"nsenter --net=/run/netns/{self.namespaces[host]} nft -f -",
            f"flush ruleset\ntable inet f {{ {chains} }}\n",
        )

    def leaders_host(self):
        while (node := self.sql("SELECT node FROM system.nodes WHERE is_leader")[0][0]) == "arbiter":
            time.sleep(0.2)
        return int(node[-1])

    def await_nodes(self):
        self.sql("CREATE DATABASE IF NOT EXISTS d")
        end = time.time() + 90
        while self.sql("SELECT count(*) FROM system.nodes WHERE state = 'up' AND health = 'healthy'") != [
            [len(self.processes)]
        ]:
            assert time.time() < end, "the nodes did not come up"
            time.sleep(0.3)

    def signal(self, how, *names):
        for name in names:
            self.processes[name].send_signal(how)
            if how == signal.SIGKILL:
                self.processes.pop(name).wait()

    def send(self, path, body="", gateway=1, headers={}, timeout=70):
        """One try. Gives the status (0 for a lost reply) and the body."""
        address = (f"10.77.0.{gateway}", PORT) if self.namespaces else ("127.0.0.1", PORT + 3 * (gateway - 1))
        try:
            with contextlib.closing(http.client.HTTPConnection(*address, timeout=timeout)) as link:
                link.request("POST", path, body.encode(), self.headers | headers)
                reply = link.getresponse()
                return reply.status, reply.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def must(self, path, body="", gateway=1):
        end = time.time() + 90
        while (reply := self.send(path, body, gateway))[0] in (0, 503) and time.time() < end:
            time.sleep(0.1)
        assert reply[0] in (200, 204), f"{path} {body[:60]}: {reply}"
        return reply[1]

    def sql(self, text, gateway=1):
        return json.loads(self.must("/sql?db=d", text, gateway))["rows"]

    def together(self, *requests):
        """Sends each request once, from a client of its own, at the same moment. Gives the replies."""
        replies, gate = {}, threading.Barrier(len(requests))

        def client(i):
            gate.wait()
            replies[i] = self.send(*requests[i])

        threads = [threading.Thread(target=client, args=[i]) for i in range(len(requests))]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        return [replies[i] for i in range(len(requests))]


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
        rig.signal(signal.SIGKILL, *list(rig.processes))
        for space in rig.namespaces:
            shell("ip netns del " + space)
        shutil.rmtree(rig.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
