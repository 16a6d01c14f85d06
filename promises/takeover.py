"""Times how soon the attempts of a node that is killed, paused or cut off are running elsewhere.

usage: sudo python3 -m promises.takeover WEIR [--turns 8]

An attempt counts as running once its command has read its whole input. Every other victim leads the root group.
It exits 0 if every output has the right bytes.
"""

import argparse
import fcntl
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from promises.cluster import Cluster, Node, enter_private_folder

SERVERS, SLOTS, CHUNKS = 8, 8, 24
SILENCE = 15
RULES = 'files = [{ path = "raw/*", writer = "ingest", readers = ["calibrate"] }, { path = "cal/*", writer = "calibrate", readers = ["check"] }]'
# It notes its start, and then waits for the gate.
ATTEMPT = 'cat "$1" > /dev/null && echo "$2 $3 $(date +%s.%N)" >> starts && flock -s gate cp "$1" "$WEIR_MOUNT/cal/$2"'


def wait_until(holds: Callable[[], object]) -> None:
    limit = time.monotonic() + 90
    while not holds():
        if time.monotonic() > limit:
            raise TimeoutError
        time.sleep(0.2)


def starts() -> list[list[str]]:
    """Each attempt's chunk, node and time."""
    return [line.split() for line in Path("starts").read_text().splitlines()]


def retirements() -> list[float]:
    logs = "".join(log.read_text() for log in Path("logs").iterdir())
    return [datetime.fromisoformat(at).timestamp() for at in re.findall(r"^(\S+) .* retiring a node", logs, re.MULTILINE)]


class Takeover:
    def __init__(self, weir: str, folder: Path) -> None:
        Path("pipeline.toml").write_text(RULES)
        Path("sky").write_bytes(os.urandom(250_000))
        self.cluster = Cluster(weir, str(folder), SERVERS, "pipeline.toml", "256MiB", "0")
        self.workers: dict[Node, subprocess.Popen[bytes]] = {}

    def run(self, node: Node, step: str, script: str) -> None:
        self.cluster.must("run", "--node", node.name, "--step", step, "--", "sh", "-ec", script)

    def heal(self) -> None:
        wait_until(lambda: (status := self.cluster.status())["healthy"] and not status["files"]["under_replicated"])
        for node in self.cluster.nodes:
            if node not in self.workers or self.workers[node].poll() is not None:
                flags = ["--node", node.name, "--step", "calibrate", "--each", "raw/*", "--slots", str(SLOTS)]
                words = [self.cluster.weir, "work", *flags, "--", "sh", "-c", ATTEMPT, "-", "{}", "{1}", node.name]
                self.workers[node] = subprocess.Popen([*node.inside, *words], stderr=subprocess.DEVNULL)
        time.sleep(2)

    def strike(self, kind: str, node: Node) -> None:
        if kind == "cut":
            node.unplug(SILENCE)
        elif kind == "pause":
            node.signal(signal.SIGSTOP)
            time.sleep(SILENCE)
            node.signal(signal.SIGCONT)
        else:
            self.cluster.kill(node)

    def turn(self, kind: str, number: int) -> None:
        self.heal()
        leader = self.cluster.status()["catalog"]["groups"][0]["nodes"][0]
        nodes = [node for node in self.cluster.nodes if (node.name == leader) == bool(number % 2)]
        node, each = nodes[number % len(nodes)], f"for chunk in $(seq -f {kind}{number}-%g {CHUNKS}); do"
        Path("starts").write_text("")
        with open("gate", "w") as gate:
            fcntl.flock(gate, fcntl.LOCK_EX)
            self.run(node, "ingest", f"mkdir -p $WEIR_MOUNT/raw $WEIR_MOUNT/cal; {each} cp sky $WEIR_MOUNT/raw/$chunk; done")
            wait_until(lambda: len(starts()) == CHUNKS)
            held, struck = sum(start[1] == node.name for start in starts()), time.time()
            fault = threading.Thread(target=self.strike, args=(kind, node))
            fault.start()
            wait_until(lambda: len(starts()) == CHUNKS + held)
        running, lost = max(float(start[2]) for start in starts()), min(at for at in retirements() if at > struck)
        who = "the root's leader" if node.name == leader else "another node"
        print(f"{kind}, {who}, {held} attempts: lost after {lost - struck:.3f} s, running {running - lost:.3f} s later", flush=True)
        fault.join()
        if kind == "kill":
            self.cluster.start(node)
        self.run(next(other for other in self.cluster.nodes if other is not node), "check", f"{each} cmp sky $WEIR_MOUNT/cal/$chunk; done")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m promises.takeover", description=__doc__.splitlines()[0])
    parser.add_argument("weir", type=os.path.abspath, help="the program to time")
    parser.add_argument("--turns", type=int, default=8, help="of each kind of fault")
    args = parser.parse_args()
    folder = enter_private_folder("weir-takeover-")
    takeover = Takeover(args.weir, folder)
    try:
        for number in range(args.turns):
            for kind in ("kill", "pause", "cut"):
                takeover.turn(kind, number)
    finally:
        takeover.cluster.stop()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
