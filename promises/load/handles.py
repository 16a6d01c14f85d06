"""Cases of handles that are out of date, and of locks that are lost. judge/handles.py has their rules."""

from functools import partial

from promises.cluster import Node
from promises.load.case import Case
from promises.load.changes import SLICE
from promises.load.round import EXIT, op, until
from promises.record import Json, now


class OldHandle(Case):
    """A task reads a file twice through one handle. In between it changes the file through another, or locks after another task has."""

    def story(self) -> Json | None:
        rng = self.rng
        way = rng.choice(["patch", "map", "rewrite", "lock", "lock"])
        path, lock = f"{self.top}/f{rng.choice(['', '.close', '.exit'])}", f"{self.top}/lock.close"
        if not self.commit(path, 2 * SLICE) or not self.commit(lock, 16):
            return None
        read = op("read", slot=1, how=rng.choice("ppm"), chunk=self.chunk(SLICE), soft=1)
        before = [op("open", slot=1, path=path, flags="r"), *[read] * (rng.random() < 0.7)]
        new = self.write(2 * SLICE, how="M" if way == "map" else "p")
        change = [op("open", path=path, flags="+" if way in ("patch", "map") else "wt"), new, op("close")]
        take = [op("open", slot=2, path=lock, flags="+"), op("lock", slot=2, kind="x", how=rng.choice("fp"))]
        if way == "lock":
            go = now() + 0.4
            self.together(
                (self.act, "reader", [*before, until(go + 0.8), *take, read, EXIT], None, "witness"),
                (self.act, "changer", [until(go), *take, *change, EXIT]),
            )
        else:
            self.act("reader", [*before, *change, read, EXIT], step="witness")
        return {"path": path, "way": way, "write": new}


class LostLock(Case):
    """Programs outside `weir run` rest under locks while their node is lost. Others take the locks and write, and then they, or their children, do."""

    def begin(self, node: Node, rest: float) -> None:
        self.top, self.began = self.folder(), now()
        self.make(self.top)
        self.writes: Json = {}
        self.holders = []
        for index, (kind, child) in enumerate([("x", False), ("x", True), ("s", True)]):
            path = f"{self.top}/{index}.close"
            self.retry(partial(self.commit, f"{path}.lock", 16))
            ops = [*self.take(path, kind), *[op("detach", ms=0)] * child, until(now() + rest), *self.whole(path, self.write()), EXIT]
            self.holders.append(self.world.thread(self.hold, path, ops, node))
            self.writes[path] = self.write()

    def hold(self, path: str, ops: list[Json], node: Node) -> None:
        self.act("holder", ops, node, local=node.mount, guards=path)

    @staticmethod
    def take(path: str, kind: str) -> list[Json]:
        return [op("open", slot=1, path=f"{path}.lock", flags="r"), op("lock", slot=1, kind=kind, how="f")]

    def take_over(self, node: Node) -> None:
        def write(path: str) -> None:
            self.act("successor", [*self.take(path, "x"), *self.whole(path, self.writes[path]), EXIT], node, guards=path)

        self.holders += [self.world.thread(write, path) for path in self.writes]

    def end(self) -> None:
        for holder in self.holders:
            holder.join()
        for path in self.writes:
            self.witness("after", path)
        self.conclude(self.began, {"writes": self.writes})
        self.remove(self.top)
