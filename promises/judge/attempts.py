"""Rules for the cases of load/attempts.py."""

from errno import EIO, ENOENT

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.judge.history import named
from promises.load.attempts import SILENCE
from promises.record import NEVER, Json


class Attempts(Cases):
    def case_retry(self, story: Story) -> None:
        facts, way, [retry] = story.facts, story.facts["way"], story.all("retry")
        promise = "clean" if "clean" in way else "undo"
        if way in ("clean", "rewrite"):
            self.works(promise, story, "retry")
        else:
            self.claim(promise, retry["rc"] != 0, story, f"its way is to {way}, which leaves files failed, and {trouble(retry)}")
        for task in story.all("retry", "after"):
            for read in (each for each in task["ops"] if each["op"] in ("get", "stat") and "err" in each):
                fair = (
                    self.is_left(story, read, retry)
                    or read["err"]
                    and not story.calm
                    and (read["err"] != ENOENT or self.is_unmounted(task, read["t1"]))
                )
                self.claim(promise, fair, story, f"after {facts['way']}, {read['path']} gave the {task['role']} task {outcome(read)}")

    @staticmethod
    def is_left(story: Story, read: Json, retry: Json) -> bool:
        """Whether a read found what the first attempt and its retry leave."""
        facts, path = story.facts, read["path"]
        if path in facts["done"]:
            return holds(read, facts["done"][path])
        if facts["way"] == "clean":
            if read["op"] == "stat":  # The new folder stays if a fault has kept the file in it failed.
                return read["err"] == ENOENT or not story.calm
            return holds(read, facts["before"][path]) if facts["before"][path] else read["err"] == ENOENT
        if facts["way"] == "rewrite":
            return holds(read, facts["fresh"][path]) and "t0" in retry["ops"][-1]
        return bool(read["err"] == EIO)

    def case_fence(self, story: Story) -> None:
        [earlier], [repeat], [after], path = story.all("earlier"), story.all("repeat"), story.all("after"), story.facts["path"]
        if earlier["ops"][0].get("t0", NEVER) > repeat["t0"]:
            return  # Either may have started first.
        self.works("fence", story, "repeat")
        started = repeat["ops"][0].get("t0", NEVER)
        if story.calm and "silent_until" in story.facts and not self.may_hold_a_lock(earlier["node"], story.facts["silent_until"]):
            self.verdict.notes["repeats that were not to wait for a silent node"] += 1
            why = f"the repeat's command started after {started - repeat['t0']:.1f} s, when the earlier run's node was back"
            self.claim("fence", started < story.facts["silent_until"], story, why)
        late = [each for each in earlier["ops"] if each.get("t0", 0) > started]
        done = [f"{each['op']} {each['path']}" for each in late if "path" in each and each.get("err") == 0]
        self.claim("fence", not done, story, f"after its repeat's command had started, task {earlier['id']} did {done}")
        self.claim("fence", not late or earlier["rc"] != 0, story, f"it outlasted the start of its repeat, and {trouble(earlier)}")
        if repeat["rc"] != 0:
            return
        read = after["ops"][0]
        fair = holds(read, story.facts["write"]) or not story.calm and (read.get("err") not in (0, ENOENT) or self.excused(after))
        self.claim("fence", fair, story, f"the repeat committed {story.facts['write']['id']}, and {path} gave {outcome(read)}")
        if named(after, "list").get("err") == 0:
            then, since = ({name for name, _ in named(task, "list")["names"]} for task in (repeat, after))
            self.claim("fence", then == since, story, f"{sorted(then ^ since)} came or went after the repeat had started")

    def may_hold_a_lock(self, node: str, silent_until: float) -> bool:
        """Whether a task on a silent node had taken one, or was in a call that takes one. A fence then waits for that node."""
        calls = (each for task in self.tasks if task["node"] == node and task["t1"] > silent_until - SILENCE for each in task["ops"])
        return any(
            each["op"] == "lock" or each["op"] in ("rename", "rmdir", "rmtree") and each.get("t1", NEVER) > silent_until - SILENCE
            for each in calls
            if each.get("t0", NEVER) < silent_until - SILENCE + 0.2
        )

    def case_namesakes(self, story: Story) -> None:
        way, parts, [probe] = story.facts["way"], story.all("part"), story.all("probe")
        if any(part["rc"] != 0 for part in parts):
            self.works("name", story, "part")
        elif way == "in turn":
            self.claim("name", probe["rc"] != 0, story, "runs with one name, each after the other, counted as different tasks")
        elif way != "at once" or max(part["ops"][0]["t0"] for part in parts) < min(part["ops"][-1]["t0"] for part in parts):
            self.works("name", story, "probe")
