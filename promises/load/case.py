"""Cases: short stories about a few files, each with a rule of its own in judge/.

Every task and command of a case is recorded with the case's number and its role in the story.
"""

import os
import signal
import time
from typing import Any

from promises.cluster import Node
from promises.load.round import EXIT, Round, op, succeeded
from promises.load.rules import KIB
from promises.record import Json, now


class Case(Round):
    def play(self) -> None:
        self.top = self.folder()
        if self.make(self.top):
            began = now()
            if facts := self.story():
                self.conclude(began, facts)
        self.remove(self.top)
        time.sleep(0.3)

    def folder(self) -> str:
        return f"case/{self.number}"

    def story(self) -> Json | None:
        """Returns what the rule needs to know, or None if a fault kept the story from starting."""
        raise NotImplementedError

    def conclude(self, began: float, facts: Json) -> None:
        self.world.note("case", kind=type(self).__name__, case=self.number, t0=began, t1=now(), **facts)

    def act(self, role: str, ops: list[Json], node: Node | None = None, step: str = "actor", **tags: Any) -> Json:
        return self.run(step, ops, node=node, case=self.number, role=role, **tags)

    def witness(self, role: str, path: str, **keys: Any) -> Json:
        """Reads a file whole, in a step that may be given errors."""
        return self.act(role, [self.get(path, ways="rpvsf", soft=1, **keys), op("stat", path=path, soft=1), EXIT], step="witness")

    def order(self, role: str, *words: str) -> Json:
        return self.command(*words, case=self.number, role=role)

    def salvaged(self, role: str, *words: str) -> None:
        """Reads what `weir salvage` copies out."""
        name = f"salvaged{next(self.world.ids)}"
        if succeeded(self.order("salvage", "salvage", *words, f"{self.world.folder}/{name}")):
            self.act(role, [self.get(name, ways="r")], local=self.world.folder)
            os.unlink(f"{self.world.folder}/{name}")

    def write(self, size: int | None = None, off: int = 0, how: str = "p", **keys: Any) -> Json:
        """A write of new bytes, which their `id` tells from all others."""
        size = size or self.size(256 * KIB)
        return op("write", id=next(self.world.ids), off=off, len=size, chunk=self.chunk(size), how=how, **keys)

    @staticmethod
    def whole(path: str, write: Json) -> list[Json]:
        return [op("open", path=path, flags="wct"), write, op("close")]

    def commit(self, path: str, size: int | None = None) -> Json | None:
        """Returns the write that the file holds."""
        write = self.write(size)
        return write if succeeded(self.act("setup", [*self.whole(path, write), EXIT])) else None

    def doom(self) -> Json:
        return self.rng.choice([op("exit", status=3), op("die", signal=signal.SIGKILL.value)])
