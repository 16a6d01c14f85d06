"""Rules for the cases of load/handles.py."""

from errno import EIO, ESTALE

from promises.judge.cases import Cases, Story, holds, outcome, trouble
from promises.judge.history import named
from promises.record import NEVER


class Handles(Cases):
    def case_oldhandle(self, story: Story) -> None:
        facts, [reader] = story.facts, story.all("reader")
        read = reader["ops"][-2]
        if "err" not in read or any(task["rc"] != 0 or task["t1"] > named(reader, "lock")["t0"] for task in story.all("changer")):
            return
        stale = EIO if read["how"] == "m" else ESTALE  # The actor records a SIGBUS as EIO.
        fair = holds(read, facts["write"]) or read["err"] in (ESTALE, stale) or read["err"] and not story.calm
        why = f"after a {facts['way']}, an older handle on {facts['path']} gave {outcome(read)}, not {facts['write']['id']}"
        self.claim("handle", fair, story, why)

    def case_lostlock(self, story: Story) -> None:
        for path, write in story.facts["writes"].items():
            [holder], [successor] = ([task for task in story.all(role) if task["guards"] == path] for role in ("holder", "successor"))
            held, taken, rest = named(holder, "lock"), named(successor, "lock"), named(holder, "until")
            self.claim("holder", held.get("err") == 0, story, f"it could not lock: {trouble(holder)}")
            if held.get("err") != 0 or successor["rc"] != 0 or not held["t1"] < taken["t1"] < rest.get("t1", NEVER):
                continue
            went_on = named(holder, "write").get("err") == 0
            self.claim("holder", not went_on, story, f"task {successor['id']} had taken its lock, and task {holder['id']} wrote {path}")
            for task in story.all("after"):
                if (read := task["ops"][0])["path"] == path:
                    fair = holds(read, write) or self.excused(task) and read.get("err") != 0
                    self.claim("holder", fair, story, f"the next holder committed {write['id']}, and {path} gave {outcome(read)}")
