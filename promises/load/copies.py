"""The case of `copies = 3`. judge/copies.py has its rule."""

import json

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded
from promises.load.rules import MIB
from promises.record import Json, now

WRITERS = 8
MOST_BYTES = 2 * MIB


class Survivors(Case):
    """Files commit, or are synced and fail, until two nodes die at once. They are read while those are down, and again afterwards."""

    def begin(self) -> None:
        self.top, self.began, self.is_writing = self.folder(), now(), True
        self.committed: dict[str, Json] = {}
        self.synced: dict[str, Json] = {}
        self.make(self.top)
        self.writers = [self.world.thread(self.keep_writing) for _ in range(WRITERS)]

    def keep_writing(self) -> None:
        while self.is_writing:
            write = self.write(self.size(MOST_BYTES))
            path = f"{self.top}/{write['id']}.{self.rng.choice(['close', 'exit', 'stream'])}"
            if self.rng.random() < 0.25:
                ops = [op("open", path=path, flags="wct"), write, op("fsync"), op("sleep", ms=self.rng.choice([0, 1000])), self.doom()]
                if self.act("doomed", ops)["ops"][2].get("err") == 0:
                    self.synced[path] = write
            else:
                draft = f"{path}.draft" if self.rng.random() < 0.25 else path  # A draft has no rule, and so two copies.
                if succeeded(self.act("writer", [*self.whole(draft, write), *[op("rename", path=draft, to=path)] * (draft != path), EXIT])):
                    self.committed[path] = write

    def holders(self) -> list[str]:
        """The nodes that hold one of the committed files."""
        rows = json.loads(self.world.cluster.command("ls", "--json", self.top)[1])
        return list(self.rng.choice([row["nodes"] for row in rows if row["state"] == "committed" and row["nodes"]]))

    def visit(self, nodes: list[Node]) -> None:
        self.is_writing = False
        for writer in self.writers:
            writer.join()
        for node in nodes:
            gets = [self.get(path, MOST_BYTES, "rpv", soft=1) for path in self.committed]
            self.act("after", [*gets, EXIT], node, step="witness")
        for path in self.synced:
            self.salvaged(path, "--partial", path)

    def end(self, dead: list[Node]) -> None:
        """Every node must be running again."""
        self.epoch = self.world.epoch
        self.visit(dead)
        self.conclude(self.began, {"committed": self.committed, "synced": self.synced, "dead": [node.name for node in dead]})
        self.remove(self.top)
