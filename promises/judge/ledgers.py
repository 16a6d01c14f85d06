"""Rules for files that tasks update under locks."""

import os
from collections import defaultdict
from errno import EBUSY, EIO, ESTALE

from promises.judge.history import History, name_of, named
from promises.record import NEVER, Json


class Ledgers(History):
    def ledgers(self) -> None:
        ledgers = defaultdict(list)
        for task in self.tasks:
            if "ledger" in task:
                ledgers[task["ledger"]].append(task)
        for path, tasks in ledgers.items():
            self.exclusion(tasks)
            self.appends(path, tasks)

    def exclusion(self, tasks: list[Json]) -> None:
        holds = []
        for task in tasks:
            lock = named(task, "lock")
            if lock.get("err") == 0 and task["rc"] == 0:
                holds.append((lock["t1"], next(each["t0"] for each in task["ops"] if each.get("frees")), lock["kind"], task))
        holds.sort(key=lambda hold: hold[0])
        for index, (_, end, kind, task) in enumerate(holds):
            clashes = [(other_kind, other) for begin, _, other_kind, other in holds[index + 1 : index + 20] if begin < end]
            wrong = [other["id"] for other_kind, other in clashes if "x" in (kind, other_kind)]
            self.expect("lock", not wrong, task, f"tasks {wrong} took its lock while it held it, and all exited 0")

    @staticmethod
    def append_of(task: Json) -> Json:
        return next((each for each in task["ops"] if each["op"] == "write"), {})

    @staticmethod
    def closed_at(task: Json) -> float:
        return next((each.get("t0", NEVER) for each in task["ops"] if each.get("commits")), NEVER)

    @staticmethod
    def changed_at(task: Json) -> float:
        return next((each.get("t0", NEVER) for each in task["ops"] if each.get("changes")), NEVER)

    def has_failed_partner(self, task: Json) -> bool:
        """Whether a task that failed can have joined the writers of this one's file, which has no rule, or they it."""
        # In the other styles the next holder first opens the closed file to read it, which commits it.
        if os.path.dirname(task["ledger"]).endswith("c") or task.get("style") not in ("own", "early"):
            return False
        near = [
            each
            for each in self.of_step["ledger"]
            if each["ledger"] == task["ledger"] and each["node"] == task["node"] and self.changed_at(each) < NEVER
        ]
        group = [task]
        for member in group:
            group += [
                each for each in near if each not in group and self.changed_at(each) < member["t1"] and self.changed_at(member) < each["t1"]
            ]
        return any(each["rc"] != 0 and (self.excused(each) or each["rc"] != 125) for each in group[1:])

    def appends(self, path: str, tasks: list[Json]) -> None:
        writers = {self.append_of(task)["id"]: task for task in tasks if self.append_of(task)}
        reads = sorted(
            ((op, task) for task in tasks for op in task["ops"] if op["op"] in ("get", "read") and "n" in op),
            key=lambda pair: pair[0]["t_end"],
        )
        longest: list[tuple[int, int, int]] = []
        unsure = {gen for gen, writer in writers.items() if writer["rc"] != 0}
        for op, task in reads:
            runs = [tuple(run) for run in op["runs"]]
            ids = {run[0] for run in runs}
            if not self.expect(
                "bytes", "bad" not in op and ids <= writers.keys(), task, f"{path} read as {runs[-3:]}, bad byte at {op.get('bad')}"
            ):
                continue
            if op["err"]:
                continue
            unfinished = [
                gen
                for gen, begin, end in runs
                if end - begin != self.append_of(writers[gen])["len"] or self.closed_at(writers[gen]) > op["t_end"]
            ]
            self.expect(
                "eof",
                not unfinished,
                task,
                f"{path} ended with appends {unfinished} from {[writers[gen]['node'] for gen in unfinished]}, which were not complete",
            )
            lock = next((each for each in task["ops"] if each["op"] == "lock"), None)
            if lock:  # It is shown what grows on its own node, and that may yet fail.
                sure = [writers[run[0]]["node"] != task["node"] or run[0] not in unsure or run in longest for run in runs]
                runs = runs[: [*sure, False].index(False)]
            self.expect("append", runs[: len(longest)] == longest[: len(runs)], task, f"{path} forked: {runs[-2:]} and {longest[-2:]}")
            longest = max(longest, runs, key=len)
            missing = [
                gen
                for gen, writer in writers.items()
                if writer["rc"] == 0 and gen not in ids and (self.closed_at(writer) < lock["t1"] if lock else writer["t1"] < task["t0"])
            ]
            self.expect("append", not missing, task, f"{path} lacks appends {missing}, whose tasks exited 0")
        for task in tasks:
            for op in self.reads(task):
                if op["err"] and not self.excused(task, op["t1"]):
                    self.expect("durable", self.ledger_may_give(task, op), task, f"{path} gave {name_of(op['err'])}")

    def ledger_may_fail(self, task: Json, op: Json) -> bool:
        """Whether an append has failed and not been undone, or the file may be lost."""
        tasks = [each for each in self.of_step["ledger"] if each["ledger"] == task["ledger"]]
        restores = [each for each in self.commands if each.get("ledger") == task["ledger"] and each["rc"] == 0 and each["t1"] < task["t0"]]
        undone = max((each["t0"] for each in restores), default=0)
        return (
            any(each["rc"] != 0 and self.changed_at(each) < op["t1"] and (each["t1"] > undone or self.excused(each)) for each in tasks)
            or any(fault.get("may_lose") for fault in self.during(tasks[0]["t0"] - 5, op["t1"]))
            or any(fault.get("may_hide") for fault in self.during(task["t0"], op["t1"]))
        )

    def ledger_may_give(self, task: Json, op: Json) -> bool:
        """Across nodes, a lock holder may get an error in place of what a disk would give."""
        if op["err"] in (EBUSY, ESTALE) and any(each["op"] == "lock" for each in task["ops"]):
            self.verdict.notes[f"{name_of(op['err'])} to a task that locks, in {op['op']}"] += 1
            return any(
                each["ledger"] == task["ledger"] and each["node"] != task["node"] and self.changed_at(each) < op["t1"]
                for each in self.of_step["ledger"]
            )
        return op["err"] == EIO and self.ledger_may_fail(task, op)

    def ledger_error(self, task: Json, op: Json) -> None:
        self.expect(
            "append", self.ledger_may_give(task, op), task, f"under its lock, {op['op']} of {task['ledger']} gave {name_of(op['err'])}"
        )
