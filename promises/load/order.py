"""Cases of changes that could be carried out too late, or under the wrong name. judge/order.py has their rules."""

import time

from promises.load.case import Case
from promises.load.round import EXIT, op, until
from promises.record import Json, now


class Successor(Case):
    """A lock's holder replaces a file again and again, and is killed in any call. The next holder, on another node, replaces it once."""

    def story(self) -> Json | None:
        lock, path, (first, second) = f"{self.top}/lock", f"{self.top}/state.close", self.nodes(2)
        if not self.commit(lock):
            return None
        write, start = self.write(4096), now() + 0.5
        take = [op("open", slot=1, path=lock, flags="r"), op("lock", slot=1, kind="x", how="f")]

        def replace(draft: str, write: Json) -> list[Json]:
            return [*self.whole(draft, write), op("rename", path=draft, to=path)]

        updates = [each for index in range(20) for each in replace(f"{self.top}/{index}.close", self.write(4096))]
        doomed = [until(start), *take, op("doom", us=self.rng.randint(1000, 100_000)), *updates, op("sleep", ms=1000), op("exit", status=3)]
        heir = [until(start + 0.02), *take, *replace(f"{self.top}/next.close", write), EXIT]
        self.together((self.act, "doomed", doomed, first), (self.act, "heir", heir, second))
        time.sleep(0.5)
        self.witness("after", path)
        return {"write": write}


class Relink(Case):
    """A writer gives its open file a new name by `link` and `unlink`, and writes on."""

    def story(self) -> Json | None:
        old, new = (f"{self.top}/{name}.{self.rng.choice(['exit', 'close'])}" for name in ("old", "new"))
        head = self.write()
        tail = self.write(off=head["len"])
        ops = [*self.whole(old, head), op("open", path=old, flags="w"), op("link", path=old, to=new), op("unlink", path=old)]
        self.act("writer", [*ops, tail, op("fsync"), op("close"), EXIT])
        self.witness("after", new)
        time.sleep(0.5)
        return {"ids": [head["id"], tail["id"]], "size": head["len"] + tail["len"]}
