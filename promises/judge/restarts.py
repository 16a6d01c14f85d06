"""The rule for the case of load/restarts.py."""

from promises.judge.cases import Cases, Story, gets, holds, outcome, trouble
from promises.judge.history import named
from promises.record import NEVER


class Restarts(Cases):
    def case_revived(self, story: Story) -> None:
        struck, writes = story.facts["struck"], story.facts["writes"]
        tasks = {task["role"]: task for task in story.all("handler", "loser", "ordinary")}
        # Only a task that was resting at the crash is judged.
        rests = {role: named(task, "until") for role, task in tasks.items()}
        rested = {role for role, rest in rests.items() if rest.get("t0", NEVER) < struck and rest.get("us", NEVER) > (struck + 0.1) * 1e6}
        for role in rested:
            self.claim("revived", (tasks[role]["rc"] == 0) == (role == "handler"), story, f"as the {role}, {trouble(tasks[role])}")
        for read in (read for task in story.all("after") for read in gets(task)):
            role, why = read["path"].rpartition("/")[2].removesuffix(".close"), f"{read['path']} gave {outcome(read)}"
            if role == "lost" and "loser" in rested or role == "ordinary" and role in rested:
                self.claim("revived", read["err"], story, why)
            elif role in rested:
                self.claim("revived", holds(read, writes[read["path"]]), story, why)
