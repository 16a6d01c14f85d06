"""Rules for the cases of load/nights.py."""

from errno import EIO, ENODATA, ENOENT, ENOTDIR

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.judge.history import named
from promises.load.nights import FREED_WITHIN, HOARD
from promises.load.rules import STEP_TASKS
from promises.record import NEVER


class Nights(Cases):
    def case_ending(self, story: Story) -> None:
        path, way, [writer] = story.facts["path"], story.facts["way"], story.all("writer")
        if way == "outlived" and named(writer, "write").get("t1", NEVER) > writer["ops"][0].get("t0", 0) + writer["ops"][0]["ms"] / 1000:
            return  # The child may have begun only after the command had ended.
        if way == "cancelled":
            self.claim("exit", writer["rc"] != 0, story, f"it was told to stop, and {trouble(writer)}")
        if (seen := named(writer, "outlive")).get("ended"):
            self.claim("exit", writer["rc"] != 0 or seen["state"] != "growing", story, f"weir run had given 0, and {path} was growing")
        for read in story.reads("after"):
            if read["err"]:
                fair = not story.calm or writer["rc"] != 0 and read["err"] == EIO
            else:
                fair = holds(read, story.facts["write"]) and (writer["rc"] == 0 or not story.calm and way != "cancelled")
            self.claim("exit", fair, story, f"{way}, {trouble(writer)}, and {path} gave {outcome(read)}")

    def case_inputs(self, story: Story) -> None:
        self.works("inputs", story, "writer")
        unmounted = any(fault.get("unmounts") for fault in self.during(story.facts["t0"], story.facts["t1"]))
        for read in story.reads("reader"):
            excused = read["err"] and not story.calm and (unmounted or read["err"] not in (ENOENT, ENOTDIR))
            self.claim("inputs", holds(read, story.facts["writes"][read["path"]]) or excused, story, f"{read['path']} gave {outcome(read)}")

    def case_skim(self, story: Story, promise: str = "freed") -> None:
        path, facts = story.facts["path"], story.facts
        for read in story.reads("kept"):
            fair = holds(read, facts["write"]) or read["err"] not in (0, ENODATA) and not story.calm
            self.claim(promise, fair, story, f"after {facts['way']}, {path} gave {outcome(read)}")
        self.works(promise, story, "user")
        if story.all("freed") and not self.during(facts["t0"], facts["t1"]):
            read = story.all("freed")[-1]["ops"][0]
            self.claim(
                promise,
                read.get("err") == ENODATA or not story.calm,
                story,
                f"{FREED_WITHIN} s after its rule was met, {path} gave {outcome(read)}",
            )

    def case_night(self, story: Story) -> None:
        for wait in story.all("probe", "morning"):
            folder, latest, most = wait["words"][1], {}, 0
            # Once every part has succeeded the directory fires, whatever comes after.
            for task in story.all("part"):
                if task["folder"] == folder and task["t0"] < wait["t1"] and "t0" in task["ops"][0]:
                    end = task["ops"][-1]
                    latest[task["part"]] = end.get("status") == 0 and "t0" in end
                    most = max(most, sum(latest.values()))
            if wait["rc"] == 0:
                self.claim(
                    "night", most >= STEP_TASKS, story, f"{folder} fired when {most} of its night's {STEP_TASKS} tasks had succeeded"
                )
        self.works("night", story, "morning")

    def case_product(self, story: Story) -> None:
        self.works("product", story, "saved")
        path, writes, [copy] = story.facts["path"], story.facts["writes"], story.all("copy")
        listing, *reads = copy["ops"]
        if story.all("saved")[-1]["rc"] != 0 or "err" not in copy["ops"][-1]:
            return
        extra = {name for name, _ in listing.get("names", [])} - writes.keys()
        wrong = {name: outcome(read) for (name, write), read in zip(writes.items(), reads) if not holds(read, write)}
        why = f"the copy of {path} has {len(extra)} names too many {sorted(extra)[:3]}, and {len(wrong)} files wrong {[*wrong.items()][:3]}"
        self.claim("product", not extra and not wrong, story, why)

    def case_lost(self, story: Story) -> None:
        [lost], [retry] = story.all("lost"), story.all("retry")
        if retry["rc"] != 0 or named(lost, "until").get("t0", NEVER) > retry["t0"]:
            return
        self.claim("lost", lost["rc"] != 0, story, f"its node was lost, and {trouble(lost)}")
        for task in story.all("after"):
            read = task["ops"][0]
            fair = holds(read, story.facts["write"]) or self.excused(task) and read.get("err") not in (0, ENOENT)
            self.claim(
                "lost", fair, story, f"its retry committed {story.facts['write']['id']}, and {story.facts['path']} gave {outcome(read)}"
            )

    def case_consumers(self, story: Story) -> None:
        retries = {task["ops"][0]["path"]: task for task in story.all("retry")}
        for task in story.all("consumer"):
            path = task["ops"][0]["path"]
            # `weir run` may say that it could not learn how its task ended.
            if task["rc"] == 0 or "cancelled" in task or "may have been logged" in task["stderr"]:
                continue
            read = retries[path]["ops"][0]
            fair = holds(read, story.facts["writes"][path]) or self.excused(retries[path]) and read.get("err") not in (0, ENODATA, ENOENT)
            self.claim("retry", fair, story, f"{trouble(task)}, and {path} gave its retry {outcome(read)}")

    def case_hoard(self, story: Story) -> None:
        for holder in story.all("holder"):
            self.claim("mass", holder["ops"][0].get("err") == 0, story, f"it could not open its files: {trouble(holder)}")
        for survey in story.all("survey"):
            failed = survey["ops"][0].get("failed")
            self.claim("mass", failed == HOARD, story, f"{failed} of {HOARD} files gave EIO: {trouble(survey)}")
