"""Rules for the errors of calls that change things, and for the status of `weir run`."""

from errno import EBUSY, EIO, ENOENT, EPERM, ESTALE

from promises.judge.history import Gen, name_of, named, tainted_at
from promises.judge.ledgers import Ledgers
from promises.judge.races import Races
from promises.load.rules import STEP_TASKS
from promises.record import NEVER, Json


def planned_status(task: Json, last: Json) -> int | None:
    """The status with which the actor ended, given its last operation, or None if it did not end by itself."""
    if "t0" in named(task, "detach"):  # The rest of the script is its child's.
        return 0
    if last["op"] == "exit":
        return int(last["status"])
    if last["op"] == "die":
        return 128 + int(last["signal"])
    if last.get("err", 0) == last.get("quit"):
        return 0
    if last.get("err") and not last.get("soft"):
        return 1
    return 0 if "err" in task["ops"][-1] else None


class Endings(Races, Ledgers):
    def ending(self, task: Json) -> None:
        """Errors of calls that change things, and the status of `weir run`."""
        ran = [each for each in task["ops"] if "t0" in each]
        last: Json = ran[-1] if ran else {"op": "nothing"}
        planned = planned_status(task, last)
        for each in ran:
            self.expect("signal", "eintr" not in each or each["op"] == "lock", task, f"{each['op']} of {self.path(each)} gave EINTR")
        if tainted_at(task) < NEVER:
            self.expect(
                "taint",
                task["rc"] != 0,
                task,
                lambda: f"weir run gave 0 after {[(each['op'], each['path'], name_of(each['err'])) for each in ran if each.get('err')]}",
            )
            if planned == 0 or last.get("err") and last["t0"] > tainted_at(task):
                return
        if task["rc"] == 0:
            self.expect("writer", planned == 0, task, f"weir run gave 0 for a command that ended with {planned}")
            return
        if "case" in task:  # The rule of its case says which errors it may meet.
            return
        refused = not ran and any(fault.get("refuses") == task["node"] for fault in self.during(task["t0"], task["t1"]))
        if refused or self.excused(task):
            return
        gen = self.gens[task["gens"][0]["id"]] if task["gens"] else None
        if "race" in task and task["step"] == "rec" and self.met_a_rival(task, last):
            return
        if "remade" in task and task["rc"] == 125 and "err" in task["ops"][0] and self.ended_early(task, task["ops"][0]):
            return
        spoilt = gen and gen.after and any(self.may_have_failed(other, task["t1"]) for other in self.at[gen.after])
        copied = gen and gen.rule == "renamed" and self.may_be_lost(gen, task["t0"], task["t1"])
        joined = task["rc"] == 125 and (self.has_failed_partner(task) if "ledger" in task else self.joined_a_failure(task, gen))
        # The kernel may hide an error of its read-ahead. weir cannot tell, so it may fail the task wherever the read itself may fail.
        unseen = task["rc"] == 125 and any(
            f"an error for {each.get('path')} " in task["stderr"]
            and (input_ := self.source(each))
            and self.may_be_lost(input_, each["t0"], each["t1"])
            for each in self.reads(task)
        )
        self.expect(
            "writer",
            task["rc"] == planned or spoilt or copied or joined or unseen,
            task,
            f"weir run gave {task['rc']}, not {planned}: {task['stderr']!r}",
        )
        error = last.get("err")
        is_read = last in self.reads(task) and not last.get("write_failed") or last["op"] == "list"
        if not error or is_read or last["op"] == "rmtree":
            return
        if "ledger" in task:
            return self.ledger_error(task, last)
        if error == EIO and last.get("write_failed") and last["n"] % last["chunk"]:
            # The kernel turned its input's error into a short count. That has failed the task, and so its output.
            source = self.source(last)
            if source and (self.may_have_failed(source, last["t1"]) or self.may_be_lost(source, task["t0"], last["t1"])):
                return
        if error == EBUSY:
            # Under `after`, a file grows on when its task has ended, until the file that it waits for has committed.
            waiting = (
                [
                    other
                    for other in self.at[gen.path]
                    if other.after
                    and other.succeeded
                    and other.began < last["t1"]
                    and not any(each.proved < task["t0"] for each in self.at[other.after])
                ]
                if gen
                else []
            )
            fair = gen and any(other.node != gen.node for other in self.rivals(gen, task["t0"], last["t1"]) + waiting)
            self.expect("busy", fair, task, f"{last['op']} of {self.path(last)} gave EBUSY with no other writer")
        elif gen and error == ENOENT and last["op"] == "unlink":
            self.expect("fresh", self.may_be_absent(gen.path, task["t0"], last["t1"]), task, f"unlink did not find {gen.path}")
        elif error == EPERM and task.get("counted"):
            self.expect(
                "step", self.exits(task["step"], last["t1"]) >= STEP_TASKS, task, "the directory took no more before its step ended"
            )
        else:
            moved = error == ENOENT and any(
                each["rc"] != 0 and each is not task and key in task and each.get(key) == task[key]
                for each in self.of_step["mover"]
                for key in ("moves", "shuttle")
            )
            self.expect(
                "writer",
                error == EIO and (spoilt or copied) or moved,
                task,
                f"{last['op']} of {gen.path if gen else self.path(last)} gave {name_of(error)}: {task['stderr']!r}",
            )

    def met_a_rival(self, task: Json, last: Json) -> bool:
        """Whether a task that appends to one name with others was told that one of them writes it, or that a fault has failed it."""
        others = [
            each for each in self.of_step["rec"] if each.get("group") == task["group"] and each is not task and each["t0"] < task["t1"]
        ]
        rivals = [each for each in others if "t0" in named(each, "open")]
        if last.get("err") == EIO:
            return any(each["rc"] != 0 and self.excused(each) for each in rivals)
        if last.get("err") == ESTALE:
            # Only the library can correct the position of an append that another node's has overtaken.
            is_overtaken = any(
                each["node"] != task["node"]
                and each["t1"] > named(task, "open")["t0"]
                and named(each, "write").get("t0", NEVER) < last["t1"]
                for each in rivals
            )
            return last["op"] == "write" and not task.get("library") and is_overtaken
        return last.get("err") == EBUSY and bool(rivals)

    def joined_a_failure(self, task: Json, gen: Gen | None) -> bool:
        """Whether a slow writer of Swap opened its file only after a doomed task on its node had renamed one there."""
        return (
            task["step"] == "swap"
            and gen is not None
            and any(
                other.node == gen.node
                and other.rule == "renamed"
                and not other.succeeded
                and other.began < named(task, "open").get("t1", 0)
                for other in self.rivals(gen, task["t0"], task["t1"])
            )
        )
