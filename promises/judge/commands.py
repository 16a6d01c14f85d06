"""Rules for weir's commands, and for the copies that they and save_to make."""

from collections import defaultdict
from errno import errorcode

from promises.judge.history import Gen, History
from promises.record import NEVER, Json


class Commands(History):
    def saved(self) -> None:
        seen: dict[str, list[tuple[float, Gen]]] = defaultdict(list)
        for task in self.of_step["saved"]:
            op = task["ops"][0]
            if "err" not in op:
                continue
            path = self.path(op)
            gen = self.content(task, op, "save") if "n" in op else None
            if op["err"] == 0:
                self.expect(
                    "save", gen and op["n"] == gen.size and gen.t_met < op["t1"], task, f"the copy of {path} is {op['n']} bytes of {gen}"
                )
            for t, earlier in seen[path][-3:]:
                went_back = t < op["t0"] and (not gen or earlier.began > gen.proved)
                self.expect("save", not went_back, task, f"the copy of {path} went back from {earlier} to {gen}")
            if gen:
                seen[path].append((op["t1"], gen))
            if task.get("final"):
                self.finally_saved(task, op, gen)
            if task.get("overdue"):
                due = self.gens[task["overdue"]]
                fair = gen is due or self.may_be_lost(due, task["t0"], task["t1"]) or len(self.current(path, task["t0"], task["t1"])) > 1
                self.expect("save", fair, task, f"a minute after its commit, the copy of {path} is {gen}, not {due}")

    def finally_saved(self, task: Json, op: Json, copy: Gen | None) -> None:
        """After `weir wait --saved`, the copy is that of the last commit, whoever has deleted the file since."""
        path = self.path(op)
        gens = [gen for gen in self.at[path] if not gen.is_unlink and gen.began < task["t0"]]
        last = max((gen for gen in gens if gen.proved < task["t0"]), key=lambda gen: gen.proved)
        later = [gen for gen in gens if gen is last or gen.task["t1"] > last.task["t0"]]
        lost = any(fault.get("may_lose") and fault["struck"] < self.on_disk(last) for fault in self.during(last.task["t0"], task["t0"]))
        self.expect(
            "save",
            copy in later or lost,
            task,
            f"after weir wait --saved, the copy of {op['path']} is {copy or errorcode.get(op['err'])}, not {last}",
        )

    def salvage_excused(self, gen: Gen, t: float) -> bool:
        return any(fault.get("several") for fault in self.during(gen.began, t)) or len(self.during(gen.began, t)) > 1

    def salvaged(self, task: Json) -> None:
        op, gen = task["ops"][0], self.gens[task["gen"]]
        if "n" not in op:
            return
        whole = "bad" not in op and len(op["runs"]) <= 1 and op["n"] <= gen.written(NEVER) or self.source(op) is not gen and "bad" not in op
        enough = op["n"] >= task["synced"] and (self.source(op) is gen or op["n"] < 4)
        self.expect(
            "fsync",
            whole and (enough or self.salvage_excused(gen, task["t1"])),
            task,
            f"{gen.path}: {task['synced']} bytes of {gen} were synced, and {op['runs']} salvaged",
        )

    def command_line(self) -> None:
        for command in self.commands:
            words, t0, t1 = command["words"], command["t0"], command["t1"]
            said = f"weir {' '.join(words)} gave {command['rc']}: {command['stderr']!r}"
            self.expect("live", command["rc"] == 0 if command.get("must") else command["rc"] is not None, command, said)
            if "case" in command:
                continue
            everything_down = any(fault.get("unmounts") and fault.get("several") or fault.get("may_lose") for fault in self.during(t0, t1))
            if words[:2] == ["wait", "--saved"]:
                lost = (gen for gen in self.gens.values() if gen.path in command["stderr"] and gen.t_met < t1 and self.may_be_gone(gen, t1))
                self.expect("save", command["rc"] == 0 or any(lost), command, said)
            elif words[0] == "wait" and command["rc"] == 0:
                self.expect("wait", any(gen.t_met < t1 for gen in self.current(words[1], t0, t1)), command, said)
            elif words[0] == "wait" and not everything_down:
                timed_out = t1 - t0 >= int(words[3][:-1]) - 0.5
                overdue = any(gen.proved < t1 - 20 for gen in self.at[words[1]]) and len(self.at[words[1]]) == 1
                self.expect("wait", self.may_give_eio(words[1], t0, t0, t1) or timed_out and not overdue, command, said)
            elif words[0] == "salvage" and "gen" in command and command["rc"] != 0:
                gen = self.gens[command["gen"]]
                self.expect(
                    "fsync",
                    self.salvage_excused(gen, t1) or gen.proved < NEVER,
                    command,
                    f"{command['synced']} bytes of {gen} were synced, and {said}",
                )
