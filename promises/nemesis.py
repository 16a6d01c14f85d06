"""The faults, one after another, each followed by a wait for a healthy cluster.

An episode's record says what the documents let it cost:
  victims      nodes whose own programs may get errors
  slowed       nodes whose own programs may wait, but get no errors
  stall        the longest that a call may take on any other node, or None for no limit
  told         how soon a reader that is blocked on the victim's growing file must get its error
  may_lose     whether committed files may be lost for good; `safe_before` spares older ones
  may_hide     whether committed files may give EIO while it lasts
  spares       the endings of the names to which neither of those applies
"""

import os
import random
import signal
import time
from collections.abc import Callable, Sequence
from typing import Any

from promises.cluster import Node
from promises.load.round import Round, World
from promises.load.rules import LEAST_SHARE
from promises.record import Json, now

STALL = 5  # Promise 32
RETIRING = 10 + 5  # Where a call may have to wait until a node is retired.
TOLD_OF_CRASH, TOLD_OF_SILENCE = 1 + 1, 11 + 1  # docs/testing.md, and a second for a busy machine.
HEALTHY_WITHIN = 90
FULL_FOR = 45  # How long a full node may stall its writers while others have room. It is twice the longest fault.


class Nemesis:
    def __init__(self, world: World) -> None:
        self.world, self.cluster = world, world.cluster
        self.rng = random.Random(f"{world.seed}/faults")
        self.began = now()
        self.episode: Json = {}
        self.full_since: dict[str, float] = {}

    def run(self, seconds: float | None, kinds: Sequence[str]) -> None:
        """Goes on for `seconds`, or else through each kind once."""
        deadline, deck = now() + (seconds or 0), self.rng.sample(kinds, len(kinds))
        while now() < deadline or deck and not seconds:
            deck = deck or self.rng.sample(kinds, len(kinds))
            if not self.inject(deck.pop()):
                return

    def watch(self) -> None:
        """Notes what `weir status` says, the servers' memory, and the nodes whose writers are stalled."""
        while True:
            began = now()
            status = self.cluster.status()
            listed = [node["name"] for node in status["nodes"]]
            self.world.note(
                "status",
                t0=began,
                t1=now(),
                healthy=status["healthy"],
                files=status["files"],
                level=(status.get("level") or {}).get("cluster"),
                gone=[node.name for node in self.cluster.nodes if node.name in listed and (node.gone or began) < began],
                memory={node.name: node.peak_memory() for node in self.cluster.nodes},
            )
            used = {
                node["name"]: (node["kept_memory_bytes"] + node["spill_bytes"]) / (node["memory_limit_bytes"] + node["spill_limit_bytes"])
                for node in status["nodes"]
                if node.get("memory_limit_bytes")
            }
            stalled = [node for node in status["nodes"] if node.get("stalled_writers")]
            for node in stalled:
                self.world.note("full", t0=began, t1=now(), node=node["name"], used=used[node["name"]], disk_bound=node["disk_bound"])
            full = [node["name"] for node in stalled if used[node["name"]] > LEAST_SHARE and self.episode.get("kind") != "fill"]
            self.full_since = {name: self.full_since.get(name, began) for name in full}
            for name, since in self.full_since.items():
                if began - since > FULL_FOR and not self.world.too_full:
                    self.world.note("stuck_full", t0=since, t1=now(), node=name, used=used)
                    self.world.too_full = True
            if self.world.ending:
                return
            time.sleep(1)

    def watch_disk(self) -> None:
        """Notes when the disk under the servers is itself slow to sync."""
        with open(f"{self.world.folder}/probe", "wb", buffering=0) as file:
            while not self.world.ending:
                began = now()
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.fdatasync(file.fileno())
                if now() - began > 0.25:
                    self.world.note("slow_disk", t0=began, t1=now())
                time.sleep(0.25)

    def await_room(self) -> None:
        """No new fault comes while a node is full, since one might empty it, or keep weir from doing so."""
        deadline = now() + 2 * FULL_FOR
        while self.full_since and now() < deadline:
            time.sleep(0.2)

    def inject(self, kind: str) -> bool:
        self.episode = {"kind": kind, "victims": [], "slowed": [], "stall": STALL, "t0": now()}
        getattr(self, "fault_" + kind)()
        self.episode.setdefault("lifted", now())
        healthy = self.await_healthy()
        self.world.shunned = set()
        self.world.note("fault", **self.episode, t1=now())
        print(
            f"{kind} {' '.join(self.episode['victims'] + self.episode['slowed'])}: lifted after "
            f"{self.episode['lifted'] - self.episode['t0']:.1f} s, healthy {now() - self.episode['lifted']:.1f} s later",
            flush=True,
        )
        if healthy:
            Round(self.world, f"audit/{now()}").audit(self.world.archive[::4] if self.world.archive else [])
            time.sleep(self.rng.uniform(0.5, 2.5))
            self.await_room()
        return bool(healthy and self.await_spare())

    def await_status(self, wanted: Callable[[Json], object], what: str, within: float = HEALTHY_WITHIN) -> Json | None:
        deadline = now() + within
        while not wanted(status := self.cluster.status()):
            if now() > deadline:
                self.world.note("unhealthy", t=now(), what=what, after=self.episode.get("kind"), status=status)
                return None
            time.sleep(0.1)
        return status

    def await_healthy(self) -> Json | None:
        def is_healthy(status: Json) -> bool:
            if self.episode.get("may_lose"):
                self.give_up_lost_results(status)
            return bool(status["healthy"])

        return self.await_status(is_healthy, "healthy")

    def give_up_lost_results(self, status: Json) -> None:
        """A result that was lost before it was saved counts as lost even when deleted, until the operator gives it up."""
        for path, deleted, _ in (name.partition(" (deleted") for name in status["lost_paths"]):
            if deleted:
                self.world.note("lost_result", t=now(), path=path)
                self.command("rm", path, must=False)

    def await_spare(self) -> Json | None:
        """It is `under_replicated`, not `healthy`, that says when another node may be lost."""
        return self.await_status(lambda status: status["healthy"] and not status["files"]["under_replicated"], "able to lose a node")

    def choose(self, count: int = 1) -> list[Node]:
        """Nodes to break, of which the first is often a leader of the catalog."""
        groups = self.cluster.status()["catalog"]["groups"]
        nodes = self.rng.sample(self.cluster.nodes, len(self.cluster.nodes))
        group = self.rng.choice([groups[0], self.rng.choice(groups), None])
        if group and group["nodes"]:
            nodes.sort(key=lambda node: node.name != group["nodes"][0])
        self.episode["leaders"] = {group["name"]: group["nodes"][:1] for group in groups}
        self.episode["t0"] = now()
        return nodes[:count]

    def hurt(self, nodes: Sequence[Node], role: str = "victims", **costs: Any) -> None:
        self.episode[role] += [node.name for node in nodes if node.name not in self.episode[role]]
        self.episode.update(costs)
        self.world.shunned = self.world.shunned | {node.name for node in nodes}

    def sleep(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))

    def others(self, *nodes: Node) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def crash(self, node: Node, then: Callable[[Node], object] = lambda node: None) -> None:
        self.hurt([node], told=TOLD_OF_CRASH)
        self.cluster.kill(node)
        self.episode["struck"] = now()
        then(node)
        self.sleep(0, self.rng.choice([0.1, 4, 8]))
        self.cluster.start(node)

    def cut(self, senders: Sequence[Node], receivers: Sequence[Node], least: float, most: float, both: bool = True) -> None:
        for node in receivers:
            node.deafen(senders)
        for node in senders if both else []:
            node.deafen(receivers)
        self.sleep(least, most)
        self.cluster.mend()

    def freeze(self, node: Node, least: float, most: float) -> None:
        node.signal(signal.SIGSTOP)
        self.sleep(least, most)
        node.signal(signal.SIGCONT)

    def limp(self, node: Node, seconds: float) -> None:
        """Lets a server run for a tenth of the time."""
        end = now() + seconds
        while now() < end:
            node.signal(signal.SIGSTOP)
            time.sleep(0.09)
            node.signal(signal.SIGCONT)
            time.sleep(0.01)

    def command(self, *words: str, inside: Sequence[str] = (), must: bool = True) -> bool:
        began = now()
        status, _, errors = self.cluster.command(*words, timeout=150, inside=inside)
        self.world.note("command", words=words, t0=began, t1=now(), rc=status, stderr=errors[-600:], must=must)
        return status == 0

    def drain(self, node: Node, must: bool = True) -> None:
        if self.command("drain", node.name, must=must):
            self.cluster.nodes = self.others(node)

    def grow(self) -> None:
        self.hurt([self.cluster.add()])
        self.await_spare()
        self.world.shunned = set()
