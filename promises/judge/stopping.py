"""Rules for the cases of load/stopping.py."""

from errno import EIO, ENOENT, EPERM

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.judge.health import CALM_STALL
from promises.judge.history import named
from promises.load.rules import TIME_LIMIT
from promises.record import NEVER, Json


class Stopping(Cases):
    def case_stopped(self, story: Story) -> None:
        [task], promise = story.all("task"), "overdue" if story.facts["way"] == "overdue" else "cancel"
        linger = named(task, "linger")
        proofs = [cancel["t1"] for cancel in story.all("cancel") if cancel["rc"] == 0]
        fenced = min([*proofs, linger["t1"] if linger.get("termed") else NEVER])
        late = [each for each in task["ops"] if each.get("t0", 0) >= fenced]
        done = [f"{each['op']} {each['path']}" for each in late if "path" in each and each.get("err") == 0]
        self.claim(promise, not done, story, f"after it was ended, task {task['id']} did {done}")
        self.claim(promise, fenced == NEVER or task["rc"] != 0, story, f"it was ended, and {trouble(task)}")
        for witness in story.all("after"):
            if "err" in (read := witness["ops"][0]):
                excused = read["err"] and not story.calm and (read["err"] != ENOENT or self.is_unmounted(witness, read["t1"]))
                fair = self.is_its_due(story, read, fenced) or excused
                self.claim(promise, fair, story, f"{read['path']} gave {outcome(read)} after {trouble(task)}")
        lists = [{name for name, _ in read["names"]} for role in ("then", "since") for read in story.reads(role) if read["err"] == 0]
        if proofs and len(lists) == 2:
            self.claim(promise, lists[0] == lists[1], story, f"{sorted(lists[0] ^ lists[1])} came or went after weir cancel gave 0")
        if not self.during(task["t0"], task["t1"]):
            self.ended_in_time(story, task, promise)

    @staticmethod
    def is_its_due(story: Story, read: Json, fenced: float) -> bool:
        """Whether a read found what a task leaves that was fenced by that time at the latest."""
        [task], path = story.all("task"), read["path"]
        if old := story.facts["kept"].get(path):
            unlink = named(task, "unlink")
            return holds(read, old) and unlink.get("err") != 0 or read["err"] == ENOENT and unlink.get("t0", NEVER) < fenced
        if read["err"]:
            return task["rc"] != 0 and read["err"] in (EIO, ENOENT)
        meets = next((each for each in task["ops"] if each.get("commits") == path), task["ops"][-1])
        may_commit = meets.get("t0", NEVER) < fenced and (meets["op"] == "close" or fenced == NEVER)
        return may_commit and holds(read, story.facts["writes"][path])

    def ended_in_time(self, story: Story, task: Json, promise: str) -> None:
        linger, started = named(task, "linger"), task["ops"][0].get("t1", NEVER)
        if promise == "overdue":
            fair = linger.get("termed") and task["t0"] + TIME_LIMIT - 0.1 <= linger["t1"] <= linger["t0"] + TIME_LIMIT + CALM_STALL
            self.claim(promise, fair, story, f"its limit is {TIME_LIMIT} s from {task['t0']:.2f}, its wait was {linger}, and {trouble(task)}")
        elif (listed := story.facts.get("listed")) and started < listed["t0"]:
            self.claim(promise, listed["states"] in (["running"], ["waiting"]), story, f"weir tasks listed it as {listed['states']}")
            # The fence comes before the signal, and a task that it catches on the way to its wait exits at that error.
            [cancel] = story.all("cancel")
            left = "t0" not in linger and any(each.get("err") == EIO and each["t1"] > cancel["t0"] for each in task["ops"])
            self.claim(promise, linger.get("termed") or left, story, f"no SIGTERM came, and {trouble(task)}")
            self.works(promise, story, "cancel")

    def case_patient(self, story: Story) -> None:
        self.works("overdue", story, "task")

    def case_helper(self, story: Story) -> None:
        [writer], way = story.all("writer"), story.facts["way"]
        ended = named(writer, "outlive").get("ended")
        if way == "helper":
            self.claim("helper", writer["rc"] != 0 or ended == 0, story, f"weir run gave 0 before task {writer['id']}'s helper had ended")
        elif not ended:
            self.claim("helper", self.during(writer["t0"], writer["t1"]), story, f"it waited for a named daemon, and {trouble(writer)}")
            return
        self.works("helper", story, "writer")
        for read in story.reads("after") if writer["rc"] == 0 else []:
            fair = holds(read, story.facts["write"]) or read["err"] and not story.calm
            self.claim("helper", fair, story, f"task {writer['id']} with a {way} gave 0, and {read['path']} gave {outcome(read)}")

    def case_astray(self, story: Story) -> None:
        [task], other = story.all("task"), story.facts["other"]
        look, faults = task["ops"][0], self.during(story.facts["t0"], task["t1"])
        self.claim("astray", look.get("err") != 0, story, f"task {task['id']} read a file through {other}'s mount")
        if story.calm and not any(other in (*fault["victims"], fault.get("refuses")) for fault in faults):
            self.claim("astray", look.get("err") == EPERM and task["rc"] != 0, story, f"it used {other}'s mount, and {trouble(task)}")
            for read in story.reads("after"):
                self.claim("astray", read["err"], story, f"{read['path']} committed, though its task used {other}'s mount")
