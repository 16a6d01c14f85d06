"""Scenarios of files that must last: in memory, on the disks, and under save_to."""

import os
import time
from functools import partial

from promises.cluster import Node
from promises.load.round import EXIT, Round, World, op, succeeded
from promises.load.rules import KIB, MIB
from promises.record import now

OLD = 100  # Seconds after which a file must be on disk, and a few more.


class Archive(Round):
    """Committed files, more than memory holds, that live through many faults and are read unevenly.

    If repairs pile them on one node and its writers stay stalled, that breaks the rule `room`. They are then deleted, so that the run can go on.
    """

    def play(self) -> None:
        top = f"archive/{self.number}"
        self.paths = [f"{top}/{index}" for index in range(60)]
        if self.make(top):
            self.together(*[(self.fill, self.paths[part::3]) for part in range(3)])
            self.world.archive = self.paths
            self.together(*[(self.browse,)] * 3)
            self.world.archive = []
            self.audit(self.paths, top)
        self.world.note("removing", t=now(), top=top)
        self.remove(top)
        self.world.too_full = False

    def fill(self, paths: list[str]) -> None:
        for path in paths:
            self.put("archive", path, size=16 * self.rng.randint(1, 9 * MIB // 16), doom=0)

    def browse(self) -> None:
        while not self.over and not self.world.ending and not self.world.too_full:
            self.run("browse", self.reader([self.get(self.zipf(self.paths), 9 * MIB, "rrpvsm", soft=1) for _ in range(2)]))
            time.sleep(0.2)


class Trickle(Round):
    """Small writes and reads of the archive on one node, which wait for no other task and so time that node."""

    def node(self) -> Node:
        return self.own_node()

    def play(self) -> None:
        top = f"trickle/{self.number}"
        paths = [f"{top}/{index}" for index in range(25)]
        if self.make(top):
            for path in paths:
                if not self.world.ending:
                    self.put("trickle", path, size=self.size(256 * KIB), doom=0)
                    archive = self.world.archive
                    if archive and not self.over:
                        self.run("browse", self.reader([self.get(self.zipf(archive), 9 * MIB, soft=1)]))
                    time.sleep(0.25)
            self.audit(paths, top)
        self.remove(top)


class Results(Round):
    """Files under save_to are rewritten, and deleted or renamed by other tasks, at once. Their copies are read when the run ends."""

    def play(self) -> None:
        rule = self.rng.choice(["exit", "close"])
        top = f"out/{self.number}{'c' * (rule == 'close')}"
        if self.make(top):
            for turn in range(10):
                if not self.over and not self.world.ending:
                    self.turn(f"{top}/{turn}", rule)
                    time.sleep(0.3)
        self.remove(top)

    def turn(self, path: str, rule: str) -> None:
        way, name = self.rng.choice([rule, rule, {"exit": "renamed", "close": "rename"}[rule]]), path
        if not all(self.put("result", path, rule=way, size=self.size(MIB)) for _ in range(self.rng.choice([1, 1, 3]))):
            return
        then = self.rng.choice(["delete", "delete", "rename", "wait", "nothing"])
        if then == "delete":
            self.run("tidy", [op("unlink", path=path), EXIT], self.unlinks([path]))
        elif then == "rename":
            if self.run("tidy", [op("rename", path=path, to=f"{path}.moved"), EXIT], self.unlinks([path]))["rc"] != 0:
                return
            name += ".moved"
        elif then == "wait" and self.command("wait", path, "--timeout", "60s", "--saved")["rc"] == 0:
            self.run("saved", [self.get(path, ways="r", soft=1)], local=self.world.saved, final=True)
        self.world.results.append((name, path))


def inspect_results(world: World) -> None:
    last = Round(world, "results")
    if last.command("wait", "--saved", "--timeout", "60s")["rc"] != 0:
        time.sleep(10)  # It has told of a result that was lost, and the others may be on their way.
    for name, path in world.results:
        last.run("saved", [last.get(name, ways="r", soft=1, known_as=path)], local=world.saved, final=True)
    names = [os.path.relpath(f"{folder}/{name}", world.saved) for folder, _, files in os.walk(world.saved) for name in files]
    world.note("left_over", t=now(), names=[name for name in names if os.path.basename(name).startswith(".")])


class Vault(Round):
    """Small files that are kept for the whole run, some synced and some rewritten when old. All are read after each crash of all nodes."""

    over = False

    def play(self) -> None:
        top = f"vault/{self.number}"
        self.written: dict[str, float] = {}
        self.make(top)
        while not self.world.ending:
            old = [path for path, t in self.written.items() if t < now() - OLD]
            path = self.rng.choice(old) if old and self.rng.random() < 0.3 else f"{top}/{next(self.world.ids)}"
            if self.put("vault", path, rule=self.rng.choice(["close", "rename"]), size=self.size(256 * KIB), doom=0):
                self.written[path] = now()
            if self.epoch != self.world.epoch:
                self.epoch = self.world.epoch
                self.take_stock()
            time.sleep(0.7)
        self.take_stock()
        self.remove(top)

    def take_stock(self) -> None:
        def attempt() -> bool:
            task = self.run("audit", [*(self.get(path, soft=1) for path in self.written), EXIT])
            lost[:] = [each["path"] for each in task["ops"] if each.get("err")]
            return succeeded(task)

        def remove(path: str) -> bool:
            return succeeded(self.run("setup", [op("rmtree", path=path), EXIT], self.unlinks([path])))

        lost: list[str] = []
        self.retry(attempt)
        for path in lost:  # They would keep the cluster from being healthy.
            self.retry(partial(remove, path))
            self.written.pop(path, None)
