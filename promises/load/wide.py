"""The case of a directory whose files are opened ahead for its reader. judge/wide.py has its rule."""

from promises.load.case import Case
from promises.load.round import EXIT, op, succeeded
from promises.load.rules import KIB, WIDE_FILES
from promises.record import Json


class Wide(Case):
    """A directory's reader rests before it opens the last two files. One is rewritten meanwhile, and one removed and made again."""

    def folder(self) -> str:
        return f"wide/{self.number}"

    def story(self) -> Json | None:
        writes = {f"{self.top}/{index}.vis": self.write(self.size(16 * KIB)) for index in range(WIDE_FILES)}
        *others, rewritten, removed = writes
        gets = [self.get(path, ways="rpvsm", soft=1) for path in writes]
        ops = [op("list", path=self.top), *gets[:-2], op("sleep", ms=3000), *gets[-2:], EXIT]
        reader = self.world.thread(self.act, "reader", ops, None, "imager")
        self.together((self.deliver, writes, others[::2]), (self.deliver, writes, [*others[1::2], rewritten, removed]))
        fresh = {path: self.write(writes[path]["len"]) for path in (rewritten, removed)}
        if succeeded(self.order("fired", "wait", self.top, "--timeout", "30s")):
            self.act("change", [op("unlink", path=removed), EXIT], step="beam")
            self.deliver(fresh, list(fresh), "change")
        reader.join()
        return {"writes": writes, "fresh": fresh}

    def deliver(self, writes: Json, paths: list[str], role: str = "member") -> None:
        ops = [*(each for path in paths for each in self.whole(path, writes[path])), EXIT]
        self.retry(lambda: succeeded(self.act(role, ops, step="beam", label=f"{role}/{paths[0]}")))
