"""The cases of `store = true`, and of folders that lack it. judge/stores.py has their rules."""

import os
import shutil
import tempfile
import time

from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded
from promises.load.rules import KIB
from promises.record import Json

CHANGED = ["a", "b", "sub/c"]  # Each version writes these, with one id.
KEPT = "sub/kept"  # Only the maker writes this.


class Sets(Case):
    """A store is made and twice changed, by tasks that may fail first, while listed readers read all of it again and again.

    After a failed change it is salvaged. That change is undone by its clean retry, or by `weir salvage --restore`. Last, the saved copy is read.
    """

    def folder(self) -> str:
        return f"sets/{self.number}"

    def story(self) -> Json | None:
        self.store, self.done = f"{self.top}/a.ms", False
        viewers = [self.world.thread(self.keep_viewing) for _ in range(2)]
        made = self.version("setter", "make") and self.version("flagger", "flag") and self.version("flagger", "flag again")
        self.done = True
        for viewer in viewers:
            viewer.join()
        if made and succeeded(self.order("saved", "wait", "--saved", self.store, "--timeout", "60s")):
            self.act("copy", [*self.reads(soft=1), EXIT], local=self.world.saved)
        return {"path": self.store}

    def version(self, step: str, name: str) -> bool:
        if self.rng.random() < 0.5:
            self.change(step, name, self.doom())
            if step == "flagger":
                self.copy_out()
            if step == "flagger" and self.rng.random() < 0.5 and succeeded(self.order("restore", "salvage", "--restore", self.store)):
                self.view("restored")
        if made := self.retry(lambda: succeeded(self.change(step, name, EXIT))):
            self.view("after")
        return made

    def copy_out(self) -> None:
        folder = tempfile.mkdtemp(dir=self.world.folder)
        os.makedirs(f"{folder}/{self.top}")
        if succeeded(self.order("salvage", "salvage", self.store, f"{folder}/{self.store}")):
            self.act("salvaged", [*self.reads(soft=1), EXIT], local=folder)
        shutil.rmtree(folder)

    def change(self, step: str, name: str, ending: Json) -> Json:
        version, makes = next(self.world.ids), step == "setter"
        writes = {member: {**self.write(self.size(128 * KIB)), "id": version} for member in CHANGED + [KEPT] * makes}
        ops = [op("mkdir", path=path) for path in (self.store, f"{self.store}/sub") if makes]
        for member in self.rng.sample(list(writes), len(writes)):
            ops += [*self.whole(f"{self.store}/{member}", writes[member]), op("sleep", ms=self.rng.randint(0, 80))]
        return self.act("writer", [*ops, ending], step=step, label=f"{self.top}/{name}", writes=writes, version=version)

    def reads(self, **keys: int) -> list[Json]:
        members = self.rng.sample([*CHANGED, KEPT], len(CHANGED) + 1)
        return [self.get(f"{self.store}/{member}", ways="rpvsmf", member=member, **keys) for member in members]

    def view(self, role: str, pause: int = 0) -> None:
        ops = [each for read in self.reads() for each in (read, op("sleep", ms=self.rng.randint(0, pause)))]
        self.act(role, [*ops, EXIT], step="viewer")

    def keep_viewing(self) -> None:
        while not self.done and not self.over:
            self.view("viewer", self.rng.choice([0, 100, 600]))
            time.sleep(0.15)


class Undeclared(Case):
    """A folder is made or moved, alone or in its parent, to where a file rule with readers or `save_to` matches."""

    def story(self) -> Json | None:
        draft, way = f"{self.top}/draft", self.rng.choice(["mkdir", "rename", "rename of its parent"])
        parent, name = self.rng.choice([(f"{self.top}u", "a.stream"), (f"made/{self.number}", "a")])
        path, member, node = f"{parent}/{name}", f"{draft}/{name}/f", self.node()
        if not self.make(f"{draft}/{name}", os.path.dirname(parent) if "parent" in way else parent) or not (write := self.commit(member)):
            self.remove(parent)
            return None
        call = {"mkdir": op("claim", path=path), "rename": op("rename", path=f"{draft}/{name}", to=path)}
        local = node.mount if self.rng.random() < 0.3 else None
        self.act("maker", [call.get(way, op("rename", path=draft, to=parent)), EXIT], node, local=local)
        self.act("after", [op("stat", path=path, soft=1), self.get(member, soft=1), EXIT], step="witness")
        self.remove(parent)
        time.sleep(0.5)
        return {"way": way, "path": path, "write": write}
