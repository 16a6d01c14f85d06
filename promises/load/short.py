"""The case of a directory that may fire short. judge/short.py has its rules."""

from promises.load.case import Case
from promises.load.round import EXIT, Job, op, succeeded
from promises.load.rules import DEADLINE, SCAN_FILES
from promises.record import Json


class Straggler(Case):
    """A scan's last member is in time, commits near the deadline, still grows, has failed or has not begun. Readers come before and after it."""

    def folder(self) -> str:
        return f"short/{self.number}"

    def story(self) -> Json | None:
        way, made = self.rng.choice(["in time", "edge", "edge", "growing", "failed", "missing"]), f"made/{self.number}"
        self.writes = {f"{self.top}/{index}.vis": self.write() for index in range(SCAN_FILES)}
        *others, last = self.writes
        if not self.make(made):
            return None
        rests = {"edge": DEADLINE + self.rng.uniform(-0.2, 0.2), "growing": DEADLINE + 1.5}
        jobs: list[Job] = [(self.image, f"{made}/image"), (self.act, "waiter", [self.get(last, soft=1), EXIT], None, "imager")]
        jobs += [(self.deliver, path) for path in others]
        if way == "in time":
            self.deliver(last)
        elif way == "failed":
            self.act("member", [*self.whole(last, self.write()), self.doom()], step="beam", label=last)
        self.together(*jobs, *[(self.deliver, last, rests.get(way))] * (way in rests))
        if way in ("failed", "missing"):
            self.deliver(last)
        self.image(f"{made}/again")
        self.witness("late", last)
        self.act("deriver", [self.get(f"{made}/image"), *self.whole(f"{made}/derived", self.write()), EXIT])
        for name in ("image", "derived"):
            self.act("mark", [op("mark", path=f"{made}/{name}", soft=1), EXIT], step="witness")
        if succeeded(self.order("saved", "wait", "--saved", f"{made}/image", "--timeout", "60s")):
            self.act("note", [op("stat", path=f"{made}/image.weir-incomplete", soft=1), EXIT], local=self.world.saved)
        self.remove(made)
        return {"path": self.top, "way": way, "writes": self.writes}

    def deliver(self, path: str, rest: float = 0) -> None:
        ops = [*self.whole(path, self.writes[path]), op("sleep", ms=int(1000 * rest)), EXIT]
        self.retry(lambda: succeeded(self.act("member", ops, step="beam", label=path)))

    def image(self, output: str) -> None:
        ops = [op("list", path=self.top), *(self.get(path, soft=1) for path in self.writes), *self.whole(output, self.write()), EXIT]
        self.act("imager", ops, step="imager")
