"""The load: scenarios that run over and over, each time in directories of their own.

A task's record holds its operations with their results, and the generations that it tried to
make. A generation names the operation that may first touch its path (`start`), and those that must
all have been called before its rule can be met (`met`).
"""

import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any

from promises.cluster import Cluster, Node
from promises.load.rules import FIXED_BYTES, KIB, MIB
from promises.record import Json, now

HANG_SECONDS = 150
Script = tuple[list[Json], list[Json]]  # A task's operations and its generations.
Job = tuple[Any, ...]  # A function and its arguments.


def op(name: str, **keys: Any) -> Json:
    return {"op": name, **keys}


def succeeded(entry: Json) -> bool:
    return bool(entry["rc"] == 0)


def until(t: float) -> Json:
    return op("until", us=int(t * 1e6))


EXIT = op("exit", status=0)


class World:
    """What scenarios and faults share."""

    def __init__(self, cluster: Cluster, actor: str, folder: str, seed: int, overflow: str, copies: int) -> None:
        self.cluster, self.actor, self.folder, self.seed = cluster, actor, folder, seed
        self.saved = f"{folder}/saved"
        self.overflow = overflow  # Its folder, if the cluster has one.
        self.copies = copies  # Of each file that has a rule.
        self.ids = itertools.count(1)
        self.ending = False
        self.epoch = 0  # Goes up when files may rightly have been lost, which ends each scenario's round.
        self.shunned: set[str] = set()
        self.too_full = False  # A node's writers are stuck. That has been noted, and the archive is to be deleted.
        self.archive: list[str] = []
        self.results: list[tuple[str, str]] = []  # What save_to must hold at the end, as (path, the name it was written under).
        self.lock = threading.Lock()
        self.record = f"{folder}/record.jsonl"

    def note(self, kind: str, /, **keys: Any) -> Json:
        entry = {"type": kind, **keys}
        with self.lock, open(self.record, "a") as record:
            record.write(json.dumps(entry) + "\n")
        return entry

    def thread(self, work: Callable[..., object], *args: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*args)
            except Exception:  # noqa: BLE001 - the record tells of it, and the run fails.
                self.note("harness_error", t=now(), text=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread


class Round:
    """One run of one scenario."""

    def __init__(self, world: World, seed: str, lane: int = 0) -> None:
        self.world, self.lane, self.rng = world, lane, random.Random(f"{world.seed}/{seed}")
        self.number, self.epoch = next(world.ids), world.epoch
        self.given_up = False

    def play(self) -> None:
        raise NotImplementedError

    @property
    def over(self) -> bool:
        return self.given_up or self.epoch != self.world.epoch

    def together(self, *jobs: Job) -> None:
        for thread in [self.world.thread(*job) for job in jobs]:
            thread.join()

    def node(self) -> Node:
        nodes = self.world.cluster.nodes
        sound = [node for node in nodes if node.name not in self.world.shunned]
        return self.rng.choice(sound if sound and self.rng.random() < 0.95 else nodes)

    def own_node(self) -> Node:
        """The node that belongs to this lane."""
        nodes = self.world.cluster.nodes
        return nodes[self.lane % len(nodes)]

    def nodes(self, count: int) -> list[Node]:
        """Different nodes, sound ones first."""
        nodes = self.rng.sample(self.world.cluster.nodes, len(self.world.cluster.nodes))
        return sorted(nodes, key=lambda node: node.name in self.world.shunned)[:count]

    def zipf(self, things: Sequence[str]) -> str:
        return self.rng.choices(things, [1 / rank for rank in range(1, len(things) + 1)])[0]

    def size(self, most: int) -> int:
        return 16 * int((most / 16) ** self.rng.uniform(0.35, 1))

    def chunk(self, size: int) -> int:
        return max(self.rng.choice([100, 1000, 4096, 4096, 30000, 65536, 262144, MIB, 3 * MIB]), size // 1500 + 1)

    def run(
        self,
        step: str,
        ops: list[Json],
        gens: Sequence[Json] = (),
        node: Node | None = None,
        local: str | None = None,
        lasting: bool = False,
        **tags: Any,
    ) -> Json:
        """Runs one task. With `local`, the actor reads that ordinary folder, outside weir."""
        world, ops = self.world, [dict(each) for each in ops]
        words = [",".join([each["op"], *(f"{k}={v}" for k, v in each.items() if k != "op"), ""]) for each in ops]
        if local:
            launch = ["env", f"WEIR_MOUNT={local}"]
        else:
            node, tags["library"] = node or self.node(), self.rng.random() < 0.8
            # A step that retries clean takes no task without a name.
            name = tags.get("label") or step == "swap" and f"alone-{next(world.ids)}"
            launch = [
                *node.inside,
                world.cluster.weir,
                "run",
                "--node",
                node.name,
                *(["--join"] if "WEIR_TASK" in tags.get("env", {}) else ["--step", step]),
                *(["--task", name] if name else []),
                *["--no-preload"] * (not tags["library"]),
                *["--daemon", os.path.basename(world.actor)] * tags.get("daemon", False),
                "--",
            ]
        task = {"id": next(world.ids), "step": step, "node": node and node.name, "t0": now(), **tags}
        child = subprocess.Popen(
            [*launch, world.actor, *words],
            env=os.environ | {"SUFFIX": ""} | tags.get("env", {}),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
        )
        output = errors = ""
        while now() - task["t0"] < HANG_SECONDS + 20:
            try:
                output, errors = child.communicate(timeout=1)
                break
            except subprocess.TimeoutExpired:
                if now() - task["t0"] > HANG_SECONDS and "hung" not in task:
                    paths = [each["path"] for each in ops if "path" in each][:2]
                    task["hung"] = [world.cluster.command("why", path, timeout=8)[1] for path in paths]
                    self.given_up = True
                if "hung" in task or self.over and not lasting:
                    task.setdefault("cancelled", now())
                    child.kill()
        for line in output.splitlines():
            result = json.loads(line)
            ops[result.pop("i")].update(result)
        return world.note("task", **task, t1=now(), rc=child.returncode, stderr=errors[-1500:], ops=ops, gens=list(gens))

    def command(self, *words: str, **tags: Any) -> Json:
        began = now()
        status, _, errors = self.world.cluster.command(*words, timeout=HANG_SECONDS)
        return self.world.note("command", words=words, t0=began, t1=now(), rc=status, stderr=errors[-600:], **tags)

    def wait(self, path: str, seconds: int) -> bool:
        return succeeded(self.command("wait", path, "--timeout", f"{seconds}s"))

    def retry(self, attempt: Callable[[], object], lasting: bool = False) -> bool:
        """Calls `attempt` until it gives true."""
        deadline, pause = now() + HANG_SECONDS, 0.1
        while True:
            if self.over and not lasting:
                return False
            if attempt():
                return True
            if now() > deadline:
                self.world.note("gave_up", t=now(), round=self.number, what=attempt.__qualname__)
                self.given_up = True
                return False
            time.sleep(pause)
            pause = min(2 * pause, 1)

    def insist(self, step: str, ops: list[Json], lasting: bool = False, **tags: Any) -> bool:
        return self.retry(lambda: self.run(step, ops, lasting=lasting, **tags)["rc"] == 0, lasting)

    def make(self, *dirs: str) -> bool:
        parts = [path.split("/")[:depth] for path in dirs for depth in range(1, path.count("/") + 2)]
        return self.insist("setup", [op("mkdir", path="/".join(part)) for part in parts])

    def remove(self, *dirs: str) -> None:
        self.insist("setup", [op("rmtree", path=path) for path in dirs], lasting=True)

    def timer(self, *ways: str) -> list[Json]:
        """Now and then, a stream of signals. stdio gives up at EINTR, and sendfile gets it on a disk too, so they get SA_RESTART."""
        if self.rng.random() > 0.25:
            return []
        return [op("timer", us=self.rng.choice([2000, 10000, 50000]), restart=int("s" in ways or "f" in ways or self.rng.random() < 0.5))]

    def threads(self, *ways: str) -> list[Json]:
        """Half of the programs that use stdio start a thread, so that their streams may be lent rings."""
        return [op("thread")] if "s" in ways and self.rng.random() < 0.5 else []

    def get(self, path: str, size: int = MIB, ways: str = "rrpvs", **keys: Any) -> Json:
        return op("get", path=path, how=self.rng.choice(ways), chunk=self.chunk(size), **keys)

    def reader(self, gets: list[Json]) -> list[Json]:
        ways = [each.get("how", "") for each in gets]
        gets = [{**each, "fopen": int(self.rng.random() < 0.5)} if way == "s" else each for each, way in zip(gets, ways)]
        return [*self.threads(*ways), *self.timer(*ways), *gets, EXIT]

    def writer(
        self,
        path: str,
        rule: str = "close",
        size: int | None = None,
        pause: int = 0,
        stream: Sequence[str] = (),
        doom: float = 0.1,
        calm: bool = False,
    ) -> Script:
        """The operations and the generation of a task that writes one file in some way."""
        rng, gen = self.rng, next(self.world.ids)
        size = FIXED_BYTES if rule == "bytes" else size or self.size(6 * MIB)
        how = "p" if rule == "scattered" else rng.choice("wwwpvs" if stream or rule == "closes" else "wwpvsm")
        flags = "+" if how == "m" else "w" if how == "p" else rng.choice(["w", "w", "w", "+", "wa", "+a"])
        if size < 64 * KIB and rng.random() < 0.2:
            flags += "y"
        cuts = sorted({0, size, *(rng.randrange(size) for _ in range(0 if how == "m" else rng.randint(1, 5)))})
        pieces = list(itertools.pairwise(cuts))
        if rule == "scattered":
            rng.shuffle(pieces)
        name = f"{os.path.dirname(path)}/.tmp{gen}" if rule.startswith("rename") else path
        ops = [*([] if calm else self.threads(how) + self.timer(how)), op("open", path=name, flags=flags + "ct")]
        start = len(ops) - 1
        for index, (begin, end) in enumerate(pieces):
            # Another node may replace a register between two opens, and the second would append to that.
            if index == 1 and (rule == "closes" or rule == "exit" and not path.startswith("reg") and rng.random() < 0.4):
                ops += [op("close"), op("sleep", ms=rng.randint(0, 200)), op("open", path=name, flags="w" if how == "p" else "wa")]
            ops.append(op("write", id=gen, off=begin, len=end - begin, chunk=self.chunk(size), how=how))
            last_write = len(ops) - 1
            if rng.random() < 0.3:
                ops.append(op("fsync", upto=0 if rule == "scattered" else end))
            if pause:
                ops.append(op("sleep", ms=rng.randint(0, pause)))
        ops.append(op("close"))
        met = last_write if rule == "bytes" else len(ops) - 1
        if rule == "closes" and len(pieces) == 1:
            return self.writer(path, rule, size, pause, stream, doom, calm)
        if rule.startswith("rename"):
            ops.append(op("rename", path=name, to=path))
            start = met = len(ops) - 1
        ops += [op("sleep", ms=rng.randint(0, pause)), EXIT]
        if rule in ("exit", "renamed"):
            met = len(ops) - 1
        if doomed := rng.random() < doom:
            # It dies with the file open or, under "exit", at any point.
            is_open = list(itertools.accumulate((each["op"] == "open") - (each["op"] == "close") for each in ops))
            at = rng.choice([i for i in range(1, met + 1) if is_open[i - 1] or rule in ("exit", "renamed") and i > start])
            ops[at] = rng.choice([op("die", signal=signal.SIGKILL.value), op("die", signal=signal.SIGTERM.value), op("exit", status=3)])
        return ops, [
            {"id": gen, "path": path, "size": size, "start": start, "met": None if doomed else met, "rule": rule, "stream": list(stream)}
        ]

    @staticmethod
    def after(before: list[Json], ops: list[Json], gens: list[Json]) -> Script:
        """A writer that makes some other calls first."""
        for gen in gens:
            gen.update({key: gen[key] + len(before) for key in ("start", "met") if gen[key] is not None})
        return [*before, *ops], gens

    def unlinks(self, paths: list[str]) -> list[Json]:
        """The generations of a task whose first operation removes these names."""
        return [{"id": next(self.world.ids), "path": path, "start": 0, "met": 0, "rule": "unlink", "stream": []} for path in paths]

    def put(self, step: str, path: str, **keys: Any) -> bool:
        return self.retry(lambda: self.run(step, *self.writer(path, **keys))["rc"] == 0)

    def pump(self, step: str, source: str, target: str, rule: str, stream: Sequence[str] = ()) -> Json:
        """A task that follows one file and writes another as it goes."""
        gen, out = next(self.world.ids), self.rng.choice("wwpvs")
        read = op("read", slot=1, source=source, how=self.rng.choice("rrpv"), chunk=self.chunk(6 * MIB), id=gen, to=0, out=out)
        ops = [*self.timer(out), op("open", slot=1, path=source, flags="r"), op("open", path=target, flags="wct"), read, op("close"), EXIT]
        ops = [op("thread")] * (self.rng.random() < 0.5) + ops  # Only `cal` declares `raw_closes`, and so keeps its rings.
        met = len(ops) - (1 if rule == "exit" else 2)
        start = len(ops) - 4
        if doomed := self.rng.random() < 0.1:
            ops[met] = op("exit", status=3)
        return self.run(
            step, ops, [{"id": gen, "path": target, "start": start, "met": None if doomed else met, "rule": rule, "stream": list(stream)}]
        )

    def audit(self, paths: list[str], directory: str | None = None) -> None:
        ops = [self.get(path, 6 * MIB, "rpvsmf", soft=1) for path in paths]
        self.insist("audit", [*([op("list", path=directory, soft=1)] if directory else []), *ops, EXIT], lasting=True)

    def salvage(self, task: Json) -> None:
        """Copies out what a failed writer had synced."""
        path, gen = task["gens"][0]["path"], task["gens"][0]["id"]
        synced = max([each["upto"] for each in task["ops"] if each["op"] == "fsync" and each.get("err") == 0], default=0)
        if task["rc"] == 0 or not synced or self.over or self.wait(path, 30):
            return
        name = f"salvaged{gen}"
        result = self.command("salvage", "--partial", path, f"{self.world.folder}/{name}", gen=gen, synced=synced)
        if result["rc"] == 0:
            self.run("salvaged", [self.get(name, ways="r")], local=self.world.folder, gen=gen, synced=synced)
            os.unlink(f"{self.world.folder}/{name}")

    def await_saved(self, path: str, gen: int, **keys: Any) -> None:
        """Looks at the copy that save_to makes, until it is that of `gen`."""
        began = now()
        while not self.over:
            late = now() - began > 60
            seen = self.run("saved", [self.get(path, ways="r", soft=1, **keys)], local=self.world.saved, overdue=gen if late else None)
            if late or [run[0] for run in seen["ops"][0].get("runs", [])] == [gen]:
                return
            time.sleep(0.3)


def start(world: World, scenarios: Sequence[type[Round]]) -> list[threading.Thread]:
    def repeat(lane: int, scenario: type[Round]) -> None:
        for turn in itertools.count():
            if world.ending:
                return
            scenario(world, f"{lane}/{turn}", lane).play()

    return [world.thread(repeat, lane, scenario) for lane, scenario in enumerate(scenarios)]
