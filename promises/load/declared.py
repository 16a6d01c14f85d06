"""Cases of what the pipeline file declares: waits, `until`, `read_only`, `diagnostic` and saved folders. judge/declared.py has their rules."""

import glob
import os
import time

from promises.load.case import Case
from promises.load.nights import Skim
from promises.load.round import EXIT, op, succeeded
from promises.load.rules import KIB, MIB
from promises.record import Json


class Awaited(Case):
    """Listed readers list a folder with no directory rule, and look for others, while its step rests between two tasks.

    Only one lane may run this, since the step is shared.
    """

    def folder(self) -> str:
        return f"fed/{self.number}"

    def feed(self, *names: str) -> bool:
        ops = []
        for path in (f"{self.top}/{name}" for name in names):
            ops += [op("mkdir", path=os.path.dirname(path)), *self.whole(path, self.write())]
        return self.retry(lambda: succeeded(self.act("feeder", [*ops, EXIT], step="feeder", label=f"{self.top}/{names[0]}")))

    def story(self) -> Json | None:
        if not succeeded(self.order("reset", "reset", "feeder")) or not self.feed("a/1.dat"):
            return None
        looks = {
            "lister": op("list", path=f"{self.top}/a", soft=1),
            "looker": op("stat", path=f"{self.top}/b", soft=1),
            "in vain": op("stat", path=f"{self.top}/STOP", soft=1),
        }
        readers = [self.world.thread(self.act, role, [look, EXIT], None, "awaiter") for role, look in looks.items()]
        self.act("poller", [looks["lister"], EXIT], step="poller")
        time.sleep(self.rng.choice([0.2, 3, 3, 11]))
        fed = self.feed("a/2.dat", "b/1.dat")
        time.sleep(self.rng.choice([0.2, 3]))
        self.retry(lambda: succeeded(self.order("finish", "finish", "feeder")))
        for reader in readers:
            reader.join()
        return {"names": ["1.dat", "2.dat"]} if fed else None


class Until(Skim):
    """A file is kept until an output. That is first written by a task that skips the file, fails, or has read an older version."""

    def story(self) -> Json | None:
        way, path, output = self.rng.choice(["skipped", "read by another", "failed", "rewritten"]), f"{self.top}/f.in", f"{self.top}/f.out"
        if not (write := self.commit(path)):
            return None
        make = self.whole(output, self.write())
        if way == "rewritten":
            seen: list[Json] = []
            ops = [self.get(path), op("sleep", ms=1000), *make, EXIT]
            user = self.world.thread(lambda: seen.append(self.act("skimmer", ops, step="skimmer")))
            time.sleep(0.5)
            first, write = write, self.commit(path)
            user.join()
            if not write or [run[0] for run in seen[0]["ops"][0].get("runs", [])] != [first["id"]]:
                return None
        else:
            if way == "read by another":
                self.act("skimmer", [self.get(path), EXIT], step="skimmer")
            self.act("skimmer", [self.get(path), *make, self.doom()] if way == "failed" else [*make, EXIT], step="skimmer")
        self.use(path, [self.get(path), *self.whole(output, self.write())])
        return {"path": path, "way": way, "write": write}


class Sealed(Case):
    """A reader on one node maps and reads each version of a large `read_only` file, and tries to change the last."""

    def story(self) -> Json | None:
        path, node, writes = f"{self.top}/f.sealed", self.node(), []
        for version in range(2):
            writes.append(self.write(4 * MIB + self.size(MIB) * self.rng.choice([0, 1])))
            if not succeeded(self.act("setup", [*self.whole(path, writes[-1]), EXIT], step="sealer")):
                return None
            reads = [self.get(path, ways="m"), self.get(path, ways="m"), op("thread"), self.get(path, ways="s")]
            self.act("mapper", [*reads, EXIT], node, "mapper", version=version)
        self.act("meddler", [op("open", path=path, flags=self.rng.choice(["+", "wa", "wt"])), self.write(), EXIT], node, "mapper")
        self.act("mapper", [self.get(path, ways="mr"), EXIT], node, "mapper", version=1)
        time.sleep(1)
        return {"writes": writes}


class Log(Case):
    """A task syncs some of a `diagnostic` file, writes more, and fails. A listed reader and another then read it."""

    def story(self) -> Json | None:
        path, synced = f"{self.top}/f.log", self.write()
        more = {**synced, "off": synced["len"]}
        writer = self.act("writer", [op("open", path=path, flags="wct"), synced, op("fsync"), more, self.doom()])
        if writer["ops"][2].get("err") != 0:
            return None
        self.act("other", [self.get(path), EXIT])
        self.act("listed", [self.get(path), EXIT], step="viewer")
        return {"synced": synced}


class Mirror(Case):
    """Another task removes some files of a saved store and perhaps dies, or removes all of it. Or the files are `separate`."""

    def folder(self) -> str:
        self.way = self.rng.choice(["thinned", "thinned by a task that dies", "thinned outside a task", "removed", "separate"])
        return f"apart/{self.number}" if self.way == "separate" else f"product/{self.number}"

    def story(self) -> Json | None:
        way, store, saved = self.way, f"{self.top}/store", self.world.saved
        writes = {name: self.write(self.size(8 * KIB)) for name in "abcde"}
        ops = [op("mkdir", path=store), *(each for name, write in writes.items() for each in self.whole(f"{store}/{name}", write)), EXIT]
        made = succeeded(self.act("setup", ops, step="producer"))
        if not made or not succeeded(self.order("setup", "wait", "--saved", store, "--timeout", "60s")):
            return None
        ops = [op("rmtree", path=store)] if way == "removed" else [op("unlink", path=f"{store}/{name}") for name in "bd"]
        node = self.node()
        local = node.mount if "outside" in way else None
        remover = self.act("remover", [*ops, self.doom() if "dies" in way else EXIT], node, local=local)
        if way == "removed":
            if not succeeded(remover):
                return None
            time.sleep(1)
        else:
            # Only a task's success makes a version. Any other removal fails the store, if it has come about.
            if way != "separate" and ("outside" in way or not succeeded(remover)):
                self.order("restore", "salvage", "--restore", store)
            self.act("mount", [op("list", path=store), EXIT], step="witness")
            self.order("saved", "wait", "--saved", store, "--timeout", "60s")
        copies = {
            name: [f"{store}/{name}", *glob.glob(f".weir-replaced/{store}/{name}/*", root_dir=saved), *self.aside(store, name)]
            for name in writes
        }
        gets = [self.get(path, ways="r", soft=1, member=name) for name, paths in copies.items() for path in paths]
        self.act("copy", [op("list", path=store, soft=1), *gets], local=saved)
        return {"path": store, "way": way, "writes": writes}

    def aside(self, store: str, name: str) -> list[str]:
        """Where a file is if its whole store has been set aside."""
        return glob.glob(f".weir-replaced/{store}/*/{name}", root_dir=self.world.saved)
