"""Rules for the cases of load/freeing.py."""

from errno import ENODATA, ENOENT

from promises.judge.cases import Story, holds, outcome
from promises.judge.nights import Nights
from promises.load.work import OUTPUT


class Freeing(Nights):
    def case_evidence(self, story: Story) -> None:
        self.case_skim(story, "evidence")

    def case_harvest(self, story: Story) -> None:
        facts = story.facts
        for task in story.all("after"):
            (source, output), write = task["ops"][:2], facts["inputs"][task["stem"]]
            may_lose = any(fault.get("may_lose") for fault in self.during(facts["t0"], task["t1"]))
            if "err" not in output or may_lose or self.is_unmounted(task, task["t1"]):
                continue
            makers = [each["id"] for each in facts["attempts"] if holds(each["input"], write)]
            is_safe = holds(source, write) or any(holds(output, {"id": maker, "len": OUTPUT}) for maker in makers)
            is_hidden = self.excused(task) or any(fault.get("may_hide") for fault in self.during(task["t0"], task["t1"]))
            excused = is_hidden and any(read["err"] not in (0, ENODATA, ENOENT) for read in (source, output))
            why = f"with {facts['way']}, {source['path']} gave {outcome(source)}, and its output {outcome(output)}; {makers} had read it"
            self.claim("consumed", is_safe or excused, story, why)
