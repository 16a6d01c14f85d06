"""Rules for the case of load/short.py."""

from errno import ENODATA, ENOENT

from promises.judge.cases import Cases, Story, holds, outcome
from promises.load.rules import AT_LEAST, DEADLINE, SCAN_FILES
from promises.record import NEVER, Json


class Short(Cases):
    def case_straggler(self, story: Story) -> None:
        facts, writes = story.facts, story.facts["writes"]
        self.works("short", story, "imager", "waiter", "deriver", "saved")
        for task in story.all("member") if story.calm else []:
            self.claim("short", task["rc"] == 0 or task["ops"][-1].get("status") != 0, story, f"a member was refused: {task['stderr']!r}")
        for read in story.reads("late"):
            fair = holds(read, writes[read["path"]]) or read["err"] and not story.calm
            self.claim("short", fair, story, f"the last member was committed, and {read['path']} gave {outcome(read)}")
        listings = [listing for listing in story.reads("imager") if listing["err"] == 0]
        if not listings:
            return
        seen = [sorted(f"{facts['path']}/{name}" for name, _ in listing["names"]) for listing in listings]
        members = seen[0]
        self.claim("short", all(each == members for each in seen), story, f"its listed readers were given {seen}")
        self.fired_in_time(story, members, listings[0]["t1"])
        for task in story.all("imager", "waiter"):
            for read in (each for each in task["ops"] if each["op"] == "get" and "err" in each):
                fair = holds(read, writes[read["path"]]) if read["path"] in members else read["err"] == ENOENT
                excused = read["err"] and not story.calm and (read["err"] != ENOENT or self.is_unmounted(task, read["t1"]))
                self.claim("short", fair or excused, story, f"it fired with {members}, and {read['path']} gave {outcome(read)}")
        self.marks(story, len(members) < SCAN_FILES)

    def fired_in_time(self, story: Story, members: list[str], ended: float) -> None:
        def met(path: str) -> float:
            ends = [task["ops"][-1] for task in story.all("member") if task["label"] == path]
            return float(min((end.get("t0", NEVER) for end in ends if end.get("status") == 0), default=NEVER))

        times = sorted(map(met, members))
        fair = len(times) >= AT_LEAST and times[-1] < ended and (len(times) == SCAN_FILES or times[AT_LEAST - 1] + DEADLINE < ended)
        self.claim("short", fair, story, f"its listing ended with {members}, whose rules were met {[ended - t for t in times]} s before")
        # What was committed before the deadline began is never left out.
        began = sorted(map(met, story.facts["writes"]))[AT_LEAST - 1]
        left = [task["label"] for task in story.all("member") if task["rc"] == 0 and task["t1"] < began and task["label"] not in members]
        lost = any(fault.get("may_lose") for fault in self.during(story.facts["t0"], story.facts["t1"]))
        self.claim("short", not left or lost, story, f"{left} had committed in time, and was left out")

    def marks(self, story: Story, short: bool) -> None:
        makers: list[Json] = [story.all("imager")[0], *story.all("deriver")]
        if makers[0]["rc"] != 0:
            return
        for maker, task in zip(makers, story.all("mark")):
            mark = task["ops"][0]
            if maker["rc"] == 0 and "err" in mark:
                fair = mark["err"] == (0 if short else ENODATA) or mark["err"] not in (0, ENODATA) and not story.calm
                self.claim(
                    "marked", fair, story, f"its scan fired {'short' if short else 'whole'}, and {mark['path']}'s mark gave {mark['err']}"
                )
        for note in story.reads("note"):
            self.claim(
                "marked",
                (note["err"] == 0) == short,
                story,
                f"its scan fired {'short' if short else 'whole'}, and {note['path']} gave {note['err']}",
            )
