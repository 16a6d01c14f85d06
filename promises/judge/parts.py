"""The rule for the case of load/parts.py."""

from promises.judge.cases import Cases, Story, gets, holds, outcome
from promises.load.rules import PARTS
from promises.load.work import OUTPUT


class Parts(Cases):
    def case_parts(self, story: Story) -> None:
        facts, workers = story.facts, story.all("worker")
        attempts, members = facts["attempts"], facts["members"]
        shares = sorted({(each["part"], tuple(each["members"])) for each in attempts})
        names, parts = sorted(name for _, share in shares for name in share), [part for part, _ in shares]
        succeeded = any(worker["rc"] == 0 for worker in workers)
        apart = len(set(parts)) == len(parts) and len(set(names)) == len(names) and set(names) <= set(members)
        whole = parts == list(range(PARTS)) and names == sorted(members)
        self.claim("parts", apart and (whole or len(parts) < PARTS and not succeeded), story, f"the attempts were given {shares}")
        self.claim("parts", all(share and list(share) == sorted(share) for _, share in shares), story, f"empty or unsorted: {shares}")
        # An attempt may have run on any node.
        faults = self.during(facts["t0"], facts["t1"])
        calm = story.calm and not facts["killed"] and not any(fault["victims"] or fault.get("refuses") for fault in faults)
        for each in attempts:
            for name, read in zip(each["members"], each["reads"]):
                fair = name in members and holds(read, members[name]) or read.get("err") != 0 and not calm
                self.claim("parts", fair, story, f"{name} gave attempt {each['id']} at part {each['part']} {outcome(read)}")
        for read in (read for task in story.all("after") for read in gets(task) if read["err"] == 0):
            made = [each for each in attempts if each["part"] == read["part"] and each["exited_0"]]
            fair = any(holds(read, {"id": each["id"], "len": OUTPUT}) for each in made)
            self.claim("parts", fair, story, f"{read['path']} gave {outcome(read)}, which no attempt that had exited 0 wrote")
        for read in self.sound_reads(story, "after") if succeeded else []:
            self.claim("parts", read["err"] == 0, story, f"a worker gave 0, and {read['path']} gave {outcome(read)}")
        if calm:
            self.works("parts", story, "worker")
            self.claim("parts", len(attempts) == PARTS + 1, story, f"{PARTS} parts, of which one fails once, had {len(attempts)} attempts")
