"""Rules for what readers are given: bytes, sizes, listings and errors."""

import os
from errno import EIO, ENODATA, ENOENT, ESTALE

from promises.judge.history import Gen, name_of
from promises.judge.races import Races
from promises.load.rules import STEP_TASKS
from promises.record import NEVER, Json


class Reads(Races):
    def read(self, task: Json, op: Json) -> None:
        path = self.path(op)
        if "size" in op:
            final = any(
                op["size"] == gen.size and (gen.t_met < op["t1"] or gen.rule == "bytes")
                for gen in self.current(path, self.horizon(task, op), op["t1"])
            )
            self.expect("size", final, task, f"{path} had size {op['size']} for a task that does not poll; it holds {self.at[path]}")
        if "n" in op:
            gen = self.content(task, op)
            if gen:
                marks = [*op["marks"], (op["t_end"], op["n"])]
                self.expect("bytes", all(n <= gen.written(t) for t, n in marks), task, f"{path} ran ahead of {gen}")
                if task["step"] not in gen.stream:
                    self.expect("early", marks[0][0] > gen.t_met, task, f"{path} gave bytes of {gen} before its rule was met")
                opened = next((each for each in task["ops"] if each["op"] == "open" and op["op"] == "read"), op)
                newer = self.successor(gen, self.horizon(task, opened))
                self.expect("fresh", not newer, task, f"{path} gave {gen} after {newer} was done")
            if op["err"] == 0:
                whole = gen and op["n"] == gen.size and op["t_end"] > gen.t_met
                self.expect(
                    "eof",
                    whole,
                    task,
                    f"{path} ended at {op['n']} bytes of {gen}, size {gen and gen.size}, rule met at {gen and gen.t_met}",
                )
                if op["cut"]:
                    self.expect("eof", False, task, f"{path} gave a short read, and then more")
                if op.get("close_err"):
                    fair = self.excused(task, op["t1"]) or gen and self.may_be_lost(gen, op["t0"], op["t1"])
                    self.expect("durable", fair, task, f"{path} was read whole, and close gave {name_of(op['close_err'])}")
        if op["err"] and not op.get("write_failed"):
            self.read_error(task, op)
        elif op["op"] != "open":
            self.verdict.checked["durable"] += 1

    def read_error(self, task: Json, op: Json) -> None:
        path, error, t0, t1 = self.path(op), op["err"], op["t0"], op["t1"]
        horizon = self.horizon(task, task["ops"][0] if op["op"] == "read" else op)
        if self.is_unmounted(task, t1) and task["rc"] != 0 or self.excused(task, t1) and error not in (ENOENT, ENODATA):
            return
        if error == ENOENT and self.removed.get(os.path.dirname(path), NEVER) < t1:
            return
        if "awaits" in task:
            return self.step_end(task, op)
        if error == ESTALE and self.races_removal(task, t1):
            return

        def why() -> str:
            return f"{path} gave {name_of(error)} after {op.get('n', 0)} bytes; it holds {self.current(path, horizon, t1)}"

        if error == ENODATA:
            gens = [gen for gen in self.current(path, horizon, t1) if self.may_be_freed(gen, t1)]
            if self.expect("keep", gens, task, why) and gens[0].keep_reader and task["step"] == gens[0].keep_reader:
                readers = [reader for gen in gens for reader in self.whole_readers(gen, t1)]
                self.expect(
                    "retry",
                    any("counted as lost" not in reader["stderr"] for reader in readers),
                    task,
                    f"{path} was freed by tasks {[reader['id'] for reader in readers]}, which were counted as lost",
                )
        elif error == ENOENT:
            waits = task["step"] in ("cal", "late", "qa", "img", "pub", "use")
            is_moving = "moves" in task and any(
                each["ops"][0]["op"] == "rename" and each["rc"] != 0 and each["moves"] == task["moves"]
                for each in self.of_step["mover"]
                if "moves" in each
            )
            self.expect("fresh", is_moving or not waits and self.may_be_absent(path, horizon, t1), task, why)
        else:
            gen = self.source(op)
            if gen:  # An open handle stays on its generation.
                orphan = len(self.at[path]) > 1 and any(fault.get("several") for fault in self.during(t0, t1))
                fair = self.may_have_failed(gen, t1) or self.may_be_lost(gen, task["t0"], t1) or orphan
            else:
                fair = self.may_give_eio(path, horizon, task["t0"], t1)
            self.expect("durable", error == EIO and fair, task, why)
            for fault in self.during(t0, t1):
                if gen and fault["victims"] == [gen.node] and fault["kind"] != "flap" and fault["stall"] and t0 < fault["t0"]:
                    took, figures = t1 - max(fault.get("struck", fault["t0"]), op["t_last"]), self.verdict.stalls[fault["kind"]]
                    figures["told"] = max(figures["told"], took)
                    limit = fault["stall"] if fault.get("several") else fault.get("told", fault["stall"])
                    self.expect(
                        "told", took <= limit, task, f"{path}'s follower waited {took:.1f} s for its error after the writer's node was lost"
                    )

    def may_be_freed(self, gen: Gen, t: float) -> bool:
        if gen.t_met > t:
            return False
        if gen.keep_until:
            return any(other.t_met < t for other in self.at[gen.keep_until])
        return bool(self.whole_readers(gen, t))

    def whole_readers(self, gen: Gen, t: float) -> list[Json]:
        return [
            task
            for task, op in self.reads_of[gen.path]
            if task["step"] == gen.keep_reader and op["err"] == 0 and self.source(op) is gen and task["ops"][-1].get("t0", NEVER) < t
        ]

    def poll(self, task: Json, op: Json) -> None:
        path, most, was_committed = op["path"], 0, False
        for t0, t1, size, state in op["seen"]:
            gens = [gen for gen in self.at[path] if gen.began < t1]
            if size >= 0:
                fits = any(size == gen.size if gen.rule == "bytes" else size <= gen.written(t1) for gen in gens)
                self.expect("size", fits, task, f"{path} had size {size}, ahead of {gens}")
            if state == "committed":
                self.expect("size", any(gen.t_met < t1 for gen in gens), task, f"{path} was called committed too soon")
            if len(gens) != 1 or self.may_be_lost(gens[0], t0, t1):
                continue
            if state == "failed":
                self.expect("size", self.may_have_failed(gens[0], t1), task, f"{path} was called failed, but holds {gens}")
            if size >= 0:
                self.expect("size", size >= most, task, f"{path} shrank from {most} to {size}, {state}; it holds {gens}")
                most = size
                was_committed |= state == "committed"
                self.expect(
                    "size",
                    not was_committed or size == gens[0].size and state != "growing",
                    task,
                    f"{path} was {state} at {size} after its commit",
                )

    def step_end(self, task: Json, op: Json) -> None:
        step, t1 = task["awaits"], op["t1"]
        if op["err"] == EIO:
            fair = any(each["rc"] != 0 and each["t0"] < t1 for each in self.of_step[step])
            fair |= any(fault.get("may_lose") or fault.get("may_hide") for fault in self.during(task["t0"], t1))
        else:
            fair = op["err"] == (0 if op["op"] == "list" else ENOENT) and self.exits(step, t1) >= STEP_TASKS
        self.expect(
            "step", fair, task, f"{op['op']} of {op['path']} gave {name_of(op['err'])} when {self.exits(step, t1)} tasks had exited 0"
        )

    def listing(self, task: Json, op: Json) -> None:
        error, t1, horizon = op["err"], op["t1"], self.horizon(task, op)
        if error and self.excused(task, t1) or "moves" in task:
            return
        if "remade" in task and self.remade(task, op):
            return
        names = {f"{op['path']}/{name}": t for name, t in op.get("names", [])}
        if "awaits" in task:
            self.step_end(task, op)
        members = op["members"].split() if "members" in op else []
        if members and error:
            fair = error == EIO and any(self.may_give_eio(path, horizon, task["t0"], t1) for path in members)
            self.expect("listing", fair, task, f"{op['path']} gave {name_of(error)} with no failed member")
        elif members or "awaits" in task and not error:
            early = [path for path in members or names if not any(gen.t_met < names.get(path, -1) for gen in self.at[path])]
            early += [path for path in names if members and path not in members]
            self.expect(
                "listing",
                not early and len(names) == len(op["names"]),
                task,
                f"{op['path']} ended with {list(names)}, too soon for {early}",
            )
        elif "awaits" not in task:
            if (
                not self.expect(
                    "fresh",
                    not error or task["step"] == "audit" and error == ENOENT and not self.within[op["path"]],
                    task,
                    f"listing {op['path']} gave {name_of(error)}",
                )
                or error
            ):
                return
            for path in self.within[op["path"]]:
                fair = (
                    any(not gen.is_unlink for gen in self.current(path, horizon, t1))
                    if path in names
                    else self.may_be_absent(path, horizon, t1)
                )
                self.expect("fresh", fair, task, f"a listing {'has' if path in names else 'lacks'} {path}")
