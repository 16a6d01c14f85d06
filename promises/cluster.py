"""weir servers, each in a network namespace of its own, and the means to break them.

This must run inside private network, mount and PID namespaces.
"""

from __future__ import annotations

import contextlib
import glob
import json
import os
import random
import resource
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from promises.record import Json


class Node:
    def __init__(self, number: int, folder: str) -> None:
        self.name = f"h{number}"
        self.port = f"port{number}"
        self.address = f"198.18.0.{number + 1}"
        self.data = f"{folder}/data/{self.name}"
        self.old_disk = f"{folder}/old/{self.name}"
        self.mount = ""
        self.pidfd = self.pid = -1
        self.server: subprocess.Popen[bytes] | None = None
        self.gone: float | None = None  # Since when it has surely been dead or paused.
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        space = f"/proc/{self.holder.pid}/ns/net"
        while os.readlink(space) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.inside = ["nsenter", f"--net={space}", "--"]
        ip(f"link add name {self.port} type veth peer name eth0 netns {self.holder.pid}", f"link set {self.port} master switch up")
        ip("link set lo up", "link set eth0 up", f"address add {self.address}/24 dev eth0", inside=self.inside)

    def signal(self, number: int) -> None:
        if number == signal.SIGCONT:
            self.gone = None
        try:
            signal.pidfd_send_signal(self.pidfd, number)
        except ProcessLookupError:
            pass
        if number in (signal.SIGKILL, signal.SIGSTOP):
            self.gone = time.monotonic()

    def peak_memory(self) -> int:
        """The most that its server has had resident, in bytes; 0 if it is not running."""
        try:
            with open(f"/proc/{self.pid}/status") as file:
                lines = [line for line in file if line.startswith("VmHWM:")]
        except OSError:
            return 0
        return int(lines[0].split()[1]) << 10 if lines else 0

    def ended(self, within: float) -> bool:
        poll = select.poll()
        poll.register(self.pidfd, select.POLLIN)
        return bool(poll.poll(within * 1000))

    def deafen(self, senders: Sequence[Node], verdict: str = "drop") -> None:
        """Drops or rejects whatever these nodes send to this one, and nothing else."""
        rules = "table inet cut\ndelete table inet cut\n"
        if senders:
            sources = ", ".join(sender.address for sender in senders)
            rules += f"table inet cut {{\nchain in {{\ntype filter hook input priority 0\nip saddr {{ {sources} }} {verdict}\n}}\n}}\n"
        subprocess.run([*self.inside, "nft", "-f", "-"], input=rules, text=True, check=True)

    def unplug(self, seconds: float) -> None:
        """Takes it off the switch for a while, which neither end is told."""
        ip(f"link set {self.port} nomaster")
        time.sleep(seconds)
        ip(f"link set {self.port} master switch")

    def throttle(self, rate: str | None) -> None:
        """Caps its link each way, behind a queue of 0.2 s, or with None lifts the cap."""
        for inside, device in ((self.inside, "eth0"), ([], self.port)):
            words = f"add dev {device} root tbf rate {rate} burst 128kb latency 200ms" if rate else f"del dev {device} root"
            subprocess.run([*inside, "tc", "qdisc", *words.split()], check=True)

    def limit(self, kind: int, most: int | None) -> None:
        """Lowers one of its server's resource limits, or with None lifts it again."""
        with contextlib.suppress(ProcessLookupError):
            hard = resource.prlimit(self.pid, kind)[1]
            resource.prlimit(self.pid, kind, (hard if most is None else most, hard))

    def damage_spill(self, rng: random.Random) -> None:
        """Overwrites a few bytes in each quarter of a MiB."""
        for name in glob.glob(f"{self.data}/spill/*.segment"):
            with contextlib.suppress(FileNotFoundError), open(name, "r+b", buffering=0) as file:
                for at in range(rng.randrange(1 << 18), os.fstat(file.fileno()).st_size - 4, 1 << 18):
                    os.pwrite(file.fileno(), rng.randbytes(4), at)

    def copy_disk(self) -> None:
        shutil.rmtree(self.old_disk, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self.old_disk], stderr=subprocess.DEVNULL, check=False)

    def wipe(self) -> None:
        shutil.rmtree(self.data)

    def restore_disk(self) -> None:
        self.wipe()
        subprocess.run(["cp", "-a", "--sparse=always", self.old_disk, self.data], check=True)


def ip(*lines: str, inside: Sequence[str] = ()) -> None:
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def enter_private_folder(prefix: str) -> Path:
    """Starts this program again in namespaces of its own, and there moves to a new folder."""
    if os.getpid() != 1:
        spaces = ["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *spaces, *sys.orig_argv])
    folder = Path(tempfile.mkdtemp(prefix=prefix))
    print(f"working in {folder}", flush=True)
    os.chdir(folder)
    return folder


@contextlib.contextmanager
def covered(folder: str, by: str | None = None) -> Iterator[None]:
    """Makes a folder read-only for a while, or puts another in its place."""
    subprocess.run(["mount", "--bind", "-o", "rw" if by else "ro", by or folder, folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


class Cluster:
    def __init__(self, weir: str, folder: str, count: int, pipeline: str, memory: str, spill: str, flags: Sequence[str] = ()) -> None:
        self.weir, self.folder = weir, folder
        os.environ["WEIR_CLUSTER"] = f"{folder}/cluster"
        for part in ("old", "logs"):
            os.mkdir(f"{folder}/{part}")
        ip("link set lo up", "link add name switch up type bridge", "address add 198.18.0.254/24 dev switch")
        self.made = [Node(number, folder) for number in range(count)]
        self.nodes = list(self.made)
        hosts = [f"--host={node.name}={node.address}" for node in self.nodes]
        self.must("init", *hosts, "--pipeline", pipeline, "--memory", memory, "--spill", spill, *flags)
        self.find_disks()
        for node in self.nodes:
            self.start(node)

    def find_disks(self) -> None:
        listed = {node["name"]: node for node in self.status()["nodes"]}
        for node in self.nodes:
            node.data, node.mount = listed[node.name]["data_dir"], listed[node.name]["mount"]

    def command(self, *words: str, timeout: float = 120, inside: Sequence[str] = ()) -> tuple[int | None, str, str]:
        """Returns the exit status, None if it timed out, and what it printed."""
        try:
            done = subprocess.run(
                [*inside, self.weir, *words], capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, check=False
            )
        except subprocess.TimeoutExpired:
            return None, "", f"no answer in {timeout} s"
        return done.returncode, done.stdout, done.stderr

    def must(self, *words: str) -> None:
        status, _, errors = self.command(*words)
        if status != 0:
            raise RuntimeError(f"weir {words[0]}: {errors}")

    def status(self) -> Json:
        status, output, errors = self.command("status", "--json", timeout=30)
        if status != 0:
            raise RuntimeError(f"weir status: {errors}")
        return dict(json.loads(output))

    def start(self, node: Node, *flags: str) -> None:
        node.gone = None
        words = ["node", "--name", node.name, *flags]
        with open(f"{self.folder}/logs/{node.name}.log", "ab") as log:
            node.server = subprocess.Popen([*node.inside, self.weir, *words], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        node.pid, node.pidfd = node.server.pid, os.pidfd_open(node.server.pid)

    def adopt(self) -> None:
        """Learns the processes that `weir up` or a supervisor started."""
        pids = {node["name"]: node["pid"] for node in self.status()["nodes"]}
        for node in self.nodes:
            if pids[node.name]:
                node.pid, node.pidfd = pids[node.name], os.pidfd_open(pids[node.name])

    def kill(self, *nodes: Node) -> None:
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.ended(30)

    def add(self) -> Node:
        node = Node(len(self.made), self.folder)
        self.made.append(node)
        self.must("add", "--host", f"{node.name}={node.address}")
        self.nodes = [*self.nodes, node]
        self.find_disks()
        self.start(node)
        return node

    def mend(self) -> None:
        for node in self.nodes:
            node.deafen([])

    def stop(self) -> None:
        self.kill(*[node for node in self.made if node.pidfd >= 0])
        with open("/proc/self/mounts") as mounts:
            points = [line.split()[1] for line in mounts]
        for point in reversed(points):
            if point.startswith(self.folder + "/"):
                subprocess.run(["timeout", "10", "umount", "--lazy", point], stderr=subprocess.DEVNULL, check=False)
        for node in self.made:
            node.holder.kill()
