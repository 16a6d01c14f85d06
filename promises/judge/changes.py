"""Rules for the cases of load/changes.py."""

from errno import EIO

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.judge.history import STALE, TRAIL, named


class Changes(Cases):
    def case_edit(self, story: Story) -> None:
        path, old, way = story.facts["path"], story.facts["old"], story.facts["way"]
        found = story.reads("found")
        kept = any(read.get("runs", [])[:1] == [[old["id"], 0, old["len"]]] for read in found)
        # A committed version outlasts the loss of one node, even of the editor's.
        excused = any(fault.get("several") for fault in self.during(story.facts["t0"], story.facts["t1"]))
        self.claim(
            "restore", kept or excused, story, f"after a failed {way}, {path}'s commit {old['id']} is in none of {[*map(outcome, found)]}"
        )
        if way != "edit":
            return
        for task in story.all("sizer"):
            self.claim("failed", named(task, "fstat").get("size") != 0, story, f"fstat showed {path}, which has failed, as empty")
        for task in story.all("patcher"):
            self.claim("failed", task["rc"] != 0, story, f"task {task['id']} patched {path}, which has failed, and got 0")
        for read in story.reads("failed"):
            self.claim(
                "failed", read["err"] == EIO or read["err"] and not story.calm, story, f"{path} has failed, and gave {outcome(read)}"
            )
        if story.calm:
            status, said, errors = story.facts["why"]
            # With several nodes out, the catalog may not answer.
            self.claim("why", "failed" in said or status and excused, story, f"{path} gave EIO, and weir why says {said + errors!r}")
            self.claim("why", story.facts["logged"], story, f"{path} gave EIO, and no log names it")
        self.works("restore", story, "restore")
        if story.all("restore")[0]["rc"] == 0:
            for read in story.reads("after"):
                self.claim("restore", holds(read, old) or read["err"] and not story.calm, story, f"restored, {path} gave {outcome(read)}")
            times = [stat["mtime"] for task in story.all("before", "after") if "mtime" in (stat := named(task, "stat"))]
            self.claim("restore", len(times) < 2 or times[0] == times[1], story, f"{path} was restored with another time: {times}")

    def case_slices(self, story: Story) -> None:
        path, tasks = story.facts["path"], story.all("filler", "doomed")
        for read in story.reads("after"):
            if read["err"]:
                fair = not story.calm or read["err"] == EIO and any(task["rc"] != 0 for task in tasks)
                self.claim("update", fair, story, f"{path} gave {outcome(read)}, though all its writers got 0")
                continue
            done = {task["id"]: named(task, "write") for task in tasks if task["rc"] == 0}
            lost = [task for task, write in done.items() if [write["id"], write["off"], write["off"] + write["len"]] not in read["runs"]]
            self.claim(
                "update",
                "bad" not in read and not lost,
                story,
                f"{path} is {outcome(read)}, without what tasks {lost} wrote by {story.facts['way']}",
            )
        if story.facts["way"] != "map" and len({task["node"] for task in tasks}) == 1 and not story.all("doomed"):
            self.works("update", story, "filler")

    def case_refusal(self, story: Story) -> None:
        path, way, [writer] = story.facts["path"], story.facts["way"], story.all("writer")
        first, second = (each for each in writer["ops"] if each["op"] == "write")
        if way == "plain hole":
            self.works("refused", story, "writer")
            runs = [
                [first["id"], 0, first["len"]],
                [0, first["len"], second["off"]],
                [second["id"], second["off"], second["off"] + second["len"]],
            ]
            for read in story.reads("after") if second.get("err") == 0 else []:
                fair = not story.calm if read["err"] else read["runs"] == runs and "bad" not in read
                self.claim("refused", fair, story, f"{path}, which has a hole, gave {outcome(read)}")
            return
        self.claim("refused", writer["rc"] != 0, story, f"after a {way} in {path}, {trouble(writer)}")
        for read in story.reads("after"):
            self.claim(
                "refused", read["err"] == EIO or read["err"] and not story.calm, story, f"after a {way}, {path} gave {outcome(read)}"
            )

    def case_glimpse(self, story: Story) -> None:
        [writer], facts = story.all("writer"), story.facts
        synced, trail = named(writer, "fsync"), STALE if self.during(facts["t0"], facts["t1"]) else TRAIL
        self.works("empty", story, "writer")
        for task in story.all("looker"):
            stat = named(task, "stat")
            if "size" in stat and synced.get("err") == 0 and synced["t1"] < stat["t0"] - trail and writer["rc"] == 0:
                who = "a task of its step" if "library" in task else "a program outside weir run"
                self.claim(
                    "empty",
                    0 < stat["size"] <= facts["size"],
                    story,
                    f"{who} was told {stat['size']} of {facts['path']}'s {facts['size']} bytes",
                )

    def case_folderlock(self, story: Story) -> None:
        tasks = [task for task in story.all("holder") if task["rc"] == 0]
        who = [f"{task['id']} {'with' if task['library'] else 'without'} the library" for task in tasks]
        for promise, start, did in (("dirlock", "lock", "held"), ("lock", "list", "used")):
            spans = sorted((named(task, start)["t1"], named(task, "close")["t0"]) for task in tasks)
            alone = len(spans) < 2 or spans[0][1] < spans[1][0]
            self.claim(promise, alone, story, f"tasks {who} locked and {did} {story.facts['path']} at once, and got 0")

    def case_scratch(self, story: Story) -> None:
        self.works("own", story, "writer")
        read = named(story.all("writer")[0], "read")
        if read.get("err") == 0:
            self.claim("own", read["runs"] == story.facts["runs"], story, f"patched, {story.facts['path']} gave {outcome(read)}")

    def case_remains(self, story: Story) -> None:
        facts = story.facts
        faults = self.during(facts["t0"], facts["t1"])
        if not faults:  # A silent node stops the command.
            self.works("accept", story, "accept")
        for read in story.reads("after"):
            gone = any(fault.get("may_lose") for fault in faults) and read.get("n") == 0
            fair = holds(read, facts["write"]) or gone or read["err"] and not story.calm
            self.claim(
                "accept", fair, story, f"{facts['write']['len']} bytes were synced, and accepted {facts['path']} gave {outcome(read)}"
            )
