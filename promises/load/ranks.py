"""The case of `weir run --join`. judge/ranks.py has its rule."""

import os
import time

from promises.load.case import Case
from promises.load.round import EXIT, op
from promises.record import Json


class Ranks(Case):
    """A task writes a file under "exit", three ranks each write one under "close", and it reads theirs. Others read all four.

    The task or a rank may fail, or a rank may outlast it. Last, one more rank asks to join.
    """

    def story(self) -> Json | None:
        way = self.rng.choice(["sound", "sound", "sound", "rank fails", "rank outlasts", "task fails"])
        writes = {f"{self.top}/{name}": self.write() for name in ("own.exit", "1.plane", "2.plane", "3.plane")}
        own, odd, *others = writes
        baton = f"{self.world.folder}/task{self.number}"
        ops = [*self.whole(own, writes[own]), op("launch", file=baton), *map(self.get, others), op("sleep", ms=400)]
        lead = self.world.thread(self.act, "lead", [*ops, self.doom() if way == "task fails" else EXIT], None, "ranked")
        while lead.is_alive() and not os.path.islink(baton):
            time.sleep(0.01)
        if not os.path.islink(baton):
            return None
        self.name = os.readlink(baton)
        try:
            self.together(*[(self.rank, "rank", [*self.whole(path, writes[path]), EXIT]) for path in others])
            ending = {"rank fails": [self.doom()], "rank outlasts": [op("sleep", ms=3000), EXIT]}.get(way, [EXIT])
            last = self.world.thread(self.rank, "rank", [*self.whole(odd, writes[odd]), *ending])
            last.join(0.5 if way == "rank outlasts" else None)
            early = [self.world.thread(self.witness, "early", path) for path in writes]
        finally:
            os.unlink(baton)
        for thread in [lead, last, *early]:
            thread.join()
        self.rank("late", [*self.whole(f"{self.top}/late.plane", self.write()), EXIT])
        self.act("after", [*(self.get(path, soft=1) for path in writes), EXIT], step="witness")
        return {"way": way, "writes": writes}

    def rank(self, role: str, ops: list[Json]) -> None:
        self.act(role, ops, step="ranked", env={"WEIR_TASK": self.name})
