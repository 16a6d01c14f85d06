"""Rules for the case of load/work.py."""

from errno import EIO

from promises.judge.cases import Cases, Story, holds, outcome
from promises.load.rules import ATTEMPTS
from promises.load.work import OUTPUT
from promises.record import Json


class Work(Cases):
    def case_queue(self, story: Story) -> None:
        facts, workers = story.facts, story.all("worker")
        faults = self.during(facts["t0"], facts["t1"])
        # An attempt may have run on any node.
        calm = story.calm and not facts["killed"] and not any(fault["victims"] or fault.get("refuses") for fault in faults)
        for stem, match in facts["matches"].items():
            attempts = [each for each in facts["attempts"] if each["stem"] == stem]
            self.outputs(story, stem, attempts)
            self.tries(story, stem, match, attempts, calm)
        status = int(any(match["failures"] == ATTEMPTS for match in facts["matches"].values()))
        for worker in workers:
            fair = worker["rc"] == status or not calm and worker["rc"] != 0
            self.claim("queue", fair, story, f"a worker gave {worker['rc']}, not {status}: {worker['stderr']!r}")

    def outputs(self, story: Story, stem: str, attempts: list[Json]) -> None:
        """Whatever is read of a match's outputs is of one attempt, which had exited 0, and after which none starts."""
        tasks = [task for task in story.all("follower", "after") if task["stem"] == stem]
        reads = [read for task in tasks for read in task["ops"][:-1] if read.get("err") == 0]
        for read in reads:
            fair = any(
                holds(read, {"id": each["id"], "len": OUTPUT}) and each["exited_0"] and each["exited_0"] < read["t_end"]
                for each in attempts
            )
            self.claim("outputs", fair, story, f"{read['path']} gave {outcome(read)}, which no attempt that had exited 0 wrote")
        # A writer that a fault has hit may have committed its file twice, which makes two matches.
        if not reads or sum(task["label"] == stem for task in story.all("source")) > 1:
            return
        winners, first = {run[0] for read in reads for run in read["runs"]}, min(read["t_end"] for read in reads)
        self.claim("once", len(winners) == 1, story, f"the outputs of {stem} were committed by attempts {winners}")
        late = [each["id"] for each in attempts if each["input"].get("t0", 0) > first and each["input"].get("err") == 0]
        self.claim("once", not late, story, f"attempts {late} ran for {stem} after its success")
        for read in self.last_reads(story, stem):
            self.claim("outputs", read["err"] == 0, story, f"an output of {stem} was committed, and {read['path']} gave {outcome(read)}")

    def last_reads(self, story: Story, stem: str) -> list[Json]:
        """The reads after the workers' end, unless a fault excuses their errors."""
        may_lose = any(fault.get("may_lose") for fault in self.during(story.facts["t0"], story.facts["t1"]))
        return [
            read
            for task in story.all("after")
            if task["stem"] == stem and not may_lose and not self.excused(task)
            for read in task["ops"][:-1]
            if "err" in read and not any(fault.get("may_hide") for fault in self.during(task["t0"], task["t1"]))
        ]

    def tries(self, story: Story, stem: str, match: Json, attempts: list[Json], calm: bool) -> None:
        fed = [each for each in attempts if each["input"].get("err") == 0]
        for each in fed:
            self.claim("bytes", holds(each["input"], match["write"]), story, f"{stem}.in gave an attempt {outcome(each['input'])}")
        if any(worker["rc"] == 0 for worker in story.all("worker")):
            for read in self.last_reads(story, stem):
                self.claim("queue", read["err"] == 0, story, f"a worker gave 0, and {read['path']} gave {outcome(read)}")
        if not calm:
            return
        wanted = min(match["failures"] + 1, ATTEMPTS)
        self.claim("queue", len(fed) == wanted, story, f"{stem} had {len(fed)} attempts that got their input, not {wanted}")
        for read in (read for task in story.all("follower") if task["stem"] == stem for read in task["ops"][:1]):
            fair = read.get("err") == (EIO if match["failures"] == ATTEMPTS else 0)
            self.claim(
                "queue", fair, story, f"{read['path']}, which fails {match['failures']} times, gave its waiting reader {outcome(read)}"
            )
