"""Cases of how tasks end, what they free, what they fire and what they save. judge/nights.py has their rules."""

import time

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded, until
from promises.load.rules import KIB, STEP_TASKS
from promises.record import Json, now

FREED_WITHIN = 5
HOARDERS, HOARD = 50, 200
CONSUMERS = 24


class Ending(Case):
    """`weir run` is told to stop, some time before its command exits 0 or just then. Or a helper or daemon has a file open past that exit."""

    def story(self) -> Json | None:
        way, path, write = self.rng.choice(["cancelled", "raced", "outlived"]), f"{self.top}/f.exit", self.write()
        then = {
            "cancelled": [op("close"), op("cancel"), op("sleep", ms=60_000)],
            "raced": [op("close"), op("cancel")],
            "outlived": [op("sleep", ms=self.rng.choice([220, 600])), op("outlive", path=path), op("close", soft=1)],
        }
        ops = [*[op("detach", ms=200)] * (way == "outlived"), op("open", path=path, flags="wct"), write, *then[way], EXIT]
        self.act("writer", ops, daemon=way == "outlived" and self.rng.random() < 0.5)
        self.witness("after", path)
        return {"path": path, "way": way, "write": write}


class Inputs(Case):
    """Listed readers wait for a store's chunks, in whose paths a name repeats, before its folders are made."""

    def folder(self) -> str:
        return f"store/{self.number}"

    def story(self) -> Json | None:
        writes = {f"{self.top}/c/{name}": self.write() for name in ("0/0", "0/1", "1/1")}
        ops = [op("sleep", ms=300), *(op("mkdir", path=f"{self.top}/{name}") for name in ("c", "c/0", "c/1"))]
        ops += [each for path, write in writes.items() for each in self.whole(path, write)]
        self.together(
            (self.retry, lambda: succeeded(self.act("writer", [*ops, EXIT], step="storer", label=self.top))),
            *[(self.act, "reader", [self.get(path), EXIT], None, "follower") for path in writes],
        )
        return {"writes": writes}


class Skim(Case):
    """A file is kept until it is read, which a task does in part, or in vain, and then in full. Or until an output that it finds there."""

    def story(self) -> Json | None:
        way = self.rng.choice(["header", "strides", "failure", "old output"])
        path, output = f"{self.top}/f.{'raw' if way == 'old output' else 'once'}", f"{self.top}/f.close"
        if way == "old output" and not self.commit(output) or not (write := self.commit(path, 100 * KIB)):
            return None
        if way == "failure":
            self.act("skimmer", [self.get(path), self.doom()], step="skimmer")
        elif way != "old output":
            peek = op("peek", stride=8 * KIB if way == "strides" else write["len"])
            self.act("skimmer", [op("open", path=path, flags="r"), peek, op("close"), EXIT], step="skimmer")
        self.use(path, self.whole(output, self.write()) if way == "old output" else [self.get(path)])
        return {"path": path, "way": way, "write": write}

    def use(self, path: str, ops: list[Json], step: str = "skimmer") -> None:
        """Looks whether the file is still there, meets its rule with these operations, and watches it go."""
        time.sleep(0.5)
        self.witness("kept", path)
        if succeeded(user := self.act("user", [*ops, EXIT], step=step)):
            late = False
            while not late and not self.over:
                late = now() > user["t1"] + FREED_WITHIN
                if self.witness("freed", path)["ops"][0].get("err"):
                    break
                time.sleep(0.2)


class Night(Case):
    """Two nights of one step, each in its own folder. Tasks fail and are repeated, and the first night may be left unfinished.

    Only one lane may run this, since the step is shared.
    """

    def folder(self) -> str:
        return "night"

    def story(self) -> Json | None:
        rng, folders = self.rng, [f"night/{self.number}{name}" for name in "ab"]
        for folder in folders:
            if not succeeded(self.order("reset", "reset", "nightly")) or not succeeded(self.act("setup", [op("mkdir", path=folder), EXIT])):
                return None
            parts = [self.whole(f"{folder}/{index}", self.write()) for index in range(STEP_TASKS)]
            again, labelled = rng.choice([EXIT, self.doom()]), rng.random() < 0.5
            plan = [*((index, EXIT) for index in range(STEP_TASKS - 1)), (0, again), (STEP_TASKS - 1, rng.choice([EXIT, self.doom()]))]
            plan += [(0, EXIT), (STEP_TASKS - 1, EXIT)] * (folder == folders[1])
            for turn, (index, end) in enumerate(plan):
                # Without `--task`, only a task with the same command line is a repeat.
                label = f"{folder}/{index}" if labelled or again is not EXIT or index == STEP_TASKS - 1 else None
                ops = parts[index] if end is EXIT or rng.random() < 0.3 else []
                self.act("part", [*ops, end], step="nightly", label=label, folder=folder, part=index)
                if turn >= STEP_TASKS - 1:
                    self.order("probe", "wait", folder, "--timeout", "0.3s")
        self.order("morning", "wait", folders[1], "--timeout", "20s")
        self.order("probe", "wait", folders[0], "--timeout", "0.3s")
        return {"folders": folders}


class Product(Case):
    """A saved store is made up to three times, each time with other chunks, in place or under another name."""

    def folder(self) -> str:
        return f"product/{self.number}"

    def story(self) -> Json | None:
        rng, store, versions = self.rng, f"{self.top}/store", self.rng.choice([1, 2, 3])
        for version in range(versions):
            first = rng.choice([0, 100 * version])
            names = [*map(str, rng.sample(range(first, first + 100), rng.choice([1, 4, 4, 70]))), "meta"]
            writes, draft = {name: self.write(self.size(8 * KIB)) for name in names}, rng.choice([store, store, f"{store}.new"])
            ops = [op("rmtree", path=draft), op("mkdir", path=draft)]
            ops += [each for name, write in writes.items() for each in self.whole(f"{draft}/{name}", write)]
            if rng.random() < 0.2:
                ops += [op("rename", path=f"{draft}/meta", to=f"{draft}/aside"), op("rename", path=f"{draft}/aside", to=f"{draft}/meta")]
            ops += [op("rmtree", path=store), op("rename", path=draft, to=store)] * (draft != store)
            if rng.random() < 0.3:
                self.act("setup", [op("rmtree", path=store), EXIT])
            if rng.random() < 0.2:
                self.act("doomed", [*ops[:7], self.doom()], step="producer", label=f"{store}{version}")
            if not succeeded(self.act("maker", [*ops, EXIT], step="producer", label=f"{store}{version}")):
                return None
            if version == versions - 1 or rng.random() < 0.5:
                self.order("saved", "wait", "--saved", store, "--timeout", "60s")
        gets = [self.get(f"{store}/{name}", ways="r", soft=1) for name in writes]
        self.act("copy", [op("list", path=store, soft=1), *gets], local=self.world.saved)
        return {"path": store, "writes": writes}


class Lost(Case):
    """A task's node is lost while it rests, and its retry succeeds. It then goes on to remove and rewrite the result."""

    def begin(self, node: Node, rest: float) -> None:
        self.top, self.began = self.folder(), now()
        self.make(self.top)
        self.path, self.wakes = f"{self.top}/f.{self.rng.choice(['close', 'exit'])}", now() + rest
        ops = [*self.whole(self.path, self.write()), until(self.wakes), op("unlink", path=self.path, soft=1)]
        ops += [*self.whole(self.path, self.write()), EXIT]
        self.first = self.world.thread(lambda: self.act("lost", ops, node, label=self.path))

    def run_again(self, node: Node) -> None:
        self.result = self.write()
        self.act("retry", [*self.whole(self.path, self.result), EXIT], node, label=self.path)

    def end(self) -> None:
        self.first.join()
        self.witness("after", self.path)
        self.conclude(self.began, {"path": self.path, "write": self.result})
        self.remove(self.top)


class Consumers(Case):
    """Tasks have read files that are kept until read, and exit just before, as and after their node is lost. All are then retried."""

    def begin(self, node: Node) -> float:
        """Returns when the node is to be lost."""
        self.top, self.began = self.folder(), now()
        self.make(self.top)
        self.writes = {f"{self.top}/{index}.once": self.write() for index in range(CONSUMERS)}
        self.insist("setup", [*(each for path, write in self.writes.items() for each in self.whole(path, write)), EXIT])
        lost_at = now() + 3
        exits = [lost_at + self.rng.uniform(-0.05, 0.01) for _ in range(CONSUMERS - 2)] + [lost_at + 1, lost_at + 12]
        self.tasks = [self.world.thread(self.consume, "consumer", path, node, until(t)) for path, t in zip(self.writes, exits)]
        return lost_at

    def consume(self, role: str, path: str, node: Node, *then: Json) -> None:
        self.act(role, [self.get(path), *then, EXIT], node, "skimmer", label=path)

    def end(self, other: Node) -> None:
        for task in self.tasks:
            task.join()
        time.sleep(FREED_WITHIN)
        self.together(*[(self.consume, "retry", path, other) for path in self.writes])
        self.conclude(self.began, {"writes": self.writes})
        self.remove(self.top)


class Hoard(Case):
    """Tasks hold thousands of files open while their node is lost."""

    def begin(self, node: Node) -> bool:
        """Returns whether they are all open."""
        self.top, self.began = self.folder(), now()
        self.folders = [f"{self.top}/{index}" for index in range(HOARDERS)]
        self.make(*self.folders)
        scripts = (
            [op("hoard", path=path, count=HOARD), op("mkdir", path=f"{path}/ready"), op("sleep", ms=200_000), EXIT] for path in self.folders
        )
        self.holders = [self.world.thread(self.act, "holder", ops, node) for ops in scripts]
        while all(holder.is_alive() for holder in self.holders):
            if succeeded(self.act("setup", [*(op("stat", path=f"{path}/ready") for path in self.folders), EXIT])):
                return True
            time.sleep(0.5)
        return False

    def end(self, node: Node, was_lost: bool) -> None:
        if was_lost:
            self.together(*[(self.act, "survey", [op("survey", path=path, count=HOARD), EXIT], node, "witness") for path in self.folders])
        self.given_up = True  # That ends the holders.
        for holder in self.holders:
            holder.join()
        self.given_up = False
        self.conclude(self.began, {"path": self.top})
        self.retry(lambda: succeeded(self.order("clear", "rm", "-r", self.top)), lasting=True)
