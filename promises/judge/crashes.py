"""Rules for the cases of load/crashes.py."""

from errno import EIO, ENODATA

from promises.judge.cases import Cases, Story, exited_0, gets, holds, outcome


class Crashes(Cases):
    def case_rows(self, story: Story) -> None:
        [first], rows = story.all("first"), story.facts["rows"]
        self.works("rows", story, "retry", *["first"] * (first["ops"][-1].get("status") == 0))
        committed = [read for task in story.all("after") for read in gets(task) if read["err"] == 0]
        for read in committed:
            fair = holds(read, rows["first"]) and exited_0(first) < read["t_end"]
            self.claim("rows", fair, story, f"task {first['id']} got {first['rc']}, and {read['path']} gave {outcome(read)}")
        missing = [read for read in self.sound_reads(story, "after") if read["err"]]
        why = f"task {first['id']} got {first['rc']}, {len(committed)} of its files committed, and {len(missing)} gave errors"
        self.claim("rows", not missing or not committed and first["rc"] != 0, story, why)
        self.verdict.notes["clean tasks that committed all though their node was lost"] += bool(committed and first["rc"])
        # An error that a fault excuses may have hidden a commit, to which the retry then rightly appends.
        for read in self.sound_reads(story, "retried") if len(missing) == len(story.all("after")[0]["ops"]) - 1 else []:
            self.claim("rows", holds(read, rows["retry"]), story, f"after a clean retry, {read['path']} gave {outcome(read)}")

    def case_heir(self, story: Story) -> None:
        """The crash of all nodes excuses nothing here."""
        facts = story.facts
        freed = any(read["err"] == ENODATA for read in story.reads("freed"))
        self.claim("heirs", freed, story, f"{facts['way']} did not free {facts['path']}")
        for task in story.all("after") if freed else []:
            why = f"{facts['way']} freed {facts['path']} from a disk, and after the crash its output gave {outcome(task['ops'][0])}"
            self.claim("heirs", holds(task["ops"][0], facts["write"]), story, why)

    def case_owed(self, story: Story) -> None:
        path = story.facts["path"]
        lost = any(read["err"] == EIO for task in story.all("after") for read in gets(task))
        named = any(each["type"] == "lost_result" and each["path"] == path for each in self.entries)
        self.claim("owed", lost == named, story, f"{path} was {'' if lost else 'not '}lost unsaved, and status said otherwise")
        self.verdict.notes["stores that were lost unsaved, removed and named"] += lost and named
