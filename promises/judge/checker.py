"""Judges a record by every rule."""

from promises.judge.attempts import Attempts
from promises.judge.changes import Changes
from promises.judge.commands import Commands
from promises.judge.copies import Copies
from promises.judge.crashes import Crashes
from promises.judge.declared import Declared
from promises.judge.endings import Endings
from promises.judge.filling import Filling
from promises.judge.freeing import Freeing
from promises.judge.handles import Handles
from promises.judge.health import Health
from promises.judge.history import JUDGED_APART
from promises.judge.moving import Moving
from promises.judge.order import Order
from promises.judge.overflow import Overflow
from promises.judge.parts import Parts
from promises.judge.ranks import Ranks
from promises.judge.reads import Reads
from promises.judge.restarts import Restarts
from promises.judge.short import Short
from promises.judge.stopping import Stopping
from promises.judge.stores import Stores
from promises.judge.verdict import Verdict
from promises.judge.wide import Wide


class Checker(
    Reads, Endings, Commands, Health, Changes, Declared, Attempts, Handles, Moving, Short, Overflow, Stopping, Wide, Copies,
    Filling, Freeing, Order, Parts, Ranks, Restarts, Stores, Crashes,
):
    def judge(self) -> Verdict:
        for task in self.tasks:
            if task["step"] == "saved":
                continue
            if task["step"] == "salvaged":
                self.salvaged(task)
                continue
            self.ending(task)
            self.stalls(task)
            if task.keys() & JUDGED_APART:
                continue
            for each in self.reads(task):
                self.read(task, each)
            for each in task["ops"]:
                if each["op"] == "poll" and "seen" in each:
                    self.poll(task, each)
                if each["op"] == "list" and "err" in each:
                    self.listing(task, each)
        for judge in (
            self.one_writer,
            self.saved,
            self.ledgers,
            self.moves,
            self.races,
            self.cases,
            self.command_line,
            self.statuses,
            self.levels,
            self.swept,
            self.liveness,
        ):
            judge()
        self.verdict.tasks, self.verdict.calls = len(self.tasks), sum("t0" in each for task in self.tasks for each in task["ops"])
        self.verdict.faults.update(fault["kind"] for fault in self.faults)
        return self.verdict
