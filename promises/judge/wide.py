"""The rule for the case of load/wide.py."""

from errno import EIO

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.record import NEVER, Json


class Wide(Cases):
    def case_wide(self, story: Story) -> None:
        [reader] = story.all("reader")
        replaced = min((task["t1"] for task in story.all("change")[1:] if task["rc"] == 0), default=NEVER)
        if any(each["op"] == "get" and each.get("err") == EIO for each in reader["ops"]):
            self.claim("opened", reader["rc"] == 125 or not story.calm, story, trouble(reader))
        else:
            self.works("opened", story, "reader")
        for read in (each for each in reader["ops"] if each["op"] == "get" and "err" in each):
            old, fresh = story.facts["writes"][read["path"]], story.facts["fresh"].get(read["path"])
            is_due = fresh and replaced < self.horizon(reader, read)
            fair = fresh and holds(read, fresh) or not is_due and holds(read, old) or read["err"] and not story.calm
            fair = fair or read["err"] == EIO and self.fell_in_the_gap(story, reader, read)
            self.claim("opened", fair, story, f"{read['path']} gave task {reader['id']} {outcome(read)}; its first version is {old['id']}")

    def fell_in_the_gap(self, story: Story, reader: Json, read: Json) -> bool:
        """Whether a read may have come between its file's removal and the create that followed."""
        calls = [each for task in story.all("change") for each in task["ops"] if each.get("path") == read["path"]]
        removed = min((each.get("t0", NEVER) for each in calls if each["op"] == "unlink"), default=NEVER)
        remade = min((each["t1"] for each in calls if each["op"] == "open" and each.get("err") == 0), default=NEVER)
        return bool(removed < read["t1"] and self.horizon(reader, read) < remade)
