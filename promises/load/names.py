"""Scenarios of renames, and of folders that are made again."""

import time
from collections.abc import Sequence
from functools import partial

from promises.load.round import EXIT, Round, op, succeeded
from promises.load.rules import KIB, MIB
from promises.record import Json


class Moves(Round):
    """A directory of committed files is renamed again and again, and at last to a name with save_to."""

    def play(self) -> None:
        top = f"move/{self.number}"
        names = [*(f"d{index}" for index in range(12)), "last"]
        files, gens = ["f0", "f1", "sub/f2"], {}

        def write(file: str) -> bool:
            ops, made = self.writer(f"{top}/d0/{file}", size=self.size(MIB), doom=0)
            made[0]["path"], gens[file] = f"{top}/{file}", made[0]["id"]
            return succeeded(self.run("mover", ops, made))

        def advance() -> bool:
            seen = self.run("look", [op("list", path=top), EXIT], moves=top)
            found = [name for name, _ in seen["ops"][0].get("names", [])]
            if seen["rc"] != 0 or len(found) != 1:
                return False
            self.at = names.index(found[0])
            gets = [self.get(f"{top}/{found[0]}/{file}", soft=1, known_as=f"{top}/{file}") for file in files]
            self.run("look", [*gets, EXIT], moves=top)
            if found[0] != "last":
                self.run("mover", [op("rename", path=f"{top}/{found[0]}", to=f"{top}/{names[self.at + 1]}"), EXIT], moves=top)
            return True

        self.at = 0
        if self.make(f"{top}/d0/sub") and all(self.retry(partial(write, file)) for file in files):
            while self.retry(advance) and names[self.at] != "last":
                time.sleep(0.1)
            self.await_saved(f"{top}/last/f0", gens["f0"], known_as=f"{top}/f0")
        self.remove(top)


class Shuttle(Round):
    """A committed file is renamed from folder to folder, sometimes over another, while tasks look for it up and down its path."""

    def play(self) -> None:
        self.top = f"shuttle/{self.number}"
        self.names, self.at, self.done = [f"{self.top}/{hop % 5}/{hop}" for hop in range(12)], 0, False
        if self.make(*[f"{self.top}/{folder}" for folder in range(5)]) and all(
            self.retry(partial(self.place, name)) for name in self.names[::-3] + self.names[:1]
        ):
            self.together((self.move,), (self.search,))
            self.look(self.names)
        self.remove(self.top)

    def place(self, name: str) -> bool:
        ops, gens = self.writer(name, size=self.size(256 * KIB), doom=0)
        self.gen = gens[0]["id"]
        return succeeded(self.run("mover", ops, gens))

    def look(self, names: list[str]) -> list[str]:
        gets = [self.get(name, soft=1) for name in names]
        task = self.run("audit", [*gets, EXIT], shuttle=self.names, gen=self.gen)
        return [each["path"] for each in task["ops"] if [run[0] for run in each.get("runs", [])] == [self.gen]]

    def move(self) -> None:
        def hop() -> bool:
            if self.run("mover", [op("rename", path=self.names[self.at], to=self.names[self.at + 1]), EXIT], shuttle=self.names)["rc"] == 0:
                self.at += 1
                return True
            was, self.at = self.at, max([self.at, *map(self.names.index, self.look(self.names))])
            return self.at > was

        while self.at < len(self.names) - 1 and self.retry(hop):
            time.sleep(self.rng.uniform(0, 0.1))
        self.done = True

    def search(self) -> None:
        while not self.done:
            self.look(self.names[:: self.rng.choice([1, -1])])
            time.sleep(0.03)


class Remade(Round):
    """A folder is removed and made again: under a reader that waits to list it, and under tasks that pass through it."""

    def play(self) -> None:
        top = f"race/{self.number}"
        if self.make(top, "again"):
            for turn in range(4):
                if not self.over and not self.world.ending:
                    self.listed(f"again/{self.number}-{turn}", self.rng.choice("ds"), self.rng.random() < 0.8)
            self.passed(f"{top}/p")
        self.remove(top)

    def clear(self, folder: str, paths: list[str], then: Sequence[Json] = (), above: str | None = None) -> bool:
        return self.retry(
            lambda: self.run("maker", [op("rmtree", path=above or folder), *then, EXIT], self.unlinks(paths), removes=folder)["rc"] == 0
        )

    def listed(self, parent: str, name: str, remade: bool) -> None:
        """The reader starts before or after the folder is first made, and may be standing in it.

        It is removed empty or half full, alone or with its parent.
        """
        rng, folder = self.rng, f"{parent}/{name}"
        paths, mkdirs, first = (
            [f"{folder}/{name}" for name in "ab"],
            [op("mkdir", path=parent), op("mkdir", path=folder)],
            rng.random() < 0.5,
        )

        def make() -> None:
            time.sleep(0.2)
            self.insist("maker", [*mkdirs, EXIT])
            if remade:
                if name == "d" and rng.random() < 0.5:
                    self.put("maker", paths[0], size=KIB, doom=0)
                time.sleep(rng.choice([0, 0.2]))
                self.clear(folder, paths[:1], [op("sleep", ms=rng.choice([0, 0, 200])), *mkdirs], rng.choice([folder, folder, parent]))
            for path in paths:
                self.put("maker", path, size=KIB, doom=0)

        # Like Python's glob, the reader takes an error for an empty folder.
        listing = [op("list", path=folder, members=" ".join(paths), soft=1, inside=rng.choice([0, 0, 700])), EXIT]
        if first or self.insist("maker", [*mkdirs, EXIT]):
            self.together((make,), (lambda: self.run("lister", listing, remade=folder),))
        self.remove(parent)

    def passed(self, folder: str) -> None:
        paths, self.busy = [f"{folder}/{name}.close" for name in "ab"], True

        def pass_through() -> None:
            while self.busy and not self.over:
                ops = [each for _ in range(8) for each in (self.get(self.rng.choice(paths), soft=1), op("sleep", ms=40))]
                self.run("audit", [*ops, EXIT], through=folder)

        def remake() -> None:
            for _ in range(5):
                if not self.world.ending and self.clear(folder, paths) and self.make(folder):
                    self.together(*[(write, path) for path in paths])
                    self.audit(paths, folder)
            self.busy = False

        def write(path: str) -> None:
            self.retry(lambda: self.run("rec", *self.writer(path, size=self.size(64 * KIB), doom=0), through=folder)["rc"] == 0)

        self.together((remake,), (pass_through,))
