"""The rule for the case of load/copies.py."""

from promises.judge.cases import Cases, Story, holds, outcome, trouble


class Copies(Cases):
    def case_survivors(self, story: Story) -> None:
        """The fault excuses only the writers on its two nodes."""
        facts = story.facts
        for writer in story.all("writer"):
            self.claim("copies", writer["rc"] == 0 or writer["node"] in facts["dead"], story, f"its node was sound, and {trouble(writer)}")
        for task in story.all("after"):
            for read in task["ops"][:-1]:
                why = f"{read['path']} was committed, and gave task {task['id']} {outcome(read)}"
                self.claim("copies", holds(read, facts["committed"][read["path"]]), story, why)
        for command in story.all("salvage"):
            self.claim("copies", command["rc"] == 0, story, f"weir {' '.join(command['words'])} gave {command['rc']}: {command['stderr']!r}")
        for path, write in facts["synced"].items():
            for read in story.reads(path):
                self.claim("copies", holds(read, write), story, f"{write['len']} bytes of {path} were synced, and {outcome(read)} salvaged")
