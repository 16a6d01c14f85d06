"""The rule for the case of load/ranks.py."""

from promises.judge.cases import Cases, Story, exited_0, gets, holds, outcome
from promises.record import NEVER


class Ranks(Cases):
    def case_ranks(self, story: Story) -> None:
        [lead], writes = story.all("lead"), story.facts["writes"]
        if story.facts["way"] == "sound":
            self.works("ranks", story, "lead", "rank")
        ranks = [rank for rank in story.all("rank") if "t0" in rank["ops"][0]]
        ended = max(map(exited_0, [lead, *ranks]))  # The earliest that the task can have succeeded.
        self.claim("ranks", lead["rc"] != 0 or ended < lead["t1"], story, f"task {lead['id']} got 0, though a rank had not exited 0")
        committed = False
        for task in story.all("lead", "early", "after"):
            for read in (each for each in gets(task) if each["err"] == 0):
                why = f"{read['path']} gave task {task['id']} {outcome(read)}"
                self.claim("ranks", holds(read, writes[read["path"]]), story, why)
                if task is not lead:
                    self.claim("ranks", ended < read["t_end"], story, f"{why} before task {lead['id']} and its ranks had exited 0")
                    committed = True
        # A rank that could not join has no file.
        made = {each["path"] for task in [lead, *ranks] for each in task["ops"][:1]}
        for read in self.sound_reads(story, "after") if committed or lead["rc"] == 0 else []:
            why = f"task {lead['id']} got {lead['rc']} or committed a file, and {read['path']} gave {outcome(read)}"
            self.claim("ranks", read["err"] == 0 or read["path"] not in made, story, why)
        for late in story.all("late"):
            # The task's end is surely logged only if no fault has kept its `weir run` from that.
            if lead["rc"] == 0 or story.calm:
                self.claim("ranks", late["rc"] != 0 and exited_0(late) == NEVER, story, f"a rank joined task {lead['id']} after its end")
