"""The case of a supervised server that crashes. judge/restarts.py has its rule."""

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, until
from promises.record import now


class Revived(Case):
    """Tasks rest on a node while its server crashes, and then each writes a new file.

    Two handle errors, and one of those has a file open, to which it goes on writing.
    """

    def begin(self, node: Node) -> float:
        """Returns when the server is to crash."""
        self.top, self.began = self.folder(), now()
        self.make(self.top)
        crash_at = now() + 2
        self.writes = {f"{self.top}/{role}.close": self.write() for role in ("handler", "loser", "ordinary")}
        self.lost, first = f"{self.top}/lost.close", self.write(slot=1)
        self.tasks = []
        for role in ("handler", "loser", "ordinary"):
            path, ops = f"{self.top}/{role}.close", [until(crash_at + self.rng.uniform(0.15, 1))]
            if role == "loser":
                more = {**first, "off": first["len"], "soft": 1}
                ops = [op("open", slot=1, path=self.lost, flags="wct"), first, *ops, more, op("close", slot=1, soft=1)]
            ops += [*self.whole(path, self.writes[path]), EXIT]
            self.tasks.append(self.world.thread(self.act, role, ops, node, "actor" if role == "ordinary" else "witness"))
        return crash_at

    def end(self, other: Node, struck: float) -> None:
        for task in self.tasks:
            task.join()
        self.act("after", [*(self.get(path, soft=1) for path in [*self.writes, self.lost]), EXIT], other, "witness")
        self.conclude(self.began, {"writes": self.writes, "struck": struck})
        self.remove(self.top)
