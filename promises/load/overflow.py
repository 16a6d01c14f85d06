"""Cases of files that move to the overflow. judge/overflow.py has their rules."""

import glob
import json
import time

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, World, op, succeeded
from promises.load.rules import AT_LEAST, MIB
from promises.record import Json, now

MOVED_WITHIN = 30  # docs/memory.md says "within seconds".
SWEPT_WITHIN = 45  # It says "20 seconds or so".
SHELF = 24
FLOOD_FILES, FLOOD_BYTES = 7, 48 * MIB  # Together they pass the first step's share of a node.


def moved(world: World, folder: str) -> list[str]:
    """The files of a folder that `weir ls` says are in the overflow."""
    status, output, _ = world.cluster.command("ls", "--json", folder, timeout=20)
    return [row["path"] for row in json.loads(output) if row.get("overflow")] if status == 0 else []


def inspect_overflow(world: World) -> None:
    """Notes the whole files that stay there after everything has been deleted."""
    deadline = now() + SWEPT_WITHIN
    while (names := glob.glob("*/*/shard-*/*", root_dir=world.overflow)) and now() < deadline:
        time.sleep(1)
    world.note("overflow_left", t=now(), names=names)


class Cellar(Case):
    """Late members and failed files move to the overflow, lie there through many faults, and are read or salvaged all along.

    Each turn is a case: one more file is put there, and some older ones are visited.
    """

    def play(self) -> None:
        shelf: list[Json] = []
        while not self.world.ending:
            time.sleep(1)
            if not self.world.overflow:
                continue
            self.number, self.epoch, self.given_up, began = next(self.world.ids), self.world.epoch, False, now()
            new = self.stow()
            shelf += [new] if new and new["moved"] else []
            visited = self.rng.sample(shelf, min(4, len(shelf)))
            self.visit(visited)
            self.conclude(began, {"new": new, "files": visited})
            if len(shelf) > SHELF:  # The first half stay for the whole run.
                self.remove(shelf.pop(self.rng.randrange(SHELF // 2, SHELF))["top"])
        self.number, began = next(self.world.ids), now()
        self.visit(shelf)
        self.conclude(began, {"new": None, "files": shelf})
        if shelf:
            self.remove(*[file["top"] for file in shelf])

    def stow(self) -> Json | None:
        failed, write = self.rng.random() < 0.4, self.write(self.size(6 * MIB))
        top = f"{'case' if failed else 'short'}/{self.number}"
        path = f"{top}/f.close" if failed else f"{top}/{AT_LEAST}.vis"
        file: Json | None = None
        if self.make(top) and (self.fail(path, write) if failed else self.come_late(top, path, write)):
            deadline = now() + MOVED_WITHIN
            while not (has_moved := path in moved(self.world, top)) and now() < deadline and not self.over:
                time.sleep(0.5)
            file = {"top": top, "path": path, "write": write, "failed": failed, "moved": has_moved}
        # Whatever stays on the nodes may be lost in a crash of all, and would keep the cluster from being healthy.
        self.remove(*([f"{top}/{index}.vis" for index in range(AT_LEAST)] if file and file["moved"] else [top]))
        return file

    def fail(self, path: str, write: Json) -> bool:
        task = self.act("writer", [op("open", path=path, flags="wct"), write, op("fsync"), self.doom()])
        return bool(task["ops"][2].get("err") == 0)

    def come_late(self, top: str, path: str, write: Json) -> bool:
        others = [each for index in range(AT_LEAST) for each in self.whole(f"{top}/{index}.vis", self.write(16))]
        return (
            succeeded(self.act("writer", [*others, EXIT], step="beam"))
            and succeeded(self.act("imager", [op("list", path=top), EXIT], step="imager"))
            and succeeded(self.act("writer", [*self.whole(path, write), EXIT], step="beam"))
        )

    def visit(self, files: list[Json]) -> None:
        for file in files:
            if file["failed"]:
                self.salvaged(file["path"], "--partial", file["path"])
            else:
                self.act(file["path"], [self.get(file["path"], 6 * MIB, "rpvsmf", soft=1), EXIT], step="witness")


class Flood(Case):
    """One task writes more than its node holds before any of it commits, so parts must move. A fault comes meanwhile or just after."""

    def begin(self, node: Node) -> None:
        self.top, self.began = self.folder(), now()
        self.make(self.top)
        self.writes = {f"{self.top}/{index}.exit": self.write(FLOOD_BYTES) for index in range(FLOOD_FILES)}
        self.act("writer", [*(each for path, write in self.writes.items() for each in self.whole(path, write)), EXIT], node)
        time.sleep(self.rng.uniform(0, 3))
        self.moved = moved(self.world, self.top)

    def end(self, crash_of_all: bool = False) -> None:
        """Every node must be sound again."""
        self.epoch = self.world.epoch
        for path in self.writes:
            self.act("after", [self.get(path, FLOOD_BYTES, "rpv", soft=1), EXIT], step="witness")
        self.conclude(self.began, {"writes": self.writes, "safe": self.moved if crash_of_all else list(self.writes)})
        self.remove(self.top)
