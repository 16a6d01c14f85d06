"""Cases of files that are edited, shared, refused a write, looked at or locked. judge/changes.py has their rules."""

import glob

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded, until
from promises.load.rules import CASE_BYTES, KIB
from promises.record import Json, now

SLICE = 16 * KIB


class Edit(Case):
    """A task appends to a committed file, or renames it over another, or both, and fails. Others then try to patch and to restore it."""

    def story(self) -> Json | None:
        rng = self.rng
        way = rng.choice(["edit", "edit", "edit and rename", "rename"])
        path = f"{self.top}/a.close" if way == "rename" else f"{self.top}/a{rng.choice(['', '.exit'])}"
        other, old = f"{self.top}/b.exit", self.commit(path)
        if not old or way != "edit" and not self.commit(other):
            return None
        self.witness("before", path)
        edit = [op("open", path=path, flags="wa"), self.write(off=old["len"], how="w"), op("close")] * (way != "rename")
        editor = self.act("editor", [*edit, *[op("rename", path=path, to=other)] * (way != "edit"), self.doom()])
        if way != "edit":
            for name in (path, other):
                self.witness("found", name)
                self.salvaged("found", name)
            self.salvaged("found", "--partial", other)
            return {"path": path, "old": old, "way": way}
        if editor["ops"][1].get("err") != 0 or "failed" not in self.order("wait", "wait", path, "--timeout", "30s")["stderr"]:
            return None
        self.witness("failed", path)
        explained = self.world.cluster.command("why", path)
        self.salvaged("found", path)
        self.act("sizer", [op("open", path=path, flags="+"), op("fstat"), EXIT])
        self.act("patcher", [op("open", path=path, flags="+"), self.write(16), op("close"), EXIT])
        self.witness("failed", path)
        self.order("restore", "salvage", "--restore", path)
        self.witness("after", path)
        return {"path": path, "old": old, "way": way, "why": explained, "logged": self.is_logged(path)}

    def is_logged(self, path: str) -> bool:
        for name in glob.glob(f"{self.world.folder}/logs/*.log") + glob.glob(f"{self.world.folder}/cluster/logs/*"):
            with open(name, "rb") as log:
                log.seek(max(0, log.seek(0, 2) - 2048 * KIB))
                if path.encode() in log.read():
                    return True
        return False


class Slices(Case):
    """Tasks of one step each write their own part of one file, with no lock. One of them may fail, and is run again."""

    def story(self) -> Json | None:
        rng = self.rng
        path, way = f"{self.top}/all{rng.choice(['', '.close'])}", rng.choice(["pwrite", "fallocate", "map"])
        if not self.commit(path, 3 * SLICE if way != "fallocate" else 16):
            return None
        nodes = self.nodes(3) if rng.random() < 0.3 else self.nodes(1) * 3
        go, doomed = until(now() + 0.2), rng.choice([None, None, 0, 1, 2])

        def fill(index: int, node: Node) -> None:
            write = self.write(SLICE, index * SLICE, "M" if way == "map" else "p")
            ops = [go, op("open", path=path, flags="+"), op("sleep", ms=rng.choice([0, 30, 100]))]
            ops += [*[op("fallocate", off=write["off"], len=SLICE)] * (way == "fallocate"), write, op("sleep", ms=rng.choice([0, 60]))]
            if index == doomed:
                self.act("doomed", [*ops, self.doom()], node, label=f"{path}-{index}")
            self.act("filler", [*ops, op("close"), EXIT], node, label=f"{path}-{index}")

        self.together(*[(fill, index, node) for index, node in enumerate(nodes)])
        self.witness("after", path, holes=1)
        return {"path": path, "way": way}


class Refusal(Case):
    """A writer rewrites a stream, leaves a hole, or writes past its rule's size. It ignores errors, and exits 0."""

    def story(self) -> Json | None:
        way, suffix = self.rng.choice([("rewrite", "stream"), ("hole", "stream"), ("excess", "bytes"), ("plain hole", "exit")])
        path, first = f"{self.top}/f.{suffix}", self.write(8 * KIB)
        second = self.write(4 * KIB, {"rewrite": 0, "excess": CASE_BYTES}.get(way, 32 * KIB), soft=1)
        self.act("writer", [op("open", path=path, flags="wct"), first, second, op("close", soft=1), EXIT])
        self.witness("after", path, holes=1)
        return {"path": path, "way": way}


class Glimpse(Case):
    """A task of the writing step, and a program outside `weir run`, ask the size of a growing file that has bytes."""

    def story(self) -> Json | None:
        path, write, look = f"{self.top}/f.exit", self.write(), now() + 3
        ops, node = [until(look), op("stat", path=path, soft=1), EXIT], self.node()
        self.together(
            (self.act, "writer", [op("open", path=path, flags="wct"), write, op("fsync"), op("close"), until(look + 0.5), EXIT]),
            (self.act, "looker", ops),
            (lambda: self.act("looker", ops, node, local=node.mount),),
        )
        return {"path": path, "size": write["len"]}


class FolderLock(Case):
    """Tasks on different nodes take `flock` on one directory, and list it."""

    def story(self) -> Json | None:
        ops = [
            until(now() + 0.2),
            op("open", path=self.top, flags="r"),
            op("lock", kind="x", how="f"),
            op("list", path=self.top),
            op("sleep", ms=150),
            op("close"),
            EXIT,
        ]
        self.together(*[(self.act, "holder", ops, node) for node in self.nodes(2)])
        return {"path": self.top}


class Scratch(Case):
    """A task patches its own file and reads it back, perhaps after it has removed the name."""

    def story(self) -> Json | None:
        path, first = f"{self.top}/f{self.rng.choice(['', '.close', '.exit'])}", self.write(3 * SLICE)
        patch, read = self.write(SLICE, SLICE), op("read", how=self.rng.choice("pvm"), chunk=self.chunk(SLICE))
        ops = [*self.whole(path, first), op("open", path=path, flags="+"), *[op("unlink", path=path)] * (self.rng.random() < 0.7)]
        self.act("writer", [*ops, patch, read, op("close"), EXIT])
        return {"path": path, "runs": [[write["id"], at * SLICE, (at + 1) * SLICE] for at, write in enumerate([first, patch, first])]}


class Remains(Case):
    """A writer syncs a part of its file and dies, perhaps after it has given the file its full size. `weir accept` commits what survives."""

    def story(self) -> Json | None:
        suffix, write = self.rng.choice(["close", "exit", "stream", "bytes"]), self.write(self.size(CASE_BYTES // 2))
        path, sized = f"{self.top}/f.{suffix}", suffix == "bytes" and self.rng.random() < 0.7
        ops = [op("open", path=path, flags="wct"), *[op("fallocate", off=0, len=CASE_BYTES)] * sized, write, op("fsync"), self.doom()]
        if self.act("writer", ops)["ops"][-2].get("err") != 0:
            return None
        self.order("wait", "wait", path, "--timeout", "30s")
        if succeeded(self.order("accept", "accept", path)):
            self.witness("after", path)
        return {"path": path, "write": write}
