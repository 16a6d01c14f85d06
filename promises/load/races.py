"""Scenarios of tasks that race for a name, of slow streams, and of crowds."""

import errno
import time
from collections.abc import Callable, Sequence
from typing import Any

from promises.cluster import Node
from promises.load.round import EXIT, Round, Script, op, until
from promises.load.rules import KIB
from promises.record import Json, now

CROWD = 300


class Race(Round):
    """Writers are let into a new folder together, from different nodes."""

    def play(self) -> None:
        self.top = f"race/{self.number}"
        if self.make(self.top):
            for turn in range(20):
                if not self.over and not self.world.ending:
                    self.dir, self.go = f"{self.top}/{turn}", until(now() + 0.15)
                    self.rng.choice([self.apart, self.apart, self.one_name, self.exclusive, self.appending, self.claim, self.claim])()
        self.remove(self.top)

    def name(self, stem: int | str, kinds: Sequence[str] = ("close", "exit", "stream")) -> str:
        return f"{self.dir}/{stem}.{self.rng.choice(kinds)}"

    def recorder(self, path: str, before: list[Json], doom: float = 0) -> Script:
        kind = path.rpartition(".")[2]
        ops, gens = self.writer(
            path,
            "exit" if kind == "exit" else "close",
            self.size(128 * KIB),
            pause=self.rng.choice([0, 40]),
            stream=["use"] * (kind == "stream"),
            doom=doom,
            calm=True,
        )
        return self.after(before, ops, gens)

    def each(self, count: int, work: Callable[..., object]) -> None:
        self.together(*[(work, index, node) for index, node in enumerate(self.nodes(count))])

    def apart(self) -> None:
        """Each writes a file of its own, for which a reader is already waiting."""
        paths = [self.name(index) for index in range(3)]

        def write(path: str) -> None:
            self.retry(lambda: self.run("rec", *self.recorder(path, [self.go, op("mkdir", path=self.dir)], 0.05), timed=True)["rc"] == 0)

        self.together(*[(write, path) for path in paths], (self.run, "use", self.reader([self.get(paths[0])])))
        self.audit(paths, self.dir)

    def one_name(self) -> None:
        """Both create one name with O_TRUNC."""
        path = self.name("same", ["close", "stream"])
        self.each(2, lambda _, node: self.run("rec", *self.recorder(path, [self.go, op("mkdir", path=self.dir)]), node))
        self.audit([path])

    def blind(self, path: str, flags: str, node: Node, **keys: Any) -> None:
        write = op("write", id=next(self.world.ids), off=0, len=self.size(4 * KIB), chunk=4 * KIB, how="w")
        ops = [
            self.go,
            op("sleep", ms=self.rng.choice([0, 0, 30, 200])),
            op("mkdir", path=self.dir),
            op("open", path=path, flags=flags, **keys),
            write,
            op("close"),
            EXIT,
        ]
        self.run("rec", ops, node=node, group=path, race=flags)

    def read_back(self, path: str) -> None:
        self.retry(
            lambda: self.run("audit", [self.get(path, soft=1, loose=1), EXIT], lasting=True, group=path, race="audit")["rc"] == 0, True
        )

    def exclusive(self) -> None:
        path = self.name("first", ["close", "exit"])
        self.each(3, lambda _, node: self.blind(path, "wcx", node, quit=errno.EEXIST))
        self.read_back(path)

    def appending(self) -> None:
        """As `>> log` does."""
        path = self.name("log", ["close", "exit"])
        self.each(3, lambda _, node: self.blind(path, "wca", node))
        self.read_back(path)

    def claim(self) -> None:
        """Whoever makes the folder has the job. It then writes there, does nothing there, or removes it like a lock."""
        way = self.rng.choice(["fill", "idle", "lock"])

        def attempt(index: int, node: Node) -> None:
            ops = [self.go, op("claim", path=self.dir, quit=errno.EEXIST)]
            gens: list[Json] = []
            if way == "fill":
                ops, gens = self.recorder(self.name(index), ops)
            else:
                ops += [op("sleep", ms=100), *[op("rmdir", path=self.dir)] * (way == "lock"), EXIT]
            self.run("rec", ops, gens, node, group=self.dir, claim=way)

        self.each(3, attempt)


class Stream(Round):
    """A slow writer on one node, with a follower blocked on another, so that each lost node has a reader to tell."""

    def play(self) -> None:
        top = f"race/{self.number}"
        if self.make(f"{top}/slow"):
            for turn in range(5):
                if not self.over and not self.world.ending:
                    self.turn(f"{top}/slow/{turn}.stream", self.own_node())
        self.remove(top)

    def turn(self, path: str, home: Node) -> None:
        def write() -> bool:
            task = self.run("rec", *self.writer(path, size=self.size(256 * KIB), pause=2000, stream=["use"], doom=0), home)
            self.salvage(task)
            return task["rc"] == 0 or self.put("rec", path, size=KIB, stream=["use"], doom=0)

        follow = [op("get", path=path, how="r", chunk=256), EXIT]
        self.together((write,), (self.run, "use", follow, (), next(node for node in self.nodes(2) if node is not home)))


class Crowd(Round):
    """Hundreds of tasks on one node each make sure of one folder, and write or rename a file into it."""

    def gather(self, node: Node, later: float) -> float:
        """Starts the tasks, and returns the time at which they will go."""
        self.top, release = f"race/{self.number}", now() + 5 + later
        step, rule = self.rng.choice([("rec", "close"), ("plain", "close"), ("plain", "rename")])
        self.paths = [f"{self.top}/all/{index}.close" for index in range(CROWD)]
        before = [until(release), op("mkdir", path="race"), op("mkdir", path=self.top), op("mkdir", path=f"{self.top}/all")]

        def member(path: str) -> None:
            self.run(step, *self.after(before, *self.writer(path, rule, 4 * KIB, doom=0, calm=True)), node, crowd=True)

        self.members = []
        for path in self.paths:
            self.members.append(self.world.thread(member, path))
            time.sleep(3 / CROWD)
        return release

    def disperse(self) -> None:
        for member in self.members:
            member.join()
        self.audit(self.paths, f"{self.top}/all")
        self.remove(self.top)
