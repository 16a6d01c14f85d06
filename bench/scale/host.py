"""One host's part in a run: its clock, its server's costs, and the tasks that it starts."""

import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Figures = dict[str, Any]

PINGS = 9
LEAD_S = 4.0


@dataclass
class Host:
    index: int
    count: int
    # Gives a host's name from its index, as "gpu%d" does.
    names: str
    port: int
    mount: Path
    out: Path
    run: str
    # The first host's clock, less this one's.
    offset_s: float = 0.0
    round_trip_s: float = 0.0
    # The same on all hosts, and new for each phase.
    seed: int = 0

    @property
    def ingesters(self) -> int:
        """The first two fifths of the hosts write, and the rest read."""
        return self.count * 2 // 5

    @property
    def reader(self) -> int:
        """This host's number among those that read. Negative on one that writes."""
        return self.index - self.ingesters

    @property
    def root(self) -> Path:
        return self.mount / self.run

    def meet(self) -> float:
        """Waits for all hosts, and returns a common start time on this host's clock."""
        if self.index == 0:
            threading.Thread(target=self._keep_time).start()
        for _ in range(600):
            try:
                link = socket.create_connection((self.names % 0, self.port), timeout=300)
                break
            except OSError:
                time.sleep(0.2)
        else:
            raise TimeoutError(f"{self.names % 0} never answered")
        with link:
            self.round_trip_s, self.offset_s = min(ping(link) for _ in range(PINGS))
            start = receive(link)
        self.seed = int(start)
        return start - self.offset_s

    def _keep_time(self) -> None:
        start = [0.0]

        def choose() -> None:
            start[0] = round(time.time() + LEAD_S)

        everyone = threading.Barrier(self.count, action=choose, timeout=240)

        def serve(link: socket.socket) -> None:
            with link:
                for _ in range(PINGS):
                    receive(link)
                    link.sendall(struct.pack("d", time.time()))
                everyone.wait()
                link.sendall(struct.pack("d", start[0]))

        with socket.create_server(("", self.port), backlog=self.count) as server:
            server.settimeout(240)
            for _ in range(self.count):
                threading.Thread(target=serve, args=(server.accept()[0],)).start()

    def task(self, step: str, *command: object) -> "subprocess.Popen[str]":
        words = ["weir", "run", "--step", step, "--", *map(str, command)]
        return subprocess.Popen(words, stdout=subprocess.PIPE, text=True)

    def program(self, step: str, name: str, **options: object) -> "subprocess.Popen[str]":
        """Starts one of programs.py."""
        script = Path(__file__).with_name("programs.py")
        return self.task(step, sys.executable, "-S", script, name, json.dumps(options, default=str))


def ping(link: socket.socket) -> tuple[float, float]:
    sent = time.time()
    link.sendall(struct.pack("d", sent))
    theirs, now = receive(link), time.time()
    return now - sent, theirs - (sent + now) / 2


def receive(link: socket.socket) -> float:
    return float(struct.unpack("d", link.recv(8, socket.MSG_WAITALL))[0])


def gather(tasks: list["subprocess.Popen[str]"]) -> Figures:
    """Waits for the tasks, and joins the lists of figures that they print."""
    figures: Figures = {"failed_tasks": [0]}
    for task in tasks:
        for line in task.communicate()[0].splitlines():
            for name, values in json.loads(line).items():
                figures.setdefault(name, []).extend(values)
        figures["failed_tasks"][0] += task.returncode != 0
    return figures


def server_folder() -> Path:
    """The folder in /proc of this host's one server."""
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_bytes().split(b"\0")
        except OSError:
            continue
        if words[0].endswith(b"weir") and b"node" in words:
            return folder
    raise LookupError("no server runs on this host")


def server_costs(server: Path) -> dict[str, float]:
    """CPU time and traffic so far. The traffic is all that this host's TCP has sent."""
    cpu_ns = sum(int(path.read_text().split()[0]) for path in server.glob("task/*/schedstat"))
    lines = [line.split() for line in Path("/proc/net/netstat").read_text().splitlines()]
    counters = {name: value for n, v in zip(lines[::2], lines[1::2]) for name, value in zip(n, v)}
    segments = float(counters["TCPOrigDataSent"])
    return {"at": time.time(), "cpu_s": cpu_ns / 1e9, "segments": segments}


def server_rates(label: str, start: float, seconds: float) -> Figures:
    """What the server costs over a span."""
    server = server_folder()
    time.sleep(max(0.0, start - time.time()))
    before = server_costs(server)
    time.sleep(seconds)
    after = server_costs(server)
    span = after["at"] - before["at"]
    sockets = sum(os.path.exists(fd) and fd.is_socket() for fd in (server / "fd").iterdir())
    return {
        f"{label}: server's % of a core": [100 * (after["cpu_s"] - before["cpu_s"]) / span],
        f"{label}: segments sent a second": [(after["segments"] - before["segments"]) / span],
        f"{label}: sockets": [sockets],
        f"{label}: resident MiB": [int((server / "statm").read_text().split()[1]) / 256],
    }
