"""Cases of retries, repeats and the names of tasks. judge/attempts.py has their rules."""

import time

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded, until
from promises.load.rules import STEP_TASKS
from promises.record import Json, now

SILENCE = 4  # Of a node that is fenced without an answer. It stays a member.


class Retry(Case):
    """A task closes one file, appends to a committed one, writes a third in a new folder, and dies. Its retry looks at what is left.

    Only the step `swap` retries clean. There the task may also have removed a file, which no restore can bring back.
    """

    def story(self) -> Json | None:
        way = self.rng.choice(["look", "append", "skip", "rewrite", "clean", "clean", "clean after a removal"])
        done, edited, made, source = (f"{self.top}/{name}" for name in ("done.close", "edited.exit", "new/made.exit", "source.exit"))
        if not (old := self.commit(edited)) or not self.commit(source):
            return None
        step, part, sync = "swap" if "clean" in way else "actor", self.write(), [op("fsync"), op("close")]
        append = [op("open", path=edited, flags="wa"), self.write(off=old["len"], how="w"), *sync]
        ops = [op("open", path=done, flags="wct"), part, *sync, *append, op("mkdir", path=f"{self.top}/new")]
        ops += [op("open", path=made, flags="wct"), self.write(), *sync, *[op("unlink", path=source)] * ("removal" in way), self.doom()]
        if "t0" not in self.act("first", ops, step=step, label=self.top)["ops"][-1]:
            return None
        fresh = {path: self.write() for path in (edited, made)}
        looks = [self.get(path, soft=1) for path in (done, edited, made)]
        then = {
            "append": [op("open", path=edited, flags="wa"), self.write(off=old["len"], how="w"), op("close")],
            "skip": [],
            "rewrite": [each for path, write in fresh.items() for each in self.whole(path, write)],
            "clean": [*looks, op("stat", path=f"{self.top}/new", soft=1)],
        }
        self.act("retry", [*then.get(way, looks), EXIT], step=step, label=self.top)
        self.act("after", [*looks, EXIT], step="witness")
        return {"way": way, "done": {done: part}, "before": {edited: old, made: None}, "fresh": fresh}


class Fence(Case):
    """A task makes one folder after another and then rewrites its result, while a repeat with its `--task` starts."""

    def story(self) -> Json | None:
        nodes = self.nodes(2) if self.rng.random() < 0.7 else self.nodes(1) * 2
        return self.overtake(nodes[0], nodes[1], 0, now() + self.rng.uniform(0.3, 1.5))

    def stage(self, node: Node, silent_at: float) -> None:
        """Plays it once, for a fault that silences the earlier run's node at any point of that run."""
        self.top, began = self.folder(), now()
        if self.make(self.top):
            other = next(each for each in self.nodes(2) if each is not node)
            start = silent_at - self.rng.choice([self.rng.uniform(0, 1.6), self.rng.uniform(1.6, 1.9)])
            facts = self.overtake(node, other, start, silent_at + self.rng.uniform(0.05, 0.5))
            self.conclude(began, {**facts, "silent_until": silent_at + SILENCE})
        self.remove(self.top)

    def overtake(self, node: Node, other: Node, start: float, repeat_at: float) -> Json:
        path, result = f"{self.top}/f.{self.rng.choice(['close', 'exit'])}", self.write()
        ops = [until(start), *self.whole(path, self.write())]
        ops += [each for index in range(40) for each in (op("claim", path=f"{self.top}/{index}", soft=1), op("sleep", ms=40))]
        ops += [op("unlink", path=path, soft=1), *self.whole(path, self.write()), EXIT]
        earlier = self.world.thread(lambda: self.act("earlier", ops, node, label=path))
        time.sleep(max(0, repeat_at - now()))
        self.act("repeat", [*self.whole(path, result), op("list", path=self.top), EXIT], other, label=path)
        earlier.join()
        self.act("after", [self.get(path, soft=1), op("list", path=self.top, soft=1), EXIT], step="witness")
        return {"path": path, "write": result}


class Namesakes(Case):
    """Runs with one command line each write a file of their own: in turn, at once, or with different ranks or ids.

    Only one lane may run this, since the step is shared.
    """

    def folder(self) -> str:
        return f"named/{self.number}"

    def play(self) -> None:
        if succeeded(self.command("reset", "named", case=self.number)):
            super().play()
        else:
            time.sleep(0.3)

    def story(self) -> Json | None:
        way = self.rng.choice(["in turn", "in turn", "at once", "ranks", "ids"])
        ops = [*self.whole(f"{self.top}/part", self.write()), until(now() + 1.5 * (way == "at once")), EXIT]

        def part(index: int) -> None:
            env = {"SUFFIX": str(index)} | ({"OMPI_COMM_WORLD_RANK": str(index)} if way == "ranks" else {})
            self.act("part", ops, step="named", env=env, label=f"{self.top}/{index}" if way == "ids" else None)

        if way == "at once":
            self.together(*[(part, index) for index in range(STEP_TASKS)])
        else:
            for index in range(STEP_TASKS):
                part(index)
        self.order("probe", "wait", self.top, "--timeout", "0.5s" if way == "in turn" else "20s")
        return {"way": way}
