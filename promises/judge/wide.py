"""The rule for the case of load/wide.py."""

from promises.judge.cases import Cases, Story, holds, outcome
from promises.record import NEVER


class Wide(Cases):
    def case_wide(self, story: Story) -> None:
        [reader] = story.all("reader")
        replaced = min((task["t1"] for task in story.all("change")[1:] if task["rc"] == 0), default=NEVER)
        self.works("opened", story, "reader")
        for read in (each for each in reader["ops"] if each["op"] == "get" and "err" in each):
            old, fresh = story.facts["writes"][read["path"]], story.facts["fresh"].get(read["path"])
            is_due = fresh and replaced < self.horizon(reader, read)
            fair = fresh and holds(read, fresh) or not is_due and holds(read, old) or read["err"] and not story.calm
            self.claim("opened", fair, story, f"{read['path']} gave task {reader['id']} {outcome(read)}; its first version is {old['id']}")
