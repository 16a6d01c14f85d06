"""Rules for the cases of load/overflow.py."""

from errno import EIO

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.load.overflow import MOVED_WITHIN


class Overflow(Cases):
    def case_cellar(self, story: Story) -> None:
        facts = story.facts
        if (new := facts["new"]) and not self.during(facts["t0"], facts["t1"]):
            self.claim("overflow", new["moved"], story, f"{new['path']} had not moved after {MOVED_WITHIN} s")
        self.verdict.notes["late or failed files seen to move to the overflow"] += bool(new and new["moved"])
        for command in story.all("salvage"):
            fair = command["rc"] == 0 or self.during(command["t0"], command["t1"])
            self.claim("moved", fair, story, f"weir {' '.join(command['words'])} gave {command['rc']}: {command['stderr']!r}")
        for file in facts["files"]:
            for task in story.all(file["path"]):
                if "err" in (read := task["ops"][0]):  # Not even a crash of all excuses an error on a sound node.
                    fair = holds(read, file["write"]) or read["err"] and "bad" not in read and self.excused(task)
                    self.claim("moved", fair, story, f"{file['path']} was in the overflow, and gave task {task['id']} {outcome(read)}")

    def case_flood(self, story: Story) -> None:
        [writer] = story.all("writer")
        self.claim("overflow", writer["rc"] == 0, story, f"it wrote more than its node holds, and {trouble(writer)}")
        for task in story.all("after") if writer["rc"] == 0 else []:
            read = task["ops"][0]
            path = read["path"]
            fair = holds(read, story.facts["writes"][path]) or read.get("err") == EIO and "bad" not in read and path not in story.facts["safe"]
            self.claim("moved", fair, story, f"{path} was committed, and gave task {task['id']} {outcome(read)}")

    def swept(self) -> None:
        for entry in self.entries:
            if entry["type"] == "overflow_left":
                self.expect("overflow", not entry["names"], entry, f"after everything was deleted, the overflow has {entry['names'][:20]}")
