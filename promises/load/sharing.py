"""Scenarios in which many tasks change one file."""

import errno
import signal
import threading
import time

from promises.cluster import Node
from promises.load.round import EXIT, Round, op, succeeded, until
from promises.load.rules import KIB, MIB
from promises.record import now


class Timed(Round):
    """A round that goes on until `end`."""

    end = 0.0

    def going(self) -> bool:
        time.sleep(self.rng.uniform(0.02, 0.2))
        return now() < self.end and not self.over and not self.world.ending


class Registers(Timed):
    """A few names that every node rewrites, renames over, deletes and reads, some far more than others."""

    def play(self) -> None:
        self.dir = f"reg/{self.number}{self.rng.choice(['', 'c'])}"
        self.paths = [f"{self.dir}/{name}" for name in self.rng.sample("abcx", 4)]
        self.busy: set[tuple[str, str]] = set()
        self.guard, self.end = threading.Lock(), now() + 15
        if self.make(self.dir):
            self.together(*[(self.change,)] * 3, *[(self.look,)] * 3)
            self.audit(self.paths, self.dir)
            self.retry(self.last_write)
        self.remove(self.dir)

    def last_write(self) -> bool:
        ops, gens = self.writer(f"{self.dir}/x", "exit", doom=0)
        if self.run("churn", ops, gens)["rc"] == 0:
            self.await_saved(f"{self.dir}/x", gens[0]["id"])
            return True
        return False

    def change(self) -> None:
        while self.going():
            path, node, choice = self.zipf(self.paths), self.node(), self.rng.random()
            with self.guard:  # Writers on one node would share a generation.
                if (path, node.name) in self.busy:
                    continue
                self.busy.add((path, node.name))
            if choice < 0.12:
                self.run("churn", [op("unlink", path=path), EXIT], self.unlinks([path]), node)
            else:
                rules = ("exit", "renamed") if path.endswith("x") else ("close", "rename")
                self.run("churn", *self.writer(path, rules[choice < 0.5], self.size(MIB), pause=40), node)
            self.busy.remove((path, node.name))

    def look(self) -> None:
        while self.going():
            ops = []
            for _ in range(self.rng.choice([2, 2, 2, 30])):
                hold = self.rng.choice([0] * 9 + [300000])
                ops += [self.get(self.zipf(self.paths), ways="rrpvsm", soft=1, hold=hold), op("sleep", ms=self.rng.randint(0, 80))]
            self.run("look", self.reader([op("list", path=self.dir, soft=1), *ops]))
            self.run("saved", [self.get(f"{self.dir}/x", ways="r", soft=1)], local=self.world.saved)


class Ledger(Timed):
    """Tasks on every node, or in every third lane on one, add to one file under a lock on it or on a lock file.

    They append, write through a handle from before the lock, rewrite it all, or rename a new version over it.
    The file has no rule, or "close" if its folder's name ends in c.
    """

    def node(self) -> Node:
        return self.home if self.home in self.world.cluster.nodes and self.home.name not in self.world.shunned else super().node()

    def play(self) -> None:
        self.dir = f"ledger/{self.number}{self.rng.choice(['', 'c'])}"
        self.path, self.how = f"{self.dir}/log", self.rng.choice("fp")
        self.style = self.rng.choice(["own", "own", "append", "append", "early", "truncate", "rename"])
        self.lock = self.path if self.style == "own" else f"{self.dir}/lock"
        self.home = self.nodes(1)[0] if self.lane % 3 == 0 else None
        self.end, self.guard = now() + 15, threading.Lock()
        if self.make(self.dir) and self.insist(
            "setup", [op("open", path=self.path, flags="wct"), op("close"), op("open", path=self.lock, flags="wct"), op("close")]
        ):
            self.together(*[(self.append,)] * 3, (self.share,))
            self.retry(self.inspect_or_restore)
            self.inspect()
        self.remove(self.dir)

    def inspect(self) -> bool:
        get = self.get(self.path, hold=self.rng.choice([0, 0, 30000]))
        return succeeded(self.run("ledger", [get, EXIT], lasting=True, ledger=self.path))

    def inspect_or_restore(self) -> bool:
        if self.inspect():
            return True
        self.restore()
        return False

    def restore(self) -> None:
        with self.guard:
            self.command("salvage", "--restore", self.path, ledger=self.path)

    def append(self) -> None:
        while self.going():
            rng, own, style = self.rng, self.lock == self.path, self.style
            write = op("write", id=next(self.world.ids), off=-1, len=self.size(20 * KIB), chunk=4096, how="w")
            target = f"{self.dir}/.new{write['id']}" if style == "rename" else self.path
            ops = [
                *self.timer(),
                *[op("open", path=self.path, flags="+")] * (style == "early"),
                op("open", slot=1, path=self.lock, flags="+"),
                op("lock", slot=1, kind="x", how=self.how),
            ]
            if style in ("own", "early"):
                ops += [op("read", slot=int(own), source=self.path, how="r", chunk=65536), {**write, "slot": int(own), "changes": 1}]
            elif style == "append":
                ops += [self.get(self.path, ways="rpv"), op("open", path=self.path, flags="wa"), {**write, "changes": 1}]
            else:
                ops += [
                    self.get(self.path, ways="rpv"),
                    op("open", path=target, flags="wct", changes=int(style == "truncate")),
                    op("echo"),
                    write,
                ]
            ops.append(op("sleep", ms=rng.randint(0, 120)))
            if rng.random() < 0.03:
                ops.append(op("die", signal=signal.SIGKILL.value))
            if own:
                ops.append(op("close", slot=1, commits=1, frees=1))
            else:
                ops += (
                    [op("close"), op("rename", path=target, to=self.path, changes=1, commits=1)]
                    if style == "rename"
                    else [op("close", commits=1)]
                )
                ops.append(op("lock", slot=1, kind="u", how=self.how, frees=1))
            ops.append(op("sleep", ms=rng.choice([0, 0, 0, 150])))
            task = self.run("ledger", [*ops, EXIT], ledger=self.path, style=style)
            if any(each.get("err") == errno.EIO for each in task["ops"]):
                self.restore()

    def share(self) -> None:
        while self.going():
            read = op("read", source=self.path, how="r", chunk=65536) if self.lock == self.path else self.get(self.path)
            self.run(
                "ledger",
                [
                    op("open", path=self.lock, flags="r"),
                    op("lock", kind="s", how=self.how),
                    read,
                    op("sleep", ms=60),
                    op("close", frees=1),
                    EXIT,
                ],
                ledger=self.path,
            )
            self.inspect()


class Swap(Round):
    """A task rewrites a name or renames a file over it, perhaps over another task's growing file. It fails, and is run again."""

    def play(self) -> None:
        top = f"swap/{self.number}"
        if self.make(top):
            for turn in range(8):
                if not self.over and not self.world.ending:
                    self.turn(f"{top}/{turn}{self.rng.choice(['', '.exit'])}")
        self.remove(top)

    def turn(self, path: str) -> None:
        rng, (first, second) = self.rng, self.nodes(2)
        if rng.random() < 0.75 and not self.put("swap", path, size=self.size(64 * KIB), rule="exit", doom=0):
            return
        over, go, other = rng.random() < 0.4, now() + 0.15, []
        if over:
            ops, gens = self.writer(path, "exit", self.size(64 * KIB), doom=0, calm=True)
            ops = [each for each in ops if each["op"] == "open"][:1] + [
                op("write", id=gens[0]["id"], off=0, len=gens[0]["size"], chunk=MIB, how="p")
            ]
            ops += [op("close"), until(go + 0.3), EXIT]
            gens[0].update(start=0, met=len(ops) - 1)
            other = [(lambda: self.run("swap", ops, gens, first),)]
        doomed, plans = self.writer(path, "renamed" if over or rng.random() < 0.5 else "exit", self.size(64 * KIB), doom=0, calm=True)
        doomed[-1:] = [op("sleep", ms=rng.choice([0, 500])), rng.choice([op("exit", status=3), op("die", signal=signal.SIGKILL.value)])]
        plans[0]["met"] = None
        node = rng.choice([first, second])
        self.together(*other, (lambda: self.run("swap", *self.after([until(go + 0.1)], doomed, plans), node, label=path),))
        self.run("audit", [self.get(path, soft=1), EXIT], stranger=path)

        def again() -> bool:
            ops, gens = self.writer(path, "exit", self.size(64 * KIB), doom=0, calm=True)
            return succeeded(self.run("swap", *self.after([self.get(path, soft=1)], ops, gens), label=path, retry=path))

        if not any(again() for _ in range(2)):
            self.put("swap", path, size=KIB, rule="exit", doom=0)
        self.audit([path])
