"""The rule for the case of load/moving.py. Its outputs are also judged as any worker's are."""

from errno import EEXIST, ENODATA, ENOENT
from itertools import pairwise

from promises.judge.cases import Story, holds, outcome
from promises.judge.work import Work
from promises.load.moving import PARTS
from promises.record import Json


class Moving(Work):
    def case_drift(self, story: Story) -> None:
        facts = story.facts
        faults = self.during(facts["t0"], facts["t1"])
        calm = story.calm and not any(fault["victims"] or fault.get("refuses") for fault in faults)
        for stem in facts["inputs"]:
            attempts = sorted((each for each in facts["attempts"] if each["stem"] == stem and each["began"]), key=lambda each: each["began"])
            self.outputs(story, stem, attempts)
            self.succession(story, stem, attempts, calm)
            if not any(fault.get("may_lose") for fault in faults):
                self.remainder(story, stem, attempts)
            if not faults and not stem.endswith("late"):
                self.claim("drift", len(attempts) <= 2, story, f"{stem} never fails, and had {len(attempts)} attempts")
        for worker in story.all("worker") if calm else []:
            self.claim("drift", worker["rc"] == 0, story, f"no match fails twice, and a worker gave {worker['rc']}: {worker['stderr']!r}")

    def succession(self, story: Story, stem: str, attempts: list[Json], calm: bool) -> None:
        """Of two attempts that have both made files, the one that began first makes none once the other has begun."""
        makers = [each for each in attempts if any(create.get("err") == 0 for create in each["creates"])]
        for earlier, later in pairwise(makers):
            late = [create["t0"] for create in earlier["creates"] if create.get("err") == 0 and create["t0"] > later["began"]]
            self.claim("drift", not late, story, f"attempt {earlier['id']} at {stem} made files at {late}, after {later['id']} had begun")
            self.verdict.notes["attempts that were run again with no node lost"] += calm
        for each in attempts:
            if each["input"].get("err") == 0:
                self.claim("bytes", holds(each["input"], story.facts["inputs"][stem]), story, f"{stem}.in gave {outcome(each['input'])}")
            if calm:
                met = any(create.get("err") == EEXIST for create in each["creates"])
                self.claim("drift", not met, story, f"attempt {each['id']} at {stem} met an earlier one's file")

    def remainder(self, story: Story, stem: str, attempts: list[Json]) -> None:
        """With a success, only that attempt's files are left. Without one, the input is."""
        [witness], reads = story.all("inputs"), self.last_reads(story, stem)
        listing = witness["ops"][-2]
        if not reads or listing.get("err") != 0 or self.excused(witness):
            return
        if reads[0]["err"]:
            source = next(each for each in witness["ops"] if each.get("path") == f"{stem}.in")
            self.claim("drift", source["err"] not in (ENODATA, ENOENT), story, f"{stem} has no output, and its input gave {outcome(source)}")
            return
        start = stem.rpartition("/")[2]
        wanted = {f"{start}.{run[0]}.{part + 1}.part" for run in reads[0]["runs"] for part in range(PARTS)}
        found = {name for name, _ in listing["names"] if name.startswith(f"{start}.") and name.endswith(".part")}
        why = f"after attempts {[each['id'] for each in attempts]}, {stem} lacks {sorted(wanted - found)}, and has {sorted(found - wanted)}"
        self.claim("drift", found == wanted, story, why)
