"""Gathers each case's tasks and commands, for the method `case_KIND` that judges it."""

from collections import defaultdict

from promises.judge.history import History, name_of
from promises.record import NEVER, Json


def holds(read: Json, write: Json) -> bool:
    """Whether a read gave just what this write wrote, and then its end."""
    return read.get("err") == 0 and "bad" not in read and read["runs"] == [[write["id"], 0, write["len"]]]


def gets(task: Json) -> list[Json]:
    return [each for each in task["ops"] if each["op"] == "get" and "err" in each]


def exited_0(task: Json) -> float:
    """When its program began to exit with 0."""
    last = task["ops"][-1]
    return float(last.get("t0", NEVER)) if last["op"] == "exit" and not last["status"] else NEVER


def outcome(read: Json) -> str:
    return name_of(read["err"]) if read.get("err") else f"{read.get('runs', 'nothing')}" + f", bad at {read.get('bad')}" * ("bad" in read)


def trouble(task: Json) -> str:
    errors = [f"{each['op']} gave {name_of(each['err'])}" for each in task["ops"] if each.get("err")]
    return f"task {task['id']} got {task['rc']} {errors}: {task['stderr']!r}"


class Story:
    def __init__(self, facts: Json, entries: list[Json], calm: bool) -> None:
        self.facts, self.entries = facts, entries
        self.calm = calm  # No fault excuses an error in it. None ever excuses a wrong answer.

    def all(self, *roles: str) -> list[Json]:
        return [each for each in self.entries if each["role"] in roles]

    def reads(self, role: str) -> list[Json]:
        """The first operations of these tasks, if they ended."""
        return [task["ops"][0] for task in self.all(role) if "err" in task["ops"][0]]


class Cases(History):
    def cases(self) -> None:
        parts = defaultdict(list)
        for entry in self.entries:
            if "role" in entry:
                parts[entry["case"]].append(entry)
        for facts in self.entries:
            if facts["type"] == "case":
                entries = parts[facts["case"]]
                getattr(self, f"case_{facts['kind'].lower()}")(Story(facts, entries, self.is_calm(facts, entries)))

    def is_calm(self, facts: Json, entries: list[Json]) -> bool:
        faults, tasks = self.during(facts["t0"], facts["t1"]), [each for each in entries if each["type"] == "task"]
        if any(fault.get("may_lose") or fault.get("may_hide") or fault.get("several") and fault.get("unmounts") for fault in faults):
            return False
        broken = {node for fault in faults for node in [*fault["victims"], fault.get("refuses")] if node}
        return not any(task["node"] in broken or "cancelled" in task for task in tasks)

    def claim(self, promise: str, held: object, story: Story, why: str) -> None:
        self.expect(promise, held, story.facts, f"{story.facts['kind']} {story.facts['case']}: {why}")

    def sound_reads(self, story: Story, role: str) -> list[Json]:
        """The reads of these tasks whose errors no fault excuses."""
        if any(fault.get("may_lose") for fault in self.during(story.facts["t0"], story.facts["t1"])):
            return []
        return [
            read
            for task in story.all(role)
            if not self.excused(task) and not any(fault.get("may_hide") for fault in self.during(task["t0"], task["t1"]))
            for read in gets(task)
        ]

    def works(self, promise: str, story: Story, *roles: str) -> None:
        """With no fault to excuse it, these tasks and commands succeed."""
        for each in story.all(*roles) if story.calm else []:
            why = trouble(each) if each["type"] == "task" else f"weir {' '.join(each['words'])} gave {each['rc']}: {each['stderr']!r}"
            self.claim(promise, each["rc"] == 0, story, why)
