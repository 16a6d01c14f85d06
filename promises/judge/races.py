"""Rules for races, renames, retries, and folders that are made again."""

import itertools
import os
from collections import defaultdict
from errno import EEXIST, EIO, ENOENT, ESTALE, errorcode

from promises.judge.history import Gen, History, ids, named
from promises.record import NEVER, Json


class Races(History):
    def races(self) -> None:
        groups = defaultdict(list)
        for task in self.tasks:
            if "group" in task:
                groups[task["group"]].append(task)
            if "shuttle" in task and "gen" in task:
                self.shuttle(task)
            if "stranger" in task or "retry" in task:
                self.clean(task, task["ops"][0])
        for path, tasks in groups.items():
            (self.claims if "claim" in tasks[0] else self.one_name)(path, tasks)
        for entry in self.entries:
            if entry["type"] == "left_over":
                # A temporary name that its own task renamed is not saved.
                kept = [
                    name
                    for name in entry["names"]
                    if os.path.basename(name).startswith(".tmp") and self.gens[int(name.rpartition(".tmp")[2])].succeeded
                ]
                self.expect("save", not kept, entry, f"save_to holds {kept}, which their writers renamed")

    def shuttle(self, task: Json) -> None:
        """A file that only moves up a list of names is met at least once on the way up, and at most once on the way down."""
        gets, gen, names = task["ops"][:-1], self.gens[task["gen"]], task["shuttle"]
        if any("err" not in each for each in gets) or self.excused(task):
            return
        for each in gets:
            source = self.source(each)
            whole = source and "bad" not in each and len(each["runs"]) == 1 and each["n"] == source.size
            lost = any(self.may_be_lost(other, task["t0"], each["t1"]) for other in [gen, *self.at[each["path"]]])
            self.expect(
                "durable",
                whole or each["err"] == ENOENT or each["err"] == EIO and lost,
                task,
                f"{each['path']} gave {each.get('runs')} and {errorcode.get(each['err'])}",
            )
        found = [names.index(each["path"]) for each in gets if self.source(each) is gen]
        if any(each["err"] not in (0, ENOENT) for each in gets):
            return
        hops = [(names.index(each["ops"][0]["to"]), each) for each in self.of_step["mover"] if each.get("shuttle") == names]
        least = max([0] + [index for index, each in hops if each["rc"] == 0 and each["t1"] < task["t0"]])
        most = max([0] + [index for index, each in hops if each["t0"] < task["t1"]])
        counted = found if gets[0]["path"] == names[0] else len(found) == 1 or not found and least < most
        self.expect(
            "move",
            counted and all(least <= index <= most for index in found),
            task,
            f"looking from {gets[0]['path']}, it met {gen} at hops {found}, while that moved from {least} to {most}",
        )

    def moves(self) -> None:
        tasks = defaultdict(list)
        for task in self.tasks:
            if "moves" in task:
                tasks[task["moves"]].append(task)
        for top, group in tasks.items():
            order = [*(f"d{index}" for index in range(12)), "last"]
            renames = [(order.index(os.path.basename(task["ops"][0]["to"])), task) for task in group if task["ops"][0]["op"] == "rename"]
            shown = 0
            for task in group:
                op = task["ops"][0]
                if op["op"] != "list" or op.get("err") != 0:
                    continue
                least = max([shown] + [index for index, each in renames if each["rc"] == 0 and each["t1"] < task["t0"]])
                most = max([0] + [index for index, each in renames if each["t0"] < op["t1"]])
                names = [name for name, _ in op["names"]]
                if self.expect(
                    "move",
                    len(names) == 1 and names[0] in order[least : most + 1],
                    task,
                    f"{top} holds {names}, not one of {order[least : most + 1]}",
                ):
                    shown = order.index(names[0])

    def one_writer(self) -> None:
        def open_span(gen: Gen) -> tuple[float, float] | None:
            is_plain = gen.succeeded and gen.rule in ("close", "exit") and gen.task["ops"][gen.start]["op"] == "open"
            return (gen.task["ops"][gen.start]["t1"], gen.t_met) if is_plain else None

        for path, gens in self.at.items():
            removals = [gen for gen in gens if gen.rule in ("unlink", "rename", "renamed")]
            spans = sorted(((span, gen) for gen in gens if (span := open_span(gen))), key=lambda pair: pair[0])
            for ((_, end), first), ((begin, _), second) in itertools.pairwise(spans):
                parted = any(other in removals for other in self.rivals(first, first.began, begin))
                self.expect(
                    "ahead" if second.task["step"] == "rec" else "busy",
                    begin > end or parted,
                    second.task,
                    f"{path} was open for {first} and {second} at once",
                )

    def races_removal(self, task: Json, t: float) -> bool:
        """Whether the folder that a task passes through was being removed while it ran."""
        return "through" in task and any(
            each.get("removes") == task["through"] and each["t0"] < t and each["t1"] > task["t0"] for each in self.of_step["maker"]
        )

    def one_name(self, path: str, tasks: list[Json]) -> None:
        writers = {named(task, "write")["id"]: task for task in tasks if task["race"] != "audit"}
        opened = [task for task in writers.values() if named(task, "open").get("err") == 0]
        if any(task["race"] == "wcx" for task in tasks):
            self.expect("ahead", len(opened) <= 1, tasks[-1], f"O_EXCL gave {path} to tasks {ids(opened)}")
            refused = [task for task in writers.values() if named(task, "open").get("err") == EEXIST]
            self.expect(
                "ahead", not refused or len(refused) < len(writers) or len(writers) < 3, tasks[-1], f"every O_EXCL of {path} gave EEXIST"
            )
        done = {gen for gen, task in writers.items() if task in opened and task["rc"] == 0}
        for task in tasks:
            op = task["ops"][0]
            if task["race"] != "audit" or "err" not in op or self.excused(task, op["t1"]):
                continue
            if op["err"]:
                failed = any(each["rc"] != 0 and (each in opened or self.excused(each)) for each in writers.values())
                lost = any(fault.get("may_lose") or fault.get("may_hide") for fault in self.during(tasks[0]["t0"], op["t1"]))
                fair = op["err"] == ENOENT and not done or op["err"] == EIO and (failed or lost)
                self.expect(
                    "ahead",
                    fair,
                    task,
                    f"{path} gave {errorcode[op['err']]}, though tasks {ids(writers[gen] for gen in done)} wrote it and got 0",
                )
                continue
            found = {gen: end - begin for gen, begin, end in op["runs"]}
            if self.expect(
                "bytes",
                "bad" not in op and len(found) == len(op["runs"]) and found.keys() <= writers.keys(),
                task,
                f"{path} read as {op['runs']}, bad byte at {op.get('bad')}",
            ):
                self.expect(
                    "eof",
                    found and all(named(writers[gen], "write")["len"] == size for gen, size in found.items()),
                    task,
                    f"{path} ended with {op['runs']}",
                )
            self.expect(
                "ahead",
                done <= found.keys(),
                task,
                f"{path} lacks what tasks {ids(writers[gen] for gen in done - found.keys())} appended, and they got 0",
            )

    def claims(self, folder: str, tasks: list[Json]) -> None:
        way = tasks[0]["claim"]
        winners = sorted(
            (task for task in tasks if task["rc"] == 0 and named(task, "claim").get("err") == 0),
            key=lambda task: named(task, "claim")["t1"],
        )
        if way == "lock":
            alone = all(named(first, "rmdir")["t0"] < named(second, "claim")["t1"] for first, second in itertools.pairwise(winners))
        else:
            alone = len(winners) <= 1
        did = {"fill": "wrote a file there", "idle": "wrote nothing there", "lock": "held it at the same time"}[way]
        self.expect("claim", alone, tasks[-1], f"mkdir gave {folder} to tasks {ids(winners)}, which {did} and got 0")
        told = [task for task in tasks if named(task, "claim").get("err") == 0]
        self.expect(
            "claim",
            way == "lock" or winners or not told or any(self.excused(task) for task in tasks),
            tasks[-1],
            f"mkdir gave {folder} to tasks {ids(told)}, and all of them failed",
        )
        self.expect(
            "claim",
            len(tasks) < 3 or any(named(task, "claim").get("err") != EEXIST for task in tasks),
            tasks[-1],
            f"every mkdir of {folder} gave EEXIST",
        )

    def clean(self, task: Json, op: Json) -> None:
        if "err" not in op or self.excused(task, op["t1"]):
            return
        path, t1 = op["path"], op["t1"]
        gens = self.current(path, task["t0"], t1)
        if "retry" in task:
            others = any(
                gen.task.get("label") != path and self.may_have_failed(gen, t1) or gen.t_met < t1 and self.may_be_lost(gen, task["t0"], t1)
                for gen in gens
            )
            over = any(
                gen.task.get("label") != path
                and any(other.task.get("label") == path for other in self.rivals(gen, gen.began, gen.task["t1"]))
                for gen in gens
            )
            # A file is not restored if a task that has succeeded opened it after the failed one had renamed it there.
            shared = any(
                gen.task.get("label") != path
                and gen.succeeded
                and gen.began < t1
                and any(
                    other.task.get("label") == path
                    and other.node == gen.node
                    and other.rule == "renamed"
                    and other.began < named(gen.task, "open")["t1"]
                    for other in self.rivals(gen, gen.began, gen.task["t1"])
                )
                for gen in self.at[path]
            )
            self.expect(
                "clean",
                op["err"] != EIO or others or shared,
                task,
                f"{path} gave EIO to the retry of the task that failed it{', by a rename over a growing file' * over}: {gens}",
            )
            return
        # The failure must show if it was the last change to the name.
        for gen in gens:
            placed = gen.task["ops"][gen.start]
            if (
                gen.task.get("label") == path
                and placed.get("err") == 0
                and not self.excused(gen.task)
                and all(
                    other.began < gen.task["t0"] or other.task["ops"][other.start].get("t1", NEVER) < gen.began
                    for other in self.at[path]
                    if other is not gen and other.began < t1
                )
            ):
                self.expect(
                    "clean",
                    op["err"] == EIO,
                    task,
                    f"{path} gave {op.get('runs') or errorcode.get(op['err'])} to another task, though {gen} had failed",
                )

    def was_removed(self, task: Json, op: Json) -> bool:
        return any(each.get("removes") == task["remade"] and each["t0"] < op["t1"] for each in self.of_step["maker"])

    def ended_early(self, task: Json, op: Json) -> bool:
        return (
            op["err"] in (ENOENT, ESTALE)
            or op["err"] == EIO
            and self.was_removed(task, op)
            or not op["err"]
            and len(op["names"]) < len(op["members"].split())
        )

    def remade(self, task: Json, op: Json) -> bool:
        """Judges a listing that ended early. An error is an answer too, if it fails the task."""
        removed, early = self.was_removed(task, op), self.ended_early(task, op)
        self.expect(
            "remade",
            not early or removed and task["rc"] != 0,
            task,
            f"listing {op['path']} gave {op.get('names', [])} and {errorcode.get(op['err'], 'its end')}, the folder was {'made again' if removed else 'there'}, and weir run gave {task['rc']}",
        )
        return early
