"""Cases of how tasks are ended, and of what they leave running. judge/stopping.py has their rules."""

import json
import os
import time

from promises.load.case import Case
from promises.load.round import EXIT, op
from promises.load.rules import TIME_LIMIT
from promises.record import Json, now

LINGER = 20  # For how many seconds a task waits for its SIGTERM, or a daemon for the end of `weir run`.


class Stopped(Case):
    """A task is cancelled or passes its time limit. It outlives SIGTERM, closes its file, changes others and exits 0.

    In a race it waits for no signal, but makes one folder after another, and may end first.
    """

    def story(self) -> Json | None:
        way, label = self.rng.choice(["overdue", "cancelled", "race", "race"]), self.top
        kept, held, closed, new = (f"{self.top}/{name}" for name in ("kept.close", "held.close", "closed.exit", "new.close"))
        if not (old := self.commit(kept)):
            return None
        writes = {path: self.write() for path in (held, closed, new)}
        ops = [op("mask"), op("open", slot=1, path=held, flags="wct"), {**writes[held], "slot": 1}, *self.whole(closed, writes[closed])]
        if way == "race":
            ops += [each for index in range(20) for each in (op("claim", path=f"{self.top}/{index}", soft=1), op("sleep", ms=40))]
        else:
            ops += [op("linger", ms=1000 * LINGER)]
        last = [op("close", slot=1, commits=held), op("open", path=new, flags="wct"), writes[new], op("close", commits=new)]
        ops += [*({**each, "soft": 1} for each in [*last, op("unlink", path=kept)]), EXIT]
        task = self.world.thread(lambda: self.act("task", ops, step="limited" if way == "overdue" else "actor", label=label))
        facts: Json = {"way": way, "writes": writes, "kept": {kept: old}}
        if way != "overdue":
            time.sleep(self.rng.uniform(0.3, 1.5))
            if way == "cancelled":
                facts["listed"] = self.is_listed(label)
            self.order("cancel", "cancel", "--task", label)
            self.act("then", [op("list", path=self.top, soft=1), EXIT], step="witness")
        task.join()
        self.act("since", [op("list", path=self.top, soft=1), EXIT], step="witness")
        for path in (kept, *writes):
            self.witness("after", path)
        return facts

    def is_listed(self, label: str) -> Json:
        began = now()
        status, output, _ = self.world.cluster.command("tasks", "--json", timeout=20)
        rows = json.loads(output) if status == 0 else []
        return {"t0": began, "states": [row["state"] for row in rows if row["task"] == label]}


class Patient(Case):
    """A task with a time limit waits for its input for longer than that."""

    def story(self) -> Json | None:
        source, path, write = f"{self.top}/f.awaited", f"{self.top}/f.exit", self.write()
        task = self.world.thread(self.act, "task", [self.get(source), *self.whole(path, write), EXIT], None, "limited")
        time.sleep(TIME_LIMIT + 2)
        self.retry(lambda: self.commit(source))
        task.join()
        return {"path": path}


class Helper(Case):
    """A command exits 0 before its helper has opened the output. Or it leaves a named daemon, which later writes over that."""

    def story(self) -> Json | None:
        way, path, write = self.rng.choice(["helper", "daemon"]), f"{self.top}/f.{self.rng.choice(['exit', 'close'])}", self.write()
        if way == "helper":
            ops = [op("detach", ms=0), op("sleep", ms=self.rng.choice([100, 1000, 4000])), *self.whole(path, write), op("outlive", path=path)]
        else:
            late = [{**each, "soft": 1} for each in self.whole(path, self.write())]
            ops = [*self.whole(path, write), op("detach", ms=0), op("outlive", path=path, ms=1000 * LINGER), *late]
        self.act("writer", [*ops, EXIT], label=path, daemon=way == "daemon")
        self.witness("after", path)
        return {"way": way, "path": path, "write": write}


class Astray(Case):
    """A task looks at a file through another node's mount, ignores the answer, and writes its output."""

    def story(self) -> Json | None:
        source, path, (node, other) = f"{self.top}/f.close", f"{self.top}/f.exit", self.nodes(2)
        if not self.commit(source):
            return None
        beyond = os.path.relpath(f"{other.mount}/{source}", node.mount)
        self.act("task", [self.get(beyond, soft=1), *self.whole(path, self.write()), EXIT], node)
        self.witness("after", path)
        time.sleep(1)
        return {"path": path, "other": other.name}
