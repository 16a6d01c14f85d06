"""The rules for the cases of load/stores.py."""

from errno import EIO, EPERM, ESTALE

from promises.judge.cases import Cases, Story, exited_0, gets, holds, outcome
from promises.load.stores import KEPT
from promises.record import Json


class Stores(Cases):
    def case_sets(self, story: Story) -> None:
        writers = story.all("writer")
        self.works("sets", story, "restore", "restored", "after", "saved")
        if not any(fault["victims"] for each in story.all("salvage") for fault in self.during(each["t0"], each["t1"])):
            self.works("sets", story, "salvage")  # The record does not say which node it asks, so any node's loss excuses its error.
        for writer in writers if story.calm else []:
            fair = writer["rc"] == 0 or writer["ops"][-1].get("status") != 0
            self.claim("sets", fair, story, f"task {writer['id']}, the only writer of the store, got {writer['rc']}: {writer['stderr']!r}")
        for task in story.all("viewer", "restored", "after", "copy", "salvaged"):
            self.one_version(story, task, writers)
        for task in story.all("viewer") if story.calm else []:
            for read in (each for each in gets(task) if each["err"]):
                # Only a change that was under way, or had failed and was not yet made good, explains an error.
                since = max((each["t1"] for each in writers if each["rc"] == 0 and each["t1"] < task["t0"]), default=0)
                changes = [each for each in writers if each["t1"] > since and each["t0"] < read["t1"]]
                fair = read["err"] == ESTALE and changes or read["err"] == EIO and any(each["rc"] for each in changes)
                self.claim("sets", fair, story, f"{read['path']} gave task {task['id']} {outcome(read)}")
        for read in (read for task in story.all("copy") for read in gets(task)):
            self.claim("sets", read["err"] == 0, story, f"after weir wait --saved, the copy of {read['path']} gave {outcome(read)}")
        for read in (read for task in story.all("salvaged") for read in gets(task)):
            self.claim("sets", read["err"] == 0, story, f"weir salvage gave 0, and its copy of {read['path']} gave {outcome(read)}")

    def case_undeclared(self, story: Story) -> None:
        way, path = story.facts["way"], story.facts["path"]
        for call in story.reads("maker"):
            fair = call["err"] == EPERM or call["err"] and not story.calm
            self.claim("folders", fair, story, f"a {way} for {path} gave {outcome(call) if call['err'] else 0}")
        for look in story.reads("after"):
            self.claim("folders", look["err"], story, f"{path} exists after a {way}")
        for read in self.sound_reads(story, "after"):
            self.claim("folders", holds(read, story.facts["write"]), story, f"after a refused {way}, {read['path']} gave {outcome(read)}")

    def one_version(self, story: Story, task: Json, writers: list[Json]) -> None:
        """Each read is of a writer that had exited 0, and that no success had replaced before the reader began."""
        versions = set()
        for read in (each for each in gets(task) if each["err"] == 0):
            member = read["member"]
            rivals = [each for each in writers if member in each["writes"]]
            source = next((each for each in rivals if holds(read, each["writes"][member])), None)
            why = f"{read['path']} gave task {task['id']} {outcome(read)}"
            self.claim("sets", source and exited_0(source) < read["t_end"], story, f"{why}, which no writer that had exited 0 wrote")
            if source:
                newer = [each["id"] for each in rivals if each["rc"] == 0 and source["t1"] < each["t0"] and each["t1"] < task["t0"]]
                self.claim("sets", not newer, story, f"{why}, though tasks {newer} had replaced that")
                if member != KEPT:
                    versions.add(source["version"])
        self.claim("sets", len(versions) < 2, story, f"task {task['id']} read versions {sorted(versions)} of {story.facts['path']}")
