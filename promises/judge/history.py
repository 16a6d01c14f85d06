"""What a record means.

From the writers' calls it works out, for each generation, the earliest time at which its rule can
have been met, and the earliest at which anybody had proof of its commit. Every answer and every
error must fit those. A fault excuses errors on the node that it hit, and never a wrong answer.
"""

import os
from collections import defaultdict
from collections.abc import Callable, Iterable
from errno import EDEADLK, EIO, ENODATA, ESTALE, ETIMEDOUT, errorcode
from typing import Any

from promises.judge.verdict import Verdict
from promises.load.rules import HANDLE_ERRORS, LEAST_SHARE
from promises.record import NEVER, Json

TRAIL = 1 + 1  # A running task's view may trail by 1 s, and this machine is busy.
STALE = 3 + 2  # Under a fault, a view that nobody has vouched for in 3 s answers nobody.
TIMEOUT = 10
ON_DISK = 90  # "A minute", with 30 s for the disks.
TAINTS = (EIO, ETIMEDOUT, ENODATA, EDEADLK, ESTALE)
JUDGED_APART = {"ledger", "race", "shuttle", "case"}  # Tasks with these tags read files of many generations, or that move.


def called(task: Json, index: int | None) -> float:
    return NEVER if index is None else task["ops"][index].get("t0", NEVER)


def tainted_at(task: Json) -> float:
    """When the task was first given an error for its input, unless its step handles errors."""
    times = [each["t1"] for each in task["ops"] if each.get("err") in TAINTS and each["op"] in ("get", "stat", "list")]
    return NEVER if task["step"] in HANDLE_ERRORS else min(times, default=NEVER)


def name_of(error: int) -> str:
    return errorcode.get(error, str(error))


def named(task: Json, name: str) -> Json:
    return next((each for each in task["ops"] if each["op"] == name), {})


def ids(tasks: Iterable[Json]) -> list[str]:
    return [f"{task['id']} on {task['node']}" for task in tasks]


class Gen:
    """One attempt to put something at a path, or to delete it."""

    def __init__(self, plan: Json, task: Json) -> None:
        self.id: int = plan["id"]
        self.path: str = plan["path"]
        self.rule: str = plan["rule"]
        self.stream: list[str] = plan["stream"]
        self.start: int = plan["start"]
        self.size: int | None = plan.get("size")
        self.after: str | None = plan.get("after")
        self.keep_reader: str | None = plan.get("keep_reader")
        self.keep_until: str | None = plan.get("keep_until")
        self.task, self.node = task, task["node"]
        self.began, self.t_met = called(task, self.start), called(task, plan["met"])
        self.is_unlink = self.rule == "unlink"
        if self.t_met > tainted_at(task):
            self.t_met = NEVER
        self.writes = [each for each in task["ops"] if each.get("id") == self.id and "t0" in each]
        for each in self.writes:
            if each["op"] == "read" and each.get("err") == 0:
                self.size = each["n"]
        self.succeeded = task["rc"] == 0
        self.proved: float = task["t1"] if self.succeeded and not self.after else NEVER

    def written(self, t: float) -> float:
        """The most that can have been written by then."""
        ends = [each.get("n", NEVER) if each["op"] == "read" else each["off"] + each["len"] for each in self.writes if each["t0"] < t]
        return max(ends, default=0)

    def __repr__(self) -> str:
        return f"gen {self.id} ({self.rule}, task {self.task['id']} on {self.node}, rc {self.task['rc']})"


class History:
    def __init__(self, entries: list[Json]) -> None:
        self.entries, self.verdict = entries, Verdict()
        self.tasks = [each for each in entries if each["type"] == "task"]
        self.faults = [each for each in entries if each["type"] == "fault"]
        self.commands = [each for each in entries if each["type"] == "command"]
        self.full = [each for each in entries if each["type"] == "full" and each["used"] > LEAST_SHARE]
        self.slow_disk = [each for each in entries if each["type"] == "slow_disk"]
        self.removed = {each["top"]: each["t"] for each in entries if each["type"] == "removing"}
        self.gens = {plan["id"]: Gen(plan, task) for task in self.tasks for plan in task["gens"]}
        self.at, self.reads_of, self.of_step = defaultdict(list), defaultdict(list), defaultdict(list)
        for gen in self.gens.values():
            if gen.began < NEVER:
                self.at[gen.path].append(gen)
        self.within = defaultdict(list)
        for path in self.at:
            self.within[os.path.dirname(path)].append(path)
        for gen in self.gens.values():
            if gen.after:
                gen.t_met = max(gen.t_met, min((other.t_met for other in self.at[gen.after]), default=NEVER))
        for task in self.tasks:
            self.of_step[task["step"]].append(task)
            if task["node"] and not task.keys() & JUDGED_APART:
                for each in self.reads(task):
                    self.reads_of[self.path(each)].append((task, each))
                    source = self.source(each)
                    if source and each["err"] == 0:
                        source.proved = min(source.proved, each["t_end"])

    @staticmethod
    def reads(task: Json) -> list[Json]:
        return [
            each
            for each in task["ops"]
            if "err" in each and (each["op"] in ("get", "read", "stat") or each["op"] == "open" and each["flags"] == "r")
        ]

    @staticmethod
    def path(op: Json) -> str:
        return str(op.get("known_as") or op.get("source") or op.get("path"))

    def source(self, read: Json) -> Gen | None:
        return self.gens.get(read["runs"][0][0]) if read.get("runs") else None

    def during(self, t0: float, t1: float) -> list[Json]:
        return [fault for fault in self.faults if fault["t0"] <= t1 and t0 <= fault["t1"]]

    def hits(self, node: str, t0: float, t1: float) -> list[Json]:
        """After a crash of all, the cluster is not healthy until what was lost is deleted. Its nodes are sound before that."""
        return [fault for fault in self.during(t0, t1) if node in fault["victims"] and not (fault.get("may_lose") and t0 > fault["lifted"])]

    def is_hit(self, node: str, t0: float, t1: float) -> bool:
        return bool(self.hits(node, t0, t1))

    def excused(self, task: Json, t: float | None = None) -> bool:
        return self.is_hit(task["node"], task["t0"], t or task["t1"]) or task.get("cancelled", NEVER) < (t or NEVER)

    def threats(self, gen: Gen, t0: float, t1: float) -> list[Json]:
        return [fault for fault in self.during(t0, t1) if not gen.path.endswith(tuple(fault.get("spares", ())))]

    def may_be_lost(self, gen: Gen, t0: float, t1: float) -> bool:
        """Whether a reader between t0 and t1 may find both holders gone."""
        return self.may_be_gone(gen, t1) or any(fault.get("may_hide") for fault in self.threats(gen, t0, t1))

    def may_be_gone(self, gen: Gen, t: float) -> bool:
        """Whether a crash of all nodes can have come before it was on disk."""
        return any(
            fault.get("may_lose") and gen.proved > fault.get("safe_before", 0) and self.on_disk(gen) > fault["struck"]
            for fault in self.threats(gen, gen.task["t0"], t)
        )

    def on_disk(self, gen: Gen) -> float:
        """The time by which a committed file must be on disk."""
        earlier = max((other for other in self.at[gen.path] if other.began < gen.began), key=lambda other: other.began, default=None)
        if earlier and not earlier.is_unlink and earlier.proved + ON_DISK < gen.began and not self.may_be_gone(earlier, gen.began):
            return gen.proved
        synced = [each["t1"] for each in gen.task["ops"] if each["op"] == "fsync" and each.get("err") == 0 and each["upto"] == gen.size]
        return max(gen.proved, min(synced)) if synced else gen.proved + ON_DISK

    def may_have_failed(self, gen: Gen, t: float) -> bool:
        if gen.is_unlink or gen.proved < NEVER:
            return False
        if gen.after and (self.is_hit(gen.node, gen.began, t) or any(self.may_have_failed(other, t) for other in self.at[gen.after])):
            return True
        return not gen.succeeded

    def horizon(self, task: Json, op: Json) -> float:
        """What was done before this time, the operation must see."""
        return float(max(task["t0"], op["t0"] - (STALE if self.during(op["t0"] - TIMEOUT, op["t0"]) else TRAIL)))

    def successor(self, gen: Gen, horizon: float) -> Gen | None:
        """A generation that surely replaced this one before `horizon`."""
        settled = gen.proved
        if settled == NEVER and not gen.after and not self.excused(gen.task):
            settled = gen.task["t1"]
        return next((other for other in self.at[gen.path] if other.began > settled and other.proved < horizon), None)

    def current(self, path: str, horizon: float, t: float) -> list[Gen]:
        return [gen for gen in self.at[path] if gen.began < t and not self.successor(gen, horizon)]

    def rivals(self, gen: Gen, t0: float, t1: float) -> list[Gen]:
        def end(other: Gen) -> float:
            return float(other.task["t1"]) + (TIMEOUT + 5 if self.excused(other.task) else 0)

        return [other for other in self.at[gen.path] if other is not gen and other.task["t0"] < t1 and end(other) > t0]

    def may_give_eio(self, path: str, horizon: float, t0: float, t1: float) -> bool:
        for gen in self.current(path, horizon, t1):
            if self.may_have_failed(gen, t1) or not gen.is_unlink and self.may_be_lost(gen, t0, t1):
                return True
            # A growing file that is deleted or renamed over gives EIO to its readers.
            rivals = self.rivals(gen, gen.began, gen.task["t1"])
            if gen.task["t1"] > horizon and any(other.rule in ("unlink", "rename", "renamed") for other in rivals):
                return True
        return False

    def may_be_absent(self, path: str, horizon: float, t: float) -> bool:
        return not any(gen.proved < horizon for gen in self.at[path]) or any(gen.is_unlink for gen in self.current(path, horizon, t))

    def is_unmounted(self, task: Json, t: float) -> bool:
        return any(fault.get("unmounts") for fault in self.hits(task["node"], task["t0"], t))

    def exits(self, step: str, t: float) -> int:
        return len({task.get("label") or task["id"] for task in self.of_step[step] if task["ops"][-1].get("t0", NEVER) < t})

    def expect(self, promise: str, held: object, where: Json, why: str | Callable[[], str]) -> bool:
        self.verdict.checked[promise] += 1
        if not held:
            t: Any = where.get("t1") or where.get("t") or 0
            around = ", ".join(
                f"{fault['kind']} {'+'.join(fault['victims'] + fault['slowed'])}" for fault in self.during(where.get("t0", t), t)
            )
            who = f"task {where['id']} ({where['step']} on {where['node']})" if where["type"] == "task" else where["type"]
            self.verdict.violations.append((promise, f"{who} at {t:.2f} [{around or 'no fault'}]: {why() if callable(why) else why}"))
        return bool(held)

    def content(self, task: Json, op: Json, promise: str = "bytes") -> Gen | None:
        """Checks a read's bytes, and returns their generation."""
        path, gen = self.path(op), self.source(op)
        sound = "bad" not in op and len(op["runs"]) <= 1 and (gen.path == path if gen else op["n"] < 4)
        self.expect(promise, sound, task, lambda: f"{path} read as {op['runs']}, bad byte at {op.get('bad')} {op.get('bad_bytes', '')}")
        return gen if sound else None
