"""Cases of what a crash must leave whole, or must name. judge/crashes.py has their rules."""

import time

from promises.cluster import Node
from promises.load.case import Case
from promises.load.nights import FREED_WITHIN
from promises.load.round import EXIT, op, succeeded, until
from promises.load.rules import KIB
from promises.record import Json, now

ROWS = 60


class Rows(Case):
    """A task of a step that retries clean appends a row to each of many files. If none has committed, its retry does the same."""

    def story(self) -> Json | None:
        time.sleep(1)
        return self.tally(self.node(), None, [self.rng.choice([EXIT, EXIT, self.doom()])])

    def stage(self, node: Node, other: Node, exit_at: float) -> None:
        """Plays it once, for a fault that strikes the task's node at about its end."""
        self.top, began = self.folder(), now()
        if self.make(self.top):
            self.conclude(began, self.tally(node, other, [until(exit_at), EXIT]))
        self.remove(self.top)

    def tally(self, node: Node, other: Node | None, ending: list[Json]) -> Json:
        paths, rows = [f"{self.top}/{index}.exit" for index in range(ROWS)], {}

        def append(role: str, node: Node | None, ending: list[Json]) -> Json:
            rows[role] = self.write(self.size(KIB), how="w")
            ops = [each for path in paths for each in (op("open", path=path, flags="wca"), rows[role], op("close"))]
            return self.act(role, [*ops, *ending], node, "tallier", label=self.top)

        def look(role: str) -> list[Json]:
            return list(self.act(role, [*(self.get(path, soft=1) for path in paths), EXIT], other, "witness")["ops"][:-1])

        append("first", node, ending)
        if all(read.get("err") for read in look("after")) and succeeded(append("retry", other, [EXIT])):
            look("retried")
        return {"rows": rows}


class Heir(Case):
    """An input on disk is freed just before every node crashes: by its output's task, by a second reader, or by a later step's file."""

    def begin(self, way: str) -> None:
        self.top, self.began, self.way = self.folder(), now(), way
        kept, made = {"its reader": ("grain", "flour"), "a second reader": ("ore", "metal"), "a later step": ("raw", "close")}[way]
        self.input, self.output, self.made = f"{self.top}/f.{kept}", f"{self.top}/f.{made}", self.write()
        self.is_freed = self.make(self.top) and bool(self.commit(self.input)) and self.use() and self.await_freeing()

    def use(self) -> bool:
        sync, read = [op("open", path=self.input, flags="r"), op("fsync"), op("close")], self.get(self.input)
        half, make = f"{self.top}/half.exit", self.whole(self.output, self.made)
        tasks = {
            "its reader": [("miller", [*sync, read, *make])],
            "a second reader": [("smelter", [read, *make]), ("skimmer", [*sync, read])],
            "a later step": [("actor", [*sync, read, *self.whole(half, self.write())]), ("actor", [self.get(half), *make])],
        }[self.way]
        return all(succeeded(self.act("user", [*ops, EXIT], step=step)) for step, ops in tasks)

    def await_freeing(self) -> bool:
        deadline = now() + FREED_WITHIN
        while now() < deadline:
            if self.witness("freed", self.input)["ops"][0].get("err"):
                return True
        return False

    def end(self) -> None:
        self.epoch = self.world.epoch
        if self.is_freed:
            self.witness("after", self.output)
        self.conclude(self.began, {"way": self.way, "path": self.input, "write": self.made})
        self.remove(self.top)


class Owed(Case):
    """A store commits while `save_to` takes nothing, and every node crashes. It is read and removed, and status must then name it."""

    def folder(self) -> str:
        return f"sets/{self.number}"

    def begin(self) -> None:
        self.top, self.began = self.folder(), now()
        self.store = f"{self.top}/a.ms"
        self.members = [f"{self.store}/{name}" for name in "abc"]
        ops = [op("mkdir", path=self.store), *(each for path in self.members for each in self.whole(path, self.write())), EXIT]
        self.is_made = self.make(self.top) and succeeded(self.act("maker", ops, step="setter", label=self.store))

    def end(self) -> None:
        self.epoch = self.world.epoch
        if self.is_made:
            self.act("after", [*(self.get(path, soft=1) for path in self.members), EXIT], step="witness")
            self.conclude(self.began, {"path": self.store})
        self.remove(self.top)
